-- Whether the log is told of all that is in scope.
-- These relations' rows in the publication. As a join, PostgreSQL would go through those of all its tables.
CREATE OR REPLACE FUNCTION @mirror@.memberships (relations oid[]) RETURNS TABLE (id oid, relation oid) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN RETURN QUERY SELECT oid, prrelid FROM pg_publication_rel
  WHERE prrelid = ANY (relations) AND (SELECT bool_or(pubname = '@mirror@') FROM pg_publication p WHERE p.oid = prpubid);
END $$;

-- A partition is published through its root, so that creating one need not lock the publication.
CREATE OR REPLACE FUNCTION @mirror@.is_published (leaf oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM @mirror@.memberships(leaf || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(leaf))));
END $$;

-- Whether the publication passes on every change of the tables in it.
CREATE OR REPLACE FUNCTION @mirror@.publishes_all () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication p
    WHERE pubname = '@mirror@' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
      AND to_json(p) ->> 'pubgencols' IS DISTINCT FROM 'n'
      AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND num_nonnulls(prqual, prattrs) > 0))
$$;

DO $$
DECLARE part regclass;
BEGIN
  IF @mirror@.publishes_all() THEN RETURN; END IF;
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '@mirror@') THEN
    CREATE PUBLICATION @mirror@;
  END IF;
  ALTER PUBLICATION @mirror@ SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = false);
  IF current_setting('server_version_num')::int >= 180000 THEN
    ALTER PUBLICATION @mirror@ SET (publish_generated_columns = stored);
  END IF;
  FOR part IN SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
    WHERE pubname = '@mirror@' AND num_nonnulls(prqual, prattrs) > 0
  LOOP
    EXECUTE format('ALTER PUBLICATION @mirror@ DROP TABLE ONLY %s', part);
  END LOOP;
END $$;

-- Disabling an event trigger fires none, nor does anything under event_triggers = off. But it gives the row of the
-- trigger or the publication a new xmin, as do changing it back and restoring it. Adding a table does not.
CREATE OR REPLACE FUNCTION @mirror@.trigger_versions () RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT jsonb_object_agg(oid, xmin) FROM (
    SELECT oid, xmin FROM pg_event_trigger WHERE starts_with(evtname, '@mirror@') AND evtenabled = 'A'
    UNION ALL SELECT oid, xmin FROM pg_publication WHERE pubname = '@mirror@') installed
$$;

-- Whether the log has been told all that the mirror needs, ever since the installation.
CREATE OR REPLACE FUNCTION @mirror@.is_intact () RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN @mirror@.trigger_versions() IS NOT DISTINCT FROM @mirror@.triggers_as_installed()
  AND @mirror@.message_prefix() IS NOT NULL AND @mirror@.publishes_all();
END $$;

-- Changing the publication locks it until the commit. So that one long transaction which created a table cannot hold up
-- everyone else's, a transaction waits for it only in its own first 50 ms.
CREATE OR REPLACE FUNCTION @mirror@.lock_publication (patiently boolean) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF patiently THEN
    LOCK TABLE @mirror@.publication_lock IN SHARE UPDATE EXCLUSIVE MODE;
    RETURN true;
  END IF;
  LOOP
    BEGIN
      LOCK TABLE @mirror@.publication_lock IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
      RETURN true;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() > transaction_timestamp() + '50 ms' THEN RETURN false; END IF;
    END;
    PERFORM pg_sleep(0.002);
  END LOOP;
END $$;

-- Whether an earlier transaction may have written to a table. None has if this one created it, or if its first file is
-- empty and no vacuum can have cut it. A visible row of the catalog whose writer is still running is this transaction's.
CREATE OR REPLACE FUNCTION @mirror@.may_have_had_rows (leaf oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN RETURN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = leaf AND attname = 'ctid' AND @mirror@.status_of(xmin) = 'in progress')
  AND NOT EXISTS (SELECT FROM pg_class WHERE oid = leaf AND relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0);
END $$;

-- A table that cannot be added now waits for a copy, which asks again.
CREATE OR REPLACE FUNCTION @mirror@.publish (root regclass, patiently boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE lock text := format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', root);
BEGIN
  -- If the mirror has these already, it has missed their changes. A standby of 0.5.0 refuses the last field, so false is left out.
  PERFORM @mirror@.emit(json_strip_nulls(json_build_object('kind', 'rewritten', 'oid', leaf::bigint,
    'was_unwatched', nullif(@mirror@.may_have_had_rows(leaf), false))))
  FROM @mirror@.leaves(root) leaf WHERE NOT @mirror@.is_published(leaf);
  IF @mirror@.lock_publication(false) THEN
    -- Before 15.13, 16.9 and 17.5, a transaction that writes to a table both before and after it is added makes the
    -- sender skip that table for good.
    IF patiently OR cardinality(@mirror@.parts(root)) = 1 THEN
      PERFORM @mirror@.run_with(root, 'UPDATE', lock);
    ELSE
      -- DDL on one partition must not wait for the others.
      BEGIN
        PERFORM @mirror@.run_with(root, 'UPDATE', lock || ' NOWAIT');
      EXCEPTION WHEN lock_not_available THEN
        RETURN;
      END;
    END IF;
    EXECUTE format('ALTER PUBLICATION @mirror@ ADD TABLE ONLY %s', root);
  END IF;
END $$;

-- The log lacks a table's changes from the commit that takes it out of the publication, so that very commit must say so.
CREATE OR REPLACE FUNCTION @mirror@.announce_leaving (part oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.emit(CASE WHEN @mirror@.obstacle(part) IS NULL THEN json_build_object('kind', 'rewritten', 'oid', part::bigint)
    ELSE json_build_object('kind', 'described', 'oid', part::bigint, 'defaults', '{}'::json, 'empty_leaves', '[]'::json) END);
END $$;

-- A table in a schema that is out of reach cannot be named. It leaves the publication when all others are named instead.
CREATE OR REPLACE FUNCTION @mirror@.unpublish_unreachable () RETURNS void LANGUAGE plpgsql
SET
  lock_timeout = 0 AS $$
BEGIN
  PERFORM @mirror@.announce_leaving(prrelid) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
  WHERE pubname = '@mirror@' AND NOT @mirror@.owns(prrelid);
  -- The list may not be empty.
  CREATE TABLE @mirror@.placeholder ();
  EXECUTE 'ALTER PUBLICATION @mirror@ SET TABLE @mirror@.placeholder' || (
    SELECT concat(string_agg(', ONLY ' || prrelid::regclass, '')) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
    WHERE pubname = '@mirror@' AND @mirror@.owns(prrelid));
  DROP TABLE @mirror@.placeholder;
END $$;

-- Returns false if it is left to capture.
CREATE OR REPLACE FUNCTION @mirror@.unpublish (root oid, patiently boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE part record;
BEGIN
  FOR part IN SELECT DISTINCT prrelid::regclass AS name, has_schema_privilege(relnamespace, 'USAGE') AS reachable
    FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = '@mirror@' AND prrelid = ANY (@mirror@.parts(root)) ORDER BY reachable DESC
  LOOP
    IF NOT @mirror@.lock_publication(patiently) THEN RETURN false; END IF;
    IF part.reachable THEN
      EXECUTE format('ALTER PUBLICATION @mirror@ DROP TABLE ONLY %s', part.name);
      PERFORM @mirror@.announce_leaving(part.name);
    -- That locks every table, and an old snapshot would miss some.
    ELSIF patiently AND current_setting('transaction_isolation') = 'read committed' THEN
      PERFORM @mirror@.unpublish_unreachable();
    ELSE
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;
