package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.Comment;
import io.tidewater.table.schema.ForeignKey;
import io.tidewater.table.schema.OwnedSequence;
import io.tidewater.table.schema.PartitionNumbers;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.UnmirroredKinds;
import java.util.Map;
import java.util.stream.Collectors;

/** A fact whose query gives names and values, as a {@link CatalogPoll}. */
final class PolledFact implements Fact {
    private final String topic;
    private final CatalogPoll<Attributes> poll;

    PolledFact(CatalogChanges changes, String topic, String query) {
        this.topic = topic;
        String convertible =
                "WITH found(name, value) AS MATERIALIZED (%s) SELECT * FROM found WHERE @mirror@.is_convertible(name || ' ' || value)"
                        .formatted(query);
        poll = new CatalogPoll<>(
                changes,
                link -> Attributes.of(
                        link.query(convertible, row -> Map.entry(row.getString(1), row.getString(2))).stream()
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
    }

    /** The {@link SourceNames}. Only a namesake can hide a table or view, so few names are ever listed. */
    static PolledFact names(CatalogChanges changes) {
        return new PolledFact(changes, SourceNames.TOPIC, """
                WITH namesakes AS MATERIALIZED (
                  SELECT oid, relname, relnamespace FROM (
                    SELECT oid, relname, relnamespace, holds_rows, is_partition, count(*) FILTER (WHERE holds_rows) OVER (PARTITION BY relname) AS tables,
                      count(*) FILTER (WHERE is_partition) OVER (PARTITION BY relname) AS partitions
                    FROM pg_class, CAST(relkind IN ('r', 'p', 'm', 'v') AND NOT relispartition AS boolean) holds_rows,
                      CAST(relkind IN ('r', 'p') AND relispartition AS boolean) is_partition
                    WHERE relpersistence <> 't') relations
                  WHERE CASE WHEN tables > holds_rows::int OR relname LIKE '%$changes' OR relnamespace = to_regnamespace('tidewater')
                      OR partitions > 0 AND NOT is_partition
                    THEN NOT holds_rows OR NOT (@mirror@.mirrors_view(oid) OR (@mirror@.is_published(oid) AND @mirror@.obstacle(oid) IS NULL))
                    WHEN partitions > 1 THEN NOT @mirror@.is_published(pg_partition_root(oid)) END)
                SELECT nspname, coalesce(json_agg(relname ORDER BY relname) FILTER (WHERE relname IS NOT NULL), '[]')::text
                FROM pg_namespace n LEFT JOIN namesakes ON relnamespace = n.oid
                WHERE nspname !~ '^pg_(toast|temp)' GROUP BY nspname""");
    }

    /** The record of {@link Exclusions}, which reading also brings up to date in the database. */
    static Fact exclusions(CatalogChanges changes) {
        return new PolledFact(
                changes, Exclusions.RECORD, "SELECT key, value::text FROM jsonb_each(@mirror@.remember(false))");
    }

    /** Each {@link Comment} on what is mirrored, unless a table's are too large for a notice. */
    static Fact comments(CatalogChanges changes) {
        return new PolledFact(changes, Comment.TOPIC, """
                WITH commented AS MATERIALIZED (
                  SELECT objoid, array_agg(objsubid) AS parts, array_agg(description) AS texts FROM pg_description
                  WHERE classoid = 'pg_class'::regclass AND objoid >= 16384 GROUP BY objoid HAVING sum(octet_length(description)) < 1000000)
                SELECT objoid::text, (
                  SELECT coalesce(json_agg(json_build_object('column_id', part, 'text', text) ORDER BY part), '[]')::text
                  FROM unnest(parts, texts) comments(part, text)
                  WHERE part NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(objoid) WHERE NOT allowed))
                FROM commented WHERE @mirror@.obstacle(objoid) IS NULL OR @mirror@.mirrors_view(objoid)""");
    }

    /** Each {@link ForeignKey} of a mirrored table. */
    static Fact foreignKeys(CatalogChanges changes) {
        return new PolledFact(changes, ForeignKey.TOPIC, """
                WITH keys AS MATERIALIZED (
                  SELECT conrelid, json_agg(json_build_object('name', conname, 'column_ids', conkey, 'target', confrelid::bigint,
                    'target_column_ids', confkey, 'on_update', confupdtype, 'on_delete', confdeltype, 'match', confmatchtype,
                    'deferrable', condeferrable, 'deferred', condeferred, 'validated', convalidated) ORDER BY oid)::text AS keys
                  FROM pg_constraint c WHERE contype = 'f' AND conparentid = 0 GROUP BY conrelid)
                SELECT conrelid::text, keys FROM keys WHERE @mirror@.obstacle(conrelid) IS NULL""");
    }

    /** Each {@link OwnedSequence}. Reading {@code pg_sequences} itself could lock them. */
    static Fact sequences(CatalogChanges changes) {
        return new PolledFact(changes, OwnedSequence.TOPIC, """
                SELECT refobjid::text, json_agg(json_build_object('catalog', json_build_object('schemaname', nspname, 'sequencename', relname,
                  'data_type', seqtypid::text, 'start_value', seqstart::text, 'min_value', seqmin::text, 'max_value', seqmax::text,
                  'increment_by', seqincrement::text, 'cycle', seqcycle::text, 'cache_size', seqcache::text)) ORDER BY seqrelid)::text
                FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
                  JOIN pg_depend ON (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid)
                WHERE CASE WHEN relkind = 'S' THEN refobjsubid NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(refobjid) WHERE NOT allowed) END
                GROUP BY refobjid HAVING @mirror@.obstacle(min(refobjid)) IS NULL""");
    }

    /** Each {@link PartitionNumbers}. */
    static Fact partitionNumbers(CatalogChanges changes) {
        return new PolledFact(changes, PartitionNumbers.TOPIC, """
                WITH differing AS MATERIALIZED (
                  SELECT c.oid, root.oid AS root, shifts FROM pg_class c JOIN pg_class root ON root.oid = pg_partition_root(c.oid), LATERAL (
                    SELECT json_object_agg(number, shift ORDER BY number) FROM (
                      SELECT number, shift, lag(shift, 1, 0) OVER (ORDER BY number) AS before FROM (
                        SELECT whole.attnum::int, (own.attnum - whole.attnum)::int
                        FROM pg_attribute whole JOIN pg_attribute own ON own.attrelid = c.oid AND own.attname = whole.attname
                        WHERE whole.attrelid = root.oid AND whole.attnum > 0 AND NOT whole.attisdropped
                        UNION ALL SELECT root.relnatts + 1, c.relnatts - root.relnatts) columns(number, shift)) steps
                    WHERE shift <> before) changes(shifts)
                  WHERE c.relispartition AND c.relkind IN ('r', 'p') AND shifts IS NOT NULL)
                SELECT oid::text, json_build_object('shifts', shifts)::text FROM differing WHERE @mirror@.obstacle(root) IS NULL""");
    }

    /** Each {@link ColumnDomain} of what is mirrored. The triggers announce nothing when a domain is altered. */
    static Fact domains(CatalogChanges changes) {
        return new PolledFact(changes, ColumnDomain.TOPIC, """
                WITH described AS MATERIALIZED (
                  SELECT type, domain, depth FROM pg_type, unnest(ARRAY[oid, nullif(typarray, 0)]) type,
                    @mirror@.describe_domains(type) WITH ORDINALITY domains(domain, depth) WHERE typtype = 'd'),
                typed AS MATERIALIZED (
                  SELECT attrelid, array_agg(attnum) AS numbers, array_agg(domain) AS domains, array_agg(depth) AS depths
                  FROM pg_attribute JOIN described ON type = atttypid WHERE attrelid >= 16384 GROUP BY attrelid)
                SELECT attrelid::text, (
                  SELECT coalesce(json_agg(domain || jsonb_build_object('column_id', id) ORDER BY id, depth), '[]')::text
                  FROM unnest(numbers, domains, depths) columns(id, domain, depth)
                  WHERE id NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(attrelid) WHERE NOT allowed))
                FROM typed WHERE @mirror@.obstacle(attrelid) IS NULL OR @mirror@.mirrors_view(attrelid)""");
    }

    /** Each {@link SourceDomain}, but for those that only unmirrored columns have, since a check may list excluded values. Their namesakes are listed bare. */
    static PolledFact domainTypes(CatalogChanges changes) {
        return new PolledFact(changes, SourceDomain.TOPIC, """
                WITH RECURSIVE uses AS (
                  SELECT atttypid, attrelid, attnum FROM pg_attribute WHERE @mirror@.excludes_anything()
                    AND CASE WHEN atttypid >= 16384 THEN @mirror@.mirrors_view(attrelid) IS NOT TRUE END
                  UNION SELECT greatest(typbasetype, typelem), attrelid, attnum FROM uses JOIN pg_type t ON t.oid = atttypid),
                described(type, typname, description) AS MATERIALIZED (SELECT d.oid, d.typname, json_build_object(
                  'base', (SELECT @mirror@.type_name(b, modifier) FROM @mirror@.types_under(d.oid) b WHERE typtype <> 'd'),
                  'not_null', not_null, 'oids', line::bigint[],
                  'checks', ARRAY(SELECT json_build_object('name', conname, 'condition', pg_get_expr(conbin, 0)) FROM pg_constraint
                    WHERE contypid = ANY (line) AND contype = 'c' ORDER BY array_position(line, contypid) DESC, conname),
                  'obstacle', CASE WHEN collations > 1 THEN 'it has a collation of its own' ELSE (
                    SELECT 'a check uses the source''s own ' || min(pg_describe_object(refclassid, refobjid, 0))
                    FROM pg_constraint c JOIN pg_depend ON (classid, objid) = (c.tableoid, c.oid)
                    WHERE contypid = ANY (line) AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)) END)::text
                FROM (SELECT * FROM pg_type WHERE oid >= 16384 AND typtype = 'd' OFFSET 0) d JOIN pg_namespace n ON n.oid = typnamespace,
                  LATERAL (SELECT array_agg(oid), max(typtypmod), bool_or(typnotnull), count(DISTINCT typcollation)
                    FROM @mirror@.types_under(d.oid)) under(line, modifier, not_null, collations)
                WHERE nspname !~ '^pg_temp' AND (d.oid NOT IN (SELECT atttypid FROM uses) OR EXISTS (SELECT FROM uses
                  WHERE CASE WHEN atttypid = d.oid THEN @mirror@.obstacle(attrelid) IS NULL
                    AND attnum NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(attrelid) WHERE NOT allowed) END)))
                SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(t.typname, '"', '""')), coalesce(description,
                  json_build_object('base', '', 'not_null', false, 'oids', ARRAY[t.oid::bigint], 'checks', '[]'::json, 'obstacle', NULL)::text)
                FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace LEFT JOIN described ON type = t.oid
                WHERE nspname !~ '^pg_temp' AND t.typname IN (SELECT typname FROM described)""");
    }

    /** The {@link UnmirroredKinds}. */
    static Fact unmirroredKinds(CatalogChanges changes) {
        return new PolledFact(changes, UnmirroredKinds.TOPIC, """
                WITH relations AS MATERIALIZED (
                  SELECT c.oid, nspname, relname, relkind, relpersistence, coalesce(pg_partition_root(c.oid), c.oid) AS root
                  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                  WHERE c.oid >= 16384 AND relpersistence <> 't' AND nspname !~ '^tidewater_[0-9a-f]{12}$'
                    AND (relkind IN ('r', 'p', 'm', 'f') OR relkind = 'S' AND NOT EXISTS (
                      SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid)))),
                obstacles AS MATERIALIZED (
                  SELECT root, split_part(split_part(@mirror@.obstacle(root), ' without ', 1), '. ', 1) AS obstacle
                  FROM relations, CAST(nspname || '.' || relname AS text) name
                  WHERE CASE WHEN oid = root AND NOT @mirror@.is_published(oid) THEN (name COLLATE "default" !~ (@mirror@.settings() ->> 'include_tables')
                    OR name COLLATE "default" ~ (@mirror@.settings() ->> 'exclude_tables')) IS NOT TRUE END)
                SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')),
                  CASE WHEN relkind = 'f' THEN 'a foreign table' WHEN relkind = 'S' THEN 'a sequence'
                    WHEN relkind = 'r' AND relpersistence = 'u' THEN 'an unlogged table'
                    WHEN obstacle = 'internal' THEN 'part of an extension'
                    WHEN relkind = 'm' THEN 'a materialized view that is ' || obstacle
                    WHEN oid <> root THEN 'a partition of a table that is ' || obstacle ELSE 'a table that is ' || obstacle END
                FROM relations JOIN obstacles USING (root) WHERE CASE WHEN obstacle IS NOT NULL THEN @mirror@.excluded_by(oid) IS NULL END""");
    }

    /** Each {@link SourceType}. */
    static Fact types(CatalogChanges changes) {
        return new PolledFact(changes, SourceType.TOPIC, """
                WITH RECURSIVE typed AS MATERIALIZED (
                  SELECT attrelid, array_agg(attnum) AS numbers, array_agg(atttypid) AS types FROM pg_attribute
                  WHERE attrelid >= 16384 AND atttypid >= 16384 GROUP BY attrelid),
                used(type) AS (
                  SELECT unnest(ARRAY(SELECT type FROM unnest(numbers, types) columns(number, type)
                    WHERE number NOT IN (SELECT (hidden).number FROM @mirror@.hidden_columns(attrelid) WHERE NOT allowed)))
                  FROM typed WHERE @mirror@.obstacle(attrelid) IS NULL OR @mirror@.mirrors_view(attrelid)
                  UNION SELECT part FROM used JOIN pg_type t ON t.oid = used.type, LATERAL (
                    SELECT t.typelem UNION ALL SELECT t.typbasetype
                    UNION ALL SELECT atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE c.oid = t.typrelid AND relkind = 'c'
                    UNION ALL SELECT unnest(ARRAY[rngsubtype, rngtypid, rngmultitypid]) FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part)
                  WHERE part >= 16384)
                SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(t.typname, '"', '""')), json_strip_nulls(json_build_object(
                  'catalog', (SELECT json_object_agg(key, CASE WHEN key ~ 'put$|receive|send' THEN regexp_replace(value, '.*\\.', '') ELSE value END)
                    FROM json_each_text(to_json(t))
                    WHERE key ~ '^typ(len|byval|type|category|ispreferred|input|output|receive|send|align|storage)$'),
                  'array_name', (SELECT typname FROM pg_type WHERE oid = t.typarray),
                  'fields', (SELECT ARRAY(SELECT json_build_object('number', attnum, 'name', attname, 'type', described -> 'type_name', 'modifier', described -> 'typmod',
                        'refined', described -> 'attributes' ->> 'domain' IS NOT NULL OR described -> 'attributes' ->> 'collation' IS NOT NULL)
                      FROM pg_attribute a, @mirror@.describe_column(a) described WHERE attrelid = c.oid AND NOT attisdropped ORDER BY attnum)
                    FROM pg_class c WHERE c.oid = t.typrelid AND relkind = 'c'),
                  'bounds', (SELECT @mirror@.type_name(b, NULL) FROM pg_range JOIN pg_type b ON b.oid = rngsubtype WHERE rngtypid = t.oid),
                  'partner', (SELECT format_type(CASE t.oid WHEN rngtypid THEN rngmultitypid ELSE rngtypid END, NULL)
                    FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))))::text
                FROM used JOIN pg_type t ON t.oid = type JOIN pg_namespace n ON n.oid = typnamespace
                WHERE t.typtype NOT IN ('d', 'e') AND t.typcategory <> 'A'""");
    }

    /** Each {@link SourceRoutine}. */
    static PolledFact routines(CatalogChanges changes) {
        return new PolledFact(changes, SourceRoutine.TOPIC, "SELECT * FROM @mirror@.routines()");
    }

    /** The next read looks afresh. */
    void hurry() {
        poll.hurry();
    }

    boolean isRested(SourceConnection link) {
        return poll.isRested(link);
    }

    @Override
    public String topic() {
        return topic;
    }

    @Override
    public Attributes read(SourceConnection link) {
        return poll.read(link);
    }
}
