package io.tidewater.scan.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the chunks share that differ only in their masks. The values may move to the disk cache, while their bounds and hashes stay in memory. */
final class ChunkColumns {
    private static final int OWN_BYTES = 160;
    private static final int BYTES_PER_COLUMN = 32;
    /** The number of nulls, the least value and the greatest. */
    private static final int BOUNDS = 3;

    private static final int UNKNOWN = -1;

    private record Hashes(int place, int[] ofRows) {}

    private final ChunkLayout layout;
    private final int rows;
    private final long @Nullable [] bounds;
    private final int[] firstKeyHashes;
    private final @Nullable RowAges ages;
    private volatile List<Hashes> hashes = List.of();
    /** One of these two is always set. */
    private volatile DecodedColumn @Nullable [] held;

    private volatile @Nullable StoredPage stored;
    private final long heldBytes;

    ChunkColumns(ChunkLayout layout, List<ColumnVector> vectors, @Nullable RowAges ages) {
        this.layout = layout;
        this.ages = ages;
        rows = vectors.getFirst().size();
        var columns = new DecodedColumn[vectors.size()];
        for (int i = 0; i < columns.length; i++) {
            ValueOrder order = ValueOrder.of(layout.columns().get(i).type());
            columns[i] = rows > Chunk.FEW_ROWS
                    ? DecodedColumn.of(vectors.get(i), order)
                    : DecodedColumn.forOneUse(vectors.get(i), order);
        }
        bounds = rows > Chunk.FEW_ROWS ? boundsOf(layout, place -> statsOf((LongVector) vectors.get(place))) : null;
        firstKeyHashes = columns[layout.firstKeyPlace()].hashesOfRuns();
        heldBytes = bytesOf(columns);
        held = columns;
    }

    ChunkColumns(ChunkLayout layout, StoredPage page, RowGroup group, int[] firstKeyHashes, @Nullable RowAges ages) {
        this.layout = layout;
        this.firstKeyHashes = firstKeyHashes;
        this.ages = ages;
        rows = group.rows();
        bounds = boundsOf(layout, place -> group.stats(layout.columns().get(place)));
        heldBytes = 0;
        stored = page;
    }

    static long bytesOf(@Nullable DecodedColumn[] columns) {
        long bytes = 0;
        for (DecodedColumn column : columns) {
            bytes += BYTES_PER_COLUMN + (column == null ? 0 : column.retainedBytes());
        }
        return bytes;
    }

    /** Only integers are bounded. */
    private static long[] boundsOf(ChunkLayout layout, IntFunction<ColumnStats> ofPlace) {
        long[] bounds = new long[BOUNDS * layout.columns().size()];
        for (int place = 0, at = 0; at < bounds.length; place++, at += BOUNDS) {
            ColumnStats stats = ValueOrder.of(layout.columns().get(place).type()) == ValueOrder.INTEGERS
                    ? ofPlace.apply(place)
                    : Statistics.UNBOUNDED;
            bounds[at] = stats.min() != null && stats.max() == null ? UNKNOWN : stats.nullCount();
            if (stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)) {
                bounds[at + 1] = min;
                bounds[at + 2] = max;
            }
        }
        return bounds;
    }

    private static ColumnStats statsOf(LongVector vector) {
        long[] nulls = vector.nulls();
        long[] values = (nulls == null ? vector : vector.take(Bits.clearBits(nulls, vector.size()))).values();
        return values.length == 0
                ? new ColumnStats(0, vector.size(), 0, null, null)
                : new ColumnStats(
                        0,
                        vector.size() - values.length,
                        0,
                        new Value.OfLong(Longs.min(values)),
                        new Value.OfLong(Longs.max(values)));
    }

    ChunkLayout layout() {
        return layout;
    }

    int rows() {
        return rows;
    }

    int[] firstKeyHashes() {
        return firstKeyHashes;
    }

    @Nullable
    RowAges ages() {
        return ages;
    }

    @Nullable
    StoredPage stored() {
        return stored;
    }

    ColumnStats stats(Column column) {
        int at = BOUNDS * layout.placeOf(column.id());
        if (bounds == null || bounds[at] == UNKNOWN) {
            return Statistics.UNBOUNDED;
        }
        return bounds[at] == rows
                ? new ColumnStats(column.id(), rows, 0, null, null)
                : new ColumnStats(
                        column.id(),
                        (int) bounds[at],
                        0,
                        new Value.OfLong(bounds[at + 1]),
                        new Value.OfLong(bounds[at + 2]));
    }

    @Nullable
    DecodedColumn ifDecoded(int place) {
        DecodedColumn[] columns = held;
        return columns != null ? columns[place] : requireNonNull(stored).ifDecoded(place);
    }

    DecodedColumn at(int place) {
        DecodedColumn column = ifDecoded(place);
        return column != null
                ? column
                : requireNonNull(stored).decode(List.of(layout.columns().get(place)))[0];
    }

    DecodedColumn[] of(List<Column> wanted) {
        var columns = new DecodedColumn[wanted.size()];
        for (int i = 0; i < columns.length; i++) {
            DecodedColumn column = ifDecoded(layout.placeOf(wanted.get(i).id()));
            if (column == null) {
                return requireNonNull(stored).decode(wanted);
            }
            columns[i] = column;
        }
        return columns;
    }

    int[] hashes(int place) {
        if (place == layout.firstKeyPlace() && firstKeyHashes.length == rows) {
            return firstKeyHashes;
        }
        List<Hashes> known = hashes;
        for (Hashes some : known) {
            if (some.place == place) {
                return some.ofRows;
            }
        }
        // If another thread's are lost here, they are made again.
        var made = new Hashes(place, at(place).hashes());
        hashes = Stream.concat(known.stream(), Stream.of(made)).toList();
        return made.ofRows;
    }

    /** Without the columns that the memory cache holds of its page. */
    long retainedBytes() {
        return OWN_BYTES
                + (held == null ? StoredPage.OWN_BYTES : heldBytes)
                + (bounds == null ? 0 : (long) Long.BYTES * bounds.length)
                + (ages == null ? 0 : rows)
                + Integer.BYTES * (firstKeyHashes.length + (long) rows * hashes.size());
    }

    synchronized boolean moveTo(ChunkStore store) {
        DecodedColumn[] columns = held;
        if (columns == null || store.storage().diskProblem().isPresent()) {
            return false;
        }
        var block =
                new RowBlock(Arrays.stream(columns).map(DecodedColumn::vector).toList());
        Optional<StoredPage> page = store.put(
                layout,
                new ParquetWriter(layout.columns(), List.of()).append(block).finishPage());
        if (page.isPresent()) {
            page.get().cache(columns);
            stored = page.get();
            held = null;
        }
        return page.isPresent();
    }
}
