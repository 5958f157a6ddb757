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
    WHEN c.relpersistence = 't' THEN 'LOCAL TEMPORARY'
    WHEN c.relkind IN ('r', 'p') THEN 'BASE TABLE'
    ELSE 'VIEW'
  END::varchar AS table_type,
  CASE
    WHEN c.relpersistence = 't'
    AND c.relkind <> 'v' THEN 'YES'
    ELSE 'NO'
  END::varchar AS is_insertable_into,
  'NO'::varchar AS is_typed
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind NOT IN ('i', 'c', 'm');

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
  CASE
    WHEN t.typname IN ('text', 'varchar', 'bpchar') THEN coalesce((nullif(coalesce(d.typtypmod, a.atttypmod), -1) - 4) * 4, 1073741824)
  END AS character_octet_length,
  CASE
    WHEN co.oid IS NOT NULL THEN current_database()
  END AS collation_catalog,
  cn.nspname AS collation_schema,
  co.collname AS collation_name,
  CASE
    WHEN d.oid IS NOT NULL THEN current_database()
  END AS domain_catalog,
  dn.nspname AS domain_schema,
  d.typname AS domain_name,
  current_database() AS udt_catalog,
  tn.nspname AS udt_schema,
  t.typname AS udt_name,
  a.attnum::text AS dtd_identifier,
  'NO' AS is_self_referencing,
  CASE
    WHEN a.attidentity = '' THEN 'NO'
  END AS identity_cycle,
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
  LEFT JOIN pg_catalog.pg_namespace cn ON cn.oid = co.collnamespace
  LEFT JOIN pg_catalog.tidewater_generations g ON g.relation = a.attrelid
  AND g.number = a.attnum
WHERE
  c.relkind NOT IN ('i', 'c', 'm');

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
  'NO'::varchar AS initially_deferred,
  'YES' AS enforced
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
  initially_deferred,
  'YES'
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

CREATE VIEW information_schema.routines AS
SELECT
  current_database() AS specific_catalog,
  n.nspname AS specific_schema,
  p.proname || '_' || p.oid AS specific_name,
  current_database() AS routine_catalog,
  n.nspname AS routine_schema,
  p.proname AS routine_name,
  CASE p.prokind
    WHEN 'f' THEN 'FUNCTION'
  END AS routine_type,
  CASE
    WHEN t.typcategory = 'A'
    AND t.typtype <> 'd' THEN 'ARRAY'
    WHEN p.prorettype >= 16384 THEN 'USER-DEFINED'
    ELSE nullif(format_type(p.prorettype, NULL), '???')
  END AS data_type,
  t.typname AS type_udt_name,
  CASE l.lanname
    WHEN 'sql' THEN 'SQL'
    ELSE 'EXTERNAL'
  END AS routine_body,
  p.prosrc AS routine_definition,
  upper(l.lanname) AS external_language,
  CASE p.provolatile
    WHEN 'i' THEN 'YES'
    ELSE 'NO'
  END AS is_deterministic,
  CASE
    WHEN p.prosecdef THEN 'DEFINER'
    ELSE 'INVOKER'
  END AS security_type
FROM
  pg_catalog.pg_proc p
  JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
  JOIN pg_catalog.pg_language l ON l.oid = p.prolang
  LEFT JOIN pg_catalog.pg_type t ON t.oid = p.prorettype;

CREATE VIEW information_schema.parameters AS
SELECT
  current_database() AS specific_catalog,
  n.nspname AS specific_schema,
  p.proname || '_' || p.oid AS specific_name,
  a.place AS ordinal_position,
  CASE coalesce(p.proargmodes[a.place], 'i')
    WHEN 'b' THEN 'INOUT'
    WHEN 'i' THEN 'IN'
    WHEN 'v' THEN 'IN'
    ELSE 'OUT'
  END AS parameter_mode,
  nullif(p.proargnames[a.place], '') AS parameter_name,
  CASE
    WHEN t.typcategory = 'A'
    AND t.typtype <> 'd' THEN 'ARRAY'
    WHEN a.type >= 16384 THEN 'USER-DEFINED'
    ELSE nullif(format_type(a.type, NULL), '???')
  END AS data_type,
  t.typname AS udt_name
FROM
  pg_catalog.pg_proc p
  JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
  CROSS JOIN unnest(coalesce(p.proallargtypes, p.proargtypes::oid[])) WITH ORDINALITY a (type, place)
  LEFT JOIN pg_catalog.pg_type t ON t.oid = a.type;

-- Those of columns.
CREATE VIEW information_schema.element_types AS
SELECT
  c.table_catalog AS object_catalog,
  c.table_schema AS object_schema,
  c.table_name AS object_name,
  'TABLE' AS object_type,
  c.dtd_identifier AS collection_type_identifier,
  CASE
    WHEN c.udt_schema = 'pg_catalog' THEN format_type(e.oid, NULL)
    ELSE 'USER-DEFINED'
  END AS data_type,
  c.udt_catalog,
  c.udt_schema,
  e.typname AS udt_name,
  'a' || c.dtd_identifier AS dtd_identifier
FROM
  information_schema.columns c
  JOIN pg_catalog.pg_namespace n ON n.nspname = c.udt_schema
  JOIN pg_catalog.pg_type t ON t.typname = c.udt_name
  AND t.typnamespace = n.oid
  JOIN pg_catalog.pg_type e ON e.oid = t.typelem
WHERE
  c.data_type = 'ARRAY';

CREATE VIEW information_schema.domains AS
SELECT
  current_database() AS domain_catalog,
  n.nspname AS domain_schema,
  d.typname AS domain_name,
  CASE
    WHEN t.typcategory = 'A'
    AND t.typtype <> 'd' THEN 'ARRAY'
    WHEN t.oid >= 16384 THEN 'USER-DEFINED'
    ELSE nullif(format_type(t.oid, NULL), '???')
  END AS data_type,
  current_database() AS udt_catalog,
  tn.nspname AS udt_schema,
  t.typname AS udt_name,
  '1' AS dtd_identifier
FROM
  pg_catalog.pg_type d
  JOIN pg_catalog.pg_namespace n ON n.oid = d.typnamespace
  JOIN pg_catalog.pg_type t ON t.oid = d.typbasetype
  JOIN pg_catalog.pg_namespace tn ON tn.oid = t.typnamespace;

CREATE VIEW information_schema.character_sets AS
SELECT
  'UTF8' AS character_set_name,
  'UCS' AS character_repertoire,
  'UTF8' AS form_of_use,
  current_database() AS default_collate_catalog;

CREATE VIEW information_schema.collations AS
SELECT
  current_database() AS collation_catalog,
  nspname AS collation_schema,
  collname AS collation_name,
  'NO PAD' AS pad_attribute
FROM
  pg_catalog.pg_collation
  JOIN pg_catalog.pg_namespace n ON n.oid = collnamespace;

CREATE VIEW information_schema.information_schema_catalog_name AS
SELECT
  current_database() AS catalog_name;

CREATE VIEW information_schema.constraint_table_usage AS
SELECT DISTINCT
  table_catalog,
  table_schema,
  table_name,
  constraint_catalog,
  constraint_schema,
  constraint_name
FROM
  information_schema.constraint_column_usage;

-- Those of the current user.
CREATE VIEW information_schema.table_privileges AS
SELECT
  'tidewater' AS grantor,
  current_user AS grantee,
  current_database() AS table_catalog,
  nspname AS table_schema,
  relname AS table_name,
  'SELECT' AS privilege_type,
  'NO' AS is_grantable,
  'YES' AS with_hierarchy
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE
  relkind NOT IN ('i', 'c', 'm')
  AND has_table_privilege(c.oid, 'SELECT');

CREATE VIEW information_schema.role_table_grants AS
SELECT
  grantor,
  grantee,
  table_catalog,
  table_schema,
  table_name,
  privilege_type,
  is_grantable,
  with_hierarchy
FROM
  information_schema.table_privileges;
