-- A partition that was unlogged for a while and one that was truncated both have a new file. Unless it has a table for
-- large values, nothing else in the catalog tells them apart, and TRUNCATE fires no event trigger. So such a partition has a trigger.
-- This keeps the file that a truncation found, or zero if that is not known, and the one that it made.
CREATE OR REPLACE FUNCTION @mirror@.keep_truncation (leaf oid, file oid, replacer xid) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN
  IF @mirror@.message_prefix() IS NULL OR NOT @mirror@.is_published(leaf) THEN RETURN; END IF;
  -- Another transaction came first while it waited for its lock. Only what that one has told still counts.
  IF @mirror@.status_of(replacer) = 'committed' THEN
    file := coalesce(
      (SELECT (f.found #>> '{truncation,made}')::oid FROM @mirror@.findings f
        WHERE relation = -leaf::bigint AND xid(writer) = replacer ORDER BY place DESC LIMIT 1),
      (SELECT file FROM @mirror@.receipts WHERE replacer IN (xid(writer), subtransaction) LIMIT 1));
  END IF;
  INSERT INTO @mirror@.findings VALUES (pg_current_xact_id(), pg_current_wal_insert_lsn(), -leaf::bigint,
    jsonb_build_object('truncation', jsonb_build_object('found', coalesce(file, 0)::bigint, 'made', pg_relation_filenode(leaf)::bigint)));
END $$;

-- Being stable, it has the snapshot from before the statement.
CREATE OR REPLACE FUNCTION @mirror@.on_truncate () RETURNS trigger LANGUAGE plpgsql STABLE SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN
  PERFORM @mirror@.keep_truncation(TG_RELID, relfilenode, xmax) FROM pg_class WHERE oid = TG_RELID AND TG_OP = 'TRUNCATE';
  RETURN NEW;
END $$;

-- Nothing waits or fails for it: if the partition is busy, it comes when that is next prepared.
CREATE OR REPLACE FUNCTION @mirror@.fit_truncation_trigger (part pg_class, guarded boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  wanted ALIAS FOR guarded; -- An upgrade cannot rename a parameter.
  present name[] := ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = part.oid AND tgfoid = '@mirror@.on_truncate'::regproc ORDER BY oid DESC);
  spare name;
BEGIN
  FOREACH spare IN ARRAY CASE WHEN wanted AND part.relispartition THEN present[2:] ELSE present END LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', spare, part.oid::regclass);
  END LOOP;
  IF wanted AND present = '{}' AND part.relispartition AND part.relkind = 'r' AND part.reltoastrelid = 0 THEN
    BEGIN
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE ROW EXCLUSIVE MODE NOWAIT;
        CREATE TRIGGER @mirror@_truncate_%s_%s AFTER TRUNCATE ON %1$s EXECUTE FUNCTION @mirror@.on_truncate();
        ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER @mirror@_truncate_%2$s_%3$s',
        part.oid::regclass, part.oid, xid(pg_current_xact_id()));
    EXCEPTION WHEN lock_not_available OR object_in_use OR syntax_error_or_access_rule_violation THEN
    END;
  END IF;
END $$;
