package io.tidewater.scan.chunk;

import com.google.common.primitives.Longs;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some rows of a table in memory, sorted by key, and a mask of those that have since been replaced. It is immutable. */
public final class Chunk implements Predicate.Rows {
    public static final int MAX_ROWS = 8192;
    /** Up to so many rows, packing them and keeping their bounds would take more room than it saves. */
    static final int FEW_ROWS = 96;

    private static final long OWN_BYTES = 160;
    private static final int BYTES_PER_COLUMN = 32;

    private final ChunkLayout layout;
    private final int rows;
    private final DecodedColumn[] columns;
    private final ColumnStats @Nullable [] stats;
    private final int[] firstKeyHashes;
    private final long newestBatch;
    /** For each row, the batch at which it was gathered. Absent if that is the newest for all. */
    private final @Nullable DecodedColumn batches;

    private final long bytes;
    private final long @Nullable [] hidden;
    private final int liveRows;

    Chunk(ChunkLayout layout, List<ColumnVector> vectors, LongVector rowBatches) {
        this.layout = layout;
        rows = rowBatches.size();
        columns = new DecodedColumn[vectors.size()];
        ColumnStats[] bounds = rows > FEW_ROWS ? new ColumnStats[columns.length] : null;
        long size = OWN_BYTES + rows / Byte.SIZE;
        for (int i = 0; i < columns.length; i++) {
            Column column = layout.columns().get(i);
            ValueOrder order = ValueOrder.of(column.type());
            if (bounds == null) {
                columns[i] = DecodedColumn.forOneUse(vectors.get(i), order);
            } else {
                columns[i] = DecodedColumn.of(vectors.get(i), order);
                bounds[i] = order == ValueOrder.INTEGERS ? boundsOf(column, (LongVector) vectors.get(i)) : UNBOUNDED;
            }
            size += BYTES_PER_COLUMN + columns[i].retainedBytes();
        }
        stats = bounds;
        firstKeyHashes = columns[layout.firstKeyPlace()].hashesOfRuns();
        newestBatch = Longs.max(rowBatches.values());
        batches = Longs.min(rowBatches.values()) == newestBatch
                ? null
                : rows > FEW_ROWS
                        ? DecodedColumn.of(rowBatches, ValueOrder.INTEGERS)
                        : DecodedColumn.forOneUse(rowBatches, ValueOrder.INTEGERS);
        bytes = size + (long) Integer.BYTES * firstKeyHashes.length + (batches == null ? 0 : batches.retainedBytes());
        hidden = null;
        liveRows = rows;
    }

    private Chunk(Chunk same, long[] hidden) {
        layout = same.layout;
        rows = same.rows;
        columns = same.columns;
        stats = same.stats;
        firstKeyHashes = same.firstKeyHashes;
        newestBatch = same.newestBatch;
        batches = same.batches;
        bytes = same.bytes;
        this.hidden = hidden;
        liveRows = rows - Bits.count(hidden);
    }

    private static ColumnStats boundsOf(Column column, LongVector vector) {
        long[] nulls = vector.nulls();
        long[] values = (nulls == null ? vector : vector.take(Bits.clearBits(nulls, vector.size()))).values();
        return values.length == 0
                ? new ColumnStats(column.id(), vector.size(), 0, null, null)
                : new ColumnStats(
                        column.id(),
                        vector.size() - values.length,
                        0,
                        new Value.OfLong(Longs.min(values)),
                        new Value.OfLong(Longs.max(values)));
    }

    /** Hidden ones included. */
    @Override
    public int rows() {
        return rows;
    }

    public int liveRows() {
        return liveRows;
    }

    public long retainedBytes() {
        return bytes;
    }

    /** The same for chunks that differ only in their masks, and so share their memory. */
    public Object storage() {
        return columns;
    }

    /** The last batch at which any of its rows was gathered. */
    @Override
    public long recency() {
        return newestBatch;
    }

    @Override
    public ColumnStats stats(Column column) {
        return stats == null ? UNBOUNDED : stats[layout.placeOf(column.id())];
    }

    @Override
    public DecodedColumn column(Column column) {
        return columns[layout.placeOf(column.id())];
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        column(column).retain(values, selection);
    }

    /** See {@link DecodedColumn#hashesOfRuns}. They must not be changed. */
    public int[] firstKeyHashes() {
        return firstKeyHashes;
    }

    public Keys keys() {
        return layout.keys().keysOfColumns(place -> columns[place].vector());
    }

    public Selection live() {
        Selection selection = Selection.all(rows);
        selection.remove(hidden);
        return selection;
    }

    /** The live rows that were gathered after the batch. */
    public Selection newerThan(long batch) {
        if (newestBatch <= batch) {
            return Selection.none(rows);
        }
        Selection selection = live();
        if (batches != null) {
            batches.retain(
                    ValueSet.range(ValueOrder.INTEGERS, new Filter.Bound(new Value.OfLong(batch), false), null),
                    selection);
        }
        return selection;
    }

    /** Hides the rows that have any of the keys, which come in sorted runs. Returns this very chunk if no live row has. */
    public Chunk without(List<Keys> replaced) {
        if (replaced.isEmpty()) {
            return this;
        }
        Keys keys = keys();
        long[] bits = copyOfMask();
        for (Keys probes : replaced) {
            KeyIntersection.forEachMatch(keys, probes, (row, _) -> Bits.set(bits, row));
        }
        return rows - Bits.count(bits) == liveRows ? this : new Chunk(this, bits);
    }

    /** Hides the rows in which the column has any of the values. */
    public Chunk without(Column column, ValueSet values) {
        Selection having = live();
        retain(column, values, having);
        if (having.isEmpty()) {
            return this;
        }
        long[] bits = copyOfMask();
        Arrays.stream(having.rows()).forEach(row -> Bits.set(bits, row));
        return new Chunk(this, bits);
    }

    private long[] copyOfMask() {
        return hidden == null ? Bits.allocate(rows) : hidden.clone();
    }

    RowBlock take(int[] taken) {
        List<ColumnVector> vectors = new ArrayList<>(columns.length);
        for (DecodedColumn column : columns) {
            vectors.add(column.take(taken));
        }
        return new RowBlock(vectors);
    }

    ColumnVector batchesOf(int[] taken) {
        return batches == null ? LongVector.repeat(newestBatch, taken.length) : batches.take(taken);
    }
}
