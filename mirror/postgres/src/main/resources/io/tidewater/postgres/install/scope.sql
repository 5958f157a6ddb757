-- Which tables and columns are mirrored. These run in users' DDL, and PL/pgSQL keeps its plans where SQL would not.
-- DDL acts on the newest catalog, but queries read it as of the transaction's snapshot. With an old one they miss what
-- others have done since, and see a row twice once this transaction has changed it too. So no subquery may count on one row.
CREATE OR REPLACE FUNCTION @mirror@.has_old_snapshot () RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
$$;

-- Whether a relation exists in the newest catalog, whatever the snapshot shows.
CREATE OR REPLACE FUNCTION @mirror@.still_exists (relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_table_is_visible(relation) IS NOT NULL
$$;

-- The tables that hold a table's rows: its partitions, or itself. One that is being detached is its own root.
CREATE OR REPLACE FUNCTION @mirror@.leaves (root oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE ROWS 10 AS $$
BEGIN
  RETURN QUERY SELECT oid FROM pg_class WHERE oid = root AND relkind IN ('r', 'm');
  IF NOT FOUND AND pg_partition_root(root) = root THEN
    RETURN QUERY WITH RECURSIVE tree(oid, relkind) AS (
      SELECT root, 'p'::"char"
      UNION SELECT inhrelid, (SELECT c.relkind FROM pg_class c WHERE c.oid = inhrelid LIMIT 1)
      FROM tree JOIN pg_inherits ON inhparent = tree.oid WHERE relkind = 'p' AND NOT inhdetachpending)
    SELECT oid FROM tree WHERE relkind <> 'p';
  END IF;
END $$;

-- A table and then all its partitions, at every level. pg_partition_tree would lock them.
CREATE OR REPLACE FUNCTION @mirror@.parts (root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_partition_root(root) IS NULL THEN RETURN ARRAY[root]; END IF;
  RETURN ARRAY(WITH RECURSIVE tree(oid) AS (
    SELECT root UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid WHERE NOT inhdetachpending) TABLE tree);
END $$;

-- The relations of a schema, apart from indexes. pg_class has no index that leads with the schema.
CREATE OR REPLACE FUNCTION @mirror@.relations_in (schema oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT id FROM (
  SELECT CASE classid WHEN 'pg_class'::regclass THEN objid WHEN 'pg_type'::regclass THEN (SELECT nullif(max(typrelid), 0) FROM pg_type WHERE oid = objid) END
  FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = schema OFFSET 0) found(id) WHERE id IS NOT NULL);
END $$;

-- The same for its types, apart from arrays and the rows of tables.
CREATE OR REPLACE FUNCTION @mirror@.types_in (schema oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = schema AND classid::bigint = 'pg_type'::regclass::bigint);
END $$;

-- At least all the relations that a statement names, for a command of which PostgreSQL lists none. Its search path must follow
-- its text. Null if that text may be out of sight, or is so long that reading the catalog costs less.
CREATE OR REPLACE FUNCTION @mirror@.relations_named_in (statement text, command text) RETURNS oid[] LANGUAGE plpgsql STABLE
SET
  search_path = pg_catalog,
  pg_temp
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  jit = off AS $$
DECLARE
  names name[];
  schemas oid[];
BEGIN
  IF octet_length(statement) > 20000 OR statement ~* 'SQL function|extension|U&"|""' OR statement !~* command THEN RETURN NULL; END IF;
  -- A quote in a comment or string must not mislead, so what lies between any two quotes counts too.
  -- In a search path, a name without quotes ends only at a comma or a space.
  names := ARRAY(SELECT unnest(ARRAY[word, lower(word COLLATE "C"), lower(word COLLATE "default") COLLATE "C"]::name[])
    FROM unnest(ARRAY['(?:(?![A-Za-z0-9_$])[[:ascii:]])+', '[,[:space:]]+']) gap, regexp_split_to_table(statement, gap) word
    UNION SELECT string_to_table(statement, '"')::name);
  schemas := ARRAY(SELECT oid FROM pg_namespace WHERE nspname = ANY (names));
  -- A function may run as any role.
  IF statement ~ '[$]user' THEN
    schemas := schemas || ARRAY(SELECT id FROM pg_roles, to_regnamespace(quote_ident(rolname)) id WHERE id IS NOT NULL)::oid[];
  END IF;
  RETURN ARRAY(SELECT oid FROM unnest(ARRAY(SELECT name FROM unnest(names) name WHERE EXISTS (SELECT FROM pg_class WHERE relname = name OFFSET 0))) name,
      unnest(schemas) schema, LATERAL (SELECT oid FROM pg_class WHERE relname = name AND relnamespace = schema OFFSET 0) found
    UNION SELECT unnest(@mirror@.relations_in(schema)) FROM unnest(schemas) schema WHERE 'tables' = ANY (names));
END $$;

-- The columns that logical decoding sends.
CREATE OR REPLACE FUNCTION @mirror@.sent_columns (root oid) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
    AND (attgenerated = '' OR (attgenerated = 's' AND current_setting('server_version_num')::int >= 180000))
$$;

CREATE OR REPLACE FUNCTION @mirror@.allowed_columns (root oid) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT * FROM @mirror@.sent_columns(root)
  WHERE attnum NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(root) WHERE NOT allowed)
$$;

-- Whether a type is or holds a regclass, an aclitem or the like. Such a value prints as a name that can change while its row does not.
CREATE OR REPLACE FUNCTION @mirror@.names_objects (declared oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF declared < 10000 THEN RETURN format_type(declared, NULL) ~ '^(reg|aclitem)'; END IF;
  RETURN EXISTS (SELECT FROM pg_type t, LATERAL (
      SELECT t.typelem UNION ALL SELECT t.typbasetype
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part)
    WHERE t.oid = declared AND CASE WHEN part <> 0 THEN @mirror@.names_objects(part) END);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.mirrored_columns (root oid) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT * FROM @mirror@.allowed_columns(root) WHERE NOT @mirror@.names_objects(atttypid)
$$;

-- Empty unless the table's own primary key is one to rely on: a deferrable one may hold a value twice for a while, and so may
-- one that some partition still lacks. So may one of text, once converted, if the encoding has two codes for a character.
CREATE OR REPLACE FUNCTION @mirror@.declared_key (root oid) RETURNS smallint[] LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT coalesce((
    SELECT conkey FROM pg_constraint JOIN pg_index ON indexrelid = conindid
    WHERE conrelid = root AND contype = 'p' AND NOT condeferrable AND indisvalid
      AND conkey <@ ARRAY(SELECT attnum FROM @mirror@.mirrored_columns(root) WHERE getdatabaseencoding() NOT IN ('EUC_JP', 'EUC_JIS_2004', 'EUC_TW')
        OR attcollation = 0 AND (attlen > 0 OR atttypid IN ('numeric'::regtype, 'bytea'::regtype))) LIMIT 1), '{}'));
END $$;

-- The key that the mirror goes by. A partition's part of it may be deferrable though the table's is not.
-- This reads all partitions' constraints, so a loop over partitions asks for it once.
CREATE OR REPLACE FUNCTION @mirror@.key (root oid) RETURNS smallint[] LANGUAGE plpgsql STABLE AS $$
DECLARE declared smallint[] := @mirror@.declared_key(root);
BEGIN
  IF declared = '{}' OR pg_partition_root(root) IS NULL THEN RETURN declared; END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM pg_constraint own WHERE conrelid = ANY (@mirror@.parts(root)) AND CASE WHEN condeferrable AND contype IN ('p', 'u')
    THEN EXISTS (SELECT FROM pg_constraint WHERE oid = own.conparentid AND contype = 'p') END)
  THEN '{}' ELSE declared END;
END $$;

-- PostgreSQL refuses to update a published table that has one of these under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @mirror@.has_virtual_column (root oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated = 'v' AND NOT attisdropped));
END $$;

-- Whether the role that installed the mirror may alter and publish a table.
CREATE OR REPLACE FUNCTION @mirror@.owns (relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT pg_has_role(n.nspowner, c.relowner, 'USAGE') AND has_schema_privilege(n.nspowner, c.relnamespace, 'USAGE')
  FROM pg_class c, pg_namespace n WHERE c.oid = relation AND n.nspname = '@mirror@' LIMIT 1);
END $$;

-- The statements that would let that role mirror a table or partition.
CREATE OR REPLACE FUNCTION @mirror@.missing_grants (relation oid) RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT fix FROM pg_class c, pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner, LATERAL (VALUES
    (pg_has_role(r.oid, c.relowner, 'USAGE'), format('GRANT %s TO %I', c.relowner::regrole, r.rolname)),
    (has_schema_privilege(r.oid, c.relnamespace, 'USAGE'),
      format('GRANT USAGE ON SCHEMA %s TO %I', c.relnamespace::regnamespace, r.rolname)),
    (has_table_privilege(r.oid, c.oid, 'SELECT') OR NOT pg_has_role(r.oid, c.relowner, 'USAGE'),
      format('GRANT SELECT ON %s TO %I', c.oid::regclass, r.rolname)),
    (r.rolbypassrls OR NOT (c.relrowsecurity AND c.relforcerowsecurity), format('ALTER ROLE %I BYPASSRLS', r.rolname))
  ) needs(met, fix) WHERE c.oid = relation AND n.nspname = '@mirror@' AND NOT r.rolsuper AND NOT met
$$;

-- The tables that Citus or TimescaleDB answer queries of from elsewhere. Only an extension's own table is believed.
CREATE OR REPLACE FUNCTION @mirror@.taken_over () RETURNS TABLE (relation oid, extension name, writer xid) LANGUAGE plpgsql STABLE ROWS 1 AS $$
DECLARE list regclass;
BEGIN
  FOR extension, list IN SELECT extname, c.oid FROM pg_extension e
    JOIN pg_class c ON relkind = 'r' AND relname = CASE extname WHEN 'citus' THEN 'pg_dist_partition' ELSE 'hypertable' END::name
    JOIN pg_depend ON (classid, objid, refobjid, deptype) = ('pg_class'::regclass, c.oid, e.oid, 'e')
    WHERE extname IN ('citus', 'timescaledb')
  LOOP
    RETURN QUERY EXECUTE format(CASE extension WHEN 'citus' THEN 'SELECT logicalrelid::oid, $1, xmin FROM %s' ELSE $query$
      SELECT unnest(c.oid || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid)), $1, h.xmin
      FROM %s h JOIN pg_namespace n ON nspname = schema_name JOIN pg_class c ON (relnamespace, relname) = (n.oid, table_name) $query$ END, list)
    USING extension;
  END LOOP;
END $$;

-- The tables and partitions that are not ordinary: the log may lack their rows, or a query finds them outside their own
-- files. The writer is the transaction that made one so, or a later one. The look before each commit reads this too.
CREATE OR REPLACE FUNCTION @mirror@.irregular_tables () RETURNS TABLE (relation oid, reason text, writer xid) LANGUAGE sql STABLE AS $$
  SELECT oid, 'unlogged or foreign, so its changes are not in the log', xmin FROM pg_class
  WHERE oid >= 16384 AND (relkind = 'f' OR relkind = 'r' AND relpersistence = 'u')
  UNION ALL SELECT c.oid, format('stored by the access method %I, whose changes may not be in the log', amname), c.xmin
  FROM pg_class c JOIN pg_am am ON am.oid = relam WHERE relkind IN ('r', 'm') AND amhandler <> 'heap_tableam_handler'::regproc
  UNION ALL SELECT inhparent, 'inherited from, so a query of it would miss the rows of its children', i.xmin
  FROM pg_class parent JOIN pg_inherits i ON inhparent = parent.oid JOIN pg_class child ON child.oid = inhrelid
  WHERE parent.relkind = 'r' AND parent.relhassubclass AND child.relpersistence <> 't'
  UNION ALL SELECT objid, 'internal', xmin FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e' AND refclassid = 'pg_extension'::regclass
  UNION ALL SELECT relation, format('managed by the extension %s, which keeps its rows elsewhere', extension), writer FROM @mirror@.taken_over()
$$;

-- Why a table is not mirrored, or null if it is.
CREATE OR REPLACE FUNCTION @mirror@.obstacle (root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  name text;
  parts oid[];
  irregularity text;
  clash text;
BEGIN
  SELECT nspname || '.' || relname INTO name
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = root AND relkind IN ('r', 'p', 'm') AND NOT relispartition AND relpersistence <> 't'
    AND nspname !~ '^(pg_|information_schema$|tidewater_[0-9a-f]{12}$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = root AND deptype = 'e');
  IF NOT FOUND THEN
    RETURN 'internal';
  ELSIF name !~ (@mirror@.settings() ->> 'include_tables') OR name ~ (@mirror@.settings() ->> 'exclude_tables') THEN
    RETURN 'excluded';
  ELSIF @mirror@.is_withheld(root, name) THEN
    RETURN 'withheld, since it may hold excluded values. To mirror it, add it to source.allow_tables';
  END IF;
  IF @mirror@.refusals() -> root::text IS NOT NULL THEN RETURN 'refused, since preparing it failed'; END IF;
  parts := @mirror@.parts(root);
  irregularity := (SELECT max(reason) FROM @mirror@.irregular_tables() WHERE relation = ANY (parts) AND reason <> 'internal');
  IF irregularity IS NOT NULL THEN RETURN irregularity; END IF;
  clash := @mirror@.identity_clash(root);
  IF clash IS NOT NULL THEN
    RETURN format('in need of REPLICA IDENTITY FULL, under which %s. Give it a primary key, or exclude it', clash);
  ELSIF @mirror@.has_virtual_column(root) AND @mirror@.key(root) = '{}' THEN
    RETURN 'in need of a primary key, since it has a virtual generated column. Give it one, or exclude it';
  ELSIF @mirror@.has_virtual_column(root) AND @mirror@.chose_full_identity(root) THEN
    RETURN 'in need of a replica identity other than FULL, under which its virtual generated column would make its updates fail. '
      || 'Set REPLICA IDENTITY DEFAULT on it and any partitions, or exclude it';
  ELSIF EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = '@mirror@' AND rolsuper) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT 'out of reach without ' || string_agg(DISTINCT fix, '; ')
    FROM unnest(parts) part, @mirror@.missing_grants(part) fix);
END $$;
