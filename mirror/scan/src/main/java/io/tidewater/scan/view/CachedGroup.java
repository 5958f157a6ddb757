package io.tidewater.scan.view;

import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.EqualityIndex;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.Scratch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cached columns, indexes, keys and masks of one row group. Each is made on first use and evicted on its own. */
final class CachedGroup implements Weighed {
    private static final int OWN_BYTES = 512;

    /** Building an index costs about as much as this many scans of the column. */
    private static final int SCANS_BEFORE_INDEX = 4;

    /** Readers would copy larger strings to the heap, each for itself. */
    private static final int MOST_PACKED_BYTES = 4 << 20;

    /** The slots of the columns in use, and beside them their keys, which are searched without touching the slots. */
    private record Columns(long[] keys, ColumnSlots[] slots) {}

    private static final class ColumnSlots {
        /** It moves to the heap if the column proves too large to pack. */
        volatile Slot<DecodedColumn> values;

        final Slot<EqualityIndex> index;

        /** Counted without a lock: a lost update only delays the index. */
        int equalityScans;

        volatile Form form;

        ColumnSlots(CachedFile file, CachedFile.@Nullable Packing packing, Column column) {
            values = packing == null ? file.newSlot() : file.newSlot(packing);
            index = packing == null ? file.newSlot() : file.newSlot(packing);
            form = packing == null
                    ? Form.UNPACKED
                    : !column.type().isLong() && file.hasLargeGroups() ? Form.UNMEASURED : Form.PACKED;
        }

        synchronized void settle(CachedFile file, boolean isLarge) {
            if (form == Form.UNMEASURED) {
                values = isLarge ? file.newSlot() : values;
                form = isLarge ? Form.UNPACKED : Form.PACKED;
            }
        }
    }

    private enum Form {
        PACKED,
        UNPACKED,
        UNMEASURED
    }

    private record CachedKeys(Keys keys, long retainedBytes) implements Weighed {}

    private record DeadRows(long @Nullable [] bits) implements Weighed {
        @Override
        public long retainedBytes() {
            return bits == null ? 0 : (long) Long.BYTES * bits.length;
        }
    }

    private final CachedFile file;
    private final RowGroup layout;
    private final CachedFile.@Nullable Packing packing;

    /** Lends the arrays of its columns, if it is read once. */
    private final @Nullable Scratch borrowed;

    private final Slot<CachedKeys> keys;
    private final Slot<MaskHistory> masks;
    private final Slot<DeadRows> deadRows;
    private boolean finished;
    private volatile Columns columns = new Columns(new long[0], new ColumnSlots[0]);

    /** @param passing whether it is read once, by one thread at a time */
    CachedGroup(CachedFile file, RowGroup layout, boolean passing) {
        borrowed = passing ? new Scratch() : null;
        this.file = file;
        this.layout = layout;
        packing = file.packing(layout.rows());
        keys = file.newSlot();
        masks = file.newSlot();
        deadRows = file.newSlot();
    }

    CachedFile file() {
        return file;
    }

    RowGroup layout() {
        return layout;
    }

    DecodedColumn column(Column column) {
        ColumnSlots slots = slots(column);
        if (slots.form == Form.UNMEASURED) {
            slots.settle(file, file.decode(source -> layout.decodedBytes(source, column)) > MOST_PACKED_BYTES);
        }
        DecodedColumn cached = slots.values.getIfPresent();
        return cached != null ? cached : slots.values.get(() -> decode(column, slots.form));
    }

    private DecodedColumn decode(Column column, Form form) {
        ValueOrder order = ValueOrder.of(column.type());
        if (borrowed != null) {
            return DecodedColumn.ofBorrowed(read(column, borrowed, borrowed), order);
        }
        if (packing == null || form == Form.UNPACKED) {
            return DecodedColumn.unpacked(read(column, Scratch.NONE, Scratch.NONE), order);
        }
        try (var unpacked = new Scratch()) {
            ColumnVector values = read(column, unpacked, unpacked);
            return DecodedColumn.packed(
                    values,
                    order,
                    packing.tableFor(column, values),
                    packing.pieces(),
                    () -> read(column, Scratch.NONE, Scratch.NONE));
        }
    }

    /** See {@link Group#finish}. */
    void finish() {
        if (borrowed != null) {
            evicted();
            borrowed.close();
            if (!finished) {
                finished = true;
                file.bytes().finish();
            }
        }
    }

    boolean has(Column column) {
        ColumnSlots slots = find(column);
        return slots != null && slots.values.peek() != null;
    }

    /** The chunks of those columns that are not decoded. */
    List<ColumnChunk> lacking(List<Column> wanted) {
        return layout.chunks(wanted.stream().filter(column -> !has(column)).toList());
    }

    boolean hasBytesOf(List<Column> wanted) {
        return lacking(wanted).stream().allMatch(chunk -> file.bytes().holds(chunk.offset(), chunk.length()));
    }

    void readAhead(List<Column> wanted) {
        file.readAhead(lacking(wanted));
    }

    /** The column's index, once filters have asked for it often enough to pay for it. */
    @Nullable
    EqualityIndex index(Column column) {
        ColumnSlots slots = slots(column);
        EqualityIndex index = slots.index.getIfPresent();
        return index != null || ++slots.equalityScans <= SCANS_BEFORE_INDEX ? index : buildIndex(column);
    }

    /** Null if an index would not help. */
    @Nullable
    EqualityIndex buildIndex(Column column) {
        ColumnSlots slots = slots(column);
        slots.equalityScans = 0;
        if (packing == null || layout.rows() < EqualityIndex.MIN_ROWS || layout.rows() > EqualityIndex.MAX_ROWS) {
            return null;
        }
        DecodedColumn values = column(column);
        return values.isSorted() ? null : slots.index.get(() -> new EqualityIndex(values, packing.pieces()));
    }

    Keys keys(TableSchema table) {
        return keys.get(() -> {
                    readAhead(table.keyColumns());
                    Keys made = KeyEncoding.of(table)
                            .keys(table.keyColumns().stream()
                                    .map(column -> column(column).vector())
                                    .toList());
                    return new CachedKeys(made, made.retainedBytes());
                })
                .keys;
    }

    void readKeysAhead(TableSchema table) {
        if (keys.peek() == null) {
            readAhead(table.keyColumns());
        }
    }

    @Nullable
    Keys keysIfDecoded() {
        CachedKeys decoded = keys.getIfPresent();
        return decoded == null ? null : decoded.keys;
    }

    boolean hasKeys(TableSchema table) {
        return keys.peek() != null || table.keyColumns().stream().allMatch(this::has);
    }

    boolean hasDeadRows() {
        return deadRows.peek() != null;
    }

    /**
     * The rows that its own segment hides, or null if there are none.
     *
     * @param stored its file as the node caches it, which a passing group's own is not
     */
    long @Nullable [] deadRows(TableSchema table, CachedFile stored) {
        return deadRows.get(() -> new DeadRows(findDeadRows(table, stored))).bits;
    }

    private long @Nullable [] findDeadRows(TableSchema table, CachedFile stored) {
        Keys own = keys(table);
        var operations = (BytesVector) column(ChangeColumns.OPERATION).vector();
        long[] dead = new SortedChanges(own, operations).deadRows().bits(0, layout.rows());
        int last = layout.rows() - 1;
        CachedGroup next =
                layout.endRow() < file.description().rows() ? stored.groups().get(layout.index() + 1) : null;
        if (next != null
                && own.compare(last, next.layout.keys().min()) >= 0
                && own.compare(last, next.keys(table), 0) == 0) {
            dead = dead == null ? Bits.allocate(layout.rows()) : dead;
            Bits.set(dead, last);
        }
        return dead;
    }

    MaskHistory masks() {
        return masks.get(() -> new MaskHistory(layout.rows()));
    }

    @Override
    public long retainedBytes() {
        return OWN_BYTES + layout.retainedBytes();
    }

    @Override
    public void evicted() {
        for (ColumnSlots slots : columns.slots) {
            slots.values.clear();
            slots.index.clear();
        }
        keys.clear();
        masks.clear();
        deadRows.clear();
    }

    ColumnVector read(Column column, Scratch numbers, Scratch strings) {
        ColumnVector vector = file.decode(source -> column.type().isLong() || !file.hasLargeGroups()
                ? layout.read(source, column, numbers, strings)
                : Waits.holding(
                        layout.decodedBytes(source, column), () -> layout.read(source, column, numbers, strings)));
        boolean showsDefault = layout.chunk(column.id()) == null
                && column.initialDefault().isPresent()
                && ChangeColumns.ALL.stream().noneMatch(change -> change.id() == column.id());
        return showsDefault && layout.chunk(ChangeColumns.OPERATION.id()) != null
                ? ChangeColumns.nullWhereNoRow(
                        vector, (BytesVector) column(ChangeColumns.OPERATION).vector())
                : vector;
    }

    private ColumnSlots slots(Column column) {
        ColumnSlots found = find(column);
        return found != null ? found : add(column);
    }

    private @Nullable ColumnSlots find(Column column) {
        Columns known = columns;
        long key = key(column);
        for (int i = 0; i < known.keys.length; i++) {
            if (known.keys[i] == key) {
                return known.slots[i];
            }
        }
        return null;
    }

    /** A numeric that has been widened from a long to bytes is cached apart from its narrow form, and converted values by their type. */
    private static long key(Column column) {
        int id = column.type().isLong() ? column.id() : ~column.id();
        boolean mayBeConverted = column.id() >= Column.ID_STEP && column.id() < TableSchema.ROW_ID.id();
        return mayBeConverted ? (long) column.type().hashCode() << Integer.SIZE ^ Integer.toUnsignedLong(id) : id;
    }

    private synchronized ColumnSlots add(Column column) {
        ColumnSlots slots = find(column);
        if (slots == null) {
            slots = new ColumnSlots(file, packing, column);
            Columns known = columns;
            columns = new Columns(
                    Longs.concat(known.keys, new long[] {key(column)}), ObjectArrays.concat(known.slots, slots));
        }
        return slots;
    }
}
