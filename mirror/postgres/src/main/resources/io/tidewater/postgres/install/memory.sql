-- What has been excluded, apart from the tables' notes. It is kept here, where no table's owner can change it, and
-- capture keeps it in the mirror too, where it outlasts this schema.
CREATE OR REPLACE FUNCTION @mirror@.qualified_name (relation oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT max(nspname || '.' || relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation);
END $$;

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

-- The columns of all tables that are named like one that a pattern excludes.
CREATE OR REPLACE FUNCTION @mirror@.namesakes () RETURNS TABLE (pattern text, relation oid, number smallint, column_name name) LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @mirror@.settings() -> 'excluded_columns' = '{}' THEN RETURN; END IF;
  RETURN QUERY WITH patterns AS MATERIALIZED (
    SELECT key, value ->> 'name' AS own_name, @mirror@.aliases() -> key AS aliases FROM jsonb_each(@mirror@.settings() -> 'excluded_columns'))
  SELECT key, c.oid, attnum, attname
  FROM patterns JOIN pg_attribute ON attname ~ own_name OR aliases ? attname JOIN pg_class c ON c.oid = attrelid
  WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND attrelid >= 16384 AND relnamespace <> '@mirror@'::regnamespace
    AND NOT attisdropped AND attnum > 0;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.named_tables () RETURNS TABLE (oid oid, name text) LANGUAGE sql STABLE AS $$
  SELECT c.oid, nspname || '.' || relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')
$$;

-- A dump brings the record along, under oids that other tables may now have. So each entry moves to the table of its
-- name. If there is none it stays, since a copy may also have kept its oids, but then it only adds to what is excluded.
CREATE OR REPLACE FUNCTION @mirror@.remember_by_names () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.keep('remembered', coalesce(jsonb_object_agg(id, entry), '{}')) FROM (
    WITH named AS MATERIALIZED (SELECT * FROM @mirror@.named_tables())
    SELECT id, to_jsonb(@mirror@.merge_notes(id, array_agg((value - CASE WHEN named.oid IS NULL THEN 'last_column' ELSE 'relation' END)::text)))
    FROM jsonb_each(@mirror@.remembered()) LEFT JOIN named ON name = value ->> 'name', coalesce(named.oid, key::oid) id GROUP BY id) tables(id, entry);
END $$;

-- Brings the record up to date, and returns all of it. Unless it is thorough, it relies on the notes for columns.
CREATE OR REPLACE FUNCTION @mirror@.remember (thoroughly boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  of_columns jsonb := @mirror@.settings() -> 'excluded_columns';
  of_tables jsonb := @mirror@.settings() -> 'excluded_tables';
  tables jsonb;
  column_names jsonb := '{}';
  table_names jsonb;
BEGIN
  IF @mirror@.message_prefix() IS NULL THEN PERFORM @mirror@.remember_by_names(); END IF;
  SELECT coalesce(jsonb_object_agg(oid, entry || jsonb_build_object('relation', oid, 'name', @mirror@.qualified_name(oid))), '{}')
  INTO tables FROM (
    SELECT oid FROM pg_class WHERE (of_columns <> '{}' OR of_tables <> '{}') AND relkind IN ('r', 'p') AND relpersistence <> 't'
      AND oid >= 16384 AND relnamespace <> '@mirror@'::regnamespace OFFSET 0) c, @mirror@.note(oid) note,
    jsonb_strip_nulls(jsonb_build_object('last_column', note.last_column, 'named', note.named, 'excluded_by', @mirror@.excluded_by(oid), 'hidden', (
      SELECT jsonb_agg(DISTINCT h) FROM (
        SELECT number, name, ARRAY(SELECT p FROM unnest(patterns) p WHERE of_columns ? p) AS patterns FROM unnest(note.hidden)
        UNION ALL SELECT (hidden).* FROM @mirror@.hidden_columns(oid) WHERE thoroughly) h WHERE patterns <> '{}'))) entry
  WHERE entry <> '{}';
  PERFORM @mirror@.keep('remembered', tables);
  IF of_columns <> '{}' THEN column_names := @mirror@.hidden_names(); END IF;
  PERFORM @mirror@.keep('aliases', column_names);
  SELECT coalesce(jsonb_object_agg(key, value), '{}') INTO table_names FROM jsonb_each(@mirror@.united(@mirror@.table_aliases(), (
    SELECT jsonb_object_agg(pattern, names) FROM (
      SELECT pattern, jsonb_agg(value -> 'name') FROM jsonb_each(tables), jsonb_array_elements_text(value -> 'excluded_by') patterns(pattern)
      WHERE value ->> 'name' !~ (of_tables ->> pattern) AND coalesce(pg_partition_root(key::oid), key::oid) = key::oid
      GROUP BY pattern) renamed(pattern, names))))
  WHERE of_tables ? key;
  PERFORM @mirror@.keep('table_aliases', table_names);
  RETURN tables || jsonb_build_object('excluded_columns', of_columns, 'excluded_tables', of_tables,
    'aliases', column_names, 'table_aliases', table_names,
    'namesakes', (SELECT coalesce(jsonb_object_agg(relation, names), '{}') FROM (
      SELECT relation, jsonb_agg(DISTINCT column_name) FROM @mirror@.namesakes() GROUP BY relation) grouped(relation, names)),
    'choice', coalesce(@mirror@.settings() -> 'choice', '{}'), 'chosen_in', @mirror@.settings() -> 'chosen_in',
    'choices', @mirror@.choices_with('{}'));
END $$;

-- Whether the database has lacked a pattern of columns since the record was made, as after a restore or an uninstall.
CREATE OR REPLACE FUNCTION @mirror@.had_forgotten (pattern text, memory jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN memory -> 'excluded_columns' -> pattern IS NOT NULL
  AND memory #>> ARRAY['excluded_columns', pattern, 'stamp'] IS DISTINCT FROM @mirror@.settings() #>> ARRAY['excluded_columns', pattern, 'stamp'];
END $$;

-- Entries that withhold the columns which may have been made meanwhile, whatever the tables' notes say of their age.
-- In another database that holds for every pattern, and neither oids nor the numbers of columns count.
CREATE OR REPLACE FUNCTION @mirror@.unwatched_copies (memory jsonb, same_database boolean) RETURNS TABLE (id text, entry jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY
  WITH forgotten AS MATERIALIZED (
    SELECT key FROM jsonb_each(@mirror@.settings() -> 'excluded_columns')
    WHERE CASE WHEN same_database THEN @mirror@.had_forgotten(key, memory) ELSE memory -> 'excluded_columns' ? key END),
  seen AS MATERIALIZED (
    SELECT key AS seen_id, value ->> 'name' AS seen_name, (value ->> 'last_column')::int AS last_column
    FROM jsonb_each(memory) WHERE CASE WHEN key ~ '^[0-9]+$' THEN value ? 'last_column' END)
  SELECT relation::text, jsonb_build_object('relation', relation, 'name', name,
    'hidden', jsonb_agg(jsonb_build_object('number', number, 'name', column_name, 'patterns', ARRAY[key])))
  FROM forgotten JOIN @mirror@.namesakes() ON pattern = key, @mirror@.qualified_name(relation) name
  -- A new table can have both the oid and the name of a lost one, so the record must have the column's name too.
  WHERE NOT EXISTS (SELECT FROM seen WHERE seen_name = name AND memory -> 'namesakes' -> seen_id ? column_name
    AND (NOT same_database OR seen_id = relation::text AND number <= last_column))
  GROUP BY relation, name;
END $$;

-- Takes in what remember once returned. A table is found by its oid if the database is still the same, or else by its name.
CREATE OR REPLACE FUNCTION @mirror@.recall (memory jsonb, same_database boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.keep('aliases', @mirror@.united(@mirror@.aliases(), memory -> 'aliases'));
  PERFORM @mirror@.keep('table_aliases', @mirror@.united(@mirror@.table_aliases(), memory -> 'table_aliases'));
  PERFORM @mirror@.keep('settings', @mirror@.settings() || jsonb_build_object('choices', @mirror@.choices_with(memory)));
  -- A new installation takes every table to be older than the patterns. So does a database that is restored to before
  -- one of them, and it hands out the oids of the lost tables again.
  PERFORM @mirror@.keep('settings', jsonb_set(@mirror@.settings(), '{excluded_columns}', coalesce(jsonb_object_agg(key,
    value || jsonb_build_object('earlier_tables', CASE WHEN memory -> 'excluded_columns' -> key IS NULL THEN value -> 'earlier_tables'
      WHEN same_database AND NOT @mirror@.had_forgotten(key, memory) THEN memory -> 'excluded_columns' -> key -> 'earlier_tables' ELSE '[]' END)), '{}')))
  FROM jsonb_each(@mirror@.settings() -> 'excluded_columns');
  PERFORM @mirror@.keep('remembered', coalesce(jsonb_object_agg(id, entry), '{}')) FROM (
    WITH entries AS MATERIALIZED (
      SELECT value, value ->> 'name' AS name,
        (SELECT oid FROM pg_class WHERE same_database AND oid = (value ->> 'relation')::oid AND relkind IN ('r', 'p')) AS kept
      FROM (SELECT * FROM jsonb_each(@mirror@.remembered()) UNION ALL
        -- Under another name it may be another table, so nothing vouches for its columns.
        SELECT key, CASE WHEN key !~ '^[0-9]+$' OR NOT same_database THEN value
          WHEN value ->> 'name' <> @mirror@.qualified_name((value ->> 'relation')::oid) THEN value - 'last_column' ELSE value END
        FROM jsonb_each(memory)
        UNION ALL SELECT * FROM @mirror@.unwatched_copies(memory, same_database)) every WHERE key ~ '^[0-9]+$'),
    named AS MATERIALIZED (SELECT * FROM @mirror@.named_tables())
    SELECT id, to_jsonb(@mirror@.merge_notes(id, array_agg((CASE WHEN kept IS NULL THEN value - 'relation' ELSE value END)::text)))
      || jsonb_build_object('name', @mirror@.qualified_name(id))
    FROM entries LEFT JOIN named USING (name), coalesce(kept, named.oid) id WHERE id IS NOT NULL GROUP BY id) tables(id, entry);
  PERFORM @mirror@.remember(false);
END $$;

-- Records the settings, and with each new pattern a stamp, the tables that are older than it and all that it names now.
CREATE OR REPLACE FUNCTION @mirror@.configure (wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  wanted := wanted || jsonb_build_object('chosen_in', CASE WHEN wanted -> 'choice' = coalesce(@mirror@.settings() -> 'choice', '{}')
    THEN @mirror@.settings() ->> 'chosen_in' ELSE pg_current_xact_id()::text END, 'choices', @mirror@.choices_with(wanted));
  PERFORM @mirror@.keep('settings', jsonb_set(wanted, '{excluded_columns}', coalesce(jsonb_object_agg(key,
    value || jsonb_build_object('stamp', CASE WHEN @mirror@.settings() -> 'excluded_columns' ? key
      THEN @mirror@.settings() #>> ARRAY['excluded_columns', key, 'stamp'] ELSE gen_random_uuid()::text END, 'earlier_tables', coalesce(@mirror@.settings() #> ARRAY['excluded_columns', key, 'earlier_tables'],
      to_jsonb(ARRAY(SELECT oid::bigint FROM pg_class WHERE relkind IN ('r', 'p') AND oid >= 16384))))), '{}')))
  FROM jsonb_each(wanted -> 'excluded_columns');
  PERFORM @mirror@.remember(true);
END $$;
