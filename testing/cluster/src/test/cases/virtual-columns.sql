-- Beside a virtual column, PostgreSQL cannot log a large value that an update leaves alone. It must come from the mirror.
-- needs: PostgreSQL 18
-- no copy: docs
-- set: source.exclude_columns=vault.pin
-- before
CREATE TABLE vault (id int PRIMARY KEY, pin int, twin int GENERATED ALWAYS AS (pin) STORED, echo int GENERATED ALWAYS AS (pin) VIRTUAL);
INSERT INTO vault VALUES (1, 1234);
CREATE TABLE docs (shelf text, id int, views int, twice int GENERATED ALWAYS AS (views * 2) VIRTUAL, body text, raw bytea,
  share int GENERATED ALWAYS AS (100 / views) VIRTUAL, kept int GENERATED ALWAYS AS (views + 1) STORED, PRIMARY KEY (id, shelf));
CREATE FUNCTION large(seed int) RETURNS text RETURN (SELECT string_agg(md5(seed || '/' || g), '') FROM generate_series(1, 500) g);
INSERT INTO docs (shelf, id, views, body, raw) SELECT 'a', id, 0, large(id), large(-id)::bytea FROM generate_series(1, 5) id;
CREATE TABLE codes (id int PRIMARY KEY, s text, short varchar(2) GENERATED ALWAYS AS (s) VIRTUAL, padded char(2) GENERATED ALWAYS AS (s) VIRTUAL,
  cut varchar(2) GENERATED ALWAYS AS (s::varchar(2)) VIRTUAL, list varchar(2)[] GENERATED ALWAYS AS (ARRAY[s]) VIRTUAL,
  number varchar(1) GENERATED ALWAYS AS (id * 3) VIRTUAL);
INSERT INTO codes VALUES (1, 'a'), (2, 'ab   '), (3, NULL), (4, 'abc');
-- after
UPDATE docs SET body = large(10) WHERE id = 1;
UPDATE docs SET views = views + 1 WHERE id < 4;
UPDATE docs SET id = 20, shelf = 'b' WHERE id = 2;
BEGIN; DELETE FROM docs WHERE id = 3; INSERT INTO docs (shelf, id, views, body) VALUES ('a', 3, 5, large(30)); UPDATE docs SET views = 7 WHERE id IN (3, 20); COMMIT;
BEGIN; UPDATE docs SET body = large(40) WHERE id = 4; ROLLBACK;
UPDATE docs SET views = 4 WHERE id = 4;
-- check
SELECT *, short || '.', octet_length(padded) FROM codes WHERE id < 4 ORDER BY id;
SELECT cut FROM codes ORDER BY id;
SELECT short FROM codes;
SELECT padded FROM codes;
SELECT list FROM codes;
SELECT number FROM codes;
SELECT shelf, id, views, twice, kept, md5(body), md5(raw) FROM docs ORDER BY id;
SELECT * FROM docs WHERE id < 5 ORDER BY id;
SELECT share FROM docs;
-- The source has no row for these, so the mirror must not show one.
SELECT twin FROM vault WHERE current_database() IN ('live', 'applied'); -- or 0A000, 42703
SELECT echo FROM vault WHERE current_database() IN ('live', 'applied'); -- or 0A000, 42703
