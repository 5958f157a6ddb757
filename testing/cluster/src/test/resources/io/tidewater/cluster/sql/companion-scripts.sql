SELECT s FROM customers, jsonb_path_query(attrs, '$.items[*].n') s ORDER BY id, s
SELECT id, n FROM customers, JSON_TABLE(attrs, '$.items[*]' COLUMNS (n int PATH '$.n')) i ORDER BY 1, 2
SELECT JSON_VALUE(attrs, '$.plan'), bio IS JSON FROM customers ORDER BY id
SELECT (jsonb_build_array(NULL, id) -> 0)::int FROM customers
SELECT JSON_VALUE(attrs, '$.plan' FROM customers
SELECT id, ts_rank(words, q), ts_headline('english', bio, q) FROM customers, websearch_to_tsquery('english', 'shoe or boots') q WHERE words @@ q ORDER BY 1
SELECT to_tsvector('Die Häuser')
SET default_text_search_config = simple ;; SELECT to_tsvector('Die Häuser')
SELECT *, hashtext(name) FROM customers ORDER BY id
SELECT *, hashint8(id) FROM orders ORDER BY id
SELECT to_jsonb(c) @? '$.id', c::text FROM customers c ORDER BY id
SELECT c.name, hashtext(c.bio), count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id ORDER BY 1
SELECT tags -> 'k', akeys(tags), subpath(path, 1), path <@ 'a.b1', (home).city FROM customers ORDER BY id
SELECT ext.similarity(bio, 'ship') FROM customers ORDER BY id ;; SET search_path = public, ext ;; SELECT id FROM customers WHERE bio % 'shipping' ORDER BY 1
SELECT * FROM crosstab('SELECT mood::text, attrs ->> ''plan'', count(*) FROM customers GROUP BY 1, 2 ORDER BY 1, 2') t (mood text, a bigint, b bigint)
SELECT count(*), count(DISTINCT nick), hashtext('') FROM customers WHERE nick = 'AL' AND email = email::text::citext AND mood > 'sad'
SELECT hashtext(''), x FROM unnest('{b,A,a,B}'::text[]) x ORDER BY x COLLATE caseless, x
SELECT sum(price), hashtext('') FROM orders WHERE at > timestamptz '2024-06-01' - interval '1 month' AND day < timestamptz '2025-01-01 12:00' AND total >= 200.5 AND id <> ALL ('{300,301}') AND paid
SET TimeZone = 'Asia/Kolkata' ;; SELECT at, hashtext('') FROM orders WHERE at >= date '2024-03-02' AND at < timestamp '2024-03-09 02:00' ORDER BY 1
SET IntervalStyle = sql_standard ;; SELECT took, hashtext('') FROM orders WHERE id < 4 ORDER BY 1
SELECT (SELECT max(hashint8(o.id)) FROM orders o WHERE o.customer = c.id) FROM customers c ORDER BY id
SELECT (SELECT min(total) FROM orders o WHERE o.id = abs(hashint4(c.id)) % 50) FROM customers c WHERE id < 4 ORDER BY id
SELECT * FROM (SELECT id, jsonb_agg(n) FROM customers, jsonb_path_query(attrs, '$.items[*].n') n GROUP BY id OFFSET 0) s ORDER BY id
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT twice FROM r JOIN customers ON id = n) SELECT hashint4(n) FROM r
SELECT hashint4(id) FROM events_low ORDER BY id ;; SELECT sum(hashint4(id)) FROM events
SELECT hashint8(id), total FROM large ORDER BY id ;; SELECT * FROM plans ORDER BY id
SELECT hashint4("a b") FROM "Odd ""Name"
SELECT band(total), band(total, bound => 5000), count(*) FROM orders GROUP BY 1, 2 ORDER BY 1, 2
SELECT band(mood), name_of(id), label(c), c.label, spent(id), as_int(bio), same(home), length(id), length(name) FROM customers c ORDER BY id
SELECT * FROM daily(3) ORDER BY 1 ;; SELECT * FROM halves(7) ;; SELECT * FROM halves(7, 1, 2) ;; SELECT factorial_of(5)
SELECT rest(30.555) ;; SELECT rest(101) ;; SELECT name_of(0) ;; SELECT complains('ZX123') ;; SELECT complains('division_by_zero')
SELECT count_orders(), count_others() ;; SET search_path = other, public ;; SELECT count_orders()
SET TimeZone = 'UTC' ;; SELECT today() ;; SET TimeZone = 'Asia/Tokyo' ;; SELECT today()
SELECT max(id), hashtext('') FROM orders ;; SELECT hashint4(id) FROM gauges
SELECT hashtext(missing) FROM customers ;; SELECT hashtext(name) FROM missing ;; SELECT missing(1) ;; SELECT hashint4(1 / (id - 3)) FROM customers
SET app.x = 'y' ;; SELECT hashtext(''), current_setting('App.X'), current_setting('app.z', true), current_timestamp = now(), current_date - localtimestamp(2)::date > 1
PREPARE p (int, text) AS SELECT band($1), $2, hashtext($3) ;; EXECUTE p (500, NULL, 'x') ;; EXECUTE p (hashtext('a'), 'b', 'c')
BEGIN ;; DECLARE c CURSOR WITH HOLD FOR SELECT id, band(total) FROM orders ORDER BY id ;; FETCH 2 FROM c ;; SELECT band(1) ;; MOVE 4000 IN c ;; COMMIT ;; FETCH 2 FROM c ;; CLOSE c
CREATE TEMP TABLE t (id serial PRIMARY KEY, m mood, n int DEFAULT 5) ;; INSERT INTO t (m) VALUES ('sad'), ('glad') RETURNING * ;; SELECT t.id, count(*) FROM t JOIN customers ON mood = m GROUP BY 1 ORDER BY 1 ;; INSERT INTO t VALUES (1) ;; INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 6 ;; TABLE t ORDER BY 1
DROP TABLE IF EXISTS t ;; CREATE TEMP TABLE t AS SELECT id, total FROM orders WHERE id < 50 ;; CREATE INDEX ON t (id) ;; ANALYZE t ;; UPDATE t SET total = twice FROM customers c WHERE c.id = t.id ;; DELETE FROM t USING events e WHERE e.id = t.id + 20 ;; SELECT sum(total) FROM pg_temp.t ;; TRUNCATE t ;; TABLE t ;; DROP TABLE t ;; TABLE t
SELECT id INTO TEMP t FROM events ;; ALTER TABLE t ADD n int ;; ALTER TABLE t RENAME TO u ;; MERGE INTO u USING customers c ON c.twice = u.id WHEN MATCHED THEN UPDATE SET n = 1 WHEN NOT MATCHED THEN INSERT VALUES (0, 2) ;; WITH gone AS (DELETE FROM u WHERE n = 2 RETURNING 1) SELECT count(*) FROM gone ;; SELECT sum(n) FROM u ;; TABLE t
BEGIN ;; CREATE TEMP TABLE t (n int) ;; ROLLBACK ;; TABLE t
BEGIN ;; SAVEPOINT a ;; CREATE TEMP TABLE t (n int UNIQUE) ;; INSERT INTO t VALUES (1) ;; SAVEPOINT b ;; SAVEPOINT c ;; INSERT INTO t VALUES (2) ;; RELEASE c ;; INSERT INTO t VALUES (1) ;; TABLE t ;; ROLLBACK TO b ;; INSERT INTO t VALUES (3) ;; ROLLBACK TO b ;; TABLE t ;; ROLLBACK TO a ;; TABLE t ;; COMMIT
BEGIN ;; CREATE TEMP TABLE t ON COMMIT DROP AS SELECT 1 ;; CREATE TEMP TABLE u ON COMMIT DELETE ROWS AS SELECT 1 ;; TABLE u ;; COMMIT ;; TABLE t ;; TABLE u
CREATE TEMP TABLE t (n int UNIQUE DEFERRABLE INITIALLY DEFERRED) ;; BEGIN ;; INSERT INTO t VALUES (1), (1) ;; COMMIT ;; TABLE t
BEGIN; CREATE TEMP TABLE t (n int); INSERT INTO t VALUES (1); COMMIT ;; INSERT INTO t VALUES (2); SELECT 1 / 0 ;; INSERT INTO t VALUES (3); COMMIT; INSERT INTO t VALEUS (4) ;; SELECT min(n), count(*) FILTER (WHERE n = 2) FROM t
CREATE TEMP TABLE t (n int) ;; BEGIN READ ONLY ;; INSERT INTO t VALUES (1) ;; CREATE TEMP TABLE u (n int) ;; ROLLBACK
CREATE TEMP TABLE t (n int) ;; BEGIN ;; DISCARD TEMP ;; ROLLBACK ;; TABLE t ;; DISCARD TEMP ;; TABLE t ;; CREATE TEMP TABLE t (n int) ;; DISCARD ALL ;; TABLE t
PREPARE p AS SELECT count(*) FROM orders ;; EXECUTE p ;; CREATE TEMP TABLE orders (LIKE orders) ;; INSERT INTO orders SELECT * FROM public.orders WHERE id < 3 ;; EXECUTE p ;; SELECT count_orders() ;; DROP TABLE orders ;; EXECUTE p
CREATE TEMP VIEW v AS SELECT mood, band(id * 9) FROM customers ;; SELECT DISTINCT * FROM v ORDER BY 1, 2 ;; DROP VIEW v
CREATE TEMP TABLE t (n int) ;; SELECT t.typname FROM pg_type t WHERE t.oid = 23
SELECT count_events() ;; CREATE TEMP TABLE events AS SELECT 1 AS id ;; SELECT count_events() ;; TABLE event_count ;; SELECT count_lasting_events(), count_bound_events() ;; SELECT count_events(), count_bound_events() ;; DROP TABLE events ;; SELECT count_events()
CREATE TEMP TABLE t (id int, gone int, m mood, v varchar(5) NOT NULL DEFAULT '', PRIMARY KEY (v, id)) ;; ALTER TABLE t DROP gone ;; SELECT attnum, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = 'pg_temp.t'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY 1 ;; SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'p' ;; SELECT relname, relkind, relpersistence, pg_table_is_visible(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1 ;; SELECT table_type, is_insertable_into, table_schema = (current_schemas(true))[1] FROM information_schema.tables WHERE table_name = 't' ;; DISCARD TEMP ;; SELECT to_regclass('t')
CREATE TEMP TABLE t (n int) ;; BEGIN ;; ALTER TABLE t RENAME n TO m ;; SAVEPOINT a ;; ALTER TABLE t ADD o text ;; ROLLBACK TO a ;; SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ;; ROLLBACK ;; SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ;; BEGIN ;; CREATE TEMP TABLE u (n int) ON COMMIT DROP ;; SELECT to_regclass('u')::text ;; COMMIT ;; SELECT to_regclass('u')::text
SELECT 'orders'::regclass = 'public.orders'::regclass ;; CREATE TEMP VIEW orders AS SELECT id FROM public.orders ;; SELECT 'orders'::regclass = 'public.orders'::regclass ;; SELECT 'public.orders'::regclass::text, 'orders'::regclass::text ;; SELECT relkind FROM pg_class WHERE relname = 'orders' AND pg_table_is_visible(oid)
SET tidewater.java_rows = 0 ;; SELECT id, CASE WHEN id <> 2 THEN (SELECT max(o.id / (c.id - 2)) FROM orders o WHERE o.customer = c.id) END FROM customers c ORDER BY 1 ;; SELECT id, (SELECT max(o.id / (c.id - 2)) FROM orders o WHERE o.customer = c.id) FROM customers c
SET tidewater.java_rows = 0 ;; SELECT count(CASE WHEN left(code::text, 1) < 'a' THEN (SELECT c.id FROM customers c WHERE c.id = left(o.code::text, 1)::int) END) FROM orders o
SELECT id, CASE WHEN paid THEN at ELSE 'infinity' END - '2024-01-01Z' FROM orders WHERE id < 3 ORDER BY 1 ;; SELECT 'infinity'::timestamp - '2020-01-01' ;; SELECT 'infinity'::date - '2020-01-01'::date
SELECT o.count FROM orders o ;; SELECT (o).to_jsonb FROM orders o WHERE id = 1 ;; SELECT o.nothing FROM orders o ;; SELECT o.lower FROM orders o
SELECT place, sum(height), stddev(height), hashtext('') FROM tides GROUP BY 1 ORDER BY 1
SELECT sum(id), hashtext('') FROM (TABLE highest_tides LIMIT 10) t
SELECT count(last), hashtext('') FROM (SELECT place, max(name) AS last, sum(x) s FROM drifts GROUP BY 1) a JOIN (SELECT place, sum(x) s FROM drifts GROUP BY 1) b USING (place, s)
SELECT count(last), hashtext('') FROM (SELECT place, max(name) AS last, sum(x) s FROM all_drifts GROUP BY 1) a JOIN (SELECT place, sum(x) s FROM all_drifts GROUP BY 1) b USING (place, s)
SELECT count(last), hashtext('') FROM (SELECT place, max(name) AS last, sum(x) s FROM placed_drifts GROUP BY 1) a JOIN (SELECT place, sum(x) s FROM placed_drifts GROUP BY 1) b USING (place, s)
SELECT sum(height), hashtext('') FROM low_tides
SELECT sum(place), hashtext('') FROM (TABLE drifts_or_none LIMIT 3) t
SELECT sum(place), hashtext('') FROM (SELECT place FROM placed_drifts OFFSET 2990) t
SELECT sum(place) AS grade, hashtext('') FROM graded_drifts
SELECT sum(graded_tides.id * r.grade), hashtext('') FROM graded_tides, (SELECT 2 AS grade) r
WITH d AS NOT MATERIALIZED (TABLE drifts) SELECT count(last), hashtext('') FROM (SELECT place, max(name) AS last, sum(x) s FROM d GROUP BY 1) a JOIN (SELECT place, sum(x) s FROM d GROUP BY 1) b USING (place, s)
CREATE TEMP VIEW d AS TABLE drifts ;; SELECT count(last), hashtext('') FROM (SELECT place, max(name) AS last, sum(x) s FROM d GROUP BY 1) a JOIN (SELECT place, sum(x) s FROM drifts GROUP BY 1) b USING (place, s)
SELECT rate_or_zero(n), may_rate(coalesce(n, 4)), rated_tide() FROM unnest('{1,3,NULL}'::int[]) n ;; SET app.rate = '' ;; SELECT rate_or_zero(n), may_rate(coalesce(n, 4)), rated_tide() FROM unnest('{1,3,NULL}'::int[]) n
SET app.rate = 'all' ;; SELECT rate_or_zero(n), may_rate(coalesce(n, 4)), rated_tide() FROM unnest('{1,3,NULL}'::int[]) n ;; SET app.rate = 1 ;; SELECT rate_or_zero(n), may_rate(coalesce(n, 4)), rated_tide() FROM unnest('{1,3,NULL}'::int[]) n
SELECT CASE WHEN n < 0 THEN usual_rate() ELSE hashtext('') END FROM generate_series(1, 2) n ;; SET app.rate = '' ;; SELECT CASE WHEN n < 0 THEN usual_rate() ELSE hashtext('') END FROM generate_series(1, 2) n
SELECT now()::past IS NULL, hashtext('') ;; SELECT now()::past IS NULL, hashtext('') ;; SELECT (now() + '1 day')::past, hashtext('')
SET app.rate = 1 ;; SELECT 1::own_rate, hashtext('') ;; SET app.rate = 2 ;; SELECT 2::own_rate, hashtext('') ;; SELECT 1::own_rate, hashtext('')
SELECT NOT EXISTS (SELECT FROM drifts d WHERE d.place = t.id), count(*) FROM low_tides t GROUP BY EXISTS (SELECT FROM drifts d WHERE d.place = t.id) ORDER BY 1
SELECT coalesce(CASE WHEN id IN (SELECT place FROM drifts) THEN 'y' ELSE 'n' END, 'all'), id, count(*) FROM tides WHERE id < 7 GROUP BY ROLLUP (CASE WHEN id IN (SELECT place FROM drifts) THEN 'y' ELSE 'n' END, id) ORDER BY 2, 3
SELECT id, count(*) FROM tides WHERE id < 7 GROUP BY GROUPING SETS ((id), (id, id IN (SELECT place FROM drifts))) HAVING (id IN (SELECT place FROM drifts)) IS NULL ORDER BY 1
SELECT (SELECT max(place) FROM drifts WHERE place < id), count(*) FROM tides WHERE id < 7 GROUP BY ROLLUP (1) ORDER BY 1
SELECT id, count(*) FROM low_tides t GROUP BY EXISTS (SELECT FROM drifts d WHERE d.place = t.id)
SET search_path = public, ext ;; SELECT round(earth_distance(ll_to_earth(id, 0), ll_to_earth(0, 0))) FROM customers ORDER BY 1
SET app.x = 7 ;; SELECT told('app.x'), told('app.y')
PREPARE optional(text) AS SELECT count(*) FROM customers WHERE $1 = '' OR id = $1::positive ;; EXECUTE optional('') ;; EXECUTE optional('1') ;; EXECUTE optional('0') ;; SELECT count(*) FROM customers WHERE name ~ '^[0-9]+$' AND name::positive > 5
SET app.rate = '' ;; SELECT unread_in_where(), unread_in_order(), unread_in_filter() ;; SET app.rate = 'all' ;; SELECT unread_in_where(), unread_in_order(), unread_in_filter()
SET app.rate = '' ;; SELECT unread_before_or(true), unread_before_or(false)
SELECT to_jsonb(p) @? '$.kg', parcels.kg FROM parcels p JOIN parcels USING (kg), shown_parcels s
SELECT pg_input_is_valid('101', 'share'), pg_input_is_valid('1', 'numeric(3, 1)'), hashtext('')
