package io.tidewater.postgres.access;

import io.tidewater.table.access.ObjectOutline;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the catalog says for an {@link ObjectOutline}.
 *
 * @param columns their names, with an empty one for each that has been dropped
 * @param defaulted the numbers of those that were added with a default, as long as PostgreSQL knows that
 */
record OutlineRow(
        String schema, String name, List<String> columns, List<Integer> defaulted, List<Long> parts, long stamp) {
    OutlineRow {
        defaulted = Objects.requireNonNullElse(defaulted, List.of());
    }

    /** Of a table, only its virtual columns have a definition. */
    static final String OF_RELATIONS =
            """
            SELECT c.oid::bigint, json_build_object('schema', %s, 'name', %s, 'stamp', 0, 'defaulted', defaulted,
              'columns', CASE WHEN relkind = 'v' THEN '{}' ELSE coalesce(names, '{}') END,
              'parts', CASE WHEN relkind = 'v' THEN ARRAY(
                  SELECT hashtextextended(concat(xmin, reloptions, names) COLLATE "C", 0) FROM pg_rewrite WHERE ev_class = c.oid AND rulename = '_RETURN')
                WHEN virtual IS NULL THEN '{}' ELSE ARRAY(
                  SELECT hashtextextended(concat(adnum, adbin) COLLATE "C", 0) FROM pg_attrdef WHERE adrelid = c.oid AND adnum = ANY (virtual) ORDER BY adnum) END)
            FROM (SELECT * FROM %s) c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
              SELECT array_agg(CASE WHEN attisdropped THEN '' ELSE %s END ORDER BY attnum), array_agg(attnum) FILTER (WHERE attgenerated = 'v'),
                array_agg(attnum ORDER BY attnum) FILTER (WHERE atthasmissing)
              FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) columns(names, virtual, defaulted)""".formatted(shown("nspname"), shown("relname"), AccessCatalog.SOME_RELATIONS, shown("attname"));

    /** A grant writes a function's row too, so its stamp alone cannot tell of a change. Nor does it tell of one in its result's fields. */
    static final String OF_FUNCTIONS = """
            SELECT p.oid::bigint, json_build_object('schema', %s, 'name', %s, 'columns', '[]'::json,
              'stamp', CASE WHEN fields IS NULL THEN stamp ELSE 0 END,
              'parts', ARRAY[hashtextextended(
                (nspname, proname, prosrc, prosqlbody, prosecdef, proisstrict, proconfig, proargnames, proargdefaults, fields)::text COLLATE "C", 0)])
            FROM (SELECT *, xmin::text::bigint AS stamp FROM %s) p JOIN pg_namespace n ON n.oid = pronamespace, LATERAL (
              SELECT array_agg(attname ORDER BY attnum) FROM pg_type t JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = c.oid
              WHERE t.oid = prorettype AND prorettype >= 16384 AND relkind = 'c') result(fields)""".formatted(shown("nspname"), shown("proname"), AccessCatalog.OWN_FUNCTIONS);

    /** Labels may be values of an excluded column, so their writers stand for them. */
    static final String OF_TYPES = """
            SELECT t.oid::bigint, json_build_object('schema', %s, 'name', %s, 'columns', '[]'::json, 'stamp', 0, 'parts', ARRAY(
              SELECT hashtextextended(part COLLATE "C", 0) FROM (
                SELECT (nspname, typname)::text
                UNION ALL SELECT (oid, xmin)::text FROM pg_enum WHERE enumtypid = t.oid
                UNION ALL SELECT (attnum, attname)::text FROM pg_attribute WHERE attrelid = typrelid) parts(part) ORDER BY 1))
            FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
            WHERE t.oid >= 16384 AND nspname !~ '^pg_temp' AND (typtype = 'e' OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c'))""".formatted(shown("nspname"), shown("typname"));

    /** Goes outward from each row type that has lost a field, through arrays, domains, ranges and other row types. */
    static final String OF_DROPPED_FIELDS = """
            WITH RECURSIVE holders(type, relation, origin) AS (
              SELECT reltype, 0::oid, oid FROM pg_class WHERE oid IN (SELECT attrelid FROM pg_attribute WHERE attisdropped)
              UNION SELECT CASE WHEN objsubid = 0 THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END,
                CASE WHEN objsubid = 0 THEN 0 ELSE objid END, origin
              FROM holders, LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = type OFFSET 0) d
              WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
            SELECT relation::bigint, json_build_object('schema', '', 'name', '', 'columns', '[]'::json, 'stamp', 0, 'parts', ARRAY[
              bit_xor(hashtextextended(concat(origin, ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = origin AND attisdropped ORDER BY 1)) COLLATE "C", 0))])
            FROM holders WHERE relation <> 0 GROUP BY relation
            HAVING EXISTS (SELECT FROM %s AND c.oid = relation)""".formatted(AccessCatalog.OWN_RELATIONS);

    /** A new column is a change too, since it may have had another type between two looks. */
    static final String OF_COLUMN_TYPES = """
            SELECT c.oid::bigint, json_build_object('schema', '', 'name', '', 'columns', '[]'::json, 'stamp', 0, 'parts', ARRAY[
              hashtextextended(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)::text COLLATE "C", 0)])
            FROM %s AND relkind <> 'v'""".formatted(AccessCatalog.SOME_RELATIONS);

    /** Any role may make them for its temporary types, where no other session finds them. */
    static final String OF_OPERATORS = """
            WITH lasting AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_temp')
            SELECT 0, json_build_object('schema', '', 'name', '', 'columns', '[]'::json, 'stamp', 0,
              'parts', ARRAY[bit_xor(hashtextextended(part COLLATE "C", 0))])
            FROM (SELECT (oid, oprnamespace, oprcode::oid)::text FROM pg_operator WHERE oid >= 16384 AND oprnamespace IN (TABLE lasting)
              UNION ALL SELECT oid::text FROM pg_cast WHERE oid >= 16384
                AND (SELECT bool_and(typnamespace IN (TABLE lasting)) FROM pg_type t WHERE t.oid IN (castsource, casttarget))) parts(part)
            HAVING count(*) > 0""";

    private static String shown(String name) {
        return "CASE WHEN getdatabaseencoding() = 'UTF8' OR @mirror@.is_convertible(%s) THEN %1$s::text ELSE '?' END"
                .formatted(name);
    }

    /**
     * @param position one that has every commit which the look has seen
     * @param isTested whether a policy in force tests the column of a number
     * @param beginsToGuard whether another table's policies test it, and did not at the look before
     * @param ruledUnseen the {@link ObjectOutline#ruledSince} of a table that has no earlier outline
     */
    ObjectOutline after(
            Optional<ObjectOutline> earlier,
            long position,
            IntPredicate isTested,
            IntPredicate beginsToGuard,
            LongSupplier ruledUnseen) {
        List<Integer> added = earlier.stream()
                .flatMap(known -> Stream.concat(
                        known.unruled().stream(),
                        IntStream.rangeClosed(known.columns().size() + 1, columns.size())
                                .boxed()))
                .toList();
        return new ObjectOutline(
                ObjectOutline.nameOf(schema, name),
                columns.stream()
                        .map(column -> column.isEmpty() ? 0 : ObjectOutline.columnOf(column))
                        .toList(),
                parts,
                stamp,
                Math.min(
                        position,
                        earlier.filter(known -> Set.copyOf(parts).containsAll(known.parts()))
                                .map(ObjectOutline::since)
                                .orElse(position)),
                Stream.concat(added.stream(), defaulted.stream())
                        .filter(number -> !isTested.test(number))
                        .distinct()
                        .sorted()
                        .toList(),
                added.stream().anyMatch(isTested.or(beginsToGuard)::test)
                        ? position
                        : Math.min(
                                position, earlier.map(ObjectOutline::ruledSince).orElseGet(ruledUnseen::getAsLong)),
                0);
    }
}
