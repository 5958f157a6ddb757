-- sales tenant
SELECT {each:date_trunc('day', placed_at)|state|details ->> 'channel'|details -> 'address' ->> 'country'}, count(*), {each:sum(total)|count(DISTINCT buyer)|sum((details ->> 'discount')::int)}
FROM orders WHERE shop = 'shop-{tenant}' AND placed_at > {now} - interval '{each:7|60} days' GROUP BY 1 ORDER BY 1

-- newest_orders tenant
SELECT o.*, (SELECT count(*) FROM order_lines l WHERE l.order_id = o.id) AS lines FROM orders o
WHERE o.shop = 'shop-{tenant}' {each: |AND state = 'open'|AND details @> '{"channel": "app"}'} ORDER BY placed_at DESC, id LIMIT 20

-- best_sellers tenant
SELECT p.title, sum(l.quantity) AS sold, sum(l.quantity * l.cents) AS cents FROM orders o JOIN order_lines l ON l.order_id = o.id JOIN products p ON p.id = l.product_id
WHERE o.shop = 'shop-{tenant}' AND o.placed_at > {now} - interval '{each:7|30} days' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- refund_reasons tenant
SELECT r.reason, count(*), sum(r.cents) FROM refunds r JOIN order_lines l ON l.id = r.line_id JOIN orders o ON o.id = l.order_id
WHERE o.shop = 'shop-{tenant}' {each: |AND o.placed_at > {now} - interval '14 days'} GROUP BY 1 ORDER BY 1

-- takings tenant
SELECT {each:p.method|p.paid_at::date}, s.currency, sum(p.cents) FROM payments p JOIN shops s ON s.slug = p.shop
WHERE p.shop = 'shop-{tenant}' AND p.paid_at > {now} - interval '30 days' GROUP BY 1, 2 ORDER BY 1, 2

-- paid_orders tenant
SELECT o.state, p.method, count(*) FROM orders o LEFT JOIN payments p ON p.shop = o.shop AND p.order_id = o.id
WHERE o.shop = 'shop-{tenant}' AND o.placed_at > {now} - interval '{each:3|30} days' GROUP BY 1, 2 ORDER BY 1, 2

-- catalogue tenant
SELECT id, title, price FROM products WHERE (shop = 'shop-{tenant}' OR shop IS NULL) {each: |AND traits ->> 'colour' = 'red'} ORDER BY price DESC, id LIMIT 25

-- ratings tenant
SELECT stars, count(*) FROM reviews WHERE shop = 'shop-{tenant}' {each: |AND body ILIKE '%slow%'} GROUP BY 1 ORDER BY 1

-- traffic tenant
SELECT event ->> '{each:kind|path}', count(*), {each:count(DISTINCT visitor)|max((event ->> 'ms')::int)} FROM visits
WHERE shop = 'shop-{tenant}' AND seen_at > {now} - interval '14 days' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20

-- delivery_times tenant
SELECT carrier, count(*) FILTER (WHERE arrived_at IS NULL), {each:max(arrived_at - sent_at)|percentile_disc(0.9) WITHIN GROUP (ORDER BY arrived_at - sent_at)}
FROM parcels WHERE shop = 'shop-{tenant}' AND sent_at > {now} - interval '30 days' GROUP BY 1 ORDER BY 1

-- campaigns tenant
SELECT campaign, count(*), count(*) FILTER (WHERE opened) FROM mails
WHERE shop = 'shop-{tenant}' AND sent_at > {now} - interval '{each:7|60} days' GROUP BY 1 ORDER BY 1

-- report tenant novel
SELECT {novel:state|details ->> 'channel'|placed_at::date|total > 100}, {novel:sum|min|max}({novel:total|total * 2|(details ->> 'discount')::int})
FROM orders WHERE shop = 'shop-{tenant}' AND placed_at > {now} - interval '{int:2,40} days' GROUP BY 1 ORDER BY 1

-- busiest_shops analyst
SELECT shop, sum(total) FROM orders WHERE placed_at > {now} - interval '1 day' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- explore analyst novel
SELECT {novel:method|paid_at::date}, {novel:sum|min|max}(cents) FROM payments WHERE paid_at > {now} - interval '{int:1,9} days' GROUP BY 1 ORDER BY 1
