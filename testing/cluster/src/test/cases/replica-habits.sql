-- What clients expect of a replica, on a server that rounds its floats.
-- needs: PostgreSQL 18
-- before
CREATE TYPE place AS (city text, height float8);
CREATE TABLE gauges (id int PRIMARY KEY, d float8, r real, ds float8[], at point, area box, home place, note text NOT NULL DEFAULT '');
INSERT INTO gauges VALUES (1, 0.1::float8 + 0.2, 1 / 3.0, '[0:1]={0.30000000000000004,NULL}', '(0.30000000000000004,1e+20)', '(1,2),(3.000000000000001,4)', '(Graz,353.5)'),
  (2, 123456789012345678, 1e7, '{{1e-5,NaN},{-0,-Infinity}}', NULL, NULL, NULL), (3, 999999999999999.9, 999999.5, '{}', '(-1.5,0)', NULL, '(,)');
CREATE TYPE code;
CREATE FUNCTION code_in(cstring, oid, int) RETURNS code IMMUTABLE STRICT LANGUAGE internal AS 'varcharin';
CREATE FUNCTION code_out(code) RETURNS cstring IMMUTABLE STRICT LANGUAGE internal AS 'varcharout';
CREATE TYPE code (INPUT = code_in, OUTPUT = code_out, TYPMOD_IN = varchartypmodin, TYPMOD_OUT = varchartypmodout, LIKE = text);
CREATE TABLE coded (id int PRIMARY KEY, one code(3), many code(5)[], plain code);
CREATE TABLE readings_of_the_gauges_along_the_lower_river_and_its_branches (low int NOT NULL, high int NOT NULL, mean int NOT NULL);
ALTER DATABASE :"DBNAME" SET extra_float_digits = 0;
-- check
TABLE gauges ORDER BY id; COPY (TABLE gauges ORDER BY id) TO STDOUT;
SELECT d::text, r::text, 'is ' || d, at::text, ROW(d, r), ARRAY[d, r], ARRAY[r]::text, to_json(d), to_jsonb(r), format('%s', d), d::text::float8 = d FROM gauges ORDER BY id;
SELECT avg(d), sum(r), json_agg(d ORDER BY id), array_agg(r ORDER BY id) FROM gauges;
SET extra_float_digits = -3; SELECT d, r, ds, at, d::text FROM gauges ORDER BY id; SET extra_float_digits = -15; SELECT d, r FROM gauges ORDER BY id; SET extra_float_digits = 1; SELECT d, r FROM gauges ORDER BY id;
SET extra_float_digits = -12; SELECT home FROM gauges ORDER BY id; -- or 0A000
SELECT d, d = 0.3, r, ds, hashtext('') FROM gauges ORDER BY id;
SHOW server_version_num; SELECT split_part(version(), ' ', 2);
SELECT conname, pg_get_constraintdef(oid), conenforced FROM pg_constraint WHERE conrelid = 'gauges'::regclass ORDER BY 1;
SELECT count(DISTINCT conname) FROM pg_constraint WHERE conrelid = 'readings_of_the_gauges_along_the_lower_river_and_its_branches'::regclass;
SELECT '1/a'::pg_lsn, '1/0'::pg_lsn > '0/FFFFFFFF', pg_wal_lsn_diff('0/0', '1/10'), '0/10'::pg_lsn - 1, '1/0'::pg_lsn + 4294967296, max(l::text) FROM (VALUES ('A/0'::pg_lsn)) v(l);
SELECT format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid = 'coded'::regclass AND attnum > 0 ORDER BY attnum;
