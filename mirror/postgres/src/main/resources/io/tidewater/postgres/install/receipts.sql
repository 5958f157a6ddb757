-- What proves that a message or a statement is Tidewater's own. No secret can: pg_read_all_data reads wherever one is kept.
-- The proof is a row that no other role can write. These tables are unlogged, so that no publication passes them on.
DO $$ BEGIN
  IF to_regclass('@mirror@.receipts') IS NULL THEN
    -- Where in the log each notice is. The row at 0/0 names the transaction after which no receipt is missing.
    CREATE UNLOGGED TABLE @mirror@.receipts (writer xid8 NOT NULL, place pg_lsn NOT NULL);
    CREATE INDEX ON @mirror@.receipts (writer);
    CREATE INDEX ON @mirror@.receipts (place);
    -- Its rows last for one statement.
    CREATE UNLOGGED TABLE @mirror@.scratch (relation oid, note text);
    -- It is only ever locked. Any role could hold an advisory lock.
    CREATE VIEW @mirror@.publication_lock AS SELECT;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.receipts'::regclass AND attname = 'subtransaction') THEN
    -- The one that the notice names, or 0 for new spellings. Null if capture announces it, which explains no change.
    ALTER TABLE @mirror@.receipts ADD IF NOT EXISTS relation bigint, ADD subtransaction xid;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.receipts'::regclass AND attname = 'files') THEN
    -- The files and the tables for large values with which the notice found its table.
    ALTER TABLE @mirror@.receipts ADD files bigint[];
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.receipts'::regclass AND attname = 'written') THEN
    -- The numbers of the table's columns that its transaction had written, or else the oids with new spellings.
    -- The catalog forgets that once VACUUM FULL or the like, which leaves no receipt, writes the same row.
    ALTER TABLE @mirror@.receipts ADD written bigint[];
  END IF;
  IF to_regclass('@mirror@.findings') IS NULL THEN
    -- Each table as a statement found it that changed its layout. JSON's null if that is not known, as for earlier notices.
    -- Under the negative of a relation's oid is what else a statement has covered up. See Covers. Zero stands for any command.
    CREATE UNLOGGED TABLE @mirror@.findings (writer xid8 NOT NULL, place pg_lsn NOT NULL, relation bigint NOT NULL, found jsonb NOT NULL);
    INSERT INTO @mirror@.findings SELECT writer, place, relation, 'null' FROM @mirror@.receipts WHERE relation IS NOT NULL;
  END IF;
END $$;

-- Running an older version puts back an emit that writes none.
CREATE OR REPLACE FUNCTION @mirror@.writes_receipts () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc('@mirror@.emit') AND strpos(prosrc, '@mirror@.receipts') > 0)
$$;

-- This comes before emit is replaced.
DELETE FROM @mirror@.receipts
WHERE
  NOT @mirror@.writes_receipts ();

-- Unlike the receipts, this outlasts a crash.
SELECT
  @mirror@.keep (
    'receipts_installed',
    jsonb_build_object('writer', pg_current_xact_id(), 'place', pg_current_wal_insert_lsn())
  )
WHERE
  NOT @mirror@.writes_receipts ();

-- The transaction that replaced an emit which wrote none, and where in the log it was. Null if that is from a dump.
CREATE OR REPLACE FUNCTION @mirror@.first_receipt () RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF to_regproc('@mirror@.receipts_installed') IS NULL THEN RETURN NULL; END IF;
  RETURN (SELECT kept FROM pg_proc, @mirror@.receipts_installed() kept
    WHERE oid = to_regproc('@mirror@.receipts_installed') AND xmin = xid((kept ->> 'writer')::xid8));
END $$;

-- The transaction after which no receipt is missing, if there is one. A row that it did not write itself is from a dump.
CREATE OR REPLACE FUNCTION @mirror@.receipts_start () RETURNS xid8 LANGUAGE sql STABLE AS $$
  SELECT max(writer) FROM @mirror@.receipts WHERE place = '0/0' AND xmin = xid(writer) AND @mirror@.writes_receipts()
$$;

-- Receipts start with the installation, and again after a crash or failover has emptied the table.
CREATE OR REPLACE FUNCTION @mirror@.tend_receipts () RETURNS void LANGUAGE sql AS $$
  INSERT INTO @mirror@.receipts SELECT pg_current_xact_id(), '0/0' WHERE @mirror@.receipts_start() IS NULL AND @mirror@.writes_receipts();
  WITH slot AS MATERIALIZED (SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = '@mirror@'),
  passed AS (DELETE FROM @mirror@.findings WHERE place < (TABLE slot))
  DELETE FROM @mirror@.receipts WHERE place > '0/0' AND place < (TABLE slot)
$$;

-- The stream gives only the low half of a transaction's id. No row means that its commit is not yet visible.
-- Whether a receipt is required is null if an older version's emit may have written its notices.
CREATE OR REPLACE FUNCTION @mirror@.receipts_of (id bigint) RETURNS TABLE (required boolean, places bigint[]) LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN @mirror@.writes_receipts() AND whole < (@mirror@.first_receipt() ->> 'writer')::xid8 IS NOT TRUE
      THEN @mirror@.receipts_start() < whole IS TRUE END,
    ARRAY(SELECT (place - '0/0')::bigint FROM @mirror@.receipts WHERE writer = whole)
  FROM pg_current_snapshot() now, CAST(pg_snapshot_xmax(now)::text AS bigint) next,
    CAST((next + (id - next)::bit(32)::int)::text AS xid8) whole
  WHERE pg_visible_in_snapshot(whole, now)
$$;

-- The event triggers skip Tidewater's own DDL. The setting leads to its row, since a scan would make serializable transactions conflict.
CREATE OR REPLACE FUNCTION @mirror@.is_own_ddl () RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE mark text := current_setting('@mirror@.own_ddl', true);
BEGIN
  IF (mark ~ '^[(][0-9]{1,9},[0-9]{1,4}[)]$') IS NOT TRUE THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM @mirror@.scratch WHERE ctid = mark::tid AND relation IS NULL);
END $$;

-- Returns what end_own_ddl takes.
CREATE OR REPLACE FUNCTION @mirror@.begin_own_ddl () RETURNS tid LANGUAGE plpgsql AS $$
DECLARE mark tid;
BEGIN
  IF @mirror@.is_own_ddl() THEN RETURN NULL; END IF;
  INSERT INTO @mirror@.scratch DEFAULT VALUES RETURNING ctid INTO mark;
  PERFORM set_config('@mirror@.own_ddl', mark::text, true);
  RETURN mark;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.end_own_ddl (mark tid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF mark IS NULL THEN RETURN; END IF;
  DELETE FROM @mirror@.scratch WHERE ctid = mark;
  PERFORM set_config('@mirror@.own_ddl', '', true);
END $$;
