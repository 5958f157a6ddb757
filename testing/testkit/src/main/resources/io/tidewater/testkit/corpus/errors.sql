-- Each must fail with PostgreSQL's SQLSTATE.
SELECT FROM WHERE
SELECT 1 +
SELECT 1 < 2 < 3
SELECT nothing FROM orders
SELECT * FROM nowhere
SELECT x.id FROM orders
SELECT id FROM orders, customers
SELECT 1 FROM orders, orders
SELECT status, total FROM orders GROUP BY status
SELECT (SELECT o.total) FROM orders o GROUP BY status
SELECT id FROM orders WHERE count(*) > 1
SELECT sum(count(*)) FROM orders
SELECT id FROM orders WHERE rank() OVER () = 1
SELECT rank() FROM orders
SELECT id FROM orders ORDER BY 2
SELECT DISTINCT status FROM orders ORDER BY id
SELECT DISTINCT ON (status) id FROM orders ORDER BY id
SELECT id FROM orders WHERE id
SELECT id FROM orders WHERE status = 1
SELECT id FROM orders WHERE id = 'x'
SELECT id FROM orders WHERE id = ? -- x
SELECT id FROM orders WHERE due = '2024-02-30'
SELECT round(weight, 2) FROM orders
SELECT sum(status) FROM orders
SELECT meta FROM orders GROUP BY meta
SELECT CASE WHEN id > 1 THEN id ELSE status END FROM orders
SELECT id FROM orders UNION SELECT id, name FROM customers
SELECT due::int FROM orders
SELECT status::int FROM orders
SELECT id / 0 FROM orders
SELECT customer_id % (id - id) FROM orders
SELECT total / 0 FROM orders
SELECT weight / 0 FROM orders
SELECT 1 / 0
SELECT customer_id * 2147483647 FROM orders
SELECT (id * 100)::smallint FROM orders
SELECT total::numeric(3,1) FROM orders
SELECT weight * 1e308::float8 FROM orders
SELECT sqrt(-weight) FROM orders
SELECT ln(total - total) FROM orders
SELECT (SELECT id FROM orders)
SELECT id FROM orders LIMIT -1
SELECT substr(notes, 1, -1) FROM orders
SELECT notes ~ '(' FROM orders
SELECT date_trunc('fortnight', placed_at) FROM orders
SELECT placed_at AT TIME ZONE 'Mars/Olympus' FROM orders
SELECT make_date(2024, 13, id) FROM customers
SELECT notes::json FROM orders
SELECT jsonb_array_length(attrs) FROM products
SELECT generate_series(1, 5, 0)
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY total) FROM orders
SELECT sum(id) OVER (ORDER BY id ROWS -1 PRECEDING) FROM orders
SELECT id FROM products WHERE state = 'sold'
SELECT id FROM products WHERE state IN ('live', 'Live')
SELECT id FROM products WHERE state <> ALL ('{live,gone}')
SELECT id FROM products WHERE state = ? -- sold
SELECT category::product_state FROM products
SELECT coalesce(state, '') FROM products
SELECT id FROM products WHERE state = category
SELECT 1 year
SELECT placed_at::date day FROM orders
SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM pairs
SELECT id FROM pairs WHERE id > 0 OR 2147483647 + 1 > 0
SELECT coalesce(id, 1 / 0) FROM pairs
SELECT id IS UNKNOWN FROM pairs
SELECT id COLLATE "C" FROM pairs
SELECT 1::float(54)
SELECT 1::numeric(3, 2, 1)
SELECT nowhere.pairs.id FROM pairs
SELECT * FROM pairs ORDER BY true
SELECT id FROM pairs UNION SELECT a FROM pairs ORDER BY id + 1
SELECT to_json('a')
SELECT array_length('{1}', 1)
SELECT row_to_json(id) FROM pairs
SELECT json_build_object(ARRAY[1], 1)
SELECT * FROM pairs a JOIN pairs b USING (id, id)
SELECT sizes[true] FROM products
(SELECT 1 LIMIT 1) LIMIT 2
SELECT 1 BETWEEN 0 AND 2 BETWEEN false AND true
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM r HAVING max(n) < 3) SELECT * FROM r
SELECT sum(id) OVER (w) FROM pairs WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)
SELECT id FROM edges WHERE i4::smallint = 1
SELECT (-5)::int8::oid
SELECT int4range(1, id, NULL) FROM pairs
SELECT int4range(1, id, '[') FROM pairs
SELECT tz AT TIME ZONE iv FROM edges
SELECT nth_value(id, 0) OVER () FROM pairs
SELECT ntile(0) OVER () FROM pairs
SELECT json_build_object(a, 1) FROM pairs
SELECT make_time(1, 1, 'NaN')
SELECT '123456.7'::int2
SELECT decode('ab', 'base64')
SELECT date '2024-01-01' + 2147483647 - id FROM pairs
SELECT sum(x ORDER BY x) FROM unnest('{3e38,3e38,Infinity}'::real[]) x
SELECT timestamp '2024-01-01' - (id + 100000) * interval '1 mon -30 days' FROM pairs
SELECT id FROM edges WHERE n::numeric(3, 3) = -0.25
SELECT ARRAY[1.5::float8] <> ARRAY[id] FROM pairs
SELECT ARRAY[1.5::float8] <@ ARRAY[id] FROM pairs
SELECT CASE WHEN NULL::text LIKE 'a' ESCAPE 'ab' THEN id END FROM pairs
SELECT coalesce(id::float4, '1e'::text::numeric) FROM pairs
SELECT coalesce(id::float4, '-Infinity'::numeric::numeric(18, 0)) FROM pairs
SELECT to_timestamp(id * 1e13::float8) FROM pairs
SELECT id FROM pairs WHERE (id * 1e5)::text::numeric::int2 NOT BETWEEN 7::int2 AND 12::int2
SELECT 1 < (id * 9223372036854775808)::int8 FROM pairs
SELECT id FROM pairs WHERE (id::int8 << 40)::numeric(20, 0)::int4 > 1
SELECT id FROM pairs WHERE (id::int8 << 40)::numeric(10, 0) > 1
SELECT sum(interval '2000000000 hours') OVER (ORDER BY id) FROM pairs
SELECT coalesce(id::float4, ln(-3.9)) FROM pairs
SELECT id, (SELECT y.id FROM pairs y) FROM pairs
SELECT pg_typeof(1 / (id - id)) FROM pairs
SELECT ARRAY[id * 1e30, 'Infinity'::numeric]::int4[] FROM pairs
SELECT percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY 1 / (id - id)) FROM pairs
SELECT percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY 1 / (id - id)) FROM pairs
SELECT id FROM pairs WHERE (ROW(count(*), 2)).f2 = 2
SELECT id FROM pairs o WHERE id = (SELECT max(o.id))
SELECT id, (SELECT max(o.id)) FROM pairs o
SELECT sum((SELECT max(o.id))) FROM pairs o
SELECT (SELECT max(o.id)) FROM pairs o GROUP BY 1
SELECT a IS NOT NULL FROM pairs GROUP BY ROLLUP (a IS NULL)
SELECT (a, b) = (SELECT a, b FROM pairs) FROM pairs
SELECT id IN (1::real, 8.25e80) FROM pairs WHERE id = 1
SELECT true OR generate_series(1, 3) > 1
SELECT NOT generate_series(1, 3) > 1
SELECT (generate_series(1, 3) > 1) IS TRUE
SELECT generate_series(1, 3) BETWEEN 1 AND 2
SELECT (generate_series(1, 3), 1) = (1, 1)
SELECT generate_series(1, 3) IN (1)
SELECT coalesce(1, generate_series(1, 3))
SELECT u.a FROM pairs JOIN orders USING (id) AS u
SELECT 1 FROM pairs JOIN orders USING (id) AS pairs
SELECT 'a' ~ 'a\1'
SELECT 'aa' ~ '(a)\2'
SELECT 'aa' ~ '\1(a)'
SELECT 'aa' ~ '(a\1)'
SELECT 'aa' ~ '(a)(?=\1)'
SELECT 'aa' ~ '(?=(a))\1'
SELECT nullif(name, 'x' COLLATE "C") < 'a' COLLATE "POSIX" FROM customers
SELECT string_to_array(name, ' ', 'x' COLLATE "C") < ARRAY['a' COLLATE "POSIX"] FROM customers
SELECT array_remove(ARRAY[name], 'x' COLLATE "C") < ARRAY['a' COLLATE "POSIX"] FROM customers
SELECT array_replace(ARRAY[name], 'x' COLLATE "C", 'y') < ARRAY['a' COLLATE "POSIX"] FROM customers
SELECT array_to_string(ARRAY[name], ',', 'x' COLLATE "C") < 'a' COLLATE "POSIX" FROM customers
SELECT nullif(name, 'x' COLLATE "default") < 'a' COLLATE "POSIX" FROM customers
SELECT array_remove(ARRAY[name], 'x' COLLATE "default") < ARRAY['a' COLLATE "POSIX"] FROM customers
SELECT unnest(ARRAY[a, b]) IN (1, id) FROM pairs
SELECT unnest(ARRAY[a, b]) NOT IN (1, 2, id) FROM pairs
SELECT id IN (1, 2, unnest(ARRAY[a, b])) FROM pairs
SELECT id IN (a, generate_series(1, 2)) FROM pairs
SELECT generate_series(1, 2) IN (SELECT 1)
SELECT coalesce(generate_series(1, 2) + NULL, 1)
SELECT 1 WHERE generate_series(1, 2) + NULL IS NULL
SELECT CASE WHEN id > 0 THEN generate_series(1, 2) + NULL END FROM pairs
SELECT count(generate_series(1, 2) + NULL)
