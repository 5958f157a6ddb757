-- Each line gives the same rows, count or SQLSTATE here as in PostgreSQL.
CREATE TABLE v (id int PRIMARY KEY, b boolean, s smallint, l bigint, r real, d double precision, n numeric(10,2), w numeric(38,10), t text, c varchar(3), y bytea, dt date, ts timestamp, tz timestamptz, u uuid, j json)
INSERT INTO v VALUES (1, true, -32768, -9223372036854775808, 0.1, 0.1, 12345678.995, -9999999999999999999999999999.9999999999, 'é😀', 'abc', '\x00ff', '1582-10-10', '1969-12-31 23:59:59.999999', '2020-03-08 02:30:00-05', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": [1, 2]}')
INSERT INTO v VALUES (2, 'off', 32767, 9223372036854775807, 'NaN', '-Infinity', -0.005, 1e-10, '', 'ab   ', '', 'infinity', '-infinity', '294246-12-31 23:59:59.999999+00', '00000000-0000-0000-0000-000000000000', 'null')
INSERT INTO v (id) VALUES (3)
INSERT INTO v (id, s, l, r, d, n, t, dt, ts, tz) VALUES (4, 2.5, -2.5, 1e-45, -0.0, 7, 42, TIMESTAMP '2001-02-03 04:05', DATE '0044-03-15 BC', '2001-02-03'::date)
INSERT INTO v (id, s, d, n, t) VALUES (5, 2.5::float8, '-0', 0.1::real, true), (6, DEFAULT, 1e308, CAST('1.005' AS numeric), 1.50)
SELECT * FROM v ORDER BY id
INSERT INTO v (id, s) VALUES (9, 32768)
INSERT INTO v (id, n) VALUES (9, 99999999.995)
INSERT INTO v (id, c) VALUES (9, 'abcd')
INSERT INTO v (id, j) VALUES (9, '{')
INSERT INTO v (id, b) VALUES (9, 1)
INSERT INTO v (id, l) VALUES (9, '1.5')
INSERT INTO v (id, l) VALUES (9, '1'::text)
INSERT INTO v (id, r) VALUES (9, 1e39)
INSERT INTO v (id, dt) VALUES (9, '2021-02-29')
INSERT INTO v (id) VALUES (NULL)
INSERT INTO v (s) VALUES (1)
INSERT INTO v DEFAULT VALUES
INSERT INTO v (id, id) VALUES (9, 9)
INSERT INTO v (id, nope) VALUES (9, 9)
INSERT INTO v (id, s) VALUES (9)
INSERT INTO v (id) VALUES (9, 9)
INSERT INTO v (id) VALUES (9), (10, 1)
INSERT INTO nope VALUES (1)
SELECT id FROM v WHERE r = 0.1 ORDER BY id
SELECT id FROM v WHERE r = '0.1' ORDER BY id
SELECT id FROM v WHERE r > 1e30 ORDER BY id
SELECT id FROM v WHERE d = 0 ORDER BY id
SELECT id FROM v WHERE id < 2.5 AND id >= 0.5 ORDER BY id
SELECT id FROM v WHERE id = 1.5
SELECT id FROM v WHERE id = 2.0
SELECT id FROM v WHERE id < 1e30 AND id > -1e30 AND 3 <= id ORDER BY id
SELECT id FROM v WHERE id > 3000000000
SELECT id FROM v WHERE id = '3000000000'
SELECT id FROM v WHERE id < 2.5::float8 ORDER BY id
SELECT id FROM v WHERE l <= -9223372036854775809
SELECT id FROM v WHERE l >= 9223372036854775807
SELECT id FROM v WHERE n > 1.005 AND n < 1e20 ORDER BY id
SELECT id FROM v WHERE n = '1.005'
SELECT id FROM v WHERE n = 0.1::float8
SELECT id FROM v WHERE w < 0 AND w > -1e40
SELECT id FROM v WHERE c = 'abcd'
SELECT id FROM v WHERE t > 'z'
SELECT id FROM v WHERE dt < TIMESTAMP '2001-02-03 00:00:01' ORDER BY id
SELECT id FROM v WHERE tz = DATE '2001-02-03'
SELECT id FROM v WHERE id = NULL
SELECT id FROM v WHERE (id BETWEEN 2 AND 4) AND (b = false)
SELECT id FROM v WHERE id BETWEEN 4 AND 2
SELECT id FROM v WHERE t = 1
SELECT id FROM v WHERE j = '1'
SELECT id FROM v WHERE id = 'x'
SELECT x.id AS renamed, x.t FROM public.v x WHERE x.id > 1 ORDER BY id LIMIT 2
SELECT v.id FROM v x
SELECT count(*) FROM v WHERE y >= ''
SELECT count(*) FROM v LIMIT 0
SELECT id FROM v LIMIT -1
SELECT nope FROM v
SELECT * FROM
SELEKT 1
UPDATE v SET s = s + 1 WHERE id = 2
UPDATE v SET s = s + 1 - 1 WHERE id = 2
UPDATE v SET l = l - 1 WHERE id = 1
UPDATE v SET l = -l WHERE id = 1
UPDATE v SET d = d * 10 WHERE id = 6
UPDATE v SET n = n * 1000000000 WHERE id = 4
UPDATE v SET n = n + 0.005, w = w + 1e-10, r = r + 0.2, d = -d, s = l, l = s WHERE id >= 3
UPDATE v SET r = r + '0.2', dt = dt + 30, t = n WHERE id <= 4
UPDATE v SET t = t + 1
UPDATE v SET s = 1, s = 2
UPDATE v SET id = NULL WHERE id = 1
UPDATE v SET id = 2 WHERE id = 1
UPDATE v SET id = id + 100 WHERE id > 4
UPDATE v SET s = 'x' WHERE id = 999
UPDATE v SET c = 'too long' WHERE id = 999
UPDATE v SET t = DEFAULT WHERE id = 1
INSERT INTO v (id, s) VALUES (1, 5), (7, 5), (7, 6) ON CONFLICT DO NOTHING
INSERT INTO v (id, s) VALUES (7, 1), (8, 1) ON CONFLICT (id) DO UPDATE SET s = v.s + excluded.s
INSERT INTO v AS old (id) VALUES (8) ON CONFLICT (id) DO UPDATE SET id = old.id + 1
INSERT INTO v (id) VALUES (20), (20) ON CONFLICT (id) DO UPDATE SET s = 0
INSERT INTO v (id) VALUES (7) ON CONFLICT (id) DO UPDATE SET s = s + 1
INSERT INTO v (id) VALUES (7) ON CONFLICT (s) DO NOTHING
INSERT INTO v (id) VALUES (7) ON CONFLICT DO UPDATE SET s = 1
SELECT * FROM v ORDER BY id
CREATE TABLE v (id int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS v (id int PRIMARY KEY)
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE bad (a int PRIMARY KEY, a int)
CREATE TABLE bad (a int, PRIMARY KEY (b))
CREATE TABLE bad (a json PRIMARY KEY)
CREATE TABLE bad (a int PRIMARY KEY,)
CREATE TABLE bad (a int PRIMARY KEY, b int DEFAULT 'x')
CREATE TABLE "Odd ""name""" (k1 text, k2 numeric(5,1), k3 real, "select" int NOT NULL DEFAULT -1, CONSTRAINT pk PRIMARY KEY (k1, k2, k3))
INSERT INTO "Odd ""name""" VALUES ('a', -1.5, 'NaN'), ('a', -1.5, -1), ('a', 2, 0), ('ab', 0, 0), ('', 9999.9, 'Infinity')
INSERT INTO "Odd ""name""" VALUES ('a', 2, '-0')
ALTER TABLE "Odd ""name""" RENAME TO k
ALTER TABLE k ALTER k2 TYPE numeric(30,1), ALTER COLUMN k3 SET DATA TYPE double precision, ADD added numeric(4,2) NOT NULL DEFAULT 1.005
INSERT INTO k VALUES ('a', -1.5, -1)
INSERT INTO k VALUES ('a', -1e25, 0.1)
SELECT * FROM k WHERE k1 = 'a' AND k2 < 0 ORDER BY k2, k3
SELECT * FROM k WHERE k1 = 'a' AND k2 = -1.5 AND k3 > 0
SELECT * FROM k WHERE k1 > 'a'
ALTER TABLE k ADD strict int NOT NULL
ALTER TABLE k ADD added int
ALTER TABLE k ADD COLUMN IF NOT EXISTS added int
ALTER TABLE k ALTER added TYPE numeric(20,2)
ALTER TABLE k ADD "select" text DEFAULT 'new', DROP "select"
ALTER TABLE k RENAME added TO k1
ALTER TABLE k RENAME COLUMN added TO fee
ALTER TABLE k DROP nope
ALTER TABLE k RENAME TO v
ALTER TABLE IF EXISTS nope ADD x int
UPDATE k SET fee = fee + 1 WHERE k1 = 'ab'
SELECT * FROM k ORDER BY k1, k2, k3
BEGIN; INSERT INTO k VALUES ('t', 1, 1); TRUNCATE k; INSERT INTO k VALUES ('t', 1, 1), ('u', 1, 1); ALTER TABLE k DROP fee; DELETE FROM k WHERE k1 = 'u'; COMMIT
SELECT * FROM k
BEGIN READ ONLY; DELETE FROM k
ROLLBACK
DROP TABLE k, nope
DROP TABLE IF EXISTS nope
TRUNCATE nope
CREATE TABLE wide (id int PRIMARY KEY, a real DEFAULT 0.1, b real DEFAULT '0.1', c real DEFAULT 0.1::real, d real DEFAULT 16777217, e real DEFAULT -0.5, s varchar(3) DEFAULT 'äb    ')
INSERT INTO wide VALUES (1)
ALTER TABLE wide ADD f real DEFAULT 0.3::float8, ADD g real DEFAULT 0.50000000001, ADD h real DEFAULT NULL, ADD i real DEFAULT 'NaN'
ALTER TABLE wide ALTER a TYPE float8, ALTER b TYPE float8, ALTER c TYPE float8, ALTER d TYPE float8, ALTER e TYPE float8, ALTER s TYPE varchar(5)
ALTER TABLE wide ALTER f TYPE float8, ALTER g TYPE float8, ALTER h TYPE float8, ALTER i TYPE float8
INSERT INTO wide VALUES (2), (3)
ALTER TABLE wide ALTER s TYPE text, DROP c
UPDATE wide SET a = DEFAULT, s = DEFAULT WHERE id = 3
SELECT * FROM wide ORDER BY id
CREATE TABLE unused (id int PRIMARY KEY, v int, s varchar(2))
INSERT INTO unused VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 'x'
INSERT INTO unused VALUES (1) ON CONFLICT (id) DO UPDATE SET s = 'long'
INSERT INTO unused VALUES (1) ON CONFLICT (id) DO UPDATE SET v = unused.v + 'x'
UPDATE unused SET v = v * (2147483647 + 1)
UPDATE unused SET v = -('x' - v)
SELECT 'x'::int FROM unused
SELECT v + 'x' FROM unused LIMIT 0
DELETE FROM unused WHERE id = NULL AND v = 'x'
SELECT * FROM unused
