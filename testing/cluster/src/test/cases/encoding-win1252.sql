-- Functions go by the bytes that a text has at the source.
-- database: TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C'
-- before
CREATE TABLE people (id int PRIMARY KEY, name text, code char(9), hash text GENERATED ALWAYS AS (md5(name)) STORED);
INSERT INTO people VALUES (1, 'Müller', 'é'), (2, '€ 5', 'x'), (3, 'Šárka', 'ÿ'), (4, 'plain', NULL), (5, '', ''), (6, NULL, NULL);
CREATE TABLE docs AS SELECT '{"àr": 1, "zzz": 2}'::jsonb AS doc;
CREATE VIEW sizes AS SELECT id, octet_length(name) FROM people;
CREATE SCHEMA ééééééééééééééééééééééééééééééé_schema;
CREATE TABLE ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_table (id int PRIMARY KEY, ééééééééééééééééééééééééééééééé_ int, ééééééééééééééééééééééééééééééé_net int, twice int GENERATED ALWAYS AS (ééééééééééééééééééééééééééééééé_net * 2) STORED);
INSERT INTO ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_table VALUES (1, 9000, 100);
CREATE TYPE ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_type_that_has_a_name_of_the_full_length AS ENUM ('a');
CREATE TABLE typed (id int PRIMARY KEY, e ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_type_that_has_a_name_of_the_full_length);
CREATE VIEW amounts AS SELECT ééééééééééééééééééééééééééééééé_net AS amount FROM ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_table;
CREATE TABLE "Škoda" ("€" int PRIMARY KEY); COMMENT ON TABLE "Škoda" IS 'in €'; CREATE VIEW prices AS SELECT "€" FROM "Škoda";
-- check
SELECT pg_get_indexdef(conindid), pg_get_indexdef(conindid, 1, false), pg_get_constraintdef(oid), obj_description(conrelid, 'pg_class'), pg_get_viewdef('prices') IS NULL FROM pg_constraint WHERE conrelid = '"Škoda"'::regclass;
SELECT ééééééééééééééééééééééééééééééé_net, twice, amount, ééééééééééééééééééééééééééééééé_ééééééééééééééééééééééééééééééé_.id FROM ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_table ééééééééééééééééééééééééééééééé_ééééééééééééééééééééééééééééééé_, amounts;
SELECT 'ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_table'::regclass;
SELECT * FROM people JOIN sizes USING (id) ORDER BY id;
SELECT md5(name), bit_length(name), octet_length(code), ascii(name), sha256(name::bytea), convert_to(name, 'UTF8') FROM people ORDER BY id;
SELECT 'é'::bytea, '{é}'::bytea[], md5('é'), ascii('€'), chr(65), 'é'::name;
SELECT length(name), length(code), strpos(name, 'l'), position('r' IN name), lower(name), upper(name) FROM people ORDER BY id;
SELECT name LIKE 'M_ller', name NOT LIKE 'M__ller', name ILIKE 'm__LLER', name LIKE 'Mü%', code LIKE '_________', name SIMILAR TO 'M_ller' FROM people ORDER BY id;
SELECT name ~ '^M.ller', regexp_count(name, '.'), regexp_instr(name, 'r'), substring(name FROM 'M(.*)er'), regexp_replace(name, '[^a-z]', '?', 'g') FROM people ORDER BY id;
SELECT regexp_split_to_array(name, 'l'), regexp_matches(name, '([^l]+)(l)') FROM people ORDER BY id;
SELECT left(name, 3), right(name, 6), substr(name, 4), substring(name, 1, 3), lpad(name, 9, '.'), overlay(name PLACING 'é' FROM 4), format('%9s', name), name::varchar(3), name::char(9), rtrim(name, 'r') FROM people WHERE id <> 3 ORDER BY id;
SELECT string_agg(name, 'é' ORDER BY id), min(name), max(name COLLATE "POSIX"), count(*) FILTER (WHERE name > 'é') FROM people WHERE id NOT IN (2, 3);
SELECT name FROM people ORDER BY name; -- or 0A000
SELECT name FROM people ORDER BY name COLLATE "POSIX" LIMIT 4; -- or 0A000
SELECT length(repeat('é', 70)::name), repeat('é', 40)::name, '{ééééééééééééééééééééééééééééééé_table}'::name[];
SELECT column_name FROM information_schema.columns WHERE table_name = 'ééééééééééééééééééééééééééééééé_table' ORDER BY ordinal_position;
SELECT 'ééééééééééééééééééééééééééééééé_schema.ééééééééééééééééééééééééééééééé_type_that_has_a_name_of_the_full_length_and_more'::regtype, to_regtype('Étape');
SELECT relname FROM pg_class WHERE relname ~ '^(people)$';
SELECT id FROM people WHERE name LIKE chr(128) || '%' OR name ~ '[à-ÿ]' ORDER BY id;
SELECT id FROM people WHERE name ~ '[Š-Ž]' ORDER BY id; -- or 0A000
SELECT chr(256);
SELECT id FROM people WHERE name ~ '\200' ORDER BY id; -- or 0A000
SELECT id FROM people WHERE name ~ '\115' ORDER BY id; -- or 0A000
SELECT id FROM people WHERE name ~ '(l)\1e' ORDER BY id;
SELECT jsonb_build_object('àr', 1, 'zzz', 2, '€', 3, 'ÿ', ARRAY['{"zz": 1, "\u00e9": 2}'::jsonb]), '[{"éé": 1, "abc": {"zz": 0, "ü": "\n"}}]'::jsonb;
SELECT doc = '{"zzz": 2, "àr": 1}', doc || '{"é": 0}', doc - 'x', jsonb_set(doc, '{ÿ}', '1'), doc::json::jsonb, jsonb_object_keys(doc || doc) FROM docs;
SELECT jsonb_object_agg(name, id), jsonb_agg(to_jsonb(p)) FROM (SELECT id, name, 1 AS "éé" FROM people WHERE id < 5 ORDER BY id) p;
SELECT length(E'\303\274'), E'\374', E'\x80\047\\374 é', E'\774', E'\xfc'::bytea, id FROM people WHERE name = E'M\374ller';
PREPARE b(bytea, bytea[], name) AS SELECT $1, $2, octet_length($3::text); EXECUTE b('Müller', '{é}', 'éééééééééééééééééééééééééééééééééééééééééééééééééééééééééééééééééééééé');
SET application_name = 'x'; PREPARE p(text) AS SELECT $1 || E'\351'; EXECUTE p(E'\303\274');
SELECT E'\201'; -- or 0A000
SET application_name = 'pg_dump'; SELECT conname FROM pg_constraint WHERE conrelid = '"Škoda"'::regclass ORDER BY conrelid, conname;
