package io.tidewater.postgres.install;

import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
            WHERE nspname = '@mirror@' AND deptype = 'n' AND object_names[1] !~ '^(@mirror@|pg_temp[_0-9]*)([.]|$)'""";

    /** The schema's contents, apart from what is made after an install, and whether any release has used the name. */
    private static final String CONTENTS = """
            SELECT pg_describe_object(catalog, object, 0), name = ANY (CASE WHEN is_relation THEN ?::text[] ELSE ?::text[] END)
            FROM pg_namespace n, LATERAL (
              SELECT tableoid, oid, relname, true FROM pg_class WHERE relnamespace = n.oid AND relkind NOT IN ('i', 'I', 'c')
                AND relname <> 'uninstall_before_pg_upgrade'
              UNION ALL SELECT tableoid, oid, proname, false FROM pg_proc WHERE pronamespace = n.oid
                AND (pronargs, prorettype, provolatile) <> (0, 'jsonb'::regtype, 'i') -- The form in which state is kept.
              UNION ALL SELECT tableoid, oid, typname, false FROM pg_type WHERE typnamespace = n.oid AND typarray <> 0
                AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')) inside(catalog, object, name, is_relation)
            WHERE nspname = '@mirror@'""";

    /** Tells whether an earlier release has put its functions back since the list was made, as a capture node of it would. */
    private static final String RELEASE =
            "(SELECT sum(hashtext(prosrc))::text FROM pg_proc WHERE oid = to_regproc('@mirror@.prepare_table'))";

    private record Content(String description, boolean hasReleasedName) {}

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
        "marks",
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

    private static List<Content> contents(SourceConnection link) {
        return link.query(
                CONTENTS,
                row -> new Content(row.getString(1), row.getBoolean(2)),
                OWN_RELATIONS,
                ownRoutinesAndTypes());
    }

    /** What lies in the schema though no install has made it. Releases up to 0.5.1 kept no list, so there only names tell. */
    private static Set<String> strangers(SourceConnection link) {
        Set<String> installed = Installation.has(link, "installed_objects")
                ? Set.copyOf(link.query(
                        "SELECT key FROM jsonb_each_text(@mirror@.installed_objects()) WHERE value = " + RELEASE,
                        row -> row.getString(1)))
                : Set.of();
        return contents(link).stream()
                .filter(it -> installed.isEmpty() ? !it.hasReleasedName() : !installed.contains(it.description()))
                .map(Content::description)
                .collect(Collectors.toSet());
    }

    /** Runs an install, and lists in the database what it has made or kept. */
    static void noteInstalled(SourceConnection link, Runnable install) {
        Set<String> strangers = strangers(link);
        install.run();
        link.update(
                "SELECT @mirror@.keep('installed_objects', jsonb_object_agg(object, %s)) FROM unnest(?::text[]) object"
                        .formatted(RELEASE),
                (Object) contents(link).stream()
                        .map(Content::description)
                        .filter(description -> !strangers.contains(description))
                        .toArray(String[]::new));
    }

    /** @throws UserError with their names, since uninstalling would drop them too */
    public static void requireNone(SourceConnection link) {
        Set<String> names = new TreeSet<>(link.query(NAMES, row -> row.getString(1)));
        names.addAll(strangers(link));
        if (!names.isEmpty()) {
            throw new UserError(link.named("These use Tidewater's schema @mirror@, and would be dropped with it:")
                    + "%n  - %s%nChange or drop them, and uninstall again.".formatted(String.join("\n  - ", names)));
        }
    }
}
