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
SELECT c.id, o FROM customers c LEFT JOIN orders o ON o.id = c.id + 1480 WHERE c.id > 15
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
