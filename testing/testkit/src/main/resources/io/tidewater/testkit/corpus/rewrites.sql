-- Queries that DuckDB, left to itself, answers wrongly or fails on. They read the tables of the generated queries.

-- top_n_window_elimination: the first row of a group whose sort key is NULL
SELECT id, b FROM (SELECT id, b, row_number() OVER (PARTITION BY a ORDER BY b) AS n FROM ones) s WHERE n = 1
SELECT id, d FROM (SELECT id, d, row_number() OVER (PARTITION BY a ORDER BY d DESC NULLS LAST) AS n FROM ones) s WHERE n = 1
SELECT x.id, y.* FROM twos x LEFT JOIN LATERAL (SELECT id, b FROM ones WHERE a = x.id ORDER BY b LIMIT 1) y ON true

-- join_elimination
SELECT count(*) FROM twos x LEFT JOIN (SELECT a, unnest(array_agg(id)) FROM ones GROUP BY a) y ON y.a = x.id
SELECT count(*) FROM twos x LEFT JOIN (SELECT a, unnest(ARRAY[1, 2]) FROM (SELECT DISTINCT a FROM ones) d) y ON y.a = x.id

-- window_self_join
SELECT count(*) FROM (SELECT count(*) OVER (PARTITION BY r) AS c FROM (SELECT random() AS r FROM many) q) s WHERE c >= 1
SELECT count(*) = max(c) FROM (SELECT count(*) OVER (PARTITION BY id > 0) AS c FROM many TABLESAMPLE BERNOULLI (50)) s

-- deliminator, in_clause, and the join on two inequalities
SELECT id, EXISTS (SELECT FROM twos y WHERE y.n <> x.n AND x.a = y.b AND x.b = y.a) FROM twos x
SELECT x.id, y.id FROM twos x RIGHT JOIN (SELECT DISTINCT ON (n) * FROM threes ORDER BY n, id) y ON x.n > y.n WHERE x.id NOT IN (0, 1, 3, 5, 8, 9, NULL) AND y.id <= 2 OR x.a IN (0, 1, 3, 5, 8, 9, 3) AND (y.b >= 1 OR y.a IN (0, 1, 3, 5, 8, 9, 3))
SELECT id, CASE WHEN b <> 0 THEN 12 / b IN (1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26) END FROM ones
SELECT count(*) FROM (SELECT * FROM many WHERE id < 1100) x JOIN (SELECT * FROM many WHERE id > 1050) y ON x.id > y.id + 1 AND x.a >= y.a

-- Equal or both null
SELECT id FROM ones WHERE NOT (a = b OR a IS NULL AND b IS NULL)
SELECT id, a = b OR a IS NULL AND b IS NULL, id > 0 AND a = b OR id > 0 AND a IS NULL AND b IS NULL FROM ones
SELECT x.id, y.id FROM ones x LEFT JOIN twos y ON x.a = y.a OR x.a IS NULL AND y.a IS NULL

-- Windows that shared partitions
SELECT id, count(*) OVER (PARTITION BY a, a), count(*) OVER (PARTITION BY a, b) FROM ones
SELECT x.id, count(*) OVER (PARTITION BY x.a, y.id), count(*) OVER (PARTITION BY x.a, x.b) FROM ones x JOIN twos y ON y.id = x.a
SELECT y.* FROM twos x, LATERAL (SELECT id, count(*) OVER (PARTITION BY a) AS p, count(*) OVER (PARTITION BY b) AS q FROM ones WHERE a = x.id) y

-- Frames
SELECT id, sum(b) OVER w, first_value(a) OVER w, last_value(a) OVER w FROM ones WINDOW w AS (ORDER BY a NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 0 PRECEDING)
SELECT id, count(*) OVER (ORDER BY a DESC RANGE BETWEEN 1 PRECEDING AND 3 PRECEDING EXCLUDE TIES) FROM twos
SELECT id, count(*) OVER w, sum(a) OVER w FROM ones WINDOW w AS (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING EXCLUDE TIES)
SELECT id, sum(id) OVER (ORDER BY -9223372036854775807 + a RANGE 40000 PRECEDING) FROM ones
SELECT count(one) FROM (SELECT first_value(1) OVER (ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) AS one FROM ones) x
SELECT dense_rank() OVER () FROM solo x LEFT JOIN (VALUES (3, 2), (2, 3)) y(a, b) ON x.a = y.a WHERE y.b IS NULL

-- Totals of correlated grouping sets
SELECT x.id, y.* FROM twos x, LATERAL (SELECT b, grouping(b), count(*) FROM ones WHERE a = x.id GROUP BY ROLLUP (b)) y
SELECT id, (SELECT 'total' FROM ones WHERE a = x.id GROUP BY ROLLUP (b) LIMIT 1) FROM twos x
SELECT id, (SELECT max(g) FROM (SELECT grouping(b) AS g FROM ones WHERE a = x.id GROUP BY ROLLUP (b)) s) FROM twos x
SELECT x.id, y.* FROM twos x, LATERAL (SELECT count(*) FROM ones WHERE a = x.id GROUP BY GROUPING SETS ((), ())) y
WITH w AS (SELECT * FROM nothing) SELECT x.id, y.* FROM threes x, LATERAL (SELECT * FROM (SELECT a, grouping(a) AS g, count(*) FROM w GROUP BY ROLLUP (a)) s WHERE x.id > g) y

-- Limits
WITH w AS (SELECT * FROM twos) SELECT id, (SELECT count(*) FROM (SELECT * FROM w ORDER BY id LIMIT 9223372036854775807 OFFSET 1) y WHERE y.a = x.a) FROM ones x
SELECT id, ARRAY(SELECT id FROM ones WHERE a = x.id ORDER BY id DESC LIMIT ? OFFSET ?) FROM twos x -- 2 | 1
SELECT x.id, y.id FROM twos x, LATERAL (SELECT DISTINCT ON (a) id FROM ones ORDER BY a, id LIMIT x.a) y
SELECT id, ARRAY(SELECT id FROM twos WHERE a = x.a ORDER BY 1 LIMIT 9223372036854775807 OFFSET 1) FROM ones x
SELECT a FROM ones ORDER BY a OFFSET 1 FETCH FIRST 0 ROWS WITH TIES

-- Arrays that hold NULL
SELECT id, arr > ALL (SELECT arr FROM solo), arr = ALL (SELECT arr FROM ones WHERE id < 4), words <= ANY (SELECT words FROM threes) FROM ones
SELECT x.id, y.id FROM ones x FULL JOIN threes y ON x.arr = y.arr AND x.words <= y.words
SELECT x.id, y.id FROM ones x JOIN threes y ON ARRAY[x.a, x.b] <> ARRAY[y.a, y.b] AND x.arr >= y.arr

-- Negative zero
SELECT DISTINCT ON (r) id, f, r, fs FROM twins ORDER BY r, id
SELECT min(fs), max(r), (SELECT fs FROM twins WHERE id = 1), (SELECT r FROM twins WHERE id = 1) FROM twins WHERE id = 1
SELECT f, r FROM twins WHERE id = 1 EXCEPT ALL SELECT 3, 3

-- Common tables and outer joins within subqueries
WITH w AS (SELECT * FROM ones) SELECT x.id, y.iv, y.f FROM w x JOIN w y ON x.a = y.a
SELECT id, (WITH w AS (SELECT * FROM threes WHERE a = (SELECT x.a)) SELECT sum((SELECT count(*) FROM ones z WHERE z.a = y.id AND EXISTS (SELECT FROM w WHERE w.a = z.b))) FROM ones y) FROM threes x
WITH w AS (SELECT * FROM ones) SELECT id, (SELECT count(*) FROM twos y WHERE x.a IN (SELECT b FROM w)) FROM threes x
WITH w AS MATERIALIZED (SELECT id, b AS a, d FROM ones) SELECT x.id, y.id FROM w x LEFT JOIN blanks y ON x.a = y.id AND x.d > ALL (SELECT d FROM w)
SELECT x.id, y.id FROM ones x LEFT JOIN LATERAL (SELECT * FROM twos WHERE a = x.a) y ON x.id + y.id > 3
SELECT x.id, y.id FROM ones x LEFT JOIN twos y ON x.a = y.a AND EXISTS (SELECT FROM threes WHERE id = x.id)

-- A second row is an error only where it is read.
SELECT coalesce(id, (SELECT a FROM twos)), CASE WHEN id = 2 THEN (SELECT y.id FROM twos y WHERE y.a = x.a) END FROM ones x

-- Equal calls draw apart, but ORDER BY means the one that is selected.
SELECT sum(random()) = sum(random()), max(random()) OVER () = max(random()) OVER () FROM ones
SELECT bool_and(r >= before) FROM (SELECT r, lag(r) OVER () AS before FROM (SELECT sum(random()) AS r FROM many GROUP BY a ORDER BY sum(random())) s) s

-- A lateral subquery draws anew for each row, and an ordered one keeps its order through a lateral join.
SELECT count(*) = count(DISTINCT r) FROM ones x, LATERAL (SELECT random() + coalesce(x.a * 0, 0) AS r OFFSET 0) y WHERE x.id IN (2, 4, 7)
SELECT string_agg(x.id || ':' || e, ' ') FROM (SELECT * FROM threes ORDER BY b) x, unnest(ARRAY[x.b, x.a]) e

-- Joining with a constant null keeps the type that a default is cast to.
SELECT id, lead(a::text || NULL, 1, 'ab') OVER (ORDER BY id) FROM ones
SELECT id, lag(decode(md5(a::text), 'hex') || NULL::bytea, 1, 'ab') OVER (ORDER BY id) FROM ones

-- Constants that depend on settings, which PostgreSQL computes only for a row that needs them
SELECT coalesce(id::text, 'never'::text::date::text), CASE WHEN id < 0 THEN json_build_object(NULL::text, 1) END FROM ones

-- What is never read does not fail
SELECT id, (SELECT y.b FROM twos y WHERE 1 = 1) FROM nothing x
SELECT id FROM ones ORDER BY id LIMIT (SELECT id FROM twos WHERE id = 2)
SELECT id, json_build_object(a, 1 / (id - id)) ->> NULL::int4 FROM ones
SELECT (SELECT r::float8 FROM twins WHERE id = 1), CASE WHEN id > 0 THEN (SELECT r::float8 FROM twins y WHERE y.id = x.id) END FROM twins x

-- A function that needs only its argument's type still computes it
SELECT pg_typeof(count(*)) FROM ones
SELECT enum_first(max(m)), enum_range(min(m)) FROM samples
SELECT pg_typeof(unnest(ARRAY[a, b])) FROM ones
SELECT pg_get_partkeydef(min(id)::oid) FROM ones
SELECT jsonb_build_object('a', a, NULL::timestamptz, b), 'never'::text::date FROM ones WHERE id = 1000
SELECT id, s.* FROM ones x, json_to_record(to_json(ARRAY[(ARRAY[x.a])[0]])) s(a float8) WHERE id = 1000

-- A hash join on a constant key and then an array, beside null keys
SELECT x.id, (SELECT count(*) FROM (WITH w AS (TABLE ones) SELECT y.id FROM w z JOIN w y ON z.arr = y.arr) s WHERE s.id = x.a) FROM twos x
SELECT x.id, (SELECT count(*) FROM (WITH w AS (TABLE ones) SELECT y.id FROM w z JOIN w y ON NOT z.arr <> y.arr) s WHERE s.id = x.a) FROM twos x
SELECT x.id, y.id FROM (SELECT *, 1 AS k FROM ones OFFSET 0) x JOIN (SELECT *, 1 AS k FROM ones OFFSET 0) y ON x.k = y.k AND x.arr = y.arr
SELECT x.id, y.id FROM (SELECT *, 1 AS k FROM ones OFFSET 0) x JOIN (SELECT *, 1 AS k FROM ones OFFSET 0) y ON x.k = y.k AND x.arr IS NOT DISTINCT FROM y.arr AND x.a = y.a
SELECT x.id, y.id, x.fs = (SELECT fs FROM twins WHERE id = 2) FROM twins x JOIN twins y ON x.fs = y.fs
-- A common table's scan keeps whatever any one of its readers needs.
WITH w AS (SELECT a, count(*) AS n FROM many GROUP BY a) SELECT x.n, y.n FROM w x, w y WHERE x.a = 1 AND y.a > 1
WITH w AS (SELECT id, a, b FROM ones UNION ALL SELECT id, b, a FROM twos) SELECT x.id, y.id FROM w x JOIN w y ON x.b = y.b WHERE x.a = 1 AND y.a IN (0, 2)
WITH w AS (SELECT * FROM ones) SELECT x.id, y.id FROM w x, w y WHERE x.a = 1 AND y.b = 2
WITH w AS (SELECT * FROM ones) SELECT x.id, y.id FROM w x, w y WHERE x.a = 1 AND (y.a = 2 OR y.a IS NULL)
WITH w AS (SELECT * FROM ones) SELECT x.id, y.id FROM w x LEFT JOIN w y ON x.a = 1 AND y.a = 2
WITH w AS (SELECT * FROM ones) SELECT id, (SELECT count(*) FROM w) FROM w WHERE a = 1
WITH w AS (SELECT * FROM ones) SELECT id FROM w WHERE a = 1 AND 5 NOT IN (SELECT a FROM w)
WITH w AS (SELECT * FROM ones ORDER BY id LIMIT 4) SELECT x.id, y.id FROM w x, w y WHERE x.a = 1 AND y.a = 2
WITH w AS (SELECT a, rank() OVER (ORDER BY a) AS r FROM ones) SELECT x.r, y.r FROM w x, w y WHERE x.a = 1 AND y.a = 2
WITH v AS (SELECT * FROM ones), w AS (SELECT * FROM v) SELECT x.id, y.id, z.id FROM w x, w y, v z WHERE x.a = 1 AND y.a = 2 AND z.a = 0

-- An outer array as a key of a subquery's join, and the text that it is passed in as
SELECT x.id, y.* FROM (VALUES (1, 7, ARRAY[1, 2]), (2, 2, NULL)) x(id, a, arr) LEFT JOIN LATERAL (SELECT x.a, s.* FROM (WITH w AS (TABLE twos) SELECT q.a, p.b, q.arr FROM w p LEFT JOIN w q ON p.id = q.b) s WHERE s.arr >= x.arr) y ON true
SELECT (SELECT x.t FROM solo p, solo q LIMIT 1), (SELECT x.b FROM solo p, solo q LIMIT 1) FROM (SELECT ARRAY['', ' a ', 'NULL', 'null', NULL, '''', '"', '\', '\\', '\''', 'a\b', '''a''', '"a"', 'a,b', '[', ']', '{}', '()', 'é', E'\n', E'a\t', E'\ta'] AS t, ARRAY['\x00275c2c'::bytea, '', NULL] AS b FROM solo) x

-- A table that is named as two columns are
SELECT b.a, count(*) FROM ones a JOIN twos b USING (id) GROUP BY b.a

-- The join on two inequalities, for which points and ranges meet in the cells of a grid
SELECT x.id, y.id FROM ones x JOIN ones y ON x.b BETWEEN y.a AND y.id
SELECT x.id, y.id FROM ones x, twos y WHERE x.a > y.id - 2 AND y.id + 1 > x.a AND y.id <> 3
SELECT x.id, y.id FROM ones x LEFT JOIN ones y ON x.b BETWEEN y.a AND y.b AND x.id <> y.id AND y.id > 2 AND x.id % 2 = 0
SELECT x.id, y.id FROM ones y RIGHT JOIN ones x ON x.b >= y.a AND x.b < y.b AND x.id + y.id > 6
SELECT x.id, y.id FROM ones x LEFT JOIN ones y ON x.b BETWEEN y.a AND y.b AND y.id < 0
SELECT x.id, y.id, z.id FROM ones x JOIN ones y ON x.a BETWEEN y.a AND y.b JOIN twos z ON z.id BETWEEN x.b AND y.id
SELECT count(*) FROM ones x JOIN ones y ON x.id BETWEEN 10 / y.a AND 20 / y.a WHERE y.a + 1 <> 1
SELECT id, (SELECT count(*) FROM ones x JOIN ones y ON x.b BETWEEN y.a AND y.b WHERE x.id > t.id) FROM twos t
WITH v (n) AS (VALUES ('NaN'::float8), ('Infinity'), ('-Infinity'), (0), ('-0'), (1e308), (-1e308), (1e-320), (1.5), (NULL)) SELECT p.n, r.low, r.high FROM v p LEFT JOIN (SELECT a.n AS low, b.n AS high FROM v a, v b) r ON p.n BETWEEN r.low AND r.high
WITH v (n) AS (VALUES (9223372036854775807), (9223372036854775806), (-9223372036854775807), (0), (1), (NULL)) SELECT p.n, r.low, r.high FROM v p JOIN (SELECT a.n AS low, b.n AS high FROM v a, v b) r ON p.n BETWEEN r.low AND r.high
WITH v (n) AS (VALUES ('infinity'::date), ('-infinity'), ('2024-02-29'), ('0044-03-15 BC'), ('9999-12-31'), (NULL)) SELECT p.n, r.low, r.high FROM v p JOIN (SELECT a.n AS low, b.n AS high FROM v a, v b) r ON p.n BETWEEN r.low AND r.high
WITH v AS (SELECT timestamptz '1969-12-31' + i * i * interval '1.5 s' AS n, i FROM generate_series(1, 900) i UNION ALL VALUES ('infinity'::timestamptz, 0), ('-infinity', 0)) SELECT count(*), sum(p.i * r.i) FROM v p JOIN v r ON p.n BETWEEN r.n AND r.n + r.i % 7 * interval '9 min'
SELECT count(*), sum(p * r) FROM generate_series(-500, 500) p JOIN generate_series(-500, 500, 7) r ON (p * 0.1)::numeric(9, 1) BETWEEN (r * 0.1)::numeric(9, 1) AND ((r + r % 20) * 0.1)::numeric(9, 1)
SELECT x.id, y.id FROM ones y LEFT JOIN ones x ON x.b BETWEEN y.a AND y.b AND x.id <> y.id AND y.id > 2 AND x.id % 2 = 0
SELECT y.a, count(x.id), count(*) FROM ones x RIGHT JOIN (SELECT a, b FROM ones UNION ALL SELECT a, b FROM ones) y ON x.id > y.a AND x.id <= y.b * 3 GROUP BY 1
SELECT r, count(p) FROM generate_series(-500, 500, 7) r LEFT JOIN generate_series(-400, 400, 3) p ON p BETWEEN r AND r + r % 20 GROUP BY r
SELECT id FROM twos WHERE id IN (SELECT x.id FROM ones y LEFT JOIN ones x ON x.b BETWEEN y.a AND y.b)
SELECT r, count(p) FROM generate_series(-20, 20) r LEFT JOIN generate_series(-90, 90) p ON p BETWEEN r AND r + 100 / r WHERE abs(r) > 0 GROUP BY r
SELECT code, count(p) FROM generate_series(1, 30) p RIGHT JOIN unnest(ARRAY['5', 'none', '29', '70']) code ON p BETWEEN code::int AND code::int + 3 WHERE code ~ '^\d+$' GROUP BY code
SELECT EXISTS (SELECT FROM twos t WHERE t.id = x.a + 1), count(*) FROM ones x GROUP BY EXISTS (SELECT FROM twos t WHERE t.id = x.a + 1)
SELECT CASE WHEN a IN (SELECT id FROM twos) THEN 'in' ELSE 'out' END, count(*) FROM ones GROUP BY ROLLUP (CASE WHEN a IN (SELECT id FROM twos) THEN 'in' ELSE 'out' END)
SELECT count(*) FROM ones x GROUP BY (SELECT max(id) FROM twos t WHERE t.id < x.a) ORDER BY (SELECT max(id) FROM twos t WHERE t.id < x.a) DESC LIMIT 2
SELECT DISTINCT (SELECT max(id) FROM twos t WHERE t.id < x.a) FROM ones x ORDER BY (SELECT max(id) FROM twos t WHERE t.id < x.a) LIMIT 2
SELECT DISTINCT ON ((SELECT max(id) FROM twos t WHERE t.id < x.a)) id FROM ones x ORDER BY (SELECT max(id) FROM twos t WHERE t.id < x.a), id
SELECT (SELECT max(id) FROM twos t WHERE t.id < x.a OFFSET 1), (SELECT max(id) FROM twos t WHERE t.id < x.a OFFSET 0) FROM ones x GROUP BY 1, (SELECT max(id) FROM twos t WHERE t.id < x.a OFFSET 0)
