-- The database's own functions. All are described, since any may win among overloads, but only those in SQL or PL/pgSQL with their bodies.
-- The mirror knows those of citext and intarray that share a name with built-in ones.
CREATE OR REPLACE FUNCTION @mirror@.own_functions () RETURNS TABLE (id oid, stamp bigint, schema name, extension name) LANGUAGE sql STABLE AS $$
  SELECT p.oid, p.xmin::text::bigint, nspname, extname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    LEFT JOIN pg_depend d ON (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e') LEFT JOIN pg_extension e ON e.oid = refobjid
  WHERE p.oid >= 16384 AND prokind <> 'p' AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    AND nspname !~ '^(pg_temp_|tidewater_[0-9a-f]{12}$)'
    AND CASE WHEN extname IN ('citext', 'intarray') THEN NOT EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384) ELSE true END
$$;

-- The columns of a table or view are not listed: the mirror knows them as of each position.
CREATE OR REPLACE FUNCTION @mirror@.function_type (declared oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF declared < 16384 THEN RETURN json_build_object('name', format_type(declared, -1)); END IF;
  RETURN (SELECT json_build_object('name', @mirror@.type_name(t, -1), 'domain', t.oid <> declared,
    'relation', CASE WHEN relkind <> 'c' THEN typrelid::bigint ELSE 0 END,
    'fields', CASE WHEN relkind = 'c' THEN ARRAY(
      SELECT json_build_object('name', attname, 'type', described -> 'type_name', 'modifier', described -> 'typmod',
        'refined', described -> 'attributes' ->> 'domain' IS NOT NULL OR described -> 'attributes' ->> 'collation' IS NOT NULL)
      FROM pg_attribute a, @mirror@.describe_column(a) described WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) END)
  FROM @mirror@.types_under(declared) t LEFT JOIN pg_class c ON c.oid = typrelid WHERE typtype <> 'd' LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.function_arguments (p pg_proc) RETURNS TABLE (place bigint, name text, type oid, mode "char") LANGUAGE sql STABLE AS $$
  SELECT place, coalesce(name, ''), type, coalesce(mode, 'i')
  FROM unnest(coalesce(p.proallargtypes, p.proargtypes::oid[]), p.proargnames, p.proargmodes) WITH ORDINALITY arguments(type, name, mode, place)
$$;

CREATE OR REPLACE FUNCTION @mirror@.function_signature (p pg_proc) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN json_build_object('required', p.pronargs - p.pronargdefaults, 'variadic', p.provariadic <> 0, 'parameters', ARRAY(
  SELECT json_build_object('name', name, 'type', @mirror@.function_type(type))
  FROM @mirror@.function_arguments(p) WHERE mode IN ('i', 'b', 'v') ORDER BY place));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.declared_type (declared oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN json_build_object('name', format_type(declared, NULL), 'built_in_oid', CASE WHEN declared < 16384 THEN declared::bigint ELSE 0 END,
  'relation', coalesce((SELECT c.oid::bigint FROM pg_type t JOIN pg_class c ON c.oid = t.typrelid
    WHERE t.oid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = declared LIMIT 1) AND relkind <> 'c' LIMIT 1), 0));
END $$;

-- What the mirror's catalog shows of a function.
CREATE OR REPLACE FUNCTION @mirror@.function_declaration (p pg_proc) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN json_build_object('language', (SELECT lanname FROM pg_language WHERE oid = p.prolang LIMIT 1), 'result', @mirror@.declared_type(p.prorettype),
  'arguments', ARRAY(SELECT json_build_object('name', name, 'mode', mode, 'type', @mirror@.declared_type(type)) FROM @mirror@.function_arguments(p) ORDER BY place),
  'catalog', json_build_object('prokind', p.prokind, 'provolatile', p.provolatile, 'proparallel', p.proparallel, 'proretset', p.proretset::text,
    'proisstrict', p.proisstrict::text, 'prosecdef', p.prosecdef::text, 'proleakproof', p.proleakproof::text, 'procost', p.procost::text, 'prorows', p.prorows::text));
END $$;

-- Whether a type is a domain that refuses or rounds some values of its base.
CREATE OR REPLACE FUNCTION @mirror@.is_checked (declared oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN declared >= 16384 AND EXISTS (SELECT FROM @mirror@.types_under(declared) t
  WHERE typtype = 'd' AND (typnotnull OR typtypmod >= 0 OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid)));
END $$;

-- Why a function cannot be called in the mirror, as far as its declaration tells.
CREATE OR REPLACE FUNCTION @mirror@.function_obstacle (p pg_proc, extension name) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce('it belongs to the extension ' || extension, CASE WHEN p.prokind = 'a' THEN 'it is an aggregate' END,
  (SELECT 'it is written in ' || lanname FROM pg_language WHERE oid = p.prolang AND lanname <> 'sql' LIMIT 1),
  (SELECT format('the domain %s has constraints', type::regtype) FROM (
    SELECT atttypid AS type FROM pg_type r JOIN pg_class c ON c.oid = r.typrelid JOIN pg_attribute ON attrelid = c.oid
    WHERE r.oid = ANY (coalesce(p.proallargtypes, p.proargtypes::oid[]) || p.prorettype) AND relkind = 'c') fields WHERE @mirror@.is_checked(type) LIMIT 1));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.function_sql (p pg_proc) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT json_build_object('returns_set', p.proretset, 'strict', p.proisstrict, 'definer', p.prosecdef,
    'settings', (SELECT coalesce(json_object_agg(lower(option_name), option_value), '{}') FROM pg_options_to_table(p.proconfig)),
    'checked_types', ARRAY(SELECT format_type(used, NULL) FROM unnest(coalesce(p.proallargtypes, p.proargtypes::oid[]) || p.prorettype) used WHERE @mirror@.is_checked(used)),
    'result_name', CASE WHEN count(*) = 1 THEN min(name) ELSE '' END,
    'result', CASE WHEN count(*) <= 1 THEN @mirror@.function_type(p.prorettype) ELSE json_build_object('name', 'record', 'fields', json_agg(
      json_build_object('name', coalesce(nullif(name, ''), 'column' || number), 'type', @mirror@.function_type(type) -> 'name', 'modifier', -1) ORDER BY place)) END)
  FROM (SELECT *, row_number() OVER (ORDER BY place) AS number FROM @mirror@.function_arguments(p) WHERE mode IN ('o', 'b', 't')) outputs);
END $$;

-- What may be a name in a quoted body, with the one before its dot. Comments and strings are not told apart.
CREATE OR REPLACE FUNCTION @mirror@.body_words (target oid) RETURNS TABLE (qualifier name, word name, is_call boolean) LANGUAGE plpgsql STABLE AS $$
DECLARE
  bare text := E'[^[:space:][:cntrl:]!-#%-/:-@[-^`{-~]+';
  quoted text := '"(?:[^"]|"")+"';
BEGIN RETURN QUERY
  SELECT CASE WHEN parts[1] ~ '^[a-z_][a-z0-9_]*$' THEN parts[1] END::name, spelling::name, parts[3] <> ''
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang, unnest(ARRAY[bare, quoted]) pattern,
    regexp_matches(prosrc, format(E'(?:(%s)\\.)?(%s)(\\s*[(]|)', bare, pattern), 'g') parts,
    unnest(CASE pattern WHEN bare THEN ARRAY[parts[2], lower(parts[2] COLLATE "C")]
      ELSE ARRAY[replace(substr(parts[2], 2, length(parts[2]) - 2), '""', '"')] END) spelling
  WHERE p.oid = target AND lanname = 'sql'
  GROUP BY 1, 2, 3;
END $$;

-- The names in a quoted body that an exclusion matches, or that something excluded has had. The body keeps them when the table or column is renamed or dropped.
CREATE OR REPLACE FUNCTION @mirror@.excluded_names (p pg_proc, tables oid[]) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
DECLARE
  written text[] := ARRAY(
    SELECT CASE WHEN strpos(name, '.') = 0 THEN 'public.' ELSE '' END || name
    FROM regexp_matches(p.prosrc, '[[:<:]](?:from|join)[[:space:]]+([[:alnum:]_."]+)', 'gi') hit,
      unnest(ARRAY[replace(hit[1], '"', ''), lower(hit[1] COLLATE "C")]) spelling, LATERAL (SELECT spelling COLLATE "default") n(name)
    WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = substring(name FROM '[^.]*$')::name AND oid = ANY (tables)));
BEGIN RETURN QUERY
  SELECT name FROM unnest(written) name, jsonb_each_text(@mirror@.settings() -> 'excluded_tables') WHERE name ~ value
  UNION SELECT name FROM unnest(written) name WHERE substring(name FROM '[^.]*$') IN (
    SELECT substring(former FROM '[^.]*$') FROM @mirror@.noted_with('table_names') relation, unnest((@mirror@.note(relation)).table_names) former
    WHERE @mirror@.excluded_by(relation) IS NOT NULL)
  UNION SELECT @mirror@.qualified_name(relation) || '.' || former FROM unnest(tables) relation, unnest((@mirror@.note(relation)).column_names) former
  WHERE former::name IN (SELECT word FROM @mirror@.body_words(p.oid)) AND former = ANY (p.proargnames) IS NOT TRUE
    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attname = former::name)
  UNION SELECT name || '.' || word FROM unnest(written || ARRAY(SELECT @mirror@.qualified_name(unnest(tables)))) name,
    @mirror@.body_words(p.oid), jsonb_each(@mirror@.settings() -> 'excluded_columns')
  WHERE (name || '.' || word) COLLATE "default" ~ (value ->> 'column') AND word::text = ANY (p.proargnames) IS NOT TRUE;
END $$;

-- The tokens of a quoted body. `lead_in` comes before a name and its qualifier, `clause` began its part of the query, and `closing` ends a bracket.
-- What follows an obscure token may be misread: a dollar quote, a nested comment or a Unicode escape.
CREATE OR REPLACE FUNCTION @mirror@.body_tokens (body text) RETURNS TABLE (
  place bigint,
  word text,
  is_syntax boolean,
  is_obscure boolean,
  depth bigint,
  closing bigint,
  clause text,
  lead_in text,
  third_before text,
  qualifier text,
  before text,
  after text,
  second_after text,
  alias text,
  after_alias text
) LANGUAGE sql STABLE AS $$
  WITH tokens AS (
    SELECT row_number() OVER (ORDER BY number) AS place,
      CASE WHEN hit[1] ^@ '"' THEN replace(substr(hit[1], 2, greatest(length(hit[1]) - 2, 0)), '""', '"') ELSE folded END COLLATE "default" AS word,
      folded = ANY (ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T'))) OR folded ~ '^[,;()]$' AS is_syntax,
      folded ~ '^([$].*[$]|/[*]|u&")' AS is_obscure, (folded IN ('(', '['))::int AS opens, (folded IN (')', ']'))::int AS closes
    FROM regexp_matches(body,
      $re$--[^\n\r]*|/[*](?:[^*]|[*]+[^*/])*[*]+/|[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|(?:[uU]&)?"(?:[^"]|"")+"|[^[:space:][:cntrl:]!-#%-/:-@[-^`{-~]+|\S$re$,
      'g') WITH ORDINALITY hits(hit, number), lower(hit[1] COLLATE "C") folded
    WHERE folded !~ '^(--|/[*])' OR folded ~ '^/[*].*/[*]'),
  nested AS (
    SELECT *, sum(opens - closes) OVER w - opens AS depth, lag(word, 1, '') OVER w AS before, CASE lead(word) OVER w WHEN 'as' THEN 2 ELSE 1 END AS gap
    FROM tokens WINDOW w AS (ORDER BY place)),
  parted AS (
    SELECT *, lead(place) OVER level AS closing, count(*) FILTER (WHERE before IN ('(', '[', ';')
      OR is_syntax AND (word IN ('select', 'where', 'group', 'order', 'returning') OR word = 'from' AND before <> 'distinct')) OVER level AS part
    FROM nested WINDOW level AS (PARTITION BY depth ORDER BY place))
  SELECT place, word, is_syntax, is_obscure, depth, closing, first_value(word) OVER (PARTITION BY depth, part ORDER BY place),
    lag(word, CASE before WHEN '.' THEN 3 ELSE 1 END, '') OVER w, lag(word, 3, '') OVER w, CASE before WHEN '.' THEN lag(word, 2) OVER w END,
    before, lead(word, 1, ';') OVER w, lead(word, 2, ';') OVER w,
    CASE WHEN NOT lead(is_syntax, gap, true) OVER w THEN lead(word, gap) OVER w END, lead(word, gap + 1) OVER w
  FROM parted WINDOW w AS (ORDER BY place)
$$;

-- Whether a quoted body may use all the columns of a table without naming them: by a star, by their places, or by a name for its row or a join's.
-- Where a function only hands on that table's rows, a star leaves out what the caller's would. So a call of it counts as the table's name does.
CREATE OR REPLACE FUNCTION @mirror@.quotes_whole_row (routine oid, target oid) RETURNS boolean LANGUAGE plpgsql STABLE
SET
  jit = off AS $$
DECLARE
  p pg_proc;
  relation record;
BEGIN
  SELECT f.* INTO p FROM pg_proc f JOIN pg_language l ON l.oid = prolang WHERE f.oid = routine AND routine >= 16384 AND lanname = 'sql';
  IF NOT FOUND THEN RETURN false; END IF;
  SELECT relname::text COLLATE "default" AS name, reltype AS type, ARRAY(SELECT attname::text COLLATE "default" FROM pg_attribute WHERE attrelid = target) AS columns
  INTO relation FROM pg_class WHERE oid = target;
  RETURN (
    WITH words AS MATERIALIZED (SELECT * FROM @mirror@.body_tokens(p.prosrc) WHERE (clause, before) <> ('select', 'as')),
    calls AS MATERIALIZED (
      SELECT *, (SELECT closing FROM words WHERE place = named.place + 1) AS ending FROM words named
      WHERE CASE WHEN after = '(' THEN relation.type = ANY (ARRAY(SELECT prorettype FROM pg_proc WHERE proname = word::name)) END),
    mentions AS MATERIALIZED (
      SELECT place, word, lead_in, after, alias, after_alias FROM words WHERE word = relation.name AND after <> '.' AND place NOT IN (SELECT place FROM calls)
      UNION ALL SELECT c.place, c.word, c.lead_in, e.after, e.alias, e.after_alias FROM calls c JOIN words e ON e.place = ending
      WHERE c.lead_in IN ('join', 'lateral') OR c.clause = 'from' AND (c.lead_in = ',' OR c.lead_in = 'from'
        AND NOT EXISTS (SELECT FROM words WHERE (before, word) = ('distinct', 'from') AND place IN (c.place - 1, c.place - 3)))),
    names(name, declarations) AS MATERIALIZED (
      SELECT coalesce(alias, word), count(*) FILTER (WHERE alias IS NOT NULL OR lead_in IN ('from', 'join', 'only') OR (SELECT count(*) FROM mentions) = 1)
      FROM mentions GROUP BY 1
      UNION ALL SELECT unnest(ARRAY[a.name, '$' || a.place]), 0 FROM @mirror@.function_arguments(p) a WHERE a.type = relation.type)
    SELECT EXISTS (SELECT FROM names WHERE declarations < (SELECT count(*) FROM words WHERE word = name AND after <> '.'
        AND (after <> '(' OR place IN (SELECT place FROM mentions))))
      OR EXISTS (SELECT FROM mentions WHERE lead_in = 'table' OR after IN ('*', 'with') OR (alias IS NOT NULL AND after_alias = '('))
      OR EXISTS (SELECT FROM words WHERE (before, word) = ('distinct', 'from') AND after IN (SELECT name FROM names) AND second_after <> '.')
      -- A call outside FROM, other than (f()).column.
      OR EXISTS (SELECT FROM calls c WHERE place NOT IN (SELECT place FROM mentions) AND NOT (lead_in = '(' AND EXISTS (
        SELECT FROM words WHERE place = ending + 1 AND (word, after) = (')', '.') AND second_after = ANY (relation.columns))))
      -- t.f means f(t).
      OR EXISTS (SELECT FROM words WHERE CASE WHEN qualifier IN (SELECT name FROM names) AND after <> '(' AND word <> ALL (relation.columns)
        THEN (SELECT count(*) FROM pg_proc WHERE proname = word::name) > 0 END)
      -- The alias of ONLY (t), or of a join.
      OR EXISTS (SELECT FROM words b WHERE CASE WHEN word = '(' AND EXISTS (SELECT FROM mentions WHERE place BETWEEN b.place AND b.closing)
        THEN before = 'only' OR EXISTS (SELECT FROM words WHERE place = b.closing AND (alias IS NOT NULL OR (b.before, after) = ('(', ')')))
          AND (SELECT bool_or(word = 'join') AND NOT bool_or(word = 'select') FROM words
            WHERE is_syntax AND depth = b.depth + 1 AND place BETWEEN b.place AND b.closing) END)
      OR EXISTS (SELECT FROM words WHERE is_obscure) AND (EXISTS (TABLE names) OR EXISTS (SELECT FROM @mirror@.body_words(routine)
        WHERE word = relation.name::name OR relation.type = ANY (ARRAY(SELECT prorettype FROM pg_proc WHERE proname = word))))
      OR EXISTS (TABLE names) AND EXISTS (SELECT FROM words star WHERE word = 'natural' AND is_syntax
        OR word = '*' AND (before IN ('.', 'select', ',') OR after IN (',', 'from')) AND (third_before, before) <> ('exists', 'select')
          -- A bare star stands for what its own query names after it.
          AND (qualifier = ')' OR qualifier IN (SELECT name FROM names) OR EXISTS (SELECT FROM mentions m WHERE lead_in IN (':', 'as')
            OR qualifier IS NULL AND place > star.place AND NOT EXISTS (SELECT FROM words WHERE depth < star.depth AND place BETWEEN star.place AND m.place)))
          AND NOT (place = CASE before WHEN '.' THEN 4 ELSE 2 END AND after = 'from' AND p.prorettype = relation.type AND NOT EXISTS (
            SELECT FROM words WHERE word IN ('union', 'intersect', 'except') OR before = 'by' AND word ~ '^[0-9]'))));
END $$;

-- What a view, an operator or a function in SQL may use, and the table whose rows a type stands for.
CREATE OR REPLACE FUNCTION @mirror@.may_use (class regclass, id oid) RETURNS TABLE (catalog regclass, object oid, part integer) LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF class = 'pg_class'::regclass THEN
    RETURN QUERY SELECT * FROM @mirror@.view_uses(id);
  ELSIF class = 'pg_operator'::regclass THEN
    RETURN QUERY SELECT 'pg_proc'::regclass, oprcode::oid, 0 FROM pg_operator WHERE oid = id;
  ELSIF class = 'pg_type'::regclass THEN
    RETURN QUERY SELECT 'pg_class'::regclass, typrelid, 0 FROM pg_type WHERE oid = id AND typrelid <> 0
    UNION ALL SELECT class, greatest(typelem, typbasetype), 0 FROM pg_type WHERE oid = id AND greatest(typelem, typbasetype) >= 16384;
  ELSIF class = 'pg_proc'::regclass AND id >= 16384 THEN
    RETURN QUERY SELECT refclassid::regclass, refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (class, id)
    UNION SELECT named.catalog::regclass, named.object, 0 FROM @mirror@.body_words(id), LATERAL (
      SELECT tableoid, oid, relnamespace FROM pg_class WHERE relname = word AND relkind IN ('r', 'p', 'v', 'm')
      UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc WHERE proname = word AND is_call) named(catalog, object, schema)
    WHERE qualifier IS NULL OR NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = qualifier AND oid <> schema);
  END IF;
END $$;

-- Why a function's text may hold excluded values, as a view's may. Null if it cannot.
CREATE OR REPLACE FUNCTION @mirror@.function_exposure (target oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT @mirror@.excludes_anything() THEN RETURN NULL; END IF;
  RETURN (
    WITH RECURSIVE reach(catalog, object, part) AS (
      SELECT 'pg_proc'::regclass, target, 0 UNION SELECT next.* FROM reach, @mirror@.may_use(reach.catalog, reach.object) next),
    relations AS MATERIALIZED (SELECT oid, relkind FROM pg_class WHERE oid = ANY (ARRAY(SELECT object FROM reach WHERE catalog = 'pg_class'::regclass))),
    routines AS MATERIALIZED (SELECT * FROM pg_proc WHERE oid = ANY (ARRAY(SELECT object FROM reach WHERE catalog = 'pg_proc'::regclass))),
    tables AS MATERIALIZED (SELECT oid FROM relations WHERE relkind IN ('r', 'p', 'm') AND oid >= 16384)
    SELECT min(reason) FROM (
      SELECT format('it may read %s, which is not mirrored', @mirror@.qualified_name(oid)) FROM tables
      WHERE @mirror@.obstacle(coalesce(pg_partition_root(oid), oid)) ~ '^(excluded|withheld)'
      UNION ALL SELECT format('it may read the column %s.%s, which is not mirrored', @mirror@.qualified_name(t.oid), (hidden).name)
      FROM tables t, @mirror@.hidden_columns(t.oid) WHERE NOT allowed AND (
        ('pg_class'::regclass, t.oid, (hidden).number) IN (TABLE reach)
        OR (hidden).name IN (SELECT word FROM routines r, @mirror@.body_words(r.oid))
        OR EXISTS (SELECT FROM routines r WHERE @mirror@.has_whole_row(prosqlbody::text, t.oid))
        OR EXISTS (SELECT FROM routines r WHERE @mirror@.quotes_whole_row(r.oid, t.oid))
        OR EXISTS (SELECT FROM relations v WHERE relkind = 'v' AND @mirror@.uses_whole_row(v.oid, t.oid)))
      UNION ALL SELECT @mirror@.row_exposure(prosqlbody::text) FROM routines
      UNION ALL SELECT @mirror@.row_exposure(ev_action::text) FROM relations v JOIN pg_rewrite ON ev_class = v.oid AND rulename = '_RETURN' WHERE relkind = 'v'
      UNION ALL SELECT format('its text names %s, which is excluded', name) FROM pg_proc p JOIN pg_language l ON l.oid = prolang,
        @mirror@.excluded_names(p, ARRAY(TABLE tables)) name WHERE p.oid = ANY (ARRAY(SELECT oid FROM routines)) AND lanname = 'sql'
      UNION ALL SELECT format('it may use %s, which is written in %s and may show what is excluded', proname, lanname)
      FROM routines r JOIN pg_language l ON l.oid = prolang WHERE r.oid >= 16384 AND NOT @mirror@.is_transparent(r.oid)
      UNION ALL SELECT format('it may use %s, which may show what is excluded', name) FROM (
        SELECT proname::text FROM routines WHERE oid < 16384 AND proname = ANY (@mirror@.blind_built_ins())
        UNION ALL SELECT @mirror@.blind_built_in(prosqlbody::text) FROM routines
        UNION ALL SELECT @mirror@.blind_built_in(ev_action::text) FROM relations v JOIN pg_rewrite ON ev_class = v.oid AND rulename = '_RETURN'
        UNION ALL SELECT oid::regclass::text FROM relations WHERE oid = ANY ('{pg_statistic,pg_statistic_ext_data}'::regclass[])
      ) blind(name) WHERE name IS NOT NULL) reasons(reason));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.function_body (p pg_proc) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  printed text := CASE WHEN p.prosqlbody IS NULL THEN p.prosrc ELSE pg_get_function_sqlbody(p.oid) END;
  defaults text[] := ARRAY(SELECT printed_default FROM @mirror@.function_arguments(p), pg_get_function_arg_default(p.oid, place::int) printed_default
    WHERE printed_default IS NOT NULL ORDER BY place);
  omission text := coalesce(@mirror@.function_exposure(p.oid),
    CASE WHEN octet_length(printed) + octet_length(defaults::text) >= 1000000 THEN 'its definition has 1 MB or more'
      WHEN NOT @mirror@.is_convertible(printed || defaults::text) THEN 'its definition has no form in UTF-8' END);
BEGIN
  IF printed IS NULL THEN RETURN NULL; END IF;
  RETURN json_build_object('quoted', p.prosqlbody IS NULL, 'label', p.proname, 'defaults', CASE WHEN omission IS NULL THEN defaults ELSE '{}' END,
    'definition', @mirror@.definition('pg_proc', p.oid, p.prosqlbody::text, printed, omission));
END $$;

-- What a notice says of each function. A body is 'printed', 'kept' as the mirror has it, or 'doubted' until capture prints it.
-- Printing locks the relations that are bound in it, so one without any is printed unless it is to stay 'unread'.
CREATE OR REPLACE FUNCTION @mirror@.function_changes (targets oid[], body text) RETURNS SETOF json LANGUAGE plpgsql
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
  target oid;
  own record;
  obstacle text;
  has_body boolean;
  treatment text;
  described json;
BEGIN
  FOREACH target IN ARRAY targets LOOP
    -- A transaction with an old snapshot may see a row twice.
    SELECT p, o.* INTO own FROM @mirror@.own_functions() o JOIN pg_proc p ON p.oid = id AND p.xmin::text::bigint = stamp
    WHERE id = target AND pg_function_is_visible(target) IS NOT NULL ORDER BY p.xmax = '0' DESC LIMIT 1;
    described := NULL;
    treatment := NULL;
    IF FOUND THEN
      obstacle := @mirror@.function_obstacle(own.p, own.extension);
      has_body := obstacle IS NULL OR obstacle = 'it is written in plpgsql';
      treatment := CASE WHEN NOT has_body THEN NULL WHEN body = 'unread' OR @mirror@.has_old_snapshot() THEN 'doubted'
        WHEN EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_proc'::regclass, target, 'pg_class'::regclass)) THEN body
        ELSE 'printed' END;
      described := json_build_object('oid', target::bigint, 'stamp', own.stamp, 'namespace', own.schema, 'name', (own.p).proname,
        'signature', @mirror@.function_signature(own.p), 'obstacle', obstacle, 'declaration', @mirror@.function_declaration(own.p),
        'built_ins', ARRAY(SELECT @mirror@.function_signature(b) FROM pg_proc b
          WHERE proname = (own.p).proname AND oid < 16384 AND pronamespace = 'pg_catalog'::regnamespace ORDER BY oid),
        'sql', CASE WHEN has_body THEN @mirror@.function_sql(own.p) END,
        'body', CASE WHEN treatment = 'printed' THEN @mirror@.function_body(own.p) END);
    END IF;
    RETURN NEXT json_build_object('oid', target::bigint, 'keeps_body', treatment = 'kept' IS TRUE,
      'function', CASE WHEN @mirror@.is_convertible(described::text) THEN described END);
  END LOOP;
END $$;

-- Functions take the locks that views do, for the same reason.
CREATE OR REPLACE FUNCTION @mirror@.announce_some_functions (targets oid[], body text, alone boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.lock_view(target, alone) FROM unnest(targets) target;
  PERFORM @mirror@.emit(json_build_object('kind', 'functions', 'changes', json_agg(change)))
  FROM (SELECT change, sum(octet_length(change::text)) OVER (ROWS UNBOUNDED PRECEDING) / 250000 FROM @mirror@.function_changes(targets, body) change
  ) sized(change, notice) GROUP BY notice;
END $$;

-- For capture. It returns false rather than hold up DDL. Its plans are chosen as after_ddl's are.
CREATE OR REPLACE FUNCTION @mirror@.announce_functions_unless_locked (targets oid[]) RETURNS boolean LANGUAGE plpgsql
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
  PERFORM @mirror@.announce_some_functions(targets, 'printed', true);
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN false;
END $$;

-- For capture, if a relation that the body reads is locked. If the function is, the holder will tell of it.
CREATE OR REPLACE FUNCTION @mirror@.announce_function_heading (target oid) RETURNS void LANGUAGE plpgsql
SET
  lock_timeout = '50ms' AS $$
BEGIN
  PERFORM @mirror@.announce_some_functions(ARRAY[target], 'kept', true);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN;
END $$;

-- The functions whose descriptions spell an object that was just altered, or a type or collation that it holds or underlies.
CREATE OR REPLACE FUNCTION @mirror@.respelt_functions (catalog oid, object oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
DECLARE spelt oid[] := '{pg_type,pg_collation,pg_operator}'::regclass[];
BEGIN RETURN QUERY
  WITH RECURSIVE named(class, id) AS (
    SELECT catalog, object
    UNION SELECT 'pg_type'::regclass, reltype FROM pg_class WHERE (tableoid, oid, relkind) = (catalog, object, 'c')
    UNION SELECT classid, objid FROM named JOIN pg_depend ON refclassid = class AND refobjid = id WHERE classid = ANY (spelt))
  SELECT objid FROM named JOIN pg_depend ON refclassid = class AND refobjid = id WHERE class = ANY (spelt) AND classid = 'pg_proc'::regclass;
END $$;

-- Announces the functions that the ending command created, altered or dropped, or whose descriptions it may have respelt.
CREATE OR REPLACE FUNCTION @mirror@.announce_functions (event text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  dropped oid[];
  touched record;
BEGIN
  IF event = 'sql_drop' THEN
    dropped := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type IN ('function', 'aggregate') AND NOT is_temporary);
    IF dropped <> '{}' AND @mirror@.message_prefix() IS NOT NULL THEN PERFORM @mirror@.announce_some_functions(dropped, 'doubted', false); END IF;
    RETURN;
  END IF;
  FOR touched IN SELECT body, array_agg(target) AS targets FROM (
    SELECT target, coalesce(max(body) FILTER (WHERE body <> 'kept'), 'kept') FROM pg_event_trigger_ddl_commands() c, LATERAL (
      SELECT objid, CASE WHEN starts_with(command_tag, 'CREATE') THEN 'printed' ELSE 'kept' END WHERE classid = 'pg_proc'::regclass
      UNION ALL SELECT d.objid, 'kept' FROM pg_depend d
      WHERE object_type IN ('schema', 'extension') AND (d.refclassid, d.refobjid, d.classid) = (c.classid, c.objid, 'pg_proc'::regclass)
        AND (object_type = 'extension' OR statement ~* 'rename|SQL function')
      UNION ALL SELECT @mirror@.respelt_functions(classid, objid), 'doubted'
      WHERE command_tag ~ '^ALTER' AND (command_tag ~ 'TYPE|DOMAIN' OR statement ~* 'rename|schema|SQL function')) functions(target, body)
    WHERE NOT in_extension AND schema_name IS DISTINCT FROM 'pg_temp' AND EXISTS (SELECT FROM @mirror@.own_functions() WHERE id = target)
    GROUP BY target) each_once(target, body) GROUP BY body
  LOOP
    IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
    PERFORM @mirror@.announce_some_functions(touched.targets, touched.body, false);
  END LOOP;
END $$;

-- A value for each function that changes whenever its description may have. Reading them locks nothing.
CREATE OR REPLACE FUNCTION @mirror@.function_versions () RETURNS TABLE (id text, version text) LANGUAGE sql STABLE AS $$
  WITH own AS MATERIALIZED (SELECT * FROM @mirror@.own_functions()),
  uses AS MATERIALIZED (SELECT id, refclassid AS catalog, refobjid AS object FROM own JOIN pg_depend ON classid = 'pg_proc'::regclass AND objid = id
    WHERE refclassid NOT IN ('pg_namespace'::regclass, 'pg_language'::regclass, 'pg_extension'::regclass)),
  objects AS MATERIALIZED (
    SELECT catalog, object, hashtext(concat(pg_describe_object(catalog, object, 0), CASE catalog
      WHEN 'pg_class'::regclass THEN (SELECT sum(xmin::text::bigint)::text FROM pg_attribute WHERE attrelid = object AND attnum > 0)
      WHEN 'pg_type'::regclass THEN concat(@mirror@.function_type(object), (
        SELECT concat(bool_or(typnotnull), count(c.oid)) FROM @mirror@.types_under(object) t LEFT JOIN pg_constraint c ON contypid = t.oid)) END)) AS version
    FROM (SELECT DISTINCT catalog, object FROM uses) distinct_uses)
  SELECT id::text, concat(stamp, ' ', schema, ' ', extension, ' ', versions, ' ', CASE WHEN extension IS NULL AND @mirror@.excludes_anything()
    THEN (SELECT hashtext(@mirror@.function_exposure(id)) FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = id AND lanname IN ('sql', 'plpgsql')) END)
  FROM own LEFT JOIN (SELECT id, sum(version) AS versions FROM uses JOIN objects USING (catalog, object) GROUP BY id) used USING (id)
$$;

-- Changes whenever those values may have, at a fraction of their cost. What is excluded is kept in functions too.
CREATE OR REPLACE FUNCTION @mirror@.functions_digest () RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat(count(*), ' ', sum(xmin::text::bigint), ' ', CASE WHEN @mirror@.excludes_anything() THEN (SELECT sum(version) FROM @mirror@.table_versions(NULL)) END)
  FROM (
    SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_namespace UNION ALL SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_extension UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_constraint WHERE contypid >= 16384
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND NOT pg_is_other_temp_schema(typnamespace)
    UNION ALL SELECT xmin FROM pg_attribute WHERE attnum > 0 AND attrelid = ANY (ARRAY(
      SELECT refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_class'::regclass
      UNION SELECT typrelid FROM pg_type WHERE oid >= 16384 AND typtype = 'c' AND oid IN (
        SELECT refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_type'::regclass)))) rows
$$;
