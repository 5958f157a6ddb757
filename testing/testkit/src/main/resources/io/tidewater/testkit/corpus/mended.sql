-- Forms that once got a wrong answer, or an error that blamed the query. Each must be answered as PostgreSQL answers it.

-- A join on a constant and an array, beside null arrays
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id::text] END AS stops FROM pairs) SELECT count(*) FROM r a JOIN (SELECT id, 7 AS lane, stops FROM r) b ON a.lane = b.lane AND a.stops = b.stops
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id] END AS stops FROM pairs) SELECT count(*), count(b.id) FROM r a LEFT JOIN (SELECT id, 7 AS lane, stops FROM r) b USING (lane, stops)
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id] END AS stops FROM pairs) SELECT count(*) FROM r WHERE (lane, stops) IN (SELECT 7, stops FROM r)
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id] END AS stops FROM pairs) SELECT 7, stops FROM r INTERSECT ALL SELECT lane, stops FROM r
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id] END AS stops FROM pairs) SELECT lane, stops FROM r EXCEPT SELECT 7, stops FROM r
WITH r AS (SELECT id, 7 + id * 0 AS lane, CASE WHEN id > 2 THEN ARRAY[id] END AS stops FROM pairs) SELECT count(*) FROM r a, (SELECT 7 AS lane, stops FROM r) b WHERE a.lane = b.lane AND a.stops IN (b.stops, b.stops)

-- The order of a series, and of VALUES
SELECT n FROM generate_series(1001, 1099) n WHERE NOT EXISTS (SELECT FROM orders WHERE id = n AND id % 7 <> 3) LIMIT 1
SELECT array_agg(t.id) FROM generate_series(9, 1, -1) n, LATERAL (SELECT id FROM pairs WHERE id = n LIMIT 1) t
SELECT array_agg(t.id) FROM generate_series(9, 1, ?::int) n, LATERAL (SELECT id FROM pairs WHERE id = n LIMIT 1) t -- -2
SELECT json_agg(c.total) FROM generate_series(0, 9::int8) n, LATERAL (SELECT count(*) AS total FROM orders WHERE customer_id = n) c
SELECT n, row_number() OVER () FROM generate_series(1, 9) n LEFT JOIN LATERAL (SELECT a FROM pairs WHERE id = n LIMIT 1) t ON true ORDER BY n
SELECT n, t.id FROM generate_series(1, 9) n LEFT JOIN LATERAL (SELECT id FROM orders WHERE customer_id = n ORDER BY id LIMIT 1) t ON true LIMIT 2
WITH s AS (SELECT n FROM generate_series(1, 9) n) SELECT string_agg((SELECT count(*) FROM orders WHERE customer_id = n)::text, ',') FROM s
SELECT n FROM generate_series(1, 99) n WHERE (SELECT count(*) FROM orders WHERE customer_id = n) > 0 OFFSET 3 LIMIT 2
SELECT array_agg(t.id) FROM (VALUES (9), (2), (7), (1), (4), (8)) v(n), LATERAL (SELECT id FROM pairs WHERE id = n LIMIT 1) t
SELECT n, (SELECT count(*) FROM orders WHERE customer_id = n) FROM (VALUES (9), (2), (7), (1), (4), (8)) v(n) LIMIT 2

-- An aggregate whose value is not needed
SELECT (ROW(count(*), 2)).f2 FROM pairs
SELECT 1 FROM pairs ORDER BY (ROW(max(a), 2)).f2
SELECT 1 FROM pairs WINDOW w AS (ORDER BY count(*))
SELECT pg_typeof(sum(total))::text FROM orders
SELECT enum_range(max(state)) FROM products
SELECT pg_typeof('a')::text, pg_typeof(NULL)::text

-- An aggregate of an outer query
SELECT (SELECT max((SELECT t.a FROM pairs t WHERE t.id = o.id))) FROM pairs o
SELECT (SELECT sum(o.total)) FROM orders o
SELECT customer_id FROM orders o GROUP BY customer_id HAVING EXISTS (SELECT FROM items i WHERE i.order_id = max(o.id)) ORDER BY 1
SELECT customer_id, (SELECT status FROM orders WHERE id = max(o.id)) FROM orders o GROUP BY 1
SELECT a, (SELECT count(*) + min(o.b) FROM pairs p WHERE p.id > (SELECT count(o.id))), rank() OVER (ORDER BY (SELECT sum(o.id))) FROM pairs o GROUP BY a
SELECT (SELECT count(*) FILTER (WHERE o.a > 2) FROM pairs p WHERE p.id = 1) FROM pairs o
SELECT (SELECT array_agg(o.id)) FROM (SELECT id FROM pairs ORDER BY id DESC) o
SELECT (SELECT percentile_cont(o.id / 10.0) WITHIN GROUP (ORDER BY 1)) FROM pairs o
SELECT a, (SELECT count(o.b)) FROM pairs o GROUP BY ROLLUP (a)
SELECT sizes, (SELECT count(*) FROM products p WHERE p.sizes = o.sizes) FROM products o GROUP BY sizes

-- Keys of grouping sets that translate alike, or one within another
SELECT due IS NOT NULL, count(*) FROM orders GROUP BY ROLLUP (due IS NULL, due)
SELECT nullif(a, 1), count(*) FROM pairs GROUP BY GROUPING SETS (a, a = 1)
SELECT code, code::text, count(*) FROM products GROUP BY ROLLUP (1, 2)
SELECT count(a), count(b) FROM (SELECT total AS a, total::numeric AS b FROM orders GROUP BY GROUPING SETS (1, 2)) t
SELECT status::text, status, grouping(status::text, status), count(status::text) FROM orders GROUP BY CUBE (status, status::text)
SELECT a IN (1, b), a IS DISTINCT FROM NULL, count(*) FROM pairs GROUP BY GROUPING SETS ((a, b), a IS NULL)
SELECT date_trunc('month', placed_at), placed_at::date, extract(year FROM placed_at), count(*) FROM orders GROUP BY GROUPING SETS (placed_at, placed_at::timestamp, 1)
SELECT coalesce(discount, 0) AS d, coalesce(discount, 0) + 1, sum(coalesce(discount, 0)) FROM orders WHERE id < 1100 GROUP BY ROLLUP (d) HAVING coalesce(discount, 0) IS DISTINCT FROM 0.1 ORDER BY coalesce(discount, 0), 3
SELECT lower(p.category) || '!', grouping(lower(category)), count(*) FROM products p GROUP BY ROLLUP (lower(category))
SELECT a::int, a, count(*) FROM pairs GROUP BY ROLLUP (a::int)
SELECT a + 0, (a + 0)::int * 2, rank() OVER (ORDER BY a + 0) FROM pairs GROUP BY ROLLUP ((a + 0)::int)
SELECT id, a, b, count(*) FROM pairs GROUP BY id, ROLLUP (b)
SELECT date(shipped_at), count(*) FROM orders GROUP BY ROLLUP (shipped_at::date)
SELECT unnest(tags), count(*) FROM products GROUP BY ROLLUP (1)
SELECT (SELECT count(*) FROM items WHERE order_id = o.id) AS n, count(*) FROM orders o GROUP BY ROLLUP (n)

-- Types that a literal takes
SELECT id, (cutoff, interval '1 hour') OVERLAPS (time '11:00', time '12:00'), (time '11:00', time '12:00') OVERLAPS (cutoff, interval '1 hour') FROM products
SELECT id, (placed_at, interval '9 days') OVERLAPS (timestamptz '2024-03-01', timestamptz '2024-04-01') FROM orders
SELECT greatest(NULL, state, 'live'), least(NULL, lead_time, '30 days'), greatest(NULL, code, 'b'), greatest(NULL, host, '9.0.0.1') FROM products
SELECT count(*) FROM customers WHERE region = N'north '
SELECT N'a ' = 'a', n'b'
SELECT count(*) FROM pairs WHERE rpad('n', 62 + id, 'n')::name = 'nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn'
SELECT nullif(region::name, 'north') FROM customers
SELECT cidr '10.0.0.0/8' = '10.1.2.3/8', network(host) < '10.1.2.3/8', nullif(network(host), '10.1.2.3/8') FROM products

-- USING and whole rows
SELECT a FROM pairs JOIN (SELECT 2.00::numeric AS a) s USING (a)
SELECT price FROM (SELECT 2::numeric(5, 1) AS price) i NATURAL JOIN (SELECT 2.000::numeric AS price) s
SELECT a FROM pairs LEFT JOIN (SELECT 2.00::numeric AS a) s USING (a)
SELECT to_json(t), to_json(t.*), (t).number, (t).* FROM pairs t(number)
SELECT to_json(t) FROM pairs t(number) TABLESAMPLE bernoulli (100)
SELECT to_json(t) FROM (TABLE pairs) t(number)
SELECT id FROM pairs WHERE (a, id) = (SELECT a, id FROM pairs WHERE id = 3)
SELECT id, (a, b) < (SELECT 3, 4), (a, b) <> (SELECT 3, 4 WHERE false) FROM pairs
SELECT ROW(1, 2) = ANY (ARRAY[ROW(1, 2)]), ROW(a, b) = ANY (ARRAY[ROW(b, a), ROW(NULL::int, 3)]), ROW(a, b) < ALL (ARRAY[ROW(b, a)]) FROM pairs
SELECT p.id, q.id, p = q, p IS DISTINCT FROM q, p < q, p = ROW(q.id, q.b, q.a) FROM pairs p LEFT JOIN pairs q ON p.a >= q.id
WITH RECURSIVE w(a, b, seen, path) AS (SELECT a, b, false, ARRAY[ROW(id, a)] FROM pairs UNION ALL SELECT p.a, p.b, ROW(p.id, p.a) = ANY (path), path || ROW(p.id, p.a) FROM pairs p, w WHERE p.id = w.b AND NOT seen) SELECT * FROM w

-- Floats over windows are added in the window's order
SELECT min(id) FROM (SELECT id, sum(0.1::float8) OVER (ORDER BY id) AS total FROM generate_series(1, 5000) id) t WHERE total >= 10
SELECT sum((id * 0 + 0.1)::real) OVER (ORDER BY id) FROM generate_series(1, 5000) id ORDER BY id DESC LIMIT 1
SELECT id, sum(weight / 7) OVER w, avg(weight / 7) OVER w, stddev(weight) OVER w, corr(weight, id) OVER w, count(*) OVER w FROM orders WINDOW w AS (PARTITION BY status ORDER BY id)
SELECT id, sum(weight::real) FILTER (WHERE total > 100) OVER (ORDER BY id DESC ROWS UNBOUNDED PRECEDING), sum(weight / 3) OVER (PARTITION BY customer_id, status ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM orders
SELECT id, avg(weight / 7) OVER (ORDER BY id RANGE BETWEEN 70 PRECEDING AND 2 PRECEDING), sum(weight / 7) OVER (ORDER BY id GROUPS BETWEEN 3 FOLLOWING AND 40 FOLLOWING) FROM orders
SELECT id, sum(weight / 7) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM orders
SELECT customer_id, sum(sum(weight / 7 ORDER BY id)) OVER (ORDER BY customer_id), (SELECT count(*) FROM customers c WHERE c.id = o.customer_id) FROM orders o GROUP BY 1
SELECT id, sum(weight / 7) OVER (ORDER BY id DESC) FROM orders LIMIT 3
SELECT id, sum(weight / 7) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT * FROM orders ORDER BY total, id) o
SELECT c.id, t.* FROM customers c, LATERAL (SELECT id, sum(weight / 7) OVER (ORDER BY id) FROM orders WHERE customer_id = c.id) t
SELECT DISTINCT id / 5, sum(0.1::real) OVER (PARTITION BY id / 1000) FROM generate_series(1, 5000) id
SELECT id, sum(f4) OVER (PARTITION BY id % 7 ORDER BY id), var_pop(f8) OVER (PARTITION BY id % 5 ORDER BY id) FROM edges WHERE NOT abs(f8) BETWEEN 1e100 AND 1.7976931348623157e308 AND NOT abs(f4) BETWEEN 1e30 AND 1e39

-- The spread of many close floats, and of those that come in a known order
SELECT round(stddev(1.7e9::float8 + n * 0.001::float8)::numeric, 5), round(corr(1.7e9::float8 + n * 0.001::float8, n % 900)::numeric, 4) FROM (SELECT o.id * 9 + p.id AS n FROM orders o, pairs p) s
SELECT DISTINCT round(stddev(1.7e9::float8 + id * 0.001::float8) OVER ()::numeric, 5) FROM generate_series(1, 5000) id
SELECT round(regr_slope(n * 3 + n % 7, 1.7e9::float8 + n)::numeric, 5), round(var_pop(n * 0 + 0.1::float8)::numeric, 20), variance(CASE WHEN n % 99 = 9 THEN 'inf'::float8 ELSE n END) FROM (SELECT o.id * 500 + p.id AS n FROM orders o, orders p) s
SELECT stddev(1.7e9::float8 + id * 0.001::float8), regr_slope(id * 3 + id % 7, 1.7e12::float8 + id) FROM generate_series(1, 20000) id
SELECT stddev(x), corr(x, x * x) FROM unnest(ARRAY[0.1, 1e16, -1e16, 0.3, 7.7]::float8[]) x

-- The clock moves
SELECT count(DISTINCT clock_timestamp()) > 1, min(clock_timestamp()) > statement_timestamp() FROM generate_series(1, 50000)

-- Forms that took hours, or had no end
SELECT count(r.id) FROM generate_series(1, 300000) o(id) LEFT JOIN generate_series(1, 300000) r(id) ON r.id = o.id AND o.id > 99
SELECT count(r.id), count(*) FROM generate_series(1, 300000) o(id) LEFT JOIN generate_series(1, 300000) r(id) ON r.id = o.id AND (o.id % 100 > 90 OR r.id % 50 > 40)
SELECT count(o.id), count(r.id), count(*) FROM generate_series(1, 300000) o(id) FULL JOIN generate_series(9, 300009) r(id) ON r.id = o.id AND r.id % 50 > 40
SELECT count(o.id), count(*) FROM generate_series(1, 300000) o(id) RIGHT JOIN generate_series(1, 300000) r(id) ON r.id = o.id AND o.id + r.id > 5000 AND ?::bool -- true
SELECT count(r.id) FROM generate_series(1, 300000) o(id) LEFT JOIN generate_series(1, 300000) r(id) ON r.id = o.id AND o.id < 9 OR r.id = o.id AND r.id > 99
SELECT p.*, q.* FROM pairs p FULL JOIN pairs q ON p.a = q.b AND (p.id > 4 OR q.id > 6) AND p.b IS NOT NULL
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT EXISTS (SELECT FROM r WHERE n = 5)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r), s AS (SELECT n * n AS square FROM r) SELECT (SELECT square FROM s WHERE square BETWEEN 40 AND 50 LIMIT 1)
SELECT count(*) FROM (SELECT 0 UNION SELECT 1 UNION SELECT 2 UNION SELECT 3 UNION SELECT 4 UNION SELECT 5 UNION SELECT 6 UNION SELECT 7 UNION SELECT 8 UNION SELECT 9 UNION SELECT 10 UNION SELECT 11 UNION SELECT 12 UNION SELECT 13 UNION SELECT 14 UNION SELECT 15 UNION SELECT 16 UNION SELECT 17 UNION SELECT 18 UNION SELECT 19 UNION SELECT 20 UNION SELECT 21 UNION SELECT 22 UNION SELECT 23 UNION SELECT 24 UNION SELECT 25 UNION SELECT 26 UNION SELECT 27 UNION SELECT 28 UNION SELECT 29 UNION SELECT 30 UNION SELECT 31 UNION SELECT 32 UNION SELECT 33 UNION SELECT 34 UNION SELECT 35) u
WITH s0 AS (SELECT id FROM pairs), s1 AS (SELECT DISTINCT id FROM s0), s2 AS (SELECT DISTINCT id FROM s1), s3 AS (SELECT DISTINCT id FROM s2), s4 AS (SELECT DISTINCT id FROM s3), s5 AS (SELECT DISTINCT id FROM s4), s6 AS (SELECT DISTINCT id FROM s5), s7 AS (SELECT DISTINCT id FROM s6), s8 AS (SELECT DISTINCT id FROM s7), s9 AS (SELECT DISTINCT id FROM s8), s10 AS (SELECT DISTINCT id FROM s9), s11 AS (SELECT DISTINCT id FROM s10), s12 AS (SELECT DISTINCT id FROM s11), s13 AS (SELECT DISTINCT id FROM s12), s14 AS (SELECT DISTINCT id FROM s13), s15 AS (SELECT DISTINCT id FROM s14), s16 AS (SELECT DISTINCT id FROM s15), s17 AS (SELECT DISTINCT id FROM s16), s18 AS (SELECT DISTINCT id FROM s17), s19 AS (SELECT DISTINCT id FROM s18), s20 AS (SELECT DISTINCT id FROM s19), s21 AS (SELECT DISTINCT id FROM s20), s22 AS (SELECT DISTINCT id FROM s21), s23 AS (SELECT DISTINCT id FROM s22), s24 AS (SELECT DISTINCT id FROM s23), s25 AS (SELECT DISTINCT id FROM s24), s26 AS (SELECT DISTINCT id FROM s25), s27 AS (SELECT DISTINCT id FROM s26), s28 AS (SELECT DISTINCT id FROM s27), s29 AS (SELECT DISTINCT id FROM s28), s30 AS (SELECT DISTINCT id FROM s29), s31 AS (SELECT DISTINCT id FROM s30), s32 AS (SELECT DISTINCT id FROM s31), s33 AS (SELECT DISTINCT id FROM s32), s34 AS (SELECT DISTINCT id FROM s33), s35 AS (SELECT DISTINCT id FROM s34) SELECT count(*) FROM s35
SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT max(id) FROM pairs))))))))))))))))))))))))))))))))

-- Overloads that were missing
SELECT substring('12345' FROM '2' FOR '3'), substring(sku, 'SKU-%A', '#'), substring(sku FROM '2' FOR 3) FROM products
SELECT substr(photo, 2), substring(photo FROM 0 FOR 3), bit_length(photo), isfinite(lead_time) FROM products

-- Errors that PostgreSQL does not raise
SELECT make_timestamptz(2024, 1, id, 0, 0, -1e-9), make_time(1, id, 60.0000001) FROM pairs
SELECT coalesce(id, 1e30::money::numeric) FROM pairs
SELECT lead((ARRAY[sku])[NULL::int:], 1, ARRAY['x']) OVER (ORDER BY id), lag(string_to_array(sku || NULL, ','), 1, tags) OVER (ORDER BY id) FROM products

-- A deep subquery within a correlated one
SELECT id, (SELECT max(id) FROM pairs p WHERE p.id = (SELECT max(id) FROM pairs q WHERE q.a = o.a AND q.id >= (SELECT min(id) FROM pairs r WHERE r.id <= q.id AND q.b = ALL (SELECT b FROM pairs WHERE id = 1)))) FROM pairs o
SELECT generate_series(1, 3) + NULL
SELECT generate_series(1, 3) + NULL + 1, generate_series(1, 2), generate_series(1, 4) = nullif(1, 1)
SELECT unnest(ARRAY['a', 'b']) || (id || NULL), left(unnest(ARRAY['a', 'b']), NULL) FROM pairs
SELECT generate_series(1, 3) + count(*) * NULL FROM pairs
SELECT ARRAY[generate_series(1, 2)] || NULL::int[], greatest(generate_series(1, 3), NULL), concat(generate_series(1, 4), NULL)
SELECT (generate_series(1, 2), 1) IS NULL, (generate_series(1, 2), NULL) IS NOT NULL
SELECT id, (a, b) NOT IN (SELECT b, a FROM pairs), (a, b) IN (SELECT a, b FROM pairs WHERE id > 2), (a, b) < ALL (SELECT b, a FROM pairs WHERE id < 3) FROM pairs
SELECT var_samp(1e-200::float8 * sign(g))::text FROM generate_series(1, 50) g, generate_series(1, 50) h
SELECT u.*, u.id + 1, to_jsonb(u) FROM pairs LEFT JOIN orders USING (id) AS u
SELECT u.id, count(*) FROM pairs p FULL JOIN pairs q USING (id, a) AS u GROUP BY u.id
SELECT count(*) FROM ONLY (pairs) p, pairs * q
SELECT * FROM json_to_record('{"a": 1}') AS (a int), jsonb_to_recordset('[{"b": "x"}]') AS (b text)
SELECT count(*) FROM current_date d, localtimestamp
SELECT OPERATOR(pg_catalog.-) 3 + 1, pg_catalog.int4 '1', numeric(3, 1) '1.25', "varchar"(2) 'abc', national character 'a ', national char varying(2) 'abc'
SELECT pg_catalog.extract('year', date '2024-01-01'), pg_catalog.position('ab', 'b'), "position"('ab', 'b')
SELECT id, (WITH RECURSIVE w AS (SELECT y.b AS n, x.a FROM pairs y), r(i, n) AS (SELECT 0, 0 UNION ALL SELECT i + 1, w.n FROM r JOIN w ON w.a > i WHERE i < 2) SELECT sum(n) FROM r) FROM pairs x
SELECT id, (WITH RECURSIVE w AS (SELECT (SELECT count(*)::int FROM pairs q WHERE q.b <> y.a) AS n FROM pairs y), r(i, n) AS (SELECT 0, x.a UNION ALL SELECT i + 1, w.n FROM r JOIN w ON w.n > i WHERE i < 2) SELECT sum(n) FROM r) FROM pairs x
WITH RECURSIVE r(i) AS (SELECT 1 UNION SELECT i % 5 + 1 FROM r) SELECT a FROM r JOIN pairs ON id >= i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, a FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, id FROM r RIGHT JOIN pairs ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, id FROM r FULL JOIN pairs ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, id FROM pairs LEFT JOIN r ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, id FROM pairs RIGHT JOIN r ON id = i + 3 LIMIT 9223372036854775807 OFFSET 0
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, count(*) OVER () FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT DISTINCT a FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT count(*) FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT r.i, s.i FROM r JOIN r s ON r.i = s.i + 1 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, (i, 1) IN (SELECT a, b FROM pairs) FROM r LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT id, (id, a) NOT IN (SELECT i, b FROM r JOIN pairs ON id = i LIMIT 1000) FROM pairs
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT id FROM pairs p WHERE EXISTS (SELECT FROM r JOIN pairs q ON q.id = i WHERE q.a = p.b)
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT id, (SELECT count(*) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s WHERE i > p.id) FROM pairs p
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT a, (SELECT count(*) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s) FROM pairs GROUP BY ROLLUP (a)
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT coalesce((SELECT max(i) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s), id) BETWEEN id AND 9 FROM pairs
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, n FROM r JOIN (SELECT a, count(*) n FROM pairs GROUP BY ROLLUP (a)) k ON a IS NOT DISTINCT FROM nullif(i, 2) LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, a FROM r, pairs WHERE id > i AND EXISTS (SELECT FROM orders o WHERE o.id = i + a) LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION ALL SELECT id FROM r JOIN pairs ON id = i + 2) SELECT i, i > ALL (SELECT a FROM pairs WHERE id < i) FROM r LIMIT 1000
SELECT generate_series(1, 3) + CASE WHEN false THEN a END, generate_series(1, 2) + CASE WHEN true THEN NULL ELSE a END FROM pairs
SELECT generate_series(1, 3) + CASE WHEN a = NULL THEN a END, generate_series(1, 2) + coalesce(a + NULL, NULL) FROM pairs
SELECT generate_series(1, 3) + CASE WHEN a > 2 THEN NULL::int END FROM pairs
SELECT generate_series(1, 3) + CASE WHEN true THEN a END FROM pairs
SELECT pg_catalog.varchar(1) 'ab', pg_catalog.numeric(3, 1) '1.25', pg_catalog.bpchar(2) 'abc'
SELECT array_length(ARRAY[a], b), array_length(ARRAY[a], 1), array_length(ARRAY[a], 2), array_length('{}'::int[], id), array_upper(ARRAY[a, b], id), array_length(ARRAY[a], NULL) FROM pairs
SELECT array_length(ARRAY[generate_series(1, 2)], 1)
SELECT array_length(ARRAY[1], generate_series(1, 2))
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, a FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, id FROM r RIGHT JOIN pairs ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, id FROM r FULL JOIN pairs ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, id FROM pairs LEFT JOIN r ON id = i + 3 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, id FROM pairs RIGHT JOIN r ON id = i + 3 LIMIT 9223372036854775807 OFFSET 0
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, count(*) OVER () FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT DISTINCT a FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT count(*) FROM r JOIN pairs ON id = i LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT r.i, s.i FROM r JOIN r s ON r.i = s.i + 1 LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, (i, 1) IN (SELECT a, b FROM pairs) FROM r LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT id, (id, a) NOT IN (SELECT i, b FROM r JOIN pairs ON id = i LIMIT 1000) FROM pairs
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT id FROM pairs p WHERE EXISTS (SELECT FROM r JOIN pairs q ON q.id = i WHERE q.a = p.b)
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT id, (SELECT count(*) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s WHERE i > p.id) FROM pairs p
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT a, (SELECT count(*) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s) FROM pairs GROUP BY ROLLUP (a)
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT coalesce((SELECT max(i) FROM (SELECT i FROM r JOIN pairs q ON q.id = i LIMIT 100) s), id) BETWEEN id AND 9 FROM pairs
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, n FROM r JOIN (SELECT a, count(*) n FROM pairs GROUP BY ROLLUP (a)) k ON a IS NOT DISTINCT FROM nullif(i, 2) LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, a FROM r, pairs WHERE id > i AND EXISTS (SELECT FROM orders o WHERE o.id = i + a) LIMIT 1000
WITH RECURSIVE r(i) AS (SELECT id FROM pairs WHERE id < 4 UNION SELECT (i + 2) % 7 FROM r) SELECT i, i > ALL (SELECT a FROM pairs WHERE id < i) FROM r LIMIT 1000

-- Back references that repeat, and groups within a lookahead, which do not capture
SELECT t ~ '(\w)(?:\s*\1){2}', t ~ '(a|b+)(\1){2}', t ~ '(a)(?:\1?b){2}', t ~ '(a)(?:b?){2}\1', t ~ '^(a)(?:\1?)+$' FROM unnest(ARRAY['a', 'a a a', 'bbb', 'abab', 'aba']) t
SELECT t ~ '(a)\1*b', t ~ '(a|b)\1?c', t ~ '(a)?b\1+', t ~ '^(?=(a))a(b)\1', t ~ '(?<!(b))(a)\1', substring(t FROM '(?=(a))\w+'), regexp_match(t, '(?!(x))a(b)') FROM unnest(ARRAY['b', 'ab', 'abb', 'aba', 'aabbc']) t
SELECT like(id::text, '1%'), notlike(a::text, '_'), like('ab'::name, 'a_'), pg_catalog.like('a', NULL), like('a'::char(2), 'a') FROM pairs
SELECT * FROM like('a', 'a')
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i > 0) SELECT i FROM r WHERE NOT EXISTS (SELECT FROM pairs WHERE id = i) LIMIT 3 OFFSET 2
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i > 0) SELECT i, (SELECT a FROM pairs WHERE id = i - 1500) FROM r LIMIT 2 OFFSET 1501
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i > 0) SELECT EXISTS (SELECT FROM r WHERE i - 1200 IN (SELECT id FROM pairs))
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT i FROM r LIMIT (SELECT count(*) FROM pairs)
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1000) SELECT i, a FROM r JOIN pairs ON id + 995 = i LIMIT 100
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1500) SELECT count(*) FROM (SELECT FROM r JOIN pairs ON id = i % 100 LIMIT 1000 OFFSET 100) s
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1500) SELECT i FROM r JOIN pairs ON id = i LIMIT 5 OFFSET 20
SELECT id, (WITH w AS (SELECT unnest(ARRAY[9, id, 0]) AS e FROM pairs q WHERE q.id = p.id LIMIT 1) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT unnest(ARRAY[9, id, 0]) AS e FROM pairs q WHERE q.id = p.id LIMIT p.id / p.id) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT g + p.id AS e FROM (SELECT generate_series(9, 1, -1) AS g LIMIT 1) s) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT array_agg(id) AS ids, array_agg(-id) AS negated FROM pairs q WHERE q.id <= p.id) SELECT a.ids[1] + b.negated[1] FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT id, first_value(id) OVER (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS v FROM pairs q WHERE q.id <= p.id) SELECT sum(a.v + b.id) FROM w a, w b) FROM pairs p
SELECT unnest(ARRAY[a, b]) IN (1, 2) FROM pairs
SELECT id IN (a, 3, generate_series(1, 2)) FROM pairs
SELECT id, ARRAY(SELECT generate_series(1, 3) IN (a, b)) FROM pairs
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1500) SELECT 0 UNION ALL (SELECT i FROM r JOIN pairs ON id + 1200 = i LIMIT 100)
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 15), l AS (SELECT i FROM r JOIN pairs ON id = i LIMIT 100) SELECT i FROM l EXCEPT SELECT a FROM pairs
SELECT id, (WITH w AS (SELECT id + 90 AS e FROM pairs q WHERE q.id = p.id AND id % 2 = 0 UNION ALL SELECT 50 LIMIT 1) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS MATERIALIZED (SELECT id + 90 AS e FROM pairs q WHERE q.id = p.id AND id % 2 = 0 UNION ALL SELECT 50 LIMIT 1) SELECT e FROM w) FROM pairs p
SELECT id, (WITH w AS ((SELECT id AS e FROM pairs q WHERE q.id < p.id ORDER BY id DESC) UNION ALL SELECT -1 WHERE p.id > 5 UNION ALL SELECT -2 LIMIT 1) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT e FROM (SELECT -id AS e FROM pairs q WHERE q.id < p.id UNION ALL SELECT -50) s WHERE e <> 0 LIMIT p.id / p.id) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH u AS (SELECT p.id + 90 AS e UNION ALL SELECT 50), w AS (SELECT e FROM u LIMIT 1) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT e FROM (SELECT p.id + 90 AS e UNION ALL SELECT 50) s JOIN pairs q ON q.id = p.id LIMIT 1) SELECT a.e + b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT string_agg(v, '/') AS e FROM (SELECT 'head' AS v UNION ALL SELECT p.id::text UNION ALL SELECT 'foot') s) SELECT a.e || b.e FROM w a, w b) FROM pairs p
SELECT id, (WITH w AS (SELECT e, row_number() OVER () AS n FROM (SELECT p.id + 90 AS e UNION ALL SELECT 50) s) SELECT sum(a.e * b.n) FROM w a JOIN w b USING (e)) FROM pairs p
SELECT id, (SELECT id + 90 FROM pairs q WHERE q.id = p.id AND id % 2 = 0 UNION ALL SELECT 50 LIMIT 1) FROM pairs p
SELECT id, nullif((SELECT id + 90 FROM pairs q WHERE q.id = p.id AND id % 2 = 0 UNION ALL SELECT 50 LIMIT 1), 0) FROM pairs p
SELECT * FROM (SELECT id, sum(id::float8) OVER (ORDER BY id) AS total, rank() OVER (ORDER BY id) AS place FROM pairs) t WHERE id = 5
SELECT t.id, total FROM (SELECT id, avg(id::float8) OVER (ORDER BY id) AS total FROM pairs) t JOIN pairs p ON p.id = t.id WHERE p.id > 4
SELECT * FROM (SELECT id, sum(sum(id::float8)) OVER (ORDER BY id) FROM pairs GROUP BY id) t WHERE id = 5
SELECT p.id, t.* FROM pairs p, LATERAL (SELECT id, sum(id::float8) OVER (ORDER BY id) FROM pairs WHERE id <= p.id) t WHERE t.id = 4
SELECT percentile_cont('{-Infinity,0.1,Infinity}'::float8[]) WITHIN GROUP (ORDER BY id) FILTER (WHERE false) FROM pairs
SELECT percentile_disc(2) WITHIN GROUP (ORDER BY id) FROM pairs WHERE id < -1000 GROUP BY a
SELECT id % 5 FROM orders GROUP BY 1 HAVING sum(id % 5) > 0 AND sum(total) / sum(id % 5) > 1
SELECT line FROM items GROUP BY 1 HAVING sum(line - 1) > 0 AND sum(price) / sum(line - 1) > 1
SELECT line FROM items GROUP BY 1 HAVING sum(line - 1) = 0 OR sum(price) % sum(line - 1) > 1
SELECT line FROM items GROUP BY 1 HAVING sum(line - 1) > 0 AND sum(qty)::float8 / sum(line - 1) > 1 AND ln(sum(line - 1)) > 1
SELECT line FROM items GROUP BY 1 HAVING sum(line - 2) >= 0 AND sqrt(sum(line - 2)::numeric) > 1
SELECT count(*) FROM (SELECT sum(price) / sum(line - 1) AS r FROM items GROUP BY line HAVING sum(line - 1) > 0) x WHERE r > 1
SELECT count(*) FROM (SELECT price / (qty - line) AS r FROM items WHERE qty - line > 0) x WHERE r > 1
