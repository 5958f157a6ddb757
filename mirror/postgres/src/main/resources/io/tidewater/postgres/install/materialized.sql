-- A materialized view is mirrored as a table without a key. Its rows are never in the log, so each refresh has it copied again.
-- It can be neither published nor given a trigger, and needs no preparing.
CREATE OR REPLACE FUNCTION @mirror@.is_materialized (relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'm');
END $$;

-- Nothing records what its last refresh read: the views and functions behind it may have been replaced since.
-- So once the settings leave anything out, it stays out too, unless they spell out its name.
CREATE OR REPLACE FUNCTION @mirror@.withholds_materialized (relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  choice jsonb := @mirror@.settings() -> 'choice';
  allowed text := choice ->> 'source.allow_tables';
BEGIN
  IF NOT @mirror@.excludes_anything() THEN
    IF NOT choice ? 'source.tables' THEN RETURN false; END IF;
    allowed := concat_ws(',', allowed, choice ->> 'source.tables');
  END IF;
  RETURN NOT EXISTS (SELECT FROM pg_class, string_to_table(allowed, ',') item
    WHERE oid = relation AND btrim(item) IN (relname::text, @mirror@.qualified_name(relation)));
END $$;

-- LOCK refuses a materialized view. Parsing a query locks it, and one that is unused is never planned, so none of its owner's code runs.
CREATE OR REPLACE FUNCTION @mirror@.holding_statement (relation regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format(CASE WHEN @mirror@.is_materialized(relation) THEN 'WITH unused AS (SELECT FROM %s) SELECT'
    ELSE 'LOCK TABLE ONLY %s IN ACCESS SHARE MODE' END, relation)
$$;

-- Stands in for NOWAIT.
CREATE OR REPLACE FUNCTION @mirror@.hold_at_once (relation regclass) RETURNS void LANGUAGE plpgsql
SET
  lock_timeout = '1ms' AS $$
BEGIN PERFORM @mirror@.hold(relation);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.announce_refresh () RETURNS void LANGUAGE plpgsql AS $$
DECLARE relation oid;
BEGIN
  IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  FOR relation IN SELECT objid FROM pg_event_trigger_ddl_commands() WHERE object_type = 'materialized view' LOOP
    PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', relation::bigint));
    -- An old snapshot may not show it.
    PERFORM @mirror@.announce(relation) WHERE @mirror@.obstacle(relation) IS NULL OR @mirror@.has_old_snapshot();
  END LOOP;
END $$;

-- These relations, or for null all that have a rule, as views do.
CREATE OR REPLACE FUNCTION @mirror@.or_all_views (relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF relations IS NOT NULL THEN RETURN relations; END IF;
  RETURN ARRAY(SELECT ev_class FROM pg_rewrite WHERE ev_class >= 16384);
END $$;

-- The materialized views whose rows in pg_class this transaction has written.
CREATE OR REPLACE FUNCTION @mirror@.restamped_among (relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT DISTINCT oid FROM pg_class WHERE oid = ANY (@mirror@.or_all_views(relations))
  AND CASE WHEN relkind = 'm' AND relnamespace <> '@mirror@'::regnamespace THEN xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))) END);
END $$;

-- The rows of the ending command's materialized views in pg_class that the caller's snapshot has, and that someone may have replaced since.
CREATE OR REPLACE FUNCTION @mirror@.stamps_replaced_by (tag text, statement text) RETURNS jsonb LANGUAGE plpgsql STABLE
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  jit = off AS $$
DECLARE among oid[] := @mirror@.or_all_views(CASE WHEN tag IN ('GRANT', 'REVOKE') THEN @mirror@.relations_named_in(statement, tag)
  ELSE ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass) END);
BEGIN RETURN (SELECT jsonb_agg(jsonb_build_object('id', oid, 'stamp', @mirror@.row_stamp(xmin, ctid), 'replacer', xmax))
  FROM pg_class WHERE oid = ANY (among) AND relkind = 'm' AND xmax <> '0');
END $$;

-- A grant or other DDL covers the trace of a refresh that fired no event trigger, so each statement says which stamp
-- it found and which it left. It found none if another transaction came in between while it waited.
CREATE OR REPLACE FUNCTION @mirror@.announce_restamps (replaced jsonb) RETURNS void LANGUAGE plpgsql STRICT
SET
  search_path = pg_catalog,
  pg_temp
SET
  enable_seqscan = off
SET
  jit = off AS $$
DECLARE restamped oid[] := @mirror@.restamped_among(ARRAY(SELECT id FROM jsonb_to_recordset(replaced) found_row(id oid)));
  own xid[] := @mirror@.own_transactions();
BEGIN
  IF @mirror@.is_own_ddl() OR @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  PERFORM @mirror@.emit(json_build_object('kind', 'restamped', 'oid', id::bigint,
    'found', CASE WHEN replacer = ANY (own) THEN stamp ELSE 0 END, 'left', @mirror@.materialized_stamp(id)))
  FROM jsonb_to_recordset(replaced) found_row(id oid, stamp bigint, replacer xid)
  WHERE id = ANY (restamped) AND @mirror@.obstacle(id) IS NULL AND stamp <> @mirror@.materialized_stamp(id);
END $$;
