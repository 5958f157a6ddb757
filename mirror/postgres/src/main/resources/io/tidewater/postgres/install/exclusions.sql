-- Which tables and columns are mirrored once anything is excluded: those that were there then, and those that an
-- allowance has named since. What an exclusion has named stays out under any later name, unless an allowance spells
-- that name out. memory.sql keeps the record.
-- Values count as allowed only if they came to their place while a trigger watched: see is_stray and unwitnessed_columns.
-- The allowance '' means that something was there at first, and the exclusion '' that it may hold what any excludes.
DO $$ BEGIN
  -- Version 0.4.0 worked out some of what it withheld only when it was asked.
  IF to_regproc('@mirror@.unwatched_copies') IS NOT NULL THEN
    PERFORM @mirror@.remember(true);
    DROP FUNCTION @mirror@.unwatched_copies, @mirror@.had_forgotten, @mirror@.namesakes, @mirror@.remember_by_names,
      @mirror@.named_tables, @mirror@.ever_named, @mirror@.brought_along, @mirror@.table_aliases;
  END IF;
  DROP FUNCTION IF EXISTS @mirror@.warn_of_withheld, @mirror@.note_recomputed(oid, text);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.excludes_anything () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT @mirror@.settings() -> 'excluded_tables' <> '{}' OR @mirror@.settings() -> 'excluded_columns' <> '{}'
$$;

CREATE OR REPLACE FUNCTION @mirror@.qualified_name (relation oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT max(nspname || '.' || relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation);
END $$;

-- The allowances of 'tables' or 'columns' that are in force, and are recorded for one or match any of its names.
CREATE OR REPLACE FUNCTION @mirror@.allowances (kind text, recorded jsonb, names text[], only_exact boolean) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(
  SELECT '' WHERE recorded ? '' UNION ALL SELECT key FROM jsonb_each(@mirror@.settings() -> 'allowances' -> kind)
  WHERE recorded ? key OR ((value -> 'exact')::boolean OR NOT only_exact)
    AND EXISTS (SELECT FROM unnest(names) name WHERE name ~ (value ->> 'expression')));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.table_allowances (relation oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN @mirror@.allowances('tables', @mirror@.recorded(relation) -> 'allowed_by',
  ARRAY[@mirror@.qualified_name(relation), @mirror@.qualified_name(pg_partition_root(relation))], false);
END $$;

-- Whether nothing says where a partition's rows are from: it has no allowance, and nobody saw it empty in its table.
CREATE OR REPLACE FUNCTION @mirror@.is_stray (part oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_partition_root(part) <> part IS NOT TRUE OR @mirror@.recorded(part) ? 'allowed_by' THEN RETURN false; END IF;
  RETURN (@mirror@.note(part)).came_empty IS NULL AND @mirror@.table_allowances(part) = '{}';
END $$;

-- The transaction that defined each column. The command is left out, since even DDL that rolls back overwrites it.
CREATE OR REPLACE FUNCTION @mirror@.column_stamps (root oid) RETURNS TABLE (number smallint, stamp bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY SELECT attnum, @mirror@.stamp(root, attnum) & 4294967295 FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.is_own_stamp (stamp bigint, own xid[]) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT stamp::text::xid = ANY (own)
$$;

-- The recorded columns that a change of type may have filled anew: their definitions and all the table's files are newer than the record.
CREATE OR REPLACE FUNCTION @mirror@.refilled_columns (root oid) RETURNS TABLE (number smallint, stamp bigint) LANGUAGE plpgsql STABLE AS $$
DECLARE stamps jsonb := @mirror@.recorded(root) -> 'stamps';
BEGIN
  IF stamps IS NULL THEN RETURN; END IF;
  RETURN QUERY SELECT * FROM @mirror@.column_stamps(root) c WHERE CASE WHEN (stamps ->> c.number::text)::bigint <> c.stamp THEN (
    SELECT bool_and(pg_relation_filenode(part)::text <> @mirror@.recorded(part) ->> 'file') FROM unnest(@mirror@.parts(root)) part) END;
END $$;

-- Two names for the version of a column's definition, which tell apart two writes by one transaction. DDL that rolls
-- back changes the first, and VACUUM FULL of the catalog the second.
CREATE OR REPLACE FUNCTION @mirror@.column_version (relation oid, number smallint) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  stamp bigint := @mirror@.stamp(relation, number);
  place tid := coalesce((SELECT ctid FROM pg_attrdef WHERE adrelid = relation AND adnum = number LIMIT 1),
    (SELECT ctid FROM pg_attribute WHERE attrelid = relation AND attnum = number LIMIT 1));
BEGIN RETURN ARRAY[stamp, (stamp & 4294967295) | (hashtid(place)::bigint << 32)];
END $$;

-- A leaf's file and its table for large values. An ALTER TABLE that rewrites it replaces both.
CREATE OR REPLACE FUNCTION @mirror@.files_of (part oid) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT file::bigint FROM pg_class, unnest(ARRAY[relfilenode, reltoastrelid]) file WHERE oid = part AND file <> 0);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.recorded_files (part oid) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY[@mirror@.recorded(part) ->> 'file', @mirror@.recorded(part) ->> 'toast'];
END $$;

-- Whether a leaf has not been rewritten since its table's columns were last judged: for the record, for a note, or in this transaction.
CREATE OR REPLACE FUNCTION @mirror@.has_judged_file (part oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
-- The record may be newer than the snapshot.
DECLARE files bigint[] := @mirror@.files_of(part) || pg_relation_filenode(part)::bigint;
BEGIN
  IF files && @mirror@.recorded_files(part) THEN RETURN true; END IF;
  RETURN files && ((@mirror@.note(part)).files || nullif(current_setting('@mirror@.judged_files', true), '')::bigint[]) IS TRUE;
END $$;

-- The recorded columns that a USING which no trigger saw may have filled with anything: their definitions are of a
-- version that none has seen, and all the table's leaves have been rewritten since they were last judged.
CREATE OR REPLACE FUNCTION @mirror@.unwitnessed_columns (root oid) RETURNS smallint[] LANGUAGE plpgsql STABLE AS $$
DECLARE stamps jsonb := @mirror@.recorded(root) -> 'stamps';
BEGIN RETURN ARRAY(SELECT number FROM @mirror@.column_stamps(root) WHERE stamps IS NOT NULL AND CASE
  WHEN (stamps ->> number::text)::bigint <> stamp IS NOT TRUE THEN false
  WHEN strpos(current_setting('@mirror@.unwitnessed', true), (root, number)::text) > 0 THEN true
  WHEN @mirror@.column_version(root, number) && (SELECT (@mirror@.note(root)).witnessed) THEN false
  ELSE EXISTS (SELECT FROM unnest(@mirror@.parts(root)) part WHERE @mirror@.files_of(part) <> '{}')
    AND NOT EXISTS (SELECT FROM unnest(@mirror@.parts(root)) part WHERE @mirror@.has_judged_file(part)) END);
END $$;

-- Comes first at every event. A statement's own writes hide which definitions it found, so new files are judged before it
-- begins, and again before it rewrites one. Only the file which that rewrite makes is trusted as it is. Any other that
-- the statement ends with came while it waited for its lock. The transaction keeps all this in mind for its notes.
CREATE OR REPLACE FUNCTION @mirror@.witness (event text) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp
SET
  jit = off AS $$
DECLARE
  rewritten oid[];
  judged bigint[];
  leaves oid[];
  unwitnessed text;
BEGIN
  IF @mirror@.excludes_anything() IS NOT TRUE OR @mirror@.is_own_ddl() OR @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  rewritten := nullif(current_setting('@mirror@.rewritten', true), '');
  judged := nullif(current_setting('@mirror@.judged_files', true), '');
  IF pg_relation_filenode(rewritten[1]) <> rewritten[2] THEN
    judged := judged || @mirror@.files_of(rewritten[1]);
    PERFORM set_config('@mirror@.judged_files', judged::text, true), set_config('@mirror@.rewritten', '', true);
  END IF;
  IF event = 'table_rewrite' THEN
    leaves := ARRAY[pg_event_trigger_table_rewrite_oid()];
    PERFORM set_config('@mirror@.rewritten', (leaves || pg_relation_filenode(leaves[1]))::text, true);
  ELSIF event = 'ddl_command_start' THEN
    leaves := ARRAY(SELECT key::oid FROM jsonb_each(@mirror@.remembered()) WHERE pg_relation_filenode(key::oid)::text <> value ->> 'file');
  END IF;
  leaves := ARRAY(SELECT leaf FROM unnest(leaves) leaf WHERE NOT @mirror@.has_judged_file(leaf));
  IF leaves = '{}' THEN RETURN; END IF;
  -- One snapshot for both.
  SELECT string_agg((root, number)::text, ''), judged || ARRAY(SELECT unnest(@mirror@.files_of(leaf)) FROM unnest(leaves) leaf) INTO unwitnessed, judged
  FROM (SELECT DISTINCT coalesce(pg_partition_root(leaf)::oid, leaf) FROM unnest(leaves) leaf) roots(root), unnest(@mirror@.unwitnessed_columns(root)) number;
  PERFORM set_config('@mirror@.unwitnessed', concat(current_setting('@mirror@.unwitnessed', true), unwitnessed), true),
    set_config('@mirror@.judged_files', judged::text, true);
END $$;

-- The patterns of source.exclude_tables that have ever named a table, or one that it was a partition of, and '' for
-- a partition that came with rows which were not allowed. Null if there are none.
CREATE OR REPLACE FUNCTION @mirror@.excluded_by (relation oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  root oid := coalesce(pg_partition_root(relation), relation);
  noted text[];
BEGIN
  IF NOT @mirror@.excludes_anything() THEN RETURN NULL; END IF;
  noted := ARRAY(SELECT unnest((@mirror@.note(id)).excluded_by) FROM (SELECT relation UNION SELECT relid FROM pg_partition_ancestors(relation)) line(id));
  RETURN (SELECT array_agg(key ORDER BY key) FROM (
    SELECT key FROM jsonb_each_text(@mirror@.settings() -> 'excluded_tables') WHERE key = ANY (noted)
      OR @mirror@.qualified_name(root) ~ value OR @mirror@.qualified_name(relation) ~ value
    UNION SELECT '' WHERE CASE WHEN '' = ANY (noted) AND relation <> root THEN @mirror@.table_allowances(relation) = '{}'
      WHEN @mirror@.is_stray(relation) THEN @mirror@.has_rows(relation) END) patterns);
END $$;

-- Whether a table stays out although no exclusion names it now.
CREATE OR REPLACE FUNCTION @mirror@.is_withheld (root oid, name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @mirror@.is_materialized(root) THEN RETURN @mirror@.withholds_materialized(root); END IF;
  IF NOT @mirror@.excludes_anything() THEN RETURN false; END IF;
  IF @mirror@.allowances('tables', NULL, ARRAY[name], true) <> '{}' THEN RETURN false; END IF;
  RETURN @mirror@.table_allowances(root) = '{}' OR EXISTS (
    SELECT FROM unnest(@mirror@.parts(root)) part WHERE CASE
      WHEN @mirror@.recorded(part) ? 'excluded_by' OR @mirror@.is_stray(part) OR @mirror@.qualified_name(part) ~ (@mirror@.settings() ->> 'exclude_tables')
        OR EXISTS (SELECT FROM @mirror@.guards(part) WHERE strpos(description, '"excluded_by"') > 0)
      THEN @mirror@.excluded_by(part) IS NOT NULL AND @mirror@.allowances('tables', NULL, ARRAY[@mirror@.qualified_name(part)], true) = '{}' END);
END $$;

-- The tables whose notes or entries in the record have this field.
CREATE OR REPLACE FUNCTION @mirror@.noted_with (field text) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY
  SELECT tgrelid FROM pg_trigger g JOIN pg_description ON objoid = g.oid JOIN pg_class c ON c.oid = tgrelid
  WHERE tgfoid = '@mirror@.guard'::regproc AND classoid = 'pg_trigger'::regclass AND strpos(description, to_json(field)::text) > 0
    AND relpersistence <> 't'
  UNION SELECT key::oid FROM jsonb_each(@mirror@.remembered()) WHERE value ? field;
END $$;

-- For each pattern, the names that its columns have had. Capture keeps them as aliases, which outlast a table.
CREATE OR REPLACE FUNCTION @mirror@.hidden_names () RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(pattern, names), '{}') FROM (
    SELECT pattern, jsonb_agg(DISTINCT name) FROM (
      SELECT unnest(h.patterns), h.name::text FROM @mirror@.noted_with('hidden') relation, unnest((@mirror@.note(relation)).hidden) h
      UNION ALL SELECT key, jsonb_array_elements_text(value) FROM jsonb_each(@mirror@.aliases())) known(pattern, name)
    WHERE @mirror@.settings() -> 'excluded_columns' ? pattern AND name IS NOT NULL GROUP BY pattern) grouped(pattern, names));
END $$;

-- The exclusions that have named a table whose rows a type is or holds, or a column of that table. A withheld column
-- may hold anything, and so may a view's row.
CREATE OR REPLACE FUNCTION @mirror@.excluded_within (declared oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE t record;
BEGIN
  IF declared < 16384 THEN RETURN '{}'; END IF;
  SELECT typrelid, typelem, typbasetype, (SELECT max(relkind::text) FROM pg_class c WHERE c.oid = typrelid) AS kind INTO t FROM pg_type WHERE oid = declared;
  IF t.kind IN ('v', 'm') THEN
    RETURN CASE WHEN @mirror@.excludes_anything() THEN ARRAY[''] ELSE '{}' END;
  ELSIF t.kind IN ('r', 'p') THEN
    RETURN @mirror@.excluded_by(t.typrelid) || ARRAY(
      SELECT unnest(coalesce(nullif((hidden).patterns, '{}'), '{""}')) FROM @mirror@.hidden_columns(t.typrelid) WHERE NOT allowed);
  END IF;
  RETURN ARRAY(SELECT unnest(@mirror@.excluded_within(part)) FROM (
    SELECT t.typelem UNION ALL SELECT t.typbasetype
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
    UNION ALL SELECT rngsubtype FROM pg_range WHERE declared IN (rngtypid, rngmultitypid)) parts(part) WHERE part >= 16384);
END $$;

-- Each column of a table or partition, with the exclusions that have ever named it, a part of its type, a column that it is generated from,
-- or a column of its name before it was allowed. A table's first columns come with it. A later one has its own allowances.
-- Until a partition is recorded it takes after its root, unless it is judged alone.
CREATE OR REPLACE FUNCTION @mirror@.judge_columns (relation oid, alone boolean) RETURNS TABLE (
  hidden @mirror@.hidden_column,
  named boolean,
  with_table boolean,
  allowed_by text[],
  mirrored boolean
) LANGUAGE plpgsql STABLE
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  jit = off AS $$
DECLARE
  root oid := coalesce(pg_partition_root(relation), relation);
  entry jsonb := @mirror@.recorded(relation);
  recorded boolean := entry ? 'allowed_by' IS TRUE;
  note @mirror@.table_note := @mirror@.note(relation);
  unwitnessed smallint[] := @mirror@.unwitnessed_columns(relation);
  -- Its own name, and those of the tables that it inherits from or is a partition of.
  lineage text[] := ARRAY(
    WITH RECURSIVE ancestors(oid) AS (SELECT relation UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid)
    SELECT @mirror@.qualified_name(oid) || '.' FROM ancestors);
BEGIN RETURN QUERY
  WITH patterns AS MATERIALIZED (
    SELECT key, value ->> 'column' AS full_name, value ->> 'name' AS own_name FROM jsonb_each(@mirror@.settings() -> 'excluded_columns')),
  of_root AS MATERIALIZED (
    SELECT (j.hidden).name AS attname, (j.hidden).patterns AS inherited, j.with_table OR j.allowed_by <> '{}' AS is_allowed, j.mirrored AS is_mirrored
    FROM @mirror@.judge_columns(root, true) j WHERE relation <> root AND NOT recorded AND NOT alone),
  facts AS MATERIALIZED (
    SELECT DISTINCT ON (attnum) attnum, attname, names, naming,
      naming || ARRAY(SELECT p FROM unnest(note.hidden) h, unnest(h.patterns) p
        WHERE (h.name = attname OR h.number = attnum) AND (p = '' OR p IN (SELECT key FROM patterns)))
      || CASE WHEN attnum = ANY (unwitnessed) THEN ARRAY[''] END
      || CASE WHEN atttypid >= 16384 THEN @mirror@.excluded_within(atttypid) END
      || CASE WHEN is_mirrored IS NOT NULL THEN CASE WHEN NOT is_mirrored THEN inherited END
        WHEN NOT recorded OR is_later AND coalesce(entry -> 'later' -> attnum::text, '[]') = '[]'
        THEN ARRAY(SELECT key FROM patterns WHERE attname ~ own_name OR (SELECT @mirror@.hidden_names()) -> key ? attname) END AS denials,
      CASE WHEN recorded THEN NOT is_later ELSE is_allowed IS NOT FALSE END AS is_first
    FROM pg_attribute LEFT JOIN of_root USING (attname), LATERAL (SELECT ARRAY(SELECT prefix || attname FROM unnest(lineage) prefix),
        attnum > jsonb_array_length(entry -> 'columns') OR entry -> 'later' -> attnum::text IS NOT NULL) n(names, is_later),
      LATERAL (SELECT ARRAY(SELECT DISTINCT key FROM patterns, unnest(names) name WHERE name ~ full_name)) p(naming)
    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attnum, pg_attribute.xmax = '0' DESC),
  direct AS MATERIALIZED (
    SELECT facts.*, allowing, is_exact, naming = '{}' AND (is_exact OR denials = '{}' AND (is_first OR allowing <> '{}')) AS is_open
    FROM facts, LATERAL (SELECT CASE WHEN NOT is_first THEN @mirror@.allowances('columns', entry -> 'later' -> attnum::text, names, false) ELSE '{}' END,
      @mirror@.allowances('columns', NULL, names, true) <> '{}' OFFSET 0) a(allowing, is_exact)),
  derived AS (
    SELECT adnum AS attnum, array_remove(array_agg(denial), NULL) AS passed_on FROM direct
      JOIN pg_depend ON (classid, refclassid, refobjid, refobjsubid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, relation, attnum)
      JOIN pg_attrdef d ON d.oid = objid LEFT JOIN LATERAL unnest(denials) denial ON true
    WHERE NOT is_open AND adnum <> attnum GROUP BY adnum)
  SELECT (attnum, attname, ARRAY(SELECT DISTINCT unnest(denials || passed_on) ORDER BY 1))::@mirror@.hidden_column, naming <> '{}',
    is_first AND passed_on IS DISTINCT FROM '{}', allowing, is_open AND (passed_on IS NULL OR is_exact)
  FROM direct LEFT JOIN derived USING (attnum) ORDER BY attnum;
END $$;

-- The columns that stay out, and those that would without an allowance that spells out their names.
CREATE OR REPLACE FUNCTION @mirror@.hidden_columns (root oid) RETURNS TABLE (hidden @mirror@.hidden_column, named boolean, allowed boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT @mirror@.excludes_anything() THEN RETURN; END IF;
  RETURN QUERY SELECT j.hidden, j.named, mirrored FROM @mirror@.judge_columns(root, false) j
  WHERE (NOT mirrored OR (j.hidden).patterns <> '{}') AND EXISTS (SELECT FROM pg_class WHERE oid = root AND relkind IN ('r', 'p', 'm'));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.has_rows (relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM unnest(@mirror@.parts(relation)) leaf WHERE pg_relation_size(leaf) > 0);
END $$;

-- The partitions that this transaction has attached with rows. One that was created here has a guard and no allowance.
CREATE OR REPLACE FUNCTION @mirror@.arrivals (root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT @mirror@.excludes_anything() OR pg_partition_root(root) IS DISTINCT FROM root THEN RETURN '{}'; END IF;
  RETURN ARRAY(SELECT DISTINCT unnest(@mirror@.parts(inhrelid)) FROM pg_inherits
    WHERE inhrelid = ANY (@mirror@.parts(root)) AND CASE WHEN xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions())))
      THEN @mirror@.has_rows(inhrelid)
        AND (@mirror@.table_allowances(inhrelid) <> '{}' OR NOT EXISTS (SELECT FROM @mirror@.guards(inhrelid) WHERE tgenabled = 'A')) END);
END $$;

-- Notes the stray partitions that are empty. The rows that they get from now on are their table's own.
CREATE OR REPLACE FUNCTION @mirror@.note_empty_partitions (root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @mirror@.excludes_anything() OR pg_partition_root(root) IS DISTINCT FROM root THEN RETURN; END IF;
  IF @mirror@.table_allowances(root) = '{}' OR @mirror@.excluded_by(root) IS NOT NULL THEN RETURN; END IF;
  PERFORM @mirror@.write_note(part, @mirror@.merge_notes(part, ARRAY[to_jsonb(@mirror@.note(part))::text, '{"came_empty": true}']))
  FROM unnest(@mirror@.parts(root)) part JOIN pg_class c ON c.oid = part
  WHERE CASE WHEN relkind <> 'f' AND @mirror@.is_stray(part) THEN @mirror@.owns(part) AND NOT @mirror@.has_rows(part) END;
END $$;

-- The partitions that may withhold a column which their table does not, as after an attach that no trigger saw:
-- those that were last known as tables of their own, and those whose entries differ from the table's.
CREATE OR REPLACE FUNCTION @mirror@.divergent_partitions (root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE own jsonb := @mirror@.recorded(root);
BEGIN
  IF NOT @mirror@.excludes_anything() THEN RETURN '{}'; END IF;
  RETURN ARRAY(SELECT part FROM unnest((@mirror@.parts(root))[2:]) part, @mirror@.recorded(part) entry
    WHERE entry ? 'stamps' OR entry IS NULL AND EXISTS (SELECT FROM @mirror@.guards(part) WHERE strpos(description, '"was_root"') > 0 OFFSET 0)
      OR entry ? 'withheld_types'
        AND (entry -> 'columns', entry -> 'later', entry -> 'hidden') IS DISTINCT FROM (own -> 'columns', own -> 'later', own -> 'hidden'));
END $$;

-- A table's note with all that is excluded of it now. Its partitions bring their hidden columns along.
CREATE OR REPLACE FUNCTION @mirror@.note_denials (relation oid, partitions oid[], arrivals oid[], INOUT note @mirror@.table_note) LANGUAGE plpgsql STABLE AS $$
DECLARE entry jsonb := @mirror@.recorded(relation);
BEGIN
  note.hidden := (SELECT array_agg(hidden) FROM @mirror@.hidden_columns(relation) WHERE (hidden).patterns <> '{}');
  IF partitions <> '{}' AND @mirror@.excludes_anything() THEN
    note.hidden := note.hidden || (
      SELECT array_agg(DISTINCT (attnum, attname, coalesce(nullif((hidden).patterns, '{}'), '{""}'))::@mirror@.hidden_column)
      FROM unnest(partitions) part, @mirror@.judge_columns(part, part = ANY (arrivals))
        JOIN pg_attribute ON attrelid = relation AND attname = (hidden).name
      WHERE NOT mirrored AND attnum NOT IN (SELECT (own.hidden).number FROM @mirror@.hidden_columns(relation) own WHERE NOT allowed)
        -- An expression also fills the rows that are still to come.
        AND (named OR attgenerated <> '' AND (hidden).patterns <> '{}' OR part = ANY (arrivals) AND @mirror@.table_allowances(part) <> '{}'
          OR CASE WHEN (hidden).patterns <> '{}' AND (@mirror@.note(part)).was_root
            THEN @mirror@.recorded(part) ? 'allowed_by' AND with_table OR @mirror@.has_rows(part)
            WHEN @mirror@.recorded(part) ? 'allowed_by' THEN @mirror@.has_rows(part) END));
    -- A new partition's own expression for a generated column may read anything.
    note.hidden := note.hidden || (
      SELECT array_agg(DISTINCT (a.attnum, a.attname, '{""}')::@mirror@.hidden_column)
      FROM @mirror@.sent_columns(relation) a JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (relation, a.attnum)
        JOIN pg_attribute own ON own.attrelid = ANY (partitions) AND own.attname = a.attname
        JOIN pg_attrdef o ON (o.adrelid, o.adnum) = (own.attrelid, own.attnum)
      WHERE a.attgenerated <> '' AND @mirror@.recorded(own.attrelid) ? 'allowed_by' IS NOT TRUE
        AND pg_get_expr(o.adbin, o.adrelid) <> pg_get_expr(d.adbin, d.adrelid));
  END IF;
  note.was_root := CASE WHEN note.hidden IS NOT NULL AND coalesce(pg_partition_root(relation), relation) = relation THEN true END;
  note.excluded_by := @mirror@.excluded_by(relation);
  -- The record is enough for as long as a dump would bring the table back under the name that it has there.
  IF to_jsonb(note.excluded_by) = entry -> 'excluded_by' AND entry ->> 'name' = @mirror@.qualified_name(relation) THEN
    note.excluded_by := NULL;
  END IF;
  note.table_names := @mirror@.either(note.table_names, CASE WHEN note.excluded_by IS NOT NULL THEN ARRAY[@mirror@.qualified_name(relation)] END);
  note.column_names := @mirror@.either(note.column_names, ARRAY(SELECT name::text COLLATE "default" FROM unnest(note.hidden) WHERE patterns <> '{""}'));
  IF coalesce(pg_partition_root(relation), relation) = relation AND @mirror@.excludes_anything() THEN
    note.came_empty := NULL;
    note.witnessed := (SELECT array_agg(name ORDER BY name) FROM @mirror@.column_stamps(relation),
        @mirror@.column_version(relation, number) version, unnest(version) name
      WHERE CASE WHEN (entry -> 'stamps' ->> number::text)::bigint IS DISTINCT FROM stamp
        THEN version && note.witnessed OR @mirror@.is_own_stamp(stamp, (SELECT @mirror@.own_transactions())) END);
  END IF;
  note.files := (SELECT files FROM @mirror@.files_of(relation) files WHERE files <> '{}' AND NOT files && @mirror@.recorded_files(relation)
    AND @mirror@.recorded(coalesce(pg_partition_root(relation), relation)) ? 'stamps');
END $$;

-- A text's words and its signs ( . *, in lower case and each between spaces.
CREATE OR REPLACE FUNCTION @mirror@.tokens (text text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT regexp_replace(regexp_replace(' ' || lower(text COLLATE "default") || ' ', '[(.*]', E' \\& ', 'g'), '[^[:alnum:]_(.*]+', ' ', 'g')
$$;

-- Whether an expression on a table may read more than the columns that it names: through a function, operator or cast
-- of the database's own, a built-in function that runs a query or reads a file, or the whole row. Any namesake counts.
CREATE OR REPLACE FUNCTION @mirror@.reads_further (root oid, expression text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  tokens text := @mirror@.tokens(expression);
  columns text[] := ARRAY(SELECT @mirror@.tokens(attname) FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped);
BEGIN
  RETURN expression ~* 'U&"' OR tokens ~ ' ([a-z]+_to_xml[a-z_]*|ts_rewrite|pg_read_[a-z_]*file|lo_get|loread) [(]'
    OR EXISTS (SELECT FROM pg_proc, @mirror@.tokens(proname) name
      WHERE oid >= 16384 AND (strpos(tokens, name || '(') > 0 OR strpos(tokens, '.' || name) > 0))
    -- Extensions in C overload the common operators.
    OR EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE lanname NOT IN ('c', 'internal') AND p.oid IN (
      SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(expression, oprname::text COLLATE "default") > 0
      UNION ALL SELECT castfunc FROM pg_cast c JOIN pg_type t ON t.oid IN (castsource, casttarget) WHERE c.oid >= 16384
        AND (greatest(castsource, casttarget) < 16384 OR strpos(tokens, @mirror@.tokens(typname)) > 0 AND t.oid >= 16384
          OR t.oid = castsource AND t.oid >= 16384 AND t.oid IN (SELECT atttypid FROM pg_attribute WHERE attrelid = root))))
    -- The table's name stands for its row, unless it qualifies a column or is the name of one.
    OR EXISTS (SELECT FROM pg_class, @mirror@.tokens(relname) name, unnest((string_to_array(tokens, name))[2:]) rest
      WHERE oid = root AND CASE WHEN rest ^@ '.' THEN NOT EXISTS (SELECT FROM unnest(columns) own WHERE (rest || ' ') ^@ ('.' || own))
        ELSE name <> ALL (columns) END);
END $$;

-- Whether assigning a value to this type may run a cast of the database's own, which may read anything.
CREATE OR REPLACE FUNCTION @mirror@.has_own_cast (target oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  WITH RECURSIVE under(id) AS (SELECT target UNION SELECT unnest(ARRAY[typbasetype, typelem]) FROM under JOIN pg_type ON oid = id)
  SELECT EXISTS (SELECT FROM under JOIN pg_cast c ON casttarget = id JOIN pg_proc p ON p.oid = castfunc JOIN pg_language l ON l.oid = prolang
    WHERE c.oid >= 16384 AND castcontext <> 'e' AND lanname NOT IN ('c', 'internal'))
$$;

-- A text in which each new expression for a column is a USING, and ends only where it surely does. Past a quote or comment
-- that is not plain, nothing ends it.
CREATE OR REPLACE FUNCTION @mirror@.with_whole_expressions (text text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  remark CONSTANT text := E'--[^\n\r]*[\n\r]|/[*](?:[^*/]|[*](?!/)|/(?![*]))*[*]/';
  rest text := regexp_replace(text, format(E'\\mset(?:\\s|%s)+expression\\M', remark), 'type using', 'gi');
  span CONSTANT text := format(E'\\musing\\M(?:[^;''"$/-]|''[^''\\\\]*''|"[^"]*"|/(?![*])|-(?!-)|%s)*', remark);
  done text := '';
  start integer;
  plain text;
BEGIN
  -- Each statement of a long script comes here with all of it.
  IF NOT EXISTS (SELECT FROM regexp_matches(rest, '(' || span || ')(.?)', 'gi') hit WHERE strpos(hit[1], ';') > 0 OR hit[2] NOT IN (';', '')) THEN
    RETURN rest;
  END IF;
  LOOP
    start := regexp_instr(rest, E'\\musing\\M', 1, 1, 0, 'i');
    IF start = 0 THEN RETURN done || rest; END IF;
    plain := regexp_substr(rest, span, start, 1, 'i');
    done := done || left(rest, start - 1) || replace(plain, ';', ' ');
    rest := substr(rest, start + length(plain));
    IF NOT rest ^@ ';' THEN RETURN done || translate(rest, ';,', '  '); END IF;
  END LOOP;
END $$;

-- Notes the columns that a statement has given a type or an expression, if a USING in it names a column that is hidden or
-- that it has dropped, or if their own or their cast may read further. Only its text tells, and a function in SQL shows none.
CREATE OR REPLACE FUNCTION @mirror@.note_recomputed (root oid, written text, dropped text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text := @mirror@.with_whole_expressions(written);
  -- It is read twice: strings may hold the statement itself, and they and comments may interrupt it.
  bare text := regexp_replace(statement, E'''[^'']*''|--[^\n]*|/[*]([^*]|[*]+[^*/])*[*]+/', ' ', 'g');
  words text := regexp_replace(' ' || lower((statement || ' ; ' || bare) COLLATE "default") || ' ', '[^[:alnum:]_;]+', ' ', 'g');
  expressions text := (SELECT string_agg(hit[1] || ' ', '') FROM regexp_matches(words, ' using( [^;]*)', 'g') hit);
  -- The clauses whose USING may read further. A call stack names the functions that run the statement, which are no part of it.
  reaching text[] := ARRAY(SELECT replace(regexp_replace(' ' || lower(clause) || ' ', '[^[:alnum:]_]+', ' ', 'g'), ' set data ', ' ')
    FROM regexp_split_to_table((statement || ' ; ' || bare) COLLATE "default",
      E';|\nPL/pgSQL function |,\\s*(?=(alter|add|drop)\\s+["\\w])', 'i') clause
    WHERE CASE WHEN clause ~* E'\\mtype\\M.*\\musing\\M' THEN @mirror@.reads_further(root, substring(clause FROM E'(?i)\\musing\\M.*')) END);
  refilled smallint[] := ARRAY(SELECT number FROM @mirror@.refilled_columns(root) WHERE @mirror@.is_own_stamp(stamp, @mirror@.own_transactions()));
  -- A comment may part a column's name from its clause, so then the catalog has a say too.
  obscured smallint[] := CASE WHEN statement ~ '/[*]|--' THEN refilled ELSE '{}' END;
  recomputed jsonb;
BEGIN
  WITH columns AS MATERIALIZED (
    SELECT hidden, mirrored, regexp_replace(' ' || lower((hidden).name::text COLLATE "default") || ' ', '[^[:alnum:]_]+', ' ', 'g') AS spelling
    FROM (SELECT hidden, mirrored FROM @mirror@.judge_columns(root, false)
      UNION ALL SELECT (0, name, NULL)::@mirror@.hidden_column, false FROM unnest(dropped) name) judged)
  SELECT jsonb_agg(to_jsonb(hidden) || '{"patterns": [""]}') INTO recomputed FROM columns
  WHERE mirrored AND ((strpos(replace(words, ' set data ', ' '), spelling || 'type ') > 0 OR (hidden).number = ANY (obscured))
    AND (EXISTS (SELECT FROM columns WHERE NOT mirrored AND strpos(expressions, spelling) > 0)
      OR EXISTS (SELECT FROM unnest(reaching) clause WHERE strpos(clause, spelling || CASE WHEN (hidden).number = ANY (obscured) THEN '' ELSE 'type ' END) > 0)
      OR @mirror@.has_own_cast((SELECT max(atttypid) FROM pg_attribute WHERE (attrelid, attnum) = (root, (hidden).number))))
    OR statement ~ 'SQL function "|[Uu]&"' AND (hidden).number = ANY (refilled));
  IF recomputed IS NULL THEN RETURN; END IF;
  PERFORM @mirror@.write_note(part, @mirror@.merge_notes(part, ARRAY[to_jsonb(@mirror@.note(part))::text, jsonb_build_object('hidden', recomputed)::text]))
  FROM unnest(@mirror@.parts(root)) part JOIN pg_class c ON c.oid = part WHERE relkind IN ('r', 'p') AND @mirror@.owns(part);
END $$;

-- Warns of the columns that this transaction has written and that stay out, although no exclusion names them.
CREATE OR REPLACE FUNCTION @mirror@.warn_of_withheld_columns (root regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE column_name name;
BEGIN
  FOR column_name IN SELECT attname FROM @mirror@.hidden_columns(root) JOIN pg_attribute ON (attrelid, attnum) = (root, (hidden).number)
    WHERE NOT named AND NOT allowed AND pg_attribute.xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions())))
  LOOP
    RAISE WARNING 'Tidewater withholds %.%: it may hold excluded values', root, column_name
      USING HINT = 'To mirror it, add it to source.allow_columns.';
  END LOOP;
END $$;
