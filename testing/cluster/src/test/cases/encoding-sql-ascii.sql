-- In SQL_ASCII each byte is a character.
-- database: TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'
-- before
CREATE TABLE people (id int PRIMARY KEY, name text, code char(9), hash text GENERATED ALWAYS AS (md5(name)) STORED);
INSERT INTO people VALUES (1, 'Müller', 'é'), (2, '€ 5', 'x'), (3, 'Šárka', 'ÿ'), (4, 'plain', NULL), (5, '', ''), (6, NULL, NULL);
CREATE VIEW sizes AS SELECT id, octet_length(name) FROM people;
-- check
SELECT * FROM people JOIN sizes USING (id) ORDER BY id;
SELECT md5(name), bit_length(name), octet_length(code), ascii(name), sha256(name::bytea), convert_to(name, 'UTF8') FROM people ORDER BY id;
SELECT 'é'::bytea, '{é}'::bytea[], md5('é'), ascii('€'), chr(65), 'é'::name;
SELECT length(name), length(code), strpos(name, 'l'), position('r' IN name), lower(name), upper(name) FROM people ORDER BY id;
SELECT name LIKE 'M_ller', name NOT LIKE 'M__ller', name ILIKE 'm__LLER', name LIKE 'Mü%', code LIKE '_________', name SIMILAR TO 'M_ller' FROM people ORDER BY id;
SELECT name ~ '^M.ller', regexp_count(name, '.'), regexp_instr(name, 'r'), substring(name FROM 'M(.*)er'), regexp_replace(name, '[^a-z]', '?', 'g') FROM people ORDER BY id;
SELECT regexp_split_to_array(name, 'l'), regexp_matches(name, '([^l]+)(l)') FROM people ORDER BY id;
SELECT left(name, 3), right(name, 6), substr(name, 4), substring(name, 1, 3), lpad(name, 9, '.'), overlay(name PLACING 'é' FROM 4), format('%9s', name), name::varchar(3), name::char(9), rtrim(name, 'r') FROM people WHERE id <> 3 ORDER BY id;
SELECT string_agg(name, 'é' ORDER BY id), min(name), max(name COLLATE "POSIX"), count(*) FILTER (WHERE name > 'é') FROM people;
SELECT name FROM people ORDER BY name;
SELECT name FROM people ORDER BY name COLLATE "C" LIMIT 4;
SELECT length(repeat('é', 70)::name); -- or 0A000
SELECT relname FROM pg_class WHERE relname ~ '^(people)$';
SELECT translate(name, 'ül', 'ue'), reverse(name), string_to_array(name, NULL) FROM people WHERE id > 3 ORDER BY id;
SELECT translate(name, 'ül', 'ue') FROM people WHERE id = 1;
SELECT length(left(name, 2)) FROM people ORDER BY id; -- or 0A000
SELECT cardinality(string_to_array(name, NULL)) FROM people ORDER BY id; -- or 0A000
SELECT E'\303\274', length(E'\303\274'), jsonb_build_object('àr', 1, 'zzz', 2, 'é', 3);
SELECT length(E'\374'); -- or 0A000
