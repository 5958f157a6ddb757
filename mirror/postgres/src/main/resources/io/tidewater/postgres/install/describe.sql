-- Tables and columns as capture learns of them.
-- Whether DDL can change how a type's values print.
CREATE OR REPLACE FUNCTION @mirror@.is_spelled (type oid) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT type >= 16384
$$;

-- The transaction that last wrote a column's definition, and in the high half its command. A change of type writes its
-- default too, and VACUUM FULL does not.
CREATE OR REPLACE FUNCTION @mirror@.stamp (relation oid, number smallint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((SELECT xmin::text::bigint | (cmin::text::bigint << 32) FROM pg_attrdef WHERE adrelid = relation AND adnum = number LIMIT 1),
  (SELECT xmin::text::bigint | (cmin::text::bigint << 32) FROM pg_attribute WHERE attrelid = relation AND attnum = number LIMIT 1));
END $$;

-- Changes with the definitions of the generated columns. It is zero without any.
CREATE OR REPLACE FUNCTION @mirror@.generation_stamp (root oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT coalesce(sum(@mirror@.stamp(root, attnum) & 4294967295), 0) FROM pg_attribute
  WHERE attrelid = root AND attgenerated <> '' AND NOT attisdropped AND attnum NOT IN (SELECT attnum FROM @mirror@.sent_columns(root)));
END $$;

-- By leaf, the file that holds its rows. Every rewrite makes another.
CREATE OR REPLACE FUNCTION @mirror@.files (leaves oid[]) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT coalesce(json_object_agg(oid, relfilenode::bigint), '{}') FROM pg_class WHERE oid = ANY (leaves));
END $$;

-- The stamp of a materialized view, or zero. An old snapshot may show two.
CREATE OR REPLACE FUNCTION @mirror@.materialized_stamp (relation oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((SELECT @mirror@.row_stamp(xmin, ctid) FROM pg_class WHERE oid = relation AND relkind = 'm' ORDER BY xmax = '0' DESC LIMIT 1), 0);
END $$;

-- The rows of the catalog through which a table's changes reach the log. One that is removed and put back is another row.
-- For a materialized view that is its row in pg_class, which every refresh writes, a concurrent one too.
CREATE OR REPLACE FUNCTION @mirror@.ties (root oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE parts oid[] := @mirror@.parts(root);
BEGIN RETURN (
  SELECT json_build_object(
    'published', jsonb_build_object(root, @mirror@.materialized_stamp(root))
      || (SELECT coalesce(jsonb_object_agg(relation, id::bigint), '{}') FROM @mirror@.memberships(parts)),
    'attached', (SELECT coalesce(jsonb_object_agg(inhrelid, xmin::text::bigint), '{}')
      FROM pg_inherits WHERE inhrelid = ANY (parts) AND inhrelid <> root),
    'toasts', (SELECT coalesce(jsonb_object_agg(oid, reltoastrelid::bigint), '{}') FROM pg_class WHERE oid = ANY (parts) AND reltoastrelid <> 0))
  FROM pg_publication p WHERE pubname = '@mirror@' LIMIT 1);
END $$;

-- The labels of these enums. A transaction with an old snapshot sees one twice if it has renamed it after another did.
CREATE OR REPLACE FUNCTION @mirror@.labels (types oid[]) RETURNS TABLE (id oid, label text, place real, writer xid) LANGUAGE sql STABLE AS $$
  SELECT DISTINCT ON (oid) oid, enumlabel::text, enumsortorder, xmin FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY oid, xmax = '0' DESC
$$;

-- A type's name, with what queries must know of it in front. The caller sets the search path, so that it has its schema.
CREATE OR REPLACE FUNCTION @mirror@.type_name (t pg_type, typmod integer) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN coalesce((
  SELECT format('enum(%s) %s.%I%s',
    (SELECT string_agg(quote_literal(label), ',' ORDER BY place) FROM @mirror@.labels(ARRAY[e.oid])),
    e.typnamespace::regnamespace, e.typname, CASE WHEN e.oid <> t.oid THEN '[]' END)
  FROM pg_type e WHERE e.oid IN (t.oid, t.typelem) AND e.typtype = 'e' LIMIT 1), concat(
  CASE WHEN t.typdelim <> ',' AND t.oid >= 16384 THEN format('delimiter(%L) ', t.typdelim) END,
  -- ALTER TYPE moves a type without its operators.
  (SELECT 'stray ' FROM pg_type e WHERE e.oid IN (t.oid, t.typelem) AND e.typname = 'citext' AND NOT EXISTS (
    SELECT FROM pg_operator WHERE (oprname, oprleft, oprright, oprnamespace) = ('=', e.oid, e.oid, e.typnamespace)) LIMIT 1),
  format_type(t.oid, typmod)));
END $$;

-- A type, and those under it if it is a domain.
CREATE OR REPLACE FUNCTION @mirror@.types_under (declared oid) RETURNS SETOF pg_type LANGUAGE plpgsql STABLE AS $$
DECLARE t pg_type;
BEGIN
  WHILE declared <> 0 LOOP
    SELECT * INTO t FROM pg_type WHERE oid = declared;
    EXIT WHEN NOT FOUND;
    RETURN NEXT t;
    declared := t.typbasetype;
  END LOOP;
END $$;

-- The domains that a type is or holds, through other domains and arrays.
CREATE OR REPLACE FUNCTION @mirror@.describe_domains (declared oid) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE
SET
  quote_all_identifiers = off
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN RETURN QUERY
  WITH RECURSIVE parts(type, depth) AS (
    SELECT declared, 0
    UNION ALL SELECT coalesce(nullif(typbasetype, 0), typelem), depth + 1 FROM parts JOIN pg_type ON oid = type),
  under(domain, type, typmod) AS (
    SELECT oid, typbasetype, typtypmod FROM parts JOIN pg_type ON oid = type WHERE typtype = 'd'
    UNION ALL SELECT domain, typbasetype, typtypmod FROM under JOIN pg_type ON oid = type WHERE typtype = 'd')
  SELECT jsonb_build_object('namespace', nspname, 'name', d.typname, 'not_null', d.typnotnull,
    'held', CASE WHEN depth > 0 THEN json_build_object('type', @mirror@.type_name(base, typmod), 'modifier', typmod) END,
    'parent', (SELECT json_build_object('namespace', pn.nspname, 'name', p.typname)
      FROM pg_type p JOIN pg_namespace pn ON pn.oid = p.typnamespace WHERE p.oid = d.typbasetype AND p.typtype = 'd'))
  FROM parts JOIN pg_type d ON d.oid = parts.type JOIN pg_namespace n ON n.oid = d.typnamespace
    JOIN under ON domain = d.oid JOIN pg_type base ON base.oid = under.type
  WHERE base.typtype <> 'd' ORDER BY depth;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.describe_column (a pg_attribute) RETURNS json LANGUAGE plpgsql STABLE
SET
  quote_all_identifiers = off
SET
  search_path = pg_catalog,
  pg_temp AS $$
DECLARE spelled_by bigint[] := CASE WHEN @mirror@.is_spelled(a.atttypid) THEN ARRAY(SELECT json_object_keys(@mirror@.spellings(ARRAY[a.atttypid]))::bigint) END;
BEGIN RETURN (
  WITH RECURSIVE under(type, typmod) AS (
    SELECT a.atttypid, a.atttypmod
    UNION ALL SELECT t.typbasetype, t.typtypmod FROM under JOIN pg_type t ON t.oid = under.type WHERE t.typtype = 'd')
  SELECT json_build_object(
    'number', a.attnum, 'name', a.attname,
    -- From version 18, a column is marked while its constraint is NOT VALID, and old rows are still null.
    'not_null', a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
      WHERE conrelid = a.attrelid AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[a.attnum]),
    'stamp', @mirror@.stamp(a.attrelid, a.attnum),
    -- 100 is the database's collation.
    'attributes', json_strip_nulls(json_build_object(
      'collation', CASE WHEN a.attcollation NOT IN (0, 100) OR t.typcollation <> a.attcollation THEN a.attcollation::text END,
      -- The mirror's own types hold the lengths of strings.
      'modifier', CASE WHEN under.typmod >= 0 AND t.oid NOT IN (1042, 1043) THEN under.typmod::text END,
      'domain', CASE WHEN t.oid <> a.atttypid THEN 'true' END,
      'dropped_fields_before', (SELECT CASE WHEN bool_or(attisdropped) THEN coalesce(@mirror@.fields_watched() ->> 'since', '0')
        WHEN count(*) > 0 THEN '0' END FROM pg_attribute WHERE attrelid = ANY (spelled_by::oid[])),
      'catalog', nullif(json_strip_nulls(json_build_object('attndims', nullif(a.attndims, 0)::text, 'atthasdef', nullif(a.atthasdef, false)::text,
        'attidentity', nullif(a.attidentity, ''), 'attstorage', nullif(a.attstorage, t.typstorage), 'attcompression', nullif(a.attcompression, ''),
        'attstattarget', nullif(a.attstattarget, -1)::text, 'attislocal', nullif(a.attislocal, true)::text, 'attinhcount', nullif(a.attinhcount, 0)::text))::text, '{}'))),
    'declared_type', a.atttypid::bigint, 'declared_typmod', a.atttypmod, 'type', t.oid::bigint, 'typmod', under.typmod,
    'spelled_by', spelled_by,
    'type_name', @mirror@.type_name(t, under.typmod))
  FROM under JOIN pg_type t ON t.oid = under.type WHERE t.typtype <> 'd' LIMIT 1);
END $$;

-- What decides how stored values print: the labels of enums and the fields of composites, however deeply nested.
CREATE OR REPLACE FUNCTION @mirror@.spellings (types oid[]) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF types = '{}' THEN RETURN '{}'; END IF;
  RETURN (
  WITH RECURSIVE used(type) AS (
    SELECT unnest(types)
    UNION SELECT part FROM used JOIN pg_type t ON t.oid = used.type, LATERAL (
      SELECT t.typelem UNION ALL SELECT t.typbasetype
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) AS parts(part)
    WHERE @mirror@.is_spelled(part))
  SELECT coalesce(json_object_agg(id, spelling), '{}') FROM (
    SELECT id, label FROM @mirror@.labels(ARRAY(SELECT type FROM used))
    UNION ALL SELECT typrelid, array_to_string(ARRAY(
      SELECT DISTINCT attnum FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum), ',')
    FROM pg_type WHERE oid = ANY (ARRAY(SELECT type FROM used)) AND typrelid <> 0) AS spellings(id, spelling));
END $$;

-- What hides part of a table from some roles. A parent's counts, since its children are read through it.
-- A materialized view holds what its owner could see at its last refresh, which may be what any policy hides.
CREATE OR REPLACE FUNCTION @mirror@.restriction (root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  WITH RECURSIVE line(oid) AS (SELECT root UNION SELECT inhparent FROM line JOIN pg_inherits ON inhrelid = oid)
  SELECT CASE
    WHEN EXISTS (SELECT FROM pg_class WHERE oid = ANY (ARRAY(SELECT oid FROM line)) AND relrowsecurity) THEN 'row security'
    WHEN EXISTS (SELECT FROM pg_attribute, aclexplode(attacl)
        WHERE attrelid = ANY (ARRAY(SELECT oid FROM line)) AND NOT attisdropped AND privilege_type = 'SELECT')
      THEN 'column privileges'
    WHEN @mirror@.is_materialized(root) THEN 'a materialized view''s privileges'
  END);
END $$;

-- By oid, the numbers of a table's columns in the order in which the log has them, and the same for each leaf with another order.
CREATE OR REPLACE FUNCTION @mirror@.places (root oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE own smallint[] := ARRAY(SELECT attnum FROM @mirror@.sent_columns(root) ORDER BY 1);
BEGIN RETURN (SELECT json_object_agg(id, numbers ORDER BY id) FROM (
  SELECT root, own UNION ALL SELECT leaf, ARRAY(
    SELECT r.attnum FROM @mirror@.sent_columns(root) r JOIN pg_attribute l ON (l.attrelid, l.attname) = (leaf, r.attname) ORDER BY l.attnum)
  FROM @mirror@.leaves(root) leaf WHERE leaf <> root OFFSET 0) orders(id, numbers) WHERE id = root OR numbers <> own);
END $$;

-- A mirrored table's shape, or null for any other.
CREATE OR REPLACE FUNCTION @mirror@.describe (root oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE excluded text := (SELECT json_agg(json_build_object('id', (hidden).number, 'name', (hidden).name))
  FROM @mirror@.hidden_columns(root) WHERE NOT allowed);
BEGIN RETURN (
  SELECT json_build_object(
    'oid', root::bigint, 'namespace', n.nspname, 'name', c.relname, 'key', @mirror@.key(root),
    'columns', ARRAY(SELECT @mirror@.describe_column(a) FROM @mirror@.mirrored_columns(root) a ORDER BY attnum),
    'sent_columns', (SELECT count(*) FROM @mirror@.sent_columns(root)), 'last_column_number', c.relnatts,
    'generation_stamp', @mirror@.generation_stamp(root), 'ties', @mirror@.ties(root),
    'leaves', ARRAY(SELECT leaf::bigint FROM @mirror@.leaves(root) leaf ORDER BY 1),
    'spellings', @mirror@.spellings(ARRAY(SELECT atttypid FROM @mirror@.mirrored_columns(root) WHERE @mirror@.is_spelled(atttypid))),
    'partitions', CASE WHEN c.relkind = 'p' THEN @mirror@.partitions(root) END,
    'attributes', json_strip_nulls(json_build_object('restricted', @mirror@.restriction(root),
      'catalog', nullif(json_strip_nulls(json_build_object('relkind', nullif(c.relkind, 'r'), 'relchecks', nullif(c.relchecks, 0)::text,
        'relispopulated', nullif(c.relispopulated, true)::text,
        'relrowsecurity', nullif(c.relrowsecurity, false)::text, 'relforcerowsecurity', nullif(c.relforcerowsecurity, false)::text))::text, '{}'),
      'oid', root::text, 'partitioned', CASE WHEN c.relkind = 'p' THEN 'true' END,
      'materialized', CASE WHEN c.relkind <> 'm' THEN NULL WHEN c.relispopulated THEN 'populated' ELSE 'unpopulated' END,
      'excluded', excluded, 'places', CASE WHEN excluded IS NOT NULL THEN @mirror@.places(root)::text END,
      'naming', (SELECT json_agg(json_build_object('id', attnum, 'name', attname, 'type', described ->> 'type_name', 'not_null', described -> 'not_null') ORDER BY attnum)::text
        FROM @mirror@.allowed_columns(root) a, @mirror@.describe_column(a) described WHERE @mirror@.names_objects(atttypid)),
      'generated', @mirror@.generated_columns(root), 'generations', @mirror@.generations(root))))
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = root AND @mirror@.obstacle(root) IS NULL);
END $$;
