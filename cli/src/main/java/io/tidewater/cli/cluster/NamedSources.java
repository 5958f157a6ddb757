package io.tidewater.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.postgres.TextRules;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.install.Dependents;
import io.tidewater.postgres.install.Installation;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the commands do for the sources that have a name. */
public final class NamedSources {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int LONGEST_NAME_BYTES = 63;

    private NamedSources() {}

    /** The settings of each source, beginning with the first's. */
    public static List<ClusterConfig> withFirst(ClusterConfig config) {
        return Stream.concat(Stream.of(""), config.furtherSources().stream())
                .map(config::forSource)
                .toList();
    }

    /** Prints what mirroring does to each of these databases, or throws with what stands in the way. */
    static void check(ClusterConfig config, List<String> names) {
        if (names.isEmpty()) {
            return;
        }
        Map<String, String> byIdentity = new HashMap<>();
        for (ClusterConfig source : withFirst(config)) {
            ask(source, Installation::databaseIdentity)
                    .map(identity -> byIdentity.put(identity, source.sourceName()))
                    .ifPresent(_ -> {
                        throw new UserError(
                                "The source %s is the same database as another source.".formatted(source.sourceName()));
                    });
        }
        try (SourceConnection first = Primaries.sole(config).connect()) {
            for (String name : names) {
                try (SourceConnection link =
                        Primaries.sole(config.forSource(name)).connect()) {
                    TextRules.of(link).requireLike(TextRules.of(first), name);
                    requireFreeNames(
                            new SourceScope(1, name, config.shards().contains(name)), schemas(link), schemas(first));
                }
                PostgresMirror.check(config.forSource(name));
            }
        }
    }

    private static List<String> schemas(SourceConnection link) {
        return link.query(
                "SELECT nspname FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|tidewater_)'",
                row -> row.getString(1));
    }

    private static void requireFreeNames(SourceScope source, List<String> own, List<String> ofFirst) {
        ofFirst.stream()
                .filter(schema -> source.schemaAtSource(schema).isPresent())
                .forEach(schema -> {
                    throw new UserError(
                            "The first source has a schema %s, and the source %s would take that name. Choose another name for the source."
                                    .formatted(schema, source.name()));
                });
        own.stream()
                .map(source::schema)
                .filter(schema -> schema.getBytes(UTF_8).length > LONGEST_NAME_BYTES)
                .forEach(schema -> {
                    throw new UserError(
                            "The mirror's schema %s would have more than %d bytes. Choose a shorter name for the source."
                                    .formatted(schema, LONGEST_NAME_BYTES));
                });
    }

    /** Brings the databases, the file and capture in line with the amended settings. */
    static LocalCluster change(LocalCluster cluster, ClusterConfig amended) {
        List<String> before = cluster.config().furtherSources();
        List<String> added = amended.furtherSources().stream()
                .filter(name -> !before.contains(name))
                .toList();
        List<String> removed = before.stream()
                .filter(name -> !amended.furtherSources().contains(name))
                .toList();
        requireUpgraded(cluster, added);
        check(amended, added);
        removed.forEach(name -> ask(cluster.config().forSource(name), link -> {
            Dependents.requireNone(link);
            return true;
        }));
        // Capture reads its sources from the file as it starts, which `up` does next.
        var _ = PostgresMirror.stopCapture(cluster);
        removed.forEach(name -> uninstall(cluster.config().forSource(name)));
        LocalCluster changed = cluster.reconfigured(amended);
        added.forEach(name -> PostgresMirror.install(amended.forSource(name)));
        return changed;
    }

    /** A node of an earlier release could not read the entries that name the sources. */
    private static void requireUpgraded(LocalCluster cluster, List<String> added) {
        List<String> older = added.isEmpty()
                ? List.of()
                : cluster.status().nodes().stream()
                        .filter(node -> node.up()
                                && node.role() != Role.STORE
                                && !node.gauges().containsKey(Gauges.MAX_SOURCES))
                        .map(ClusterStatus.NodeStatus::name)
                        .toList();
        if (!older.isEmpty()) {
            throw new UserError("Upgrade %s before you add a source.".formatted(String.join(", ", older)));
        }
    }

    private static void uninstall(ClusterConfig source) {
        SourceConnection link;
        try {
            link = Primaries.sole(source).connect();
        } catch (UserError e) {
            System.err.printf(
                    "The source %s does not answer, so its replication slot %s and its triggers stay there. To remove those, add it again once it answers, and remove it then. %s%n",
                    source.sourceName(), SourceDatabase.of(source).name(), e.getMessage());
            return;
        }
        try (link) {
            var _ = Installation.uninstall(link, System.err::println);
        }
    }

    private static <T> Optional<T> ask(ClusterConfig source, Function<SourceConnection, T> question) {
        return Primaries.askLastFollowed(source, PATIENCE, question);
    }
}
