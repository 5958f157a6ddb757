package io.tidewater.apply.indexes;

import io.tidewater.table.codec.Words;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Entries that one thread collects and sorts, in arrays that it uses again. */
final class EntryBuffer {
    /** What sorting takes for each entry, beside its key. */
    private static final int SORTING_BYTES = 16;

    /** Coded strings up to this length cannot make a page too large. */
    private static final int SHORT_BYTES = 96;

    private final EntryLayout layout;
    private final List<ColumnBuffer> columns;

    private ColumnBuffer spareNumbers = new ColumnBuffer(true);
    private ColumnBuffer spareStrings = new ColumnBuffer(false);

    /** The strings of so many first entries' values take so many bytes. */
    private int counted;

    private long keyBytes;

    EntryBuffer(EntryLayout layout) {
        this.layout = layout;
        columns = new ArrayList<>(layout.page().newBuffers());
    }

    List<ColumnBuffer> columns() {
        return columns;
    }

    ColumnBuffer column(int place) {
        return columns.get(place);
    }

    int size() {
        return columns.getFirst().size();
    }

    void clear() {
        columns.forEach(ColumnBuffer::clear);
        counted = 0;
        keyBytes = 0;
    }

    /** Appends the other's first so many of these entries. */
    void append(EntryBuffer other, int[] rows, int count) {
        for (int place = 0; count > 0 && place < columns.size(); place++) {
            column(place).append(other.column(place), rows, 0, count);
        }
    }

    void append(EntryBuffer other, int from, int to) {
        for (int place = 0; from < to && place < columns.size(); place++) {
            column(place).append(other.column(place), from, to);
        }
    }

    /** About the heap that holding and sorting them takes. */
    long heapBytes() {
        ColumnBuffer values = column(layout.sortPlace());
        if (!values.isLong()) {
            keyBytes += values.stringBytes(counted, size());
            counted = size();
        }
        long bytes = (long) SORTING_BYTES * size() + 2 * keyBytes;
        for (ColumnBuffer column : columns) {
            bytes += (long) size() * (column.isLong() ? Long.BYTES : Integer.BYTES);
            bytes += column.isLong() || column.table() != null ? 0 : column.start(size());
        }
        return bytes;
    }

    /** The bytes of those strings of the entries {@code [from, to)} that may be long. */
    long stringBytes(int from, int to) {
        long bytes = 0;
        for (ColumnBuffer column : columns) {
            StringTable table = column.table();
            if (!column.isLong() && (table == null || table.longest() > SHORT_BYTES)) {
                bytes += column.stringBytes(from, to);
            }
        }
        return bytes;
    }

    /** The value that an entry is sorted by first. */
    Value value(int row) {
        ColumnBuffer values = column(layout.sortPlace());
        return values.isLong()
                ? new Value.OfLong(values.numbers()[row])
                : new Value.OfBytes(
                        Arrays.copyOfRange(values.data(), values.start(row), values.start(row) + values.length(row)));
    }

    boolean haveOneValue(int row, int other) {
        return same(column(layout.sortPlace()), row, other);
    }

    /** Entries that sort alike keep their order. Of equal links one stays. */
    void sort() {
        int[] order = order();
        // A whole column at a time, so that each line of it is brought into the processor's caches once.
        for (int place = 0; order.length > 0 && place < columns.size(); place++) {
            ColumnBuffer unsorted = column(place);
            ColumnBuffer sorted = unsorted.isLong() ? spareNumbers : spareStrings;
            sorted.clear();
            sorted.append(unsorted, order, 0, order.length);
            columns.set(place, sorted);
            if (unsorted.isLong()) {
                spareNumbers = unsorted;
            } else {
                spareStrings = unsorted;
            }
        }
        counted = 0;
        keyBytes = 0;
    }

    /** A parent's children are mostly neighbours, so only the first of each such stretch is compared. */
    private int[] order() {
        List<ColumnBuffer> sorted =
                layout.sortPlaces().stream().map(this::column).toList();
        ColumnBuffer first = sorted.getFirst();
        ColumnBuffer last = sorted.getLast();
        int[] starts = new int[size() + 1];
        int stretches = 0;
        for (int row = 0; row < size(); row++) {
            if (row == 0 || !same(first, row, row - 1) || !same(last, row, row - 1)) {
                starts[stretches++] = row;
            }
        }
        starts[stretches] = size();
        List<ColumnVector> heads = new ArrayList<>();
        for (ColumnBuffer column : sorted) {
            var head = new ColumnBuffer(column.isLong());
            head.append(column, starts, 0, stretches);
            heads.add(head.copy());
        }
        Keys keys = layout.keys(heads);
        int[] byKey = KeyOrder.sort(keys);
        if (layout.isSet()) {
            return IntStream.range(0, stretches)
                    .filter(at -> at == 0 || keys.compare(byKey[at - 1], keys, byKey[at]) != 0)
                    .map(at -> starts[byKey[at]])
                    .toArray();
        }
        int[] order = new int[size()];
        int at = 0;
        for (int stretch : byKey) {
            for (int row = starts[stretch]; row < starts[stretch + 1]; row++) {
                order[at++] = row;
            }
        }
        return order;
    }

    private static boolean same(ColumnBuffer column, int row, int other) {
        if (column.isLong()) {
            return column.numbers()[row] == column.numbers()[other];
        }
        int length = column.length(row);
        return length == column.length(other)
                && Words.equal(column.data(), column.start(row), column.data(), column.start(other), length);
    }
}
