-- Makes PostgreSQL log a table's changes.
-- Runs a statement that needs a privilege which the table's owner may have given up, as for a ledger without UPDATE.
CREATE OR REPLACE FUNCTION @mirror@.run_with (relation regclass, privilege text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mark tid;
  regrants text;
BEGIN
  IF has_table_privilege(relation, privilege) IS NOT FALSE THEN
    EXECUTE statement;
    RETURN;
  END IF;
  mark := @mirror@.begin_own_ddl();
  -- Revoking it takes it from each column too, and this role may be the application's.
  SELECT string_agg(format('GRANT %s (%I) ON %s TO CURRENT_USER%s;', privilege, attname, relation,
    CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), '') INTO regrants
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid, aclexplode(attacl)
  WHERE attrelid = relation AND NOT attisdropped AND privilege_type = privilege AND grantor = relowner AND pg_get_userbyid(grantee) = current_user;
  EXECUTE format('GRANT %1$s ON %2$s TO CURRENT_USER; %3$s; REVOKE %1$s ON %2$s FROM CURRENT_USER; %4$s', privilege, relation, statement, regrants);
  PERFORM @mirror@.end_own_ddl(mark);
END $$;

-- A table with deferred checks to come cannot be altered, nor one that an extension protects. That must not fail the
-- application's DDL, so capture sees to it after the commit.
CREATE OR REPLACE FUNCTION @mirror@.try_alter (part regclass, action text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('ALTER TABLE ONLY %s %s', part, action);
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE <> '55006' AND (SQLSTATE ~ '^(40|5[3578])' OR current_setting('@mirror@.announcing', true) = 'on') THEN RAISE; END IF;
  PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', coalesce(pg_partition_root(part), part)::bigint));
  RETURN false;
END $$;

-- Keeps a table from being altered or dropped. LOCK takes a name, which may be another's by the time it is granted.
CREATE OR REPLACE FUNCTION @mirror@.hold (root regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE name text := root;
BEGIN
  PERFORM @mirror@.run_with(root, 'SELECT', @mirror@.holding_statement(root));
  IF name <> root::text THEN RAISE undefined_table; END IF;
EXCEPTION WHEN undefined_table OR invalid_schema_name OR syntax_error THEN
  RAISE lock_not_available USING MESSAGE = format('table %s was renamed or dropped while Tidewater waited for it', name);
END $$;

-- Keeps a place in the queue of a table that is locked again as soon as it is free. Waiting for this lock holds up no reader or writer.
CREATE OR REPLACE FUNCTION @mirror@.queue_for (root oid) RETURNS void LANGUAGE plpgsql
SET
  lock_timeout = '5s' AS $$
BEGIN
  PERFORM @mirror@.hold(root) WHERE @mirror@.obstacle(root) IS NULL;
END $$;

-- The leaves of a mirrored table that surely need nothing, found all at once. Only the two usual kinds are known here:
-- those with their table's primary key, and those that log whole rows for want of one.
CREATE OR REPLACE FUNCTION @mirror@.fitting_partitions (root oid, key smallint[], parts oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  guarded boolean := @mirror@.settings() -> 'guard';
  guard oid := '@mirror@.guard'::regproc;
  on_truncate oid := '@mirror@.on_truncate'::regproc;
  key_index oid := (SELECT indexrelid FROM pg_index WHERE indrelid = root AND indisprimary AND key <> '{}' LIMIT 1);
BEGIN
  IF @mirror@.excludes_anything() OR @mirror@.has_old_snapshot() OR @mirror@.former_notes() <> '{}' OR @mirror@.remembered() <> '{}' THEN RETURN '{}'; END IF;
  RETURN ARRAY(SELECT c.oid FROM pg_class c, LATERAL (
      SELECT count(*) FILTER (WHERE tgfoid = on_truncate) AS truncations, count(*) FILTER (WHERE tgfoid = guard) AS guards,
        count(*) FILTER (WHERE tgfoid = guard AND tgtype = 30 AND tgqual IS NULL AND cardinality(tgattr) = 0
          AND tgenabled = CASE WHEN guarded THEN 'A' ELSE 'D' END) AS whole,
        max((SELECT description FROM pg_description WHERE objoid = g.oid AND classoid = 'pg_trigger'::regclass LIMIT 1)) FILTER (WHERE tgfoid = guard) AS note
      FROM pg_trigger g WHERE tgrelid = c.oid) triggers
    WHERE c.oid = ANY (parts) AND relkind = 'r' AND relispartition AND (truncations = 1 OR truncations = 0 AND reltoastrelid <> 0)
      AND guards = (guarded OR note IS NOT NULL)::int AND whole = guards
      AND CASE relreplident WHEN 'f' THEN note IS NULL OR key = '{}' AND note = format('{"relation": "%s", "former_identity": "d"}', c.oid)
        WHEN 'd' THEN note IS NULL
          AND key_index = (SELECT pg_partition_root(indexrelid) FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate LIMIT 1) END);
END $$;

-- Brings a table and its partitions in line with the settings: publication, replica identity, note and guard.
-- Unless it is patient, it leaves to capture what can wait and would need further locks.
CREATE OR REPLACE FUNCTION @mirror@.prepare_table (root oid, patiently boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mark tid;
  obstacle text;
  wanted boolean;
  published boolean;
  unfit boolean := false;
  full_clashes boolean;
  full_may_stay boolean;
  parts oid[];
  unsure oid[];
  key smallint[];
  divergent oid[];
  part pg_class;
  arrivals oid[];
  note @mirror@.table_note;
BEGIN
  IF patiently THEN
    PERFORM @mirror@.hold(root) WHERE @mirror@.obstacle(root) IS NULL OR (@mirror@.owns(root)
      AND (EXISTS (SELECT FROM @mirror@.guards(root)) OR @mirror@.is_published(root)));
  END IF;
  arrivals := @mirror@.arrivals(root);
  PERFORM @mirror@.note_empty_partitions(root);
  obstacle := @mirror@.obstacle(root);
  wanted := obstacle IS NULL;
  IF obstacle = 'internal' OR wanted AND @mirror@.is_materialized(root) THEN RETURN; END IF;
  mark := @mirror@.begin_own_ddl();
  published := @mirror@.is_published(root);
  IF wanted AND NOT published THEN
    PERFORM @mirror@.publish(root, patiently);
  ELSIF NOT wanted THEN
    IF published THEN
      RAISE WARNING 'Tidewater no longer mirrors %: it is %', root::regclass, obstacle;
    ELSIF obstacle ~ '^(out of reach|withheld|in need|stored by|managed by)' THEN
      RAISE WARNING 'Tidewater does not mirror %: it is %', root::regclass, obstacle;
    END IF;
    -- In these cases the application's updates would fail meanwhile.
    patiently := patiently OR @mirror@.has_virtual_column(root) OR @mirror@.identity_clash(root) IS NOT NULL
      OR (published AND EXISTS (SELECT FROM @mirror@.leaves(root) leaf WHERE @mirror@.lacks_identity(leaf)));
    IF NOT @mirror@.unpublish(root, patiently) THEN
      PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', root::bigint));
    END IF;
  END IF;
  parts := @mirror@.parts(root);
  key := @mirror@.key(root);
  full_clashes := wanted AND @mirror@.broken_by_full(root, true) IS NOT NULL;
  full_may_stay := wanted AND NOT full_clashes AND NOT @mirror@.has_virtual_column(root);
  IF NOT patiently AND NOT full_clashes AND cardinality(parts) > 1 THEN
    -- DDL has locked the partitions that it changed.
    parts := root || ARRAY(SELECT unnest(parts) INTERSECT SELECT relation FROM pg_locks
      WHERE locktype = 'relation' AND pid = pg_backend_pid() AND mode IN ('ShareUpdateExclusiveLock', 'ShareLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock'));
    divergent := ARRAY(SELECT unnest(@mirror@.divergent_partitions(root)) EXCEPT SELECT unnest(parts));
  END IF;
  unsure := CASE WHEN wanted AND cardinality(parts) > 1
    THEN ARRAY(SELECT unnest(parts) EXCEPT SELECT unnest(@mirror@.fitting_partitions(root, key, parts))) ELSE parts END;
  FOR part IN SELECT * FROM pg_class WHERE oid = ANY (unsure) AND relkind IN ('r', 'p') AND (wanted OR @mirror@.owns(oid)) ORDER BY oid <> root LOOP
    note := @mirror@.note_denials(part.oid, CASE WHEN part.oid = root THEN parts[2:] || divergent ELSE '{}' END, arrivals, @mirror@.note(part.oid));
    IF part.relkind = 'r' AND (wanted OR patiently) THEN
      note := @mirror@.fit_identity(root, key, part, wanted, full_may_stay, note);
    END IF;
    IF wanted OR patiently OR num_nonnulls(note.hidden, note.excluded_by) > 0
      OR note.came_empty IS DISTINCT FROM (@mirror@.note(part.oid)).came_empty OR EXISTS (SELECT FROM @mirror@.refilled_columns(part.oid))
    THEN
      PERFORM @mirror@.fit_guard(part.oid, wanted AND (@mirror@.settings() -> 'guard')::boolean, note);
      PERFORM @mirror@.fit_truncation_trigger(part, wanted);
    END IF;
    IF wanted AND part.oid = root THEN
      PERFORM @mirror@.warn_of_withheld_columns(root);
    END IF;
    unfit := unfit OR (wanted AND @mirror@.lacks_identity(part.oid));
  END LOOP;
  IF wanted THEN PERFORM @mirror@.stop_pg_upgrade(root); END IF;
  -- A partition has brought a deferrable key, so those that this DDL has not locked must log their old rows too.
  IF wanted AND NOT patiently AND key <> @mirror@.declared_key(root) THEN
    PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', root::bigint))
    WHERE EXISTS (SELECT FROM pg_class WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root))) AND relreplident <> 'f');
  END IF;
  -- Its identity could not be set in this transaction, so the log will lack its changes for a while.
  IF unfit THEN
    PERFORM @mirror@.unpublish(root, true);
    PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', root::bigint));
  END IF;
  PERFORM @mirror@.end_own_ddl(mark);
  -- From this commit it is no longer listed as hiding its namesakes, so the mirror must have the table itself.
  IF patiently AND wanted AND NOT published AND EXISTS (SELECT FROM pg_class c JOIN pg_class other USING (relname)
    WHERE c.oid = root AND other.oid <> root)
  THEN
    PERFORM @mirror@.announce(root);
  END IF;
END $$;

-- Leaves out a table that capture cannot prepare or describe, until it next resumes.
CREATE OR REPLACE FUNCTION @mirror@.refuse_table (root oid, reason text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE mark tid := @mirror@.begin_own_ddl();
BEGIN
  PERFORM @mirror@.keep('refusals', @mirror@.refusals() || jsonb_build_object(root::text, reason));
  PERFORM @mirror@.unpublish(root, true);
  PERFORM @mirror@.emit(json_build_object('kind', 'described', 'oid', root::bigint, 'defaults', '{}'::json, 'empty_leaves', '[]'::json));
  PERFORM @mirror@.end_own_ddl(mark);
END $$;

-- Takes the lock under which preparing a table gives up a spare REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @mirror@.give_back_identity (root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @mirror@.obstacle(root) IS NULL THEN
    PERFORM @mirror@.hold(root);
    PERFORM @mirror@.run_with(root, 'UPDATE', format('LOCK TABLE ONLY %s IN ACCESS EXCLUSIVE MODE', root::regclass));
    PERFORM @mirror@.prepare_table(root, true);
  END IF;
END $$;

-- Autovacuum gives way only to a lock that has waited for deadlock_timeout. Waiting for this one holds up no writer.
CREATE OR REPLACE FUNCTION @mirror@.displace_vacuum (root oid) RETURNS void LANGUAGE plpgsql
SET
  lock_timeout = '2s' AS $$
BEGIN
  IF @mirror@.obstacle(root) IS NULL AND NOT @mirror@.is_materialized(root) THEN
    PERFORM @mirror@.hold(root);
    PERFORM @mirror@.run_with(root, 'UPDATE', format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', root::regclass));
  END IF;
END $$;
