-- What analysts and their tools send, one query to a line. Values for its question marks follow " -- ".

-- Filters
SELECT * FROM customers
SELECT * FROM orders WHERE id = ? -- 1042
SELECT * FROM products ORDER BY id
SELECT id, total FROM orders WHERE total > 500.5 AND status <> 'cancelled'
SELECT id FROM orders WHERE total BETWEEN ? AND ? -- 100.005 | 200
SELECT id FROM orders WHERE total = ? -- 100.005
SELECT id FROM orders WHERE status IN ('new', 'paid') AND customer_id NOT IN (1, 2, 3)
SELECT id FROM orders WHERE customer_id NOT IN (1, NULL)
SELECT id FROM orders WHERE status IN (?, ?) AND id < ? -- new | paid | 1100
SELECT id FROM orders WHERE customer_id = ANY(?) -- {1,2,NULL,40}
SELECT id FROM orders WHERE status = ANY('{new,shipped}')
SELECT id FROM orders WHERE status <> ALL(ARRAY['new', 'paid'])
SELECT id FROM orders WHERE status <> ALL(?) -- {}
SELECT id FROM orders WHERE (?::text IS NULL OR status = ?) AND id < 1050 -- paid | paid
SELECT id FROM orders WHERE shipped_at IS NULL OR discount IS NOT NULL AND NOT total >= 100
SELECT id FROM orders WHERE NOT (status = 'paid' OR customer_id > 10)
SELECT id FROM customers WHERE active
SELECT id FROM customers WHERE NOT active
SELECT id FROM customers WHERE active IS NOT TRUE
SELECT id FROM customers WHERE region IS DISTINCT FROM 'north'
SELECT id FROM customers WHERE tier > 1.5 AND score <= 50 AND rating <> 2.25
SELECT id FROM customers WHERE ref = 'C4CA4238-A0B9-2382-0DCC-509A6F75849B'
SELECT id, ref FROM customers WHERE ref > '80000000-0000-0000-0000-000000000000' ORDER BY ref
SELECT id FROM customers WHERE signup >= '2023-01-01' AND signup < timestamp '2023-06-01 12:00'
SELECT id FROM orders WHERE placed_at >= ? AND placed_at < ? -- 2024-03-01 | 2024-03-15T12:00:00+02:00
SELECT id FROM orders WHERE placed_at::date = '2024-03-10'
SELECT id FROM orders WHERE date(placed_at) BETWEEN date '2024-11-01' AND date '2024-11-05'
SELECT id FROM orders WHERE date_trunc('month', placed_at) = '2024-02-01'
SELECT id FROM orders WHERE shipped_at > timestamptz '2024-11-03 05:00Z' - interval '2 days'
SELECT count(*) FROM orders WHERE placed_at > now() - interval '100 years' AND placed_at < current_date + 36500
SELECT id FROM orders WHERE placed_at > ?::timestamptz - ?::interval -- 2024-11-10 | 10 days
SELECT order_id, line FROM items WHERE (order_id, line) > (1480, 2) ORDER BY order_id, line LIMIT 7
SELECT order_id FROM items WHERE (order_id, line) IN ((1003, 1), (1004, 4), (1005, 1))
SELECT id FROM orders WHERE 1 = 0
SELECT id FROM orders WHERE id % 50 = 0 AND total / 2 > 100
SELECT id FROM products WHERE state = 'live' AND code = 'c1'
SELECT id FROM products WHERE state IN ('draft', 'retired') AND price > 10
SELECT id FROM products WHERE lead_time > '35 days' OR cutoff < '08:00'

-- Order and limits
SELECT id, total FROM orders ORDER BY total DESC, id LIMIT 20
SELECT id, total FROM orders ORDER BY total DESC NULLS LAST, id LIMIT 5 OFFSET 3
SELECT id FROM orders WHERE status = ? ORDER BY placed_at DESC LIMIT ? OFFSET ? -- paid | 10 | 5
SELECT id FROM orders WHERE notes LIKE '%door' ORDER BY placed_at DESC LIMIT 3
SELECT id, region FROM customers ORDER BY region NULLS FIRST, 1 DESC
SELECT name FROM customers ORDER BY name COLLATE "C", id FETCH FIRST 12 ROWS ONLY
SELECT name AS id FROM customers ORDER BY id LIMIT ALL
SELECT id FROM customers ORDER BY lower(name) DESC, credit / 3, id
SELECT id FROM orders ORDER BY CASE status WHEN 'new' THEN 1 WHEN 'paid' THEN 2 ELSE 3 END, id LIMIT 30
SELECT id, price FROM products ORDER BY price DESC, id
SELECT id, lead_time FROM products ORDER BY lead_time, id
SELECT * FROM (SELECT id, total FROM orders ORDER BY total DESC NULLS LAST, id) AS virtual_table LIMIT 4
SELECT * FROM orders LIMIT 0
SELECT DISTINCT region, tier FROM customers
SELECT DISTINCT status FROM orders ORDER BY status DESC
SELECT DISTINCT code FROM products ORDER BY 1
SELECT DISTINCT ON (customer_id) customer_id, id, placed_at FROM orders ORDER BY customer_id, placed_at DESC
SELECT DISTINCT ON (status, due > '2024-05-01') status, total FROM orders ORDER BY status, due > '2024-05-01', total, id
SELECT * FROM (SELECT DISTINCT ON (customer_id) * FROM orders ORDER BY customer_id, placed_at DESC) last WHERE status = 'paid'

-- Aggregates
SELECT count(*), count(total), count(DISTINCT customer_id) FROM orders
SELECT status, count(*), sum(total), avg(total), min(total), max(total) FROM orders GROUP BY status
SELECT sum(qty), avg(qty), sum(order_id), avg(order_id), sum(line) FROM items
SELECT sum(total), avg(total), count(*), max(placed_at), string_agg(status, ',') FROM orders WHERE id < 0
SELECT coalesce(sum(total), 0) FROM orders WHERE id < 0
SELECT customer_id, coalesce(sum(discount), 0) AS d FROM orders GROUP BY 1 ORDER BY d DESC, 1
SELECT status, sum(CASE WHEN total > 890 THEN total ELSE 0 END) FROM orders GROUP BY status
SELECT status, sum(CASE WHEN discount IS NULL THEN 1 ELSE 0 END)::float / count(*) AS share FROM orders GROUP BY status
SELECT status, avg(CASE WHEN shipped_at IS NULL THEN 1.0 ELSE 0 END) FROM orders GROUP BY status
SELECT round(100.0 * count(*) FILTER (WHERE status = 'paid') / count(*), 1) AS pct FROM orders
SELECT sum(total) FILTER (WHERE status = 'paid'), avg(total) FILTER (WHERE weight > 20) FROM orders
SELECT customer_id, sum(total) / nullif(count(discount), 0) FROM orders GROUP BY customer_id
SELECT customer_id FROM orders GROUP BY customer_id HAVING sum(total) > 5000 AND count(*) >= ? -- 3
SELECT customer_id, avg(total) FROM orders GROUP BY customer_id HAVING avg(total) > 480 ORDER BY avg(total) DESC
SELECT region AS r, count(*) FROM customers GROUP BY r HAVING region > 'f'
SELECT upper(region), count(*) FROM customers GROUP BY upper(region)
SELECT c.id, c.name, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY c.id
SELECT coalesce(discount, 0) > 0.1, count(*) FROM orders GROUP BY 1
SELECT coalesce(discount, 0) AS d, count(*) FROM orders WHERE id < 1030 GROUP BY 1 ORDER BY 1
SELECT floor(total / 100) * 100 AS bucket, count(*) FROM orders GROUP BY 1 ORDER BY 1
SELECT width_bucket(total, 0, 800, 8), count(*) FROM orders GROUP BY 1
SELECT width_bucket(weight, 0, 20, 5), count(*) FROM orders GROUP BY 1
SELECT CASE WHEN total < 100 THEN 'small' WHEN total < 500 THEN 'medium' ELSE 'large' END size, count(*) FROM orders GROUP BY 1
SELECT region, bool_and(active), bool_or(active), every(tier > 0) FROM customers GROUP BY region
SELECT region, string_agg(name, ', ' ORDER BY name, id) FROM customers GROUP BY region
SELECT customer_id, string_agg(DISTINCT status, '/') FROM orders GROUP BY 1
SELECT string_agg(id::text, ? ORDER BY id DESC) FROM customers -- +
SELECT tier, array_agg(credit ORDER BY id), array_agg(DISTINCT region) FROM customers GROUP BY tier
SELECT customer_id, (array_agg(status ORDER BY placed_at DESC))[1] FROM orders GROUP BY 1
SELECT array_agg(id) FROM (SELECT id FROM orders ORDER BY total DESC, id LIMIT 9) t
SELECT min(name), max(email), min(signup), max(rating) FROM customers
SELECT count(DISTINCT (customer_id, status)) FROM orders
SELECT sum(DISTINCT qty), avg(DISTINCT price) FROM items
SELECT stddev(total), variance(total), stddev_pop(total), var_pop(customer_id) FROM orders
SELECT customer_id, round(stddev_samp(total), 2) FROM orders GROUP BY 1
SELECT status, sum(weight), avg(weight), max(weight) FROM orders GROUP BY 1
SELECT status, percentile_cont(0.5) WITHIN GROUP (ORDER BY total) FROM orders GROUP BY 1
SELECT percentile_cont(ARRAY[0.25, 0.5, 0.99]) WITHIN GROUP (ORDER BY weight DESC) FROM orders
SELECT status, percentile_disc(0.9) WITHIN GROUP (ORDER BY total), percentile_disc(0) WITHIN GROUP (ORDER BY due) FROM orders GROUP BY 1
SELECT percentile_cont(?::float8) WITHIN GROUP (ORDER BY shipped_at - due::timestamp) FILTER (WHERE status = 'paid') FROM orders -- 0.95
SELECT customer_id, mode() WITHIN GROUP (ORDER BY status) FROM orders GROUP BY 1
SELECT region, tier, count(*) FROM customers GROUP BY ROLLUP (region, tier)
SELECT region, active, grouping(region, active), sum(credit) FROM customers GROUP BY CUBE (region, active)
SELECT coalesce(status, 'all'), extract(year FROM due), sum(total) FROM orders GROUP BY GROUPING SETS ((status), (extract(year FROM due)), ())
SELECT * FROM (SELECT region, count(*) FROM customers GROUP BY ROLLUP (region)) t WHERE region = 'north' OR count > 50
SELECT code, count(*) FROM products GROUP BY ROLLUP (code)
SELECT category, sum(price), avg(price), min(price), max(price) FROM products GROUP BY 1
SELECT state, count(*), sum(lead_time), avg(lead_time), max(cutoff) FROM products GROUP BY state
SELECT 1 FROM orders HAVING count(*) > 1
SELECT 'all' AS scope, count(*) FROM orders GROUP BY 1

-- Money and other numbers
SELECT id, total * (1 - coalesce(discount, 0)) AS net FROM orders
SELECT id, round(total / 2, 2), total / 3, total % 7, -total, abs(total - 400) FROM orders
SELECT order_id, sum(qty * price * 1.19), round(sum(qty * price) * 0.075, 2) FROM items GROUP BY 1
SELECT sum(total * ?), sum(total / 1.2) FROM orders -- 1.0825
SELECT id / 7, id % 7, id * 2, -id / 7, id / 7.0 FROM orders
SELECT sum(id) / 100, count(*) / 7, sum(customer_id) / 9 FROM orders
SELECT ceil(total), floor(-total), round(total), trunc(total, 1), round(total, -1), sign(total - 400) FROM orders
SELECT total::int, total::float8, total::numeric(5,1), total::text, total::real FROM orders
SELECT round(weight), weight::int, weight::numeric, round(weight::numeric, 1), ceil(weight) FROM orders
SELECT weight * 2.2, weight / 3, weight + total, sqrt(weight), weight ^ 2 FROM orders
SELECT rating * 2, rating + rating, rating::numeric, rating / 3 FROM customers
SELECT greatest(credit, 0), least(credit, 100.5, id), greatest(tier, 2), nullif(tier, 2) FROM customers
SELECT sqrt(total), ln(total), log(total), power(total, 2), exp(discount), power(1 + discount, 0.5) FROM orders WHERE id < 1060
SELECT price * 2, price / 7, price + 0.5, round(price, 1), price::int FROM products
SELECT to_char(total, 'FM999,990.00'), to_char(-total, '9999D9'), to_char(id, '000000'), to_char(total, 'FM$999G999.99') FROM orders
SELECT to_char(100 * discount, 'FM990.0%'), to_char(weight, '990.99'), to_char(total, '99') FROM orders
SELECT 1, 1.50, 3000000000, 1e3, 'a', NULL, true, 2.01 / 2, 7 / 2, 1::float / 3
SELECT mod(id, 3), div(total, 7), id & 3, id >> 2, active::int FROM (SELECT id, total, total > 5 AS active FROM orders) o
SELECT CAST('12.50' AS numeric) + 1, '7'::int * 2, CAST(1.5 AS double precision), 'yes'::boolean, 'abcdef'::varchar(3)

-- Joins
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.region = 'east'
SELECT o.id, i.line, i.price, c.name FROM orders o JOIN items i ON i.order_id = o.id LEFT JOIN customers c ON c.id = o.customer_id WHERE o.id = ? -- 1044
SELECT c.region, sum(i.qty * i.price) FROM customers c, orders o, items i WHERE c.id = o.customer_id AND o.id = i.order_id AND o.due < '2024-02-01' GROUP BY 1
SELECT c.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE o.id IS NULL
SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.total > 850 AND c.tier = 1
SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.customer_id = 4
SELECT c.id, o.id FROM orders o RIGHT JOIN customers c ON o.customer_id = c.id WHERE c.id > 50
SELECT c.id, o.id FROM customers c FULL JOIN orders o ON o.customer_id = c.id AND o.id < 1020 WHERE o.id < 1050 OR o.id IS NULL
SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE coalesce(o.status, 'new') = 'new'
SELECT * FROM (SELECT id AS order_id, status FROM orders) o JOIN items USING (order_id) WHERE order_id < 1010
SELECT * FROM (SELECT id, name FROM customers WHERE id < 5) c FULL JOIN (SELECT id, sku FROM products WHERE id BETWEEN 3 AND 7) p USING (id)
SELECT id, category FROM customers NATURAL JOIN products
SELECT a.id, b.id FROM orders a JOIN orders b ON a.customer_id = b.customer_id AND b.placed_at > a.placed_at AND b.placed_at < a.placed_at + interval '3 days'
SELECT p.sku, parent.sku FROM products p LEFT JOIN products parent ON parent.id = p.parent_id
SELECT r.region, s.status FROM (SELECT DISTINCT region FROM customers) r CROSS JOIN (VALUES ('new'), ('paid')) s (status)
SELECT c.id, o.id, i.line FROM customers c LEFT JOIN (orders o JOIN items i ON i.order_id = o.id AND i.qty = 9) ON o.customer_id = c.id WHERE c.id < 9
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.tier = 1 AND o.status = 'new' OR c.tier = 2 AND o.total > 800
SELECT i.order_id, p.sku FROM items i JOIN products p ON p.id = i.product_id AND i.price < p.price
SELECT c.id, last.* FROM customers c, LATERAL (SELECT id, total FROM orders WHERE customer_id = c.id ORDER BY placed_at DESC LIMIT 2) last
SELECT c.id, s.n FROM customers c LEFT JOIN LATERAL (SELECT count(*) AS n FROM orders o WHERE o.customer_id = c.id AND o.total > 700) s ON true
SELECT c.name, t.spent FROM customers c JOIN (SELECT customer_id, sum(total) AS spent FROM orders GROUP BY 1) t ON t.customer_id = c.id WHERE c.id = 2

-- Subqueries
SELECT id FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.total > 850)
SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM items i WHERE i.order_id = o.id)
SELECT id FROM customers WHERE id IN (SELECT customer_id FROM orders WHERE status = 'cancelled') AND id < 30
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders)
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders WHERE customer_id IS NOT NULL)
SELECT id, id IN (SELECT customer_id FROM orders WHERE id < 1050) FROM customers
SELECT id FROM orders WHERE total > (SELECT avg(total) FROM orders)
SELECT id FROM orders o WHERE total > 1.7 * (SELECT avg(total) FROM orders WHERE customer_id = o.customer_id)
SELECT id FROM orders WHERE total >= ALL (SELECT total FROM orders WHERE status = 'new' AND total IS NOT NULL)
SELECT id FROM orders WHERE (customer_id, placed_at) IN (SELECT customer_id, max(placed_at) FROM orders GROUP BY 1)
SELECT id FROM orders WHERE (customer_id, status) NOT IN (SELECT customer_id, status FROM orders WHERE id < 1100)
SELECT id, (SELECT count(*) FROM orders o WHERE o.customer_id = c.id), (SELECT max(placed_at) FROM orders WHERE customer_id = c.id) AS last FROM customers c
SELECT id, coalesce((SELECT sum(total) FROM orders o WHERE o.customer_id = c.id), 0) FROM customers c
SELECT status, sum(total) / (SELECT sum(total) FROM orders) * 100 FROM orders GROUP BY status
SELECT customer_id, (SELECT name FROM customers c WHERE c.id = o.customer_id), count(*) FROM orders o GROUP BY customer_id
SELECT o.id FROM orders o JOIN items i ON i.order_id = o.id GROUP BY o.id, o.total HAVING o.total <> sum(i.qty * i.price)
SELECT id, ARRAY(SELECT line FROM items WHERE order_id = o.id ORDER BY price DESC) FROM orders o WHERE id < 1020
SELECT id, (SELECT status FROM orders WHERE customer_id = c.id ORDER BY placed_at LIMIT 1) FROM customers c
SELECT avg(n), max(n) FROM (SELECT count(*) n FROM items GROUP BY order_id) per_order
SELECT * FROM (SELECT id, total FROM orders ORDER BY id LIMIT 30) t WHERE total > 500

-- Common tables and set operations
WITH spend AS (SELECT customer_id, sum(total) AS total FROM orders GROUP BY 1) SELECT name, total FROM spend JOIN customers ON id = customer_id WHERE customer_id < 5
WITH o AS (SELECT * FROM orders), paid AS (SELECT * FROM o WHERE status = 'paid') SELECT (SELECT count(*) FROM o WHERE id < 1100), count(*) FROM paid WHERE id > 1200
WITH m (month, revenue) AS (SELECT date_trunc('month', due), sum(total) FROM orders GROUP BY 1) SELECT a.month, a.revenue - b.revenue FROM m a LEFT JOIN m b ON b.month = a.month - interval '1 month'
WITH p AS (SELECT date '2024-01-01' AS since), unused AS MATERIALIZED (SELECT 1) SELECT count(*) FROM orders, p WHERE due > since
WITH firsts AS (SELECT customer_id, date_trunc('month', min(placed_at)) AS cohort FROM orders GROUP BY 1) SELECT cohort, extract(month FROM age(date_trunc('month', placed_at), cohort)) AS n, count(DISTINCT customer_id) FROM orders JOIN firsts USING (customer_id) GROUP BY 1, 2
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10) SELECT sum(i) FROM n WHERE i > 3
WITH RECURSIVE tree AS (SELECT id, 1 AS depth, sku AS path, ARRAY[id] AS ids FROM products WHERE parent_id IS NULL UNION ALL SELECT p.id, depth + 1, path || '>' || p.sku, ids || p.id FROM products p JOIN tree t ON p.parent_id = t.id) SELECT * FROM tree ORDER BY ids
SELECT id, (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT id FROM up LIMIT 1) FROM tickets t
SELECT id, (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT p.id FROM up JOIN tickets p USING (id) WHERE p.id < 9 LIMIT 1), (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT id FROM up OFFSET 1 LIMIT 1) FROM tickets t
SELECT t.id, near.* FROM tickets t LEFT JOIN LATERAL (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT * FROM up WHERE id % 2 = 1 LIMIT 1) near ON true
SELECT id, (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT string_agg(id::text, '<') FROM up), ARRAY(WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT id FROM up), (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT count(*) FROM up), EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id FROM tickets WHERE id = t.parent_id UNION ALL SELECT p.id, p.parent_id FROM tickets p JOIN up ON p.id = up.parent_id) SELECT FROM up WHERE id = 2) FROM tickets t
SELECT id, (WITH RECURSIVE up(n) AS (SELECT t.id UNION ALL SELECT DISTINCT n / 2 FROM (SELECT * FROM up) s WHERE n > 1) SELECT n FROM up LIMIT 1) FROM tickets t
WITH RECURSIVE up (id) AS (VALUES (40) UNION SELECT parent_id FROM products JOIN up USING (id)) SELECT * FROM up
WITH RECURSIVE loan (year, owed) AS (SELECT 0, 100.00 UNION ALL SELECT year + 1, owed * 1.05 FROM loan WHERE year < 5) SELECT * FROM loan
SELECT region FROM customers UNION SELECT category FROM products ORDER BY 1
SELECT 'orders' AS kind, count(*), sum(total) FROM orders UNION ALL SELECT 'items', count(*), sum(qty) FROM items UNION ALL SELECT 'none', 0, NULL
SELECT id FROM customers EXCEPT SELECT customer_id FROM orders
SELECT customer_id FROM orders WHERE status = 'new' INTERSECT SELECT customer_id FROM orders WHERE status = 'cancelled'
SELECT tier FROM customers EXCEPT ALL SELECT line FROM items WHERE order_id < 1030
(SELECT id, total FROM orders ORDER BY total, id LIMIT 2) UNION ALL (SELECT id, credit FROM customers ORDER BY credit, id LIMIT 2) ORDER BY total DESC
SELECT * FROM (SELECT id, status FROM orders UNION ALL SELECT order_id, 'item' FROM items) t WHERE id = 1004
VALUES (1, 'a', 1.5), (2, NULL, 2)

-- Windows
SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY placed_at) FROM orders
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM customers WINDOW w AS (ORDER BY tier DESC)
SELECT id, ntile(4) OVER (ORDER BY total, id) FROM orders
SELECT id, sum(total) OVER (PARTITION BY customer_id ORDER BY placed_at) AS running FROM orders
SELECT id, avg(total) OVER (ORDER BY id ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) FROM orders
SELECT id, total - lag(total) OVER (ORDER BY id), lead(status, 2, 'none') OVER (ORDER BY id), lag(total, 1, 0) OVER (ORDER BY id) FROM orders
SELECT id, placed_at - lag(placed_at) OVER (PARTITION BY customer_id ORDER BY placed_at) AS gap FROM orders
SELECT id, first_value(total) OVER w, last_value(total) OVER w, nth_value(id, 2) OVER w FROM orders WINDOW w AS (PARTITION BY status ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
SELECT status, round(100 * sum(total) / sum(sum(total)) OVER (), 2), rank() OVER (ORDER BY avg(total)) FROM orders GROUP BY status
SELECT * FROM (SELECT id, status, row_number() OVER (PARTITION BY status ORDER BY total DESC NULLS LAST, id) AS n FROM orders) t WHERE n <= 3 AND status > 'd' AND id > 1100
SELECT id, count(*) OVER (ORDER BY shipped_at RANGE BETWEEN interval '7 days' PRECEDING AND CURRENT ROW) FROM orders
SELECT id, sum(total) OVER (ORDER BY due RANGE '3 days' PRECEDING), count(*) OVER (ORDER BY total RANGE BETWEEN 10 PRECEDING AND 0.5 FOLLOWING) FROM orders
SELECT id, count(*) OVER (ORDER BY tier GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) FROM customers
SELECT id, count(*) FILTER (WHERE status = 'paid') OVER (w ORDER BY id), max(total) OVER w FROM orders WINDOW w AS (PARTITION BY customer_id)
SELECT id, count(*) OVER () FROM orders ORDER BY id LIMIT 3
SELECT DISTINCT customer_id, first_value(status) OVER (PARTITION BY customer_id ORDER BY placed_at) FROM orders
SELECT id, sum(price) OVER (ORDER BY id), sum(coalesce(id::numeric(5,1), 0)) OVER (ORDER BY id) FROM products
SELECT month, round((revenue - lag(revenue) OVER (ORDER BY month)) / lag(revenue) OVER (ORDER BY month) * 100, 1) FROM (SELECT to_char(due, 'YYYY-MM') AS month, sum(total) AS revenue FROM orders GROUP BY 1) m

-- Time
SELECT date_trunc('day', placed_at) AS day, count(*) FROM orders GROUP BY 1 ORDER BY 1
SELECT date_trunc('week', placed_at)::date, date_trunc('quarter', shipped_at), date_trunc('hour', placed_at), date_trunc('year', due) FROM orders
SELECT date_trunc(?, placed_at) AS bucket, sum(total) FROM orders GROUP BY 1 -- month
SELECT date_trunc('day', placed_at, 'Asia/Kolkata'), date_trunc('day', placed_at AT TIME ZONE 'Europe/Berlin') FROM orders
SELECT placed_at AT TIME ZONE 'UTC', placed_at AT TIME ZONE 'UTC+2', placed_at AT TIME ZONE 'EST', shipped_at AT TIME ZONE 'America/Los_Angeles' FROM orders
SELECT shipped_at AT TIME ZONE 'UTC' AT TIME ZONE ?, timezone('CET', placed_at), placed_at AT TIME ZONE INTERVAL '-08:00' FROM orders -- Australia/Sydney
SELECT date_bin('15 minutes', placed_at, '2024-01-01'), date_bin('7 days', shipped_at, timestamp '2024-06-03') FROM orders
SELECT to_timestamp(floor(extract(epoch FROM placed_at) / 86400) * 86400) AS time, count(*) FROM orders GROUP BY 1
SELECT extract(year FROM placed_at), extract(month FROM placed_at), extract(day FROM placed_at), extract(hour FROM placed_at), extract(second FROM placed_at) FROM orders
SELECT extract(dow FROM due), extract(isodow FROM due), extract(week FROM due), extract(doy FROM due), extract(quarter FROM due), extract(isoyear FROM due), extract(epoch FROM due) FROM orders
SELECT date_part('year', placed_at), date_part('epoch', placed_at), date_part('second', shipped_at), date_part('dow', due) FROM orders
SELECT extract(hour FROM placed_at) / 6, extract(minute FROM placed_at)::int / 15 FROM orders
SELECT status, avg(extract(epoch FROM shipped_at - placed_at) / 3600) AS hours FROM orders GROUP BY 1
SELECT status, avg(shipped_at - placed_at), max(shipped_at - placed_at), sum(shipped_at - placed_at) FROM orders GROUP BY 1
SELECT id FROM orders WHERE shipped_at - placed_at > interval '7 days'
SELECT date_part('day', shipped_at - placed_at), extract(hour FROM shipped_at - placed_at), date_trunc('minute', shipped_at - placed_at) FROM orders
SELECT due - placed_at::date, due + 30, due - interval '1 month', placed_at + interval '1 day', placed_at - interval '24 hours' FROM orders
SELECT (date_trunc('month', due) + interval '1 month - 1 day')::date AS month_end FROM orders
SELECT age(timestamp '2024-03-01', signup), extract(year FROM age('2025-01-01', signup)) FROM customers
SELECT signup + tier * interval '1 week', signup + (id || ' days')::interval, signup + make_interval(months => id, secs => 1.5) FROM customers
SELECT interval '1.5 days', interval '90' minute, interval '1 year' / 5, justify_hours(interval '50 hours'), justify_interval(interval '1 mon -1 hour'), -interval '3 days 2 hours'
SELECT to_char(placed_at, 'YYYY-MM-DD HH24:MI:SS.MS'), to_char(due, 'Dy, DD Mon YY'), to_char(due, 'FMMonth FMDDth, YYYY'), to_char(shipped_at, 'HH12:MI am') FROM orders
SELECT to_char(due, 'IYYY-"W"IW'), to_char(due, 'YYYY "Q"Q'), to_char(due, 'Day'), to_char(placed_at, 'YYYY-MM-DD"T"HH24:MI:SSOF'), to_char(due, 'yyyymmdd D WW') FROM orders
SELECT to_char(shipped_at - due::timestamp + interval '15 days', 'DD "d" HH24:MI') FROM orders
SELECT to_date('2024-02-29', 'YYYY-MM-DD'), to_date('05 Dec 2000', 'DD Mon YYYY'), to_timestamp('2024-03-10 02:30:00.5', 'YYYY-MM-DD HH24:MI:SS.US'), to_date('202407', 'YYYYMM')
SELECT make_date(2024, tier, 1), make_timestamp(2024, 1, 2, 3, 4, 5.5), to_timestamp(1700000000 + id) FROM customers
SELECT placed_at::date, placed_at::time, placed_at::timestamp(0), placed_at::text, due::timestamptz, due::text FROM orders
SELECT count(*) FROM orders WHERE placed_at::time BETWEEN '09:00' AND '17:00'
SELECT id FROM orders WHERE (placed_at, shipped_at) OVERLAPS (timestamptz '2024-05-01', timestamptz '2024-05-03')
SELECT now() > '2020-01-01', current_date - current_date, now() - now(), current_timestamp = now(), 'today'::date = current_date
SELECT cutoff + interval '20 hours', extract(hour FROM cutoff), date '2024-01-01' + cutoff, lead_time * 1.5, date '2024-01-31' + lead_time FROM products
SELECT d::date, count(o.id) FROM generate_series(date '2024-03-01', date '2024-03-15', interval '1 day') d LEFT JOIN orders o ON o.placed_at::date = d::date GROUP BY 1 ORDER BY 1
SELECT generate_series(timestamp '2024-01-31', '2024-06-30', '1 month') AS month
SELECT m, coalesce(sum(total), 0) FROM generate_series((SELECT min(due) FROM orders), (SELECT max(due) + 200 FROM orders), '3 months') m LEFT JOIN orders ON due >= m AND due < m + interval '3 months' GROUP BY m
SELECT n, n * n FROM generate_series(1, ?::int, 3) AS g (n) -- 20
SELECT id, generate_series(1, tier) FROM customers
SELECT * FROM generate_series(0, 1, 0.25) WITH ORDINALITY

-- Text
SELECT lower(name), upper(name), initcap(name), length(name), octet_length(name), reverse(name) FROM customers
SELECT name || ' <' || email || '>', concat(name, ' ', email, tier, active), concat_ws('|', region, NULL, signup), 'no. ' || id FROM customers
SELECT split_part(email, '@', 2), substring(email FROM 6 FOR 2), substr(email, 6), left(name, 3), right(name, -2), position('@' IN email) FROM customers
SELECT trim(notes), ltrim(notes), trim(TRAILING 'st ' FROM notes), replace(notes, 'a', 'AA'), translate(notes, 'ae', '4'), nullif(notes, '') FROM orders
SELECT lpad(id::text, 5, '0'), rpad(name, 8, '.'), repeat('*', tier), md5(name), overlay(name PLACING '**' FROM 2), ascii(name) FROM customers
SELECT format('%s has %s (%L) %I', name, credit, region, name), format('%2$s %1$-8s|%%', region, id), quote_literal(name) FROM customers
SELECT id FROM customers WHERE name LIKE 'Ada%' OR name LIKE '%\%' OR email LIKE 'user\_1_@%'
SELECT id FROM customers WHERE name ILIKE '%émile%' OR email NOT ILIKE '%.ORG'
SELECT id FROM customers WHERE email LIKE ? -- user_2%.com
SELECT id FROM customers WHERE name ILIKE '%' || ? || '%' -- öz
SELECT id FROM orders WHERE notes LIKE '%A!_17' ESCAPE '!' OR notes LIKE ANY (ARRAY['leave%', 'FRAG%'])
SELECT id FROM customers WHERE email ~ '^user_\d{2}@' AND name !~* 'STONE$'
SELECT id FROM products WHERE sku SIMILAR TO 'SKU-00[0-2]_(A|B)%' AND starts_with(category, 't')
SELECT regexp_replace(notes, '\s+', ' ', 'g'), regexp_replace(notes, '(\d+)-(\d+)', '\2/\1'), substring(notes FROM '[0-9]+'), (regexp_match(notes, '(\w+): (\w+)'))[2] FROM orders
SELECT regexp_split_to_array(notes, '[,;]\s*'), string_to_array(notes, ' '), regexp_replace(notes, '[^[:alnum:]]', '', 'g') FROM orders
SELECT word, count(*) FROM orders, regexp_split_to_table(lower(notes), '\W+') AS word GROUP BY 1
SELECT id, regexp_matches(notes, '([a-z])([a-z]+)', 'g') FROM orders WHERE id < 1010
SELECT code || '!', length(code), code::text, upper(code), code LIKE 'c1', state::text || '?', host::text, encode(photo, 'hex'), length(photo) FROM products
SELECT ref::text, substr(ref::text, 1, 8), active::text, score::text, credit::varchar FROM customers

-- JSON and arrays
SELECT meta->>'channel', count(*) FROM orders GROUP BY 1
SELECT meta->'geo', meta->'geo'->>'lat', meta#>>'{geo,tags,0}', meta->'geo'->'tags'->-1, json_typeof(meta->'n') FROM orders
SELECT sum((meta->>'n')::int), avg((meta#>>'{geo,lat}')::numeric) FROM orders WHERE meta->>'channel' = 'web'
SELECT 'via ' || (meta->>'channel'), meta::jsonb, json_extract_path_text(meta, 'geo', 'lat'), json_array_length(meta->'geo'->'tags') FROM orders
SELECT id FROM products WHERE attrs @> '{"colour": "red", "dims": [2]}' OR attrs->'kg' = '0.250'
SELECT attrs ? 'kg', attrs ?| ARRAY['x', 'eco'], attrs['dims'][0], (attrs->'eco')::boolean, (attrs->'kg')::numeric, attrs - 'dims' || '{"a": 1}' FROM products
SELECT attrs->'colour', count(*) FROM products GROUP BY 1
SELECT id, key, value FROM products, jsonb_each_text(attrs) WHERE id < 5
SELECT id, e.value::int FROM products CROSS JOIN LATERAL jsonb_array_elements_text(attrs->'dims') e
SELECT DISTINCT jsonb_object_keys(attrs) FROM products
SELECT json_build_object('id', id, 'at', placed_at, 'total', total, 'meta', meta), jsonb_build_array(status, due, weight, NULL) FROM orders
SELECT region, json_agg(name ORDER BY id), jsonb_object_agg(id, credit), json_object_agg(id, active ORDER BY id) FROM customers GROUP BY 1
SELECT row_to_json(c), to_jsonb(c) FROM customers c
SELECT json_agg(t) FROM (SELECT id, status FROM orders ORDER BY id DESC LIMIT 3) t
SELECT id FROM products WHERE 'sale' = ANY(tags) OR tags @> '{red}' OR sizes && ARRAY[4, 9]
SELECT tags[1], tags[2:], cardinality(tags), array_length(tags, 1), array_to_string(tags, ', '), array_position(tags, 'sale'), array_remove(tags, NULL), sizes || 0 FROM products
SELECT unnest(tags) AS tag, count(*) FROM products GROUP BY 1
SELECT id, tag, n FROM products, unnest(tags) WITH ORDINALITY AS t (tag, n)
SELECT * FROM unnest(?::int[], ARRAY['a', 'b']) AS t (n, s) -- {1,2,3}
SELECT ARRAY[total, 1], ARRAY[placed_at], ARRAY[notes, status], ROW(id, notes) FROM orders WHERE id < 1010

-- As tools write them
SELECT DATE_TRUNC('week', placed_at) AS "__timestamp", status AS status, sum(total) AS "SUM(total)" FROM public.orders WHERE placed_at >= TO_TIMESTAMP('2024-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('week', placed_at), status ORDER BY "SUM(total)" DESC, 1, 2 LIMIT 10000
SELECT CAST("public"."orders"."placed_at" AS date) AS "placed_at", COUNT(*) AS "count" FROM "public"."orders" GROUP BY CAST("public"."orders"."placed_at" AS date) ORDER BY CAST("public"."orders"."placed_at" AS date) ASC
SELECT (DATE_TRUNC('week', (placed_at + INTERVAL '1 day')) + INTERVAL '-1 day') AS w, CAST(SUM(total) AS float) / NULLIF(COUNT(*), 0) FROM orders GROUP BY 1
SELECT floor(extract(epoch from placed_at)/3600)*3600 AS "time", avg(total) FROM orders WHERE placed_at BETWEEN '2024-05-01T00:00:00Z' AND '2024-05-09T06:00:00.123Z' GROUP BY 1 ORDER BY 1
SELECT count(*) AS count_1 FROM (SELECT orders.id AS orders_id, orders.meta AS orders_meta FROM orders WHERE orders.status = ?::VARCHAR) AS anon_1 -- paid
select /* dashboard 7 */ o.* from orders as o where true and o."status" = E'pa\x69d' limit 0;
TABLE customers
SELECT CAST('test plain returns' AS VARCHAR(60)) AS anon_1, pg_typeof(1.5), pg_catalog.lower('A'), pg_size_pretty(123456789::bigint)

-- Reports
WITH rfm AS (SELECT customer_id, date '2024-12-01' - max(placed_at)::date AS recency, count(*) AS frequency, sum(total) AS money FROM orders GROUP BY 1) SELECT customer_id, ntile(5) OVER (ORDER BY recency, customer_id), ntile(5) OVER (ORDER BY money DESC, customer_id) FROM rfm
WITH gaps AS (SELECT id, customer_id, placed_at, CASE WHEN placed_at - lag(placed_at) OVER (PARTITION BY customer_id ORDER BY placed_at) < interval '10 days' THEN 0 ELSE 1 END AS starts FROM orders) SELECT id, sum(starts) OVER (PARTITION BY customer_id ORDER BY placed_at) FROM gaps
WITH days AS (SELECT DISTINCT customer_id, due FROM orders) SELECT customer_id, min(due), count(*) FROM (SELECT *, due - (row_number() OVER (PARTITION BY customer_id ORDER BY due))::int AS island FROM days) t GROUP BY customer_id, island HAVING count(*) > 1
SELECT sku, revenue, sum(revenue) OVER (ORDER BY revenue DESC) / sum(revenue) OVER () AS share FROM (SELECT sku, sum(qty * i.price) AS revenue FROM items i JOIN products p ON p.id = product_id GROUP BY sku) t ORDER BY revenue DESC
SELECT a.product_id, b.product_id, count(*) FROM items a JOIN items b ON a.order_id = b.order_id AND a.product_id < b.product_id GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10
SELECT category, sum(qty * i.price) / sum(qty) AS weighted, sum(qty * (i.price - p.price)) AS margin FROM items i JOIN products p ON p.id = i.product_id GROUP BY 1
SELECT region, count(DISTINCT c.id) FILTER (WHERE o.status = 'paid') * 1.0 / count(DISTINCT c.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY 1
SELECT region, max(CASE WHEN tier = 1 THEN credit END) AS t1, min(CASE WHEN tier = 2 THEN credit ELSE 0 END) AS t2 FROM customers GROUP BY 1
SELECT CASE WHEN grouping(status) = 1 THEN 'total' ELSE status END, round(avg(total), 2) FROM orders GROUP BY ROLLUP (status) ORDER BY grouping(status), status
SELECT lower(split_part(email, '@', 2)) AS domain, count(*) FROM customers WHERE email IS NOT NULL GROUP BY domain HAVING count(*) > 1
SELECT round(avg(weight)::numeric, 2), round(sum(total)::numeric / count(*), 4), (100 * count(shipped_at)::numeric / count(*))::numeric(5,2) || '%' FROM orders
SELECT CASE WHEN count(discount) = 0 THEN 0 ELSE sum(discount) / count(discount) END FROM orders GROUP BY customer_id
SELECT b.name, count(o.id) FROM (VALUES ('low', 0, 100.5), ('high', 100.5, 1000)) b (name, lo, hi) LEFT JOIN orders o ON o.total >= lo AND o.total < hi GROUP BY 1
SELECT date_trunc('hour', placed_at) + floor(date_part('minute', placed_at) / 5) * interval '5 min' AS slot, count(*) FROM orders GROUP BY slot
SELECT extract(year FROM due) * 100 + extract(month FROM due) AS period, count(*) FROM orders WHERE extract(isodow FROM due) IN (6, 7) GROUP BY 1
SELECT to_char(placed_at, 'Dy') AS day, extract(hour FROM placed_at)::int AS hour, count(*) FROM orders GROUP BY 1, 2
SELECT id, 'Order ' || id || ': ' || coalesce(total::text, 'n/a') || ' due ' || due FROM orders
SELECT count(*) FROM (SELECT * FROM orders ORDER BY random() LIMIT 10) sample
SELECT id FROM products WHERE state = 'live'::product_state
SELECT id, total FROM orders ORDER BY customer_id FETCH FIRST 2 ROWS WITH TIES
SELECT name FROM customers ORDER BY name COLLATE "en-x-icu", id
SELECT jsonb_pretty(attrs), jsonb_set(attrs, '{kg}', '1') FROM products
SELECT id FROM orders WHERE due <@ daterange('2024-01-01', '2024-02-01')
SELECT id, (SELECT e.f8::text || e.f4::text FROM pairs WHERE id = 1) FROM edges e
SELECT e.id, l.* FROM edges e, LATERAL (SELECT e.f8::text, e.f4::text FROM pairs ORDER BY id LIMIT 2) l
SELECT id FROM edges e WHERE EXISTS (SELECT FROM pairs p WHERE p.id = 1 AND (SELECT e.f8::text FROM pairs WHERE id = p.id) = '-0')
SELECT id, (SELECT g.f8::text || g.top::text FROM pairs WHERE id = 1) FROM (SELECT id, f8, max(f4) AS top FROM edges GROUP BY id, f8) g
SELECT id, f8::text, (SELECT count(*) FROM edges i WHERE i.f8 = e.f8 OR i.f4 < e.f4) FROM edges e GROUP BY id, f8, f4
SELECT p.id, (SELECT e.f8::text FROM pairs WHERE id = 1) FROM pairs p LEFT JOIN edges e ON e.id = p.a * 17 + p.id % 2
