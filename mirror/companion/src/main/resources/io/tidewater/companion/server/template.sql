-- What every database of the companion starts with. The superuser runs it.
-- squawk-ignore-file renaming-object
CREATE SCHEMA "tidewater companion";

GRANT USAGE ON SCHEMA "tidewater companion" TO PUBLIC;

GRANT CREATE ON SCHEMA "tidewater companion",
public TO "tidewater declarer";

SET
  search_path = "tidewater companion";

CREATE EXTENSION postgres_fdw;

REVOKE
EXECUTE ON ALL FUNCTIONS IN SCHEMA "tidewater companion"
FROM
  PUBLIC;

-- Locking it makes an open transaction notice what has been declared since it began.
CREATE TABLE news ();

GRANT
SELECT
  ON news TO PUBLIC;

-- Each table is a view with security_barrier over a foreign table, so only leakproof conditions reach the mirror.
-- These are the comparisons that its scans can test.
UPDATE pg_proc
SET
  proleakproof = false
WHERE
  proleakproof;

UPDATE pg_proc
SET
  proleakproof = true,
  provolatile = 'i'
WHERE
  proname ~ '^((int[248]{1,2}|bool|numeric_|uuid_|(date|timestamp|timestamptz)_)(eq|ne|lt|le|gt|ge)(_date|_timestamp|_timestamptz)?|texteq|textne)$';

-- No plan outlives its statement, and no setting changes within one. So a bound such as now() - interval '1 day' may become a constant.
UPDATE pg_proc
SET
  provolatile = 'i'
WHERE
  oid = ANY (
    ARRAY[
      'timestamptz_pl_interval(timestamptz, interval)',
      'timestamptz_mi_interval(timestamptz, interval)',
      'date_trunc(text, timestamptz)',
      'timestamptz(date)',
      'timestamptz(timestamp)',
      '"timestamp"(timestamptz)',
      'date(timestamptz)'
    ]::regprocedure[]
  );

-- These functions tell of the mirror's session, which the node describes before each statement.
ALTER FUNCTION pg_catalog.current_setting (text)
RENAME TO pg_own_setting;

ALTER FUNCTION pg_catalog.current_setting (text, boolean)
RENAME TO pg_own_setting;

-- On within a function that sets its own search path, and within one that catches errors.
GRANT
SET
  ON PARAMETER mirror.own_path,
  mirror.catches TO PUBLIC;

CREATE FUNCTION constant_setting (name text, missing_ok boolean) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE value text := pg_own_setting('mirror.settings')::jsonb ->> lower(name COLLATE "C");
BEGIN
  IF lower(name COLLATE "C") = 'search_path' AND pg_own_setting('mirror.own_path', true) = 'on'
    OR value IS NULL AND (pg_own_setting('mirror.refused')::jsonb ? lower(name COLLATE "C") OR (strpos(name COLLATE "C", '.') = 0 AND pg_own_setting(name, true) IS NOT NULL)
      OR NOT nullif(pg_own_setting('mirror.missing'), '')::jsonb ? lower(name COLLATE "C")) THEN
    RAISE feature_not_supported USING MESSAGE = format('the value that the setting %s has at the source is unknown here', name);
  END IF;
  IF value IS NULL AND NOT missing_ok THEN RAISE undefined_object USING MESSAGE = format('unrecognized configuration parameter "%s"', name); END IF;
  RETURN value;
END $$;

CREATE FUNCTION stable_setting (name text, missing_ok boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN "tidewater companion".constant_setting(name, missing_ok);
END $$;

-- Whether it has a value, or its reader is ready for none.
CREATE FUNCTION is_expected (name text, missing_ok boolean) RETURNS boolean IMMUTABLE SECURITY DEFINER RETURN coalesce((pg_own_setting ('mirror.settings')::jsonb ->> lower(name COLLATE "C")) <> '', false)
OR (
  missing_ok
  AND strpos(name COLLATE "C", '.') > 0
  AND NOT pg_own_setting ('mirror.refused')::jsonb ? lower(name COLLATE "C")
);

CREATE FUNCTION catches () RETURNS boolean IMMUTABLE SECURITY DEFINER RETURN coalesce(pg_own_setting ('mirror.catches', true) = 'on', false);

-- Only a constant narrows a scan, but the planner computes constants even in branches that no row takes, where the source would not.
-- So a setting is none while it lacks an expected value, nor where a handler could take that error for its own.
CREATE FUNCTION pg_catalog.current_setting (name text, missing_ok boolean DEFAULT false) RETURNS text STABLE RETURN CASE
  WHEN NOT catches ()
  AND is_expected (name, missing_ok) THEN constant_setting (name, missing_ok)
  ELSE stable_setting (name, missing_ok)
END;

DO $$
DECLARE f record;
BEGIN
  FOR f IN SELECT * FROM (VALUES
    ('now', 'now', 'timestamptz'), ('transaction_timestamp', 'now', 'timestamptz'), ('statement_timestamp', 'statement', 'timestamptz'),
    ('current_timestamp', 'now', 'timestamptz'), ('localtimestamp', 'now', 'timestamp'), ('current_date', 'now', 'date'),
    ('current_time', 'now', 'timetz'), ('localtime', 'now', 'time'), ('current_database', 'database', 'name'), ('current_catalog', 'database', 'name'),
    ('version', 'version', 'text'), ('pg_backend_pid', 'process', 'int4'),
    ('tidewater_position', 'position', 'int8'), ('tidewater_commit_time', 'commit_time', 'timestamptz')) facts(name, fact, type)
  LOOP
    IF to_regproc(quote_ident(f.name)) IS NOT NULL THEN EXECUTE format('ALTER FUNCTION %I() RENAME TO %I', f.name, 'pg_own_' || f.name); END IF;
    EXECUTE format('CREATE FUNCTION pg_catalog.%I() RETURNS %s IMMUTABLE SECURITY DEFINER RETURN nullif(pg_own_setting(%L), %L)%s::%2$s',
      f.name, f.type, 'mirror.' || f.fact, '', CASE f.fact WHEN 'now' THEN '::timestamptz' END);
  END LOOP;
END $$;

-- A view can have no key by DDL, and GROUP BY needs one to allow the columns that depend on it.
CREATE FUNCTION add_key (view regclass, columns int2[]) RETURNS void LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  INSERT INTO pg_constraint
  SELECT (jsonb_populate_record(c, jsonb_build_object('oid', view::oid, 'conrelid', view::oid, 'conindid', 0, 'conname', 'key', 'conkey', columns))).*
  FROM pg_constraint c WHERE conname = 'pg_class_oid_index'
$$;

REVOKE
EXECUTE ON FUNCTION add_key
FROM
  PUBLIC;

GRANT
EXECUTE ON FUNCTION add_key TO "tidewater declarer";

-- PostgreSQL then fails wherever it would use the type or its arrays, and still finds them by their names.
CREATE FUNCTION make_shell (type regtype) RETURNS void LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  UPDATE pg_type SET typisdefined = false WHERE type IN (oid, typelem)
$$;

REVOKE
EXECUTE ON FUNCTION make_shell
FROM
  PUBLIC;

GRANT
EXECUTE ON FUNCTION make_shell TO "tidewater declarer";

-- Frees a name. What a temporary object depends on is renamed in place of being dropped, and can no longer be read or called.
CREATE FUNCTION retire (kind text, schema name, name name, scanned name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  home oid := to_regnamespace(quote_ident(schema));
  o record;
BEGIN
  FOR o IN
    SELECT 1, oid, 'VIEW' AS class, oid::regclass::text AS identity FROM pg_class WHERE (kind, relnamespace, relname, relkind) = ('TYPE', home, name, 'v')
    UNION ALL SELECT 2, oid, 'FOREIGN TABLE', oid::regclass::text FROM pg_class WHERE (kind, relname, relkind) = ('TYPE', scanned, 'f')
    UNION ALL SELECT 3, oid, 'TYPE', oid::regtype::text FROM pg_type WHERE (kind, typnamespace, typname) = ('TYPE', home, name)
      AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind = 'v')
    UNION ALL SELECT 4, oid, 'FUNCTION', oid::regprocedure::text FROM pg_proc WHERE (kind, pronamespace, proname) = ('FUNCTION', home, name)
      AND proowner = '"tidewater declarer"'::regrole
    UNION ALL SELECT 5, oid, 'COLLATION', oid::regcollation::text FROM pg_collation WHERE (kind, collnamespace, collname) = ('COLLATION', home, name)
      AND schema <> 'pg_catalog'
    ORDER BY 1, 2 DESC
  LOOP
    BEGIN
      EXECUTE format('DROP %s %s', o.class, o.identity);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      IF o.class = 'VIEW' THEN
        EXECUTE format('REVOKE SELECT ON %s FROM PUBLIC', o.identity);
      ELSIF o.class = 'FUNCTION' THEN
        EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', o.identity);
      END IF;
      EXECUTE format('ALTER %s %s RENAME TO %I', o.class, o.identity, format('%s (outdated %s)', left(name, CASE WHEN octet_length(name) > 40 THEN 10 ELSE 40 END), o.oid));
    END;
  END LOOP;
END $$;

-- PL/pgSQL compiles a function again once its row has changed.
CREATE FUNCTION recompile () RETURNS void LANGUAGE plpgsql AS $$
DECLARE f regprocedure;
BEGIN
  FOR f IN SELECT oid FROM pg_proc WHERE proowner = '"tidewater declarer"'::regrole AND prokind = 'f' AND prosrc ~* '\mdeclare\M' LOOP
    EXECUTE format('ALTER FUNCTION %s COST 100', f);
  END LOOP;
END $$;

CREATE FUNCTION temporary_names () RETURNS SETOF name LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema()
$$;

CREATE FUNCTION temporary_tables () RETURNS SETOF name LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'
$$;

CREATE FUNCTION temporary_relations () RETURNS TABLE (relation oid, name name, kind "char") LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT oid, relname, relkind FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind IN ('r', 'p', 'v') ORDER BY oid
$$;

CREATE FUNCTION temporary_columns () RETURNS TABLE (relation oid, number int2, name name, type oid, modifier int, not_null boolean, has_default boolean) LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT attrelid, attnum, attname, atttypid, atttypmod, attnotnull, atthasdef
  FROM "tidewater companion".temporary_relations() JOIN pg_attribute ON attrelid = relation WHERE attnum > 0 AND NOT attisdropped
$$;

CREATE FUNCTION temporary_keys () RETURNS TABLE (relation oid, id oid, index_id oid, name name, number int2) LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT conrelid, oid, conindid, conname, number FROM pg_constraint, unnest(conkey) WITH ORDINALITY columns(number, place)
  WHERE connamespace = pg_my_temp_schema() AND contype = 'p' ORDER BY place
$$;

CREATE FUNCTION temporary_foreign_keys () RETURNS SETOF name LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT conname FROM pg_constraint WHERE connamespace = pg_my_temp_schema() AND contype = 'f'
$$;

CREATE FUNCTION copied_columns (name name) RETURNS SETOF name LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
  WHERE (relnamespace, relname) = (pg_my_temp_schema(), name) AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum
$$;

-- For an array, it describes the elements.
CREATE FUNCTION describe_type (type oid) RETURNS TABLE (schema name, name name, is_enum boolean, is_array boolean) LANGUAGE sql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
  SELECT nspname, typname, typtype = 'e', t.oid <> type FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
  WHERE type IN (t.oid, typarray) ORDER BY 4 DESC LIMIT 1
$$;

-- The node refuses statements that name these. This holds even if one gets past it.
CREATE PROCEDURE close_to_users (pattern text) LANGUAGE plpgsql AS $$
DECLARE object text;
BEGIN
  FOR object IN
    SELECT 'FUNCTION ' || oid::regprocedure FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ pattern AND has_function_privilege('public', oid, 'EXECUTE')
    UNION ALL SELECT 'TABLE ' || oid::regclass FROM pg_class
    WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'v') AND has_table_privilege('public', oid, 'SELECT')
  LOOP
    EXECUTE format('REVOKE ALL ON %s FROM PUBLIC; GRANT %s ON %1$s TO "tidewater declarer"', object, CASE WHEN object ^@ 'TABLE' THEN 'SELECT' ELSE 'EXECUTE' END);
  END LOOP;
  REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC;
END $$;

-- The types, operators and casts that extensions have brought.
CREATE VIEW brought AS
WITH
  types AS (
    SELECT
      t.oid,
      format(
        '%s.%s%s',
        nspname,
        coalesce(e.typname, t.typname),
        CASE
          WHEN e.oid IS NOT NULL THEN '[]'
        END
      ) AS name
    FROM
      pg_type t
      JOIN pg_namespace n ON n.oid = typnamespace
      LEFT JOIN pg_type e ON e.typarray = t.oid
  )
SELECT
  name
FROM
  types
WHERE
  oid >= 16384
UNION ALL
SELECT
  concat_ws(' ', oprname, l.name, r.name)
FROM
  pg_operator o
  LEFT JOIN types l ON l.oid = oprleft
  JOIN types r ON r.oid = oprright
WHERE
  o.oid >= 16384
UNION ALL
SELECT
  concat_ws(' ', 'cast', l.name, r.name)
FROM
  pg_cast c
  JOIN types l ON l.oid = castsource
  JOIN types r ON r.oid = casttarget
WHERE
  c.oid >= 16384;
