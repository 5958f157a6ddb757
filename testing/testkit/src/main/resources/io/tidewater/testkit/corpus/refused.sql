-- The queries of the other files that PostgreSQL answers and the mirror refuses. The tests allow no others, and no fewer.
SELECT name FROM customers ORDER BY name COLLATE "en-x-icu", id
SELECT id % 14, sum(free), avg(free), stddev(free), variance(wide), stddev(i8) FROM edges GROUP BY 1
SELECT '{{1,2},{3,4}}'::int[], '[0:1]={1,2}'::int[]
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
SELECT to_number('1,234.56', 'FM9,999.99')
SELECT to_number('1,000,000', 'FM9G999G999')
SELECT to_char(0, 'FM0,S')
SELECT to_char(5, '999 (99)'), to_char(5, 'RN')
SELECT ' 1 '::json#>'{}'
SELECT (SELECT * FROM (SELECT 1 AS one) t), interval '1' year, interval '1 2' day to hour
SELECT date '2024-01-01' + 2000000000
SELECT id, ntile(a) OVER (ORDER BY id) FROM pairs
SELECT t IS NULL, t IS NOT NULL, (parent_id, subject) IS NULL, ROW(ROW(NULL)) IS NULL FROM accounts a LEFT JOIN (SELECT id, account_id, parent_id, subject FROM tickets) t ON t.account_id = a.id
SELECT generate_series(1, generate_series(1, 3)), unnest(ARRAY[1, 2])
SELECT id, unnest(string_to_array(unnest(ARRAY['a,b', 'c']), ',')), generate_series(1, 2) FROM pairs
SELECT booked, booked @> at, days * days FROM tickets, events WHERE events.id < 3
SELECT width_bucket(seats, ARRAY[5, 1, 10]), width_bucket(seats, '{}'::int[]) FROM accounts
SELECT flags || '1' FROM tickets
SELECT to_char(12345.67::real, '99999.99')
SELECT regexp_match('aaa', '(a+)+')
SELECT regexp_match('aab', '(\w*)*')
SELECT regexp_match(',b.abbb,', '(?:(b))*$')
SELECT regexp_match('ab', 'a?(?:ab)?(b?)')
SELECT DISTINCT ON (id) id, generate_series(9, 1, -1) FROM customers ORDER BY id
SELECT count(*) = count(x) FROM orders o, generate_series(1, (random() * 9)::int + 0 * o.id) WITH ORDINALITY g (x, n)
SELECT rank(100) WITHIN GROUP (ORDER BY amount), percent_rank(100) WITHIN GROUP (ORDER BY amount) FROM events
SELECT stddev(total), var_pop(total), percentile_cont(0.5) WITHIN GROUP (ORDER BY total) FROM readings WHERE sensor = 'broken'
SELECT total::numeric(40,1), to_char(total, '999D9') FROM readings WHERE total <> 'Infinity'
SELECT to_char(amount, 'L9,999.99'), to_char(id, 'FM999th') FROM events
SELECT sum(cost), max(cost) FROM tickets
SELECT extract(year FROM churned_on), extract(epoch FROM churned_on) FROM accounts
SELECT to_char(spent, 'HH24:MI:SS'), date_trunc('hour', spent), spent / 2, spent::time, spent > '1 day', (id || ' days')::interval, make_interval(mins => id), spent::interval(0) FROM tickets
SELECT INTERVAL '1:30' HOUR TO MINUTE, INTERVAL '1-2' YEAR TO MONTH, INTERVAL '1.5' HOUR, spent::interval minute, 'P1DT2H'::interval FROM tickets
SELECT to_date('2024-W05', 'IYYY-"W"IW')
SELECT date_trunc(u, opened_at), date_part(u, opened_at) FROM tickets, unnest(ARRAY['day', 'week', 'year']) u
SELECT normalize("Company Name", NFD) = "Company Name", "Company Name" COLLATE "C" < 'a' FROM accounts
SELECT id FROM tickets WHERE to_tsvector('english', subject) @@ to_tsquery('log')
SELECT jsonb_path_query_array(props, '$.items[*].sku'), jsonb_path_exists(props, '$.items[*] ? (@.qty > 1)') FROM events
SELECT array_agg(ARRAY[id, parent_id] ORDER BY id) FROM tickets
SELECT 'a' LIKE 'a\'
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
