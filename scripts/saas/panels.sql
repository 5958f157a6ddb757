-- A name, and then its query on one line, as a BI tool would send it. pgbench writes the values of :p, :a, :b, :from and :to into the text.
-- series
SELECT floor(extract(epoch FROM at) / 3600) * 3600 AS "time", count(*), avg(millis) FROM events WHERE at BETWEEN to_timestamp(:from) AND to_timestamp(:to) AND project = :p GROUP BY 1 ORDER BY 1;
-- error rate
SELECT kind, round(100.0 * sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) / count(*), 2) AS rate, max(millis) FROM events WHERE project = :p AND at > now() - interval '7 days' GROUP BY kind HAVING count(*) > 10 ORDER BY rate DESC, kind;
-- dimension in a subquery
SELECT "source"."plan", CAST("source"."paid_at" AS date), sum("source"."amount") FROM (SELECT p.paid_at, p.amount, p.state, a.plan, a.country FROM payments p LEFT JOIN accounts a ON p.account = a.id) AS "source" WHERE "source"."state" = 'paid' AND "source"."country" = 'c:p' GROUP BY 1, 2 ORDER BY 1, 2;
-- window on a partner
SELECT l.product, sum(l.seats * l.price) AS revenue FROM payment_lines l JOIN payments p ON p.id = l.payment WHERE p.paid_at >= now() - interval '7 days' AND p.state = 'paid' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- count distinct
SELECT kind, count(DISTINCT visitor), count(*) FROM events WHERE project = :p AND at > now() - interval '7 days' GROUP BY 1 ORDER BY 1;
-- IN list
SELECT browser, count(*) FROM events WHERE project = :p AND kind IN ('k:a', 'k:b') AND at > now() - interval '14 days' GROUP BY 1 ORDER BY 1;
-- optional filter
SELECT date_trunc('day', at), count(*) FROM events WHERE (:p = 0 OR project = :p) AND kind = 'k:a' GROUP BY 1 ORDER BY 1;
-- WITH
WITH recent AS (SELECT * FROM events WHERE at >= now() - interval '7 days') SELECT a.country, count(*) FROM recent r JOIN accounts a ON a.id = r.account WHERE r.project = :p GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- share of the total
SELECT kind, count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 1), rank() OVER (ORDER BY count(*) DESC) FROM events WHERE project = :p GROUP BY 1 ORDER BY 1;
-- scalar subqueries
SELECT (SELECT count(*) FROM events WHERE project = :p AND at > now() - interval '7 days') AS events, (SELECT sum(amount) FROM payments WHERE state = 'paid') AS revenue;
-- totals joined to a dimension
SELECT a.name, t.n FROM (SELECT account, count(*) AS n FROM events WHERE project = :p GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10) t JOIN accounts a ON a.id = t.account ORDER BY 2 DESC, 1;
-- gaps filled
SELECT d, coalesce(t.n, 0) FROM generate_series(date_trunc('day', now()) - interval '13 days', now(), interval '1 day') d LEFT JOIN (SELECT date_trunc('day', at) AS day, count(*) AS n FROM events WHERE project = :p AND at >= date_trunc('day', now()) - interval '13 days' GROUP BY 1) t ON t.day = d ORDER BY 1;
-- numeric without a scale
SELECT date_trunc('week', paid_at), sum(fee), avg(fee) FROM payments WHERE state = 'paid' GROUP BY 1 ORDER BY 1;
-- extremes of floats
SELECT date_trunc('day', at), min(cpu), max(cpu) FROM readings WHERE host = 'h:p' AND at > now() - interval '14 days' GROUP BY 1 ORDER BY 1;
-- mean of floats
SELECT date_trunc('day', at), avg(cpu) FROM readings WHERE host = 'h:p' AND at > now() - interval '14 days' GROUP BY 1 ORDER BY 1;
-- latest rows
SELECT at, kind, millis FROM events WHERE project = :p AND status = 500 AND at > now() - interval '1 day' ORDER BY at DESC LIMIT 20;
-- percentile
SELECT kind, percentile_cont(0.95) WITHIN GROUP (ORDER BY millis) FROM events WHERE project = :p AND at > now() - interval '7 days' GROUP BY 1 ORDER BY 1;
