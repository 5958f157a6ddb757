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
SELECT regexp_match('abc123', '^(.*?)(\d+)$'), regexp_replace('a😀b', 'x*?a[^b]+', '-'), regexp_replace('a😀b', 'a|a[^😀b]', '-')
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
-- On the tables of service.sql. The first are about values that are equal without being the same.
SELECT opened_at + interval '1 month', opened_at + interval '30 days', opened_at + interval '720 hours' FROM tickets
SELECT (opened_at + interval '1 month')::text, (opened_at + interval '30 days')::text FROM tickets
SELECT max(opened_at + interval '1 month'), max(opened_at + interval '30 days'), min(opened_at + interval '1 year'), min(opened_at + interval '360 days') FROM tickets
SELECT id FROM tickets WHERE opened_at + interval '1 month' > '2024-02-10 06:00' AND opened_at + interval '30 days' < '2024-02-10 23:00'
SELECT id FROM tickets WHERE opened_at + interval '1 month' <> opened_at + interval '30 days'
SELECT opened_at + ?::interval, opened_at + ?::interval FROM tickets -- 1 month | 30 days
SELECT CASE WHEN id % 2 = 0 THEN interval '1 month' ELSE interval '30 days' END, coalesce(spent, '24:00'), coalesce(spent, '1 day') FROM tickets
SELECT lag(opened_at + interval '1 month') OVER w, lag(opened_at + interval '30 days') OVER w FROM tickets WINDOW w AS (ORDER BY id)
SELECT value * 0::float8, value * '-0'::float8 FROM readings WHERE sensor = 'boiler'
SELECT x FROM (VALUES (interval '1 month'), (interval '30 days')) v(x)
SELECT opened_at + interval '1 month' FROM tickets UNION ALL SELECT opened_at + interval '30 days' FROM tickets
SELECT (SELECT max(opened_at + interval '1 month') FROM tickets), (SELECT max(opened_at + interval '30 days') FROM tickets)
SELECT date_trunc('month', opened_at) + interval '1 month' a, date_trunc('month', opened_at) + interval '30 days' b, count(*) FROM tickets GROUP BY 1, 2
SELECT array_agg(spent ORDER BY id), array_agg(spent ORDER BY spent, id), (array_agg(spent * 1 ORDER BY id DESC))[1] FROM tickets
SELECT array_agg(value ORDER BY value, at), array_agg(value ORDER BY at) FROM readings WHERE sensor = 'broken'
SELECT value FROM readings WHERE sensor = 'broken' ORDER BY value, at
SELECT value * 0 FROM readings WHERE sensor = 'boiler' ORDER BY 1, at LIMIT 30
SELECT DISTINCT value FROM readings WHERE sensor = 'broken'
SELECT value, count(*) FROM readings WHERE sensor = 'broken' GROUP BY 1
SELECT min(value), max(value), sum(value), avg(value), sum(DISTINCT value), percentile_disc(0.5) WITHIN GROUP (ORDER BY value) FROM readings WHERE sensor = 'broken' AND value = 0
SELECT a.value, b.z FROM readings a JOIN (SELECT 0::float8 z) b ON a.value = b.z WHERE sensor = 'broken'
SELECT DISTINCT ON (id % 7) id % 7, spent * 1, spent FROM tickets ORDER BY id % 7, id
SELECT DISTINCT ON (sensor) sensor, value * 0, ARRAY[value * 0] FROM readings WHERE value < 0 AND value > -100 ORDER BY sensor, at
SELECT first_value(spent * 1) OVER (PARTITION BY id % 7 ORDER BY id), max(spent) OVER (PARTITION BY id % 7) FROM tickets
SELECT min(ARRAY[spent]), max(ARRAY[spent]), mode() WITHIN GROUP (ORDER BY spent) FROM tickets WHERE id % 7 IN (3, 5)
SELECT t.id, l.* FROM (SELECT id, spent * 1 s FROM tickets) t LEFT JOIN LATERAL (SELECT t.s::text, count(*) FROM pairs) l ON true
SELECT (SELECT (SELECT s::text FROM pairs LIMIT 1)) FROM (SELECT sum(spent) s FROM tickets GROUP BY id) t
SELECT (SELECT sum(spent)::text FROM pairs LIMIT 1) FROM tickets GROUP BY id
WITH t AS (SELECT id, spent * 1 s FROM tickets) SELECT (SELECT max(u.id || t.s::text) FROM t u) FROM t
SELECT g FROM (SELECT spent * 1 s FROM tickets) t, generate_series(timestamp '2024-01-31', '2024-02-01', abs(extract(epoch FROM s)) * interval '1 s') g
SELECT u FROM (SELECT ARRAY[spent] s FROM tickets) t, unnest(s) u
SELECT opened_at + s FROM tickets, (SELECT spent * 1 s FROM tickets WHERE id < 8) x
SELECT s, (SELECT s::text) FROM (SELECT spent * 1 s FROM tickets WHERE id % 7 = 1) x GROUP BY s
SELECT ARRAY[1, NULL] = ARRAY[1, NULL], ARRAY[id, parent_id] < ARRAY[id, 3], ARRAY[parent_id] IN (ARRAY[NULL::int], ARRAY[1]), ARRAY[parent_id] = ANY (SELECT ARRAY[parent_id] FROM tickets) FROM tickets
SELECT labels FROM tickets ORDER BY labels DESC, id
SELECT a.id, b.id FROM tickets a JOIN tickets b ON a.labels = b.labels
SELECT ROW(parent_id, subject) r FROM tickets ORDER BY r DESC, id
SELECT count(t), count(t.*), count((parent_id, NULL)), count(DISTINCT (parent_id, NULL::int)) FROM accounts a LEFT JOIN tickets t ON t.account_id = a.id
SELECT t IS NULL, t IS NOT NULL, (parent_id, subject) IS NULL, ROW(ROW(NULL)) IS NULL FROM accounts a LEFT JOIN (SELECT id, account_id, parent_id, subject FROM tickets) t ON t.account_id = a.id
SELECT id FROM accounts ORDER BY id DESC LIMIT 7
SELECT id FROM accounts WHERE id > '80000000-0000-0000-0000-000000000000'
SELECT lower('İ'), lower("Company Name"), "Company Name" ILIKE 'i%', upper('ß'), lower('ΣΑΣ'), 'ǅ' ~* 'ǆ', initcap('ǆa 1st o''neil_x') FROM accounts
SELECT left("Company Name", 3), right("Company Name", 1), substr("Company Name" || E'e\u0301', 3, 2), strpos("Company Name", '😀'), length(E'e\u0301' || "Company Name"), "Company Name" LIKE '_ _', rtrim("Company Name", '😀 ') FROM accounts
SELECT seats::float4 / 3, seats::float4 * 1.1, seats::float4 + 1, seats::float4 = 0.1, round(seats / 2.0::float8), (seats / 2.0)::int, (seats / 2.0::float8)::int, seats % -3, -seats / 2, seats ^ 2 FROM accounts
SELECT epoch_ms::float4, (epoch_ms * 10000)::float8, amount::float8, amount::real, (amount * amount)::float8, duration_ms::numeric(8,1), (duration_ms / 3)::numeric, (duration_ms / 3)::real::numeric FROM events
SELECT sum(amount) FILTER (WHERE false), avg(user_id) FILTER (WHERE id < 0), bool_and(NULL::bool), string_agg(url, '') FILTER (WHERE false), json_agg(id) FILTER (WHERE false), stddev(duration_ms) FILTER (WHERE id = 1), var_pop(duration_ms) FILTER (WHERE id = 1), corr(id, id) FILTER (WHERE id = 1), regr_r2(1, id), regr_count(id, duration_ms) FROM events
SELECT sum(value) OVER (ORDER BY at ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING), stddev(level) OVER (ORDER BY at ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW), avg(level) OVER (ORDER BY at ROWS CURRENT ROW) FROM readings WHERE sensor = 'boiler'
SELECT lag(seats, -1) OVER w, lead(seats, 0, 9) OVER w, lag(seats, NULL) OVER w, lag(mrr, 1, 0) OVER w, lag(discount, 2, 0.5) OVER w, nth_value(plan, 2) OVER w, lag(seats, seats % 3, "order") OVER w FROM accounts WINDOW w AS (ORDER BY "order")
SELECT count(*) OVER (ORDER BY value RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), value FROM readings WHERE sensor = 'broken'
SELECT count(*) OVER (ORDER BY churned_on RANGE interval '36 hours' PRECEDING), count(*) OVER (ORDER BY discount DESC RANGE BETWEEN 1.255 PRECEDING AND 2.5 FOLLOWING), id FROM accounts
SELECT id FROM accounts WHERE seats NOT IN (SELECT parent_id FROM tickets) OR seats > ALL (SELECT parent_id FROM tickets WHERE false) AND seats < 3
SELECT id, seats > ALL (SELECT parent_id FROM tickets t WHERE t.account_id = a.id), seats IN (SELECT parent_id FROM tickets t WHERE t.account_id = a.id), (SELECT count(*) FROM tickets t WHERE t.account_id = a.id HAVING count(*) < 3), EXISTS (SELECT sum(1) FROM tickets t WHERE t.account_id = a.id) FROM accounts a
SELECT a.id, l.* FROM accounts a LEFT JOIN LATERAL (SELECT count(*) + 1 n, coalesce(max(id), 0) m, 'x' k FROM tickets t WHERE t.account_id = a.id GROUP BY GROUPING SETS ((), (severity))) l ON true
SELECT id, (SELECT count(*) FROM tickets t WHERE t.account_id = a.id GROUP BY ROLLUP (t.account_id) ORDER BY 1 LIMIT 1), (SELECT regr_count(id, id) + count(DISTINCT id) FROM tickets t WHERE t.account_id = a.id) FROM accounts a
SELECT count(*), plan FROM accounts WHERE false GROUP BY ROLLUP (plan)
SELECT count(*) FROM accounts WHERE false GROUP BY GROUPING SETS ((), ())
SELECT count(*) FROM accounts WHERE false GROUP BY 'a'::text
SELECT generate_series(1, seats % 3), unnest(former_plans), "order" FROM accounts
SELECT generate_series(1, generate_series(1, 3)), unnest(ARRAY[1, 2])
SELECT unnest(ARRAY[id, id]) + generate_series(1, 3) FROM pairs
SELECT id, unnest(string_to_array(unnest(ARRAY['a,b', 'c']), ',')), generate_series(1, 2) FROM pairs
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) WITH ORDINALITY
SELECT nextval FROM (SELECT 1 AS nextval) t, LATERAL (SELECT 1 WHERE nextval = 2) u
SELECT 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa, 2 "éééééééééééééééééééééééééééééééééééééééé", 3 AS ÉCOLE
SELECT at::timestamptz(0), at::time(1), date(at), at::date + 1, at::date - interval '1 month', at::timestamp - at::date, at > at::date, at::date IN ('2024-03-10', at) FROM events
SELECT '2024-03-10 02:30 America/New_York'::timestamptz, '2024-11-03 01:30'::timestamptz, '1/2/2024'::date, '2024-01-01 24:00'::timestamp, '23:59:60'::time, '2024-01-01T10:00:00+05'::timestamp, 'epoch'::date, '2024-01-01 10:00 IST'::timestamptz
SELECT at AT TIME ZONE 'EST5EDT', at AT TIME ZONE 'CET', at AT TIME ZONE 'Etc/GMT+5', at AT TIME ZONE 'utc-3', at AT TIME ZONE 'america/new_york', at AT TIME ZONE 'Europe/Dublin', at AT TIME ZONE 'Africa/Casablanca', at AT TIME ZONE '05:30' FROM events
SELECT at AT TIME ZONE 'MSK', at AT TIME ZONE 'SGT' FROM events
SELECT booked, booked @> at, days * days FROM tickets, events WHERE events.id < 3
SELECT int4range(1, id, '(]'), numrange(1.0, id), daterange(NULL, opened_at::date, '[]'), '[1,2]'::int8range, ' (2024-01-01,infinity] '::daterange, '["2024-01-01 10:00",)'::tstzrange, int4range(id, id), tsrange(opened_at, closed_at) @> tsrange(opened_at, opened_at, '[]'), lower_inf(days), days = '[2024-01-01,2024-01-02]' FROM tickets
SELECT '::1'::inet, '::1.2.3.4'::inet, '1:0:2:0:0:3:0:0'::inet, '1:2:3:4:5:6:0:8/64'::inet, '::'::inet, '10.0.0.0/8'::cidr, network(ip), ip::cidr, ip && '10.0.0.0/8'::cidr, '::ffff:0:1'::inet, '::0.0.1.0'::inet FROM events
SELECT j FROM (VALUES ('[]'::jsonb), ('null'), ('"a"'), ('"a\u0001"'), ('""'), ('1.0'), ('-2'), ('1.5'), ('true'), ('false'), ('[[]]'), ('[null]'), ('[1]'), ('[1,0]'), ('{}'), ('{"b":1,"aa":1}'), ('{"c":1,"d":0}'), ('{"a":[]}'), ('{"a":0}')) v(j) ORDER BY 1
SELECT jsonb_pretty('[[],{},{"a":[]}]'), jsonb_pretty('{}'), jsonb_set('[]', '{0}', '1'), jsonb_set('[1]', '{-5}', '2'), jsonb_set('{"a":1}', '{a,b}', '2'), '[1,2]'::jsonb - -1, '[1]'::jsonb - 5, '{"a":1}'::jsonb || '[]', '["a",1,"1"]'::jsonb - '1', '1'::jsonb || '2', json_strip_nulls('{"a" : "\u00e9", "a": null, "b": [null, 1.0e2]}')
SELECT * FROM json_to_record('{"a": "x", "b": {"c":  1}, "d": null, "e": "s", "f": true}') AS r(a text, b text, d json, e json, f text, g bool)
SELECT stddev(value), variance(value), corr(value, level), regr_intercept(value, level), regr_r2(value, level), covar_samp(level, value) FROM readings WHERE sensor = 'boiler' AND at < '2024-10-26 22:25'
SELECT width_bucket(seats, ARRAY[5, 1, 10]), width_bucket(seats, '{}'::int[]) FROM accounts
SELECT width_bucket(seats, ARRAY[1, NULL, 10]) FROM accounts
SELECT avg(value) FROM readings WHERE value > 1e300 AND value < 'Infinity' AND at < '2024-10-27' OR value = 4
SELECT concat(ok, 1.50, NULL, at::date, ARRAY[1]), concat_ws(NULL, 1), ok::text || 1, format('%s %2$s', ok, amount), quote_ident('between'), quote_ident('time'), to_hex(-1) FROM events
SELECT cost::numeric, -cost::numeric, booked::varchar(12), flags::text, mac::text, place::text, shift::text FROM tickets
SELECT settings::text::json -> 'limits', settings -> 1, settings ->> -1, (settings -> 'limits' -> 'gb')::numeric, (settings -> 'limits' -> 'gb')::int, settings @> '"x"', settings = '{}' FROM accounts
SELECT x FROM (SELECT at x FROM events ORDER BY at DESC OFFSET 0) t LIMIT 3
SELECT string_agg(name, ',') FROM (SELECT name FROM events ORDER BY at) t
SELECT row_number() OVER (), id FROM (SELECT id FROM events ORDER BY at) t
SELECT user_id, array_agg(id) FROM (SELECT * FROM events ORDER BY user_id, at) t GROUP BY 1
SELECT sum(duration_ms / 7), stddev(duration_ms / 7) FROM (SELECT * FROM events ORDER BY at) t
SELECT opened_at + ?::interval, opened_at + interval '30 days', opened_at + (ARRAY[interval '1 month'])[1], opened_at - interval '1 day', opened_at - interval '24 hours' FROM tickets -- 1 month
SELECT opened_at + make_interval(months => 1), opened_at + make_interval(days => 30), opened_at + power(1, 2) * interval '1 month' FROM tickets
SELECT id, count(*) OVER (ORDER BY opened_at RANGE '48 hours' PRECEDING), count(*) OVER (ORDER BY opened_at RANGE '2 days' PRECEDING) FROM tickets
SELECT a.id, b.id FROM tickets a LEFT JOIN tickets b ON b.opened_at > a.opened_at + interval '30 days' AND b.opened_at <= a.opened_at + interval '1 month'
SELECT id FROM tickets t WHERE opened_at + interval '30 days' < (SELECT min(opened_at + interval '1 month') FROM tickets u WHERE u.id = t.id)
SELECT opened_at + x FROM tickets, (SELECT interval '1 month' x UNION ALL SELECT interval '30 days') v
SELECT value, row_number() OVER (PARTITION BY value ORDER BY at), at FROM readings WHERE sensor = 'broken'
SELECT ARRAY[value], ROW(value, 1) FROM readings WHERE sensor = 'broken' ORDER BY 1, 2, at
SELECT t ~* 'i', t ~* 'σ', t ~* '[h-k]', t ~* '[^a-z]', t ~* '[[:upper:]]', t ~* '(.)\1', t ~ '[a\-z]', t ~ '[]-a]', t ~ '[\w-]', t ~ '[--/]', t ~* '[\É]' FROM unnest(ARRAY['ı', 'İ', 'ς', 'Σ', 'K', 'aA', '-', '^', 'é']) t
SELECT to_char(v, p) FROM unnest(ARRAY[-12.5, 0.25, 0, 123456, -0.001, -123456]) v, unnest(ARRAY['999.99MI', 'FM999.99MI', '999.99PR', 'FM999.99pr', '999.9S', 'FM0999S', '999MI', '9,999PR" x"', '"No. "990', '%9']) p
SELECT to_number(t, '9,999.99'), to_number(t, 'FM0G000D000') FROM unnest(ARRAY['1,200.50', '-1,200.5', '12', '-12.25', '1234', '007', '0.5', '123.45']) t
SELECT to_number('1,234.56', 'FM9,999.99')
SELECT to_number('1,000,000', 'FM9G999G999')
SELECT to_char(0, 'FM0,S')
SELECT to_number('12.5', '99.9'), to_number('-123', 'S999'), to_number('42', '99%'), to_number('1234567', '9,999,999'), to_number('-1', '9')
SELECT to_char(-spent, 'DD HH24:MI:SS FMMI'), to_char(spent - interval '14 days 3 s', 'FMDD HH24 SS') FROM tickets
SELECT to_timestamp('2024-03-10 02:30-00:30', 'YYYY-MM-DD HH24:MITZH:TZM'), to_timestamp('2024-03-10 -0330', 'YYYY-MM-DD TZHTZM'), to_date('2024-03-10 +14', 'YYYY-MM-DD TZH')
SELECT count(*) FROM events e TABLESAMPLE SYSTEM (0) RIGHT JOIN tickets TABLESAMPLE BERNOULLI (100) ON e.id = tickets.id
SELECT count(*) BETWEEN 200 AND 400 FROM events TABLESAMPLE BERNOULLI (50)
SELECT count(*) FROM events TABLESAMPLE SYSTEM (101)
SELECT flags || '1' FROM tickets
SELECT ip::name, ok::name, ip::varchar, concat(ip), ip || '' FROM events
SELECT to_char(12345.67::real, '99999.99')
SELECT to_char(level, '990.99') FROM readings WHERE sensor = 'boiler'
SELECT n / 100, n / 1000.0, n / -8, n / 0.5, n / 10000, n / 0.0001, n / 1, n / 2.5000, i2 / 100.0, i4 / 1000.0, i4 / 0.002, i8 / 10.0, wide / 10, n / 10 / 10, coalesce(n, 0) / 4 FROM edges
SELECT v / 100, v / 5000, v / 0.02, v / 200000, v::numeric(9,0) / 16, (v / 1000000000)::numeric(8,8) / 2 FROM (SELECT (m * 10::numeric ^ e)::numeric(14,6) v FROM unnest(ARRAY[0, 1, 16, 17, 20, 21, 100, 100.9, 101, -200, 201, 5000, 5001, 9999]) m, generate_series(-6, 4) e) t
SELECT b, sum(n / 100), avg(i2 / 10.0), max(n / 8), sum(n * (1 - i2 / 1000.0)), round(sum(n / 4), 2), count(DISTINCT n / 2), array_agg(n / 2 ORDER BY id), stddev(n / 5) FROM edges GROUP BY 1
SELECT n / 100, count(*), (n / 100)::float8, (n / 100)::text, n / 100 > 0.01, scale(n / 100), -(n / 100), (n / 100)::int, n / 100 / 3 FROM edges GROUP BY 1 ORDER BY 1
SELECT id FROM accounts WHERE seats + 0 <> 0 AND discount / seats > 2
SELECT regexp_match('aaa', '(a+)+')
SELECT regexp_match('aab', '(\w*)*')
SELECT regexp_match(',b.abbb,', '(?:(b))*$')
SELECT regexp_match('ab', 'a?(?:ab)?(b?)')
SELECT DISTINCT ON (id) id, generate_series(9, 1, -1) FROM customers ORDER BY id
SELECT count(*) = count(x) FROM orders o, generate_series(1, (random() * 9)::int + 0 * o.id) WITH ORDINALITY g (x, n)
SELECT extract(epoch FROM id * interval '300000 years') FROM pairs
SELECT extract(epoch FROM (id::text::int * 1.0::float8 + length(id::text)) * interval '150000 years') FROM pairs
SELECT (interval '1 microsecond' * (-9223372036854775807 - id))::time FROM pairs WHERE id = 1
SELECT 'q' ~ '()*\1', 'aa' ~ '^(a*)+\1$'
SELECT timestamptz '2024-07-01 12:00Z' AT TIME ZONE 'CET-1CEST'
SELECT xmlelement(NAME a)
SELECT * FROM xmltable('/a' PASSING '<a/>' COLUMNS x int)
SELECT COLLATION FOR (name) FROM customers
SELECT treat(1 AS int)
SELECT U&'d!0061t' UESCAPE '!'
SELECT * FROM json_to_record('{"a": "x"}') AS t(a text COLLATE "C")
SELECT (ARRAY[id])[1][1] FROM pairs
SELECT id FROM pairs x WHERE EXISTS (WITH w AS (SELECT (SELECT count(*)::int FROM pairs q WHERE q.b <> min(y.a)) AS id, y.a + 7 AS a, x.a AS b FROM pairs y GROUP BY 2) SELECT * FROM (WITH RECURSIVE r(id, a, b) AS (SELECT 0, a, b FROM pairs UNION ALL SELECT r.id + 1, w.a, w.b FROM r LEFT JOIN w ON r.a + 1 = w.b AND w.id = 0 WHERE r.id < 2) SELECT * FROM r WHERE b IS NOT NULL) s)
SELECT id, (WITH RECURSIVE w AS (SELECT (SELECT count(*)::int FROM pairs q WHERE q.b <> y.a) AS n, x.a FROM pairs y), r(i, n) AS (SELECT 0, 0 UNION ALL SELECT i + 1, w.n FROM r JOIN w ON w.a > i WHERE i < 2) SELECT sum(n) FROM r) FROM pairs x
SELECT array_length('{{1, 2}}'::text::int[], 2)
SELECT array_upper(('{{1, ' || id || '}}')::int[], 2) FROM pairs
SELECT s FROM generate_subscripts(' { {1} } '::text::text[], 2) WITH ORDINALITY s
SELECT array_lower(('{{1, ' || id || '}}')::int[], 2) FROM pairs
SELECT array_length(('{{1, ' || id || '}}')::int[], id + 1) FROM pairs
SELECT 'b' ~ '(a)?b\1?'
SELECT 'a' ~ '(a)(b)?\2*'
SELECT 'b' ~ '(a)|b\1{0,2}'
SELECT 'b' ~ '(?:b|(a))\1?'
SELECT 'ba' ~ '^(a?b)(\1?){2}.+$'
SELECT 'b' ~ '^(b)(?:a{0}|\1){2,3}$'
SELECT 'b' ~ '^(a*)((\1)){2}b$'
SELECT 'bbb' ~ '^(b|(b*))\2{2}(\1+a){0}$'
SELECT '' ~ '^(b{0})(\1)*\2$'
SELECT id, (WITH RECURSIVE c(n) AS (SELECT o.id % 9 UNION (WITH w AS (SELECT n FROM c) SELECT n * 5 % 23 FROM w UNION ALL SELECT n FROM w)) SELECT string_agg(n::text, '/') FROM c) FROM orders o ORDER BY 1
