-- What shows DDL that fired no event trigger. None of it locks a table.
-- Each view, with the stamp of its query.
CREATE OR REPLACE FUNCTION @mirror@.view_outlines () RETURNS TABLE (id bigint, stamp bigint, schema name, name name, columns text[]) LANGUAGE sql STABLE AS $$
  SELECT c.oid::bigint, @mirror@.row_stamp(r.xmin, r.ctid), nspname, relname,
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_rewrite r ON ev_class = c.oid AND rulename = '_RETURN'
  WHERE c.oid >= 16384 AND relkind = 'v' AND relpersistence <> 't'
$$;

-- The relations whose definitions matter, each under its table. Table 0 stands for the composite types, and 3 for the views.
CREATE OR REPLACE FUNCTION @mirror@.watched () RETURNS TABLE (id oid, root oid, wire int, version text) LANGUAGE sql STABLE AS $$
  SELECT oid, root, (root::bigint % 31)::int, concat(oid, ' ', xmin, ' ', relnamespace::regnamespace) FROM (
    SELECT oid, xmin, relnamespace,
      CASE WHEN relkind = 'c' THEN 0 WHEN relkind = 'v' THEN 3 WHEN relispartition THEN coalesce(pg_partition_root(oid), oid) ELSE oid END AS root
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'f', 'c', 'v') AND relpersistence <> 't') relations
$$;

-- It claims to be immutable, so that a statement's result changes exactly when PostgreSQL plans it anew.
CREATE OR REPLACE FUNCTION @mirror@.plan_id () RETURNS uuid LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN RETURN gen_random_uuid();
END $$;

-- A tripwire is a prepared statement that names relations without using them. Any DDL on one of them discards its plan.
-- Returns the wires that had to be laid anew, since they lacked a relation or had a spare one.
CREATE OR REPLACE FUNCTION @mirror@.lay_tripwires () RETURNS SETOF int LANGUAGE plpgsql AS $$
DECLARE wanted record;
BEGIN
  FOR wanted IN SELECT wire, array_agg(id) AS ids, sum(hashoidextended(id, 0))::text AS digest FROM @mirror@.watched() GROUP BY wire LOOP
    CONTINUE WHEN current_setting('@mirror@.wire_' || wanted.wire, true) = wanted.digest;
    IF current_setting('@mirror@.wire_' || wanted.wire, true) <> '' THEN EXECUTE 'DEALLOCATE wire_' || wanted.wire; END IF;
    EXECUTE format('PREPARE wire_%s AS SELECT @mirror@.plan_id(), CASE WHEN false THEN ARRAY[%s] END',
      wanted.wire, (SELECT string_agg(format('%L::regclass', id), ',') FROM unnest(wanted.ids) id));
    PERFORM set_config('@mirror@.wire_' || wanted.wire, wanted.digest, false);
    RETURN NEXT wanted.wire;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.tripwire (wire int) RETURNS uuid LANGUAGE plpgsql AS $$
DECLARE answer record;
BEGIN
  EXECUTE 'EXECUTE wire_' || wire INTO answer;
  RETURN answer.plan_id;
END $$;

-- A transaction becomes visible, then trips the wires, and then gives up its locks. These have ended for this snapshot,
-- and still hold locks that only DDL takes. A session's oldest id is that of its transaction, and the rest are subtransactions.
CREATE OR REPLACE FUNCTION @mirror@.ending_ddl (seen pg_snapshot) RETURNS SETOF xid LANGUAGE plpgsql AS $$
DECLARE unborn bigint := pg_snapshot_xmax(seen)::text;
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN RETURN QUERY
  SELECT id FROM (
    SELECT (array_agg(transactionid ORDER BY age(transactionid) DESC) FILTER (WHERE locktype = 'transactionid'))[1] FROM pg_locks
    WHERE granted AND CASE WHEN locktype = 'transactionid' THEN mode = 'ExclusiveLock' WHEN locktype = 'relation' AND database = here
      THEN mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock') AND (mode <> 'RowExclusiveLock' OR relation < 16384) END
    GROUP BY virtualtransaction HAVING bool_or(locktype = 'relation')) holders(id)
  WHERE pg_visible_in_snapshot((unborn + (id::text::bigint - unborn)::bit(32)::int)::text::xid8, seen);
END $$;

-- For each table on these wires, or on any, a number that changes with its definition or its partitions'.
CREATE OR REPLACE FUNCTION @mirror@.table_versions (wires int[]) RETURNS TABLE (root bigint, version bigint, wire int) LANGUAGE sql STABLE AS $$
  WITH tables AS MATERIALIZED (SELECT * FROM @mirror@.watched() w WHERE wires IS NULL OR w.wire = ANY (wires)),
  -- Until pg_class is analyzed, PostgreSQL expects one table, and would work these out again for each.
  irregular AS MATERIALIZED (SELECT * FROM @mirror@.irregular_tables())
  SELECT root::bigint, sum(hashtext(version))::bigint, wire FROM (
    SELECT root, wire, concat_ws(' ', version,
      ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = id AND attnum > 0 ORDER BY attnum),
      ARRAY(SELECT xmin FROM pg_index WHERE indrelid = id AND indisprimary),
      ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = id AND rulename = '_RETURN'),
      ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id AND inhdetachpending),
      ARRAY(SELECT oid FROM pg_publication_rel WHERE prrelid = id ORDER BY prpubid)) FROM tables
    UNION ALL SELECT root, wire, reason FROM tables JOIN irregular ON relation = id) parts(root, wire, version)
  GROUP BY root, wire
$$;

-- The same for what trips no wire: the labels of enums, what extensions claim, and the functions, operators and casts with their types.
CREATE OR REPLACE FUNCTION @mirror@.other_versions () RETURNS TABLE (labels text, claims text, routines text) LANGUAGE sql STABLE AS $$
  SELECT (SELECT concat(sum(hashtext(xmin::text))) FROM pg_enum),
    (SELECT concat(sum(hashoid(relation))) FROM (SELECT relation FROM @mirror@.taken_over() UNION ALL
      SELECT objid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e') claims),
    (SELECT concat(count(*), ' ', sum(xmin::text::bigint)) FROM (
      SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_namespace
      UNION ALL SELECT xmin FROM pg_type WHERE oid = ANY (ARRAY(SELECT t.oid FROM (
        SELECT DISTINCT refobjid FROM pg_depend WHERE classid = ANY ('{pg_proc,pg_cast}'::regclass[]) AND refclassid = 'pg_type'::regclass
      ) used, @mirror@.types_under(refobjid) t))) routines)
$$;

-- Version 0.4.0 had these.
DO $$ BEGIN
  DROP FUNCTION IF EXISTS @mirror@.maker, @mirror@.looks_rebuilt, @mirror@.oids_between, @mirror@.versions;
END $$;

-- What only an exclusive lock on a table can change, apart from its files. It reads nothing but the snapshot.
CREATE OR REPLACE FUNCTION @mirror@.layout (root oid, omitted smallint[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT jsonb_build_object('schema', relnamespace::bigint, 'name', relname, 'last_column_number', relnatts,
    'key', coalesce((SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p' AND NOT condeferrable LIMIT 1), '{}'),
    'columns', (SELECT coalesce(jsonb_object_agg(attnum, jsonb_build_object('name', attname, 'type', atttypid::bigint, 'typmod', atttypmod)), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND attnum <> ALL (omitted)))
  FROM pg_class WHERE oid = root AND relkind <> 'v' LIMIT 1);
END $$;

-- The same for a view, with the stamp of its query.
CREATE OR REPLACE FUNCTION @mirror@.view_layout (id oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT jsonb_build_object('name', relname, 'stamp', (SELECT @mirror@.row_stamp(xmin, ctid) FROM pg_rewrite WHERE ev_class = id AND rulename = '_RETURN' LIMIT 1),
    'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = id AND attnum > 0 ORDER BY attnum))
  FROM pg_class WHERE oid = id AND relkind = 'v' LIMIT 1);
END $$;

-- Counts the statements that are under way at an event. Another event trigger may run one within another.
CREATE OR REPLACE FUNCTION @mirror@.depth_at (event text) RETURNS int LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE depth int := coalesce(nullif(current_setting('@mirror@.depth', true), '')::int, 0) + (event = 'ddl_command_start')::int;
BEGIN
  -- A statement that commits halfway loses the count.
  PERFORM set_config('@mirror@.depth', greatest(0, depth - (event = 'ddl_command_end')::int)::text, true);
  RETURN depth;
END $$;

-- The rows of the catalog that define a relation, by part. Its type has its name too, and TRUNCATE and the like leave that alone.
CREATE OR REPLACE FUNCTION @mirror@.defining_rows (id oid) RETURNS TABLE (part text, writer xid, replacer xid) LANGUAGE sql STABLE AS $$
  SELECT 'class', xmin, xmax FROM pg_class WHERE oid = id
  UNION ALL SELECT 'name', xmin, xmax FROM pg_type WHERE oid = (SELECT reltype FROM pg_class WHERE oid = id LIMIT 1)
  UNION ALL SELECT 'key', xmin, xmax FROM pg_constraint WHERE conrelid = id AND contype = 'p'
  UNION ALL SELECT 'query', xmin, xmax FROM pg_rewrite WHERE ev_class = id AND rulename = '_RETURN'
  UNION ALL SELECT attnum::text, xmin, xmax FROM pg_attribute WHERE attrelid = id AND attnum > 0
$$;

-- Rows carry only the low half of a transaction's id.
CREATE OR REPLACE FUNCTION @mirror@.status_of (id xid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE own bigint := pg_current_xact_id()::text;
BEGIN
  RETURN pg_xact_status((own + (id::text::bigint - own)::bit(32)::int)::text::xid8);
-- A row that several have locked has another kind of id.
EXCEPTION WHEN data_exception THEN
  RETURN NULL;
END $$;

-- A statement's snapshot is from before its wait for a lock. These transactions committed meanwhile, and it has overwritten their work.
CREATE OR REPLACE FUNCTION @mirror@.overwritten (id oid, replacers jsonb, last_column int) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE own xid[];
BEGIN
  IF replacers = 'null' THEN RETURN '{}'; END IF;
  own := @mirror@.own_transactions();
  RETURN ARRAY(SELECT DISTINCT value::bigint FROM jsonb_each_text(replacers) WHERE CASE
    WHEN value::xid = ANY (own) THEN false
    WHEN @mirror@.status_of(value::xid) IS DISTINCT FROM 'committed' THEN false
    WHEN NOT @mirror@.still_exists(id) THEN true
    WHEN key <> 'class' THEN (SELECT bool_or(writer = ANY (own)) FROM @mirror@.defining_rows(id) WHERE part = key) IS NOT FALSE
    -- A column that the snapshot lacks, and that this statement did not add.
    ELSE EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attnum > last_column AND xmin = ANY (own)
      AND (attisdropped OR NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = id AND c.xmin = ANY (own)))) END);
END $$;

-- The transaction that attached a partition, or zero for any other relation. It reads nothing but the snapshot.
CREATE OR REPLACE FUNCTION @mirror@.attacher (id oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((SELECT xmin::text::bigint FROM pg_inherits WHERE inhrelid = id LIMIT 1), 0);
END $$;

-- By oid, these tables and views as the snapshot of the caller has them. Within another statement it shows changes that no notice has
-- told of yet, so they get no origin.
CREATE OR REPLACE FUNCTION @mirror@.as_found (tables oid[], depth int) RETURNS jsonb LANGUAGE plpgsql STABLE
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  jit = off AS $$
BEGIN RETURN (
  SELECT jsonb_object_agg(id, jsonb_build_object('layout', layout, 'files', @mirror@.files_of(id), 'origin', CASE WHEN depth = 1 THEN @mirror@.origin(id) END,
    'attacher', @mirror@.attacher(id), 'view', view, 'replacers', (SELECT jsonb_object_agg(part, replacer) FROM @mirror@.defining_rows(id)
      WHERE replacer <> '0' AND replacer <> xid(pg_current_xact_id()))))
  FROM (SELECT DISTINCT unnest(tables)) named(id), @mirror@.layout(id, '{}') layout, @mirror@.view_layout(id) view
  WHERE layout IS NOT NULL OR view IS NOT NULL);
END $$;

-- A statement overwrites what would show DDL that went unseen before it, so this keeps that. See UnseenDdl.
CREATE OR REPLACE FUNCTION @mirror@.keep_found (tables jsonb) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  jit = off AS $$
BEGIN
  INSERT INTO @mirror@.findings SELECT pg_current_xact_id(), pg_current_wal_insert_lsn(), key::bigint,
    CASE WHEN value -> 'origin' <> 'null' AND @mirror@.is_convertible(value::text) THEN value - '{files,view,replacers,attacher}'::text[] ELSE 'null' END
  FROM jsonb_each(tables) WHERE value -> 'view' = 'null' AND value -> 'layout' IS DISTINCT FROM @mirror@.layout(key::oid, '{}');
  INSERT INTO @mirror@.findings SELECT pg_current_xact_id(), pg_current_wal_insert_lsn(), -key::bigint,
    jsonb_build_object('overwritten', overwritten, 'attacher', value -> 'attacher', 'view', CASE WHEN 'null' NOT IN (value -> 'view', value -> 'origin')
      AND @mirror@.is_convertible(value::text) THEN (value -> 'view') || jsonb_build_object('origin', value -> 'origin') END)
  FROM jsonb_each(tables), @mirror@.overwritten(key::oid, value -> 'replacers', (value #>> '{layout,last_column_number}')::int)
  WHERE overwritten <> '{}' OR value -> 'view' <> 'null'
    OR NOT @mirror@.still_exists(key::oid) OR (value -> 'attacher')::bigint <> @mirror@.attacher(key::oid);
  -- Other notices tell which files they found. No message ends at the place of these receipts, so they vouch for none.
  INSERT INTO @mirror@.receipts (writer, place, relation, subtransaction, files)
  SELECT pg_current_xact_id(), pg_current_wal_insert_lsn() - 1, key::bigint, xid(pg_current_xact_id()),
    ARRAY(SELECT jsonb_array_elements(value -> 'files')::bigint)
  FROM jsonb_each(tables) WHERE NOT @mirror@.still_exists(key::oid);
END $$;

-- The part of a description that the rows depend on, and who has the name that the table had. Null if it is gone.
CREATE OR REPLACE FUNCTION @mirror@.outline (root oid, former_schema text, former_name text) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE spellings json := @mirror@.spellings(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND @mirror@.is_spelled(atttypid)));
  obstacle text := @mirror@.obstacle(root);
BEGIN RETURN (
  SELECT json_build_object(
    'layout', @mirror@.layout(root, @mirror@.unwitnessed_columns(root)), 'generation_stamp', @mirror@.generation_stamp(root), 'ties', @mirror@.ties(root),
    'files', @mirror@.files(ARRAY(SELECT @mirror@.leaves(root))),
    'obstacle', obstacle,
    'irregularities', ARRAY(SELECT json_build_object('relation', relation::bigint, 'writer', writer::text::bigint, 'in_storage', writer = c.xmin)
      FROM @mirror@.irregular_tables() JOIN pg_class c ON c.oid = relation
      WHERE obstacle IS NOT NULL AND relation = ANY (ARRAY(SELECT unnest(@mirror@.parts(root))))),
    'attached', relispartition,
    'detaching', EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending AND inhparent = ANY (ARRAY(SELECT unnest(@mirror@.parts(root))))),
    'column_writers', (SELECT coalesce(json_object_agg(attnum, ARRAY[xmin::text::bigint, @mirror@.stamp(root, attnum) & 4294967295]), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0),
    'label_writers', (SELECT coalesce(json_object_agg(oid, xmin::text::bigint), '{}')
      FROM pg_enum WHERE oid = ANY (ARRAY(SELECT json_object_keys(spellings)::oid))),
    'stamps', (SELECT coalesce(json_object_agg(attnum, @mirror@.stamp(root, attnum)), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped),
    'spellings', spellings,
    'namesake', (SELECT other.oid::bigint FROM pg_class other JOIN pg_namespace n ON n.oid = other.relnamespace
      WHERE other.relname = former_name::name AND nspname = former_schema::name))
  FROM pg_class WHERE oid = root);
END $$;
