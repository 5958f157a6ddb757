-- A name that means an excluded column at the source must not come to mean something else.
-- set: source.exclude_columns=vault.pin
-- before
CREATE TABLE vault (id int PRIMARY KEY, pin int, code int);
CREATE TABLE doors (id int PRIMARY KEY, pin int, key int);
INSERT INTO vault VALUES (1, 1234, 7), (2, 5, 7);
INSERT INTO doors VALUES (1, 1234, 1), (2, 9, 2);
-- after
ALTER TABLE vault RENAME pin TO key;
-- check
SELECT id FROM doors WHERE key IN (SELECT key FROM vault) ORDER BY id; -- or 0A000
SELECT id FROM doors WHERE key IN (SELECT key FROM (SELECT * FROM vault) v) ORDER BY id; -- or 0A000
SELECT count(*) FROM doors NATURAL JOIN vault; -- or 0A000
SELECT b FROM vault v(a, b) ORDER BY a; -- or 0A000
SELECT count(*), 1 AS key FROM vault GROUP BY key; -- or 42703
SELECT a FROM vault v(a) ORDER BY a;
SELECT id, key FROM doors WHERE EXISTS (SELECT FROM vault WHERE vault.id = doors.key) ORDER BY key;
SELECT id FROM doors WHERE pin IN (SELECT pin FROM vault) ORDER BY id;
