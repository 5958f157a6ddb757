-- What Tidewater keeps in a mirrored database. @mirror@ stands for the name that its schema, publication and slot share.
-- Running this again changes nothing. Only the event triggers at its end need more than an ordinary role.
CREATE SCHEMA IF NOT EXISTS @mirror@;

CREATE TABLE IF NOT EXISTS @mirror@.settings (
  only_row boolean PRIMARY KEY DEFAULT true,
  -- Anyone may write a message to the log, so ours carry a prefix that only the owner can read.
  message_prefix text NOT NULL,
  include_tables text NOT NULL,
  exclude_tables text NOT NULL,
  exclude_columns text NOT NULL,
  guard_bytes bigint
);

-- By number, so that renaming a column does not let it out.
CREATE TABLE IF NOT EXISTS @mirror@.excluded_columns (relation regclass, number smallint, PRIMARY KEY (relation, number));

CREATE TABLE IF NOT EXISTS @mirror@.former_identities (relation regclass PRIMARY KEY, kind "char" NOT NULL, index regclass);

-- What capture adds to a place in the log, and when the server had started on which it last checked that.
CREATE TABLE IF NOT EXISTS @mirror@.history (
  only_row boolean PRIMARY KEY DEFAULT true,
  position_shift bigint NOT NULL,
  server_start timestamptz NOT NULL
);

-- Always empty. Inserting a row makes on_commit run when the transaction commits.
CREATE UNLOGGED TABLE IF NOT EXISTS @mirror@.commit_hook ();

DO $$
DECLARE part regclass;
BEGIN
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

-- For tidewater.min_position: a position that the mirror reaches only with every commit so far.
CREATE OR REPLACE FUNCTION @mirror@.current_position () RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE shift bigint := (SELECT position_shift FROM @mirror@.history WHERE server_start = pg_postmaster_start_time());
BEGIN
  IF shift IS NULL THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = 'the mirror has not yet seen this server since it started', HINT = '`tidewater status` says why.';
  END IF;
  RETURN pg_current_wal_insert_lsn() - '0/0' + shift;
END $$;

-- The stream of an open transaction does not say which subtransaction wrote a message, so the prefix ends in its id.
-- The first message makes sure that it has one, and of the ids that a session has locked it is the newest.
CREATE OR REPLACE FUNCTION @mirror@.emit (message json) RETURNS void LANGUAGE sql AS $$
  SELECT pg_logical_emit_message(true, '', '') WHERE message->>'kind' <> 'tick';
  SELECT pg_logical_emit_message(true, message_prefix || CASE WHEN message->>'kind' = 'tick' THEN '' ELSE (
      SELECT transactionid::text FROM pg_locks
      WHERE locktype = 'transactionid' AND pid = pg_backend_pid() AND mode = 'ExclusiveLock' ORDER BY age(transactionid) LIMIT 1) END,
    convert_to(message::text, 'UTF8')) FROM @mirror@.settings
$$;

-- The tables that hold a table's rows: its partitions, or itself. One that is being detached is its own root.
CREATE OR REPLACE FUNCTION @mirror@.leaves (root oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  SELECT relid::oid FROM pg_partition_tree(root) WHERE isleaf AND pg_partition_root(relid) = root
  UNION SELECT oid FROM pg_class WHERE oid = root AND relkind = 'r'
$$;

-- The columns that logical decoding sends.
CREATE OR REPLACE FUNCTION @mirror@.sent_columns (root oid) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
    AND (attgenerated = '' OR (attgenerated = 's' AND current_setting('server_version_num')::int >= 180000))
$$;

CREATE OR REPLACE FUNCTION @mirror@.mirrored_columns (root oid) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT * FROM @mirror@.sent_columns(root)
  WHERE attnum NOT IN (SELECT number FROM @mirror@.excluded_columns WHERE relation = root)
$$;

-- Empty unless the mirror can rely on the primary key: a deferrable one may hold a value twice for a while, and so may
-- one that some partition still lacks.
CREATE OR REPLACE FUNCTION @mirror@.key (root oid) RETURNS smallint[] LANGUAGE sql STABLE AS $$
  SELECT coalesce((
    SELECT conkey FROM pg_constraint JOIN pg_index ON indexrelid = conindid
    WHERE conrelid = root AND contype = 'p' AND NOT condeferrable AND indisvalid
      AND conkey <@ ARRAY(SELECT attnum FROM @mirror@.mirrored_columns(root))), '{}')
$$;

-- PostgreSQL refuses to update a published table that has one of these under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @mirror@.has_virtual_column (root oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated = 'v' AND NOT attisdropped)
$$;

-- Whether the role that installed the mirror may alter and publish a table.
CREATE OR REPLACE FUNCTION @mirror@.owns (relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_has_role(n.nspowner, c.relowner, 'USAGE') AND has_schema_privilege(n.nspowner, c.relnamespace, 'USAGE')
  FROM pg_class c, pg_namespace n WHERE c.oid = relation AND n.nspname = '@mirror@'
$$;

-- The statements that would let that role mirror a table or partition.
CREATE OR REPLACE FUNCTION @mirror@.missing_grants (relation oid) RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT fix FROM pg_class c, pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner, LATERAL (VALUES
    (pg_has_role(r.oid, c.relowner, 'USAGE'), format('GRANT %s TO %I', c.relowner::regrole, r.rolname)),
    (has_schema_privilege(r.oid, c.relnamespace, 'USAGE'),
      format('GRANT USAGE ON SCHEMA %s TO %I', c.relnamespace::regnamespace, r.rolname)),
    (has_table_privilege(r.oid, c.oid, 'SELECT') OR NOT pg_has_role(r.oid, c.relowner, 'USAGE'),
      format('GRANT SELECT ON %s TO %I', c.oid::regclass, r.rolname)),
    (r.rolbypassrls OR NOT (c.relrowsecurity AND c.relforcerowsecurity), format('ALTER ROLE %I BYPASSRLS', r.rolname))
  ) needs(met, fix) WHERE c.oid = relation AND n.nspname = '@mirror@' AND NOT r.rolsuper AND NOT met
$$;

-- Why a table is not mirrored, or null if it is.
CREATE OR REPLACE FUNCTION @mirror@.obstacle (root oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT CASE
    WHEN c.oid IS NULL OR c.relkind NOT IN ('r', 'p') OR c.relispartition OR c.relpersistence = 't'
      OR n.nspname ~ '^(pg_|information_schema$|tidewater_[0-9a-f]{12}$)'
      OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = root AND deptype = 'e')
      THEN 'internal'
    WHEN n.nspname || '.' || c.relname !~ s.include_tables OR n.nspname || '.' || c.relname ~ s.exclude_tables
      THEN 'excluded'
    WHEN EXISTS (SELECT FROM pg_class WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root)))
        AND (relpersistence <> 'p' OR relkind <> 'r'))
      THEN 'unlogged or foreign, so its changes are not in the log'
    WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
        WHERE inhparent = root AND child.relpersistence <> 't')
      THEN 'inherited from, so a query of it would miss the rows of its children'
    WHEN @mirror@.has_virtual_column(root) AND @mirror@.key(root) = '{}'
      THEN 'without a primary key and with a virtual generated column'
    WHEN (SELECT NOT rolsuper FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = '@mirror@')
      THEN (SELECT 'out of reach without ' || string_agg(DISTINCT fix, '; ')
        FROM unnest(ARRAY(SELECT relid::oid FROM pg_partition_tree(root)) || root) part, @mirror@.missing_grants(part) fix)
  END
  FROM @mirror@.settings s LEFT JOIN pg_class c ON c.oid = root LEFT JOIN pg_namespace n ON n.oid = c.relnamespace
$$;

-- An update must log the old row where the mirror has no key, or where it may omit an unchanged large value.
CREATE OR REPLACE FUNCTION @mirror@.needs_old_rows (root oid, leaf oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT @mirror@.has_virtual_column(root)
    AND (reltoastrelid <> 0 OR relreplident IN ('n', 'i') OR @mirror@.key(root) = '{}')
  FROM pg_class WHERE oid = leaf
$$;

CREATE OR REPLACE FUNCTION @mirror@.is_published (leaf oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
    WHERE p.pubname = '@mirror@' AND r.prrelid = leaf)
$$;

-- Whether the publication passes on every change of the tables in it.
CREATE OR REPLACE FUNCTION @mirror@.publishes_all () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication p
    WHERE pubname = '@mirror@' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
      AND to_json(p) ->> 'pubgencols' IS DISTINCT FROM 'n'
      AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND num_nonnulls(prqual, prattrs) > 0))
$$;

-- Whether the log is being told all that the mirror needs.
CREATE OR REPLACE FUNCTION @mirror@.is_intact () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT count(*) = 4 AND @mirror@.publishes_all() FROM pg_event_trigger WHERE starts_with(evtname, '@mirror@') AND evtenabled = 'A'
$$;

-- Partitions and children take their parent's exclusions, and keep them when they part from it.
CREATE OR REPLACE FUNCTION @mirror@.note_exclusions (root oid) RETURNS void LANGUAGE sql AS $$
  WITH RECURSIVE ancestors(oid) AS (SELECT root UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid),
  names AS (
    SELECT a.attname FROM ancestors JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = c.relnamespace
      JOIN pg_attribute a ON a.attrelid = c.oid, @mirror@.settings s
    WHERE concat_ws('.', n.nspname, c.relname, a.attname) ~ s.exclude_columns
      OR EXISTS (SELECT FROM @mirror@.excluded_columns WHERE relation = c.oid AND number = a.attnum))
  INSERT INTO @mirror@.excluded_columns
  SELECT part, attnum FROM unnest(ARRAY(SELECT relid::oid FROM pg_partition_tree(root)) || root) part, @mirror@.sent_columns(part)
  WHERE attname = ANY (ARRAY(SELECT attname FROM names))
  ON CONFLICT DO NOTHING
$$;

CREATE OR REPLACE FUNCTION @mirror@.restore_identity (leaf oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE former @mirror@.former_identities;
BEGIN
  DELETE FROM @mirror@.former_identities WHERE relation = leaf RETURNING * INTO former;
  IF FOUND AND EXISTS (SELECT FROM pg_class WHERE oid = leaf AND relreplident = 'f') THEN
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', leaf::regclass, coalesce(
      (SELECT format('USING INDEX %I', relname) FROM pg_class WHERE oid = former.index),
      CASE former.kind WHEN 'n' THEN 'NOTHING' ELSE 'DEFAULT' END));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.guard () RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_get_replication_slots(), @mirror@.settings
      WHERE slot_name = '@mirror@' AND pg_current_wal_lsn() - confirmed_flush_lsn > guard_bytes) THEN
    RAISE insufficient_resources USING
      MESSAGE = 'the mirror is more than source.max_backlog behind, so writes to mirrored tables are refused',
      HINT = '`tidewater status` says why.';
  END IF;
  RETURN NULL;
END $$;

-- Changing the publication locks it until the commit. Without this, one long transaction that created a table would
-- keep everyone else from creating one.
CREATE OR REPLACE FUNCTION @mirror@.lock_publication (patiently boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE id bigint := hashtextextended('@mirror@', 1);
BEGIN
  IF patiently THEN PERFORM pg_advisory_xact_lock(id); END IF;
  FOR attempt IN 1..30 LOOP
    IF pg_try_advisory_xact_lock(id) THEN RETURN true; END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
  RETURN false;
END $$;

-- Brings a table and its partitions in line with the settings: publication, replica identity and guard.
CREATE OR REPLACE FUNCTION @mirror@.prepare (root oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  was_preparing text := current_setting('tidewater.preparing', true);
  wanted boolean;
  guarded boolean;
  part record;
BEGIN
  IF @mirror@.obstacle(root) = 'internal' THEN RETURN; END IF;
  -- Only a superuser could put this in the function's SET clause.
  PERFORM set_config('tidewater.preparing', 'on', true);
  PERFORM @mirror@.note_exclusions(root);
  wanted := @mirror@.obstacle(root) IS NULL;
  IF NOT wanted AND @mirror@.is_published(root) THEN
    RAISE WARNING 'Tidewater no longer mirrors %: it is %', root::regclass, @mirror@.obstacle(root);
  ELSIF starts_with(@mirror@.obstacle(root), 'out of reach') THEN
    RAISE WARNING 'Tidewater does not mirror %: it is %', root::regclass, @mirror@.obstacle(root);
  END IF;
  guarded := wanted AND (SELECT guard_bytes IS NOT NULL FROM @mirror@.settings);
  FOR part IN
    SELECT c.oid, c.oid::regclass AS name, c.relkind = 'r' AS holds_rows, c.relreplident, c.relnamespace,
      @mirror@.is_published(c.oid) AS published,
      EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '@mirror@_guard') AS guarded
    FROM pg_class c WHERE c.oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(root)) || root)
  LOOP
    IF part.holds_rows AND wanted AND part.relreplident <> 'f' AND @mirror@.needs_old_rows(root, part.oid) THEN
      INSERT INTO @mirror@.former_identities
      VALUES (part.oid, part.relreplident, (SELECT indexrelid FROM pg_index WHERE indrelid = part.oid AND indisreplident))
      ON CONFLICT (relation) DO UPDATE SET kind = excluded.kind, index = excluded.index;
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', part.name);
    ELSIF (NOT wanted OR @mirror@.has_virtual_column(root)) AND @mirror@.owns(part.oid) THEN
      PERFORM @mirror@.restore_identity(part.oid);
    END IF;
    -- A table in a schema that is out of reach cannot even be named.
    IF part.holds_rows AND wanted <> part.published AND has_schema_privilege(part.relnamespace, 'USAGE') THEN
      -- A table that cannot be added now waits for a copy, which asks again. A partition would cost a copy of all others.
      IF @mirror@.lock_publication(NOT wanted OR part.oid <> root) THEN
        EXECUTE format('ALTER PUBLICATION @mirror@ %s TABLE ONLY %s', CASE WHEN wanted THEN 'ADD' ELSE 'DROP' END, part.name);
      END IF;
      -- If the mirror has this table already, it has missed its changes.
      PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', part.oid::bigint)) WHERE wanted;
    END IF;
    IF guarded AND NOT part.guarded THEN
      EXECUTE format('CREATE TRIGGER @mirror@_guard BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION @mirror@.guard()', part.name);
    ELSIF part.guarded AND NOT guarded AND @mirror@.owns(part.oid) THEN
      EXECUTE format('DROP TRIGGER @mirror@_guard ON %s', part.name);
    END IF;
  END LOOP;
  PERFORM set_config('tidewater.preparing', coalesce(was_preparing, ''), true);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.describe_column (a pg_attribute) RETURNS json LANGUAGE sql STABLE
SET
  quote_all_identifiers = off
SET
  search_path = pg_catalog,
  pg_temp AS $$
  WITH RECURSIVE under(type, typmod) AS (
    SELECT a.atttypid, a.atttypmod
    UNION ALL SELECT t.typbasetype, t.typtypmod FROM under JOIN pg_type t ON t.oid = under.type WHERE t.typtype = 'd')
  SELECT json_build_object(
    'number', a.attnum, 'name', a.attname, 'not_null', a.attnotnull,
    'declared_type', a.atttypid::bigint, 'declared_typmod', a.atttypmod, 'type', t.oid::bigint, 'typmod', under.typmod,
    'type_name', coalesce((
      SELECT format('enum(%s) %s.%I%s',
        (SELECT string_agg(quote_literal(enumlabel), ',' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = e.oid),
        e.typnamespace::regnamespace, e.typname, CASE WHEN e.oid <> t.oid THEN '[]' END)
      FROM pg_type e WHERE e.oid IN (t.oid, t.typelem) AND e.typtype = 'e'), format_type(t.oid, under.typmod)))
  FROM under JOIN pg_type t ON t.oid = under.type WHERE t.typtype <> 'd'
$$;

-- What decides how stored values print: the labels of enums and the fields of composites, however deeply nested.
CREATE OR REPLACE FUNCTION @mirror@.spellings (root oid) RETURNS json LANGUAGE sql STABLE AS $$
  WITH RECURSIVE used(type) AS (
    SELECT atttypid FROM @mirror@.mirrored_columns(root) WHERE atttypid >= 16384
    UNION SELECT part FROM used JOIN pg_type t ON t.oid = used.type, LATERAL (
      SELECT t.typelem UNION ALL SELECT t.typbasetype
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) AS parts(part)
    WHERE part >= 16384)
  SELECT coalesce(json_object_agg(id, spelling), '{}') FROM (
    SELECT oid, enumlabel::text FROM pg_enum WHERE enumtypid = ANY (ARRAY(SELECT type FROM used))
    UNION ALL SELECT attrelid, string_agg(attnum::text, ',' ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = ANY (ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT type FROM used))))
      AND attnum > 0 AND NOT attisdropped
    GROUP BY attrelid) AS spellings(id, spelling)
$$;

-- A mirrored table's shape, or null for any other.
CREATE OR REPLACE FUNCTION @mirror@.describe (root oid) RETURNS json LANGUAGE sql STABLE AS $$
  SELECT json_build_object(
    'oid', root::bigint, 'namespace', n.nspname, 'name', c.relname, 'key', @mirror@.key(root),
    'columns', ARRAY(SELECT @mirror@.describe_column(a) FROM @mirror@.mirrored_columns(root) a ORDER BY attnum),
    'sent_columns', (SELECT count(*) FROM @mirror@.sent_columns(root)), 'last_column_number', c.relnatts,
    'leaves', ARRAY(SELECT leaf::bigint FROM @mirror@.leaves(root) leaf ORDER BY 1), 'spellings', @mirror@.spellings(root))
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = root AND @mirror@.obstacle(root) IS NULL
$$;

-- Whether another transaction has created or altered a table since this one took its snapshot.
CREATE OR REPLACE FUNCTION @mirror@.changed_since_snapshot (root oid) RETURNS boolean LANGUAGE sql AS $$
  WITH parts(id) AS (SELECT root UNION SELECT relid::oid FROM pg_partition_tree(root)),
  -- Not joins: this transaction may see a row twice, and a join on a unique key stops at the first.
  classes AS (SELECT xmax, relnamespace FROM pg_class WHERE oid = ANY (ARRAY(SELECT id FROM parts))),
  replacers(id) AS (
    SELECT xmax FROM classes UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = root
    UNION ALL SELECT xmax FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM classes)))
  SELECT EXISTS (SELECT FROM parts WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attname = 'ctid'))
    -- Rows carry only the low half of a transaction's id.
    OR EXISTS (SELECT FROM replacers, CAST(pg_current_xact_id()::text AS bigint) own WHERE CASE WHEN id <> '0'
      THEN pg_xact_status((own + (id::text::bigint - own)::bit(32)::int)::text::xid8) = 'committed' END)
$$;

-- Writes a table's shape to the log, where it takes its place among the rows of this transaction.
CREATE OR REPLACE FUNCTION @mirror@.announce (root oid) RETURNS void LANGUAGE plpgsql
SET
  DateStyle = 'ISO'
SET
  IntervalStyle = 'postgres'
SET
  TimeZone = 'UTC'
SET
  extra_float_digits = 3
SET
  quote_all_identifiers = off
SET
  bytea_output = 'hex' AS $$
DECLARE leaves oid[];
BEGIN
  IF @mirror@.obstacle(root) IS NULL THEN
    -- So that a description cannot commit after a newer one.
    BEGIN
      EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', root::regclass);
    EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
      RAISE lock_not_available USING MESSAGE = format('table %s was renamed or dropped while Tidewater waited for it', root);
    END;
  END IF;
  -- DDL acts on the newest catalog, but these functions read it as of the transaction's snapshot.
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', root::bigint));
    IF @mirror@.changed_since_snapshot(root) THEN
      PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', root::bigint));
      RETURN;
    END IF;
  END IF;
  PERFORM @mirror@.prepare(root);
  leaves := ARRAY(SELECT @mirror@.leaves(root) WHERE @mirror@.obstacle(root) IS NULL);
  PERFORM @mirror@.emit(json_build_object('kind', 'described', 'oid', root::bigint, 'table', @mirror@.describe(root),
    'defaults', (SELECT coalesce(json_object_agg(attname, array_to_string(attmissingval, '')), '{}')
      FROM pg_attribute WHERE attrelid = leaves[1] AND atthasmissing AND NOT attisdropped),
    -- Only under an exclusive lock is a table sure to be still empty at the commit.
    'empty_leaves', ARRAY(SELECT relation::bigint FROM pg_locks WHERE locktype = 'relation' AND pid = pg_backend_pid()
      AND CASE WHEN mode = 'AccessExclusiveLock' AND relation = ANY (leaves)
        THEN pg_relation_size(relation) = 0 AND @mirror@.is_published(relation) END)));
END $$;

-- Announces tables, the tables that inherit from them and those that they are partitions of.
CREATE OR REPLACE FUNCTION @mirror@.announce_all (relations oid[]) RETURNS bigint LANGUAGE sql AS $$
  WITH RECURSIVE affected(oid) AS (
    SELECT unnest(relations)
    UNION SELECT i.inhrelid FROM affected JOIN pg_inherits i ON i.inhparent = affected.oid
      JOIN pg_class parent ON parent.oid = i.inhparent AND parent.relkind = 'r')
  SELECT count(@mirror@.announce(oid)) FROM (
    SELECT DISTINCT unnest(ARRAY[oid, coalesce(pg_partition_root(oid), oid)]) AS oid FROM affected
    -- The last test is null only if the relation is gone. It may also be newer than this transaction's snapshot.
    WHERE coalesce((SELECT relkind IN ('r', 'p', 'f') AND relpersistence <> 't' FROM pg_class c WHERE c.oid = affected.oid),
      pg_table_is_visible(oid) IS NOT NULL)) tables
$$;

CREATE OR REPLACE FUNCTION @mirror@.on_ddl () RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE named oid[];
BEGIN
  IF current_setting('tidewater.preparing', true) = 'on' THEN RETURN; END IF;
  IF TG_EVENT = 'ddl_command_start' THEN
    -- DETACH PARTITION CONCURRENTLY hides the rows in a first commit, and fires ddl_command_end only in its second.
    IF TG_TAG = 'ALTER TABLE' AND strpos(lower(current_query() COLLATE "C"), 'concurrently') > 0 THEN
      INSERT INTO @mirror@.commit_hook DEFAULT VALUES;
    END IF;
    RETURN;
  ELSIF TG_EVENT = 'table_rewrite' THEN
    -- Values may change, or a new column's default move into the rows, and no row is logged. Reason 1 is SET LOGGED.
    PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', oid::bigint)) FROM pg_class
    WHERE oid = pg_event_trigger_table_rewrite_oid() AND relpersistence = 'p' AND pg_event_trigger_table_rewrite_reason() <> 1;
    RETURN;
  ELSIF TG_EVENT = 'sql_drop' THEN
    PERFORM @mirror@.emit(json_build_object('kind', 'dropped', 'oid', objid::bigint))
    FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table' AND NOT is_temporary;
    named := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table');
    DELETE FROM @mirror@.excluded_columns WHERE relation::oid = ANY (named);
    DELETE FROM @mirror@.former_identities WHERE relation::oid = ANY (named);
    named := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table column');
  ELSE
    IF TG_TAG IN ('ALTER PUBLICATION', 'DROP PUBLICATION') AND NOT @mirror@.publishes_all() THEN
      RAISE dependent_objects_still_exist USING MESSAGE = 'Tidewater needs every change from the publication @mirror@',
        HINT = 'Use source.exclude_tables, source.exclude_columns or `tidewater postgres uninstall`.';
    END IF;
    named := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass);
    IF TG_TAG = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (named) AND relkind = 'p') THEN
      -- The command does not name the partition that it attached or detached, but it has locked it.
      named := named || ARRAY(SELECT relation FROM pg_locks
        WHERE locktype = 'relation' AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock');
    ELSIF TG_TAG = 'ALTER INDEX' THEN
      named := named || ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = ANY (named) AND indisprimary);
    ELSIF TG_TAG = 'ALTER SCHEMA' THEN
      named := ARRAY(SELECT oid FROM pg_class WHERE relnamespace IN (SELECT objid FROM pg_event_trigger_ddl_commands()));
    ELSIF TG_TAG = 'ALTER PUBLICATION' THEN
      named := ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384);
    END IF;
    -- The command does not name the tables that were made of the type.
    named := named || ARRAY(SELECT oid FROM pg_class WHERE TG_TAG = 'ALTER TYPE' AND reloftype <> 0);
    -- A table's row type may be the type of another's column.
    IF TG_TAG = 'ALTER TYPE' OR EXISTS (SELECT FROM pg_class c JOIN pg_type t ON t.oid = c.reltype
        JOIN pg_depend d ON d.refclassid = 'pg_type'::regclass AND d.refobjid IN (t.oid, t.typarray)
        WHERE c.oid = ANY (named) AND d.deptype = 'n') THEN
      named := named || ARRAY(SELECT DISTINCT attrelid FROM pg_attribute WHERE atttypid >= 16384 AND attnum > 0);
    END IF;
  END IF;
  -- No command names the parent that gained its first child or lost its last.
  IF TG_TAG ~ 'TABLE|SCHEMA|^DROP' THEN
    named := named || ARRAY(SELECT oid FROM pg_class WHERE CASE WHEN relkind = 'r' AND relhassubclass
      THEN @mirror@.is_published(oid) <> (@mirror@.obstacle(oid) IS NULL) END);
  END IF;
  PERFORM @mirror@.announce_all(named);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.on_commit () RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN
  DELETE FROM @mirror@.commit_hook;
  PERFORM @mirror@.announce_all(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhdetachpending));
  RETURN NULL;
END $$;

DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = '@mirror@.commit_hook'::regclass) THEN
    CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON @mirror@.commit_hook INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION @mirror@.on_commit();
    ALTER TABLE @mirror@.commit_hook ENABLE ALWAYS TRIGGER on_commit;
  END IF;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA @mirror@
FROM
  PUBLIC;

GRANT USAGE ON SCHEMA @mirror@ TO PUBLIC;

GRANT
EXECUTE ON FUNCTION @mirror@.current_position () TO PUBLIC;

DO $$
DECLARE event text;
BEGIN
  FOREACH event IN ARRAY ARRAY['ddl_command_start', 'ddl_command_end', 'sql_drop', 'table_rewrite'] LOOP
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@mirror@_' || event) THEN
      EXECUTE format('CREATE EVENT TRIGGER @mirror@_%s ON %1$s EXECUTE FUNCTION @mirror@.on_ddl()', event);
    END IF;
    IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@mirror@_' || event AND evtenabled <> 'A') THEN
      EXECUTE format('ALTER EVENT TRIGGER @mirror@_%s ENABLE ALWAYS', event);
    END IF;
  END LOOP;
END $$;
