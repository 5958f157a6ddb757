-- Which rows each partition holds, so that the mirror can delete them when it goes.
-- The columns that a table is partitioned by, as numbers of its root, or zero where the mirror may judge differently.
CREATE OR REPLACE FUNCTION @mirror@.partition_columns (root oid, parent oid) RETURNS smallint[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(
  SELECT coalesce((
    SELECT own.attnum FROM pg_opclass o, pg_attribute a JOIN pg_attribute own ON own.attrelid = root AND own.attname = a.attname
    WHERE o.oid = partclass[i] AND a.attrelid = parent AND a.attnum = partattrs[i] AND opcdefault AND o.oid < 16384
      AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = partcollation[i] AND NOT collisdeterministic)
      -- The hash of bytes depends on the encoding, and on the machine's byte order.
      AND (partstrat <> 'h' OR a.attbyval OR (getdatabaseencoding() = 'UTF8' AND hashtext('abcd') = hashint4(1684234849)))), 0)
  FROM pg_partitioned_table, generate_series(0, partnatts - 1) i WHERE partrelid = parent ORDER BY i);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.partitions (root oid) RETURNS json LANGUAGE plpgsql STABLE
SET
  standard_conforming_strings = on
SET
  DateStyle = 'ISO'
SET
  TimeZone = 'UTC'
SET
  extra_float_digits = 3
SET
  bytea_output = 'hex' AS $$
DECLARE
  column_names name[] := ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
  -- Bounds on these are excluded values. Zero stands for an expression, which may read one.
  withheld smallint[] := ARRAY(SELECT unnest(ARRAY[(hidden).number, 0]) FROM @mirror@.hidden_columns(root) WHERE NOT allowed);
BEGIN RETURN (
  WITH RECURSIVE tree(oid, parent, numbers, bound, by_columns) AS (
    SELECT root, 0::oid, NULL::smallint[], NULL::text COLLATE "C", @mirror@.partition_columns(root, root)
    UNION ALL SELECT c.oid, inhparent, by_columns, CASE WHEN by_columns && withheld THEN '' ELSE pg_get_expr(relpartbound, 0) END,
      CASE WHEN relkind = 'p' THEN @mirror@.partition_columns(root, c.oid) END
    FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid
    WHERE by_columns IS NOT NULL AND NOT inhdetachpending)
  SELECT coalesce(json_agg(json_build_object('oid', oid::bigint, 'parent', parent::bigint, 'columns', numbers, 'bound', bound,
    'heading', (SELECT json_build_object('namespace', nspname, 'name', relname, 'own_order', column_names <> ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = tree.oid LIMIT 1)) ORDER BY oid), '[]')
  FROM tree WHERE oid <> root);
END $$;
