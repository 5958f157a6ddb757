package io.tidewater.postgres.install;

import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The application's own objects that use what is installed, such as a view of {@code current_position()}, or lie in its schema. */
public final class Dependents {
    /** A temporary object ends with its session anyway. */
    private static final String NAMES = """
            SELECT DISTINCT pg_describe_object(classid, objid, objsubid)
            FROM pg_namespace n, LATERAL (
              SELECT tableoid, oid FROM pg_proc WHERE pronamespace = n.oid AND proname NOT IN ('guard', 'on_ddl', 'on_truncate')
              UNION ALL SELECT tableoid, oid FROM pg_class WHERE relnamespace = n.oid
              UNION ALL SELECT tableoid, oid FROM pg_type WHERE typnamespace = n.oid) own(catalog, object)
              JOIN pg_depend ON (refclassid, refobjid) = (catalog, object), pg_identify_object_as_address(classid, objid, 0)
            WHERE nspname = '@mirror@' AND deptype = 'n' AND object_names[1] !~ '^(@mirror@|pg_temp[_0-9]*)([.]|$)'
            UNION SELECT pg_describe_object(c.tableoid, c.oid, 0) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname = '@mirror@' AND relkind NOT IN ('i', 'I', 'c') AND relname <> ALL (?::text[])
            UNION SELECT pg_describe_object(catalog, object, 0) FROM pg_namespace n, LATERAL (
              SELECT tableoid, oid, proname FROM pg_proc WHERE pronamespace = n.oid
                AND (pronargs, prorettype, provolatile) <> (0, 'jsonb'::regtype, 'i') -- The form in which state is kept.
              UNION ALL SELECT tableoid, oid, typname FROM pg_type WHERE typnamespace = n.oid AND typarray <> 0
                AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')) inside(catalog, object, name)
            WHERE nspname = '@mirror@' AND name <> ALL (?::text[]) ORDER BY 1""";

    private static final Pattern OWN_NAME = Pattern.compile("(?<=@mirror@\\.)\\w+");

    /** Of all releases. */
    private static final String[] OWN_RELATIONS = {
        "at_commit",
        "commit_hook",
        "excluded_columns",
        "findings",
        "former_identities",
        "history",
        "install_lock",
        "publication_lock",
        "receipts",
        "scratch",
        "secret",
        "settings",
        "view_locks"
    };

    private Dependents() {}

    private static String[] ownRoutinesAndTypes() {
        return Stream.concat(
                        OWN_NAME.matcher(Installation.script()).results().map(MatchResult::group),
                        Pattern.compile("\\s+").splitAsStream(Installation.resource("released-names.txt")))
                .distinct()
                .toArray(String[]::new);
    }

    /** @throws UserError with their names, since uninstalling would drop them too */
    public static void requireNone(SourceConnection link) {
        List<String> names = link.query(NAMES, row -> row.getString(1), OWN_RELATIONS, ownRoutinesAndTypes());
        if (!names.isEmpty()) {
            throw new UserError(link.named("These use Tidewater's schema @mirror@, and would be dropped with it:")
                    + "%n  - %s%nChange or drop them, and uninstall again.".formatted(String.join("\n  - ", names)));
        }
    }
}
