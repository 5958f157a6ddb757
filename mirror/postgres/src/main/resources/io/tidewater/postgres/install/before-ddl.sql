-- What must happen before a statement runs. PostgreSQL tells nothing of it then, so its text is searched. A miss leaves
-- the statement to fail as it would have, and a false match costs its author's own table a copy.
-- The newest catalog answers, unless this role may not use the schema.
CREATE OR REPLACE FUNCTION @mirror@.relation_named (schema name, relation name) RETURNS oid LANGUAGE plpgsql STABLE AS $$
DECLARE namespace oid := to_regnamespace(quote_ident(schema));
BEGIN
  IF has_schema_privilege(namespace, 'USAGE') THEN RETURN to_regclass(format('%I.%I', schema, relation)); END IF;
  RETURN (SELECT min(oid) FROM pg_class WHERE relname = relation AND relnamespace = namespace);
END $$;

-- Whether the publication lists a table in the newest catalog, and this role can name it. If so, the table is locked.
CREATE OR REPLACE FUNCTION @mirror@.is_listed_now (relation oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_get_object_address('publication relation', object_names, '{@mirror@}')
  FROM pg_identify_object_as_address('pg_class'::regclass, relation, 0) WHERE object_names IS NOT NULL;
  RETURN FOUND;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR invalid_schema_name THEN
  RETURN false;
END $$;

-- The tables whose names stand between two patterns. In those, a space stands for the end of a keyword.
CREATE OR REPLACE FUNCTION @mirror@.tables_between (statement text, before text, after text, path name[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
DECLARE
  word text := '(?:"(?:[^"]|"")+"|(?:[[:alpha:]_]|[^[:ascii:]])(?:[[:alnum:]_$]|[^[:ascii:]])*)';
  gap text := '[[:>:]][[:space:]]*';
BEGIN
  RETURN QUERY SELECT DISTINCT (
    SELECT id FROM unnest(CASE cardinality(name) WHEN 1 THEN path ELSE ARRAY[name[cardinality(name) - 1]] END) WITH ORDINALITY schemas(schema, place),
      @mirror@.relation_named(schema, name[cardinality(name)]) id
    WHERE id IS NOT NULL ORDER BY place LIMIT 1)
  FROM regexp_matches(statement COLLATE "default", format('%s(%s(?:[[:space:]]*[.][[:space:]]*%2$s){0,2})%s',
    replace(before, ' ', gap), word, replace(after, ' ', gap)), 'gi') hit, CAST(parse_ident(hit[1]) AS name[]) name;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.alter_table_pattern () RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT 'alter table (?:if exists )?(?:only (?:[(][[:space:]]*)?)?'
$$;

-- Takes a table out of the publication. If it belongs there, it is put back and copied.
CREATE OR REPLACE FUNCTION @mirror@.take_out (relation regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE mark tid := @mirror@.begin_own_ddl();
BEGIN
  PERFORM @mirror@.lock_publication(true);
  EXECUTE format('ALTER PUBLICATION @mirror@ DROP TABLE ONLY %s', relation);
  PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', relation::bigint));
  PERFORM @mirror@.end_own_ddl(mark);
END $$;

-- The same before a statement that needs it.
-- A function may run with more rights than its caller has. So a table that surely is the statement's own counts for anyone.
CREATE OR REPLACE FUNCTION @mirror@.stand_aside (relation regclass, surely boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE is_member boolean;
BEGIN
  is_member := EXISTS (SELECT FROM pg_class WHERE oid = relation AND pg_has_role(session_user, relowner, 'MEMBER'));
  -- An old snapshot may not show the owner, who has every grant option.
  surely := surely OR (@mirror@.has_old_snapshot() AND has_table_privilege(session_user, relation, 'TRIGGER WITH GRANT OPTION') IS TRUE);
  IF NOT (is_member OR surely) THEN RETURN; END IF;
  IF @mirror@.has_old_snapshot() THEN
    IF NOT @mirror@.is_listed_now(relation) THEN RETURN; END IF;
  ELSIF NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = '@mirror@' AND prrelid = relation AND has_schema_privilege(relnamespace, 'USAGE'))
  THEN
    RETURN;
  END IF;
  IF NOT is_member THEN INSERT INTO @mirror@.scratch VALUES (relation); END IF;
  PERFORM @mirror@.take_out(relation);
END $$;

-- PostgreSQL has by now checked the right to alter the statement's own table. No other may have stood aside for a stranger.
CREATE OR REPLACE FUNCTION @mirror@.check_stood_aside () RETURNS void LANGUAGE plpgsql AS $$
DECLARE taken regclass;
BEGIN
  FOR taken IN DELETE FROM @mirror@.scratch WHERE relation IS NOT NULL AND note IS NULL RETURNING relation LOOP
    IF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE (classid, objid) = ('pg_class'::regclass, taken)) THEN
      RAISE insufficient_privilege USING MESSAGE = format('Tidewater took this statement to alter %s', taken),
        HINT = 'Name the table with its schema.';
    END IF;
  END LOOP;
END $$;

-- When capture last asked for anything, which it does each second. A node that is paused or cut off keeps its slot for long.
-- The brief connections of commands such as status do not count.
CREATE OR REPLACE FUNCTION @mirror@.capture_last_seen () RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN (SELECT max(CASE WHEN a.state = 'active' AND a.wait_event_type IS DISTINCT FROM 'Client' THEN clock_timestamp() ELSE a.state_change END)
    FROM pg_replication_slots JOIN pg_stat_activity reader ON reader.pid = active_pid
      JOIN pg_stat_activity a ON (a.usesysid, a.application_name) = (reader.usesysid, reader.application_name)
    WHERE starts_with(slot_name, '@mirror@') AND a.backend_type = 'client backend' AND a.pid <> pg_backend_pid()
      AND strpos(a.query, '@mirror@') > 0 AND a.state_change > a.backend_start + '1 s');
END $$;

-- DROP INDEX CONCURRENTLY takes a replica identity away long before it ends, and a published table cannot be updated
-- without one. Its transaction may write nothing first, so it asks capture by a lock to set another, and waits.
CREATE OR REPLACE FUNCTION @mirror@.await_other_identity (index oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  leaf oid;
  root oid;
  seen timestamptz := clock_timestamp();
BEGIN
  SELECT indrelid, coalesce(pg_partition_root(indrelid), indrelid) INTO leaf, root FROM pg_index JOIN pg_class c ON c.oid = indrelid
  WHERE indexrelid = index AND indisreplident AND relreplident = 'i' AND pg_has_role(session_user, relowner, 'MEMBER')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = index AND deptype IN ('i', 'P'));
  -- Within a transaction the statement is about to be refused, and capture might have to wait for that very one.
  IF NOT FOUND OR NOT @mirror@.is_published(leaf) OR @mirror@.obstacle(root) IS NOT NULL OR pg_current_xact_id_if_assigned() IS NOT NULL
    OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN (leaf, root)) THEN RETURN; END IF;
  PERFORM pg_try_advisory_xact_lock_shared('@mirror@'::regnamespace::oid::int, leaf::int);
  WHILE pg_get_replica_identity_index(leaf) = index LOOP
    seen := greatest(seen, @mirror@.capture_last_seen());
    IF clock_timestamp() > seen + '3 s' THEN
      RAISE object_not_in_prerequisite_state USING
        MESSAGE = format('Tidewater is not running, and updates and deletes of %s would fail until this statement ends', leaf::regclass),
        HINT = format('First run ALTER TABLE %s REPLICA IDENTITY DEFAULT, or start Tidewater.', leaf::regclass);
    END IF;
    PERFORM pg_sleep(0.05);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.before_ddl (tag text, statement text, nested boolean, path name[], path_setting text) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE
  alter_table text := @mirror@.alter_table_pattern();
  -- A pattern cannot count, so it follows comments within comments only so deep.
  comment_text text := '[^*/]|[*](?!/)|/(?![*])';
  comment text := repeat('/[*](?:' || comment_text || '|', 8) || comment_text || repeat(')*[*]/', 8) || E'|--[^\n]*';
  string text := replace($re$[[:<:]][eE]'(?:[^'#]|#.|'')*'|'[^']*'$re$, '#', repeat(chr(92), 2));
  dollar_string text := replace('[$]#(?:[^$]|[$](?!#))*[$]#', '#', '[[:alnum:]_]*[$]');
  -- From a table's name to a later word of its statement. Only a quoted name on the way may hold a semicolon.
  actions text := $re$(?:[^;]*|(?:[^;"'$]|"[^"[:cntrl:]]*")*)[[:<:]]$re$;
  own oid;
BEGIN
  IF @mirror@.is_own_ddl() THEN
    RETURN;
  ELSIF tag IN ('CREATE TRIGGER', 'DROP TRIGGER', 'COMMENT') THEN
    IF statement ~* 'trigger|SQL function' AND @mirror@.message_prefix() IS NOT NULL THEN PERFORM @mirror@.save_notes(statement); END IF;
  ELSIF tag = 'ALTER PUBLICATION' THEN
    -- Restoring part of a dump adds a table that was published when it was created.
    PERFORM @mirror@.stand_aside(t, false) FROM @mirror@.tables_between(statement, 'alter publication @mirror@ add table (?:only )?', '', path) t;
  ELSIF statement ~* 'unlogged|expression|concurrently' THEN
    -- The path was worked out for the definer.
    IF starts_with(path_setting, '"$user"') THEN
      path := coalesce(nullif(current_setting('role'), 'none'), session_user)::name || path;
    END IF;
    -- Comments and strings may hold a semicolon. What looks like one may be neither, so the text is also searched with them.
    statement := concat_ws(E'\n;', regexp_replace(statement, comment, ' ', 'g'),
      regexp_replace(statement, concat_ws('|', comment, string, dollar_string), ' ', 'g'),
      -- A quoted name may hold the start of either.
      regexp_replace(statement, concat_ws('|', '((?:"[^"]*")+)', comment, string, dollar_string), E'\\1 ', 'g'), statement);
    IF tag = 'DROP INDEX' THEN
      PERFORM @mirror@.await_other_identity(i) FROM @mirror@.tables_between(statement, 'drop index concurrently (?:if exists )?', '', path) i
      WHERE NOT nested AND @mirror@.message_prefix() IS NOT NULL;
      RETURN;
    END IF;
    -- The second line of a stack quotes the statement that is running.
    own := (SELECT t FROM @mirror@.tables_between(statement, E'^[^\n]*\n[^"\n]*"[[:space:]]*' || alter_table, '', path) t WHERE nested);
    -- PostgreSQL refuses these two on a published table.
    PERFORM @mirror@.stand_aside(t, t = own IS TRUE) FROM @mirror@.tables_between(statement, alter_table, actions || 'set unlogged', path) t;
    PERFORM @mirror@.stand_aside(t, t = own IS TRUE) FROM @mirror@.tables_between(statement, alter_table, actions || 'set expression', path) t
    WHERE @mirror@.has_virtual_column(t) OR statement ~* 'virtual';
    -- DETACH PARTITION CONCURRENTLY hides the rows in a first commit, and fires ddl_command_end only in its second.
    -- It cannot run inside another statement, where a deferred trigger may be forbidden.
    IF NOT nested AND statement ~* 'detach.*concurrently' AND @mirror@.message_prefix() IS NOT NULL THEN
      INSERT INTO @mirror@.at_commit DEFAULT VALUES;
      -- It will overwrite who attached its partition, and only its text says which that is.
      PERFORM set_config('@mirror@.attachers', jsonb_object_agg(inhrelid, xmin)::text, true) FROM pg_inherits;
    END IF;
  END IF;
END $$;
