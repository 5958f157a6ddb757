-- Queries that lean on the order of a set's rows. Each must give PostgreSQL's rows, in its order.

SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 OFFSET 1
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 OFFSET 1 FETCH FIRST 2 ROWS ONLY
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT (SELECT 2)
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 ORDER BY p.id LIMIT 1
SELECT p.id, e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e LIMIT 5
SELECT e FROM pairs p CROSS JOIN LATERAL unnest(ARRAY[9, p.id, 4]) e WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p LEFT JOIN LATERAL unnest(ARRAY[9, p.id, 4]) e ON e > 2 WHERE p.id = 2 LIMIT 1
SELECT e, n FROM pairs p, unnest(ARRAY[9, p.id, 4]) WITH ORDINALITY u(e, n) WHERE p.id = 2 LIMIT 2
SELECT e FROM pairs p, LATERAL (SELECT unnest(ARRAY[9, p.id, 4])) s(e) WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p, LATERAL (VALUES (9), (p.id), (4)) s(e) WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p, LATERAL (SELECT id FROM pairs q WHERE q.id > p.id ORDER BY id DESC LIMIT 3) s(e) WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p, generate_series(p.id, 9) e WHERE p.id = 2 LIMIT 2
SELECT e FROM pairs p, string_to_table('z,' || p.id || ',b', ',') e WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p, regexp_split_to_table('z,' || p.id || ',b', ',') e WHERE p.id = 2 LIMIT 1
SELECT e FROM pairs p, jsonb_array_elements(jsonb_build_array(9, p.id, 4)) e WHERE p.id = 2 LIMIT 1
SELECT key FROM pairs p, json_each(json_build_object('z', p.id, 'a', 1, 'm', 2)) WHERE p.id = 2 LIMIT 1
SELECT x FROM pairs p, jsonb_to_recordset(jsonb_build_array(jsonb_build_object('x', p.id), '{"x": 0}'::jsonb)) r(x int) WHERE p.id = 2 LIMIT 1
SELECT e, f FROM pairs p, unnest(ARRAY[9, p.id]) e, unnest(ARRAY[e, 0, 1]) f WHERE p.id = 2 LIMIT 4
SELECT e, unnest(ARRAY[e, 0]) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 3
SELECT e, (SELECT count(*) FROM pairs WHERE id < e) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 2
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 AND e IN (SELECT id FROM orders) LIMIT 1
SELECT e FROM (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2) s LIMIT 1
SELECT e FROM (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 OFFSET 0) s LIMIT 1
SELECT e FROM (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 3) s OFFSET 1
SELECT e FROM (SELECT unnest(ARRAY[9, id, 4]) AS e FROM pairs WHERE id = 2) s WHERE EXISTS (SELECT FROM orders WHERE id > e) LIMIT 1
WITH w AS (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2) SELECT e FROM w LIMIT 1
WITH w AS MATERIALIZED (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2) SELECT e, (SELECT count(*) FROM w) FROM w LIMIT 1
SELECT (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1), nullif((SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1), -7)
SELECT (SELECT e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e WHERE p.id = q.id LIMIT 1) FROM pairs q ORDER BY id
SELECT (SELECT e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e WHERE p.id = q.id LIMIT 1 OFFSET q.id % 3) FROM pairs q ORDER BY id
SELECT (SELECT unnest(ARRAY[9, p.id, 4]) FROM pairs p WHERE p.id = q.id LIMIT 1 OFFSET 2) FROM pairs q ORDER BY id
SELECT e FROM pairs q, LATERAL (SELECT e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e WHERE p.id = q.id LIMIT 2) s ORDER BY q.id, e
SELECT * FROM (SELECT DISTINCT ON (p.id) p.id, e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e) s ORDER BY id
SELECT DISTINCT ON (p.id) p.id, e FROM pairs p, unnest(ARRAY[9, p.id, 4]) e WHERE p.id < 3 ORDER BY p.id
SELECT array_agg(e), string_agg(e::text, ','), json_agg(e) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2
SELECT array_agg(e), string_agg(e::text, ',') FROM (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 2) s
SELECT ARRAY(SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2), ARRAY(SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 2)
SELECT e, count(*) OVER () FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1
SELECT e, count(*) OVER (PARTITION BY p.id) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1
SELECT e, rank() OVER (ORDER BY p.id) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1
SELECT e, row_number() OVER (ORDER BY e DESC) FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 2
SELECT e, row_number() OVER () FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 2
SELECT e, sum(e::float8) OVER () FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 LIMIT 1
SELECT e, count(*) OVER () FROM unnest(ARRAY[9, 2, 4]) e, LATERAL unnest(ARRAY[e]) f LIMIT 1
SELECT array_agg(e) FROM (SELECT e, count(*) OVER () AS n FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2) s WHERE n > 0
SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 UNION ALL SELECT 0 LIMIT 1
SELECT array_agg(e) FROM (SELECT e FROM products p, unnest(p.sizes || ARRAY[7, 3, 5]) e WHERE p.id = 2 UNION ALL SELECT 0) s
SELECT e FROM (SELECT ARRAY[9, max(id), 4] FROM pairs) s(list), unnest(list) e LIMIT 1
SELECT e FROM (SELECT ARRAY[9, 2, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e LIMIT 4
SELECT array_agg(e), ARRAY(SELECT e FROM (SELECT ARRAY[9, 2, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) FROM (SELECT ARRAY[9, 2, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e
SELECT e, row_number() OVER (), lag(e) OVER () FROM (SELECT ARRAY[9, 2, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e ORDER BY e
SELECT q.id, e, n FROM pairs q, LATERAL (SELECT e, row_number() OVER () FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) s(e, n) ORDER BY 1, 3
SELECT q.id, e, n FROM pairs q, LATERAL (SELECT e, row_number() OVER () FROM (SELECT unnest(list) FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list)) t(e)) s(e, n) ORDER BY 1, 3
SELECT q.id, e, n FROM pairs q, LATERAL (SELECT e, lead(e) OVER () FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) s(e, n) ORDER BY 1, 2, 3
SELECT q.id, e, n FROM pairs q, LATERAL (SELECT e, row_number() OVER (ORDER BY e > 0) FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) s(e, n) ORDER BY 1, 3
SELECT v, nullif(v, -7) FROM pairs q, LATERAL (SELECT 100 * row_number() OVER () + e FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e LIMIT 1 OFFSET 1) s(v) ORDER BY id
SELECT nullif((SELECT 100 * row_number() OVER () + e FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e LIMIT 1 OFFSET least(q.id, 1)), -7) FROM pairs q ORDER BY id
SELECT nullif((SELECT sum(e * n) FROM (SELECT e, row_number() OVER () FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) s(e, n)), -7) FROM pairs q ORDER BY id
SELECT (SELECT array_agg(e) FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e), nullif((SELECT string_agg(e::text, ',') FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e), '') FROM pairs q ORDER BY id
SELECT ARRAY(SELECT e FROM (SELECT ARRAY[9, q.id, 4] UNION ALL SELECT ARRAY[-5, -4]) u(list), unnest(list) e) FROM pairs q ORDER BY id
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT n, e FROM r, unnest(ARRAY[9, n, 4]) e LIMIT 4
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT n, e FROM r, unnest(ARRAY[9, n, 4]) e WHERE n = 3 LIMIT 1
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0) SELECT n, e FROM r, unnest(ARRAY[9, n, 4]) e WHERE n > 1500 LIMIT 4
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, e FROM r, unnest(ARRAY[9, n, 4]) e LIMIT 4
SELECT DISTINCT e, count(*) OVER () FROM pairs p, unnest(ARRAY[9, p.id, 4]) e ORDER BY e FETCH FIRST 2 ROWS WITH TIES
SELECT e, count(*) OVER (PARTITION BY 2 ORDER BY 1), unnest(ARRAY[1, 0]) FROM pairs p, unnest(ARRAY[9, p.id, 4]) e WHERE p.id = 2 LIMIT 3

-- Beside a window
SELECT c.id, l.* FROM customers c, LATERAL (SELECT id, count(*) OVER () FROM (SELECT * FROM orders ORDER BY id * 7 % 503 DESC, id) o WHERE customer_id = c.id LIMIT 1) l ORDER BY 1
SELECT id, (SELECT json_agg(z) FROM (SELECT id, count(*) OVER () FROM (SELECT * FROM orders ORDER BY id * 7 % 503 DESC, id) o WHERE customer_id = c.id) z) FROM customers c ORDER BY 1
SELECT d, n, sum(n) OVER () FROM generate_series(-5, 60) d LEFT JOIN LATERAL (SELECT count(*) n FROM orders WHERE customer_id = d) o ON true LIMIT 8
SELECT array_agg(d) FROM (SELECT d, sum(n) OVER (ORDER BY d) s FROM generate_series(-5, 60) d LEFT JOIN (SELECT customer_id, count(*) n FROM orders GROUP BY 1) o ON customer_id = d) x
SELECT i, count(*) OVER () FROM (SELECT i FROM generate_series(1, 1500000) i ORDER BY i::bigint * 7919 % 1500007 DESC) x LIMIT 3 OFFSET 700000
SELECT sum(x), max(n) FROM (SELECT x, count(*) OVER () n FROM (SELECT 1e9::float8 / i AS x FROM generate_series(1, 1500000) i ORDER BY i::bigint * 7919 % 1500007) a) b
SELECT c.id, l.* FROM customers c, LATERAL (SELECT id, sum(weight) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT * FROM orders ORDER BY id * 7 % 503 DESC, id) o WHERE customer_id = c.id LIMIT 2) l ORDER BY 1, 2
SELECT e, count(*) OVER (PARTITION BY e / 100), rank() OVER (PARTITION BY e / 100 ORDER BY e DESC) FROM unnest(ARRAY[2, 5, 1, 9, 7]) e LIMIT 3
SELECT e, rank() OVER (ORDER BY e DESC), rank() OVER (ORDER BY e) FROM unnest(ARRAY[2, 5, 1, 9, 7]) e LIMIT 3
SELECT e, rank() OVER (ORDER BY e), rank() OVER (ORDER BY e DESC) FROM unnest(ARRAY[2, 5, 1, 9, 7]) e
SELECT e, rank() OVER (PARTITION BY e % 2 ORDER BY e), rank() OVER (ORDER BY e DESC) FROM unnest(ARRAY[2, 5, 1, 9, 7]) e
SELECT e, rank() OVER (ORDER BY e NULLS FIRST), rank() OVER (ORDER BY e), rank() OVER (ORDER BY -e) FROM unnest(ARRAY[2, NULL, 1, 9, 7]) e
-- The rounds of a recursion
SELECT s.id, (WITH RECURSIVE up AS (SELECT id FROM orders WHERE id = s.id / 2 UNION SELECT p.id FROM orders p JOIN up ON p.id = up.id / 2) SELECT id FROM up LIMIT 1) FROM orders s ORDER BY 1
SELECT s.id, (WITH RECURSIVE ring(n) AS (SELECT s.id UNION SELECT n * 5 % 23 FROM ring) SELECT string_agg(n::text, '/') FROM ring) FROM pairs s ORDER BY 1
SELECT s.id, ARRAY(WITH RECURSIVE ring(n) AS (SELECT s.id UNION SELECT DISTINCT m FROM (SELECT n * 5 % 23 FROM ring) r(m)) SELECT n FROM ring OFFSET 2 LIMIT 30) FROM pairs s ORDER BY 1
WITH RECURSIVE up AS (SELECT id AS start, id FROM orders UNION ALL SELECT start, p.id FROM orders p JOIN up ON p.id = up.id / 2) SELECT s.id, (SELECT id FROM up WHERE start = s.id AND id % 2 = 1 LIMIT 1) FROM orders s ORDER BY 1
WITH RECURSIVE up AS (SELECT id AS start, id FROM orders UNION SELECT start, p.id FROM orders p JOIN up ON p.id = up.id / 2) SELECT s.id, ARRAY(SELECT id FROM up WHERE start = s.id), (SELECT json_agg(id) FROM up WHERE start = s.id) FROM orders s ORDER BY 1
WITH RECURSIVE up AS (SELECT id AS start, id FROM orders UNION SELECT start, p.id FROM orders p JOIN up ON p.id = up.id / 2) SELECT s.id, l.* FROM orders s, LATERAL (SELECT id FROM up WHERE start = s.id OFFSET 1 LIMIT 1) l ORDER BY 1
WITH RECURSIVE up AS (SELECT id AS start, id FROM orders UNION ALL SELECT start, p.id FROM orders p JOIN up ON p.id = up.id / 2) SELECT DISTINCT ON (start) start, id FROM up WHERE id % 3 = 0 AND start < 7 ORDER BY start
WITH RECURSIVE ring(n) AS (SELECT 1 UNION SELECT n * 5 % 23 FROM ring) SELECT array_agg(n), count(*) FROM ring
WITH RECURSIVE c(n) AS (SELECT 9 UNION ALL (WITH w AS (SELECT n FROM c) SELECT n - 1 FROM w WHERE n > 0)) SELECT id, (SELECT n FROM c WHERE n <= o.id LIMIT 1) FROM orders o ORDER BY 1
WITH RECURSIVE c(n) AS (SELECT 9 UNION (SELECT n - 1 FROM c WHERE n > 0 UNION ALL SELECT 9)) SELECT id, ARRAY(SELECT n FROM c WHERE n <= o.id) FROM orders o ORDER BY 1
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL (WITH w AS (SELECT n FROM c) SELECT n + 1 FROM w)) SELECT n FROM c LIMIT 5
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL (WITH w AS (SELECT n FROM c) SELECT n + 1 FROM w)) SELECT n, (SELECT count(*) FROM orders WHERE id < n) FROM c LIMIT 5
-- Sets that are made from rows without a key
SELECT string_agg(w, ' ') FROM (SELECT 'a b c' AS body FROM pairs UNION ALL SELECT 'a b c') n, unnest(string_to_array(body, ' ')) w
SELECT string_agg(w, ' ') FROM (SELECT count(*) / 100 AS n FROM pairs GROUP BY id) g LEFT JOIN LATERAL unnest(ARRAY['a', 'b', n::text]) w ON true
SELECT array_agg(w) FROM (SELECT unnest(ARRAY[3, 1, n]) w FROM (SELECT count(*) AS n FROM pairs GROUP BY id) g) s
SELECT w FROM (SELECT count(*) AS n FROM pairs GROUP BY id) g, unnest(ARRAY[3, 7, n]) w LIMIT 5
