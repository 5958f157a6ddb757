-- PostgreSQL's catalog. SystemSchema parses this file, and CatalogRows fills the tables. Each relation has the columns in
-- postgres_catalogs.txt, so a table lists only defaults and further columns, and a view only the columns that are not null.
-- A table that nothing fills is empty, because a mirror has no such objects. A column has a default only if that is true
-- of every row that leaves it alone, and is otherwise null. The session computes each function whose language is internal.
CREATE TABLE pg_catalog.pg_namespace (nspowner oid DEFAULT 10);

CREATE TABLE pg_catalog.pg_class (
  reloftype oid DEFAULT 0,
  relowner oid DEFAULT 10,
  relam oid DEFAULT 0,
  reltablespace oid DEFAULT 0,
  relhasindex bool DEFAULT false,
  relisshared bool DEFAULT false,
  relpersistence "char" DEFAULT 'p',
  relchecks int2 DEFAULT 0,
  relhasrules bool DEFAULT false,
  relhastriggers bool DEFAULT false,
  relrowsecurity bool DEFAULT false,
  relforcerowsecurity bool DEFAULT false,
  relispopulated bool DEFAULT true,
  relispartition bool DEFAULT false,
  relrewrite oid DEFAULT 0
);

CREATE TABLE pg_catalog.pg_attribute (
  attstattarget int4 DEFAULT '-1',
  attndims int4 DEFAULT 0,
  attcacheoff int4 DEFAULT '-1',
  attcompression "char" DEFAULT '',
  atthasdef bool DEFAULT false,
  attidentity "char" DEFAULT '',
  attgenerated "char" DEFAULT '',
  attisdropped bool DEFAULT false,
  attislocal bool DEFAULT true,
  attinhcount int4 DEFAULT 0
);

CREATE TABLE pg_catalog.pg_type (
  typnamespace oid DEFAULT 11,
  typowner oid DEFAULT 10,
  typisdefined bool DEFAULT true,
  typdelim "char" DEFAULT ',',
  typrelid oid DEFAULT 0,
  typelem oid DEFAULT 0,
  typarray oid DEFAULT 0,
  typnotnull bool DEFAULT false,
  typbasetype oid DEFAULT 0,
  typtypmod int4 DEFAULT '-1',
  typndims int4 DEFAULT 0
);

CREATE TABLE pg_catalog.pg_index (
  indisunique bool DEFAULT true,
  indnullsnotdistinct bool DEFAULT false,
  indisprimary bool DEFAULT true,
  indisexclusion bool DEFAULT false,
  indimmediate bool DEFAULT true,
  indisclustered bool DEFAULT false,
  indisvalid bool DEFAULT true,
  indisready bool DEFAULT true,
  indislive bool DEFAULT true
);

CREATE TABLE pg_catalog.pg_constraint (
  contype "char" DEFAULT 'p',
  condeferrable bool DEFAULT false,
  condeferred bool DEFAULT false,
  convalidated bool DEFAULT true,
  contypid oid DEFAULT 0,
  conparentid oid DEFAULT 0,
  confrelid oid DEFAULT 0,
  confupdtype "char" DEFAULT ' ',
  confdeltype "char" DEFAULT ' ',
  confmatchtype "char" DEFAULT ' ',
  conislocal bool DEFAULT true,
  coninhcount int4 DEFAULT 0,
  conenforced bool DEFAULT true,
  conperiod bool DEFAULT false,
  connoinherit bool DEFAULT true
);

CREATE TABLE pg_catalog.pg_am ();

CREATE TABLE pg_catalog.pg_collation (
  collnamespace oid DEFAULT 11,
  collowner oid DEFAULT 10,
  collprovider "char" DEFAULT 'c',
  collisdeterministic bool DEFAULT true,
  collencoding int4 DEFAULT '-1'
);

CREATE TABLE pg_catalog.pg_database (
  datdba oid DEFAULT 10,
  encoding int4 DEFAULT 6,
  datlocprovider "char" DEFAULT 'c',
  datistemplate bool DEFAULT false,
  datallowconn bool DEFAULT true,
  datconnlimit int4 DEFAULT '-1',
  dattablespace oid DEFAULT 1663,
  datcollate text DEFAULT 'C',
  datctype text DEFAULT 'C.UTF-8'
);

CREATE TABLE pg_catalog.pg_roles (
  rolsuper bool DEFAULT false,
  rolinherit bool DEFAULT true,
  rolcreaterole bool DEFAULT false,
  rolcreatedb bool DEFAULT false,
  rolcanlogin bool DEFAULT true,
  rolreplication bool DEFAULT false,
  rolconnlimit int4 DEFAULT '-1',
  rolpassword text DEFAULT '********',
  rolbypassrls bool DEFAULT false
);

CREATE TABLE pg_catalog.pg_settings ();

CREATE TABLE pg_catalog.pg_stat_activity (backend_type text DEFAULT 'client backend', lane text, node text);

CREATE TABLE pg_catalog.pg_attrdef ();

CREATE TABLE pg_catalog.pg_auth_members ();

CREATE TABLE pg_catalog.pg_depend ();

CREATE TABLE pg_catalog.pg_description ();

CREATE TABLE pg_catalog.pg_shdescription ();

CREATE TABLE pg_catalog.pg_enum ();

CREATE TABLE pg_catalog.pg_extension ();

CREATE TABLE pg_catalog.pg_foreign_server ();

CREATE TABLE pg_catalog.pg_foreign_table ();

CREATE TABLE pg_catalog.pg_inherits ();

CREATE TABLE pg_catalog.pg_language (lanowner oid DEFAULT 10);

CREATE TABLE pg_catalog.pg_opclass ();

CREATE TABLE pg_catalog.pg_partitioned_table ();

CREATE TABLE pg_catalog.pg_policy ();

CREATE TABLE pg_catalog.pg_proc (pronamespace oid DEFAULT 11, proowner oid DEFAULT 10);

-- What the functions that describe a function give.
CREATE TABLE pg_catalog.tidewater_functions (oid oid, visible bool, result text, arguments text, identity_arguments text, body text);

CREATE TABLE pg_catalog.pg_publication ();

CREATE TABLE pg_catalog.pg_publication_namespace ();

CREATE TABLE pg_catalog.pg_publication_rel ();

CREATE TABLE pg_catalog.pg_range ();

CREATE TABLE pg_catalog.pg_rewrite ();

CREATE TABLE pg_catalog.pg_sequence ();

CREATE TABLE pg_catalog.pg_sequences (sequenceowner name DEFAULT 'tidewater');

CREATE TABLE pg_catalog.pg_statistic_ext ();

CREATE TABLE pg_catalog.pg_tablespace (spcowner oid DEFAULT 10);

CREATE TABLE pg_catalog.pg_trigger ();

CREATE VIEW pg_catalog.pg_tables AS
SELECT
  n.nspname AS schemaname,
  c.relname AS tablename,
  'tidewater'::name AS tableowner,
  NULL::name AS tablespace,
  c.relhasindex AS hasindexes,
  c.relhasrules AS hasrules,
  c.relhastriggers AS hastriggers,
  c.relrowsecurity AS rowsecurity
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind IN ('r', 'p');

CREATE VIEW pg_catalog.pg_views AS
SELECT
  n.nspname AS schemaname,
  c.relname AS viewname,
  'tidewater'::name AS viewowner,
  pg_get_viewdef(c.oid) AS definition
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT
  n.nspname AS schemaname,
  c.relname AS matviewname,
  'tidewater'::name AS matviewowner,
  c.relhasindex AS hasindexes,
  c.relispopulated AS ispopulated,
  pg_get_viewdef(c.oid) AS definition
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT
  schema_name AS schemaname,
  table_name AS tablename,
  key_name AS indexname,
  NULL::name AS tablespace,
  index_definition AS indexdef
FROM
  pg_catalog.tidewater_key_columns
WHERE
  ordinal = 1;

-- The source's statistics are not mirrored.
CREATE VIEW pg_catalog.pg_stat_all_tables AS
SELECT
  c.oid AS relid,
  n.nspname AS schemaname,
  c.relname,
  c.reltuples AS n_live_tup
FROM
  pg_catalog.pg_class c
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE
  c.relkind IN ('r', 'p', 'm');

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT
  relid,
  schemaname,
  relname,
  n_live_tup
FROM
  pg_catalog.pg_stat_all_tables;

CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT
  relid,
  schemaname,
  relname
FROM
  pg_catalog.pg_stat_all_tables;

CREATE VIEW pg_catalog.pg_statio_user_tables AS
SELECT
  relid,
  schemaname,
  relname
FROM
  pg_catalog.pg_stat_all_tables;

CREATE VIEW pg_catalog.pg_stat_all_indexes AS
SELECT
  indrelid AS relid,
  indexrelid,
  schema_name AS schemaname,
  table_name AS relname,
  key_name AS indexrelname
FROM
  pg_catalog.tidewater_key_columns
  JOIN pg_catalog.pg_index ON indexrelid = index_oid
WHERE
  ordinal = 1;

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
SELECT
  relid,
  indexrelid,
  schemaname,
  relname,
  indexrelname
FROM
  pg_catalog.pg_stat_all_indexes;

CREATE TABLE pg_catalog.pg_policies ();

CREATE TABLE pg_catalog.pg_timezone_names ();

CREATE VIEW pg_catalog.pg_user AS
SELECT
  rolname AS usename,
  oid AS usesysid,
  false AS usecreatedb,
  false AS usesuper,
  false AS userepl,
  false AS usebypassrls,
  rolpassword AS passwd,
  rolvaliduntil AS valuntil,
  rolconfig AS useconfig
FROM
  pg_catalog.pg_roles;

-- One row for each column of each primary key.
CREATE TABLE pg_catalog.tidewater_key_columns (
  schema_name name,
  table_name name,
  key_name name,
  index_oid oid,
  constraint_oid oid,
  ordinal int4,
  column_name name,
  quoted_column text,
  constraint_definition text,
  index_definition text
);

-- One row for each column of each foreign key.
CREATE TABLE pg_catalog.tidewater_foreign_key_columns (
  schema_name name,
  table_name name,
  key_name name,
  constraint_oid oid,
  ordinal int4,
  column_name name,
  target_schema name,
  target_table name,
  target_key name,
  target_column name,
  target_ordinal int4,
  match_option varchar,
  update_rule varchar,
  delete_rule varchar,
  is_deferrable varchar,
  initially_deferred varchar,
  constraint_definition text
);

CREATE TABLE pg_catalog.tidewater_not_nulls (constraint_oid oid, constraint_definition text);

CREATE TABLE pg_catalog.tidewater_view_queries (oid oid, query text);

CREATE FUNCTION version() RETURNS text LANGUAGE internal;

CREATE FUNCTION current_database() RETURNS name LANGUAGE internal;

CREATE FUNCTION "current_catalog" () RETURNS name LANGUAGE internal;

CREATE FUNCTION "current_schema" () RETURNS name LANGUAGE internal;

CREATE FUNCTION current_schemas(bool) RETURNS name[] LANGUAGE internal;

CREATE FUNCTION "current_user" () RETURNS name LANGUAGE internal;

CREATE FUNCTION "current_role" () RETURNS name LANGUAGE internal;

CREATE FUNCTION "session_user" () RETURNS name LANGUAGE internal;

CREATE FUNCTION "user" () RETURNS name LANGUAGE internal;

CREATE FUNCTION current_setting(text) RETURNS text LANGUAGE internal;

CREATE FUNCTION current_setting(text, bool) RETURNS text LANGUAGE internal;

CREATE FUNCTION set_config(text, text, bool) RETURNS text LANGUAGE internal;

CREATE FUNCTION pg_sleep(float8) RETURNS text LANGUAGE internal;

CREATE FUNCTION "#user_types" () RETURNS json LANGUAGE internal;

CREATE FUNCTION "#user_functions" () RETURNS json LANGUAGE internal;

CREATE FUNCTION "#relation_id" (text, text) RETURNS oid LANGUAGE internal;

CREATE FUNCTION pg_backend_pid() RETURNS int4 LANGUAGE internal;

CREATE FUNCTION pg_cancel_backend(int4) RETURNS bool LANGUAGE internal;

CREATE FUNCTION pg_stat_statements_reset () RETURNS text LANGUAGE internal;

CREATE FUNCTION pg_terminate_backend(int4) RETURNS bool LANGUAGE internal;

-- A mirror takes no writes, like a standby.
CREATE FUNCTION pg_is_in_recovery() RETURNS bool RETURN true;

CREATE FUNCTION "#replayed_bytes" () RETURNS int8 LANGUAGE internal;

CREATE FUNCTION pg_last_wal_replay_lsn() RETURNS pg_lsn RETURN '0/0'::pg_lsn + "#replayed_bytes" ();

-- What a query node has received, it shows.
CREATE FUNCTION pg_last_wal_receive_lsn() RETURNS pg_lsn RETURN pg_last_wal_replay_lsn();

CREATE FUNCTION pg_last_xact_replay_timestamp() RETURNS timestamptz RETURN tidewater_commit_time ();

CREATE FUNCTION pg_is_wal_replay_paused() RETURNS bool RETURN false;

-- A probe for both primaries and standbys has this in the branch that it does not take.
CREATE FUNCTION pg_current_wal_lsn() RETURNS pg_lsn RETURN "#fail" ('55000', 'recovery is in progress')::pg_lsn;

-- Pools call it to reset a connection. No session here can take an advisory lock.
CREATE FUNCTION pg_advisory_unlock_all() RETURNS text RETURN '';

CREATE FUNCTION pg_encoding_to_char (int4) RETURNS name RETURN CASE
  WHEN $1 = 6 THEN 'UTF8'
  WHEN $1 < 0 THEN ''
END;

CREATE FUNCTION pg_char_to_encoding (name) RETURNS int4 RETURN CASE
  WHEN $1 IN ('UTF8', 'utf8') THEN 6
END;

CREATE VIEW pg_catalog.tidewater_available_extensions AS
SELECT
  name,
  default_version,
  comment
FROM
  pg_catalog.pg_available_extensions;

CREATE FUNCTION pg_available_extensions () RETURNS SETOF tidewater_available_extensions LANGUAGE internal;

CREATE FUNCTION pg_my_temp_schema() RETURNS oid LANGUAGE internal;

CREATE FUNCTION pg_is_other_temp_schema(oid) RETURNS bool RETURN $1 <> $1;

CREATE FUNCTION pg_client_encoding() RETURNS name RETURN current_setting('client_encoding');

CREATE FUNCTION getdatabaseencoding () RETURNS name RETURN 'UTF8';

CREATE FUNCTION pg_show_all_settings () RETURNS SETOF pg_settings LANGUAGE internal;

CREATE TABLE pg_catalog.tidewater_keywords (word text, catcode "char", barelabel bool, catdesc text, baredesc text);

CREATE FUNCTION pg_get_keywords() RETURNS SETOF tidewater_keywords LANGUAGE internal;

CREATE FUNCTION to_regrole(text) RETURNS regrole RETURN (
  SELECT
    max(oid)
  FROM
    pg_catalog.pg_roles
  WHERE
    rolname = "#name_part" ($1, 1)
);

CREATE FUNCTION to_regnamespace(text) RETURNS regnamespace RETURN (
  SELECT
    max(oid)
  FROM
    pg_catalog.pg_namespace
  WHERE
    nspname = "#name_part" ($1, 1)
);

CREATE FUNCTION pg_get_userbyid(oid) RETURNS name RETURN (
  SELECT
    rolname
  FROM
    pg_catalog.pg_roles
  WHERE
    oid = $1
);

CREATE FUNCTION pg_table_is_visible(oid) RETURNS bool RETURN $1 IN (
  SELECT
    oid
  FROM
    pg_catalog.tidewater_visible
);

CREATE TABLE pg_catalog.tidewater_visible (oid oid);

CREATE FUNCTION pg_type_is_visible(oid) RETURNS bool RETURN coalesce("#user_types" () ->> $1::text, '') !~ '^("[^"]*"|[^".])*\.'
AND $1 IN (
  SELECT
    oid
  FROM
    pg_catalog.pg_type
);

CREATE FUNCTION pg_collation_is_visible(oid) RETURNS bool RETURN (
  SELECT
    bool_or(nspname = ANY (current_schemas(true)))
  FROM
    pg_catalog.pg_collation c
    JOIN pg_catalog.pg_namespace n ON n.oid = collnamespace
  WHERE
    c.oid = $1
);

CREATE FUNCTION pg_function_is_visible(oid) RETURNS bool RETURN (
  SELECT
    bool_or(visible)
  FROM
    pg_catalog.tidewater_functions
  WHERE
    oid = $1
);

-- These take the first of an array, since max() must compare texts, which some encodings refuse.
CREATE FUNCTION pg_get_constraintdef(oid) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(constraint_definition)) [1])
  FROM
    (
      SELECT
        constraint_oid,
        constraint_definition
      FROM
        pg_catalog.tidewater_key_columns
      UNION ALL
      SELECT
        constraint_oid,
        constraint_definition
      FROM
        pg_catalog.tidewater_foreign_key_columns
      UNION ALL
      TABLE pg_catalog.tidewater_not_nulls
    ) keys
  WHERE
    constraint_oid = $1
);

CREATE FUNCTION pg_get_constraintdef(oid, bool) RETURNS text RETURN pg_get_constraintdef($1);

CREATE FUNCTION pg_get_indexdef(oid) RETURNS text RETURN pg_get_indexdef($1, 0, false);

CREATE FUNCTION pg_get_indexdef(oid, int4, bool) RETURNS text RETURN (
  SELECT
    "#as_printed" (
      (
        array_agg(
          CASE
            WHEN $2 = 0 THEN index_definition
            ELSE quoted_column
          END
        )
      ) [1]
    )
  FROM
    pg_catalog.tidewater_key_columns
  WHERE
    index_oid = $1
    AND $2 IN (0, ordinal)
);

CREATE FUNCTION pg_get_expr(text, oid) RETURNS text RETURN "#as_printed" ($1);

CREATE FUNCTION pg_get_expr(text, oid, bool) RETURNS text RETURN pg_get_expr($1, $2);

CREATE FUNCTION pg_relation_is_publishable (oid) RETURNS bool RETURN NULL;

CREATE TABLE pg_catalog.tidewater_sizes (oid oid, bytes int8);

CREATE FUNCTION pg_table_size(regclass) RETURNS int8 RETURN (
  SELECT
    CASE
      WHEN count(*) = 0 THEN 0
      ELSE max(bytes)
    END
  FROM
    pg_catalog.tidewater_sizes
  WHERE
    oid = $1::oid
);

CREATE FUNCTION pg_relation_size(regclass) RETURNS int8 RETURN pg_table_size($1);

CREATE FUNCTION pg_total_relation_size(regclass) RETURNS int8 RETURN pg_table_size($1);

CREATE FUNCTION pg_database_size(name) RETURNS int8 RETURN (
  SELECT
    coalesce(sum(bytes), 0)
  FROM
    pg_catalog.tidewater_sizes
);

CREATE FUNCTION pg_indexes_size(regclass) RETURNS int8 RETURN NULL;

-- What the user may read only in part. Number 0 is the relation itself. A column has the digest of its name.
CREATE TABLE pg_catalog.tidewater_partial (relation oid, number int2, digest text, closed bool, filtered bool);

CREATE TABLE pg_catalog.tidewater_closed_schemas (name name);

CREATE TABLE pg_catalog.tidewater_memberships (name name, is_member bool, inherits bool, may_set bool);

-- The source's roles, for its policies. Capture does not record the columns that these lack.
CREATE TABLE pg_catalog.tidewater_source_pg_roles (
  rolname name,
  rolsuper bool,
  rolinherit bool,
  rolcanlogin bool,
  rolconnlimit int4,
  rolbypassrls bool,
  oid oid
);

CREATE TABLE pg_catalog.tidewater_source_pg_auth_members (roleid oid, member oid);

CREATE VIEW pg_catalog.tidewater_source_pg_user AS
SELECT
  rolname AS usename,
  oid AS usesysid,
  rolsuper AS usesuper,
  rolbypassrls AS usebypassrls
FROM
  pg_catalog.tidewater_source_pg_roles
WHERE
  rolcanlogin;

CREATE FUNCTION "#own_user" (text) RETURNS bool RETURN CASE
  WHEN $1 = current_user THEN true
  ELSE "#fail" ('0A000', 'asking for the privileges of another user is not supported') = ''
END;

-- The catalog lists only what the user may read.
CREATE FUNCTION has_any_column_privilege(regclass, text) RETURNS bool RETURN upper($2 COLLATE "C") LIKE '%SELECT%'
AND $1::oid IN (
  SELECT
    oid
  FROM
    pg_catalog.pg_class
);

CREATE FUNCTION has_any_column_privilege(text, regclass, text) RETURNS bool RETURN "#own_user" ($1)
AND has_any_column_privilege($2, $3);

CREATE FUNCTION "#is_open" (regclass, int2, text) RETURNS bool RETURN has_any_column_privilege($1, $3)
AND NOT EXISTS (
  SELECT
  FROM
    pg_catalog.tidewater_partial
  WHERE
    relation = $1::oid
    AND number = $2
    AND closed
);

-- A closed column shows as a dropped one, and system columns do not show.
CREATE FUNCTION has_column_privilege(regclass, int2, text) RETURNS bool RETURN CASE
  WHEN NOT "#is_open" ($1, greatest($2, 0::int2), $3) THEN false
  WHEN $2 BETWEEN -6 AND -1
  OR EXISTS (
    SELECT
    FROM
      pg_catalog.pg_attribute
    WHERE
      attrelid = $1::oid
      AND attnum = $2
      AND NOT attisdropped
  ) THEN true
END;

CREATE FUNCTION has_column_privilege(regclass, text, text) RETURNS bool RETURN CASE
  WHEN $1 IS NULL
  OR $2 IS NULL
  OR $3 IS NULL THEN NULL
  WHEN $2 IN ('tableoid', 'cmax', 'xmax', 'cmin', 'xmin', 'ctid') THEN "#is_open" ($1, 0::int2, $3)
  WHEN NOT has_any_column_privilege($1, $3)
  OR EXISTS (
    SELECT
    FROM
      pg_catalog.tidewater_partial
    WHERE
      relation = $1::oid
      AND digest = md5($2)
      AND closed
  ) THEN false
  WHEN EXISTS (
    SELECT
    FROM
      pg_catalog.pg_attribute
    WHERE
      attrelid = $1::oid
      AND attname = $2
  ) THEN true
  ELSE "#fail" ('42703', 'column "' || $2 || '" of this relation does not exist') = ''
END;

CREATE FUNCTION has_column_privilege(text, regclass, text, text) RETURNS bool RETURN "#own_user" ($1)
AND has_column_privilege($2, $3, $4);

CREATE FUNCTION has_table_privilege(regclass, text) RETURNS bool RETURN "#is_open" ($1, 0::int2, $2);

CREATE FUNCTION has_table_privilege(text, regclass, text) RETURNS bool RETURN "#own_user" ($1)
AND has_table_privilege($2, $3);

-- The digests of the names that the user may ask about, though the catalog leaves them out.
CREATE TABLE pg_catalog.tidewater_closed_names (digest text);

CREATE FUNCTION "#listed" (text) RETURNS regclass RETURN (
  CASE
    WHEN md5($1) NOT IN (
      SELECT
        digest
      FROM
        pg_catalog.tidewater_closed_names
    ) THEN $1
  END
)::regclass;

CREATE FUNCTION has_table_privilege(text, text) RETURNS bool RETURN CASE
  WHEN $1 IS NOT NULL THEN coalesce(has_table_privilege("#listed" ($1), $2), false)
END;

CREATE FUNCTION has_table_privilege(text, text, text) RETURNS bool RETURN "#own_user" ($1)
AND has_table_privilege($2, $3);

CREATE FUNCTION has_any_column_privilege(text, text) RETURNS bool RETURN CASE
  WHEN $1 IS NOT NULL THEN coalesce(has_any_column_privilege("#listed" ($1), $2), false)
END;

CREATE FUNCTION has_column_privilege(text, text, text) RETURNS bool RETURN CASE
  WHEN $1 IS NOT NULL
  AND $2 IS NOT NULL THEN coalesce(has_column_privilege("#listed" ($1), $2, $3), false)
END;

-- The catalog lists only the functions that the user may call.
CREATE FUNCTION has_function_privilege(regprocedure, text) RETURNS bool RETURN CASE
  WHEN $1::oid IN (
    SELECT
      oid
    FROM
      pg_catalog.pg_proc
  ) THEN upper($2 COLLATE "C") = 'EXECUTE'
END;

CREATE FUNCTION has_function_privilege(text, regprocedure, text) RETURNS bool RETURN "#own_user" ($1)
AND has_function_privilege($2, $3);

CREATE FUNCTION row_security_active(regclass) RETURNS bool RETURN $1::oid IN (
  SELECT
    relation
  FROM
    pg_catalog.tidewater_partial
  WHERE
    filtered
);

CREATE FUNCTION has_schema_privilege(text, text) RETURNS bool RETURN upper($2 COLLATE "C") = 'USAGE'
AND $1 NOT IN (
  SELECT
    name::text
  FROM
    pg_catalog.tidewater_closed_schemas
);

CREATE FUNCTION has_schema_privilege(text, text, text) RETURNS bool RETURN "#own_user" ($1)
AND has_schema_privilege($2, $3);

CREATE FUNCTION pg_has_role(name, text) RETURNS bool RETURN coalesce(
  (
    SELECT
      CASE upper($2 COLLATE "C")
        WHEN 'MEMBER' THEN is_member
        WHEN 'USAGE' THEN inherits
        WHEN 'SET' THEN may_set
      END
    FROM
      pg_catalog.tidewater_memberships
    WHERE
      name = $1
  ),
  CASE
    WHEN $1 = current_user THEN true
    ELSE "#fail" ('42704', 'role "' || $1 || '" does not exist, or the privilege is not MEMBER, USAGE or SET') = ''
  END
);

CREATE FUNCTION pg_has_role(oid, text) RETURNS bool RETURN pg_has_role(pg_get_userbyid($1), $2);

CREATE FUNCTION pg_has_role(name, name, text) RETURNS bool RETURN "#own_user" ($1)
AND pg_has_role($2, $3);

CREATE FUNCTION pg_has_role(name, oid, text) RETURNS bool RETURN "#own_user" ($1)
AND pg_has_role($2, $3);

CREATE FUNCTION has_database_privilege(text, text, text) RETURNS bool RETURN "#own_user" ($1)
AND has_database_privilege($2, $3);

CREATE FUNCTION has_database_privilege(text, text) RETURNS bool RETURN upper($2 COLLATE "C") = 'CONNECT';

CREATE FUNCTION col_description(oid, int4) RETURNS text RETURN (
  SELECT
    (array_agg(description)) [1]
  FROM
    pg_catalog.pg_description
  WHERE
    objoid = $1
    AND objsubid = $2
);

CREATE FUNCTION obj_description(oid) RETURNS text RETURN col_description($1, 0);

CREATE FUNCTION obj_description(oid, name) RETURNS text RETURN CASE
  WHEN $2 IN ('pg_class', 'pg_namespace') THEN obj_description($1)
END;

CREATE FUNCTION pg_get_viewdef(regclass) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(query)) [1])
  FROM
    pg_catalog.tidewater_view_queries
  WHERE
    oid = $1::oid
);

CREATE FUNCTION pg_get_viewdef(regclass, bool) RETURNS text RETURN pg_get_viewdef($1);

CREATE FUNCTION pg_get_function_result(oid) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(result)) [1])
  FROM
    pg_catalog.tidewater_functions
  WHERE
    oid = $1
);

CREATE FUNCTION pg_get_function_arguments(oid) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(arguments)) [1])
  FROM
    pg_catalog.tidewater_functions
  WHERE
    oid = $1
);

CREATE FUNCTION pg_get_function_identity_arguments(oid) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(identity_arguments)) [1])
  FROM
    pg_catalog.tidewater_functions
  WHERE
    oid = $1
);

CREATE FUNCTION pg_get_function_sqlbody (oid) RETURNS text RETURN (
  SELECT
    "#as_printed" ((array_agg(body)) [1])
  FROM
    pg_catalog.tidewater_functions
  WHERE
    oid = $1
);

CREATE TABLE pg_catalog.tidewater_partitions (oid oid, ancestors oid[]);

CREATE FUNCTION pg_partition_ancestors(regclass) RETURNS regclass RETURN unnest(
  (
    SELECT
      ancestors
    FROM
      pg_catalog.tidewater_partitions
    WHERE
      oid = $1::oid
  ) || ARRAY(
    SELECT
      oid
    FROM
      pg_catalog.pg_class
    WHERE
      oid = $1::oid
      AND relkind = 'p'
      AND NOT relispartition
  )
);

CREATE FUNCTION "#partition_keys" () RETURNS json LANGUAGE internal;

CREATE FUNCTION pg_get_partkeydef (oid) RETURNS text RETURN "#partition_keys" () ->> $1::text;

-- Sequences, triggers and the like are not mirrored.
CREATE TABLE pg_catalog.tidewater_sequence_data (last_value int8, is_called bool);

CREATE FUNCTION pg_get_sequence_data (regclass) RETURNS SETOF tidewater_sequence_data LANGUAGE internal;

CREATE FUNCTION shobj_description(oid, name) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_serial_sequence(text, text) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_partition_constraintdef (oid) RETURNS text RETURN NULL;

CREATE FUNCTION pg_operator_is_visible(oid) RETURNS bool RETURN NULL;

CREATE FUNCTION pg_get_ruledef(oid, bool) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_triggerdef(oid, bool) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_statisticsobjdef_columns (oid) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_ruledef(oid) RETURNS text RETURN NULL;

CREATE FUNCTION pg_get_triggerdef(oid) RETURNS text RETURN NULL;

CREATE FUNCTION pg_tablespace_location(oid) RETURNS text RETURN NULL;
