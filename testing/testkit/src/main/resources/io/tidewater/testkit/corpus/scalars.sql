-- Expressions that once got another answer than PostgreSQL's, or none.
SELECT id, date_trunc('day', ts) = '2024-01-31 01:00', date_trunc('month', ts) <> '2024-02-15' FROM edges
SELECT count(*) FROM edges WHERE date_trunc('month', ts) <> '2024-02-15' OR id + 0 = 9
SELECT id, date_trunc('month', ts) <= 'infinity', date_trunc('year', ts) > '-infinity', date_trunc('day', ts) = 'infinity' FROM edges
SELECT id FROM edges WHERE d <= timestamp 'infinity' OR d > timestamp '-infinity' OR ts::date = 'infinity' OR id + 0 = 9
SELECT id FROM products WHERE tags = ALL (SELECT tags FROM products WHERE id = 3)
SELECT id, tags > ANY (SELECT tags FROM products WHERE id = 3) FROM products
SELECT id FROM products WHERE sizes BETWEEN '{1,2,3}' AND '{1,NULL}'
SELECT mode() WITHIN GROUP (ORDER BY x) FROM unnest('{1,NaN,NaN,2}'::float8[]) x
SELECT id, (ts, NULL::timestamp) OVERLAPS (timestamp '2000-01-01', timestamp '2001-01-01'), (ts, d::timestamp) OVERLAPS (d::timestamp, ts) FROM edges
SELECT id, (cutoff, lead_time) OVERLAPS (time '12:00', interval '1 hour') FROM products
SELECT ('{1,2}'::int[])[1], ('{1,2}'::int[])[1:], ('[1]'::jsonb)[0], (CASE WHEN true THEN '{1}'::int[] END)[1]
SELECT id, (ARRAY[1, id])[i4], (ARRAY[1, id])[i4:2147483647] FROM edges
SELECT id, i2 << i4, i2 >> 1, i4::oid, i4::oid::int4, lcm(0, i4), right(t, i4) FROM edges
SELECT id, t::"char"::text FROM edges WHERE t < 'z'
SELECT id, lag(tags, 2, '{x}') OVER (ORDER BY id), lag(tags[NULL::int], 1, sku) OVER (ORDER BY id) FROM products
SELECT json_agg(tags ORDER BY id), json_object_agg(parent_id, id ORDER BY id) FILTER (WHERE parent_id > 0) FROM products
SELECT unnest('{1,2,3}'::int[]), json_each_text('{"a": 1}')
SELECT json_build_object(sku, 1, id, 2) FROM products
SELECT id, CASE WHEN id < 0 THEN 'none'::text::product_state ELSE state END FROM products
SELECT id, least(f8, 5), greatest(f4, -1), greatest(ARRAY[f8], '{-1}') FROM edges
SELECT pg_size_pretty('-9223372036854775808'::int8), decode('61 62', 'hex'), make_interval(0, 0, 0, 0, 2147483647, 2147483647, 0.0000015)
SELECT id, width_bucket(n, 1, 1, NULL), make_timestamp(NULL, 1, 1, 99, 1, f8), overlay(t PLACING NULL FROM -id), NULL::timestamp AT TIME ZONE iv FROM edges
SELECT id, date 'infinity' - i4, num_nulls(ROW(i4, t)), ROW(ROW(i4)) IS NULL, i4 IS NULL::int FROM edges
SELECT exp(-0.00000001), 999999.999 ^ 0.5
SELECT id, array_remove('{}'::int[], 3), array_positions('{}'::int[], id) FROM pairs
SELECT id, s FROM pairs, generate_series(NULL, id, 0) s
SELECT int8range(9223372036854775807, 9223372036854775807, '()')
SELECT id, repeat(t, 30)::name FROM edges
SELECT mode() WITHIN GROUP (ORDER BY x), U&'\0301' ~ '[[:punct:]]' FROM (VALUES ('{-0}'::float8[]), ('{NaN}'), ('{-0}')) v(x)
SELECT max(ARRAY[1 / (id - 1)]::text[]) FILTER (WHERE id > 1) FROM pairs
SELECT width_bucket('Infinity', 1e400, 0, 2)

-- Interpolation neither underflows nor overflows with an error.
SELECT percentile_cont(0.1) WITHIN GROUP (ORDER BY v) FROM (VALUES (0::float8), ('5e-324')) s(v)
SELECT percentile_cont(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY v) FROM (VALUES ('-1.7e308'::float8), ('1.7e308')) s(v)

-- A logarithm's scale comes from an estimate.
SELECT v, ln(v), log10(v), log(v, 7) FROM (VALUES (exp(10.0)), (22026.5), (22027), (exp(-10.0)), (exp(100.0)), (exp(1.0)), (exp(-1.0)), (1e-30), (1e4)) s(v)

-- A name has the collation C unless it is made from text.
SELECT upper((n, t)::name::text), upper(ARRAY[n]::name), upper(t::name::text), (n, t)::name ~ '[[:alpha:]]' FROM (VALUES (1, 'é'), (2, 'a')) s(n, t)

-- The least interval.
SELECT sum(v), min(v)::text FROM (SELECT CASE WHEN id = 1 THEN interval '-9223372036854775808 microseconds' END AS v FROM pairs WHERE id = 1) s
