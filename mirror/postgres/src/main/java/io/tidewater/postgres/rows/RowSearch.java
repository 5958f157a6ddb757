package io.tidewater.postgres.rows;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.tidewater.base.Environment;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes rows from a large table without a key by searching the mirror for them. A filtered scan is hundreds of times as
 * fast as filling the {@link RowIndex}, so a table whose rows rarely change needs none, and stays open.
 *
 * <p>Any row with the same content will do, if it is still there. One that the mirror had at a commit is, unless this has
 * deleted it or {@link MirrorWriter#isUntouchedSince something else may have}. It runs on capture's thread.
 */
public final class RowSearch {
    /** A guess at how fast the index is filled. */
    private static final long INDEXED_PER_SECOND = 100_000;

    /** Searches take at most one part in so many of the stream's time. */
    private static final int SHARE_OF_TIME = 20;

    private static final int MAX_ROWS_PER_COMMIT = 100_000;

    public enum Outcome {
        DELETED,
        /** The table must be indexed, and the stream can wait for that. */
        INDEX_NOW,
        /** The table must be indexed, and the stream cannot wait for that. */
        INDEX_HELD
    }

    /** @param ids by content, of rows that the table had after so many commits */
    private record Found(TableSchema schema, long commits, ListMultimap<List<@Nullable Value>, Long> ids) {}

    private final Environment environment;
    private final MirrorWriter mirrorWriter;
    private final StreamWaits waits;
    private final StoredRows stored;
    private final IndexingBudget budget;
    private final Supplier<Optional<Snapshot>> recentMirror;

    /** The ids that the commit in hand has deleted. No two tables share one. */
    private final Set<Long> deleted = new HashSet<>();

    private long deletedAfterCommits;
    private @Nullable Found found;

    /** When the searches so far will have had no more than their share. */
    private long repaidNanos;

    /** @param recentMirror at some commit of the last seconds, if that needs no wait */
    public RowSearch(
            Environment environment,
            MirrorWriter mirrorWriter,
            StreamWaits waits,
            StoredRows stored,
            IndexingBudget budget,
            Supplier<Optional<Snapshot>> recentMirror) {
        this.environment = environment;
        this.mirrorWriter = mirrorWriter;
        this.waits = waits;
        this.stored = stored;
        this.budget = budget;
        this.recentMirror = recentMirror;
        this.repaidNanos = environment.nanoTime();
    }

    /**
     * For a table that is open and not indexed.
     *
     * @param upcoming the rows that will soon be deleted too, to be searched for together
     */
    public Outcome delete(MirroredTable table, byte[] row, Supplier<List<byte[]>> upcoming) {
        if (deletedAfterCommits != mirrorWriter.commits()) {
            deletedAfterCommits = mirrorWriter.commits();
            deleted.clear();
        }
        TableSchema schema = table.schema();
        List<@Nullable Value> content = contentOf(schema, row);
        if (deleteFound(schema, content)) {
            return Outcome.DELETED;
        }
        long start = environment.nanoTime();
        boolean isSpent = budget.isSpent();
        if (isSpent && isKnownToNeedIndex(table)) {
            found = null;
            return Outcome.INDEX_HELD;
        }
        Optional<Snapshot> mirror = stored.mirror();
        long rows = mirror.map(it -> StoredRows.rows(it, table)).orElse(0L);
        if (rows > INDEXED_PER_SECOND && maySearch(mirror.orElseThrow(), table)) {
            search(
                    mirror.orElseThrow(),
                    table,
                    Stream.concat(Stream.of(content), upcoming.get().stream().map(it -> contentOf(schema, it)))
                            .toList());
            repaidNanos = Math.max(repaidNanos, start) + SHARE_OF_TIME * (environment.nanoTime() - start);
            if (deleteFound(schema, content)) {
                return Outcome.DELETED;
            }
        }
        found = null;
        budget.standsSince(start);
        return isSpent || (1000 * rows / INDEXED_PER_SECOND > waits.patience().toMillis() && rows > INDEXED_PER_SECOND)
                ? Outcome.INDEX_HELD
                : Outcome.INDEX_NOW;
    }

    private boolean isKnownToNeedIndex(MirroredTable table) {
        return !hasTimeToSearch()
                || recentMirror
                        .get()
                        .filter(it -> StoredRows.rows(it, table) <= INDEXED_PER_SECOND)
                        .isPresent();
    }

    private boolean hasTimeToSearch() {
        return (repaidNanos - environment.nanoTime()) / SHARE_OF_TIME
                < waits.patience().toNanos();
    }

    /** A scan that indexes the table's rows, if the mirror has them all as they are now. */
    public Optional<RowScan> indexing(MirroredTable table) {
        return stored.mirror()
                .filter(mirror -> mirrorWriter.isSettled(table.schema()) && hasWhole(mirror, table))
                .map(mirror -> mirrorWriter.loadIndex(mirror, table));
    }

    private static boolean hasWhole(Snapshot mirror, MirroredTable table) {
        return !table.isPartial() && mirror.tables().contains(table.schema());
    }

    private boolean deleteFound(TableSchema schema, List<@Nullable Value> content) {
        if (found == null
                || !found.schema().equals(schema)
                || !mirrorWriter.isUntouchedSince(schema, found.commits())
                || !found.ids().containsKey(content)) {
            return false;
        }
        long id = found.ids().get(content).removeLast();
        deleted.add(id);
        mirrorWriter.deleteFound(schema, id);
        return true;
    }

    private boolean maySearch(Snapshot mirror, MirroredTable table) {
        return hasTimeToSearch()
                && deleted.size() < MAX_ROWS_PER_COMMIT
                && mirrorWriter.isUntouchedSince(table.schema(), mirrorWriter.commits())
                && hasWhole(mirror, table);
    }

    /** Finds each row as often as it is listed. What it has found holds even if it cannot finish. */
    private void search(Snapshot mirror, MirroredTable table, List<List<@Nullable Value>> contents) {
        TableSchema schema = table.schema();
        Multiset<List<@Nullable Value>> wanted = HashMultiset.create(contents);
        ListMultimap<List<@Nullable Value>, Long> ids = ArrayListMultimap.create();
        RowScan.Action note = (_, columns, row) -> {
            List<@Nullable Value> content = new ArrayList<>();
            columns.subList(0, columns.size() - 1).forEach(column -> content.add(column.value(row)));
            long id = ((LongVector) columns.getLast()).get(row);
            if (!deleted.contains(id) && wanted.remove(content)) {
                ids.put(content, id);
            }
            return !wanted.isEmpty();
        };
        ScanRequest request = ScanRequest.of(
                table.id(), schema.columns().stream().map(Column::id).toList(), mayMatch(schema, wanted.elementSet()));
        try (var scan = new RowScan(environment, mirror, List.of(new RowScan.Part(request, note)), () -> {})) {
            var _ = waits.attempt(table, scan);
        }
        found = new Found(schema, mirrorWriter.commits(), ids);
    }

    private static Filter mayMatch(TableSchema schema, Collection<List<@Nullable Value>> contents) {
        return new Filter.And(IntStream.range(0, schema.sourceColumns().size())
                .mapToObj(index -> {
                    int id = schema.columns().get(index).id();
                    List<@Nullable Value> values = contents.stream()
                            .map(it -> it.get(index))
                            .distinct()
                            .toList();
                    Filter listed = new Filter.In(
                            id, values.stream().filter(Objects::nonNull).toList());
                    return values.contains(null) ? Filter.or(listed, new Filter.IsNull(id)) : listed;
                })
                .toList());
    }

    /** Without the place of its id. */
    private static List<@Nullable Value> contentOf(TableSchema schema, byte[] row) {
        return RowParts.values(schema, row, 0).subList(0, schema.sourceColumns().size());
    }
}
