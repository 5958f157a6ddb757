-- What shows DDL that fired no event trigger. None of it locks a table.
-- Each view, with the transaction that wrote its query.
CREATE OR REPLACE FUNCTION @mirror@.view_outlines () RETURNS TABLE (id bigint, stamp bigint, schema name, name name, columns text[]) LANGUAGE sql STABLE AS $$
  SELECT c.oid::bigint, r.xmin::text::bigint, nspname, relname,
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_rewrite r ON ev_class = c.oid AND rulename = '_RETURN'
  WHERE c.oid >= 16384 AND relkind = 'v' AND relpersistence <> 't'
$$;

-- By table, a number that changes with its definition or its partitions'. Table 0 stands for all that values print by.
-- Table 3 stands for the views, and 4 for the functions, operators and casts.
CREATE OR REPLACE FUNCTION @mirror@.versions () RETURNS TABLE (root bigint, version bigint) LANGUAGE sql STABLE AS $$
  WITH tables AS MATERIALIZED (
    SELECT oid, xmin, relnamespace, CASE WHEN relkind = 'c' THEN 0 WHEN relispartition THEN coalesce(pg_partition_root(oid), oid) ELSE oid END AS root
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c') AND relpersistence <> 't')
  SELECT root::bigint, sum(hashtext(version))::bigint FROM (
    SELECT root, concat(t.oid, ' ', t.xmin, ' ', n.nspname) FROM tables t JOIN pg_namespace n ON n.oid = relnamespace
    UNION ALL SELECT root, a.xmin::text FROM tables t JOIN pg_attribute a ON attrelid = t.oid WHERE attnum > 0
    UNION ALL SELECT root, i.xmin::text FROM tables t JOIN pg_index i ON indrelid = t.oid WHERE indisprimary
    UNION ALL SELECT root, 'detaching' FROM tables t JOIN pg_inherits ON inhparent = t.oid WHERE inhdetachpending
    UNION ALL SELECT root, r.oid::text FROM tables t JOIN pg_publication_rel r ON prrelid = t.oid
      JOIN pg_publication p ON p.oid = prpubid AND pubname = '@mirror@'
    UNION ALL SELECT coalesce(pg_partition_root(relation), relation), reason FROM @mirror@.irregular_tables()
    UNION ALL SELECT 4, concat(count(*), ' ', sum(xmin::text::bigint)) FROM (
      SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_namespace) routines
    UNION ALL SELECT 3, v::text FROM @mirror@.view_outlines() v
    UNION ALL SELECT 0, xmin::text FROM pg_enum) parts(root, version)
  GROUP BY root
$$;

-- Version 0.4.0 guessed with these which statement had made a file.
DO $$ BEGIN
  DROP FUNCTION IF EXISTS @mirror@.maker, @mirror@.looks_rebuilt, @mirror@.oids_between;
END $$;

-- The part of a description that the rows depend on, and who has the name that the table had. Null if it is gone.
CREATE OR REPLACE FUNCTION @mirror@.outline (root oid, former_schema text, former_name text) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE spellings json := @mirror@.spellings(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND @mirror@.is_spelled(atttypid)));
  obstacle text := @mirror@.obstacle(root);
  unwitnessed smallint[] := @mirror@.unwitnessed_columns(root);
BEGIN RETURN (
  SELECT json_build_object(
    'last_column_number', relnatts, 'generation_stamp', @mirror@.generation_stamp(root), 'ties', @mirror@.ties(root),
    'key', coalesce((SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p' AND NOT condeferrable), '{}'),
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
    'columns', (SELECT coalesce(json_object_agg(attnum, json_build_object(
        'name', attname, 'type', atttypid::bigint, 'typmod', atttypmod, 'stamp', @mirror@.stamp(root, attnum))), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND attnum <> ALL (unwitnessed)),
    'spellings', spellings,
    'namesake', (SELECT other.oid::bigint FROM pg_class other JOIN pg_namespace n ON n.oid = other.relnamespace
      WHERE other.relname = former_name::name AND nspname = former_schema::name))
  FROM pg_class WHERE oid = root);
END $$;
