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
SELECT to_json(t) FROM (TABLE pairs) t(number)
SELECT id FROM pairs WHERE (a, id) = (SELECT a, id FROM pairs WHERE id = 3)
SELECT id, (a, b) < (SELECT 3, 4), (a, b) <> (SELECT 3, 4 WHERE false) FROM pairs
SELECT ROW(1, 2) = ANY (ARRAY[ROW(1, 2)]), ROW(a, b) = ANY (ARRAY[ROW(b, a), ROW(NULL::int, 3)]), ROW(a, b) < ALL (ARRAY[ROW(b, a)]) FROM pairs
SELECT p.id, q.id, p = q, p IS DISTINCT FROM q, p < q, p = ROW(q.id, q.b, q.a) FROM pairs p LEFT JOIN pairs q ON p.a >= q.id
WITH RECURSIVE w(a, b, seen, path) AS (SELECT a, b, false, ARRAY[ROW(id, a)] FROM pairs UNION ALL SELECT p.a, p.b, ROW(p.id, p.a) = ANY (path), path || ROW(p.id, p.a) FROM pairs p, w WHERE p.id = w.b AND NOT seen) SELECT * FROM w
