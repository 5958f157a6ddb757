-- Views. A query is printed only where its relations are locked anyway, and comes with the oids and column numbers
-- behind its names. So DDL on a table never has to lock the other tables of a view that reads it.
CREATE OR REPLACE FUNCTION @mirror@.mirrors_view (target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (
  SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = target AND relkind = 'v' AND relpersistence <> 't'
    AND nspname !~ '^(pg_|information_schema$|tidewater_[0-9a-f]{12}$)'
    AND nspname || '.' || relname ~ (@mirror@.settings() ->> 'include_tables')
    AND (nspname || '.' || relname ~ (@mirror@.settings() ->> 'exclude_tables')) IS NOT TRUE
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND deptype = 'e'));
END $$;

-- What a view's query uses, apart from PostgreSQL's own objects. A materialized view that is mirrored counts as a table.
CREATE OR REPLACE FUNCTION @mirror@.view_uses (target oid) RETURNS TABLE (catalog regclass, object oid, part integer) LANGUAGE sql STABLE AS $$
  SELECT refclassid, refobjid, refobjsubid FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
  WHERE ev_class = target AND rulename = '_RETURN' AND (refclassid, refobjid) <> ('pg_class'::regclass, target)
    AND CASE WHEN @mirror@.is_materialized(target) THEN @mirror@.obstacle(target) IS NOT NULL ELSE true END
$$;

CREATE OR REPLACE FUNCTION @mirror@.has_whole_row (tree text, relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND strpos(tree, format(':varattno 0 :vartype %s ', reltype)) > 0);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.uses_whole_row (target oid, relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND rulename = '_RETURN' AND @mirror@.has_whole_row(ev_action::text, relation));
END $$;

-- Why a parsed query may use an excluded column in the whole row of a join or of a call, or null. PostgreSQL records neither use.
-- A join's row is of type record, and only a join with an alias has one. A call's row is used whole unless it is in FROM or gives one field.
CREATE OR REPLACE FUNCTION @mirror@.row_exposure (tree text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE has_record boolean := strpos(tree, format(':varattno 0 :vartype %s ', 'record'::regtype::oid)) > 0;
BEGIN
  IF tree IS NULL OR NOT @mirror@.excludes_anything() THEN RETURN NULL; END IF;
  RETURN (
    SELECT min(format('it reads the column %s.%s, which is not mirrored', @mirror@.qualified_name(relation), (hidden).name)) FROM (
      SELECT hit[1]::oid FROM regexp_matches(tree, ':relid ([0-9]+) ', 'g') hit WHERE has_record AND strpos(tree, '} :rtindex ') > 0
      UNION SELECT made
      FROM regexp_matches(tree, '(:funcexpr|FIELDSELECT :arg|) ?[{](?:FUNCEXPR :funcid [0-9]+ :func|OPEXPR :opno [0-9]+ :opfuncid [0-9]+ :op)resulttype ([0-9]+) ', 'g') hit,
        unnest(ARRAY(SELECT typrelid FROM pg_type WHERE oid = hit[2]::oid AND typrelid <> 0)) made
      WHERE hit[1] = '' OR @mirror@.has_whole_row(tree, made) OR has_record AND tree ~ ':funcordinality true|[}] ([{]RANGETBLFUNCTION|:rtindex) '
    ) whole(relation), @mirror@.hidden_columns(relation) WHERE NOT allowed);
END $$;

-- Anyone can define a view of a table that they may not read. It is reading the view that fails.
CREATE OR REPLACE FUNCTION @mirror@.owner_may_read (target oid, owner oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN NOT EXISTS (SELECT FROM @mirror@.view_uses(target) WHERE CASE
  WHEN catalog <> 'pg_class'::regclass OR has_table_privilege(owner, object, 'SELECT') THEN false
  WHEN @mirror@.uses_whole_row(target, object) THEN true
  WHEN part = 0 THEN NOT has_any_column_privilege(owner, object, 'SELECT')
  ELSE NOT has_column_privilege(owner, object, part::smallint, 'SELECT') END);
END $$;

-- PostgreSQL's functions that read the tables which a text names.
CREATE OR REPLACE FUNCTION @mirror@.blind_built_ins () RETURNS name[] LANGUAGE sql IMMUTABLE AS $$
  SELECT '{query_to_xml,query_to_xml_and_xmlschema,table_to_xml,table_to_xml_and_xmlschema,schema_to_xml,
    schema_to_xml_and_xmlschema,database_to_xml,database_to_xml_and_xmlschema,ts_stat,ts_rewrite}'::name[]
$$;

-- One of those, or PostgreSQL's statistics, that a parsed query uses. Uses of PostgreSQL's own objects are not recorded.
CREATE OR REPLACE FUNCTION @mirror@.blind_built_in (tree text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((
  SELECT min(proname::text) FROM pg_proc WHERE proname = ANY (@mirror@.blind_built_ins()) AND strpos(tree, format(':funcid %s ', oid)) > 0), (
  SELECT min(samples::text) FROM unnest('{pg_statistic,pg_statistic_ext_data}'::regclass[]) samples
  WHERE strpos(tree, format(':relid %s ', samples::oid)) > 0));
END $$;

-- Whether it can be told what a function reads: its body is in SQL, or it is compiled and immutable, and so reads nothing.
-- An aggregate counts as such, and depends on its functions.
CREATE OR REPLACE FUNCTION @mirror@.is_transparent (target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid = target AND (lanname = 'sql' OR lanname IN ('c', 'internal') AND provolatile = 'i'));
END $$;

-- Something that a view uses and that may show excluded values.
CREATE OR REPLACE FUNCTION @mirror@.blind_reader (target oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((
  SELECT min(proname::text) FROM @mirror@.view_uses(target)
    JOIN pg_proc p ON p.oid = CASE catalog WHEN 'pg_proc'::regclass THEN object
      WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = object) END
  WHERE NOT @mirror@.is_transparent(p.oid) OR @mirror@.function_exposure(p.oid) IS NOT NULL), (
  SELECT min(@mirror@.blind_built_in(ev_action::text)) FROM pg_rewrite WHERE ev_class = target AND rulename = '_RETURN'));
END $$;

-- The views that may read an excluded table or column, even through other views, each with a reason. Their literals may be its values.
CREATE OR REPLACE FUNCTION @mirror@.excluded_inputs (targets oid[]) RETURNS TABLE (reader oid, excluded text) LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY
  WITH RECURSIVE below(relation) AS (
    SELECT unnest(targets) UNION SELECT object FROM below, @mirror@.view_uses(relation) WHERE catalog = 'pg_class'::regclass),
  uses AS MATERIALIZED (SELECT relation AS view, object, part FROM below, @mirror@.view_uses(relation) WHERE catalog = 'pg_class'::regclass),
  tables AS MATERIALIZED (SELECT relation FROM below WHERE (SELECT relkind IN ('r', 'p', 'm') FROM pg_class WHERE oid = relation)),
  parts(object, number, name) AS MATERIALIZED (
    SELECT relation, NULL, @mirror@.qualified_name(relation) FROM tables
    WHERE @mirror@.obstacle(coalesce(pg_partition_root(relation), relation)) ~ '^(excluded|withheld)'
    UNION ALL SELECT relation, (hidden).number, format('the column %s.%s', @mirror@.qualified_name(relation), (hidden).name)
    FROM tables, @mirror@.hidden_columns(relation) WHERE NOT allowed),
  above(view, reason) AS (
    SELECT view, format('it reads %s, which is not mirrored', name) FROM uses JOIN parts USING (object)
    WHERE number IS NULL OR number = part OR @mirror@.uses_whole_row(view, object)
    UNION SELECT relation, exposure FROM below,
      @mirror@.row_exposure((SELECT ev_action::text FROM pg_rewrite WHERE ev_class = relation AND rulename = '_RETURN' LIMIT 1)) exposure
    WHERE exposure IS NOT NULL AND @mirror@.excludes_anything() AND EXISTS (SELECT FROM @mirror@.view_uses(relation))
    UNION SELECT relation, format('it uses %s, which may show what is excluded', routine) FROM below, @mirror@.blind_reader(relation) routine
    WHERE routine IS NOT NULL AND @mirror@.excludes_anything()
    UNION SELECT uses.view, reason FROM above JOIN uses ON object = above.view)
  SELECT view, min(reason) FROM above WHERE view = ANY (targets) GROUP BY view;
END $$;

-- Null unless the view is mirrored. It locks nothing.
CREATE OR REPLACE FUNCTION @mirror@.view_heading (target oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT json_build_object('namespace', nspname, 'name', relname,
    'columns', ARRAY(SELECT json_build_object('name', attname, 'type', described -> 'type_name', 'modifier', described -> 'typmod')
      FROM (SELECT DISTINCT ON (attnum) attnum, attname, @mirror@.describe_column(a) AS described FROM pg_attribute a
        WHERE attrelid = target AND attnum > 0 ORDER BY attnum, xmax = '0' DESC) latest ORDER BY attnum),
    'invoker', invoker, 'barrier', barrier, 'column_privileges', @mirror@.restriction(target) IS NOT NULL,
    'permitted', invoker OR @mirror@.owner_may_read(target, relowner))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
    SELECT coalesce(bool_or(option_value::boolean) FILTER (WHERE option_name = 'security_invoker'), false),
      coalesce(bool_or(option_value::boolean) FILTER (WHERE option_name = 'security_barrier'), false)
    FROM pg_options_to_table(reloptions)) options(invoker, barrier)
  WHERE c.oid = target AND @mirror@.mirrors_view(target) AND @mirror@.still_exists(target)
  ORDER BY c.xmax = '0' DESC, n.xmax = '0' DESC LIMIT 1);
END $$;

-- The functions that an object's text calls by name, and that the mirror knows. A cast prints without its function.
CREATE OR REPLACE FUNCTION @mirror@.calls_of (class regclass, owner oid) RETURNS TABLE (oid bigint, namespace name, name name) LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY
  SELECT DISTINCT id::bigint, schema, proname FROM pg_depend JOIN @mirror@.own_functions() ON id = refobjid JOIN pg_proc p ON p.oid = id
  WHERE (classid, objid, refclassid) = (class, owner, 'pg_proc'::regclass) AND NOT EXISTS (SELECT FROM pg_cast WHERE castfunc = id) ORDER BY 1;
END $$;

-- A printed query, with what its names mean. The owner is a view's rule or a function, and the tree is its parsed form.
CREATE OR REPLACE FUNCTION @mirror@.definition (class regclass, owner oid, tree text, printed text, omission text) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  WITH uses(catalog, object, part) AS MATERIALIZED (SELECT refclassid, refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (class, owner)
    AND NOT EXISTS (SELECT FROM pg_rewrite WHERE (tableoid, oid) = (class, owner) AND (refclassid, refobjid) = ('pg_class'::regclass, ev_class))),
  calls AS MATERIALIZED (SELECT * FROM @mirror@.calls_of(class, owner))
  SELECT json_build_object('query', CASE WHEN omission IS NULL THEN printed END, 'omission', omission, 'calls', ARRAY(SELECT to_json(calls) FROM calls),
    'own_routine', (SELECT min(pg_describe_object(catalog, object, 0)) FROM uses
      WHERE (catalog = 'pg_operator'::regclass OR catalog = 'pg_proc'::regclass AND object::bigint NOT IN (SELECT oid FROM calls)) AND NOT EXISTS (
        SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE (classid, objid, deptype) = (catalog, object, 'e') AND extname = 'citext' AND (catalog = 'pg_operator'::regclass
          OR EXISTS (SELECT FROM pg_proc WHERE oid = object AND prokind = 'a' AND proname IN ('min', 'max'))))),
    'inputs', ARRAY(
      SELECT json_build_object('oid', c.oid::bigint, 'namespace', nspname, 'name', relname, 'whole', whole, 'columns', ARRAY(
        SELECT json_build_object('number', attnum, 'name', attname,
          'used', whole OR EXISTS (SELECT FROM uses WHERE (catalog, object, part) = ('pg_class'::regclass, c.oid, attnum)))
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, @mirror@.has_whole_row(tree, c.oid) whole
      WHERE c.oid = ANY (ARRAY(SELECT object FROM uses WHERE catalog = 'pg_class'::regclass)) AND relkind <> 'c' ORDER BY c.oid)));
END $$;

-- Printing locks the relations until the commit, so that their names hold in the statement after it.
CREATE OR REPLACE FUNCTION @mirror@.view_definition (target oid) RETURNS json LANGUAGE plpgsql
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
DECLARE
  printed text := pg_get_viewdef(target);
  omission text;
BEGIN
omission := coalesce((SELECT excluded FROM @mirror@.excluded_inputs(ARRAY[target])),
  -- Capture must be able to read every notice.
  CASE WHEN octet_length(printed) >= 1000000 THEN 'its definition has 1 MB or more' END);
RETURN (SELECT @mirror@.definition('pg_rewrite', oid, ev_action::text, printed, omission)
  FROM pg_rewrite WHERE ev_class = target AND rulename = '_RETURN' AND printed IS NOT NULL LIMIT 1);
END $$;

-- A lock for each view, which no other role can take. It is always empty: a row that an open transaction has inserted
-- makes an overlapping one wait, even once it is deleted.
CREATE UNLOGGED TABLE IF NOT EXISTS @mirror@.view_locks (
  views int8range,
  holders int8range,
  EXCLUDE USING gist (
    views
    WITH
      &&,
      holders
    WITH
      &&
  )
);

-- Transactions that announce a view share its lock, and capture takes it alone. So its word never commits after a newer one.
CREATE OR REPLACE FUNCTION @mirror@.lock_view (target oid, alone boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder bigint := CASE WHEN NOT alone THEN pg_current_xact_id()::text::bigint END;
  place tid;
BEGIN
  INSERT INTO @mirror@.view_locks VALUES (int8range(target::bigint, target::bigint, '[]'), int8range(holder, holder, '[]'))
  RETURNING ctid INTO place;
  DELETE FROM @mirror@.view_locks WHERE ctid = place;
END $$;

-- The query is 'printed', 'kept' as the mirror has it, or 'doubted' until capture prints it.
CREATE OR REPLACE FUNCTION @mirror@.announce_view (target oid, query text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE definition json;
BEGIN
  PERFORM @mirror@.lock_view(target, false);
  IF @mirror@.has_old_snapshot() THEN
    query := 'doubted';
  ELSIF query = 'printed' AND @mirror@.mirrors_view(target) THEN
    definition := @mirror@.view_definition(target);
  END IF;
  PERFORM @mirror@.emit(json_build_object('kind', 'view', 'oid', target::bigint, 'heading', @mirror@.view_heading(target),
    'definition', definition, 'keeps_definition', query = 'kept', 'origin', @mirror@.origin(target)));
END $$;

-- For capture. It returns false rather than hold up DDL. Its plans are chosen as after_ddl's are.
CREATE OR REPLACE FUNCTION @mirror@.announce_view_unless_locked (target oid) RETURNS boolean LANGUAGE plpgsql
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  enable_hashjoin = off
SET
  enable_mergejoin = off
SET
  lock_timeout = '50ms' AS $$
BEGIN
  PERFORM @mirror@.lock_view(target, true);
  PERFORM @mirror@.announce_view(target, 'printed');
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN false;
END $$;

-- The views whose descriptions spell an object that was just altered, or a type, collation or operator that it holds or underlies.
-- A query spells labels too. Of a type that a column only has, the name alone decides whether the view can be read.
CREATE OR REPLACE FUNCTION @mirror@.respelt_views (catalog oid, object oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
DECLARE
  spelt oid[] := '{pg_type,pg_collation,pg_operator}'::regclass[];
  own_type oid := CASE catalog WHEN 'pg_type'::regclass THEN object WHEN 'pg_class'::regclass THEN (SELECT min(reltype) FROM pg_class WHERE oid = object) END;
  renamed boolean := own_type IS NULL OR EXISTS (SELECT FROM pg_type WHERE oid = own_type AND xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))));
BEGIN
  IF catalog = 'pg_class'::regclass AND NOT renamed THEN RETURN; END IF;
  RETURN QUERY
  WITH RECURSIVE named(class, id) AS (
    SELECT catalog, object
    UNION SELECT classid, objid FROM named JOIN pg_depend ON refclassid = class AND refobjid = id WHERE classid = ANY (spelt))
  SELECT CASE WHEN classid = 'pg_class'::regclass THEN objid ELSE (SELECT min(ev_class) FROM pg_rewrite WHERE oid = objid) END
  FROM named JOIN pg_depend ON refclassid = class AND refobjid = id
  WHERE class = ANY (spelt) AND (classid = 'pg_rewrite'::regclass OR (classid = 'pg_class'::regclass AND class = 'pg_type'::regclass AND renamed));
END $$;

-- Announces the views that the ending command created, altered or dropped, or whose descriptions it may have respelt.
CREATE OR REPLACE FUNCTION @mirror@.announce_views (event text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE touched record;
BEGIN
  IF event = 'sql_drop' THEN
    FOR touched IN SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'view' AND NOT is_temporary LOOP
      IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
      PERFORM @mirror@.announce_view(touched.objid, 'doubted');
    END LOOP;
    RETURN;
  END IF;
  FOR touched IN
    SELECT target, coalesce(max(query) FILTER (WHERE query <> 'kept'), 'kept') AS query FROM pg_event_trigger_ddl_commands() command, LATERAL (
      SELECT objid, CASE command_tag WHEN 'CREATE VIEW' THEN 'printed' ELSE 'kept' END WHERE classid = 'pg_class'::regclass
      UNION ALL SELECT ev_class, 'printed' FROM pg_rewrite
      WHERE classid = 'pg_rewrite'::regclass AND oid = objid AND rulename = '_RETURN' AND command_tag = 'CREATE RULE'
      UNION ALL SELECT unnest(@mirror@.relations_in(objid)), 'kept' WHERE command_tag = 'ALTER SCHEMA'
      UNION ALL SELECT @mirror@.respelt_views(classid, objid), 'doubted'
      WHERE command_tag ~ '^ALTER' AND statement ~* CASE command_tag WHEN 'ALTER SCHEMA' THEN 'rename' ELSE 'rename|schema' END) views(target, query)
    WHERE (SELECT bool_or(relkind = 'v' AND relpersistence <> 't') FROM pg_class WHERE oid = target) GROUP BY target
  LOOP
    IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
    PERFORM @mirror@.announce_view(touched.target, touched.query);
  END LOOP;
END $$;
