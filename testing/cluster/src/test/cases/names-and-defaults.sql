-- A session starts with the source's defaults, and a name means what it means there.
-- database: TEMPLATE template0
-- before
CREATE SCHEMA sales; CREATE SCHEMA tenant; CREATE SCHEMA postgres; CREATE SCHEMA tidewater; CREATE SCHEMA "a,b";
CREATE TABLE public.mine AS SELECT 1 AS id; CREATE TABLE postgres.mine AS SELECT 2 AS id; CREATE TABLE tidewater.mine AS SELECT 3 AS id;
CREATE TABLE "a,b".mine AS SELECT 4 AS id;
CREATE TABLE public.quotes AS SELECT 1 AS id; CREATE TABLE sales.quotes AS SELECT 2 AS id;
CREATE VIEW tenant.quotes AS SELECT 3 AS id;
CREATE TABLE tidewater.status AS SELECT 5 AS id;
CREATE TABLE visits (id int PRIMARY KEY, at timestamptz, day date, written text, spent interval, pauses interval[], f float8, b bytea);
INSERT INTO visits VALUES (1, '2026-03-05 03:00+00', '2026-03-04', '04/03/2026', '-1 day -02:03:04.5', '{"1 mon", "-1 day -1 hour"}', 0.1, 'x');
CREATE TABLE spans AS SELECT row_number() OVER () AS id, make_interval(0, m, 0, d, 0, 0, s) AS span
  FROM unnest('{0, 1, -1, 12, -26}'::int[]) m, unnest('{0, 1, -1, 40}'::int[]) d, unnest('{0, 1, -1, 0.5, -0.25, 60, -3661.000001, 360009}'::float8[]) s;
ALTER DATABASE :"DBNAME" SET TimeZone = 'Asia/Tokyo';
ALTER DATABASE :"DBNAME" SET DateStyle = 'DMY';
ALTER DATABASE :"DBNAME" SET search_path = "$user", sales, public;
-- after
ALTER ROLE postgres SET TimeZone = 'America/Los_Angeles';
ALTER ROLE postgres SET IntervalStyle = postgres_verbose;
ALTER ROLE postgres IN DATABASE :"DBNAME" SET IntervalStyle = iso_8601;
CREATE UNLOGGED TABLE tenant.mine (id int);
-- check
SHOW TimeZone; SHOW DateStyle; SHOW IntervalStyle; SHOW search_path; SELECT current_schemas(true);
SET TimeZone = UTC; SET DateStyle = 'MDY'; RESET TimeZone; SHOW TimeZone; SHOW DateStyle; RESET ALL; SHOW DateStyle;
SELECT at, at::date, written::date, written::timestamptz, spent, pauses, spent::text, to_json(spent) FROM visits;
SELECT count(*) FROM visits WHERE day = '04/03/2026' AND day = ANY ('{4.3.2026}') AND day <@ '[04-03-2026,05-03-2026)'::daterange;
PREPARE of(date, date[], interval) AS SELECT $1, $2, $3; EXECUTE of('04/03/2026', '{04/03/2026}', '-1 2:00'); SET IntervalStyle = sql_standard; EXECUTE of('2026-04-03', '{}', '-1 2:00');
SET DateStyle = YMD; SELECT '04/03/2026'::date;
SELECT span FROM spans ORDER BY id; SET IntervalStyle = postgres_verbose; SELECT span FROM spans ORDER BY id;
SET IntervalStyle = sql_standard; SELECT span, span::text::interval = span FROM spans ORDER BY id; SELECT interval '-1 2:03:04', interval '-1 day +2 hours', pauses FROM visits;
SET TimeZone = UTC; PREPARE early AS SELECT at < '2026-03-05 02:00', at::date FROM visits; SET TimeZone = 'America/New_York'; EXECUTE early; SET search_path = public; EXECUTE early;
SET DateStyle = German; SET extra_float_digits = 0; SET bytea_output = escape; SET array_nulls = off; SET transform_null_equals = on; SELECT id FROM visits WHERE day = '4.3.2026';
SET DateStyle = German; SELECT day FROM visits; -- or 0A000
SET DateStyle = SQL; SELECT 'at ' || at FROM visits; -- or 0A000
SET extra_float_digits = 0; SELECT f * 3 FROM visits; -- or 0A000
SET bytea_output = escape; SELECT b FROM visits; -- or 0A000
SET array_nulls = off; SELECT '{NULL}'::text[]; -- or 0A000
SET transform_null_equals = on; SELECT id = (NULL) FROM visits; -- or 0A000
SET quote_all_identifiers = on; SELECT quote_ident('a');
SELECT * FROM mine, quotes;
SELECT 'quotes'::regclass = 'sales.quotes'::regclass, 'sales.quotes'::regclass, 'public.quotes'::regclass::text; SET search_path = ''; SELECT to_regclass('visits'), 'public.visits'::regclass;
SELECT set_config('search_path', 'nothing, "a,b",PUBLIC', false); SELECT *, current_schemas(false) FROM mine, quotes;
SET search_path = tenant, public; SELECT current_schema, id FROM visits;
SET search_path = tenant, public; SELECT * FROM quotes; -- or 42P01
SET search_path = tenant, public; SELECT * FROM mine; -- or 42P01
SELECT * FROM tidewater.status;
