package io.tidewater.postgres.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What one snapshot of PostgreSQL's catalog says of access. Reading it locks no table.
 *
 * @param endOfLog just after the snapshot was taken
 * @param positionShift what makes a position of a place in the log
 * @param settings those that every role starts with in this database
 * @param relations without their policies
 * @param versions by the oid of each of those, and of each composite type
 */
record AccessCatalog(
        VisibleTransactions visible,
        long endOfLog,
        long positionShift,
        long rolesDigest,
        long objectsDigest,
        Map<Long, Role> roles,
        SourceAccess.Settings settings,
        Map<Long, SourceAccess.Schema> schemas,
        Map<Long, SourceAccess.Function> functions,
        Map<Long, SourceAccess.BuiltIn> builtIns,
        Map<Long, RelationAccess> relations,
        Map<Long, Long> versions,
        Map<Long, PolicyRow> policies,
        Map<Kind, Map<Long, OutlineRow>> outlines) {

    /** See {@code read_policies} in {@code access.sql}. */
    record PolicyRow(
            long relation, String name, boolean permissive, Grantees roles, String condition, String spelling) {}

    private static final String THIS_DATABASE = "(SELECT * FROM pg_database WHERE datname = current_database())";
    private static final String OWN_SCHEMAS = "pg_namespace WHERE nspname !~ '^pg_(toast|temp)'";
    static final String OWN_RELATIONS =
            "pg_class c WHERE relkind IN ('r', 'p', 'm', 'v') AND c.oid >= 16384 AND relpersistence <> 't' AND NOT relispartition";
    /** It takes their oids. */
    static final String SOME_RELATIONS = OWN_RELATIONS + " AND c.oid = ANY (?::bigint[]::oid[])";

    static final String OWN_FUNCTIONS = """
            pg_proc WHERE oid >= 16384 AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
              AND pronamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_temp|tidewater_[0-9a-f]{12}$)')""";

    private static final String REVOKED_BUILT_INS = """
            pg_proc p WHERE oid < 16384 AND proacl IS NOT NULL AND NOT has_function_privilege('public', oid, 'EXECUTE')
              AND oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass)""";

    private static final String HAS_EXPIRED = "rolvaliduntil < now() IS TRUE";

    private static final String ROLES_DIGEST = digestOf("""
            SELECT (oid, rolname, rolsuper, rolbypassrls, rolinherit, rolcanlogin, rolconnlimit, %s)::text FROM pg_roles
            UNION ALL SELECT m::text FROM pg_auth_members m UNION ALL SELECT s::text FROM pg_db_role_setting s
            UNION ALL SELECT (datdba, datacl)::text FROM %s d""".formatted(HAS_EXPIRED, THIS_DATABASE));

    /**
     * Changes with all that is read of a relation, so that a look need not read the others again. Columns are looked up for
     * each, since a join takes seconds where the catalogs' statistics lag.
     */
    private static final String VERSIONS = """
            SELECT oid::bigint, hashtextextended(concat(oid, ' ', relnamespace, ' ', relowner, relacl, relrowsecurity, relforcerowsecurity, reloptions,
                CASE WHEN relkind = 'v' THEN (SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid AND rulename = '_RETURN') END, ' ', relname) COLLATE "C",
              coalesce((SELECT bit_xor(hashnameextended(attname, attnum::bigint << 32 | atttypid::bigint) # CASE WHEN attacl IS NULL AND attgenerated <> 'v' THEN 0
                  ELSE hashtextextended(concat(attacl, CASE WHEN attgenerated = 'v' THEN xmin END) COLLATE "C", attnum) END)
                FROM pg_attribute WHERE attrelid = c.oid AND (attnum > 0 OR attacl IS NOT NULL)), 0)) AS version
            FROM pg_class c WHERE relkind IN ('r', 'p', 'm', 'v', 'c') AND c.oid >= 16384 AND relpersistence <> 't' AND NOT relispartition""";

    private static final String OTHERS_DIGEST =
            digestOf("""
            SELECT (oid, nspname, nspowner, nspacl)::text FROM %s
            UNION ALL SELECT (oid, xmin)::text FROM %s
            UNION ALL SELECT (oid, xmin)::text FROM pg_enum
            UNION ALL SELECT o::text FROM (%s) o
            UNION ALL SELECT (oid, proacl)::text FROM %s
            UNION ALL SELECT p::text FROM @mirror@.read_policies() p""".formatted(OWN_SCHEMAS, OWN_FUNCTIONS, OutlineRow.OF_OPERATORS, REVOKED_BUILT_INS));

    /** Those for this database come last, and so beat those for all. See {@link SessionSettings#UNREADABLE}. */
    private static final String SETTINGS_OF = """
            (SELECT coalesce(json_object_agg(lower(option_name COLLATE "C"),
                CASE WHEN @mirror@.is_convertible(option_value) THEN to_json(option_value) ELSE ('"' || chr(92) || 'u0000"')::json END
                ORDER BY setdatabase, option_name), '{}')
              FROM pg_db_role_setting, pg_options_to_table(setconfig)
              WHERE setrole = %s AND setdatabase IN (0, d.oid) AND @mirror@.is_convertible(option_name))""";

    /** A role whose name cannot be shown still passes on its memberships. */
    private static final String ROLES = """
            SELECT r.oid::bigint, json_build_object('oid', r.oid::bigint,
              'name', CASE WHEN @mirror@.is_convertible(rolname) THEN rolname::text ELSE 'pg_role_' || r.oid END,
              'superuser', rolsuper, 'bypasses_row_security', rolbypassrls, 'inherits', rolinherit, 'can_log_in', rolcanlogin,
              'has_expired', %s, 'may_connect', has_database_privilege(r.oid, d.oid, 'CONNECT') IS TRUE,
              'connection_limit', rolconnlimit, 'settings', %s, 'memberships', ARRAY(
                SELECT json_build_object('role', role, 'inherit', inherit, 'set', set) FROM (
                  SELECT roleid::bigint, coalesce((to_json(m) ->> 'inherit_option')::boolean, rolinherit),
                    coalesce((to_json(m) ->> 'set_option')::boolean, true) FROM pg_auth_members m WHERE member = r.oid
                  UNION ALL SELECT 'pg_database_owner'::regrole::bigint, rolinherit OR current_setting('server_version_num')::int >= 160000, true
                  WHERE datdba = r.oid) granted(role, inherit, set) ORDER BY role, inherit, set))
            FROM pg_roles r, %s d""".formatted(HAS_EXPIRED, SETTINGS_OF.formatted("r.oid"), THIS_DATABASE);

    private static final String SETTINGS =
            "SELECT 0, json_build_object('values', %s) FROM %s d".formatted(SETTINGS_OF.formatted("0"), THIS_DATABASE);

    private static final String SCHEMAS = """
            SELECT oid::bigint, json_build_object('name', CASE WHEN @mirror@.is_convertible(nspname) THEN nspname ELSE '' END,
              'users', @mirror@.grantees(coalesce(nspacl, acldefault('n', nspowner)), 'USAGE')) FROM\s""" + OWN_SCHEMAS;

    private static final String FUNCTIONS = """
            SELECT oid::bigint, json_build_object('schema', pronamespace::bigint, 'owner', proowner::bigint,
              'callers', @mirror@.grantees(coalesce(proacl, acldefault('f', proowner)), 'EXECUTE')) FROM\s""" + OWN_FUNCTIONS;

    private static final String BUILT_INS = """
            SELECT oid::bigint, json_build_object('names', proname || ARRAY(SELECT oprname FROM pg_operator WHERE oprcode = p.oid ORDER BY 1),
              'callers', @mirror@.grantees(proacl, 'EXECUTE')) FROM\s""" + REVOKED_BUILT_INS;

    private static final String RELATIONS = """
            SELECT c.oid::bigint, json_build_object('schema', relnamespace::bigint, 'owner', relowner::bigint,
              'readers', @mirror@.grantees(coalesce(relacl, acldefault('r', relowner)), 'SELECT'),
              'column_readers', coalesce(readers, '{}'), 'has_had_column_readers', readers IS NOT NULL,
              'row_security', relrowsecurity, 'forced', relforcerowsecurity, 'policies', '[]'::json)
            FROM (SELECT * FROM %s) c, LATERAL (
              SELECT json_object_agg(attnum, readers ORDER BY attnum) FROM (
                SELECT attnum, @mirror@.grantees(attacl, 'SELECT') AS readers FROM pg_attribute
                WHERE attrelid = c.oid AND attacl IS NOT NULL AND NOT attisdropped) granted WHERE readers <> '{}') columns(readers)""".formatted(SOME_RELATIONS);

    private static final String POLICIES = """
            SELECT id::bigint, json_build_object('relation', relation::bigint,
              'name', CASE WHEN @mirror@.is_convertible(name) THEN name ELSE id::text END,
              'permissive', permissive, 'roles', roles::bigint[], 'condition', condition, 'spelling', spelling)
            FROM @mirror@.read_policies()""";

    static AccessCatalog read(SourceConnection link, Optional<AccessCatalog> earlier) {
        link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        VisibleTransactions visible = VisibleTransactions.of(link);
        long endOfLog = link.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
        Map<Long, Long> versions =
                ImmutableMap.copyOf(link.query(VERSIONS, row -> Map.entry(row.getLong(1), row.getLong(2))));
        Map<Long, SourceAccess.Schema> schemas = byOid(link, SCHEMAS, SourceAccess.Schema.class);
        long rolesDigest = rolesDigest(link);
        // A version has the names of a relation's grantees, which may since have passed to other roles.
        var changes = new Changes(
                link, versions, earlier.filter(it -> it.rolesDigest == rolesDigest && it.hasNamesOf(schemas)));
        var catalog = new AccessCatalog(
                visible,
                endOfLog,
                link.number("SELECT coalesce((@mirror@.history() ->> 'position_shift')::bigint, 0)"),
                rolesDigest,
                versions.values().stream().reduce(link.number(OTHERS_DIGEST), (one, other) -> one ^ other),
                byOid(link, ROLES, Role.class),
                List.copyOf(byOid(link, SETTINGS, SourceAccess.Settings.class).values())
                        .getFirst(),
                schemas,
                byOid(link, FUNCTIONS, SourceAccess.Function.class),
                byOid(link, BUILT_INS, SourceAccess.BuiltIn.class),
                changes.read(RELATIONS, RelationAccess.class, AccessCatalog::relations),
                versions,
                byOid(link, POLICIES, PolicyRow.class),
                Map.of(
                        Kind.RELATION_OUTLINE,
                        changes.outlines(OutlineRow.OF_RELATIONS, Kind.RELATION_OUTLINE),
                        Kind.FUNCTION_OUTLINE,
                        byOid(link, OutlineRow.OF_FUNCTIONS, OutlineRow.class),
                        Kind.TYPE_OUTLINE,
                        byOid(link, OutlineRow.OF_TYPES, OutlineRow.class),
                        Kind.DROPPED_FIELDS,
                        byOid(link, OutlineRow.OF_DROPPED_FIELDS, OutlineRow.class),
                        Kind.COLUMN_TYPES,
                        changes.outlines(OutlineRow.OF_COLUMN_TYPES, Kind.COLUMN_TYPES),
                        Kind.OWN_OPERATORS,
                        byOid(link, OutlineRow.OF_OPERATORS, OutlineRow.class)));
        link.run("COMMIT");
        return catalog;
    }

    /** A relation's outline has the name of its schema. */
    private boolean hasNamesOf(Map<Long, SourceAccess.Schema> now) {
        return schemas.entrySet().stream()
                .allMatch(schema -> Optional.ofNullable(now.get(schema.getKey()))
                        .map(it -> it.name().equals(schema.getValue().name()))
                        .orElse(true));
    }

    /** Reads the relations whose versions are new. The others keep the very rows that an earlier look has. */
    private record Changes(SourceConnection link, Map<Long, Long> versions, Optional<AccessCatalog> earlier) {
        Map<Long, OutlineRow> outlines(String query, Kind kind) {
            return read(query, OutlineRow.class, it -> requireNonNull(it.outlines.get(kind)));
        }

        <T> Map<Long, T> read(String query, Class<T> type, Function<AccessCatalog, Map<Long, T>> part) {
            Map<Long, Long> known = earlier.map(AccessCatalog::versions).orElse(Map.of());
            Predicate<Long> isSame = oid -> Objects.equals(known.get(oid), versions.get(oid));
            Map<Long, T> rows = new HashMap<>(Maps.filterKeys(earlier.map(part).orElse(Map.of()), isSame::test));
            rows.putAll(byOid(link, query, type, (Object) Longs.toArray(
                    versions.keySet().stream().filter(isSame.negate()).toList())));
            return rows;
        }
    }

    /** Changes with any role, membership or role's setting. Its cost does not grow with the tables. */
    static long rolesDigest(SourceConnection link) {
        return link.number(ROLES_DIGEST);
    }

    /** Changes with all else. */
    static long objectsDigest(SourceConnection link) {
        return link.number("SELECT (%s) # (SELECT coalesce(bit_xor(version), 0) FROM (%s) versions)"
                .formatted(OTHERS_DIGEST, VERSIONS));
    }

    private static String digestOf(String rows) {
        return "SELECT hashtextextended(sum(hashtextextended(line COLLATE \"C\", 0))::text, 0) FROM (%s) lines(line)"
                .formatted(rows);
    }

    private static <T> Map<Long, T> byOid(SourceConnection link, String query, Class<T> type, Object... parameters) {
        return link
                .query(
                        query,
                        row -> Map.entry(
                                row.getLong(1), Json.parse(row.getString(2).getBytes(UTF_8), type)),
                        parameters)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }
}
