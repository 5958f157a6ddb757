-- The tables and functions of people.grammar.
CREATE EXTENSION citext;

CREATE EXTENSION intarray;

CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);

CREATE TABLE teams (id integer PRIMARY KEY, name text, budget numeric(8, 2));

CREATE TABLE people (
    id integer PRIMARY KEY, team integer, plain text, bytes text COLLATE "C", german text COLLATE "de-x-icu", login text COLLATE blind,
    tag citext, code char(6), points integer, day date, pay numeric(8, 2), ratio float8, marks integer[]
);

INSERT INTO teams SELECT n, name, n * 40 FROM unnest('{east,West,north,NULL}'::text[]) WITH ORDINALITY names(name, n);

INSERT INTO people
SELECT g, nullif(g % 6, 0), w[g % 9], w[g % 8], w[g % 10], w[g % 7], (ARRAY['apple', 'Pear', 'quince', 'Bob'])[g % 5], w[g % 11],
    nullif(g % 13, 3), date '2024-01-01' + nullif(g % 12, 5) * 9, g * 37 % 1000 / 8.0, g % 17 / 4.0, ARRAY[g % 3, nullif(g, 50)]
FROM generate_series(1, 90) g, (VALUES ('{ann,Ann,bob,Zoe,émile,Ärger,ANN}'::text[])) words(w);

CREATE FUNCTION listed () RETURNS TABLE (id integer, plain text, bytes text, german text, login text) LANGUAGE sql STABLE
AS 'SELECT id, plain, bytes, german, login FROM people';

CREATE FUNCTION shifted () RETURNS SETOF people LANGUAGE sql STABLE
AS 'SELECT id, team, bytes, german, login, plain, tag, code, points, day, pay, ratio, marks FROM people';

CREATE FUNCTION shifted_from (least_id integer) RETURNS SETOF people LANGUAGE sql STRICT
AS 'SELECT id, team, bytes, german, login, plain, tag, code, points, day, pay, ratio, marks FROM people WHERE id >= least_id';

CREATE FUNCTION person (wanted integer, OUT id integer, OUT plain text, OUT bytes text, OUT german text, OUT login text) LANGUAGE sql STABLE
AS 'SELECT id, plain, bytes, german, login FROM people WHERE id = wanted';

CREATE FUNCTION login_of (wanted integer) RETURNS text LANGUAGE sql STABLE AS 'SELECT login FROM people WHERE id = wanted';

CREATE FUNCTION same (word text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT word';

CREATE FUNCTION paired (word anyelement, OUT own anyelement, OUT fixed text) LANGUAGE sql IMMUTABLE AS 'SELECT word, word::text';

CREATE FUNCTION doubled (word text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN word || word; END';

ANALYZE;
