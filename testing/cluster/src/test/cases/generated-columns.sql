-- Generated columns that the log lacks are computed, or refused where they are used.
-- set: source.exclude_columns=vault.pin,vault.secret
-- before
CREATE TYPE size AS ENUM ('small', 'large');
CREATE DOMAIN cents AS numeric(8, 2);
CREATE FUNCTION abs(int) RETURNS int IMMUTABLE RETURN 7;
CREATE TABLE lines (id int PRIMARY KEY, total int GENERATED ALWAYS AS (qty * 10) STORED, qty int, note text,
  sure int GENERATED ALWAYS AS (coalesce(qty, 0)) STORED, third cents GENERATED ALWAYS AS (qty / 3.0) STORED,
  rounded int GENERATED ALWAYS AS (qty / 4.0) STORED, loud varchar(9) GENERATED ALWAYS AS (upper(note) || '\') STORED,
  due timestamp(0) GENERATED ALWAYS AS (timestamp '2026-03-04' + qty * interval '0.3 s') STORED,
  class size GENERATED ALWAYS AS (CASE WHEN qty > 2 THEN 'large'::size ELSE 'small'::size END) STORED);
CREATE TABLE totals (id int PRIMARY KEY, total int);
CREATE TABLE odd (id int PRIMARY KEY, own int GENERATED ALWAYS AS (public.abs(id)) STORED,
  words tsvector GENERATED ALWAYS AS (to_tsvector('simple', id::text)) STORED);
CREATE TABLE vault (id int PRIMARY KEY, pin int, twin int GENERATED ALWAYS AS (pin) STORED, secret int GENERATED ALWAYS AS (id * 7) STORED);
INSERT INTO lines (id, qty, note) VALUES (1, 2, 'a'), (2, NULL, NULL);
INSERT INTO totals VALUES (1, 20), (2, 3), (9, 50);
INSERT INTO odd VALUES (1);
CREATE TABLE early (id int PRIMARY KEY, price numeric(10, 2), tax numeric(10, 2) GENERATED ALWAYS AS (price * 0.0825) STORED,
  twice numeric(10, 2) GENERATED ALWAYS AS (price * 2) STORED);
CREATE TABLE late (LIKE early INCLUDING ALL);
INSERT INTO early VALUES (1, 19.99);
INSERT INTO late VALUES (1, 19.99);
ALTER TABLE early ALTER tax TYPE numeric(12, 4), ALTER twice TYPE numeric(12, 4);
CREATE TABLE printed (id int PRIMARY KEY, f float8, b bytea, digits text GENERATED ALWAYS AS (f::text || ' ') STORED,
  bytes text GENERATED ALWAYS AS (md5(b::text)) STORED, hex text GENERATED ALWAYS AS (encode(b, 'hex') || id) STORED,
  exact numeric(8, 2) GENERATED ALWAYS AS (round(f::numeric * 7, 2)) STORED, twice float8 GENERATED ALWAYS AS (f * 2) STORED,
  spelled text GENERATED ALWAYS AS (f::numeric::text) STORED);
INSERT INTO printed SELECT id, 1, '' FROM generate_series(1, 100000) id;
CREATE EXTENSION ltree;
CREATE TABLE paths (id int PRIMARY KEY, path ltree, spelled text GENERATED ALWAYS AS (path::text) STORED);
INSERT INTO paths VALUES (1, 'a.b');
-- after
BEGIN; SET LOCAL extra_float_digits = 0; SET LOCAL bytea_output = escape; INSERT INTO printed VALUES (0, 0.1::float8 + 0.2::float8, 'a'); COMMIT;
ALTER TABLE late ALTER tax TYPE numeric(12, 4);
ALTER TABLE late ALTER twice TYPE numeric(12, 2);
INSERT INTO lines (id, qty, note) VALUES (3, 5, 'b');
ALTER TABLE lines RENAME qty TO amount;
INSERT INTO vault VALUES (1, 1234);
-- check
SELECT digits FROM printed WHERE id = 0; -- or 0A000
SELECT bytes FROM printed WHERE id = 0; -- or 0A000
SELECT hex, exact, twice, spelled FROM printed WHERE id = 0;
SELECT spelled FROM paths;
SELECT * FROM lines ORDER BY id;
SELECT l, to_json(l) FROM lines l GROUP BY id ORDER BY id;
SELECT id FROM totals WHERE total IN (SELECT total FROM lines) ORDER BY id;
SELECT count(*) FROM totals NATURAL JOIN lines;
SELECT t.id, sure FROM totals t LEFT JOIN lines USING (id) WHERE sure IS NULL OR sure = 0 ORDER BY 1;
SELECT id, third FROM lines WHERE total > 10 AND id < 9 ORDER BY class DESC LIMIT 1;
SELECT column_name FROM information_schema.columns WHERE table_name = 'lines' ORDER BY ordinal_position;
SELECT id, (SELECT count(*) FROM vault) FROM odd;
SELECT * FROM odd; -- or 0A000
SELECT own FROM odd; -- or 0A000
SELECT id FROM odd WHERE words IS NULL; -- or 0A000
SELECT id, price, twice FROM early;
SELECT id, price, twice FROM late;
SELECT tax FROM early; -- or 0A000
SELECT tax FROM late; -- or 0A000, 55000
-- The source has no row for these, so the mirror must not show one.
SELECT twin FROM vault WHERE current_database() IN ('live', 'applied'); -- or 0A000, 42703
SELECT secret FROM vault WHERE current_database() IN ('live', 'applied'); -- or 42703, 42703
