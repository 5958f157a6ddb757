-- What must be remembered of one table or partition. It is the comment on the table's guard trigger, so it is written
-- under that table's locks alone, goes when the table does, and follows it through a dump.
-- The table's owner can write anything there. So a note lifts no exclusion: it can vouch only for values that the owner could have copied anyway.
DO $$ BEGIN
  IF to_regtype('@mirror@.table_note') IS NULL THEN
    CREATE TYPE @mirror@.hidden_column AS (number smallint, name name, patterns text[]);
    CREATE TYPE @mirror@.table_note AS (
      -- Another oid than the table's means that it was restored, and that its columns may have other numbers.
      relation oid,
      -- Unused. Without it, the application's DDL would fail if a node of version 0.3.0 put its functions back.
      last_column smallint,
      hidden @mirror@.hidden_column[],
      -- Set while the replica identity is FULL for the mirror's sake.
      former_identity "char",
      former_index name);
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.table_note'::regclass AND attname = 'excluded_by') THEN
    -- The patterns of source.exclude_tables that have named it, or a table that it was a partition of.
    ALTER TYPE @mirror@.table_note ADD ATTRIBUTE excluded_by text[];
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.table_note'::regclass AND attname = 'former_key') THEN
    -- The columns of the former index, by which it is found once it is renamed.
    ALTER TYPE @mirror@.table_note ADD ATTRIBUTE former_key smallint[];
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.table_note'::regclass AND attname = 'was_root') THEN
    -- Set if it has hidden columns and was no partition when this was written.
    ALTER TYPE @mirror@.table_note ADD ATTRIBUTE was_root boolean;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.table_note'::regclass AND attname = 'witnessed') THEN
    -- Set for a partition that was seen empty in its table before the record knew it.
    ALTER TYPE @mirror@.table_note ADD ATTRIBUTE came_empty boolean,
      -- The versions of its columns whose DDL a trigger has seen, and that the record lacks.
      ADD ATTRIBUTE witnessed bigint[],
      -- Every name that it has had while it was excluded, and that its excluded columns have had.
      ADD ATTRIBUTE table_names text[], ADD ATTRIBUTE column_names text[];
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@mirror@.table_note'::regclass AND attname = 'files') THEN
    -- The files with which its columns were last judged, if the record lacks them.
    ALTER TYPE @mirror@.table_note ADD ATTRIBUTE files bigint[];
  END IF;
END $$;

-- The elements of both, once each and in order. Null if there are none.
CREATE OR REPLACE FUNCTION @mirror@.either (one anyarray, other anyarray) RETURNS anyarray LANGUAGE sql IMMUTABLE AS $$
  SELECT array_agg(element ORDER BY element) FROM (SELECT unnest(one) UNION SELECT unnest(other)) elements(element)
$$;

-- One note from several in JSON, of which the earlier count for more. What is no note is passed over.
CREATE OR REPLACE FUNCTION @mirror@.merge_notes (relation oid, written text[]) RETURNS @mirror@.table_note LANGUAGE plpgsql STABLE AS $$
DECLARE
  merged @mirror@.table_note;
  one @mirror@.table_note;
  json text;
BEGIN
  merged.relation := relation;
  FOREACH json IN ARRAY array_remove(written, NULL) LOOP
    CONTINUE WHEN octet_length(json) > 1000000;
    BEGIN
      one := jsonb_populate_record(NULL::@mirror@.table_note, json::jsonb);
    EXCEPTION WHEN data_exception OR feature_not_supported OR program_limit_exceeded OR statement_too_complex THEN
      CONTINUE;
    END;
    merged.was_root := CASE WHEN merged.was_root OR one.was_root THEN true END;
    merged.came_empty := CASE WHEN merged.came_empty OR one.came_empty THEN true END;
    IF num_nonnulls(one.witnessed, one.table_names, one.column_names) > 0 THEN
      merged.witnessed := @mirror@.either(merged.witnessed, one.witnessed);
      merged.table_names := @mirror@.either(merged.table_names, one.table_names);
      merged.column_names := @mirror@.either(merged.column_names, one.column_names);
    END IF;
    IF one.relation = relation THEN merged.files := coalesce(merged.files, one.files); END IF;
    IF one.hidden IS NOT NULL THEN
      merged.hidden := (SELECT array_agg(DISTINCT (number, name, patterns)::@mirror@.hidden_column) FROM (
        SELECT * FROM unnest(merged.hidden) UNION ALL
        SELECT CASE WHEN one.relation = relation THEN number END, name, ARRAY(SELECT unnest(patterns)) FROM unnest(one.hidden)) every);
    END IF;
    IF one.excluded_by IS NOT NULL THEN
      merged.excluded_by := ARRAY(SELECT unnest(merged.excluded_by) UNION SELECT unnest(one.excluded_by));
    END IF;
    IF merged.former_identity IS NULL THEN
      merged.former_identity := one.former_identity;
      merged.former_index := one.former_index;
      merged.former_key := CASE WHEN one.relation = relation THEN one.former_key END;
    END IF;
  END LOOP;
  RETURN merged;
END $$;

-- A table's entry in the record of memory.sql. A query that named the record itself would copy it with each new plan.
CREATE OR REPLACE FUNCTION @mirror@.recorded (relation oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN @mirror@.remembered() -> relation::text;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.note (relation oid) RETURNS @mirror@.table_note LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @mirror@.merge_notes(relation, coalesce(
    (SELECT array_agg(description ORDER BY oid DESC) FROM @mirror@.guards(relation) WHERE description IS NOT NULL),
    ARRAY[@mirror@.former_notes() ->> relation::text]) || @mirror@.recorded(relation)::text);
END $$;

-- Gives a table the trigger if it is guarded or has something to note, and no trigger otherwise.
CREATE OR REPLACE FUNCTION @mirror@.fit_guard (part regclass, guarded boolean, note @mirror@.table_note) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  comment text := nullif(jsonb_strip_nulls(to_jsonb(note) - 'relation'), '{}') || jsonb_build_object('relation', part::oid);
  kept record;
  spare name;
BEGIN
  -- The table's owner may have made one that lets some writes pass. 30 is BEFORE INSERT OR UPDATE OR DELETE.
  SELECT g.* INTO kept FROM @mirror@.guards(part) g JOIN pg_trigger t USING (oid)
  WHERE (guarded OR comment IS NOT NULL) AND tgtype = 30 AND tgqual IS NULL AND cardinality(tgattr) = 0 ORDER BY oid DESC LIMIT 1;
  FOR spare IN SELECT tgname FROM @mirror@.guards(part) WHERE oid IS DISTINCT FROM kept.oid LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', spare, part);
  END LOOP;
  IF NOT guarded AND comment IS NULL THEN RETURN; END IF;
  IF kept.oid IS NULL THEN
    -- Under this name it cannot clash with the trigger that a dump or a migration brings back.
    kept.tgname := format('@mirror@_guard_%s_%s', part::oid, xid(pg_current_xact_id()));
    PERFORM @mirror@.run_with(part, 'TRIGGER', format(
      'CREATE OR REPLACE TRIGGER %I BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION @mirror@.guard()', kept.tgname, part));
  END IF;
  IF kept.tgenabled IS DISTINCT FROM (CASE WHEN guarded THEN 'A' ELSE 'D' END) THEN
    PERFORM @mirror@.try_alter(part, format('%s TRIGGER %I', CASE WHEN guarded THEN 'ENABLE ALWAYS' ELSE 'DISABLE' END, kept.tgname));
  END IF;
  IF kept.description IS DISTINCT FROM comment THEN
    EXECUTE format('COMMENT ON TRIGGER %I ON %s IS %L', kept.tgname, part, comment);
  END IF;
END $$;

-- Replaces a table's note from within another's statement.
CREATE OR REPLACE FUNCTION @mirror@.write_note (relation oid, note @mirror@.table_note) RETURNS void LANGUAGE plpgsql AS $$
DECLARE mark tid := @mirror@.begin_own_ddl();
BEGIN
  PERFORM @mirror@.fit_guard(relation, @mirror@.is_published(relation) AND (@mirror@.settings() -> 'guard')::boolean, note);
  PERFORM @mirror@.end_own_ddl(mark);
END $$;

-- Comes before a statement that may drop or replace a guard or its comment.
CREATE OR REPLACE FUNCTION @mirror@.save_notes (statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE among oid[] := coalesce(@mirror@.relations_named_in(statement, 'trigger'), ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgfoid = '@mirror@.guard'::regproc));
BEGIN
  INSERT INTO @mirror@.scratch SELECT tgrelid, description FROM pg_trigger g JOIN pg_description ON objoid = g.oid
  WHERE tgrelid = ANY (ARRAY(SELECT unnest(@mirror@.parts(id)) FROM unnest(among) id)) AND classoid = 'pg_trigger'::regclass AND tgfoid = '@mirror@.guard'::regproc
    -- The name may be out of sight, or spelled otherwise.
    AND (statement ~* 'SQL function|U&"' OR tgname !~ '^[a-z0-9_]+$' OR strpos(lower(statement), tgname) > 0)
    AND (SELECT bool_or(relpersistence <> 't') FROM pg_class WHERE oid = tgrelid);
  IF FOUND THEN PERFORM set_config('@mirror@.saved_notes', 'on', true); END IF;
END $$;

-- Comes after it, and puts back what it lost.
CREATE OR REPLACE FUNCTION @mirror@.restore_notes () RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  saved record;
  written text[];
BEGIN
  FOR saved IN DELETE FROM @mirror@.scratch WHERE note IS NOT NULL RETURNING * LOOP
    written := ARRAY(SELECT description FROM @mirror@.guards(saved.relation));
    CONTINUE WHEN saved.note = ANY (written) OR @mirror@.owns(saved.relation) IS NOT TRUE;
    PERFORM @mirror@.write_note(saved.relation, @mirror@.merge_notes(saved.relation, saved.note || written));
  END LOOP;
  PERFORM set_config('@mirror@.saved_notes', '', true);
END $$;
