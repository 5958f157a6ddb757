package io.tidewater.scan.chunk;

import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a table that this node holds, and a mask of those that have since been replaced. Neither ever changes. Reading
 * the columns of one that is in a {@link ChunkStore} may throw {@link io.tidewater.scan.cache.LocalBytes.Lost}.
 */
public final class Chunk implements Predicate.Rows {
    public static final int MAX_ROWS = 8192;
    /** A stored chunk of so many live rows is not merged with others. */
    public static final int SETTLED_ROWS = 1024;
    /** Up to so many rows, packing them and keeping their bounds would take more room than it saves. */
    static final int FEW_ROWS = 96;

    private final ChunkColumns columns;
    private final long @Nullable [] hidden;
    private final int liveRows;

    Chunk(ChunkColumns columns, long @Nullable [] hidden) {
        this.columns = columns;
        this.hidden = hidden;
        liveRows = columns.rows() - (hidden == null ? 0 : Bits.count(hidden));
    }

    /** Hidden ones included. */
    @Override
    public int rows() {
        return columns.rows();
    }

    public int liveRows() {
        return liveRows;
    }

    /** The heap that it needs at all times. */
    public long retainedBytes() {
        return columns.retainedBytes() + maskBytes();
    }

    public long maskBytes() {
        return hidden == null ? 0 : (long) Long.BYTES * hidden.length;
    }

    /** What it takes of the disk cache. */
    public long storedBytes() {
        StoredPage page = columns.stored();
        return page == null ? 0 : page.length();
    }

    /** Tells its store that it is still needed. */
    public void noteKept() {
        Optional.ofNullable(columns.stored()).ifPresent(StoredPage::noteKept);
    }

    /** Frees what it takes of the caches, for all that share its {@link #storage}. */
    public void release() {
        Optional.ofNullable(columns.stored()).ifPresent(StoredPage::release);
    }

    /** The same for chunks that differ only in their masks, and so share their memory. */
    public Object storage() {
        return columns;
    }

    @Override
    public long recency() {
        return 0;
    }

    @Override
    public ColumnStats stats(Column column) {
        return columns.stats(column);
    }

    @Override
    public DecodedColumn column(Column column) {
        return columns.at(placeOf(column));
    }

    /** Those that are not decoded take one read. */
    public DecodedColumn[] read(List<Column> wanted) {
        return columns.of(wanted);
    }

    public boolean isDecoded(Column column) {
        return columns.ifDecoded(placeOf(column)) != null;
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        column(column).retain(values, selection);
    }

    /** See {@link DecodedColumn#hashesOfRuns}. They must not be changed. */
    public int[] firstKeyHashes() {
        return columns.firstKeyHashes();
    }

    /** One for each row. They stay in memory from now on, and must not be changed. */
    public int[] hashes(Column column) {
        return columns.hashes(placeOf(column));
    }

    /** The same with at least one for each value. */
    public int[] hashesOfValues(Column column) {
        return placeOf(column) == columns.layout().firstKeyPlace() ? firstKeyHashes() : hashes(column);
    }

    public Selection live() {
        Selection selection = Selection.all(rows());
        selection.remove(hidden);
        return selection;
    }

    /** The live rows that a chunk of the same {@link #storage} hides. */
    public Selection liveUnlikeIn(Chunk other) {
        Selection selection = live();
        selection.retain(other.hidden);
        return selection;
    }

    /** At least the live rows that were written after the position. */
    public Selection writtenAfter(long position) {
        RowAges ages = columns.ages();
        if (ages != null && ages.newest() <= position) {
            return Selection.none(rows());
        }
        Selection selection = live();
        if (ages != null) {
            selection.retainIf(row -> ages.position(row) > position);
        }
        return selection;
    }

    /** Hides the rows that {@link ReplacedRows#mark} finds. Returns this very chunk if none of them is live. */
    public Chunk without(Function<Keys, List<Keys>> replacing) {
        long[] bits = copyOfMask();
        ReplacedRows.mark(columns.layout().keysOf(read(columns.layout().keyColumns())), replacing, bits);
        return rows() - Bits.count(bits) == liveRows ? this : new Chunk(columns, bits);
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
        return new Chunk(columns, bits);
    }

    ChunkColumns columns() {
        return columns;
    }

    private int placeOf(Column column) {
        return columns.layout().placeOf(column.id());
    }

    private long[] copyOfMask() {
        return hidden == null ? Bits.allocate(rows()) : hidden.clone();
    }
}
