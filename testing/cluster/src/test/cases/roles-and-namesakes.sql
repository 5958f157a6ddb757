-- The owner's sessions start as a role that may not use one schema of the path, and a new view hides a table.
-- before
CREATE ROLE clerk;
CREATE SCHEMA closed;
CREATE SCHEMA clerk AUTHORIZATION clerk;
CREATE TABLE closed.rates (id int PRIMARY KEY);
CREATE TABLE public.rates (id int PRIMARY KEY);
CREATE TABLE clerk.mine (id int PRIMARY KEY);
CREATE TABLE public.mine (id int PRIMARY KEY);
CREATE TABLE public.hidden (id int PRIMARY KEY);
INSERT INTO closed.rates VALUES (1);
INSERT INTO public.rates VALUES (2);
INSERT INTO clerk.mine VALUES (3);
INSERT INTO public.hidden VALUES (4);
GRANT SELECT ON ALL TABLES IN SCHEMA public, clerk TO clerk;
-- after
ALTER ROLE postgres SET search_path = closed, "$user", public;
ALTER ROLE postgres SET role = clerk;
SET ROLE clerk;
CREATE VIEW clerk.hidden AS SELECT 5 AS id;
-- check
SELECT id FROM rates;
SELECT id FROM mine;
SELECT current_schema();
SELECT id FROM hidden; -- or 42P01
