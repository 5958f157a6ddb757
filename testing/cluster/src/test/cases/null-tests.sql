-- A composite is null if all its fields are, and not null only if none is. One of two fields cannot be told from a range.
-- COALESCE computes a fallback only for the rows that need it, also if two share one.
-- kind: dialect
-- before
CREATE TYPE address AS (street text, zip int, floor int);
CREATE TYPE pair AS (a int, b int);
CREATE TABLE homes (id int PRIMARY KEY, at address, p pair);
INSERT INTO homes VALUES (1, '(,,)', '(,)'), (2, '(x,,1)', '(1,)'), (3, '(",,",1,2)', '(1,2)'), (4, NULL, NULL), (5, '("",1,2)', NULL);
-- check
SELECT id FROM homes WHERE at IS NULL ORDER BY id;
SELECT id FROM homes WHERE at IS NOT NULL ORDER BY id;
SELECT id, at IS DISTINCT FROM NULL, ROW(at) IS NULL, num_nulls(at) FROM homes ORDER BY id;
SELECT id FROM homes WHERE p IS NULL ORDER BY id; -- or 0A000
SELECT id FROM homes WHERE p IS NOT NULL ORDER BY id; -- or 0A000
SELECT coalesce(id::text, 'x'::text::date::text), coalesce(md5(id::text), 'x'::text::date::text) FROM homes ORDER BY id;
