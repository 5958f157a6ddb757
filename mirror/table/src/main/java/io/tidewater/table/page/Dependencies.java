package io.tidewater.table.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.schema.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds in a sample of rows the columns that are worth a {@link Lookup}. A wrong choice costs only the test of each page. */
final class Dependencies {
    /** Fewer rows do not repay a lookup's bytes. */
    static final int LEAST_ROWS = 1 << 15;

    private static final int MOST_ROWS = 1 << 17;

    /** Narrower values save too little. */
    private static final int LEAST_BITS = 8;

    /** A scan of the column reads its base instead, which may be so much wider. */
    private static final int MOST_EXTRA_BITS = 4;

    private Dependencies() {}

    /** By a column's id, that of its base. No base has a base. */
    static Map<Integer, Integer> find(PageLayout layout, List<ColumnBuffer> columns, Dictionaries dictionaries) {
        int rows = Math.min(MOST_ROWS, columns.getFirst().size());
        Map<Integer, Integer> bases = new HashMap<>();
        for (int place = 0; place < columns.size(); place++) {
            int baseId = layout.columns().get(place).id();
            ColumnBuffer base = columns.get(place);
            int bits = codeBits(baseId, base, dictionaries);
            if (bits < LEAST_BITS || base.nulls() != null || bases.containsKey(baseId)) {
                continue;
            }
            long[] codes = valuesOf(base, rows);
            if (2 * Arrays.stream(codes).distinct().count() > rows) {
                continue;
            }
            for (int other = 0; other < columns.size(); other++) {
                Column column = layout.columns().get(other);
                ColumnBuffer buffer = columns.get(other);
                if (other == place
                        || !isFree(layout, column, buffer)
                        || bases.containsKey(column.id())
                        || bases.containsValue(column.id())) {
                    continue;
                }
                long[] values = valuesOf(buffer, rows);
                int ownBits = buffer.isLong() ? bitsOf(values) : codeBits(column.id(), buffer, dictionaries);
                if (ownBits >= Math.max(LEAST_BITS, bits - MOST_EXTRA_BITS)
                        && Lookup.empty(baseId, requireNonNull(base.table()).size(), null)
                                .admits(codes, values, rows)
                        && mostlyChange(values)) {
                    bases.put(column.id(), baseId);
                }
            }
        }
        return bases;
    }

    /** Readers use the blocks of bounded columns, and of a run's own, as they are stored. */
    private static boolean isFree(PageLayout layout, Column column, ColumnBuffer buffer) {
        return column.id() < IndexPages.FILE.id()
                && !layout.bounded().contains(column)
                && buffer.nulls() == null
                && (buffer.isLong() || buffer.table() != null);
    }

    /** Zero unless it gets codes. */
    private static int codeBits(int columnId, ColumnBuffer column, Dictionaries dictionaries) {
        return column.isLong() || column.table() == null
                ? 0
                : BitFields.width(dictionaries.of(columnId).table().size());
    }

    private static int bitsOf(long[] values) {
        var range = Arrays.stream(values).summaryStatistics();
        return BitFields.width(range.getMax() - range.getMin());
    }

    /** Stretches take little room anyway. */
    private static boolean mostlyChange(long[] values) {
        long changes = IntStream.range(1, values.length)
                .filter(row -> values[row] != values[row - 1])
                .count();
        return 2 * changes > values.length;
    }

    private static long[] valuesOf(ColumnBuffer column, int rows) {
        return column.isLong()
                ? Arrays.copyOf(column.numbers(), rows)
                : Arrays.stream(column.codes(), 0, rows).asLongStream().toArray();
    }
}
