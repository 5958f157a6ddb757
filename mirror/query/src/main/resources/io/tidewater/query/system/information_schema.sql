CREATE VIEW information_schema.schemata AS
SELECT
  current_database() AS catalog_name,
  nspname AS schema_name,
  'tidewater'::name AS schema_owner
FROM
  pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT
  current_database() AS table_catalog,
  n.nspname AS table_schema,
  c.relname AS table_name,
  CASE
    WHEN c.relkind IN ('r', 'p') THEN 'BASE TABLE'
    ELSE 'VIEW'
  END::varchar AS table_type,
  'NO'::varchar AS is_insertable_into,
  'NO'::varchar AS is_typed
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind NOT IN ('i', 'c');

CREATE VIEW information_schema.views AS
SELECT
  current_database() AS table_catalog,
  schemaname AS table_schema,
  viewname AS table_name,
  definition::varchar AS view_definition,
  'NO'::varchar AS is_updatable,
  'NO'::varchar AS is_insertable_into
FROM
  pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
SELECT
  current_database() AS table_catalog,
  n.nspname AS table_schema,
  c.relname AS table_name,
  a.attname AS column_name,
  a.attnum::int4 AS ordinal_position,
  NULL::varchar AS column_default,
  CASE
    WHEN a.attnotnull
    OR d.typnotnull THEN 'NO'
    ELSE 'YES'
  END::varchar AS is_nullable,
  CASE
    WHEN t.typcategory = 'A'
    AND t.typtype <> 'd' THEN 'ARRAY'
    WHEN tn.nspname <> 'pg_catalog' THEN 'USER-DEFINED'
    ELSE format_type(t.oid, NULL)
  END::varchar AS data_type,
  CASE
    WHEN t.typcategory = 'S'
    AND coalesce(d.typtypmod, a.atttypmod) >= 4 THEN coalesce(d.typtypmod, a.atttypmod) - 4
    WHEN t.typname IN ('bit', 'varbit') THEN nullif(coalesce(d.typtypmod, a.atttypmod), -1)
  END AS character_maximum_length,
  CASE t.typname
    WHEN 'int2' THEN 16
    WHEN 'int4' THEN 32
    WHEN 'int8' THEN 64
    WHEN 'float4' THEN 24
    WHEN 'float8' THEN 53
    WHEN 'numeric' THEN (nullif(coalesce(d.typtypmod, a.atttypmod), -1) - 4) / 65536
  END AS numeric_precision,
  CASE
    WHEN t.typname = 'numeric' THEN 10
    WHEN t.typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
  END AS numeric_precision_radix,
  CASE
    WHEN t.typname = 'numeric' THEN (nullif(coalesce(d.typtypmod, a.atttypmod), -1) - 4) % 65536
    WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0
  END AS numeric_scale,
  CASE
    WHEN t.typtype = 'd' THEN NULL
    WHEN t.typname = 'date' THEN 0
    WHEN t.typcategory IN ('D', 'T')
    OR t.typname = 'timetz' THEN least(coalesce(d.typtypmod, a.atttypmod) & 65535, 6)
  END AS datetime_precision,
  co.collname AS collation_name,
  dn.nspname AS domain_schema,
  d.typname AS domain_name,
  current_database() AS udt_catalog,
  tn.nspname AS udt_schema,
  t.typname AS udt_name,
  CASE
    WHEN a.attidentity = '' THEN 'NO'
    ELSE 'YES'
  END::varchar AS is_identity,
  CASE a.attidentity
    WHEN 'a' THEN 'ALWAYS'
    WHEN 'd' THEN 'BY DEFAULT'
  END::varchar AS identity_generation,
  CASE
    WHEN g.relation IS NULL THEN 'NEVER'
    ELSE 'ALWAYS'
  END::varchar AS is_generated,
  g.expression::varchar AS generation_expression,
  'NO'::varchar AS is_updatable
FROM
  pg_catalog.pg_attribute a
  JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
  LEFT JOIN pg_catalog.pg_type d ON d.oid = a.atttypid
  AND d.typtype = 'd'
  LEFT JOIN pg_catalog.pg_namespace dn ON dn.oid = d.typnamespace
  JOIN pg_catalog.pg_type t ON t.oid = coalesce(d.typbasetype, a.atttypid)
  JOIN pg_catalog.pg_namespace tn ON tn.oid = t.typnamespace
  LEFT JOIN pg_catalog.pg_collation co ON co.oid = nullif(a.attcollation, 100)
  LEFT JOIN pg_catalog.tidewater_generations g ON g.relation = a.attrelid
  AND g.number = a.attnum
WHERE
  c.relkind NOT IN ('i', 'c')
  AND NOT EXISTS (
    SELECT
    FROM
      pg_catalog.tidewater_partial p
    WHERE
      p.relation = a.attrelid
      AND p.number = a.attnum
      AND p.closed
  );

CREATE VIEW information_schema.table_constraints AS
SELECT
  current_database() AS constraint_catalog,
  schema_name AS constraint_schema,
  key_name AS constraint_name,
  current_database() AS table_catalog,
  schema_name AS table_schema,
  table_name,
  'PRIMARY KEY'::varchar AS constraint_type,
  'NO'::varchar AS is_deferrable,
  'NO'::varchar AS initially_deferred
FROM
  pg_catalog.tidewater_key_columns
WHERE
  ordinal = 1
UNION ALL
SELECT
  current_database(),
  schema_name,
  key_name,
  current_database(),
  schema_name,
  table_name,
  'FOREIGN KEY',
  is_deferrable,
  initially_deferred
FROM
  pg_catalog.tidewater_foreign_key_columns
WHERE
  ordinal = 1;

CREATE VIEW information_schema.key_column_usage AS
SELECT
  current_database() AS constraint_catalog,
  schema_name AS constraint_schema,
  key_name AS constraint_name,
  current_database() AS table_catalog,
  schema_name AS table_schema,
  table_name,
  column_name,
  ordinal AS ordinal_position,
  NULL::int4 AS position_in_unique_constraint
FROM
  pg_catalog.tidewater_key_columns
UNION ALL
SELECT
  current_database(),
  schema_name,
  key_name,
  current_database(),
  schema_name,
  table_name,
  column_name,
  ordinal,
  target_ordinal
FROM
  pg_catalog.tidewater_foreign_key_columns;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT
  table_catalog,
  table_schema,
  table_name,
  column_name,
  constraint_catalog,
  constraint_schema,
  constraint_name
FROM
  information_schema.key_column_usage
WHERE
  position_in_unique_constraint IS NULL
UNION ALL
SELECT
  current_database(),
  target_schema,
  target_table,
  target_column,
  current_database(),
  schema_name,
  key_name
FROM
  pg_catalog.tidewater_foreign_key_columns;

CREATE VIEW information_schema.referential_constraints AS
SELECT
  current_database() AS constraint_catalog,
  schema_name AS constraint_schema,
  key_name AS constraint_name,
  current_database() AS unique_constraint_catalog,
  target_schema AS unique_constraint_schema,
  target_key AS unique_constraint_name,
  match_option,
  update_rule,
  delete_rule
FROM
  pg_catalog.tidewater_foreign_key_columns
WHERE
  ordinal = 1;

CREATE TABLE information_schema.routines (
  specific_schema name,
  specific_name name,
  routine_catalog name,
  routine_schema name,
  routine_name name,
  routine_type varchar,
  data_type varchar
);
