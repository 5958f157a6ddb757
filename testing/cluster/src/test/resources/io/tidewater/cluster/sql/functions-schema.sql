CREATE TYPE plan AS ENUM ('free', 'team', 'firm');
CREATE TYPE span AS (low numeric(6, 1), high numeric(6, 1), label varchar(8));
CREATE DOMAIN label AS text;
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE orgs (id int PRIMARY KEY, name text, plan plan, code varchar(6), secret text);
CREATE TABLE trips (id int PRIMARY KEY, org int, km numeric(8, 2), temp float8, unit text, at timestamptz, tags text[], extra jsonb);
CREATE TABLE vault (id int PRIMARY KEY, word text);
INSERT INTO orgs VALUES (1, 'Ash', 'free', 'a', 's1'), (2, 'birch', 'team', 'B', 's2'), (3, 'Cedar', 'firm', NULL, 's3'), (4, NULL, NULL, 'd', NULL);
INSERT INTO trips SELECT i, nullif(i % 5, 0), CASE WHEN i % 7 > 0 THEN i * 1.37 END, CASE WHEN i % 6 > 0 THEN i / 4.0 - 3 END,
  (ARRAY['km', 'mi', 'x', NULL])[i % 4 + 1], '2026-01-01 UTC'::timestamptz + i * interval '7 hours', ARRAY['t' || i % 3, 'all'],
  jsonb_build_object('n', i % 4) FROM generate_series(1, 60) i;

CREATE FUNCTION to_unit(n numeric, unit text) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT
  AS $$ SELECT CASE $2 WHEN 'km' THEN $1 WHEN 'mi' THEN $1 / 1.60934 END; $$;
CREATE FUNCTION to_unit(n float8, unit text) RETURNS float8 LANGUAGE sql IMMUTABLE STRICT
  AS $$ SELECT CASE WHEN unit = 'F' THEN n * 9 / 5 + 32 ELSE n END AS result $$;
CREATE FUNCTION or_zero(n numeric) RETURNS numeric LANGUAGE sql RETURN coalesce(n, 0);
CREATE FUNCTION strict_or_zero(n numeric) RETURNS numeric LANGUAGE sql STRICT RETURN coalesce(n, 0);
CREATE FUNCTION within(n numeric, low numeric, high numeric = 1000) RETURNS bool LANGUAGE sql STRICT RETURN n >= low AND n < high;
CREATE FUNCTION ratio(a numeric, b numeric) RETURNS numeric LANGUAGE sql AS 'SELECT CASE WHEN b = 0 THEN NULL ELSE round(a / b, 2) END';
CREATE FUNCTION exceeds(a int, b int) RETURNS bool LANGUAGE sql RETURN a > 0 AND 10 / a > b;
CREATE FUNCTION above_free(p plan) RETURNS bool LANGUAGE sql RETURN p > 'free';
CREATE FUNCTION slug(t text) RETURNS text LANGUAGE sql STRICT AS $$ WITH l AS (SELECT lower(t) AS v) SELECT replace(v, ' ', '-') FROM l $$;
CREATE FUNCTION named_like(p text) RETURNS text LANGUAGE sql AS 'SELECT name FROM orgs WHERE name LIKE p';
CREATE FUNCTION whole(n numeric) RETURNS int LANGUAGE sql AS 'SELECT n';
CREATE FUNCTION spelt(n int) RETURNS text LANGUAGE sql RETURN n * 2;
CREATE FUNCTION seven(unused int) RETURNS int LANGUAGE sql RETURN 7;
CREATE FUNCTION gap(x float8) RETURNS float8 LANGUAGE sql RETURN x - x;
CREATE FUNCTION gaps(x float8, y float8) RETURNS text LANGUAGE sql STRICT RETURN (x - x) || ' ' || (y = y) || ' ' || (x = y);
CREATE FUNCTION dice() RETURNS float8 LANGUAGE sql RETURN random();
CREATE FUNCTION greet(who text, greeting text = 'Hello', mark text = repeat('!', seven(0) - 5)) RETURNS text LANGUAGE sql
  AS $$ SELECT greet.greeting || ', ' || who || mark $$;
CREATE FUNCTION total(VARIADIC ns numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(n) FROM unnest(ns) n';
CREATE FUNCTION ifnull(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION pair(a anycompatible, b anycompatible) RETURNS anycompatiblearray LANGUAGE sql AS 'SELECT ARRAY[a, b]';
CREATE FUNCTION last_of(a anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT a[cardinality(a)]';
CREATE FUNCTION kind(int) RETURNS text RETURN 'int';
CREATE FUNCTION kind(bigint) RETURNS text RETURN 'bigint';
CREATE FUNCTION kind(float8) RETURNS text RETURN 'float8';
CREATE FUNCTION kind(text) RETURNS text RETURN 'text';
CREATE FUNCTION kind(timestamptz) RETURNS text RETURN 'timestamptz';
CREATE FUNCTION kind(plan) RETURNS text RETURN 'plan';
CREATE FUNCTION kind(int, VARIADIC int[]) RETURNS text RETURN 'many';
CREATE FUNCTION kind(int, int) RETURNS text RETURN 'two';
CREATE FUNCTION twin(a int, b int = 0) RETURNS int RETURN 1;
CREATE FUNCTION twin(a int) RETURNS int RETURN 2;
CREATE FUNCTION torn(int, numeric) RETURNS int RETURN 1;
CREATE FUNCTION torn(numeric, int) RETURNS int RETURN 2;
CREATE FUNCTION round(float8, int) RETURNS numeric RETURN round($1::numeric, $2);
CREATE FUNCTION upper(text) RETURNS text RETURN 'hidden by the built-in one';
CREATE FUNCTION length(int) RETURNS int RETURN length($1::text);
CREATE FUNCTION is_paid(p plan) RETURNS bool LANGUAGE sql AS $$ SELECT p > 'free'::plan $$;
CREATE FUNCTION best_plan() RETURNS plan RETURN 'firm'::plan;
CREATE FUNCTION shout(l label) RETURNS label RETURN l || '!';
CREATE FUNCTION before(a text, b text) RETURNS bool LANGUAGE sql AS 'SELECT a < b';
CREATE FUNCTION day_of(t timestamptz, zone text = 'Europe/Oslo') RETURNS date LANGUAGE sql STABLE AS 'SELECT t AT TIME ZONE zone';
CREATE FUNCTION bucket(unit text, t timestamptz) RETURNS timestamptz LANGUAGE sql STABLE RETURN date_trunc(unit, t);
CREATE FUNCTION nested(n numeric) RETURNS numeric LANGUAGE sql BEGIN ATOMIC SELECT or_zero(to_unit(n, 'km')) + seven(1); END;

CREATE FUNCTION org_name(id int) RETURNS text LANGUAGE sql STABLE AS 'SELECT name FROM orgs WHERE id = org_name.id';
CREATE FUNCTION shadowed(id int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM orgs WHERE id = id';
CREATE FUNCTION longest(o int) RETURNS numeric LANGUAGE sql STABLE BEGIN ATOMIC SELECT km FROM trips WHERE org = o ORDER BY km DESC NULLS LAST; END;
CREATE FUNCTION second_trip(o int) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM trips WHERE org = o ORDER BY id LIMIT 3 OFFSET 1';
CREATE FUNCTION trip_count(o int) RETURNS int LANGUAGE sql STABLE STRICT AS 'SELECT count(*) FROM trips WHERE org = o';
CREATE FUNCTION has_trips(o int) RETURNS bool LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM trips WHERE org = o);
CREATE FUNCTION share(o int) RETURNS numeric LANGUAGE sql STABLE AS $$
  -- Of all distances.
  WITH each_org AS (SELECT org, sum(km) AS km FROM trips GROUP BY org)
  SELECT ratio(100 * km, (SELECT sum(km) FROM each_org)) FROM each_org WHERE org = o $$;
CREATE FUNCTION first_tag(a text[]) RETURNS text LANGUAGE sql AS 'SELECT unnest(a)';
CREATE FUNCTION caption(t trips) RETURNS text LANGUAGE sql AS $$ SELECT t.id || ':' || ($1).km $$;
CREATE FUNCTION trips_of(o int, at_most int = NULL) RETURNS SETOF trips LANGUAGE sql STABLE AS 'SELECT * FROM trips WHERE org = o ORDER BY id DESC LIMIT at_most';
CREATE FUNCTION daily(o int) RETURNS TABLE (day date, trips int, km numeric) LANGUAGE sql STABLE STRICT
  BEGIN ATOMIC SELECT day_of(at), count(*), sum(t.km) FROM trips t WHERE org IS NOT DISTINCT FROM o GROUP BY 1 ORDER BY 1; END;
CREATE FUNCTION paid_orgs() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM orgs WHERE is_paid(plan) ORDER BY id';
CREATE FUNCTION upto(n int) RETURNS TABLE (step int) LANGUAGE sql AS 'SELECT generate_series(1, n)';
CREATE FUNCTION extremes(o int, OUT low numeric, OUT numeric) LANGUAGE sql STABLE AS 'SELECT min(km), max(km) FROM trips WHERE org = o HAVING count(*) > 0';
CREATE FUNCTION span_of(n numeric) RETURNS span LANGUAGE sql AS $$ SELECT n - 1, n + 1, 'near' $$;
CREATE FUNCTION trip(i int) RETURNS trips LANGUAGE sql STABLE AS 'SELECT t FROM trips t WHERE id = i';
CREATE VIEW trip_report AS SELECT id, org_name(org) AS org, to_unit(km, 'mi') AS miles, round(temp, 1) AS temp, total(id, km), greet(who => unit) FROM trips;
CREATE VIEW daily_report AS SELECT o.id, d.* FROM orgs o, daily(o.id) d;
CREATE FUNCTION reported(i int) RETURNS text LANGUAGE sql STABLE AS 'SELECT org FROM trip_report WHERE id = i';

CREATE SCHEMA auth;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$
  SELECT coalesce(nullif(current_setting('request.jwt.claim.sub', true), ''),
    (nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub'))::uuid $$;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(nullif(current_setting('request.jwt.claim', true), ''), nullif(current_setting('request.jwt.claims', true), ''))::jsonb $$;
CREATE TABLE auth.trips (id int PRIMARY KEY);
INSERT INTO auth.trips VALUES (1), (2);
CREATE FUNCTION auth.kind(int) RETURNS text RETURN 'auth';
CREATE FUNCTION auth.spelt(int) RETURNS text RETURN 'auth';
CREATE FUNCTION by_path() RETURNS text LANGUAGE sql STABLE AS 'SELECT spelt(1) || count(*) FROM trips';
CREATE FUNCTION own_path() RETURNS text LANGUAGE sql STABLE SET search_path = auth, public SET work_mem = '8MB' RETURN by_path();
CREATE FUNCTION no_path() RETURNS bigint LANGUAGE sql STABLE SET search_path = '' AS 'SELECT count(*) FROM public.trips';

CREATE FUNCTION procedural(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION kind(bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'bool'; END $$;
CREATE FUNCTION relays() RETURNS int RETURN procedural(1);
CREATE FUNCTION writes() RETURNS int LANGUAGE sql AS 'DELETE FROM trips WHERE false RETURNING id';
CREATE FUNCTION two_steps() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT 2; END;
CREATE FUNCTION factorial_of(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n > 1 THEN n * factorial_of(n - 1) ELSE 1 END';
CREATE FUNCTION zoned(t timestamptz) RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' RETURN t::text;
CREATE DOMAIN tally AS int CHECK (VALUE >= 0);
CREATE TYPE counted AS (n tally);
CREATE FUNCTION checked(n int) RETURNS counted LANGUAGE sql AS 'SELECT n';
CREATE DOMAIN price AS numeric(6, 2) NOT NULL;
CREATE DOMAIN initials AS varchar(2);
CREATE FUNCTION less_two(n positive = 3) RETURNS positive LANGUAGE sql AS 'SELECT n - 2';
CREATE FUNCTION taxed(p price) RETURNS price LANGUAGE sql AS 'SELECT p * 1.175';
CREATE FUNCTION priced(n numeric) RETURNS price LANGUAGE sql STRICT AS 'SELECT n';
CREATE FUNCTION no_price() RETURNS price LANGUAGE sql AS 'SELECT 1 WHERE false';
CREATE FUNCTION signed(who initials, n int) RETURNS TABLE (whom text, p price) LANGUAGE sql AS 'SELECT who, nullif(i, 3) / 3.0 FROM generate_series(1, n) i';
CREATE FUNCTION capped() RETURNS text LANGUAGE sql SET app.max_cost = 10 AS $$ SELECT current_setting('app.max_cost', true) $$;
CREATE FUNCTION told_path() RETURNS text LANGUAGE sql SET search_path = pg_catalog AS $$ SELECT current_setting('search_path') $$;
CREATE TABLE old_trips (LIKE trips INCLUDING ALL);
CREATE FUNCTION age_of(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT 'new' $$;
CREATE FUNCTION age_of(old_trips) RETURNS text LANGUAGE sql AS $$ SELECT 'old' $$;
CREATE FUNCTION age_of_trips() RETURNS text LANGUAGE sql AS 'SELECT min(age_of(t)) FROM trips t';
CREATE FUNCTION any_org() RETURNS int LANGUAGE sql AS 'SELECT id FROM orgs ORDER BY random()';
CREATE FUNCTION relations() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM pg_class';
CREATE FUNCTION sets() RETURNS text LANGUAGE sql AS $$ SELECT set_config('a.b', 'c', false) $$;
CREATE FUNCTION knows() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM orgs WHERE secret = 'hush1' $$;
CREATE FUNCTION opens(w text = 'hush2') RETURNS bool RETURN EXISTS (SELECT FROM vault WHERE word = w);
CREATE FUNCTION asks() RETURNS bool LANGUAGE sql AS $$ SELECT opens('hush3') $$;
CREATE VIEW asking AS SELECT opens('hush4');
CREATE AGGREGATE product(numeric) (SFUNC = numeric_mul, STYPE = numeric);
CREATE EXTENSION fuzzystrmatch;
CREATE FUNCTION searches(t text) RETURNS bool SECURITY DEFINER RETURN to_tsvector(t) @@ 'a';
CREATE VIEW cataloguing AS SELECT relations();
CREATE TABLE memos (id int PRIMARY KEY, org int, body text); ALTER TABLE memos ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION memo_count() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM memos);
CREATE VIEW all_memos AS TABLE memos;
CREATE POLICY by_org ON memos USING (org IN (SELECT paid_orgs()) AND EXISTS (SELECT FROM trips WHERE trips.org = memos.org));
CREATE POLICY by_search ON memos USING (searches(body));
CREATE FUNCTION divides(a int, b int) RETURNS bool LANGUAGE sql STRICT AS 'SELECT a > 0 AND 10 / a > b';
CREATE FUNCTION triangle(a int) RETURNS int LANGUAGE sql AS 'WITH RECURSIVE r(n) AS (SELECT a UNION ALL SELECT n - 1 FROM r WHERE n > 0) SELECT sum(n) FROM r';
CREATE FUNCTION padded(a int) RETURNS TABLE (id int, km numeric) LANGUAGE sql AS 'SELECT id, km FROM trips WHERE org = a UNION ALL SELECT a, 0';
CREATE FUNCTION next_pair(INOUT a int, OUT b text) LANGUAGE sql AS $$ SELECT a + 1, 'x' $$;
CREATE FUNCTION orgs_from(a int) RETURNS SETOF int LANGUAGE sql STRICT AS 'SELECT id FROM orgs WHERE id >= coalesce(a, 0) ORDER BY id DESC';
CREATE FUNCTION "Odd name"("A b" int) RETURNS int RETURN "A b" * 2;
