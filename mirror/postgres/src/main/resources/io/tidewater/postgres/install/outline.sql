-- What shows DDL that fired no event trigger. None of it locks a table.
-- The objects that a regclass or the like may name, without PostgreSQL's and Tidewater's own and temporary ones.
CREATE OR REPLACE FUNCTION @mirror@.named_objects () RETURNS TABLE (catalog oid, id oid, writer xid, version integer) LANGUAGE sql STABLE AS $$
  SELECT o.catalog, o.id, o.writer, hashtext(concat(o.id, ' ', o.schema, ' ', o.name)) FROM (
    SELECT tableoid, oid, xmin, relnamespace, relname FROM pg_class WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, typnamespace, typname FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, pronamespace, proname FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, oprnamespace, oprname FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, collnamespace, collname FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, cfgnamespace, cfgname FROM pg_ts_config WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, dictnamespace, dictname FROM pg_ts_dict WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, xmin, oid, nspname FROM pg_namespace) o(catalog, id, writer, schema, name)
  WHERE o.schema NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_toast|pg_temp_|tidewater_[0-9a-f]{12}$)')
$$;

-- By catalog, a number for the names of all its objects, and one for those up to an oid, which a new object leaves as it is.
-- A newer object may have been renamed already if DDL without a receipt has written it since it got its dependencies.
CREATE OR REPLACE FUNCTION @mirror@.names (known_through bigint) RETURNS TABLE (catalog bigint, whole bigint, known bigint, newest bigint, altered boolean) LANGUAGE sql STABLE AS $$
  SELECT o.catalog::bigint, sum(version), coalesce(sum(version) FILTER (WHERE id <= known_through::oid), 0), max(id)::bigint,
    bool_or(CASE WHEN id > known_through::oid AND known_through > 0
      THEN (SELECT bool_and(NOT xmin = o.writer) FROM pg_depend WHERE classid = o.catalog AND objid = id) IS TRUE
        AND o.writer NOT IN (SELECT unnest(ARRAY[xid(r.writer), subtransaction]) FROM @mirror@.receipts r WHERE relation IS NOT NULL)
      ELSE false END)
  FROM @mirror@.named_objects() o GROUP BY o.catalog
$$;

-- Whether a value of a regclass or the like can still be read. Null if it is in a schema that this role may not use.
CREATE OR REPLACE FUNCTION @mirror@.name_exists (type regtype, value text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  EXECUTE format('SELECT %L::%s', value, type);
  RETURN true;
EXCEPTION WHEN undefined_table OR undefined_object OR undefined_function OR invalid_schema_name THEN
  RETURN false;
WHEN insufficient_privilege THEN
  RETURN nullif(value ~ '^"?(pg_|tidewater_[0-9a-f]{12})', false);
-- It is overloaded.
WHEN OTHERS THEN
  RETURN true;
END $$;

-- The objects and schemas that may have got their names since some change in the unread log, and by which transaction.
-- Every such change sees what is older than the slot's catalog_xmin. A relation's type is renamed with it, and seldom written otherwise.
CREATE OR REPLACE FUNCTION @mirror@.newly_named () RETURNS TABLE (catalog oid, id oid, writer xid) LANGUAGE sql STABLE AS $$
  SELECT o.catalog, o.id, coalesce(t.xmin, o.writer) FROM @mirror@.named_objects() o
    LEFT JOIN pg_class c ON c.tableoid = o.catalog AND c.oid = o.id LEFT JOIN pg_type t ON t.oid = c.reltype
  WHERE age(coalesce(t.xmin, o.writer))
    BETWEEN 0 AND coalesce((SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = '@mirror@'), 2147483647)
$$;

-- For each value of a regclass or the like, or of an array of one, by its place in the list: whether all that it names
-- exists, and the transactions that have newly given those names. It takes no lock.
CREATE OR REPLACE FUNCTION @mirror@.trace_names (type oid, written bytea[]) RETURNS TABLE (place bigint, exist boolean, writers bigint[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
  element regtype := coalesce((SELECT nullif(typelem, 0) FROM pg_type WHERE oid = type), type);
  -- An aclitem is no oid.
  printed text := coalesce((SELECT format('id::%s::text', element) FROM pg_cast WHERE castsource = 'oid'::regtype AND casttarget = element), 'NULL::text');
BEGIN RETURN QUERY EXECUTE format($query$
  WITH names AS (SELECT n, name FROM unnest($1) WITH ORDINALITY w(bytes, n), convert_from(bytes, 'UTF8') value
      LEFT JOIN LATERAL unnest(%2$s) name ON true),
    news AS MATERIALIZED (SELECT catalog, id, %3$s AS name, writer::text::bigint FROM @mirror@.newly_named()),
    givers AS (SELECT n, writer FROM names JOIN news USING (name)
      UNION SELECT n, writer FROM names JOIN news
        ON catalog = 'pg_namespace'::regclass AND strpos(names.name, id::regnamespace || '.') > 0)
  SELECT n, bool_and(coalesce(@mirror@.name_exists(%1$L, name), name IN (SELECT %3$s FROM @mirror@.named_objects()))),
    coalesce(by_value.writers, '{}')
  FROM names LEFT JOIN (SELECT n, array_agg(writer) AS writers FROM givers GROUP BY n) by_value USING (n) GROUP BY n, by_value.writers
  $query$, element, CASE WHEN element = type THEN 'ARRAY[value]' ELSE 'value::text[]' END, printed) USING written;
-- Capture takes a value without a row to name nothing.
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
END $$;

-- The values of a regclass or the like that name an object or a role now. None for an array or an aclitem.
CREATE OR REPLACE FUNCTION @mirror@.all_names (type oid) RETURNS SETOF bytea LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_cast WHERE castsource = 'oid'::regtype AND casttarget = type) THEN
    RETURN QUERY EXECUTE format($query$
      SELECT convert_to(id::%1$s::text, 'UTF8') FROM (SELECT id FROM @mirror@.named_objects() UNION SELECT oid FROM pg_roles) o
      WHERE id::%1$s::text <> id::text $query$, type::regtype);
  END IF;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
END $$;

-- What is in these values, if they are arrays.
CREATE OR REPLACE FUNCTION @mirror@.elements (type oid, written bytea[]) RETURNS TABLE (element bigint, value bytea) LANGUAGE plpgsql STABLE AS $$
BEGIN
  element := (SELECT typelem::bigint FROM pg_type WHERE oid = type);
  IF element <> 0 THEN
    RETURN QUERY SELECT element, convert_to(name, 'UTF8')
      FROM unnest(written) bytes, unnest(convert_from(bytes, 'UTF8')::text[]) name WHERE name IS NOT NULL;
  END IF;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
END $$;

-- Each view, with the transaction that wrote its query.
CREATE OR REPLACE FUNCTION @mirror@.view_outlines () RETURNS TABLE (id bigint, stamp bigint, schema name, name name, columns text[]) LANGUAGE sql STABLE AS $$
  SELECT c.oid::bigint, r.xmin::text::bigint, nspname, relname,
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_rewrite r ON ev_class = c.oid AND rulename = '_RETURN'
  WHERE c.oid >= 16384 AND relkind = 'v' AND relpersistence <> 't'
$$;

-- By table, a number that changes with its definition or its partitions'. Table 0 stands for all that values print by.
-- Table 1 stands for the indexes that were built over several transactions, where REINDEX fires no event trigger.
-- Table 2 stands for the names of objects, and 3 for the views.
CREATE OR REPLACE FUNCTION @mirror@.versions () RETURNS TABLE (root bigint, version bigint) LANGUAGE sql STABLE AS $$
  WITH tables AS MATERIALIZED (
    SELECT oid, xmin, relnamespace, CASE WHEN relkind = 'c' THEN 0 WHEN relispartition THEN coalesce(pg_partition_root(oid), oid) ELSE oid END AS root
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c') AND relpersistence <> 't')
  SELECT root::bigint, sum(hashtext(version))::bigint FROM (
    SELECT root, concat(t.oid, ' ', t.xmin, ' ', n.nspname) FROM tables t JOIN pg_namespace n ON n.oid = relnamespace
    UNION ALL SELECT root, a.xmin::text FROM tables t JOIN pg_attribute a ON attrelid = t.oid WHERE attnum > 0
    UNION ALL SELECT root, i.xmin::text FROM tables t JOIN pg_index i ON indrelid = t.oid WHERE indisprimary
    UNION ALL SELECT root, 'detaching' FROM tables t JOIN pg_inherits ON inhparent = t.oid WHERE inhdetachpending
    UNION ALL SELECT root, r.oid::text FROM tables t JOIN pg_publication_rel r ON prrelid = t.oid
      JOIN pg_publication p ON p.oid = prpubid AND pubname = '@mirror@'
    UNION ALL SELECT coalesce(pg_partition_root(relation), relation), reason FROM @mirror@.irregular_tables()
    UNION ALL SELECT 2, version::text FROM @mirror@.named_objects()
    UNION ALL SELECT 3, v::text FROM @mirror@.view_outlines() v
    UNION ALL SELECT 1, concat(indexrelid, ' ', i.xmin) FROM pg_index i JOIN pg_attribute a ON attrelid = indexrelid AND attnum = 1
      WHERE indexrelid >= 16384 AND NOT i.xmin = a.xmin AND current_setting('server_version_num')::int < 170000
    UNION ALL SELECT 0, xmin::text FROM pg_enum
    UNION ALL SELECT 0, oid || rolname FROM pg_roles) parts(root, version)
  GROUP BY root
$$;

-- The transaction that made a leaf's file, or a later one. A new file comes with new ones for large values and indexes,
-- whose rows other DDL seldom writes.
CREATE OR REPLACE FUNCTION @mirror@.maker (leaf oid) RETURNS xid LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT xmin FROM pg_class WHERE oid = coalesce((SELECT nullif(reltoastrelid, 0) FROM pg_class WHERE oid = leaf LIMIT 1),
  (SELECT indexrelid FROM pg_index WHERE indrelid = leaf AND indisprimary LIMIT 1), leaf) LIMIT 1);
END $$;

-- How many oids PostgreSQL gave out from one to the other. The numbers of files are among them.
CREATE OR REPLACE FUNCTION @mirror@.oids_between (earlier oid, later oid) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT (later::bigint - earlier::bigint) & 4294967295
$$;

-- Whether a leaf's file looks like the work of SET LOGGED or another ALTER TABLE. Null if the catalog leaves that open.
-- Only that makes a new table for large values, just after the file. Without one, VACUUM FULL and CLUSTER look the same.
-- All three make two types before the files of the indexes, which TRUNCATE does not.
CREATE OR REPLACE FUNCTION @mirror@.looks_rebuilt (leaf pg_class) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN leaf.reltoastrelid <> 0 THEN @mirror@.oids_between(leaf.relfilenode, leaf.reltoastrelid) < 1 << 20
    ELSE (SELECT bool_and(@mirror@.oids_between(leaf.relfilenode, relfilenode) BETWEEN 3 AND 2147483647)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = leaf.oid) AND NULL END
$$;

-- The part of a description that the rows depend on, and who has the name that the table had. Null if it is gone.
CREATE OR REPLACE FUNCTION @mirror@.outline (root oid, former_schema text, former_name text) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE spellings json := @mirror@.spellings(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND @mirror@.is_spelled(atttypid)));
  obstacle text := @mirror@.obstacle(root);
BEGIN RETURN (
  SELECT json_build_object(
    'last_column_number', relnatts, 'generation_stamp', @mirror@.generation_stamp(root), 'ties', @mirror@.ties(root),
    'key', coalesce((SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p' AND NOT condeferrable), '{}'),
    'files', @mirror@.files(ARRAY(SELECT @mirror@.leaves(root))),
    'makers', (SELECT coalesce(json_object_agg(leaf, @mirror@.maker(leaf)::text::bigint), '{}') FROM @mirror@.leaves(root) leaf),
    'rebuilt', ARRAY(SELECT oid::bigint FROM pg_class c WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root))) AND @mirror@.looks_rebuilt(c.*)),
    'doubtful', ARRAY(SELECT oid::bigint FROM pg_class c WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root)))
      AND (reltuples >= 0 OR @mirror@.looks_rebuilt(c.*) IS NULL)),
    'obstacle', obstacle,
    'obstacle_writers', ARRAY(SELECT writer::text::bigint FROM @mirror@.irregular_tables()
      WHERE obstacle IS NOT NULL AND relation = ANY (ARRAY(SELECT unnest(@mirror@.parts(root))))),
    'attached', relispartition,
    'detaching', EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending AND inhparent = ANY (ARRAY(SELECT unnest(@mirror@.parts(root))))),
    'column_writers', (SELECT coalesce(json_object_agg(attnum, ARRAY[xmin::text::bigint, @mirror@.stamp(root, attnum)]), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0),
    'label_writers', (SELECT coalesce(json_object_agg(oid, xmin::text::bigint), '{}')
      FROM pg_enum WHERE oid = ANY (ARRAY(SELECT json_object_keys(spellings)::oid))),
    'columns', (SELECT coalesce(json_object_agg(attnum, json_build_object(
        'name', attname, 'type', atttypid::bigint, 'typmod', atttypmod, 'stamp', @mirror@.stamp(root, attnum))), '{}')
      FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped),
    'spellings', spellings,
    'namesake', (SELECT other.oid::bigint FROM pg_class other JOIN pg_namespace n ON n.oid = other.relnamespace
      WHERE other.relname = former_name::name AND nspname = former_schema::name))
  FROM pg_class WHERE oid = root);
END $$;
