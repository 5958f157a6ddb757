package io.tidewater.scan.slice;

import com.google.common.primitives.Ints;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of all values that a child table has in the column that refers to its parents. Where few parents have children, as with
 * claims on orders, a tenant's load then need not list all its parents. They are gathered once loads have cost as much without them.
 */
final class PresentValues {
    /** Listing a parent, and searching links for it, costs about as much as hashing so many rows. */
    private static final int ROWS_PER_PARENT = 4;
    /** They take 12 bytes each, for at most one row in so many bytes of the memory cache. */
    private static final int CACHE_BYTES_PER_ROW = 512;

    private record Gathered(long batch, HashSieve hashes) {}

    private final TableSlices table;
    private final Column column;
    private final AtomicLong parentsListed = new AtomicLong();
    private final Turn turn = new Turn();
    private volatile @Nullable Gathered gathered;

    PresentValues(TableSlices table, Column column) {
        this.table = table;
        this.column = column;
    }

    /** At least those of the live rows that have not changed since a batch. Null if they are not worth gathering for so many parents. */
    @Nullable
    HashSieve unchangedSince(long batch, TablesAtBatch tables, long parents, Reading reading) {
        HashSieve known = between(batch, tables.batch());
        TableParts parts = tables.parts(table.schema().id());
        Storage storage = table.caches().storage();
        long rows = table.rows(parts);
        if (known != null
                || rows > storage.memory().capacityBytes() / CACHE_BYTES_PER_ROW
                || rows > ROWS_PER_PARENT * parentsListed.addAndGet(parents)) {
            return known;
        }
        return turn.take(
                storage.environment(),
                () -> Objects.requireNonNullElseGet(between(batch, tables.batch()), () -> gather(parts, reading)));
    }

    /** Frees them once the overlay begins after their batch. */
    void trim(long batch) {
        if (between(batch, Long.MAX_VALUE) == null) {
            gathered = null;
        }
    }

    private @Nullable HashSieve between(long firstBatch, long lastBatch) {
        Gathered known = gathered;
        return known != null && firstBatch <= known.batch && known.batch <= lastBatch ? known.hashes : null;
    }

    private HashSieve gather(TableParts parts, Reading reading) {
        List<int[]> hashes = new ArrayList<>();
        Scan.Cursor cursor = new SplitRunner(table.caches())
                .open(SplitPlanner.plan(parts, List.of(column), Predicate.All.TRUE), reading)
                .open()
                .cursor();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            hashes.add(DecodedColumn.forOneUse(batch.columns().getFirst(), ValueOrder.of(column.type()))
                    .hashesOfRuns());
        }
        var sieve = new HashSieve(Ints.concat(hashes.toArray(int[][]::new)));
        gathered = new Gathered(parts.table().batch(), sieve);
        parentsListed.set(0);
        return sieve;
    }
}
