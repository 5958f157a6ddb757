package io.tidewater.cli.command;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.Addresses;
import io.tidewater.cli.cluster.JoinedNodes;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The user, and the tables and feeds, that a {@link UserCommand} is about. */
final class GrantOptions {
    private static final String FEED_SUFFIX = "$changes";
    private static final String HISTORY_SUFFIX = "$history";
    private static final int ATTEMPTS = 20;
    private static final Duration POLL = Duration.ofMillis(500);

    interface Listing {
        List<Table> get() throws SQLException;
    }

    interface Doubt {
        boolean concerns(Table table) throws SQLException;
    }

    record Table(int id, String schema, String name) {
        String fullName() {
            return schema + "." + name;
        }

        boolean isNamesakeOf(Table other) {
            return id != other.id && schema.equals(other.schema) && name.equals(other.name);
        }
    }

    @Parameters(index = "0", paramLabel = "NAME", description = "The user's name.")
    String user = "";

    @Parameters(
            index = "1..*",
            paramLabel = "TABLE",
            description =
                    "A table, as name or schema.name, its feed, as 'name$$changes', or its history, as 'name$$history'.")
    List<String> names = List.of();

    @Option(names = "--all", description = "Every table, future ones too.")
    boolean all;

    @Option(names = "--schema", paramLabel = "SCHEMA", description = "Like --all, within one schema.")
    List<String> schemas = new ArrayList<>();

    @Option(names = "--feeds", description = "The change feeds of the chosen tables, in place of the tables.")
    boolean feeds;

    @Option(names = "--history", description = "The histories of the chosen tables, in place of the tables.")
    boolean history;

    @Option(
            names = "--unrestricted",
            description =
                    "Every row and column of the named tables, whatever the source's row security and column privileges.")
    boolean unrestricted;

    void requireSome() {
        if (!all && names.isEmpty() && schemas.isEmpty()) {
            throw new UserError("Name some tables, or give --schema or --all.");
        }
    }

    /** Asks the mirror only if a name must be looked up, so that {@code --all} works while no query node does. */
    List<Table> known(ClusterConfig config) throws SQLException {
        if (names.isEmpty() && schemas.isEmpty()) {
            return List.of();
        }
        try (Connection live = connect(config)) {
            return settled(() -> mirroredTables(live), table -> NameDoubts.isInDoubt(live, table), POLL);
        }
    }

    /** The mirror's tables, once the name of none that is named is in doubt. After ordinary DDL that takes a moment. */
    List<Table> settled(Listing listing, Doubt doubt, Duration poll) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            List<Table> known = listing.get();
            List<Table> named = namedAmong(known);
            boolean doubted = false;
            for (Table table : named) {
                doubted |= doubt.concerns(table);
            }
            // A doubt may have ended with a rename just after the first listing.
            if (!doubted && named.equals(namedAmong(listing.get()))) {
                return known;
            } else if (attempt == ATTEMPTS) {
                throw new UserError(
                        "One of %s is being copied or described again, and may have another name in PostgreSQL. Try again once it can be read, or use --schema or --all."
                                .formatted(String.join(", ", names)));
            }
            Environment.SYSTEM.sleep(poll);
        }
    }

    private List<Table> namedAmong(List<Table> known) {
        return names.stream()
                .flatMap(name -> find(known, name, "")
                        .or(() -> find(known, name, FEED_SUFFIX))
                        .or(() -> find(known, name, HISTORY_SUFFIX))
                        .stream())
                .flatMap(id -> known.stream().filter(table -> table.id == id))
                .toList();
    }

    Grants toGrant(List<Table> known) {
        for (String schema : schemas) {
            if (known.stream().noneMatch(table -> table.schema.equals(schema))) {
                throw new UserError("The mirror has no table in a schema '%s'.".formatted(schema));
            }
        }
        Grants named = named(known);
        if (unrestricted && (all || !schemas.isEmpty() || names.isEmpty())) {
            throw new UserError("--unrestricted takes tables by name, and neither --all nor --schema.");
        }
        return unrestricted ? named.withUnrestricted(idsOf(named)) : named;
    }

    private static Set<Integer> idsOf(Grants named) {
        return Sets.union(named.tables().tableIds(), named.feeds().tableIds());
    }

    /** A user that is as at the source gets its tables from there, so a grant of one here would mislead. */
    Grants addedTo(Grants held, List<Table> known) {
        Grants more = toGrant(known);
        if (held.asSource() && !unrestricted && choosesFromSource(more.tables(), known)) {
            throw new UserError(
                    "'%s' reads what its role may read at the source, so grant tables there. Only --feeds, --history and --unrestricted apply here."
                            .formatted(user));
        }
        return held.plus(more);
    }

    private static boolean choosesFromSource(Selection chosen, List<Table> known) {
        return chosen.all()
                || known.stream()
                        .anyMatch(table -> !Grants.OWN_IDS.contains(table.id)
                                && (chosen.spans(table.schema)
                                        || chosen.tableIds().contains(table.id)));
    }

    /** A feed shows its table's rows, so it goes with the table. Refuses what would leave something named readable. */
    Grants revokedFrom(Grants held, List<Table> known) {
        Grants named = named(known);
        for (String schema : schemas) {
            if (!held.tables().spans(schema)
                    && !held.feeds().spans(schema)
                    && !held.histories().spans(schema)
                    && known.stream().noneMatch(table -> table.schema.equals(schema))) {
                throw new UserError("The mirror has no table in a schema '%s'.".formatted(schema));
            }
        }
        if (unrestricted) {
            Selection bySchema =
                    inSchemas(Selection.ofTables(held.unrestricted()), feeds ? named.feeds() : named.tables(), known);
            return held.withUnrestricted(
                    all
                            ? Set.of()
                            : Sets.difference(held.unrestricted(), Sets.union(idsOf(named), bySchema.tableIds())));
        } else if (held.asSource()
                && choosesFromSource(named.tables(), known)
                && !(idsOf(held).containsAll(idsOf(named)) && !all && schemas.isEmpty())) {
            throw new UserError(
                    "'%s' reads what its role may read at the source, so revoke tables there. Only --feeds, --history and --unrestricted apply here."
                            .formatted(user));
        }
        Grants fewer = named.plus(new Grants(Selection.NONE, named.tables()));
        Grants left = held.minus(fewer);
        requireGone(left.tables(), fewer.tables(), known, "tables");
        requireGone(left.feeds(), fewer.feeds(), known, "feeds");
        requireGone(left.histories(), fewer.histories(), known, "histories");
        return left.minus(new Grants(
                        inSchemas(left.tables(), fewer.tables(), known), inSchemas(left.feeds(), fewer.feeds(), known))
                .withHistories(inSchemas(left.histories(), fewer.histories(), known)));
    }

    private void requireGone(Selection left, Selection fewer, List<Table> known, String kind) {
        Stream.concat(
                        fewer.schemas().stream(),
                        known.stream()
                                .filter(table -> fewer.tableIds().contains(table.id))
                                .map(Table::schema))
                .filter(left::spans)
                .findFirst()
                .ifPresent(schema -> {
                    throw new UserError("'%s' may read all %s%s. Revoke %s, then grant the %2$s to keep."
                            .formatted(
                                    user,
                                    kind,
                                    left.all() ? "" : " in " + schema,
                                    left.all() ? "--all" : "--schema " + schema));
                });
    }

    /** A table that is out of the mirror returns with its grants, and may be in any schema. */
    private static Selection inSchemas(Selection held, Selection chosen, List<Table> known) {
        if (chosen.schemas().isEmpty()) {
            return Selection.NONE;
        }
        Set<Integer> ids = new HashSet<>(held.tableIds());
        known.stream().filter(table -> !chosen.schemas().contains(table.schema)).forEach(table -> ids.remove(table.id));
        return Selection.ofTables(ids);
    }

    private Grants named(List<Table> known) {
        Set<Integer> tableIds = new HashSet<>();
        Set<Integer> feedIds = new HashSet<>();
        Set<Integer> historyIds = new HashSet<>();
        for (String name : names) {
            Optional<Integer> table = find(known, name, "");
            table.ifPresent(tableIds::add);
            Optional<Integer> past = table.isEmpty() ? find(known, name, HISTORY_SUFFIX) : Optional.empty();
            past.ifPresent(historyIds::add);
            if (table.isEmpty() && past.isEmpty()) {
                feedIds.add(find(known, name, FEED_SUFFIX)
                        .orElseThrow(() -> new UserError("The mirror has no table '%s'.".formatted(name))));
            }
        }
        var chosen = new Selection(all, Set.copyOf(schemas), tableIds);
        return new Grants(feeds || history ? Selection.NONE : chosen, feeds ? chosen : Selection.NONE)
                .withHistories(history ? chosen : Selection.NONE)
                .plus(new Grants(Selection.NONE, Selection.ofTables(feedIds))
                        .withHistories(Selection.ofTables(historyIds)));
    }

    private static Optional<Integer> find(List<Table> known, String name, String suffix) {
        Optional<Table> found = Stream.of("public." + name, name)
                .flatMap(full -> known.stream().filter(table -> full.equals(table.fullName() + suffix)))
                .findFirst();
        if (found.isPresent() && known.stream().anyMatch(found.get()::isNamesakeOf)) {
            throw new UserError(
                    "Two tables or views are called '%s' until capture has described both again. Try again then."
                            .formatted(found.get().fullName()));
        }
        return found.map(Table::id);
    }

    /** In words, such as {@code all tables in sales, public.invoices$changes}. */
    static List<String> describe(Grants grants, List<Table> known) {
        return Streams.concat(
                        Stream.of("as at the source").filter(_ -> grants.asSource()),
                        describe(grants.tables(), known, "all tables", ""),
                        describe(grants.feeds(), known, "all feeds", FEED_SUFFIX),
                        describe(grants.histories(), known, "all histories", HISTORY_SUFFIX),
                        describe(Selection.ofTables(grants.unrestricted()), known, "", " unrestricted"))
                .toList();
    }

    private static Stream<String> describe(Selection chosen, List<Table> known, String everything, String suffix) {
        return Stream.of(
                        Stream.of(everything).filter(_ -> chosen.all()),
                        chosen.schemas().stream().map(schema -> everything + " in " + schema),
                        known.stream()
                                .filter(table -> chosen.tableIds().contains(table.id))
                                .map(table -> table.fullName() + suffix)
                                .sorted())
                .flatMap(part -> part);
    }

    static List<Table> mirroredTables(ClusterConfig config) throws SQLException {
        try (Connection live = connect(config)) {
            return mirroredTables(live);
        }
    }

    private static Connection connect(ClusterConfig config) throws SQLException {
        return DriverManager.getConnection(
                new Addresses(JoinedNodes.withLiveQueryNodes(config)).mirrorJdbcUrl("live", 0));
    }

    /** Not from {@code tidewater.views}, which translates every view. */
    private static List<Table> mirroredTables(Connection live) throws SQLException {
        try (Statement statement = live.createStatement();
                ResultSet rows = statement.executeQuery("""
                        SELECT first_id, schema, name FROM pg_tidewater.tables
                        UNION ALL SELECT id, schema, name FROM pg_catalog.tidewater_view_ids""")) {
            List<Table> tables = new ArrayList<>();
            while (rows.next()) {
                tables.add(new Table(rows.getInt(1), rows.getString(2), rows.getString(3)));
            }
            return tables;
        }
    }
}
