-- Puts descriptions in the log.
-- Whether another transaction has created or altered a table since this one took its snapshot.
CREATE OR REPLACE FUNCTION @mirror@.changed_since_snapshot (root oid) RETURNS boolean LANGUAGE sql AS $$
  -- A partition that is newer than the snapshot shows only among the locks. If it is not there, capture will miss it in the description.
  WITH parts(id) AS (SELECT unnest(@mirror@.parts(root)) UNION SELECT relation FROM pg_locks WHERE CASE
    WHEN locktype = 'relation' AND pid = pg_backend_pid() THEN pg_partition_root(relation) = root END),
  -- Not joins: this transaction may see a row twice, and a join on a unique key stops at the first.
  classes AS (SELECT xmax, relnamespace FROM pg_class WHERE oid = ANY (ARRAY(SELECT id FROM parts))),
  replacers(id) AS (
    SELECT xmax FROM classes UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = root
    -- A partition that has been detached or dropped is no longer among the parts.
    UNION ALL SELECT xmax FROM pg_inherits WHERE inhparent = ANY (ARRAY(SELECT id FROM parts))
    UNION ALL SELECT xmax FROM pg_index WHERE indrelid = root AND indisprimary
    UNION ALL SELECT xmax FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM classes)))
  SELECT EXISTS (SELECT FROM parts WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attname = 'ctid'))
    -- Rows carry only the low half of a transaction's id.
    OR EXISTS (SELECT FROM replacers, CAST(pg_current_xact_id()::text AS bigint) own WHERE CASE WHEN id <> '0'
      THEN pg_xact_status((own + (id::text::bigint - own)::bit(32)::int)::text::xid8) = 'committed' END)
$$;

-- Lets capture tell which changes a description could not see. It must be called in the statement that describes.
CREATE OR REPLACE FUNCTION @mirror@.origin (target oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT json_build_object('writer', pg_current_xact_id()::text::bigint, 'schema', relnamespace::bigint,
    'unborn', pg_snapshot_xmax(seen)::text::bigint, 'open', ARRAY(SELECT pg_snapshot_xip(seen)::text::bigint),
    'exclusive', CASE WHEN relkind <> 'v' THEN false ELSE EXISTS (SELECT FROM pg_locks
      WHERE locktype = 'relation' AND relation = target AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') END)
  FROM pg_class, pg_current_snapshot() seen WHERE oid = target LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.emit_change (object oid, change jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @mirror@.emit(json_build_object('kind', 'renamed', 'spellings', '{}'::json, 'changes',
    ARRAY[change || jsonb_build_object('object', object::bigint, 'writer', pg_current_xact_id()::text::bigint)]))
  WHERE @mirror@.is_convertible(change::text);
END $$;

-- Tells of a schema's name, or an enum's name or labels. Changing them locks no table, so others may be describing one meanwhile.
CREATE OR REPLACE FUNCTION @mirror@.announce_shared () RETURNS void LANGUAGE plpgsql
SET
  extra_float_digits = 3
SET
  quote_all_identifiers = off AS $$
DECLARE
  own xid[] := @mirror@.own_transactions();
  dated boolean := @mirror@.has_old_snapshot();
BEGIN
  IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  PERFORM @mirror@.emit_change(objid, jsonb_build_object('kind', 'schema', 'name', nspname, 'quoted', quote_ident(nspname)))
  FROM pg_event_trigger_ddl_commands() JOIN pg_namespace ON classid = 'pg_namespace'::regclass AND oid = objid AND xmin = ANY (own);
  PERFORM @mirror@.emit_change(typarray, jsonb_build_object('kind', 'enum_name', 'type', oid::bigint, 'schema', typnamespace::bigint,
    'namespace', typnamespace::regnamespace::text, 'name', CASE WHEN xmin = ANY (own) THEN quote_ident(typname) END))
  FROM pg_event_trigger_ddl_commands(), LATERAL (
    SELECT *, xmin FROM pg_type WHERE classid = 'pg_type'::regclass AND oid = objid AND xmin = ANY (own)
    UNION ALL SELECT *, xmin FROM pg_type WHERE classid = 'pg_namespace'::regclass AND oid = ANY (@mirror@.types_in(objid))) t
  WHERE typtype = 'e';
  PERFORM @mirror@.emit_change(objid, jsonb_build_object('kind', 'labels',
    'labels', json_object_agg(id, label), 'list', string_agg(quote_literal(label), ',' ORDER BY place),
    'places', json_object_agg(id, place::float8),
    'dated', CASE WHEN dated THEN array_remove(array_agg(CASE WHEN NOT is_own THEN id::bigint END), NULL) END))
  FROM pg_event_trigger_ddl_commands(), @mirror@.labels(ARRAY[objid]), LATERAL (SELECT writer = ANY (own)) mine(is_own)
  WHERE classid = 'pg_type'::regclass AND command_tag = 'ALTER TYPE'
  GROUP BY objid HAVING bool_or(is_own);
END $$;

-- Prepares a table, and returns the notice of its shape. Null if the snapshot is too old to show that.
CREATE OR REPLACE FUNCTION @mirror@.prepared_notice (root oid) RETURNS json LANGUAGE plpgsql
SET
  DateStyle = 'ISO'
SET
  IntervalStyle = 'postgres'
SET
  TimeZone = 'UTC'
SET
  extra_float_digits = 3
SET
  quote_all_identifiers = off
SET
  bytea_output = 'hex' AS $$
DECLARE
  leaves oid[];
  shape json;
  origin json;
  notice json;
BEGIN
  IF @mirror@.obstacle(root) IS NULL THEN
    -- So that a description cannot commit after DDL that locks the table exclusively. Capture sees to any other.
    PERFORM @mirror@.hold(root);
  END IF;
  IF @mirror@.has_old_snapshot() THEN
    IF @mirror@.changed_since_snapshot(root) THEN RETURN NULL; END IF;
  END IF;
  PERFORM @mirror@.prepare_table(root, false);
  SELECT @mirror@.describe(root), @mirror@.origin(root) INTO shape, origin;
  leaves := ARRAY(SELECT json_array_elements_text(shape -> 'leaves')::oid);
  notice := json_build_object('kind', 'described', 'oid', root::bigint, 'table', shape, 'origin', origin,
    'defaults', (SELECT coalesce(json_object_agg(attname, array_to_string(attmissingval, '')), '{}')
      FROM pg_attribute WHERE attrelid = leaves[1] AND atthasmissing AND NOT attisdropped),
    'files', @mirror@.files(leaves),
    'locked', CASE WHEN leaves <> ARRAY[root] THEN ARRAY(SELECT DISTINCT relation::bigint FROM pg_locks
      WHERE locktype = 'relation' AND pid = pg_backend_pid() AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')) END,
    -- Only under an exclusive lock is a table sure to be still empty at the commit.
    'empty_leaves', ARRAY(SELECT relation::bigint FROM pg_locks WHERE locktype = 'relation' AND pid = pg_backend_pid()
      AND CASE WHEN mode = 'AccessExclusiveLock' AND relation = ANY (leaves)
        THEN pg_relation_size(relation) = 0 AND @mirror@.is_published(relation) END));
  -- Only where it holds, since a standby of 0.5.0 refuses this field.
  IF shape IS NULL AND starts_with(@mirror@.obstacle(root), 'unlogged') THEN
    RETURN (notice::jsonb || '{"unlogged": true}')::json;
  END IF;
  RETURN notice;
END $$;

-- For a table that could not be prepared: its updates would fail if this transaction has left it published without an identity.
-- Only DDL under an exclusive lock can do that. The functions here read the newest catalog.
CREATE OR REPLACE FUNCTION @mirror@.keep_updatable (root oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  leaf oid;
  listed oid[];
BEGIN
  FOR leaf IN SELECT relation FROM pg_locks WHERE CASE WHEN locktype = 'relation' AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'
    THEN coalesce(pg_partition_root(relation), relation) = root AND pg_relation_filenode(relation) IS NOT NULL END
  LOOP
    listed := ARRAY(SELECT id FROM (SELECT leaf UNION SELECT relid::oid FROM pg_partition_ancestors(leaf)) line(id) WHERE @mirror@.is_listed_now(id));
    CONTINUE WHEN listed = '{}';
    CONTINUE WHEN pg_get_replica_identity_index(leaf) IS NOT NULL
      OR (EXISTS (SELECT FROM pg_class WHERE oid = leaf AND relreplident = 'f' AND xmax = '0') AND NOT @mirror@.has_virtual_column(root));
    PERFORM @mirror@.take_out(id) FROM unnest(listed) id;
  END LOOP;
END $$;

-- By name, the zone by which a statement casts each column that it gives a type of timestamp. Only its text tells: every
-- such clause for that name must be a plain cast, which goes by the session's zone, or have the same AT TIME ZONE.
CREATE OR REPLACE FUNCTION @mirror@.cast_zones (root oid, statement text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  stamp text := E'(?:pg_catalog\\.)?timestamp(?:tz)?(?:\\s*\\(\\d\\))?(?:\\s*with(?:out)?\\s+time\\s+zone)?';
  -- In a function's context, the statement is followed by a quote and a new line.
  ending text := E'(?:\\s|/\\*[^*/]*\\*/|--[^\\n\\r]*(?:[\\n\\r]|$))*(?:[,;]|"\\n|$)';
  -- At least all that may stand between two words, so that no clause is overlooked.
  gap text := E'\\s*(?:(?:/\\*|--).*)?';
BEGIN
  IF statement !~* E'type\\s+(pg_catalog\\.)?timestamp' OR statement ~* E'\\mSQL function "|U&"' THEN RETURN NULL; END IF;
  RETURN (SELECT jsonb_object_agg(attname, coalesce(named_zone, current_setting('TimeZone')))
    FROM pg_attribute a, regexp_replace(replace(attname, '"', '""'), E'[][\\\\^$.|?*+(){}]', E'\\\\\\&', 'g') letters,
      format('(?:"%s"|%1$s)', letters) spelling,
      -- PostgreSQL cuts a name that is too long.
      format('%s(?:column%1$s)?"?%s%s"?%1$s(?:set%1$s' || 'data%1$s)?type', gap, letters, CASE WHEN octet_length(attname) >= 60 THEN '.*' END) any_clause,
      format(E'\\s+(?:column\\s+)?%s\\s+(?:set\\s+data\\s+)?type\\s+%s', spelling, stamp) clause,
      format(E'%s\\s+at\\s+time\\s+zone\\s+', spelling) at_zone,
      CAST((regexp_match(statement, format(E'\\malter%s\\s+using\\s*\\(?\\s*%s%L', clause, at_zone, '(utc|gmt|[a-z_]+/[a-z_/-]+)'), 'i'))[1] AS text) named_zone,
      coalesce(at_zone || quote_literal(named_zone), format(E'(?:%s(?:\\s*::\\s*%s)?|cast\\s*\\(\\s*%1$s\\s+as\\s+%2$s\\s*\\))', spelling, stamp)) value,
      format(E'%s(?:\\s+using\\s*(?:%s|\\(\\s*%2$s\\s*\\)))%s%s', clause, value, CASE WHEN named_zone IS NULL THEN '?' END, ending) known_clause
    WHERE attrelid = root AND attnum > 0 AND atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype)
      AND statement ~* (E'\\malter' || clause) AND statement !~* format(E'\\malter\\M(?!%s)%s', known_clause, any_clause)
      -- These patterns ignore case.
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attnum <> a.attnum AND lower(attname) = lower(a.attname)));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.announce (root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM @mirror@.announce_cast(root, NULL);
END $$;

-- Writes a table's shape to the log, where it takes its place among the rows of this transaction.
CREATE OR REPLACE FUNCTION @mirror@.announce_cast (root oid, zones jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE notice json;
BEGIN
  IF NOT @mirror@.has_old_snapshot() THEN
    notice := @mirror@.prepared_notice(root);
  ELSE
    PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', root::bigint));
    BEGIN
      notice := @mirror@.prepared_notice(root);
    EXCEPTION WHEN lock_not_available OR transaction_rollback THEN
      RAISE;
    -- It went by a stale row, such as that of a trigger which has another name now. Capture prepares the table and copies it.
    WHEN OTHERS THEN
      notice := NULL;
    END;
    IF notice IS NULL THEN PERFORM @mirror@.keep_updatable(root); END IF;
  END IF;
  IF zones IS NOT NULL THEN notice := notice::jsonb || jsonb_build_object('zones', zones); END IF;
  PERFORM @mirror@.emit(coalesce(notice, json_build_object('kind', 'rewritten', 'oid', root::bigint)));
END $$;

-- Tells of a command that may have changed how stored values print: an enum's label or a composite's fields.
CREATE OR REPLACE FUNCTION @mirror@.announce_renames (event text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE spellings json;
BEGIN
  IF event = 'sql_drop' THEN
    spellings := (SELECT json_object_agg(oid, @mirror@.spellings(ARRAY[reltype]) ->> oid::text) FROM pg_class
      WHERE oid = ANY (ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'composite type column')));
  ELSIF statement ~* 'rename|schema|attribute|SQL function' THEN
    spellings := (SELECT json_object_agg(id, spelling) FROM pg_event_trigger_ddl_commands(), LATERAL (
      SELECT oid, enumlabel::text FROM pg_enum WHERE classid = 'pg_type'::regclass AND enumtypid = objid AND xmin = ANY (ARRAY(SELECT unnest(@mirror@.own_transactions())))
      UNION ALL SELECT oid, @mirror@.spellings(ARRAY[reltype]) ->> oid::text FROM pg_class
      WHERE classid = 'pg_class'::regclass AND oid = objid AND relkind = 'c') changed(id, spelling) WHERE spelling IS NOT NULL);
  END IF;
  IF spellings IS NOT NULL AND @mirror@.message_prefix() IS NOT NULL THEN
    PERFORM @mirror@.emit(json_build_object('kind', 'renamed', 'spellings', spellings));
  END IF;
END $$;

-- The tables among these, the tables that inherit from them and those that they are partitions of.
CREATE OR REPLACE FUNCTION @mirror@.affected_by (relations oid[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY
  WITH RECURSIVE affected(oid) AS (
    SELECT unnest(relations)
    UNION SELECT i.inhrelid FROM affected JOIN pg_inherits i ON i.inhparent = affected.oid
      JOIN pg_class parent ON parent.oid = i.inhparent AND parent.relkind = 'r')
  SELECT oid FROM (SELECT DISTINCT unnest(ARRAY[oid, coalesce(pg_partition_root(oid), oid)]) AS oid FROM affected
  -- It may be newer than this transaction's snapshot.
  WHERE @mirror@.still_exists(oid)
    AND (SELECT bool_or(relkind IN ('r', 'p', 'm', 'f') AND relpersistence <> 't') FROM pg_class c WHERE c.oid = affected.oid) IS NOT FALSE) tables
  -- The command's own table comes first, so that the mirror still knows where a partition's rows are as it comes or goes.
  ORDER BY oid <> coalesce(pg_partition_root(relations[1]), relations[1]);
END $$;

-- Announces a table unless that would wait for another transaction. Capture then does it after this one's commit.
CREATE OR REPLACE FUNCTION @mirror@.announce_unless_locked (root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @mirror@.obstacle(root) IS NULL THEN
    IF @mirror@.is_materialized(root) THEN
      PERFORM @mirror@.hold_at_once(root);
    ELSE
      EXECUTE format('LOCK TABLE %s IN ACCESS SHARE MODE NOWAIT', root::regclass);
    END IF;
    PERFORM @mirror@.announce(root);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  PERFORM @mirror@.emit_change(root, jsonb_build_object('kind', 'restriction', 'restriction', restriction))
  FROM @mirror@.restriction(root) restriction WHERE restriction IS NOT NULL;
  PERFORM @mirror@.emit(json_build_object('kind', 'doubted', 'oid', root::bigint));
END $$;

-- The database's own operators and casts that may take over from built-in ones.
-- Those of citext are known to the mirror, those of intarray answer as the built-in ones do,
-- and an extension's cast to text gives what the type prints.
CREATE OR REPLACE FUNCTION @mirror@.routines () RETURNS TABLE (routine name, overloads text) LANGUAGE sql STABLE AS $$
  WITH own(catalog, id, name, schema, types, required, repeats) AS MATERIALIZED (
    SELECT tableoid, oid, oprname, oprnamespace, array_remove(ARRAY[oprleft, oprright], 0::oid), 1 + (oprleft <> 0)::int,
      EXISTS (SELECT FROM pg_operator WHERE (oprname, oprleft, oprright) = (o.oprname, o.oprleft, o.oprright) AND oid < 16384)
    FROM pg_operator o WHERE oid >= 16384 AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384)
    UNION ALL SELECT tableoid, oid, 'cast', 'pg_catalog'::regnamespace, ARRAY[castsource, casttarget], 2, false
    FROM pg_cast WHERE oid >= 16384 AND castmethod = 'f'
      AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (castsource, casttarget) AND typtype = 'd'))
  SELECT name, json_agg(json_build_object('schema', nspname, 'required', required, 'variadic', false,
    'repeats_built_in', repeats, 'parameters', ARRAY(
      WITH RECURSIVE under(place, type, is_array) AS (
        SELECT place, type, false
        FROM unnest(types) WITH ORDINALITY given(type, place)
        UNION ALL SELECT place, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, is_array OR typtype <> 'd'
        FROM under JOIN pg_type ON oid = type WHERE typtype = 'd' OR (typcategory = 'A' AND typelem <> 0))
      SELECT json_build_object('schema', s.nspname, 'name', typname, 'array', is_array)
      FROM under JOIN pg_type t ON t.oid = type JOIN pg_namespace s ON s.oid = typnamespace
      WHERE NOT (typtype = 'd' OR (typcategory = 'A' AND typelem <> 0)) ORDER BY place)) ORDER BY catalog, id)::text
  FROM own JOIN pg_namespace n ON n.oid = schema
  WHERE nspname !~ '^(pg_temp|tidewater_[0-9a-f]{12}$)' AND NOT EXISTS (
    SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE (classid, objid, deptype) = (catalog, id, 'e')
      AND (extname IN ('citext', 'intarray') OR (name = 'cast' AND types[2] = 'text'::regtype)))
  GROUP BY name
$$;

-- Tells of them all, if the command that is ending may have added one or changed a name in one. Capture sees to drops.
CREATE OR REPLACE FUNCTION @mirror@.announce_routines (statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() c WHERE NOT in_extension AND schema_name IS DISTINCT FROM 'pg_temp' AND CASE
      WHEN classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_extension'::regclass) THEN true
      WHEN NOT starts_with(command_tag, 'ALTER') OR objsubid <> 0 THEN false
      WHEN classid IN ('pg_namespace'::regclass, 'pg_type'::regclass) OR EXISTS (
        SELECT FROM pg_class r JOIN pg_type t ON t.oid = reltype JOIN pg_depend ON refobjid = ANY (ARRAY[t.oid, typarray])
        WHERE c.classid = 'pg_class'::regclass AND r.oid = c.objid AND refclassid = 'pg_type'::regclass AND deptype = 'n')
        THEN statement ~* 'rename|schema|SQL function' END)
  THEN
    IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
    PERFORM @mirror@.emit(json_build_object('kind', 'routines', 'writer', pg_current_xact_id()::text::bigint,
      'by_name', json_object_agg(routine, overloads::json)))
    FROM @mirror@.routines() WHERE @mirror@.is_convertible(overloads) HAVING count(*) > 0;
  END IF;
END $$;
