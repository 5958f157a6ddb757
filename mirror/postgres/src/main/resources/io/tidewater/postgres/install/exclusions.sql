-- Which tables and columns stay out of the mirror. A pattern of source.exclude_columns hides the columns that it names,
-- also once they are renamed. It also withholds each later column that is named like one of those, since that may be a
-- copy, and each that is generated from one.
-- For each pattern, the names that its columns have had. Capture keeps them as aliases, which outlast a table.
CREATE OR REPLACE FUNCTION @mirror@.hidden_names () RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(pattern, names), '{}') FROM (
    SELECT pattern, jsonb_agg(DISTINCT name) FROM (
      SELECT unnest(h.patterns), h.name::text FROM (
        SELECT tgrelid FROM pg_trigger g JOIN pg_description ON objoid = g.oid JOIN pg_class c ON c.oid = tgrelid
        WHERE tgfoid = '@mirror@.guard'::regproc AND classoid = 'pg_trigger'::regclass AND strpos(description, '"hidden"') > 0
          AND relpersistence <> 't'
        UNION SELECT key::oid FROM jsonb_each(@mirror@.remembered()) WHERE value ? 'hidden') noted(relation),
        unnest((@mirror@.note(relation)).hidden) h
      UNION ALL SELECT key, jsonb_array_elements_text(value) FROM jsonb_each(@mirror@.aliases())) known(pattern, name)
    WHERE @mirror@.settings() -> 'excluded_columns' ? pattern AND name IS NOT NULL GROUP BY pattern) grouped(pattern, names));
END $$;

-- Those that no pattern names are the withheld ones, which source.allow_columns can let through.
CREATE OR REPLACE FUNCTION @mirror@.hidden_columns (root oid) RETURNS TABLE (hidden @mirror@.hidden_column, named boolean, allowed boolean) LANGUAGE plpgsql STABLE AS $$
DECLARE
  note @mirror@.table_note;
  -- Its own name, and those of the tables that it inherits from or is a partition of.
  lineage text[];
  allowed_columns text := @mirror@.settings() ->> 'allow_columns';
BEGIN
  IF @mirror@.settings() -> 'excluded_columns' = '{}' THEN RETURN; END IF;
  note := @mirror@.note(root);
  lineage := ARRAY(
    WITH RECURSIVE ancestors(oid) AS (SELECT root UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid)
    SELECT nspname || '.' || relname || '.' FROM ancestors JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
    ORDER BY c.oid <> root);
  RETURN QUERY WITH direct AS (
  SELECT attnum, attname, p.key AS pattern, matches
  FROM pg_attribute, jsonb_each(@mirror@.settings() -> 'excluded_columns') p,
    LATERAL (SELECT bool_or(prefix || attname ~ (p.value ->> 'column')) FROM unnest(lineage) prefix) m(matches)
  WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND CASE
    WHEN matches OR EXISTS (SELECT FROM unnest(note.hidden) h
      WHERE p.key = ANY (h.patterns) AND (h.name = attname OR h.number = attnum)) THEN true
    WHEN coalesce(attnum <= note.last_column, p.value -> 'earlier_tables' @> to_jsonb(root::bigint)) THEN false
    ELSE attname ~ (p.value ->> 'name') OR (SELECT @mirror@.hidden_names()) -> p.key ? attname END),
  generated AS (
    SELECT a.attnum, a.attname, pattern, false FROM direct
      JOIN pg_depend ON (classid, refclassid, refobjid, refobjsubid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, root, attnum)
      JOIN pg_attrdef d ON d.oid = objid JOIN pg_attribute a ON (a.attrelid, a.attnum) = (root, adnum)
    WHERE adnum <> direct.attnum AND (matches OR lineage[1] || direct.attname !~ allowed_columns))
  SELECT (attnum, attname, array_agg(DISTINCT pattern))::@mirror@.hidden_column, bool_or(matches),
    NOT bool_or(matches) AND lineage[1] || attname ~ allowed_columns
  FROM (TABLE direct UNION ALL TABLE generated) every GROUP BY attnum, attname ORDER BY attnum;
END $$;

-- The hidden columns that a pattern names or has named, by their present names. Null if there are none.
-- Version 0.3.0 did not note that, so all count that are hidden in a table older than their pattern.
CREATE OR REPLACE FUNCTION @mirror@.ever_named (part oid) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT array_agg((c.hidden).name) FROM @mirror@.hidden_columns(part) c, @mirror@.note(part) note
  WHERE c.named OR NOT allowed AND (
    EXISTS (SELECT FROM unnest(note.hidden) h WHERE h.name = ANY (note.named) AND (h.number = (c.hidden).number OR h.name = (c.hidden).name))
    OR EXISTS (SELECT FROM unnest((c.hidden).patterns) pattern
      WHERE @mirror@.settings() #> ARRAY['excluded_columns', pattern, 'earlier_tables'] @> to_jsonb(part::bigint))));
END $$;

-- The columns that a partition's root must withhold for its sake. Those that may only be copies count if it has just
-- come with rows, or else every new partition would take a column from its root.
CREATE OR REPLACE FUNCTION @mirror@.brought_along (part oid) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (@mirror@.note(part)).was_root THEN
    IF EXISTS (SELECT FROM unnest(@mirror@.parts(part)) leaf WHERE pg_relation_size(leaf) > 0) THEN
      RETURN ARRAY(SELECT (hidden).name FROM @mirror@.hidden_columns(part) WHERE NOT allowed);
    END IF;
  END IF;
  RETURN @mirror@.ever_named(part);
END $$;

-- The patterns of source.exclude_tables that have ever named a table, or one that it was a partition of. Null if none has.
CREATE OR REPLACE FUNCTION @mirror@.excluded_by (relation oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  root oid;
  name text;
BEGIN
  IF @mirror@.settings() -> 'excluded_tables' = '{}' THEN RETURN NULL; END IF;
  root := coalesce(pg_partition_root(relation), relation);
  name := @mirror@.qualified_name(root);
  RETURN (SELECT array_agg(key ORDER BY key) FROM jsonb_each_text(@mirror@.settings() -> 'excluded_tables')
    WHERE name ~ value OR @mirror@.table_aliases() -> key ? name OR key IN (
      SELECT unnest((@mirror@.note(id)).excluded_by) FROM (SELECT relation UNION SELECT relid FROM pg_partition_ancestors(relation)) line(id)));
END $$;

-- Whether a table that no pattern names now has been excluded, whole or in a partition.
CREATE OR REPLACE FUNCTION @mirror@.is_withheld (root oid, name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @mirror@.settings() -> 'excluded_tables' = '{}' OR name ~ (@mirror@.settings() ->> 'allow_tables') THEN RETURN false; END IF;
  RETURN @mirror@.excluded_by(root) IS NOT NULL OR EXISTS (
    SELECT FROM unnest((@mirror@.parts(root))[2:]) part WHERE CASE
      WHEN @mirror@.remembered() -> part::text ? 'excluded_by' OR EXISTS (SELECT FROM @mirror@.guards(part) WHERE strpos(description, '"excluded_by"') > 0)
      THEN @mirror@.excluded_by(part) IS NOT NULL END);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.warn_of_withheld (root regclass, known @mirror@.table_note) RETURNS void LANGUAGE plpgsql AS $$
DECLARE column_name name;
BEGIN
  FOR column_name IN SELECT (hidden).name FROM @mirror@.hidden_columns(root)
    WHERE NOT named AND NOT allowed AND NOT EXISTS (SELECT FROM unnest(known.hidden) h WHERE h.number = (hidden).number)
  LOOP
    RAISE WARNING 'Tidewater withholds %.%: it may hold the values of an excluded column', root, column_name
      USING HINT = 'To mirror it, add it to source.allow_columns.';
  END LOOP;
END $$;
