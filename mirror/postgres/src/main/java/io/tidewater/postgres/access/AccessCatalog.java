package io.tidewater.postgres.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What one snapshot of PostgreSQL's catalog says of access. Reading it locks no table.
 *
 * @param endOfLog just after the snapshot was taken
 * @param positionShift what makes a position of a place in the log
 * @param settings those that every role starts with in this database
 * @param relations without their policies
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
        Map<Long, PolicyRow> policies,
        Map<Kind, Map<Long, OutlineRow>> outlines) {

    /** See {@code read_policies} in {@code access.sql}. */
    record PolicyRow(
            long relation, String name, boolean permissive, Grantees roles, String condition, String spelling) {}

    private static final String THIS_DATABASE = "(SELECT * FROM pg_database WHERE datname = current_database())";
    private static final String OWN_SCHEMAS = "pg_namespace WHERE nspname !~ '^pg_(toast|temp)'";
    static final String OWN_RELATIONS =
            "pg_class c WHERE relkind IN ('r', 'p', 'm', 'v') AND c.oid >= 16384 AND relpersistence <> 't' AND NOT relispartition";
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

    /** Columns are looked up for each relation. A join takes seconds where the catalogs' statistics lag. */
    private static final String OBJECTS_DIGEST = digestOf(
            """
            SELECT (oid, nspname, nspowner, nspacl)::text FROM %s
            UNION ALL SELECT (oid, relname, reloptions, relnamespace, relowner, relacl, relrowsecurity, relforcerowsecurity)::text FROM %s
            UNION ALL SELECT (attrelid, attnum, attacl, attisdropped)::text FROM pg_attribute WHERE attacl IS NOT NULL
            UNION ALL SELECT (oid, xmin)::text FROM %s
            UNION ALL SELECT (oid, (SELECT sum((hashname(attname) + atttypid::bigint) * attnum) FROM pg_attribute WHERE attrelid = own.oid AND attnum > 0),
                CASE WHEN relkind = 'v' THEN (SELECT xmin FROM pg_rewrite WHERE ev_class = own.oid AND rulename = '_RETURN') END)::text
              FROM (SELECT oid, relkind FROM %2$s UNION ALL SELECT oid, relkind FROM pg_class WHERE relkind = 'c') own
            UNION ALL SELECT (oid, xmin)::text FROM pg_enum
            UNION ALL SELECT o::text FROM (%5$s) o
            UNION ALL SELECT (oid, proacl)::text FROM %s
            UNION ALL SELECT p::text FROM @mirror@.read_policies() p""".formatted(OWN_SCHEMAS, OWN_RELATIONS, OWN_FUNCTIONS, REVOKED_BUILT_INS, OutlineRow.OF_OPERATORS));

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
            WITH columns AS MATERIALIZED (
              SELECT attrelid, json_object_agg(attnum, readers ORDER BY attnum) AS readers
              FROM (SELECT attrelid, attnum, @mirror@.grantees(attacl, 'SELECT') AS readers FROM pg_attribute
                WHERE attacl IS NOT NULL AND NOT attisdropped) granted WHERE readers <> '{}' GROUP BY attrelid)
            SELECT c.oid::bigint, json_build_object('schema', relnamespace::bigint, 'owner', relowner::bigint,
              'readers', @mirror@.grantees(coalesce(relacl, acldefault('r', relowner)), 'SELECT'),
              'column_readers', coalesce(readers, '{}'), 'has_had_column_readers', readers IS NOT NULL,
              'row_security', relrowsecurity, 'forced', relforcerowsecurity, 'policies', '[]'::json)
            FROM (SELECT * FROM %s) c LEFT JOIN columns ON attrelid = c.oid""".formatted(OWN_RELATIONS);

    private static final String POLICIES = """
            SELECT id::bigint, json_build_object('relation', relation::bigint,
              'name', CASE WHEN @mirror@.is_convertible(name) THEN name ELSE id::text END,
              'permissive', permissive, 'roles', roles::bigint[], 'condition', condition, 'spelling', spelling)
            FROM @mirror@.read_policies()""";

    static AccessCatalog read(SourceConnection link) {
        link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        var catalog = new AccessCatalog(
                VisibleTransactions.of(link),
                link.number("SELECT pg_current_wal_insert_lsn() - '0/0'"),
                link.number("SELECT coalesce((@mirror@.history() ->> 'position_shift')::bigint, 0)"),
                rolesDigest(link),
                objectsDigest(link),
                byOid(link, ROLES, Role.class),
                List.copyOf(byOid(link, SETTINGS, SourceAccess.Settings.class).values())
                        .getFirst(),
                byOid(link, SCHEMAS, SourceAccess.Schema.class),
                byOid(link, FUNCTIONS, SourceAccess.Function.class),
                byOid(link, BUILT_INS, SourceAccess.BuiltIn.class),
                byOid(link, RELATIONS, RelationAccess.class),
                byOid(link, POLICIES, PolicyRow.class),
                Map.of(
                        Kind.RELATION_OUTLINE,
                        byOid(link, OutlineRow.OF_RELATIONS, OutlineRow.class),
                        Kind.FUNCTION_OUTLINE,
                        byOid(link, OutlineRow.OF_FUNCTIONS, OutlineRow.class),
                        Kind.TYPE_OUTLINE,
                        byOid(link, OutlineRow.OF_TYPES, OutlineRow.class),
                        Kind.DROPPED_FIELDS,
                        byOid(link, OutlineRow.OF_DROPPED_FIELDS, OutlineRow.class),
                        Kind.COLUMN_TYPES,
                        byOid(link, OutlineRow.OF_COLUMN_TYPES, OutlineRow.class),
                        Kind.OWN_OPERATORS,
                        byOid(link, OutlineRow.OF_OPERATORS, OutlineRow.class)));
        link.run("COMMIT");
        return catalog;
    }

    /** Changes with any role, membership or role's setting. Its cost does not grow with the tables. */
    static long rolesDigest(SourceConnection link) {
        return link.number(ROLES_DIGEST);
    }

    /** Changes with all else. */
    static long objectsDigest(SourceConnection link) {
        return link.number(OBJECTS_DIGEST);
    }

    private static String digestOf(String rows) {
        return "SELECT hashtextextended(sum(hashtextextended(line COLLATE \"C\", 0))::text, 0) FROM (%s) lines(line)"
                .formatted(rows);
    }

    private static <T> Map<Long, T> byOid(SourceConnection link, String query, Class<T> type) {
        return link
                .query(
                        query,
                        row -> Map.entry(
                                row.getLong(1), Json.parse(row.getString(2).getBytes(UTF_8), type)))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }
}
