CREATE ROLE tenant; CREATE ROLE pool LOGIN NOINHERIT IN ROLE tenant; CREATE ROLE heir LOGIN IN ROLE tenant; CREATE ROLE listed LOGIN; CREATE ROLE exporter LOGIN
CREATE ROLE guest; GRANT guest TO pool, heir; CREATE ROLE admin SUPERUSER; GRANT admin TO pool
DO $$BEGIN EXECUTE format('ALTER ROLE listed SET app.closed = %L', repeat('0,', 6000) || '1'); END$$
ALTER ROLE listed SET application_name = '42'; ALTER ROLE listed SET xmloption = document; ALTER ROLE listed SET statement_timeout = '600000000us'
ALTER ROLE exporter SET row_security = 'of'; ALTER DATABASE postgres SET app.region = 'north'
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE TABLE numbers (n int PRIMARY KEY, word text); INSERT INTO numbers SELECT n, 'Zoë ' || n FROM generate_series(1, 6) n
CREATE TABLE ticks (id serial PRIMARY KEY, mood mood)
CREATE TABLE stock (id int PRIMARY KEY, paid int, owed int); INSERT INTO stock VALUES (1, 1, 2)
CREATE TABLE notes (id int PRIMARY KEY, tenant text); INSERT INTO notes VALUES (1, '42'), (2, '0042'), (3, '7'), (4, '42'), (5, '7'), (6, 'null')
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant IN (current_setting('app.tenant', true), current_setting('application_name')))
CREATE TABLE letters (id int PRIMARY KEY); INSERT INTO letters VALUES (1), (3)
ALTER TABLE letters ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON letters USING (id::text <> ALL (string_to_array(current_setting('app.closed'), ',')))
CREATE TABLE switched (id int PRIMARY KEY); INSERT INTO switched VALUES (1)
ALTER TABLE switched ENABLE ROW LEVEL SECURITY; CREATE POLICY unless ON switched USING (current_setting(current_setting('app.switch'), true) IS DISTINCT FROM 'on')
CREATE VIEW powers AS SELECT current_setting('is_superuser') AS superuser, current_setting('app.region', true) AS region
CREATE VIEW hashed_region AS SELECT hashtext(current_setting('app.region', true))
CREATE VIEW release AS SELECT current_setting('server_version_num') AS number
CREATE FUNCTION release_number() RETURNS text LANGUAGE plpgsql AS $$BEGIN LOOP RETURN current_setting('server_version_num'); END LOOP; END$$
CREATE FUNCTION scaled(n int DEFAULT 1, factor int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT coalesce(n, 0) * factor'
CREATE TABLE visits (id int PRIMARY KEY, at timestamp(0), zoned timestamptz(1), clock time(2), took interval(0), span interval day, flags bit(3), marks varbit(4), fees numeric(6,2)[], codes varchar(3)[], moments timestamp(0)[], wide numeric(50,2), rounded numeric(4,-1), code char(3))
CREATE TABLE rounded (id int PRIMARY KEY, at timestamp, whole timestamp(0) GENERATED ALWAYS AS (at) STORED)
INSERT INTO visits (id, at) VALUES (1, '2024-01-01 10:00:01'); CREATE VIEW seen AS TABLE visits
CREATE FUNCTION visit_time(moment timestamp) RETURNS timestamp LANGUAGE plpgsql STABLE AS $$DECLARE wanted visits.at%TYPE := moment; BEGIN RETURN wanted; END$$
GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC
