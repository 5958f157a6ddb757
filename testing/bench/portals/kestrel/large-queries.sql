-- Each query has its name above it, and below it one that counts the rows in its window. A tenant's name begins with T.

-- pulse 3h
SELECT date_trunc('minute', booked_at) AS t, count(*) AS bookings, sum(weight_kg) AS v FROM shipments WHERE booked_at >= {now} - interval '3 hours' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM shipments s WHERE booked_at >= {now} - interval '3 hours'

-- backlog 24h
SELECT region, count(*) AS n, sum(weight_kg::float8) / 1000 AS tonnes FROM shipments WHERE status <> 'delivered' AND booked_at >= {now} - interval '24 hours' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM shipments s WHERE booked_at >= {now} - interval '24 hours'

-- revenue today
SELECT s.region, sum(i.total) AS revenue, avg(i.total::float8 / s.weight_kg) AS per_kg FROM shipments s JOIN invoices i USING (shipment_id) WHERE s.booked_at >= {now} - interval '12 hours' GROUP BY 1 ORDER BY 2 DESC
SELECT 2 * count(*) FROM shipments s WHERE booked_at >= {now} - interval '12 hours'

-- month sum 30d
SELECT issued_at::date AS d, sum(total) AS v FROM invoices WHERE issued_at >= {now} - interval '30 days' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM shipments s WHERE booked_at >= {now} - interval '30 days'

-- month distinct 30d
SELECT issued_at::date AS d, count(DISTINCT customer_id) AS v FROM invoices WHERE issued_at >= {now} - interval '30 days' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM shipments s WHERE booked_at >= {now} - interval '30 days'

-- top_customers 24h
SELECT c.customer_id, c.name, sum(i.total) AS revenue, count(*) AS n FROM invoices i JOIN customers c ON c.customer_id = i.customer_id WHERE i.issued_at >= {now} - interval '24 hours' GROUP BY c.customer_id, c.name ORDER BY revenue DESC, c.customer_id LIMIT 20
SELECT count(*) FROM shipments s WHERE booked_at >= {now} - interval '24 hours'

-- goods category 5m
SELECT l.category, sum(l.amount) AS amount, sum(l.quantity) AS units FROM shipments s JOIN line_items l ON l.shipment_id = s.shipment_id WHERE s.booked_at >= {now} - interval '5 minutes' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
SELECT (SELECT count(*) FROM shipments s WHERE s.booked_at >= {now} - interval '5 minutes') + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.booked_at >= {now} - interval '5 minutes')

-- goods sku 5m
SELECT l.sku, sum(l.amount) AS amount, sum(l.quantity) AS units FROM shipments s JOIN line_items l ON l.shipment_id = s.shipment_id WHERE s.booked_at >= {now} - interval '5 minutes' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
SELECT (SELECT count(*) FROM shipments s WHERE s.booked_at >= {now} - interval '5 minutes') + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.booked_at >= {now} - interval '5 minutes')

-- handling_time 15m
SELECT service_level, percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM updated_at - booked_at)) AS median, percentile_cont(0.99) WITHIN GROUP (ORDER BY extract(epoch FROM updated_at - booked_at)) AS p99 FROM shipments WHERE updated_at > booked_at AND updated_at >= {now} - interval '15 minutes' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM shipments s WHERE updated_at >= {now} - interval '15 minutes'

-- unbalanced 1m
SELECT count(*) AS n, count(*) FILTER (WHERE i.subtotal <> l.amount) AS unbalanced FROM invoices i, LATERAL (SELECT sum(amount) AS amount FROM line_items WHERE shipment_id = i.shipment_id) l WHERE i.issued_at >= {now} - interval '1 minute'
SELECT (SELECT count(*) FROM shipments s WHERE s.booked_at >= {now} - interval '1 minute') + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.booked_at >= {now} - interval '1 minute')

-- held 6h
SELECT s.tracking_code, c.name, s.depot_id, s.updated_at, i.total FROM shipments s JOIN customers c ON c.customer_id = s.customer_id JOIN invoices i ON i.shipment_id = s.shipment_id WHERE s.status = 'delayed' AND s.updated_at >= {now} - interval '6 hours' ORDER BY i.total DESC, s.shipment_id LIMIT 50
SELECT 2 * count(*) FROM shipments s WHERE updated_at >= {now} - interval '6 hours'

-- explore_shipments 24h
SELECT c.region AS a, s.service_level AS b, avg(i.total::float8 / s.weight_kg) AS x, count(DISTINCT s.destination) AS y FROM shipments s JOIN invoices i USING (shipment_id) JOIN customers c ON c.customer_id = s.customer_id WHERE s.booked_at >= {now} - interval '24 hours' AND s.weight_kg > 4000 GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 1000
SELECT 2 * count(*) FROM shipments s WHERE booked_at >= {now} - interval '24 hours'

-- explore_goods 5m
SELECT split_part(l.category, '-', 2) AS a, s.region AS b, sum(l.amount - l.quantity * l.unit_price) AS x, count(*) FILTER (WHERE l.amount > 5000) AS y FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.booked_at >= {now} - interval '5 minutes' AND l.quantity > 4 GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 1000
SELECT (SELECT count(*) FROM shipments s WHERE s.booked_at >= {now} - interval '5 minutes') + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.booked_at >= {now} - interval '5 minutes')

-- all lines by region, category
SELECT s.region, l.category, sum(l.amount) AS v FROM shipments s JOIN line_items l USING (shipment_id) WHERE l.quantity > 4 GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10
SELECT (SELECT count(*) FROM shipments s WHERE true) + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE true)

-- T spend_by
SELECT s.destination AS label, sum(i.total) AS spend, count(*) AS n FROM invoices i JOIN shipments s ON s.shipment_id = i.shipment_id WHERE i.customer_id = 0 GROUP BY 1 ORDER BY spend DESC, label LIMIT 10
SELECT 2 * count(*) FROM shipments s WHERE customer_id = 0

-- T top_goods
SELECT l.category AS item, sum(l.amount) AS v FROM shipments s JOIN line_items l ON l.shipment_id = s.shipment_id WHERE s.customer_id = 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
SELECT (SELECT count(*) FROM shipments s WHERE s.customer_id = 0) + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.customer_id = 0)

-- T goods_tiles
SELECT count(DISTINCT l.sku) AS kinds, count(DISTINCT s.shipment_id) AS n, coalesce(sum(l.quantity), 0) AS units FROM line_items l JOIN shipments s USING (shipment_id) WHERE s.customer_id = 0 AND s.booked_at >= {now} - interval '30 days'
SELECT (SELECT count(*) FROM shipments s WHERE s.customer_id = 0) + (SELECT count(*) FROM shipments s JOIN line_items l USING (shipment_id) WHERE s.customer_id = 0)
