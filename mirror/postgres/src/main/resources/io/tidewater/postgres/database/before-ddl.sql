-- What must happen before a statement runs. PostgreSQL tells nothing of it then, so its text is searched. A miss leaves
-- the statement to fail as it would have, and a false match costs its author's own table a copy.
-- The tables whose names stand between two patterns.
CREATE OR REPLACE FUNCTION @mirror@.tables_between (statement text, before text, after text, path name[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
DECLARE word text := '(?:"(?:[^"]|"")+"|[[:alpha:]_][[:alnum:]_$]*)';
BEGIN
  RETURN QUERY SELECT DISTINCT (
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = name[cardinality(name)] AND nspname = ANY (CASE cardinality(name) WHEN 1 THEN path ELSE name[1:1] END)
    ORDER BY array_position(path, nspname) LIMIT 1)
  FROM regexp_matches(statement COLLATE "default", format('%s(%s(?:[.]%2$s)?)%s', replace(before, ' ', '[[:space:]]+'), word,
    replace(after, ' ', '[[:space:]]+')), 'gi') hit, CAST(parse_ident(hit[1]) AS name[]) name;
END $$;

-- Takes a table out of the publication. If it belongs there, it is put back and copied.
CREATE OR REPLACE FUNCTION @mirror@.stand_aside (relation regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE mark tid;
BEGIN
  IF NOT EXISTS (
    SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = '@mirror@' AND prrelid = relation AND pg_has_role(session_user, relowner, 'MEMBER'))
  THEN RETURN; END IF;
  mark := @mirror@.begin_own_ddl();
  PERFORM @mirror@.lock_publication(true);
  EXECUTE format('ALTER PUBLICATION @mirror@ DROP TABLE ONLY %s', relation);
  PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', relation::bigint));
  PERFORM @mirror@.end_own_ddl(mark);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.before_ddl (tag text, statement text, nested boolean, path name[]) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE alter_table text := 'alter table (?:if exists )?(?:only )?';
BEGIN
  IF @mirror@.is_own_ddl() THEN
    RETURN;
  ELSIF tag IN ('CREATE TRIGGER', 'DROP TRIGGER', 'COMMENT') THEN
    IF statement ~* 'trigger|SQL function' AND @mirror@.message_prefix() IS NOT NULL THEN PERFORM @mirror@.save_notes(statement); END IF;
  ELSIF tag = 'ALTER PUBLICATION' THEN
    -- Restoring part of a dump adds a table that was published when it was created.
    PERFORM @mirror@.stand_aside(t) FROM @mirror@.tables_between(statement, 'alter publication @mirror@ add table (?:only )?', '', path) t;
  ELSIF statement ~* 'unlogged|expression|concurrently' THEN
    -- PostgreSQL refuses these two on a published table.
    PERFORM @mirror@.stand_aside(t) FROM @mirror@.tables_between(statement, alter_table, ' (?:[^;]* )?set unlogged', path) t;
    PERFORM @mirror@.stand_aside(t) FROM @mirror@.tables_between(statement, alter_table, ' [^;]*set expression', path) t
    WHERE @mirror@.has_virtual_column(t) OR statement ~* 'virtual';
    -- DETACH PARTITION CONCURRENTLY hides the rows in a first commit, and fires ddl_command_end only in its second.
    -- It cannot run inside another statement, where a deferred trigger may be forbidden.
    IF NOT nested AND statement ~* 'detach.*concurrently' AND @mirror@.message_prefix() IS NOT NULL THEN
      INSERT INTO @mirror@.commit_hook DEFAULT VALUES;
    END IF;
  END IF;
END $$;
