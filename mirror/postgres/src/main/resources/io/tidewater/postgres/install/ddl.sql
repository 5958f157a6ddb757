-- Notices DDL.
-- The tables with a column that holds one of these types, however deeply nested, and those that were made of one.
CREATE OR REPLACE FUNCTION @mirror@.users_of (types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(
  WITH RECURSIVE users(type, relation) AS (
    SELECT unnest(types), NULL::oid
    UNION SELECT next.* FROM users, LATERAL (
      SELECT coalesce(c.reltype, objid), c.oid FROM pg_depend LEFT JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid
      WHERE refclassid = 'pg_type'::regclass AND refobjid = type AND classid IN ('pg_type'::regclass, 'pg_class'::regclass)
      -- The row types of partitions and children change with their parent's.
      UNION ALL SELECT child.reltype, NULL FROM pg_type t JOIN pg_inherits ON inhparent = t.typrelid JOIN pg_class child ON child.oid = inhrelid
      WHERE t.oid = type) next)
  SELECT DISTINCT relation FROM users WHERE relation IS NOT NULL);
END $$;

-- The ids of this transaction and of its open subtransactions.
CREATE OR REPLACE FUNCTION @mirror@.own_transactions () RETURNS xid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT transactionid FROM pg_locks WHERE locktype = 'transactionid' AND pid = pg_backend_pid() AND mode = 'ExclusiveLock');
END $$;

-- A command that takes a child from its parent has locked that.
CREATE OR REPLACE FUNCTION @mirror@.former_parents () RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE locktype = 'relation' AND pid = pg_backend_pid()))
  AND CASE WHEN relhassubclass AND relkind = 'r' THEN NOT @mirror@.is_published(oid) AND @mirror@.obstacle(oid) IS NULL END);
END $$;

-- The tables that an ALTER TABLE of partitioned ones may have attached or detached. It does not name them, but it has locked them.
-- The partitions that stay where they were need no notice of their own, since their table's tells of them.
CREATE OR REPLACE FUNCTION @mirror@.moved_partitions (named oid[]) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE own xid[] := @mirror@.own_transactions();
BEGIN RETURN ARRAY(
  WITH RECURSIVE staying(id) AS (
    SELECT unnest(named) UNION SELECT inhrelid FROM staying JOIN pg_inherits i ON inhparent = id WHERE i.xmax = '0' AND i.xmin <> ALL (own))
  SELECT relation FROM pg_locks WHERE locktype = 'relation' AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' EXCEPT TABLE staying);
END $$;

-- A GRANT or REVOKE names no table. Privileges on a column are in a row that this transaction has just written.
CREATE OR REPLACE FUNCTION @mirror@.touched_by_grant (tag text, statement text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  among oid[] := @mirror@.relations_named_in(statement, tag);
  restamped oid[] := @mirror@.restamped_among(among);
BEGIN
  IF tag = 'GRANT' AND strpos(statement, '(') = 0 THEN
    RETURN restamped;
  ELSIF among IS NULL THEN
    RETURN restamped || ARRAY(SELECT DISTINCT attrelid FROM pg_attribute WHERE (attacl IS NOT NULL OR tag = 'REVOKE')
      AND xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))));
  END IF;
  RETURN restamped || ARRAY(SELECT DISTINCT attrelid FROM pg_attribute WHERE attrelid = ANY (among) AND (attacl IS NOT NULL OR tag = 'REVOKE')
    AND xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))));
END $$;

-- The relations whose description may have been changed by the command that is ending.
CREATE OR REPLACE FUNCTION @mirror@.touched_by (tag text, statement text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  command record;
  named oid[] := '{}';
  types oid[] := '{}';
BEGIN
  IF tag ~ '^(CREATE|ALTER) (PUBLICATION|SUBSCRIPTION)' THEN
    RETURN ARRAY(SELECT oid FROM pg_class WHERE CASE WHEN relreplident = 'f' AND @mirror@.is_published(oid)
      THEN @mirror@.broken_by_full(coalesce(pg_partition_root(oid), oid), true) IS NOT NULL END);
  END IF;
  FOR command IN SELECT classid, objid, object_type FROM pg_event_trigger_ddl_commands()
    WHERE schema_name IS DISTINCT FROM 'pg_temp'
  LOOP
    IF command.classid = 'pg_trigger'::regclass THEN
      named := named || ARRAY(SELECT tgrelid FROM pg_trigger WHERE oid = command.objid AND tgfoid = '@mirror@.guard'::regproc);
    ELSIF tag IN ('GRANT', 'REVOKE') AND command.object_type = 'TABLE' THEN
      RETURN @mirror@.touched_by_grant(tag, statement);
    ELSIF tag IN ('COMMENT', 'SECURITY LABEL', 'REFRESH MATERIALIZED VIEW') OR command.objid = to_regclass('@mirror@.secret') THEN
      CONTINUE;
    ELSIF command.classid = 'pg_class'::regclass AND command.object_type ~ 'table|^composite|^materialized' THEN
      named := named || command.objid;
    ELSIF command.object_type = 'index' AND tag = 'ALTER INDEX' THEN
      named := named || ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = command.objid AND indisprimary);
    ELSIF command.classid = 'pg_proc'::regclass AND starts_with(tag, 'ALTER') AND statement ~* 'rename|schema|SQL function' THEN
      named := named || @mirror@.generated_by(ARRAY[command.objid]);
    ELSIF command.classid = 'pg_type'::regclass AND tag = 'ALTER TYPE' THEN
      types := types || command.objid;
    ELSIF command.classid = 'pg_namespace'::regclass AND tag = 'ALTER SCHEMA' THEN
      named := named || @mirror@.relations_in(command.objid);
      named := named || @mirror@.generated_by(ARRAY(SELECT objid FROM pg_depend
        WHERE (refclassid, refobjid, classid) = (command.classid, command.objid, 'pg_proc'::regclass)));
      types := types || ARRAY(SELECT oid FROM pg_type WHERE oid = ANY (@mirror@.types_in(command.objid)) AND (typtype = 'e' OR typname = 'citext'));
    ELSIF command.classid = 'pg_extension'::regclass AND tag = 'ALTER EXTENSION' THEN
      -- How citext compares depends on whether its schema is on the search path.
      types := types || ARRAY(SELECT t.oid FROM pg_extension e JOIN pg_type t ON typname = extname AND typnamespace = extnamespace
        WHERE e.oid = command.objid AND extname = 'citext' AND statement ~* 'schema|SQL function');
    ELSIF command.classid = 'pg_class'::regclass AND starts_with(tag, 'ALTER') OR tag = 'CREATE VIEW' THEN
      types := types || ARRAY(SELECT reltype FROM pg_class WHERE oid = command.objid);
    END IF;
  END LOOP;
  IF named = '{}' AND types = '{}' THEN RETURN named; END IF;
  IF starts_with(tag, 'ALTER') THEN
    -- A table's row type may be the type of another's column.
    types := types || ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (named));
  END IF;
  IF tag = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (named) AND relkind = 'p') THEN
    named := named || @mirror@.moved_partitions(named);
  END IF;
  -- The command does not name the parent that gained its first child or lost its last. If that was dropped, capture finds out.
  named := named || ARRAY(SELECT inhparent FROM pg_inherits JOIN pg_class ON oid = inhparent
    WHERE inhrelid = ANY (named) AND CASE WHEN relkind = 'r' THEN @mirror@.is_published(oid) END);
  IF tag ~ '^ALTER' AND statement ~* 'inherit' THEN
    named := named || @mirror@.former_parents();
  END IF;
  RETURN CASE WHEN types = '{}' THEN named ELSE named || @mirror@.users_of(types) END;
END $$;

-- Tells the log of dropped tables, and returns those that lost a column, their replica identity or their place in the publication.
CREATE OR REPLACE FUNCTION @mirror@.touched_by_drop (tag text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  dropped record;
  lost_index boolean := false;
  named oid[] := '{}';
BEGIN
  FOR dropped IN SELECT * FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary LOOP
    IF dropped.object_type IN ('table', 'materialized view') THEN
      PERFORM @mirror@.emit(json_build_object('kind', 'dropped', 'oid', dropped.objid::bigint, 'writer', pg_current_xact_id()::text::bigint));
    ELSIF dropped.object_type IN ('table column', 'composite type column') THEN
      -- A partition loses a column only with its table, which the end of an ALTER TABLE tells of. Exclusions need the column's name before that.
      CONTINUE WHEN pg_partition_root(dropped.objid) <> dropped.objid OR tag = 'ALTER TABLE' AND dropped.original AND NOT @mirror@.excludes_anything();
      named := named || dropped.objid || @mirror@.users_of(ARRAY(SELECT reltype FROM pg_class WHERE oid = dropped.objid));
    ELSIF dropped.object_type = 'index' THEN
      lost_index := tag <> 'ALTER TABLE' AND tag <> 'DROP TABLE';
    ELSIF tag = 'ALTER PUBLICATION' AND dropped.object_type = 'publication relation' AND dropped.address_args = '{@mirror@}' THEN
      named := named || ARRAY(SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = dropped.address_names[1] AND relname = dropped.address_names[2]);
    END IF;
  END LOOP;
  IF lost_index THEN
    -- The command does not name the index's table, but it has locked it.
    named := named || ARRAY(SELECT relation FROM pg_locks WHERE CASE WHEN locktype = 'relation' AND pid = pg_backend_pid()
      AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock') THEN @mirror@.lacks_identity(relation) END);
  END IF;
  RETURN named;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.hides_namesakes (relation oid, kind "char") RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF kind = 'v' THEN RETURN NOT @mirror@.mirrors_view(relation); END IF;
  IF kind NOT IN ('r', 'p', 'm') THEN RETURN true; END IF;
  RETURN NOT @mirror@.is_published(relation) AND @mirror@.obstacle(relation) IS NOT NULL;
END $$;

-- A relation that is not mirrored hides a like-named table further along a search path, from the commit that made them namesakes.
-- Where many tables have the name already, as with a schema for each tenant, the others that hide them have been told of.
CREATE OR REPLACE FUNCTION @mirror@.announce_namesakes () RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  many CONSTANT int := 8;
  own record;
  tables int;
  namesakes oid[];
BEGIN
  FOR own IN SELECT oid, relname, relkind FROM pg_class WHERE relpersistence <> 't'
    AND oid = ANY (ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass))
  LOOP
    -- Only a table or view has a type of its name, and an index may have thousands of namesakes.
    SELECT count(*) INTO tables FROM (SELECT FROM pg_type WHERE typname = own.relname AND typrelid <> own.oid
      AND (SELECT bool_or(relkind IN ('r', 'p', 'm', 'v') AND relpersistence <> 't') FROM pg_class WHERE oid = typrelid) LIMIT many) others;
    namesakes := CASE WHEN tables < many AND own.relkind IN ('r', 'p', 'm', 'v') THEN ARRAY(SELECT oid FROM pg_class WHERE relname = own.relname) END;
    CONTINUE WHEN tables = 0 AND cardinality(namesakes) > 1 IS NOT TRUE;
    IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
    PERFORM @mirror@.emit(json_build_object('kind', 'hiding', 'writer', pg_current_xact_id()::text::bigint,
      'namespace', (SELECT nspname FROM pg_namespace WHERE oid = relnamespace ORDER BY xmax = '0' DESC LIMIT 1), 'name', relname))
    FROM pg_class c WHERE oid = ANY (namesakes || own.oid) AND CASE WHEN relpersistence <> 't' THEN @mirror@.hides_namesakes(oid, relkind) END;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.has_name_of_domain (type oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_type WHERE typname = ANY (ARRAY(SELECT typname FROM pg_type WHERE oid = type))
    AND CASE WHEN typtype = 'd' THEN oid >= 16384 END);
END $$;

-- Capture polls the domains. From a commit that changes one, or gives another type its name, casts to it fail until that has been read.
CREATE OR REPLACE FUNCTION @mirror@.announce_domains (event text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE types oid[];
BEGIN
  IF event = 'sql_drop' THEN
    types := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE classid = 'pg_type'::regclass AND (original OR normal) AND NOT is_temporary);
  ELSE
    types := ARRAY(SELECT type FROM pg_event_trigger_ddl_commands() c, LATERAL (
      SELECT c.objid WHERE c.classid = 'pg_type'::regclass AND (command_tag ~ 'DOMAIN' OR statement ~* 'rename|schema|SQL function')
      UNION ALL SELECT contypid FROM pg_constraint WHERE c.classid = 'pg_constraint'::regclass AND oid = c.objid
      UNION ALL SELECT d.objid FROM pg_depend d WHERE c.classid IN ('pg_namespace'::regclass, 'pg_extension'::regclass)
        AND (refclassid, refobjid, d.classid) = (c.classid, c.objid, 'pg_type'::regclass)) touched(type)
      WHERE schema_name IS DISTINCT FROM 'pg_temp' AND command_tag ~ '^(CREATE DOMAIN|ALTER (DOMAIN|TYPE|SCHEMA|EXTENSION))'
      UNION SELECT type FROM pg_event_trigger_ddl_commands() c, LATERAL (
        SELECT c.objid WHERE c.classid = 'pg_type'::regclass
        UNION ALL SELECT reltype FROM pg_class WHERE c.classid = 'pg_class'::regclass AND oid = c.objid) named(type)
      WHERE schema_name IS DISTINCT FROM 'pg_temp'
        AND CASE WHEN command_tag <> 'ALTER TABLE' OR statement ~* 'rename|schema|SQL function|extension' THEN @mirror@.has_name_of_domain(type) END);
  END IF;
  IF types = '{}' OR @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  PERFORM @mirror@.emit(json_build_object('kind', 'domains', 'writer', pg_current_xact_id()::text::bigint, 'changed', types::text[] || ARRAY(
    SELECT name FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace, format('"%s"."%s"', replace(nspname, '"', '""'), replace(typname, '"', '""')) name
    WHERE t.oid = ANY (types) AND @mirror@.has_name_of_domain(t.oid) AND @mirror@.is_convertible(name))));
END $$;

-- In a copy of the database nothing reads the publication, but it would still refuse updates of a table without a key.
CREATE OR REPLACE FUNCTION @mirror@.retire_publication () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE pubname = '@mirror@' AND pubupdate) AND @mirror@.lock_publication(false) THEN
    ALTER PUBLICATION @mirror@ SET (publish = '');
  END IF;
END $$;

-- Whether a change of type surely does no more than cast each value. Capture then judges by the two types.
-- Only the statement's text tells: it must be in sight, add no column, and have no USING but that of the same cast.
CREATE OR REPLACE FUNCTION @mirror@.only_casts (statement text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT statement ~* E'alter\\s+table' AND statement !~* E'\\mSQL function|\\m(extension|add)\\M' AND regexp_replace(statement,
    E'\\malter +(?:column +)?("?\\w+"?) +(?:set data )?type +(\\w+) +using +\\1::\\2\\s*(?:[,;]|$)', ' ', 'gi') !~* E'\\musing\\M'
    -- That pattern ignores case, and quoted names do not.
    AND NOT EXISTS (SELECT FROM regexp_matches(statement, E'("\\w+") +(?:set data )?type +\\w+ +using +("\\w+")', 'gi') names WHERE names[1] <> names[2])
$$;

-- An owner who sets REPLICA IDENTITY FULL where the mirror already has changes nothing in the catalog, so only the
-- statement's text tells that it is now the table's own, and must not be undone.
CREATE OR REPLACE FUNCTION @mirror@.cede_full_identity (statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  leaf oid;
  note @mirror@.table_note;
BEGIN
  FOR leaf IN SELECT DISTINCT objid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON c.oid = objid
    WHERE classid = 'pg_class'::regclass AND CASE WHEN relreplident = 'f' AND relpersistence <> 't' THEN @mirror@.owns(objid) AND objid IN (
      SELECT @mirror@.tables_between(statement, @mirror@.alter_table_pattern(), '[^;]*[[:<:]]replica identity full', ARRAY[schema_name::name])) END
  LOOP
    note := @mirror@.note(leaf);
    CONTINUE WHEN note.former_identity IS NULL;
    note.former_identity := NULL;
    note.former_index := NULL;
    note.former_key := NULL;
    PERFORM @mirror@.write_note(leaf, note);
  END LOOP;
END $$;

-- Whether a command has only made, altered or dropped temporary relations. A temporary type may be that of a lasting table's column.
CREATE OR REPLACE FUNCTION @mirror@.is_all_temporary (event text, tag text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF tag !~ '^((CREATE|ALTER|DROP) (TABLE|INDEX|VIEW|SEQUENCE)|CREATE TABLE AS|SELECT INTO)$' THEN RETURN false; END IF;
  IF event = 'sql_drop' THEN RETURN NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary); END IF;
  RETURN NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp');
END $$;

-- Plans are kept for the session, while catalogs grow and their statistics lag. Lookups by index suit every size.
CREATE OR REPLACE FUNCTION @mirror@.after_ddl (event text, tag text, statement text) RETURNS void LANGUAGE plpgsql
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  enable_hashjoin = off
SET
  enable_mergejoin = off
SET
  jit = off AS $$
DECLARE
  named oid[];
  dropped text[];
BEGIN
  IF @mirror@.is_own_ddl() THEN
    RETURN;
  ELSIF event = 'table_rewrite' THEN
    PERFORM @mirror@.emit(json_build_object('kind', 'rewriting', 'oid', oid::bigint, 'file', pg_relation_filenode(oid)::bigint))
    FROM pg_class WHERE oid = pg_event_trigger_table_rewrite_oid() AND relpersistence = 'p';
    -- Values may change, or a new column's default move into the rows, and no row is logged.
    -- Reason 1 is SET LOGGED, and 4 a change of type. Only a column whose definition was just written can get new values.
    PERFORM @mirror@.emit(json_build_object('kind', 'recomputed', 'oid', oid::bigint, 'columns', ARRAY(
      SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))))))
    FROM pg_class c
    WHERE oid = pg_event_trigger_table_rewrite_oid() AND relpersistence = 'p' AND pg_event_trigger_table_rewrite_reason() <> 1
      AND NOT (pg_event_trigger_table_rewrite_reason() = 4 AND tag = 'ALTER TABLE' AND @mirror@.only_casts(statement));
    RETURN;
  ELSIF tag = 'REFRESH MATERIALIZED VIEW' AND @mirror@.message_prefix() IS NULL AND NOT @mirror@.publishes_all() THEN
    -- A restore ends so. One from before version 18 has left out generated columns, which makes updates under FULL fail.
    PERFORM @mirror@.retire_publication();
  ELSIF tag IN ('ALTER PUBLICATION', 'DROP PUBLICATION') AND @mirror@.message_prefix() IS NOT NULL AND NOT @mirror@.publishes_all() THEN
    RAISE dependent_objects_still_exist USING MESSAGE = 'Tidewater needs every change from the publication @mirror@',
      HINT = 'Use source.exclude_tables, source.exclude_columns or `tidewater postgres uninstall`.';
  END IF;
  IF event = 'ddl_command_end' AND tag = 'ALTER TABLE' AND statement ~* 'unlogged|expression' THEN PERFORM @mirror@.check_stood_aside(); END IF;
  IF event = 'ddl_command_end' AND current_setting('@mirror@.saved_notes', true) = 'on' THEN PERFORM @mirror@.restore_notes(); END IF;
  IF @mirror@.is_all_temporary(event, tag) THEN RETURN; END IF;
  PERFORM @mirror@.ask_for_polls();
  IF event = 'ddl_command_end' AND tag = 'REFRESH MATERIALIZED VIEW' THEN PERFORM @mirror@.announce_refresh(); END IF;
  IF event = 'ddl_command_end' AND tag ~ '^(CREATE|ALTER|SELECT|IMPORT)' THEN PERFORM @mirror@.announce_namesakes(); END IF;
  IF event = 'ddl_command_end' AND tag IN ('ALTER SCHEMA', 'ALTER TYPE', 'CREATE TYPE') THEN PERFORM @mirror@.announce_shared(); END IF;
  IF event = 'ddl_command_end' AND tag ~ '^(CREATE|ALTER)' THEN PERFORM @mirror@.announce_routines(statement); END IF;
  IF event = 'sql_drop' OR tag ~ '^(CREATE|ALTER)' THEN PERFORM @mirror@.announce_functions(event, statement); END IF;
  IF event = 'sql_drop' OR tag ~ '^(CREATE|ALTER)' THEN PERFORM @mirror@.announce_views(event, statement); END IF;
  IF event = 'sql_drop' OR tag ^@ 'ALTER' THEN PERFORM @mirror@.announce_renames(event, statement); END IF;
  IF event = 'sql_drop' OR tag ~ '^(CREATE|ALTER|SELECT|IMPORT)' THEN PERFORM @mirror@.announce_domains(event, statement); END IF;
  PERFORM @mirror@.announce_access(event, tag, statement);
  named := CASE event WHEN 'sql_drop' THEN @mirror@.touched_by_drop(tag) ELSE @mirror@.touched_by(tag, statement) END;
  IF event = 'ddl_command_end' AND tag = 'ALTER TYPE' AND statement ~* 'rename' AND @mirror@.message_prefix() IS NOT NULL THEN
    -- Until the commit, others may give further tables this type, under its old labels.
    INSERT INTO @mirror@.at_commit (relations, types)
    SELECT named, ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_type'::regclass);
  END IF;
  IF named = '{}' THEN
    RETURN;
  ELSIF @mirror@.message_prefix() IS NULL THEN
    PERFORM @mirror@.retire_publication();
  ELSIF tag IN ('GRANT', 'REVOKE') OR tag = 'ALTER TYPE' AND statement ~* 'add[[:space:]]+value' AND statement !~* 'rename|attribute' THEN
    -- These lock no table themselves, so ours must not be held for the rest of the transaction.
    INSERT INTO @mirror@.at_commit VALUES (named);
    PERFORM @mirror@.announce_view(oid, 'kept') FROM pg_class WHERE oid = ANY (named) AND relkind = 'v' AND tag <> 'ALTER TYPE';
  ELSE
    IF event = 'ddl_command_end' AND tag = 'ALTER TABLE' AND statement ~* 'identity' THEN PERFORM @mirror@.cede_full_identity(statement); END IF;
    IF tag = 'ALTER TABLE' AND statement ~* 'type|expression|SQL function' AND @mirror@.excludes_anything() THEN
      IF event = 'sql_drop' THEN
        dropped := ARRAY(SELECT address_names[3] FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table column');
      END IF;
      PERFORM @mirror@.note_recomputed(root, statement, dropped) FROM @mirror@.affected_by(named) root;
    END IF;
    PERFORM @mirror@.announce_cast(root, CASE WHEN tag = 'ALTER TABLE' THEN @mirror@.cast_zones(root, statement) END)
    FROM @mirror@.affected_by(named) root;
    -- Whoever renames a label meanwhile cannot see a column that is not committed, so its table is described once more.
    INSERT INTO @mirror@.at_commit SELECT array_agg(DISTINCT attrelid) FROM pg_attribute
    WHERE attrelid = ANY (named) AND CASE WHEN atttypid >= 16384 AND attinhcount = 0
      THEN xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions()))) AND @mirror@.spellings(ARRAY[atttypid])::jsonb <> '{}' END
    HAVING count(*) > 0;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.on_commit () RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  enable_hashjoin = off
SET
  enable_mergejoin = off
SET
  jit = off AS $$
DECLARE hook @mirror@.at_commit := jsonb_populate_record(NULL::@mirror@.at_commit, to_jsonb(NEW));
BEGIN
  -- It has turned read-only since, and can write no receipt. Its row stays, for left_at_commit.
  IF current_setting('transaction_read_only')::boolean THEN RETURN NULL; END IF;
  EXECUTE format('DELETE FROM %s WHERE ctid = $1', TG_RELID::regclass) USING NEW.ctid;
  IF hook.types IS NOT NULL THEN
    hook.relations := ARRAY(SELECT unnest(@mirror@.users_of(hook.types)) EXCEPT SELECT unnest(hook.relations));
  END IF;
  IF hook.relations IS NOT NULL THEN
    PERFORM @mirror@.announce_unless_locked(root) FROM @mirror@.affected_by(hook.relations) root;
    RETURN NULL;
  END IF;
  PERFORM @mirror@.announce(root) FROM @mirror@.affected_by(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhdetachpending)) root;
  -- The second half has no snapshot from before, so keep_found does not see the partition go, and its drop would find it astray.
  INSERT INTO @mirror@.findings SELECT pg_current_xact_id(), pg_current_wal_insert_lsn(), -inhrelid::bigint,
    jsonb_build_object('overwritten', '[]'::jsonb, 'view', NULL, 'attacher',
      coalesce(nullif(current_setting('@mirror@.attachers', true), '')::jsonb ->> inhrelid::text, xmin::text)::bigint)
  FROM pg_inherits WHERE inhdetachpending AND xmin = xid(pg_current_xact_id());
  RETURN NULL;
END $$;

-- For capture: the tables that on_commit could not announce. pg-safeupdate demands the WHERE.
CREATE OR REPLACE FUNCTION @mirror@.left_at_commit () RETURNS SETOF oid LANGUAGE sql AS $$
  WITH hooks AS (DELETE FROM @mirror@.at_commit WHERE true RETURNING *)
  SELECT root FROM hooks, @mirror@.affected_by(relations || @mirror@.users_of(types)) root
$$;

DO $$
DECLARE hooks regclass;
BEGIN
  FOREACH hooks IN ARRAY '{@mirror@.at_commit, @mirror@.commit_hook}'::regclass[] LOOP
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = hooks AND tgname = 'on_commit') THEN
      EXECUTE format('CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON %s INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION @mirror@.on_commit()', hooks);
      EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER on_commit', hooks);
    END IF;
  END LOOP;
END $$;

-- This comes last, so that the event triggers ignore the DDL above.
-- It runs under the caller's search path, which it passes on. So every name here, operators too, must be qualified.
-- Being stable, it keeps the snapshot from before the statement, and so does as_found. The volatile functions take new ones.
CREATE OR REPLACE FUNCTION @mirror@.on_ddl () RETURNS event_trigger LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
DECLARE
  stack pg_catalog.text;
  nested pg_catalog.bool;
  -- Text that has the statement in it, unless an SQL function runs it.
  statement pg_catalog.text COLLATE pg_catalog."C";
  starting pg_catalog.bool := TG_EVENT OPERATOR(pg_catalog.=) 'ddl_command_start';
  depth pg_catalog.int4 := @mirror@.depth_at(TG_EVENT);
  -- The relations that this event's notices name, as emit lists them, and those of an event that it runs within.
  named pg_catalog.oid[];
  named_outside pg_catalog.text := pg_catalog.current_setting('@mirror@.named', true);
BEGIN
  PERFORM @mirror@.witness(TG_EVENT);
  IF starting AND TG_TAG OPERATOR(pg_catalog.!~) '^(ALTER TABLE|ALTER PUBLICATION|CREATE TRIGGER|DROP TRIGGER|DROP INDEX|COMMENT)$' THEN RETURN; END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  nested := pg_catalog.strpos(stack, pg_catalog.chr(10)) OPERATOR(pg_catalog.>) 0;
  statement := CASE WHEN nested THEN stack ELSE pg_catalog.current_query() END;
  IF TG_TAG OPERATOR(pg_catalog.~) '^(GRANT|REVOKE|COMMENT|(CREATE|DROP) TRIGGER)$' THEN
    statement := pg_catalog.concat(statement, ' ', pg_catalog.current_setting('search_path'));
  END IF;
  IF starting THEN
    PERFORM @mirror@.before_ddl(TG_TAG, statement, nested, pg_catalog.current_schemas(true), pg_catalog.current_setting('search_path'));
    RETURN;
  END IF;
  IF TG_EVENT OPERATOR(pg_catalog.=) 'ddl_command_end' AND TG_TAG OPERATOR(pg_catalog.~) '^(GRANT|REVOKE|ALTER TABLE|(ALTER|REFRESH) MATERIALIZED VIEW)$' THEN
    PERFORM @mirror@.announce_restamps(@mirror@.stamps_replaced_by(TG_TAG, statement));
  END IF;
  PERFORM pg_catalog.set_config('@mirror@.named', '', true);
  PERFORM @mirror@.after_ddl(TG_EVENT, TG_TAG, statement);
  named := pg_catalog.string_to_array(pg_catalog.ltrim(pg_catalog.current_setting('@mirror@.named', true)), ' ');
  IF pg_catalog.cardinality(named) OPERATOR(pg_catalog.>) 0 THEN PERFORM @mirror@.keep_found(@mirror@.as_found(named, depth)); END IF;
  PERFORM pg_catalog.set_config('@mirror@.named', COALESCE(named_outside, ''), true);
END $$;
