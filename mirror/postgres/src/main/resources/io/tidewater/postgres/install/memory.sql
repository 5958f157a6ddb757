-- The record of what is allowed and what has been excluded. It is kept here, where no table's owner can change it, and
-- capture keeps it in the mirror too, where it outlasts this schema. By oid, each table or partition has:
--   name, columns         as last seen, the columns by number
--   allowed_by            its allowances. It is absent until the table first has one.
--   later                 by number, the allowances of each column that did not come with the table
--   excluded_by, hidden, table_names, column_names   as in a note
--   file, toast, stamps   its file, its table for large values, and by number the stamps of an allowed table's columns
--   withheld_types        the types of the columns that stay out
--   seen                  a hash of the names, the note and the versions by which the entry was worked out
-- The setting allow_list names the record that all this descends from.
-- Unites two objects whose values are lists of names.
CREATE OR REPLACE FUNCTION @mirror@.united (one jsonb, other jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(jsonb_object_agg(key, names), '{}') FROM (
    SELECT key, jsonb_agg(DISTINCT name) FROM (SELECT * FROM jsonb_each(one) UNION ALL SELECT * FROM jsonb_each(other)) lists,
      jsonb_array_elements_text(lists.value) names(name) GROUP BY key) grouped(key, names)
$$;

-- The choices of tables and columns that have been in force, by the settings and by one more such record.
CREATE OR REPLACE FUNCTION @mirror@.choices_with (other jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT coalesce(jsonb_agg(DISTINCT choice), '[]') FROM unnest(ARRAY[@mirror@.settings(), other]) records(record),
  jsonb_array_elements(coalesce(record -> 'choices', '[]') || jsonb_build_array(record -> 'choice')) choices(choice) WHERE choice <> 'null');
END $$;

CREATE OR REPLACE FUNCTION @mirror@.present_tables () RETURNS TABLE (id oid, name text, columns jsonb) LANGUAGE sql STABLE AS $$
  SELECT c.oid, nspname || '.' || relname, (SELECT coalesce(jsonb_agg(CASE WHEN NOT attisdropped THEN attname END ORDER BY attnum), '[]')
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND c.oid >= 16384 AND nspname !~ '^tidewater_[0-9a-f]{12}$'
$$;

-- A table's entry, apart from its names. A partition is allowed with its root, unless it came with rows of its own.
CREATE OR REPLACE FUNCTION @mirror@.entry_of (relation oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  excluded_by text[] := @mirror@.excluded_by(relation);
  allowances text[] := @mirror@.table_allowances(relation);
  note @mirror@.table_note := @mirror@.note(relation);
  is_allowed boolean;
BEGIN
  IF allowances = '{}' AND '' = ANY (excluded_by) IS NOT TRUE THEN
    allowances := @mirror@.table_allowances(coalesce(pg_partition_root(relation), relation));
  END IF;
  is_allowed := allowances <> '{}' OR @mirror@.recorded(relation) ? 'allowed_by';
  RETURN (SELECT jsonb_strip_nulls(jsonb_build_object('relation', relation, 'excluded_by', excluded_by,
    'allowed_by', CASE WHEN is_allowed THEN allowances END, 'table_names', note.table_names, 'column_names', note.column_names,
    'file', (SELECT nullif(max(relfilenode), 0) FROM pg_class WHERE oid = relation),
    'toast', (SELECT nullif(max(reltoastrelid), 0) FROM pg_class WHERE oid = relation),
    'stamps', CASE WHEN is_allowed AND coalesce(pg_partition_root(relation), relation) = relation
      THEN (SELECT jsonb_object_agg(number, stamp) FROM @mirror@.column_stamps(relation)) END,
    'later', jsonb_object_agg(attnum, allowed_by) FILTER (WHERE is_allowed AND NOT with_table),
    'hidden', jsonb_agg(hidden ORDER BY attnum) FILTER (WHERE (hidden).patterns <> '{}'),
    'withheld_types', jsonb_agg(DISTINCT atttypid::regtype::text) FILTER (WHERE NOT mirrored)))
  FROM @mirror@.judge_columns(relation, false) JOIN pg_attribute ON (attrelid, attnum) = (relation, (hidden).number));
END $$;

-- Brings the record up to date, and returns all of it. Unless it is thorough, it skips the tables whose names and notes
-- are as they were, and leaves the record to whoever is installing.
CREATE OR REPLACE FUNCTION @mirror@.remember (thoroughly boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  in_copy boolean;
  may_write boolean := thoroughly;
  partitions oid[];
  tables jsonb;
BEGIN
  LOCK TABLE @mirror@.receipts IN ROW EXCLUSIVE MODE; -- First, as in emit, which keep leads to.
  in_copy := NOT thoroughly AND @mirror@.message_prefix() IS NULL;
  IF NOT thoroughly AND NOT in_copy AND @mirror@.excludes_anything() THEN
    BEGIN
      LOCK TABLE @mirror@.install_lock IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
      may_write := true;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM @mirror@.ask_for_polls();
    END;
  END IF;
  IF may_write THEN
    partitions := ARRAY(SELECT inhrelid FROM pg_inherits);
    SELECT coalesce(jsonb_object_agg(id, CASE WHEN NOT thoroughly AND entry -> 'seen' = to_jsonb(seen) THEN entry
      ELSE @mirror@.entry_of(id) || jsonb_build_object('name', name, 'columns', columns, 'seen', seen) END), '{}') INTO tables
    FROM (SELECT * FROM @mirror@.present_tables() WHERE @mirror@.excludes_anything() OFFSET 0) present,
      LATERAL (SELECT @mirror@.recorded(id) OFFSET 0) recorded(entry),
      hashtextextended(concat(name, columns, CASE WHEN pg_partition_root(id) <> id THEN @mirror@.qualified_name(pg_partition_root(id)) END,
        ARRAY(SELECT description FROM @mirror@.guards(id)), ARRAY(SELECT relfilenode FROM pg_class WHERE oid = id),
        ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = id AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT xmin FROM pg_attrdef WHERE adrelid = id ORDER BY adnum)), 0) seen;
    -- pg_partition_root sees an attach that commits meanwhile, but the snapshot lacks its notes. Those entries wait for the next time.
    SELECT tables - coalesce(array_agg(id), '{}') || coalesce(jsonb_object_agg(id, former) FILTER (WHERE former IS NOT NULL), '{}') INTO tables
    FROM jsonb_object_keys(tables) id, pg_partition_ancestors(id::oid), @mirror@.recorded(id::oid) former
    WHERE relid <> pg_partition_root(id::oid) AND relid::oid <> ALL (partitions);
    PERFORM @mirror@.keep('remembered', tables);
    PERFORM @mirror@.keep('aliases', @mirror@.hidden_names());
  END IF;
  RETURN CASE WHEN in_copy THEN @mirror@.located(@mirror@.remembered(), false, true) ELSE @mirror@.remembered() END || jsonb_build_object(
    'excluded_columns', @mirror@.settings() -> 'excluded_columns', 'excluded_tables', @mirror@.settings() -> 'excluded_tables',
    'aliases', @mirror@.aliases(), 'allow_list', @mirror@.settings() -> 'allow_list',
    'choice', coalesce(@mirror@.settings() -> 'choice', '{}'), 'chosen_in', @mirror@.settings() -> 'chosen_in',
    'choices', @mirror@.choices_with('{}'));
END $$;

-- An entry's word on columns, for a table that may have been altered since. In the same table a column is known by its
-- number and name. In a dump of it, one that has moved could be a withheld one of the same type under another name.
-- If an excluded column is not found there, it may be any that is not known.
CREATE OR REPLACE FUNCTION @mirror@.located_columns (relation oid, entry jsonb, same_table boolean) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  WITH former AS MATERIALIZED (
    SELECT name, number, row_number() OVER (ORDER BY number) AS place, count(*) OVER () AS width
    FROM jsonb_array_elements_text(entry -> 'columns') WITH ORDINALITY columns(name, number) WHERE name IS NOT NULL),
  present AS MATERIALIZED (
    SELECT attname, attnum, atttypid::regtype::text AS type, row_number() OVER (ORDER BY attnum) AS place, count(*) OVER () AS width
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped),
  lost AS (
    SELECT jsonb_agg(DISTINCT pattern) AS patterns FROM jsonb_array_elements(entry -> 'hidden') columns(hidden),
      jsonb_array_elements(hidden -> 'patterns') patterns(pattern)
    WHERE NOT same_table AND NOT EXISTS (SELECT FROM present JOIN former USING (place) WHERE attname = name AND name = hidden ->> 'name'))
  SELECT jsonb_strip_nulls(jsonb_build_object(
    'later', jsonb_object_agg(attnum, coalesce(entry -> 'later' -> number::text, '[]')) FILTER (WHERE number IS NULL OR entry -> 'later' ? number::text),
    'hidden', jsonb_agg(jsonb_build_object('name', attname, 'patterns', patterns)) FILTER (WHERE number IS NULL AND patterns IS NOT NULL)))
  FROM lost, present LEFT JOIN former ON name = attname AND CASE WHEN same_table THEN number = attnum
    ELSE former.place = present.place AND former.width <= present.width OR NOT coalesce(entry -> 'withheld_types', '[]') ?| ARRAY[type, ''] END);
END $$;

-- A record from another time, under the oids that its tables have now. A restore hands out oids again, so in the same
-- database a table is allowed only if it has both its oid and its name. In another, only names are left to go by.
-- If a table that is excluded in whole or in part is not found there, it may be any that has its columns.
-- Unless triggers have watched since, so may one that is found, or that was withheld, since the two may have swapped names.
CREATE OR REPLACE FUNCTION @mirror@.located (memory jsonb, same_database boolean, watched boolean) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  WITH present AS MATERIALIZED (SELECT *, jsonb_path_query_array(columns, '$[*] ? (@ != null)') AS shape FROM @mirror@.present_tables()),
  entries AS MATERIALIZED (
    SELECT value AS entry, by_oid.id AS kept, by_name.id AS namesake, jsonb_path_query_array(value -> 'columns', '$[*] ? (@ != null)') AS shape,
      by_name.shape AS shape_of_namesake
    FROM jsonb_each(memory) LEFT JOIN present by_oid ON same_database AND by_oid.id::text = key
      LEFT JOIN present by_name ON by_name.name = value ->> 'name' WHERE key ~ '^[0-9]+$'),
  allowed AS MATERIALIZED (
    SELECT namesake AS id, @mirror@.located_columns(namesake, entry, same_database) || jsonb_build_object('allowed_by', entry -> 'allowed_by')
      || CASE WHEN same_database THEN jsonb_strip_nulls(jsonb_build_object('file', entry -> 'file', 'toast', entry -> 'toast', 'stamps', entry -> 'stamps')) ELSE '{}' END AS entry
    FROM entries WHERE entry ? 'allowed_by' AND CASE WHEN same_database THEN kept = namesake ELSE namesake IS NOT NULL
      AND (watched OR shape NOT IN (SELECT other.shape FROM entries other WHERE NOT other.entry ? 'allowed_by' AND other.shape IS NOT NULL)) END),
  denied AS (
    SELECT id, to_jsonb(@mirror@.merge_notes(id, array_agg(note::text))) AS note FROM (
      SELECT coalesce(kept, namesake), CASE WHEN kept IS NULL THEN entry - 'relation' ELSE entry END FROM entries
      UNION ALL SELECT id, entry FROM allowed
      UNION ALL SELECT id, entry - 'relation' FROM entries JOIN present USING (shape)
      WHERE NOT same_database AND entry ?| '{excluded_by,hidden}' AND (NOT watched OR shape_of_namesake IS DISTINCT FROM shape)) notes(id, note) GROUP BY id)
  SELECT coalesce(jsonb_object_agg(id, coalesce(entry - 'hidden', '{}') || jsonb_strip_nulls(note) || jsonb_build_object('name', name, 'columns', columns)), '{}')
  FROM present JOIN denied USING (id) LEFT JOIN allowed USING (id));
END $$;

-- No trigger saw what was attached since an older record was made. A column that it withholds in a partition is withheld in the root.
CREATE OR REPLACE FUNCTION @mirror@.recall_arrivals (memory jsonb, same_database boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE tables jsonb;
BEGIN
  WITH entries AS MATERIALIZED (SELECT key, value FROM jsonb_each(memory) WHERE key ~ '^[0-9]+$'),
  known AS MATERIALIZED (
    SELECT id, pg_partition_root(id)::oid AS root, coalesce(by_oid.value, by_name.value) AS entry, by_oid.key IS NOT NULL AS same_table
    FROM @mirror@.present_tables() LEFT JOIN entries by_oid ON same_database AND by_oid.key = id::text
      LEFT JOIN entries by_name ON by_name.value ->> 'name' = name
    WHERE pg_partition_root(id) <> id AND coalesce(by_oid.key, by_name.key) IS NOT NULL),
  shown AS MATERIALIZED (
    SELECT root, (hidden).number, (hidden).name FROM (SELECT DISTINCT root FROM known) roots, @mirror@.judge_columns(root, false) WHERE mirrored),
  notes(id, note) AS (
    SELECT root, jsonb_build_object('relation', root, 'hidden',
      ARRAY[(number, name, coalesce(nullif((hidden).patterns, '{}'), '{""}'))::@mirror@.hidden_column])
    FROM known JOIN shown USING (root), @mirror@.judge_columns(id, false)
    WHERE CASE WHEN name <> (hidden).name THEN false WHEN NOT mirrored AND (hidden).patterns <> '{}' THEN true
      -- A table that was renamed has lost its list of later columns.
      WHEN NOT mirrored OR same_table AND entry -> 'later' -> (hidden).number::text = '[]' THEN @mirror@.has_rows(id) END)
  SELECT jsonb_object_agg(id, (coalesce(@mirror@.recorded(id), '{}') - 'seen') || jsonb_strip_nulls(to_jsonb(note))) INTO tables FROM (
    SELECT id, @mirror@.merge_notes(id, array_agg(note::text) || @mirror@.recorded(id)::text) FROM notes GROUP BY id) merged(id, note);
  IF tables IS NOT NULL THEN PERFORM @mirror@.keep('remembered', @mirror@.remembered() || tables); END IF;
END $$;

-- Takes in what remember once returned. All that either record excludes stays out. If this database has since begun a
-- record of its own, as after an uninstall or a restore, then only what the older one allows is allowed.
CREATE OR REPLACE FUNCTION @mirror@.recall (memory jsonb, same_database boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE supersedes boolean;
BEGIN
  LOCK TABLE @mirror@.install_lock IN SHARE UPDATE EXCLUSIVE MODE;
  supersedes := memory ->> 'allow_list' <> @mirror@.settings() ->> 'allow_list' IS TRUE;
  PERFORM @mirror@.keep('aliases', @mirror@.united(@mirror@.aliases(), memory -> 'aliases'));
  PERFORM @mirror@.keep('settings', @mirror@.settings() || jsonb_build_object('choices', @mirror@.choices_with(memory),
    'allow_list', CASE WHEN supersedes THEN memory ELSE @mirror@.settings() END -> 'allow_list'));
  IF @mirror@.excludes_anything() THEN
    PERFORM @mirror@.keep('remembered', coalesce(jsonb_object_agg(key, CASE WHEN entry = own.value THEN entry ELSE entry - 'seen' END), '{}'))
    FROM jsonb_each(@mirror@.remembered()) own FULL JOIN jsonb_each(@mirror@.located(memory, same_database, NOT supersedes)) older USING (key),
      LATERAL (SELECT coalesce(CASE WHEN supersedes THEN older.value ELSE own.value END, '{}')
        || jsonb_strip_nulls(to_jsonb(@mirror@.merge_notes(key::oid, ARRAY[own.value::text, older.value::text]))) OFFSET 0) merged(entry);
    IF supersedes THEN PERFORM @mirror@.recall_arrivals(memory, same_database); END IF;
    PERFORM @mirror@.remember(false);
  END IF;
END $$;

-- Records the settings. The first exclusion allows all the tables that are there.
CREATE OR REPLACE FUNCTION @mirror@.configure (wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  former jsonb := @mirror@.settings();
  in_copy boolean := @mirror@.message_prefix() IS NULL;
  -- Up to 0.4.0 no record said what was allowed, and any allowance counted as an exact one.
  upgrades boolean := NOT former ? 'allowances' AND (former -> 'excluded_columns' <> '{}' OR former -> 'excluded_tables' NOT IN ('{}', '[]')
    OR to_regclass('@mirror@.excluded_columns') IS NOT NULL) IS TRUE;
  kind text;
  pattern text;
BEGIN
  FOR kind, pattern IN SELECT k.key, p.key FROM jsonb_each(wanted -> 'allowances') k, jsonb_each(k.value) p
    WHERE former #> ARRAY['allowances', k.key, p.key, 'exact'] = 'true'
      OR upgrades AND strpos(translate(former ->> ('allow_' || k.key), '()', '||'), translate(btrim(p.value ->> 'expression', '^$'), '()', '||')) > 0
  LOOP
    wanted := jsonb_set(wanted, ARRAY['allowances', kind, pattern, 'exact'], 'true');
  END LOOP;
  PERFORM @mirror@.keep('settings', wanted || jsonb_build_object('choices', @mirror@.choices_with(wanted),
    'chosen_in', CASE WHEN wanted -> 'choice' = coalesce(former -> 'choice', '{}') THEN former ->> 'chosen_in' ELSE pg_current_xact_id()::text END,
    'allow_list', CASE WHEN wanted -> 'excluded_tables' <> '{}' OR wanted -> 'excluded_columns' <> '{}' THEN coalesce(former ->> 'allow_list',
      CASE WHEN upgrades AND (NOT in_copy OR former = '{}') THEN 'upgrade' ELSE gen_random_uuid()::text END) END));
  IF in_copy THEN PERFORM @mirror@.keep('remembered', @mirror@.located(@mirror@.remembered(), false, true)); END IF;
  IF former ->> 'allow_list' IS NULL AND @mirror@.excludes_anything() THEN
    PERFORM @mirror@.keep('remembered', coalesce(jsonb_object_agg(id, coalesce(@mirror@.recorded(id), '{}')
      || jsonb_build_object('allowed_by', ARRAY[''], 'columns', columns)), '{}')) FROM @mirror@.present_tables() WHERE NOT @mirror@.is_materialized(id);
  END IF;
  PERFORM @mirror@.remember(true);
END $$;
