-- Generated columns that the log lacks. Queries compute them.
-- Null if it reads a column that is not mirrored, or a partition has an expression of its own.
CREATE OR REPLACE FUNCTION @mirror@.printed_generation (a pg_attribute) RETURNS text LANGUAGE sql STABLE
SET
  search_path = pg_catalog,
  pg_temp
SET
  quote_all_identifiers = off
SET
  standard_conforming_strings = on
SET
  DateStyle = 'ISO'
SET
  IntervalStyle = 'postgres'
SET
  TimeZone = 'UTC'
SET
  extra_float_digits = 3
SET
  bytea_output = 'hex' AS $$
  SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef d WHERE adrelid = a.attrelid AND adnum = a.attnum
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass
      AND refobjsubid <> a.attnum AND refobjsubid NOT IN (SELECT attnum FROM @mirror@.mirrored_columns(a.attrelid)))
    AND NOT EXISTS (SELECT FROM @mirror@.leaves(a.attrelid) leaf JOIN pg_attribute own ON own.attrelid = leaf AND own.attname = a.attname
      LEFT JOIN pg_attrdef o ON o.adrelid = leaf AND o.adnum = own.attnum
      WHERE pg_get_expr(o.adbin, o.adrelid) IS DISTINCT FROM pg_get_expr(d.adbin, d.adrelid))
$$;

-- Null unless the mirror would get the same values: it knows neither the database's own operators, nor its functions
-- unless they are in SQL, nor excluded columns, nor a partition's own expression, and gives the result the default collation.
CREATE OR REPLACE FUNCTION @mirror@.generation (a pg_attribute) RETURNS text LANGUAGE plpgsql STABLE
SET
  search_path = pg_catalog,
  pg_temp
SET
  quote_all_identifiers = off AS $$
BEGIN RETURN (
  WITH RECURSIVE under(type, typmod) AS (
    SELECT a.atttypid, a.atttypmod
    UNION ALL SELECT t.typbasetype, t.typtypmod FROM under JOIN pg_type t ON t.oid = under.type WHERE t.typtype = 'd')
  SELECT 'CAST(' || @mirror@.printed_generation(a) || ' AS ' || format_type(t.oid, under.typmod) || ')'
  FROM pg_attrdef d, under JOIN pg_type t ON t.oid = under.type
  WHERE adrelid = a.attrelid AND adnum = a.attnum AND t.typtype <> 'd' AND a.attcollation IN (0, 100)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND CASE
      WHEN refclassid IN ('pg_type'::regclass, 'pg_ts_config'::regclass) THEN false
      WHEN refclassid = 'pg_proc'::regclass THEN NOT EXISTS (
        SELECT FROM @mirror@.calls_of('pg_attrdef', d.oid) calls JOIN pg_proc p ON p.oid = refobjid JOIN @mirror@.own_functions() ON id = p.oid
        WHERE calls.oid = refobjid::bigint AND @mirror@.function_obstacle(p, extension) IS NULL)
      WHEN refclassid <> 'pg_class'::regclass THEN true
      ELSE refobjsubid <> a.attnum AND refobjsubid NOT IN (SELECT attnum FROM @mirror@.mirrored_columns(a.attrelid)
        WHERE a.attcollation = 0 OR attcollation IN (0, 100)) END));
END $$;

-- The tables with a generated column that calls one of these functions, and whose descriptions therefore name it.
CREATE OR REPLACE FUNCTION @mirror@.generated_by (functions oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT adrelid FROM pg_depend JOIN pg_attrdef d ON d.oid = objid JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
  WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (functions) AND classid = 'pg_attrdef'::regclass AND attgenerated <> '');
END $$;

-- The mirror never computes such a column, and only a dump needs its expression. So its values need no check.
CREATE OR REPLACE FUNCTION @mirror@.searches_text (a pg_attribute) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
    WHERE adrelid = a.attrelid AND adnum = a.attnum AND refclassid = 'pg_ts_config'::regclass)
$$;

CREATE OR REPLACE FUNCTION @mirror@.generated_columns (root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated <> '') THEN RETURN NULL; END IF;
  RETURN (SELECT json_agg(json_build_object('id', attnum, 'name', attname,
      'type', described ->> 'type_name', 'expression', @mirror@.generation(a),
      'calls', ARRAY(SELECT to_json(calls) FROM pg_attrdef d, @mirror@.calls_of('pg_attrdef', d.oid) calls WHERE (adrelid, adnum) = (root, attnum)),
      'stored', CASE WHEN attgenerated = 's' AND NOT @mirror@.searches_text(a)
        THEN json_build_object('type', described -> 'type', 'typmod', described -> 'typmod') END) ORDER BY attnum)
    FROM pg_attribute a, @mirror@.describe_column(a) described WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
      AND attnum NOT IN (SELECT attnum FROM @mirror@.sent_columns(root))
      AND attnum NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(root) WHERE named OR NOT allowed AND (hidden).patterns = '{}'));
END $$;

-- How all generated columns are declared, for the catalogs. That includes those which the log has.
CREATE OR REPLACE FUNCTION @mirror@.generations (root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated <> '') THEN RETURN NULL; END IF;
  RETURN (SELECT json_agg(json_build_object('id', attnum, 'expression', @mirror@.printed_generation(a),
      'collation', attcollation::bigint) ORDER BY attnum)
    FROM pg_attribute a WHERE attrelid = root AND attgenerated <> '' AND NOT attisdropped
      AND attnum NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(root) WHERE NOT allowed));
END $$;
