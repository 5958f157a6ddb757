CREATE FUNCTION tidewater_position () RETURNS int8 LANGUAGE internal;

CREATE FUNCTION tidewater_commit_time () RETURNS timestamptz LANGUAGE internal;

CREATE TABLE tidewater.status (
  healthy bool,
  problems text[],
  source_position int8,
  captured_position int8,
  live_position int8,
  applied_position int8,
  lag_seconds float8,
  source_backlog_bytes int8,
  pending_rows int8,
  store_objects int8,
  store_bytes int8,
  apply_paused bool
);

CREATE TABLE tidewater.shapes (
  id int8,
  database text,
  query text,
  state text,
  reason text,
  hits int8,
  misses int8,
  bytes int8,
  upkeep_seconds float8,
  scan_seconds float8
);

CREATE TABLE tidewater.nodes (
  name text,
  role text,
  up bool,
  serving bool,
  leader bool,
  host text,
  port int4,
  pid int8,
  problems text[]
);

CREATE TABLE tidewater.sources (
  name text,
  state text,
  position int8,
  log_address text,
  lag_seconds float8,
  backlog_bytes int8,
  problems text[]
);

CREATE TABLE tidewater.views (schema text, name text, id int4, restriction text, problem text);

CREATE TABLE pg_catalog.tidewater_view_ids (id int4, schema text, name text);

CREATE TABLE pg_catalog.tidewater_generations (relation oid, number int2, expression text);

CREATE TABLE tidewater.tables (
  schema text,
  name text,
  id int4,
  target_files int8,
  target_rows int8,
  target_bytes int8,
  pending_rows int8,
  oldest_position int8,
  restriction text,
  first_id int4
);

CREATE TABLE tidewater.indexes (
  schema text,
  table_name text,
  column_name text,
  included text[],
  origin text,
  covered_rows int8,
  target_rows int8,
  runs int4,
  bytes int8,
  by_parent bool,
  ordered_by text
);

CREATE TABLE tidewater.statements (
  user_name name,
  database name,
  queryid int8,
  query text,
  calls int8,
  errors int8,
  rows int8,
  total_exec_time float8,
  min_exec_time float8,
  max_exec_time float8,
  mean_exec_time float8,
  total_work_time float8,
  scanned_rows int8,
  fetched_bytes int8
);

CREATE VIEW pg_catalog.pg_stat_statements AS
SELECT
  *
FROM
  tidewater.statements;

CREATE VIEW tidewater.queries AS
SELECT
  pid,
  usename AS user_name,
  datname AS database,
  application_name,
  query_start AS started,
  lane,
  query,
  node
FROM
  pg_catalog.pg_stat_activity
WHERE
  lane IS NOT NULL;
