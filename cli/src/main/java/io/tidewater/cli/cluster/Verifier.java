package io.tidewater.cli.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.SourceStatus;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.RowDigest;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceScope;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares every table of the source with the mirror in the store, at one position, while traffic runs. */
public final class Verifier {
    private static final long CACHE_BYTES =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);
    /** A small table's time is all spent waiting for the store. */
    private static final int TABLES_AT_ONCE = 32;

    private static final Duration CAPTURE_PATIENCE = Duration.ofMinutes(2);

    /**
     * A digest is absent where that side has no such table.
     *
     * @param misdeclared the columns whose names or types differ
     * @param miscomputed the generated columns for which queries would not get the source's values
     */
    public record TableResult(
            String name,
            Optional<RowDigest> source,
            Optional<RowDigest> mirror,
            Set<String> misdeclared,
            Set<String> miscomputed) {
        public TableResult(String name, Optional<RowDigest> source, Optional<RowDigest> mirror) {
            this(name, source, mirror, Set.of(), Set.of());
        }

        public boolean equal() {
            return source.equals(mirror) && misdeclared.isEmpty() && miscomputed.isEmpty();
        }

        public String describe() {
            if (source.isEmpty() || mirror.isEmpty()) {
                return "%s: DIFFERENT, it is only in the %s".formatted(name, source.isEmpty() ? "mirror" : "source");
            }
            if (!misdeclared.isEmpty()) {
                return "%s: DIFFERENT in the columns %s".formatted(name, String.join(", ", misdeclared));
            }
            if (source.equals(mirror) && !miscomputed.isEmpty()) {
                return "%s: DIFFERENT in what is generated for %s".formatted(name, String.join(", ", miscomputed));
            }
            return equal()
                    ? "%s: %,d rows, equal".formatted(name, source.get().rows())
                    : "%s: DIFFERENT, %,d rows in the source and %,d in the mirror, with other checksums"
                            .formatted(name, source.get().rows(), mirror.get().rows());
        }
    }

    /**
     * @param positions one, unless the comparison took longer than replaced files are kept
     * @param uncompared a sentence on each table that should be mirrored, but could not be read
     */
    public record Result(List<Long> positions, List<TableResult> tables, List<String> uncompared) {
        public List<String> differences() {
            return tables.stream()
                    .filter(table -> !table.equal())
                    .map(TableResult::describe)
                    .toList();
        }
    }

    private Verifier() {}

    /** @param share of each table's ranges of keys, drawn at random; 1 for all rows */
    public static Result verify(ClusterConfig config, double share) throws SQLException {
        if (share < 1 && PostgresMirror.isUsedBy(config)) {
            throw new UserError("Only the built-in source can be sampled.");
        }
        try (S3ObjectStore store = S3ObjectStore.open(config)) {
            return PostgresMirror.isUsedBy(config)
                    ? verifyAll(config, store)
                    : new RangeVerifier(config, store, share).verify();
        }
    }

    static ExactReader reader(ClusterConfig config, ObjectStore store) {
        return new ExactReader(Environment.SYSTEM, store, config.id(), CACHE_BYTES);
    }

    /** Each source at a position of its own. One that cannot be compared does not keep the others from it. */
    private static Result verifyAll(ClusterConfig config, ObjectStore store) {
        List<Long> positions = new ArrayList<>();
        List<TableResult> tables = new ArrayList<>();
        List<String> uncompared = new ArrayList<>();
        for (ClusterConfig source : NamedSources.withFirst(config)) {
            try {
                Result result = verifyPostgres(source, store, scopeOf(source, store));
                positions.addAll(result.positions());
                tables.addAll(result.tables());
                uncompared.addAll(result.uncompared());
            } catch (UserError e) {
                if (config.furtherSources().isEmpty()) {
                    throw e;
                }
                uncompared.add(SourceStatus.prefix(source.shownSourceName()) + e.getMessage());
            }
        }
        if (positions.isEmpty()) {
            throw new UserError(String.join(" ", uncompared));
        }
        return new Result(positions, tables, uncompared);
    }

    private static SourceScope scopeOf(ClusterConfig source, ObjectStore store) {
        return Metalog.chain(store, Environment.SYSTEM, source.id())
                .head()
                .map(head -> MetalogEntry.decode(head.payload()))
                .orElse(MetalogEntry.EMPTY)
                .source(source.sourceName())
                .orElseThrow(() -> new UserError("Capture has not added it to the mirror yet."));
    }

    private static Result verifyPostgres(ClusterConfig config, ObjectStore store, SourceScope scope) {
        var reader = new ExactReader(Environment.SYSTEM, store, config.id(), CACHE_BYTES, scope);
        Function<TableSchema, String> name = table ->
                name(scope.schema(table.namespace()), table.name()) + (scope.isShard() ? " in " + scope.name() : "");
        while (true) {
            Optional<SourceCursor> before = PostgresCaptureNode.lastPublished(config, store);
            try (SourceDigests source = SourceDigests.take(config, Primaries.followed(config, store))) {
                long position = PostgresCaptureNode.positionOf(source.endOfLog(), config, store);
                // If the log has gone back, only capture's next commit shows that.
                if (before.filter(cursor -> cursor.position().value() >= position)
                        .flatMap(cursor -> Superseded.of(
                                snapshotAt(reader, cursor.position().value() + 1)
                                        .database()))
                        .isPresent()) {
                    continue;
                }
                Snapshot snapshot = snapshotAt(reader, position);
                // Positions that a new copy of everything or a restart has skipped have the old rows.
                if (PostgresCaptureNode.lastPublished(config, store)
                                .map(SourceCursor::historyHash)
                                .equals(before.map(SourceCursor::historyHash))
                        && PostgresCaptureNode.positionOf(source.endOfLog(), config, store) == position) {
                    return compare(source, reader, snapshot, name);
                }
            }
        }
    }

    private static Result compare(
            SourceDigests source, ExactReader reader, Snapshot snapshot, Function<TableSchema, String> name) {
        long position = snapshot.position().value();
        var mirrored = new FutureTask<>(() -> mirrorDigests(reader, snapshot, name));
        Thread.ofPlatform().daemon().start(mirrored);
        Map<String, RowDigest> digests = source.compute(snapshot.tables()).entrySet().stream()
                .collect(Collectors.toMap(table -> name.apply(table.getKey()), Map.Entry::getValue));
        Map<String, Set<String>> misdeclared =
                snapshot.tables().stream().collect(Collectors.toMap(name, source::misdeclared));
        Map<String, Set<String>> miscomputed =
                snapshot.tables().stream().collect(Collectors.toMap(name, source::miscomputed));
        List<TableResult> results = compare(List.of(position), digests, join(mirrored)).tables().stream()
                .map(it -> new TableResult(
                        it.name(),
                        it.source(),
                        it.mirror(),
                        misdeclared.getOrDefault(it.name(), Set.of()),
                        miscomputed.getOrDefault(it.name(), Set.of())))
                .toList();
        Set<String> different = results.stream()
                .filter(it -> !it.equal())
                .map(TableResult::name)
                .collect(Collectors.toSet());
        snapshot.tables().stream()
                .filter(table -> different.contains(name.apply(table)))
                .forEach(source::requireUnchanged);
        return new Result(List.of(position), results, source.leftOut());
    }

    static Snapshot snapshotAt(ExactReader reader, long position) {
        return reader.at(new Position(position), CAPTURE_PATIENCE)
                .orElseThrow(() -> new UserError(
                        "The mirror has not reached position %d. `tidewater status` says why.".formatted(position)));
    }

    private static Map<String, RowDigest> mirrorDigests(
            ExactReader reader, Snapshot snapshot, Function<TableSchema, String> name) {
        return Lists.partition(snapshot.tables(), TABLES_AT_ONCE).stream()
                .flatMap(wave -> Environment.SYSTEM
                        .inParallel(wave, table -> Map.entry(name.apply(table), reader.digest(snapshot, table)))
                        .stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    static String name(TableSchema table) {
        return name(table.namespace(), table.name());
    }

    private static String name(String schema, String table) {
        return schema.equals("public") ? table : schema + "." + table;
    }

    static Result compare(List<Long> positions, Map<String, RowDigest> source, Map<String, RowDigest> mirror) {
        return new Result(
                positions,
                Sets.union(source.keySet(), mirror.keySet()).stream()
                        .sorted()
                        .map(name -> new TableResult(
                                name, Optional.ofNullable(source.get(name)), Optional.ofNullable(mirror.get(name))))
                        .toList(),
                List.of());
    }

    private static <T> T join(Future<T> task) {
        try {
            return task.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new UserError(
                    "Cannot read the mirror: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }
}
