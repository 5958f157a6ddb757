package io.tidewater.postgres.copy;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.Refusals;
import io.tidewater.postgres.read.GenerationCheck;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.SlotSnapshot;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.postgres.schema.StoredGenerations;
import io.tidewater.table.RowDigest;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A snapshot of the database that holds exactly the commits up to a known place in the log, for {@code verify}. */
public final class SourceDigests implements AutoCloseable {
    private static final long PAGES_PER_QUERY = 2 * PageRange.USUAL_PAGES;

    private final ClusterConfig config;
    private final SourceDatabase database;
    private final SourceConnection link;
    private final long endOfLog;
    private final String snapshot;
    private final Optional<Standby> standby;

    private SourceDigests(
            ClusterConfig config,
            SourceDatabase database,
            SourceConnection link,
            long endOfLog,
            Optional<Standby> standby) {
        this.standby = standby;
        this.config = config;
        this.database = database;
        this.link = link;
        this.endOfLog = endOfLog;
        this.snapshot = VisibleTransactions.export(link);
        link.keepAlive();
    }

    /** Waits for the transactions that are now writing to end. Only a new slot ties a snapshot to a place. */
    public static SourceDigests take(ClusterConfig config, SourceDatabase database) {
        return take(config, new SourceConnections(database));
    }

    /** @param links closing them from another thread ends the wait */
    public static SourceDigests take(ClusterConfig config, SourceConnections links) {
        SourceConnection link = links.connect();
        try {
            return new SourceDigests(config, links.database(), link, SlotSnapshot.begin(link, links), Optional.empty());
        } catch (RuntimeException e) {
            link.close();
            throw e;
        }
    }

    /** The same on a standby, which needs no slot and waits for no transaction. Empty if its replay never pauses. */
    public static Optional<SourceDigests> take(ClusterConfig config, SourceDatabase primary, Standby standby) {
        SourceConnection link = standby.connect();
        Optional<SourceDigests> taken = Optional.empty();
        try {
            taken = standby.tryExactSnapshot(link)
                    .map(exact -> new SourceDigests(config, primary, link, exact.endOfLog(), Optional.of(standby)));
            return taken;
        } finally {
            if (taken.isEmpty()) {
                link.close();
            }
        }
    }

    public long endOfLog() {
        return endOfLog;
    }

    /**
     * The digest of each table that should be mirrored. Its rows are counted as a user counts them, so it differs from the
     * mirror's if some are not in the table's own files.
     *
     * @param mirrored the mirror's tables, which say only which columns it holds as text
     */
    public Map<TableSchema, RowDigest> compute(List<TableSchema> mirrored) {
        Map<TableSchema, RowDigest> digests = new HashMap<>();
        try (var readers = new CopyReaders(database, Math.toIntExact(config.get(Settings.SOURCE_COPY_WORKERS)))) {
            for (long oid : Installation.tables(link)) {
                SourceTable.describe(link, oid).ifPresent(source -> {
                    MirroredTable table = MirroredTable.create(0, source, false, textColumns(source, mirrored));
                    List<CompletableFuture<Long>> counts = Leaf.of(link, source.leaves()).stream()
                            .filter(_ -> !MaterializedViews.isUnpopulated(table.schema()))
                            .map(leaf -> readers.submit(
                                    standby,
                                    session -> session.visit(
                                            leaf,
                                            Optional.of(snapshot),
                                            Duration.ZERO,
                                            SourceTableReader::countAsUser)))
                            .toList();
                    long hash = digest(readers, table).hash();
                    digests.put(
                            table.schema(),
                            new RowDigest(
                                    counts.stream()
                                            .mapToLong(PageSweep::resultOf)
                                            .sum(),
                                    hash));
                });
            }
        }
        return digests;
    }

    /** A sentence on each table that should be mirrored, but is left out and so has no digest. */
    public List<String> leftOut() {
        return Stream.concat(Refusals.sentences(link).stream(), Installation.outOfReach(link).values().stream())
                .toList();
    }

    /** The names of the columns that only one side has, or that have another place or type there. */
    public Set<String> misdeclared(TableSchema mirrored) {
        return describe(mirrored)
                .map(source -> MirroredTable.create(0, source, false, textColumns(source, List.of(mirrored))))
                .stream()
                .flatMap(table ->
                        Sets.symmetricDifference(declarations(table.schema()), declarations(mirrored)).stream())
                .map(Declaration::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private record Declaration(int place, String name, ColumnType type) {}

    private static Set<Declaration> declarations(TableSchema table) {
        return table.sourceColumns().stream()
                .map(column -> new Declaration(Column.place(column.id()), column.name(), column.type()))
                .collect(Collectors.toSet());
    }

    private Optional<SourceTable> describe(TableSchema mirrored) {
        return oidOf(mirrored).flatMap(oid -> SourceTable.describe(link, oid));
    }

    /**
     * The names of the table's generated columns for which queries would not get the source's values. The log lacks
     * those, so no digest has them.
     */
    public Set<String> miscomputed(TableSchema mirrored) {
        SourceTable source = describe(mirrored).orElse(null);
        if (source == null) {
            return Set.of();
        }
        Set<String> names =
                Sets.symmetricDifference(definitions(source.attributes()), definitions(mirrored.attributes())).stream()
                        .map(List::getFirst)
                        .collect(Collectors.toCollection(TreeSet::new));
        if (!StoredGenerations.of(source).isEmpty()) {
            try (var readers = new CopyReaders(database, Math.toIntExact(config.get(Settings.SOURCE_COPY_WORKERS)))) {
                inPieces(
                                readers,
                                source,
                                (visit, range) ->
                                        GenerationCheck.miscomputed(visit, source, mirrored, range.condition()))
                        .forEach(names::addAll);
            }
        }
        return names;
    }

    /**
     * Must follow a difference. PostgreSQL finds files and columns, and prints values, by its newest catalog, whatever
     * the snapshot.
     *
     * @throws TableChanged if DDL since the snapshot may be the cause
     */
    public void requireUnchanged(TableSchema mirrored) {
        oidOf(mirrored).ifPresent(oid -> {
            try (SourceConnection now = database.connect()) {
                if (!Shape.of(link, oid).equals(Shape.of(now, oid))) {
                    throw new TableChanged();
                }
            }
        });
    }

    private record Shape(Optional<SourceTable> description, List<Long> files) {
        static Shape of(SourceConnection link, long oid) {
            Optional<SourceTable> table = SourceTable.describe(link, oid);
            List<Leaf> leaves = Leaf.of(link, table.map(SourceTable::leaves).orElse(List.of(oid)));
            return new Shape(table, leaves.stream().map(Leaf::file).toList());
        }
    }

    private Optional<Long> oidOf(TableSchema mirrored) {
        return link
                .query(
                        "SELECT c.oid::bigint FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = ? AND relname = ?",
                        row -> row.getLong(1),
                        mirrored.namespace(),
                        mirrored.name())
                .stream()
                .findFirst();
    }

    private static Set<List<String>> definitions(Attributes table) {
        return GeneratedColumn.of(table).stream()
                .map(column -> List.of(column.name(), column.expression().orElse("")))
                .collect(Collectors.toSet());
    }

    private <T> Stream<T> inPieces(
            CopyReaders readers, SourceTable table, BiFunction<OwnerSession.Visit, PageRange, T> read) {
        List<CompletableFuture<T>> parts = Leaf.of(link, table.leaves()).stream()
                .flatMap(leaf -> Streams.stream(leaf.ranges(0, PAGES_PER_QUERY)))
                .map(range -> readers.submit(
                        standby,
                        session -> session.visit(
                                range.leaf(), Optional.of(snapshot), Duration.ZERO, visit -> read.apply(visit, range))))
                .toList();
        return parts.stream().map(PageSweep::resultOf);
    }

    /** By leaf, its file at the snapshot. */
    public Map<Long, Long> files(SourceTable table) {
        return Leaf.of(link, table.leaves()).stream().collect(Collectors.toMap(Leaf::oid, Leaf::file));
    }

    /**
     * Of one table, over one further connection. Once the snapshot's own is closed, it fails at the next piece.
     *
     * @throws TableChanged if it has other partitions at the snapshot
     */
    public RowDigest digest(MirroredTable table) {
        if (SourceTable.describe(link, table.source().oid())
                .filter(now -> !Set.copyOf(now.leaves())
                        .equals(Set.copyOf(table.source().leaves())))
                .isPresent()) {
            throw new TableChanged();
        }
        try (var readers = new CopyReaders(database, 1)) {
            return digest(readers, table);
        }
    }

    private RowDigest digest(CopyReaders readers, MirroredTable table) {
        // Without the row id, which only the mirror has. Its bit in the map of nulls must go with it.
        TableSchema full = table.schema();
        var schema = new TableSchema(0, 1, full.namespace(), full.name(), full.sourceColumns(), List.of());
        var plain = new MirroredTable(table.source(), schema, false, table.textColumns(), table.labels(), List.of());
        return inPieces(readers, table.source(), (visit, range) -> {
                    RowDigest[] sum = {RowDigest.EMPTY};
                    new SourceTableReader(plain)
                            .read(
                                    visit,
                                    range.condition(),
                                    row -> sum[0] = sum[0].plus(RowDigest.of(schema, row.buffer(), 0)));
                    return sum[0];
                })
                .reduce(RowDigest.EMPTY, RowDigest::plus);
    }

    private static Set<Integer> textColumns(SourceTable source, List<TableSchema> mirrored) {
        return mirrored.stream()
                .filter(table -> table.namespace().equals(source.namespace())
                        && table.name().equals(source.name()))
                .flatMap(table -> table.columns().stream())
                .filter(column -> column.type().kind() == ColumnType.Kind.OTHER)
                .map(column -> Column.place(column.id()))
                .collect(Collectors.toSet());
    }

    @Override
    public void close() {
        link.close();
    }
}
