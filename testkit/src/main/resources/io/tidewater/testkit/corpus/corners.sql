-- Where an engine is likely to go its own way. Each may be refused, but none may be answered differently.
SELECT * FROM edges
SELECT id FROM edges ORDER BY f8 DESC, free, iv, c, t, d, id
SELECT count(DISTINCT free), count(DISTINCT iv), count(DISTINCT f8), count(DISTINCT f4), count(DISTINCT c) FROM edges
SELECT min(free), max(free), min(f8), max(f8), min(d), max(tz), min(t), max(t), max(c), sum(i8), sum(wide), avg(wide), sum(iv), avg(iv), avg(i8) FROM edges
SELECT id % 14, sum(free), avg(free), stddev(free), variance(wide), stddev(i8) FROM edges GROUP BY 1
SELECT id % 17, sum(f8), max(f8) FROM edges WHERE abs(f8) > 1e14 AND f8 <> 1e300 GROUP BY 1
SELECT id % 17, stddev(f8) FROM edges WHERE f8 >= 'Infinity' GROUP BY 1
SELECT sum(f8 * 1e8) FROM edges WHERE f8 = 1e300
SELECT a.id, b.id FROM edges a JOIN edges b ON a.free = b.n AND a.iv = b.iv
SELECT a.id, b.id FROM edges a JOIN edges b ON a.f8 = b.f4 AND a.i4 = b.i2
SELECT a.id, b.id FROM edges a JOIN edges b ON a.d = b.ts::date AND a.c = b.t
SELECT a.id, b.id FROM edges a JOIN edges b ON a.n = b.i8 WHERE b.i8 > -0.5
SELECT id FROM edges WHERE i8 < 1e30 AND i4 > -1e30 AND n <> 0.0005 AND wide >= -77.700000001
SELECT id FROM edges WHERE n < 'NaN' AND i2 > '-Infinity'::numeric
SELECT id FROM edges WHERE f4 = 0.1 OR f4 IN (1.5, 16777217) OR f8 > 'Infinity'
SELECT id FROM edges WHERE f8 = 0 OR d >= 'infinity' OR tz <= '-infinity'
SELECT id FROM edges WHERE ts::date = 'infinity' OR date_trunc('day', tz) = '-infinity' OR tz::date < '1960-01-01'
SELECT id, i4 = ANY(NULL::int[]), i4 = ANY('{}'), i4 <> ALL('{1,NULL}'), i4 < ANY('{1,NULL}'), n = ANY('{0.50,10}'), i4 = ANY(ARRAY[i2, 5]) FROM edges
SELECT id, i4 > ALL (SELECT i2 FROM edges e WHERE e.id < edges.id % 9), i4 IN (SELECT i2 FROM edges e WHERE e.b = edges.b AND e.id < 12) FROM edges
SELECT id, ROW(i2, i4) IS NULL, ROW(i2, i4) IS NOT NULL, (i2, i4) < (1, 3), (i2, i4) IS DISTINCT FROM (0, NULL) FROM edges
SELECT free FROM edges WHERE id < 2 UNION SELECT n FROM edges WHERE n > 0
SELECT free FROM edges INTERSECT SELECT n FROM edges WHERE n > 100
SELECT id FROM products ORDER BY state, id
SELECT max(state) FROM products
SELECT id FROM products WHERE host << '10.0.0.0/30'
SELECT id FROM products ORDER BY host DESC
SELECT id FROM products ORDER BY attrs, id
SELECT id FROM products ORDER BY tags, id
SELECT tags, count(*) FROM products GROUP BY 1
SELECT id, tags = '{red,"big box",NULL}', tags < '{red,z}', sizes[0], sizes[-1:2], sizes[3:1], tags[NULL], tags <@ tags, tags && tags, tags || NULL::text[] FROM products
SELECT '{{1,2},{3,4}}'::int[], '[0:1]={1,2}'::int[]
SELECT (SELECT sum(o.total)) FROM orders o
SELECT c.id, count(o), json_agg(o.id ORDER BY o.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY 1
SELECT c.id, o::text, to_json(o) FROM customers c LEFT JOIN orders o ON o.id = c.id + 1480 WHERE c.id > 15
SELECT id FROM customers ORDER BY tier FETCH FIRST 3 ROWS WITH TIES
SELECT substring('abcd' FROM 'a|ab|abc'), regexp_replace('xabab', 'a*(ab)?', '-', 'g'), substring('<a><b>' FROM '<.+?>'), regexp_replace('abc', '', '-', 'g'), E'a\n' ~ 'a$', 'a.b' SIMILAR TO 'a.b'
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
SELECT regexp_match('abc123', '^(.*?)(\d+)$')
SELECT regexp_split_to_array('abc', ''), regexp_split_to_array(' a b ', '\s*'), 'é1' ~ '^\w\d$', 'a b' ~ '\yb', 'a]' ~ '^[]a]+$', 'a{' ~ 'a{', 'a&' ~ '^[a&&b]+$'
SELECT round(0.5::float8), round(2.5), (-2.5)::int, 2.5::float8::int, 1e-20::float8::numeric, 1e15::float8::text, 0.1::real::float8, -2 ^ 2, 2 ^ -1, - 2147483648
SELECT 1.000000000000000000000000000000000000000001 * n, 1e40 + n, n::numeric(50,20), n::numeric(5,-2), 0.5::numeric(2,2)::text FROM edges
SELECT wide * wide FROM edges
SELECT to_char(0, '9.99'), to_char(0, 'FM9.99'), to_char(-0.001, '9.99'), to_char(0.5, 'FM999'), to_char(12345, '9,999'), to_char(5, 'S099'), to_char(1234.5, 'FM9,999,999.0'), to_char(-5, '$99')
SELECT to_char(5, '999 (99)'), to_char(5, 'RN')
SELECT to_char(ts, 'FMYYYY YYY Y DDD IDDD ID W J SSSS US FF2 A.M. bc RM Mon MONTH dy TMMonth "a\"b" \" HH:MI TZ OF FMHH24th') FROM edges
SELECT to_date('24-1-2', 'YYYY-MM-DD'), to_date('2024/01', 'YYYY-MM-DD'), to_timestamp('01/02/24 12:05 AM', 'MM/DD/YY HH12:MI PM')
SELECT to_date('2024', 'DD')
SELECT to_json(ts), to_json(tz), to_json(d), to_json(f8), to_json(free), to_json(iv), to_json(t), to_json(c), to_jsonb(f4), json_build_object(id, ARRAY[t]) FROM edges
SELECT '{"a":1,"a":2, "b":"\u00e9\n"}'::json->>'a', '{"b":"\u00e9\n"}'::json->>'b', '"x"'::jsonb->0, '"x"'::json->0, '1'::jsonb->>-1, '"x"'::jsonb#>'{0}', '[1,[2]]'::jsonb @> '[2]', '[1]'::jsonb @> '1'
SELECT ' 1 '::json#>'{}'
SELECT concat(b, c, f8), b || t, c || c, c::varchar(2), t::char(3), t::name, c = t, c = t::varchar, coalesce(c, t), greatest(c, 'ab') FROM edges
SELECT lag(i4, i2 % 3) OVER (ORDER BY id), lead(n, NULL) OVER (ORDER BY id), sum(i2) OVER (ORDER BY i4 DESC RANGE 3 PRECEDING) FROM edges WHERE i4 BETWEEN -100 AND 100
SELECT id, count(*) OVER (ORDER BY f8 RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM edges
SELECT id, count(*) OVER (ORDER BY i4 RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY ts RANGE '1 month' PRECEDING) FROM edges
SELECT percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY n), percentile_disc(ARRAY[0.5, NULL]) WITHIN GROUP (ORDER BY t), mode() WITHIN GROUP (ORDER BY i2 DESC) FROM edges
SELECT CASE WHEN id < 0 THEN 1 / (id - id) ELSE 0 END, CASE WHEN ?::int = 0 THEN id ELSE 10 / ? END, coalesce(id, 1 / (id - id)) FROM edges -- 0 | 0
SELECT count(*) FROM (SELECT generate_series(1, 3), random() FROM edges) t
SELECT r = r FROM (SELECT random() AS r FROM edges) t
SELECT (SELECT * FROM (SELECT 1 AS one) t), interval '1' year, interval '1 2' day to hour
SELECT (SELECT * FROM (SELECT 1 AS one) t), 1::int8, 'a'::char(2), CASE WHEN true THEN 1 END, (1)::text::int, ARRAY[1], trim('a'), current_date > '2000-01-01', EXISTS (SELECT)
SELECT * FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.total = (SELECT max(total) FROM orders WHERE customer_id = c.id)
SELECT c.id, t.* FROM customers c LEFT JOIN (SELECT customer_id, 1 AS one, coalesce(discount, 0) AS d FROM orders WHERE id < 1010) t ON t.customer_id = c.id
SELECT c.id, n FROM customers c LEFT JOIN LATERAL unnest(ARRAY[c.tier, c.id]) n ON n > 2
SELECT n.id FROM (SELECT id, nullif(tier, 1) AS tier FROM customers) n JOIN (SELECT 2 AS tier UNION ALL SELECT line FROM items WHERE line = 3 AND order_id < 1004) u USING (tier)
SELECT upper('ßǆﬁ'), lower('İΣ'), initcap('ǆa o''neil 1st'), split_part('a,b', ',', -1), left('😀b', 1), lpad('é', 3, '😀x'), substr('hello', -1, 3), substr('hello', 2, 2147483647)
SELECT date_trunc('century', d), date_trunc('decade', ts), date_trunc('millisecond', tz), date_trunc('week', d::timestamp), date_trunc('year', d::timestamp), date_trunc('quarter', iv) FROM edges
SELECT age(ts, d::timestamp), ts - d::timestamp, age(tz, ts) FROM edges WHERE isfinite(ts) AND isfinite(d) AND isfinite(tz)
SELECT make_interval(1, 2, 3, 4, 5, 6, 7.5), interval '1 month' * 0.3333, justify_days(iv), justify_hours(iv), justify_interval(iv), iv / 7, iv::time FROM edges
SELECT a, b FROM (SELECT a, a AS b FROM pairs) x GROUP BY ROLLUP (a, b)
SELECT count(*) FROM (SELECT random() AS a, random() AS b FROM edges) t WHERE a = b
SELECT count(*) FROM (SELECT DISTINCT random() AS a FROM edges) t
SELECT count(DISTINCT r) FROM (SELECT gen_random_uuid() AS r FROM edges) t
SELECT count(*) FROM (SELECT round(random()::numeric, 1) + 0.0 AS r FROM edges) t WHERE r <> r
SELECT count(*) > 0 FROM edges WHERE (random() * 1e6)::int / 1 IN (SELECT 1) OR id > 0
SELECT id, t || NULL::text = t, length(NULL::text || t) FROM (SELECT id, t, lower(t || NULL) AS u FROM edges) e WHERE u IS NULL OR u = t
SELECT max(lower(t || NULL)), string_agg(left(t, NULL), ','), array_agg(t || NULL), sum(n * NULL) FROM edges
SELECT sum(n) OVER (), avg(free) OVER (PARTITION BY id % 14), min(iv) OVER (ORDER BY id ROWS 0 PRECEDING), string_agg(t, ',') OVER (ORDER BY id ROWS 2 PRECEDING), array_agg(i4) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM edges
SELECT id, sum(coalesce(n, 0)) OVER (ORDER BY id ROWS 0 PRECEDING), stddev(n) OVER (ORDER BY id ROWS 3 PRECEDING), lag(coalesce(n, 0), 1, 7) OVER (ORDER BY id) FROM edges
SELECT id, count(*) OVER (ORDER BY n DESC NULLS LAST RANGE BETWEEN 0.0005 PRECEDING AND 0.4996 FOLLOWING) FROM edges
SELECT id, count(*) OVER (ORDER BY due RANGE BETWEEN '36 hours' PRECEDING AND '1 hour' FOLLOWING), count(*) OVER (ORDER BY shipped_at DESC RANGE BETWEEN '9 days' PRECEDING AND '1 day' PRECEDING) FROM orders
SELECT id, count(*) OVER (ORDER BY shipped_at DESC RANGE '1 month' PRECEDING) FROM orders
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING), sum(id) OVER (ORDER BY b GROUPS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING EXCLUDE GROUP), nth_value(id, 3) OVER (ORDER BY id), ntile(500) OVER (ORDER BY id) FROM edges
SELECT id, lag(id) OVER (ORDER BY id ROWS CURRENT ROW), lead(id) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW), rank() OVER (ORDER BY f8), rank() OVER (ORDER BY 1), row_number() OVER (PARTITION BY 1 ORDER BY id) FROM edges
SELECT row_number() OVER (), id FROM (SELECT id FROM orders ORDER BY total, id) t
SELECT string_agg(id::text, ',') FROM (SELECT id FROM (SELECT id FROM orders ORDER BY total, id) t WHERE id < 1100) u
WITH s AS (SELECT id, status FROM orders ORDER BY total, id) SELECT status, array_agg(id) FROM s GROUP BY 1
SELECT id, (SELECT count(*) + 1 FROM pairs q WHERE q.a = p.b), (SELECT array_agg(id ORDER BY id) FROM pairs q WHERE q.a = p.b), (SELECT coalesce(max(id), -1) FROM pairs q WHERE q.a < p.b) FROM pairs p
SELECT id, (SELECT count(*) FROM pairs q WHERE q.a = p.b HAVING count(*) = 0), EXISTS (SELECT count(*) FROM pairs q WHERE q.a = p.b), (SELECT count(*) FROM pairs q WHERE q.a = p.b GROUP BY q.a) FROM pairs p
SELECT id, (SELECT count(*) FROM (SELECT count(*) AS n FROM pairs q WHERE q.a = p.b) t WHERE n = 0), (SELECT sum(q.a + p.a) FROM pairs q) FROM pairs p
SELECT p.id, s.* FROM pairs p, LATERAL (SELECT count(*) AS n, max(q.id) AS m, 1 AS one FROM pairs q WHERE q.a = p.b) s
SELECT id, (SELECT p.a FROM pairs q WHERE q.id = 1 AND p.b IS NULL), (SELECT f8::text FROM (SELECT e.f8) t) FROM pairs p JOIN edges e USING (id)
SELECT id, (SELECT e.iv::text), (SELECT e.free) FROM edges e
SELECT id, a > ANY (SELECT b FROM pairs q WHERE q.id > p.id), a <> ALL (SELECT b FROM pairs q WHERE q.id > p.id + 3), a = ALL (SELECT b FROM pairs WHERE false) FROM pairs p
SELECT count(*) FROM pairs GROUP BY GROUPING SETS ((), ())
SELECT count(*), a FROM pairs WHERE false GROUP BY ROLLUP (a)
SELECT a + 1, grouping(a), grouping(b, a), count(*) FROM pairs GROUP BY a, ROLLUP (b)
SELECT grouping(a), count(*) FROM pairs GROUP BY a
SELECT a FROM pairs GROUP BY a, a + 1, 'x'::text ORDER BY a + 1
SELECT count(*) FROM pairs WHERE false GROUP BY 1 + 1
SELECT DISTINCT ON (1, a) 1 AS one, a, id FROM pairs ORDER BY 1, a, id
SELECT DISTINCT ON (b, a) a, b, id FROM pairs ORDER BY a, b, id DESC LIMIT 3
SELECT DISTINCT ON (a) a, count(*) OVER (), id FROM pairs ORDER BY a, id
SELECT generate_series(1, a), generate_series(1, 2), id FROM pairs ORDER BY id, 1, 2 LIMIT 9
SELECT a, unnest(array_agg(id)) FROM pairs GROUP BY a
SELECT unnest(NULL::int[]), 1
SELECT * FROM generate_series(5, 1, -2) a, generate_series(1, a) b, generate_series(NULL::int, 3) c
SELECT * FROM generate_series(2147483646, 2147483647)
SELECT count(*), sum(g) FROM generate_series(1, 3000000) g
SELECT * FROM lower('A'), jsonb_each('{"a": 1}') WITH ORDINALITY e, abs(-1) AS x (y)
SELECT id FROM pairs LIMIT (SELECT 2) OFFSET 100
SELECT id FROM pairs ORDER BY id LIMIT 1.5 OFFSET NULL
SELECT NULL UNION SELECT 1 UNION SELECT 2.5
SELECT '1' UNION ALL SELECT 2
SELECT a FROM pairs INTERSECT ALL SELECT b FROM pairs
SELECT name::varchar(3) FROM customers UNION ALL SELECT email FROM customers
SELECT c, count(*) FROM (SELECT c FROM edges UNION ALL SELECT 'ab'::char(4)) t GROUP BY 1
SELECT 1 AS a, 2 AS a ORDER BY 1
SELECT "ID", id FROM (SELECT 1 AS "ID", 2 AS id) t
SELECT 2 AS from, 3 value, 4 name
SELECT ts::time, ts::time - time '01:00', d + time '24:00', time '23:59:59.9'::time(0), date_part('epoch', ts::time), to_char(ts::time, 'HH12:MI'), extract(milliseconds FROM ts::time) FROM edges
SELECT timestamptz '1880-01-01 00:00Z' AT TIME ZONE 'America/New_York', timestamptz '2200-07-01 00:00Z' AT TIME ZONE 'Europe/London', timestamp '2024-07-01' AT TIME ZONE '+05:30', timestamp '2024-07-01' AT TIME ZONE 'utc', timestamp '2024-07-01' AT TIME ZONE 'EST5EDT'
SELECT date '2024-01-01' + 2000000000
SELECT date '2024-01-01' - 5000000 + id FROM edges
SELECT ts - interval '7000 years' FROM edges
SELECT i8::float8, i8::real, i4::real, wide::float8, wide::real, n::real, f4::text, (f8 / 3)::text FROM edges
SELECT photo || '\x00ff', photo = '\x', photo::text, md5(photo), encode(photo, 'base64'), sha256(photo), decode('YQ==', 'base64'), photo < '\x80' FROM products
SELECT ARRAY[c], ARRAY[iv], ARRAY[f8], ARRAY[b], ARRAY[d], ARRAY[free, n], ARRAY[t]::varchar(1)[], ARRAY[i4]::text[], ARRAY[n]::numeric(12,1)[], ARRAY[]::int[] FROM edges
SELECT array_position(ARRAY[1, NULL], NULL), array_position(ARRAY[1.0, 2], 2.00), array_remove(ARRAY[1.0, 2], 1), array_to_string(ARRAY[1, NULL], ',', '*'), ARRAY[1] || 2.5, ARRAY[NULL::int] && ARRAY[NULL::int], '{}'::int[] @> '{}', NULL::int[] @> '{}', array_append(NULL, 1), array_length('{}'::int[], 1)
SELECT array_agg(DISTINCT a ORDER BY a DESC), json_agg(DISTINCT b), string_agg(DISTINCT a::text, ',' ORDER BY a::text DESC), count(DISTINCT a) FILTER (WHERE b > 2) FROM pairs
SELECT min(ARRAY[a, b]), max(ARRAY[a, b]), bit_and(a), bit_or(b), bool_and(a > 9) FROM pairs
SELECT max(c), min(c::varchar), max(t::name), min(d) FILTER (WHERE false) FROM edges
SELECT attrs::text, attrs->>'kg', attrs#>'{dims,-1}', attrs = attrs || '{}', jsonb_typeof(attrs), attrs ?& '{kg,eco}', to_json(attrs), to_jsonb(tags), jsonb_build_object('a', price) FROM products
SELECT 'a' LIKE 'a\'
SELECT t LIKE t, t LIKE '%\\%', t LIKE '_', t LIKE '%_%_', t ILIKE 'É%', t LIKE '', t NOT LIKE '%', c LIKE '%b' FROM edges
SELECT -2147483648, -(2147483648), - - 1, +1, 1e0, .5, 5., 00012, 9223372036854775808, -9223372036854775808, 1 - -1, 2*-3, 0.10 * 0.100
SELECT NOT true IS NULL, 1 + 2 * 3 ^ 2, true = NOT false, 1 IN (1) = true, 'a' || 'b' = 'ab', 2 BETWEEN 1 AND 3 = true, 5 BETWEEN SYMMETRIC 9 AND 1, 1 = 1 IS TRUE, -2::text::int
SELECT (meta->>'n')::int + 1, meta->>'channel' || 'x' = 'webx', 1 + 1 || 'a' FROM orders
SELECT sum(i2), sum(i4), avg(f4) FILTER (WHERE f4 < 200), var_pop(i2), stddev(i4) FROM edges WHERE id = 2
SELECT var_samp(f8), stddev_pop(f8), covar_samp(f8, f8), covar_pop(f8, f8), corr(f8, f8), regr_avgx(f8, f8) FROM edges WHERE id = 3
SELECT trim(E'\t a\u00a0 '), btrim('xxaxx', ''), ltrim('éa', 'é'), right('😀é', 1), strpos('', ''), position('' IN 'a'), length(E'e\u0301'), left(E'e\u0301', 1), right(t || E'e\u0301', 1), substr(t || E'e\u0301', 2, 1), rtrim(t || E'e\u0301', E'\u0301') FROM edges
SELECT width_bucket(n, 10, 0, 5), width_bucket(i4, 0, 10, 3), width_bucket(0.3::float8, 0, 0.9, 9) FROM edges
SELECT width_bucket(f8, 0, 10, 3) FROM edges
SELECT sign(f8), floor(f8), trunc(f8), ceil(-0.3::float8 + 0 * id), abs(f8), sin(1 / f8) FROM edges WHERE f8 <> 0
SELECT sin(f8) FROM edges WHERE f8 = 'Infinity'
SELECT id, count(a) OVER w, sum(a) OVER w, array_agg(a) OVER w, first_value(a) OVER w, last_value(a) OVER w, nth_value(a, 1) OVER w, max(a) OVER w, count(*) FILTER (WHERE a > 0) OVER w FROM pairs WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING)
SELECT id, count(*) OVER w, sum(a) OVER w, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM pairs WINDOW w AS (ORDER BY id RANGE BETWEEN 3 FOLLOWING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
SELECT id, count(*) OVER w, sum(id) OVER w, min(id) OVER w FROM pairs WINDOW w AS (ORDER BY a NULLS FIRST RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING)
SELECT id, count(*) OVER w, sum(id) OVER w FROM pairs WINDOW w AS (ORDER BY a RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
SELECT id, count(*) OVER w, sum(id) OVER w FROM pairs WINDOW w AS (ORDER BY a DESC RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)
SELECT id, count(*) OVER w, sum(id) OVER w FROM pairs WINDOW w AS (ORDER BY a GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING)
SELECT id, count(*) OVER w, sum(id) OVER w FROM pairs WINDOW w AS (PARTITION BY b > 3 ORDER BY a RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE TIES)
SELECT id, sum(a) OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW), count(*) OVER (RANGE CURRENT ROW) FROM pairs
SELECT ntile(0) OVER () FROM pairs
SELECT id, ntile(a) OVER (ORDER BY id) FROM pairs
