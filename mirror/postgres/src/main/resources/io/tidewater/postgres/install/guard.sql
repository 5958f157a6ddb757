-- Refuses writes while the mirror is too far behind.
-- How much more log may be written until then. No row means that no log is held for this database: it is a copy, or the
-- slot is lost. Of max_slot_wal_keep_size, half is left for running statements and for what the guard cannot refuse.
CREATE OR REPLACE FUNCTION @mirror@.log_room () RETURNS TABLE (backlog bigint, by_setting bigint, by_server bigint) LANGUAGE sql STABLE AS $$
  SELECT (pg_current_wal_lsn() - confirmed_flush_lsn)::bigint,
    (@mirror@.settings() ->> 'max_backlog')::bigint - (pg_current_wal_lsn() - confirmed_flush_lsn)::bigint,
    (safe_wal_size - (pg_current_wal_lsn() - restart_lsn)::bigint) / 2
  FROM pg_get_replication_slots() JOIN pg_database d ON d.oid = datoid
  WHERE slot_name = '@mirror@' AND datname = current_database() AND wal_status <> 'lost'
$$;

CREATE OR REPLACE FUNCTION @mirror@.guard () RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE limit_name text;
BEGIN
  -- This runs for every statement that writes, so it first rules out the usual case at half the cost.
  PERFORM FROM pg_get_replication_slots() WHERE slot_name = '@mirror@' AND (safe_wal_size < pg_current_wal_lsn() - restart_lsn
    OR confirmed_flush_lsn + (@mirror@.settings() ->> 'max_backlog')::numeric < pg_current_wal_lsn());
  IF NOT FOUND THEN RETURN NULL; END IF;
  SELECT CASE WHEN by_setting < 0 THEN 'source.max_backlog' ELSE 'half of max_slot_wal_keep_size' END INTO limit_name
  FROM @mirror@.log_room() WHERE least(by_setting, by_server) < 0;
  IF FOUND AND (@mirror@.settings() -> 'guard')::boolean THEN
    RAISE insufficient_resources USING
      MESSAGE = format('the mirror is more than %s behind, so writes to mirrored tables are refused', limit_name),
      HINT = '`tidewater status` says why, and how to raise or lift the bound.';
  END IF;
  RETURN NULL;
END $$;

-- A table has two only for a moment, as while a dump of it is restored, which brings the newer.
CREATE OR REPLACE FUNCTION @mirror@.guards (relation oid) RETURNS TABLE (oid oid, tgname name, tgenabled "char", description text) LANGUAGE sql STABLE AS $$
  SELECT g.oid, tgname, tgenabled, (SELECT description FROM pg_description WHERE objoid = g.oid AND classoid = 'pg_trigger'::regclass LIMIT 1)
  FROM pg_trigger g WHERE tgrelid = relation AND tgfoid = '@mirror@.guard'::regproc ORDER BY g.oid DESC
$$;
