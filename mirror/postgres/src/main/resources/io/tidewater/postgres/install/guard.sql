-- Slows writes while the mirror is far behind, and then refuses them.
-- PostgreSQL does not say where in the log an open transaction began. So capture notes its own transaction's number at
-- each eighth of the bound: all lower numbers had begun by that place. The last six marks reach back over half the bound.
-- They are rows, since an event trigger may refuse capture's DDL.
CREATE UNLOGGED TABLE IF NOT EXISTS @mirror@.marks (place pg_lsn NOT NULL, writer xid8 NOT NULL);

CREATE OR REPLACE FUNCTION @mirror@.mark_log () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @mirror@.marks SELECT pg_current_wal_lsn(), pg_current_xact_id() WHERE NOT EXISTS (SELECT FROM @mirror@.marks
    WHERE pg_current_wal_lsn() - place BETWEEN 0 AND (@mirror@.settings() ->> 'max_backlog')::bigint / 8);
  IF NOT FOUND THEN RETURN; END IF;
  -- A restored dump brings the marks of another log.
  DELETE FROM @mirror@.marks WHERE place NOT IN (SELECT place FROM @mirror@.marks
    WHERE place <= pg_current_wal_lsn() AND writer <= pg_current_xact_id() ORDER BY 1 DESC LIMIT 6);
END $$;

-- How much more log may be written until then. Log that the mirror has confirmed counts only while a transaction, open or
-- prepared, has lasted for half the bound, or may have: a crash or failover loses the marks, and capture makes none while it is
-- stopped and falls that far behind. Otherwise the slot's restart point merely trails, and will move by itself.
-- No row means that no log is held for this database: it is a copy, or the
-- slot is lost. Of max_slot_wal_keep_size, half is left for running statements and for what the guard cannot refuse.
CREATE OR REPLACE FUNCTION @mirror@.log_room () RETURNS TABLE (backlog bigint, by_setting bigint, by_server bigint) LANGUAGE sql STABLE AS $$
  SELECT (pg_current_wal_lsn() - confirmed_flush_lsn)::bigint,
    (@mirror@.settings() ->> 'max_backlog')::bigint - (pg_current_wal_lsn() - CASE WHEN EXISTS (
      SELECT FROM @mirror@.marks WHERE writer > pg_snapshot_xmin(pg_current_snapshot())
        AND pg_current_wal_lsn() - place > (@mirror@.settings() ->> 'max_backlog')::bigint / 2)
      OR EXISTS (SELECT FROM pg_snapshot_xip(pg_current_snapshot()) running WHERE running < ALL (SELECT writer FROM @mirror@.marks)
        OR pg_current_wal_lsn() - confirmed_flush_lsn > (@mirror@.settings() ->> 'max_backlog')::bigint / 2)
      THEN restart_lsn ELSE confirmed_flush_lsn END)::bigint,
    (safe_wal_size - (pg_current_wal_lsn() - restart_lsn)::bigint) / 2
  FROM pg_get_replication_slots() JOIN pg_database d ON d.oid = datoid
  WHERE slot_name = '@mirror@' AND datname = current_database() AND wal_status <> 'lost'
$$;

-- Writers ask for the slot's state only while this is true. Plans hold its body, so that it costs a comparison or two.
-- It is read under the application's search path, so it spells out every schema.
CREATE OR REPLACE FUNCTION @mirror@.may_be_near_bound () RETURNS boolean LANGUAGE sql AS 'SELECT true';

-- Whoever changes the bound calls one of these two first. This one is for installations, whose trials must not wait for another.
CREATE OR REPLACE FUNCTION @mirror@.reset_headroom () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.write_state('CREATE OR REPLACE FUNCTION @mirror@.may_be_near_bound() RETURNS boolean LANGUAGE sql AS ''SELECT true''');
END $$;

CREATE OR REPLACE FUNCTION @mirror@.withdraw_headroom () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK TABLE @mirror@.install_lock IN SHARE UPDATE EXCLUSIVE MODE;
  PERFORM @mirror@.reset_headroom();
END $$;

-- Lets writers pass unchecked up to a place in the log that is at most half way to the bound, however the slot fares.
-- That place moves in steps of an eighth of the bound. If a lock or another event trigger prevents that, the earlier place is still safe.
CREATE OR REPLACE FUNCTION @mirror@.grant_headroom () RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  kept text := current_setting('max_slot_wal_keep_size');
  body text;
BEGIN
  LOCK TABLE @mirror@.install_lock IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
  -- Reading a setting is the dearest part, so only a session that may have other settings than this one does it.
  SELECT format('SELECT pg_catalog.pg_lsn_ge(pg_catalog.pg_current_wal_lsn(), %L)' ||
      ' OR (pg_catalog.timestamptz_gt(pg_catalog.pg_conf_load_time(), %L) OR pg_catalog.timestamptz_ne(pg_catalog.pg_postmaster_start_time(), %L))' ||
      ' AND pg_catalog.textne(pg_catalog.current_setting(%L), %L)',
    coalesce(min(restart_lsn - (restart_lsn - '0/0') % (bound / 8 + 1) + bound / 2), '0/0'),
    to_json(pg_conf_load_time()) #>> '{}', to_json(pg_postmaster_start_time()) #>> '{}', 'max_slot_wal_keep_size', kept) INTO body
  FROM pg_get_replication_slots(), LATERAL (VALUES ((@mirror@.settings() ->> 'max_backlog')::bigint), (nullif(pg_size_bytes(kept), -1) / 2)) bounds(bound)
  WHERE slot_name = '@mirror@';
  IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = '@mirror@.may_be_near_bound'::regproc AND prosrc = body) THEN
    PERFORM @mirror@.write_state(format('CREATE OR REPLACE FUNCTION @mirror@.may_be_near_bound() RETURNS boolean LANGUAGE sql AS %L', body));
  END IF;
EXCEPTION WHEN OTHERS THEN
END $$;

-- Over the last quarter of the bound each transaction waits once, for up to 0.1 s. Past the bound its writes fail.
CREATE OR REPLACE FUNCTION @mirror@.keep_bound () RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE
  limit_name text;
  share_left float8;
  is_behind boolean;
BEGIN
  SELECT name, room::float8 / greatest(bound, 1), 2 * backlog > bound INTO limit_name, share_left, is_behind FROM @mirror@.log_room(), LATERAL (VALUES
    ('source.max_backlog', by_setting, (@mirror@.settings() ->> 'max_backlog')::bigint),
    ('half of max_slot_wal_keep_size', by_server, pg_size_bytes(current_setting('max_slot_wal_keep_size')) / 2)) limits(name, room, bound)
  WHERE (@mirror@.settings() -> 'guard')::boolean ORDER BY 2 LIMIT 1;
  IF share_left < 0 AND is_behind THEN
    RAISE insufficient_resources USING
      MESSAGE = format('the mirror is more than %s behind, so writes to mirrored tables are refused', limit_name),
      HINT = '`tidewater status` says why, and how to raise or lift the bound.';
  ELSIF share_left < 0 THEN
    RAISE insufficient_resources USING
      MESSAGE = format('the mirror''s slot holds more than %s of log, so writes to mirrored tables are refused', limit_name),
      HINT = 'An open transaction keeps all log since its first write. End the oldest in pg_stat_activity or pg_prepared_xacts, or raise the bound.';
  ELSIF share_left < 0.25 AND current_setting('@mirror@.slowed', true) IS DISTINCT FROM 'on' THEN
    PERFORM set_config('@mirror@.slowed', 'on', true), pg_sleep(0.1 * (1 - share_left / 0.25));
  END IF;
END $$;

-- This runs for every statement that writes. Setting a search path would nearly double its cost, so it uses none.
-- As STABLE it takes no snapshot of its own.
CREATE OR REPLACE FUNCTION @mirror@.guard () RETURNS trigger LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
  IF @mirror@.may_be_near_bound() THEN PERFORM @mirror@.keep_bound(); END IF;
  RETURN NEW;
END $$;

-- A table has two only for a moment, as while a dump of it is restored, which brings the newer.
CREATE OR REPLACE FUNCTION @mirror@.guards (relation oid) RETURNS TABLE (oid oid, tgname name, tgenabled "char", description text) LANGUAGE sql STABLE AS $$
  SELECT g.oid, tgname, tgenabled, (SELECT description FROM pg_description WHERE objoid = g.oid AND classoid = 'pg_trigger'::regclass LIMIT 1)
  FROM pg_trigger g WHERE tgrelid = relation AND tgfoid = '@mirror@.guard'::regproc ORDER BY g.oid DESC
$$;
