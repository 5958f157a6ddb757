package io.tidewater.scan.tail;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.codec.Words;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Piece}. Unlike a page's, it is made for reading one row here and one there. Each row is a number in as few
 * whole bytes as all need: its value, its string's code in the node's table, or else its string's place among the piece's own.
 */
final class TailColumn {
    private static final int OBJECT_BYTES = 96;

    private final long least;
    private final int width;
    private final long mask;
    private final byte[] packed;
    private final long @Nullable [] nulls;
    private final @Nullable StringTable table;
    private final byte @Nullable [] data;
    private final int @Nullable [] offsets;

    /** One for strings without any codes, which need no numbers, since each row is its own entry. */
    private final int step;

    /**
     * It may keep the vector's NULLs and strings, but not its numbers or codes.
     *
     * @param shared gets new strings only if they repeat in the vector, so that unique ones never fill it
     */
    TailColumn(ColumnVector vector, @Nullable StringTable shared) {
        nulls = vector.nulls();
        BytesVector strings = vector instanceof BytesVector bytes ? bytes : null;
        int[] codes = strings == null || shared == null ? null : codesIn(shared, strings);
        table = codes == null ? null : shared;
        data = strings == null || codes != null ? null : strings.data();
        offsets = strings == null || codes != null ? null : strings.offsets();
        step = strings != null && codes == null && strings.codes() == null ? 1 : 0;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0, rows = step == 0 ? vector.size() : 0; row < rows; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                long number = number(vector, codes, row);
                min = Math.min(min, number);
                max = Math.max(max, number);
            }
        }
        least = min <= max ? min : 0;
        width = min <= max ? Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE) : 0;
        mask = width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
        packed = new byte[vector.size() * width + Long.BYTES];
        for (int row = 0, rows = width == 0 ? 0 : vector.size(); row < rows; row++) {
            Words.putLittleLong(packed, row * width, number(vector, codes, row) - least);
        }
    }

    /** For each entry that a row has. Null if the table lacks any. */
    private static int @Nullable [] codesIn(StringTable table, BytesVector strings) {
        if (table.size() == 0) {
            return null;
        }
        int[] codes = new int[strings.entryCount()];
        for (int row = 0; row < strings.size(); row++) {
            codes[strings.entry(row)] |= strings.isNull(row) ? 0 : 1;
        }
        // One row without a code has its whole batch spelled out, with the rows of pages that follow it.
        boolean repeat = strings.codes() != null && 4L * codes.length <= 3L * strings.size();
        boolean hasAll = repeat
                ? table.internAll(strings.data(), strings.offsets(), codes)
                : table.findAll(strings.data(), strings.offsets(), codes);
        return hasAll ? codes : null;
    }

    private static long number(ColumnVector vector, int @Nullable [] codes, int row) {
        if (vector instanceof BytesVector strings) {
            return codes == null ? strings.entry(row) : codes[strings.entry(row)];
        }
        return ((LongVector) vector).values()[row];
    }

    private long number(int row) {
        return least + (long) step * row + (Words.littleLong(packed, row * width) & mask);
    }

    /** Whether a row has the value of the vector's. Neither is NULL, and it has no shared table. */
    boolean has(int row, ColumnVector vector, int vectorRow) {
        if (vector instanceof BytesVector strings) {
            int[] ends = requireNonNull(offsets);
            int entry = (int) number(row);
            int length = strings.length(vectorRow);
            return ends[entry + 1] - ends[entry] == length
                    && Words.equal(requireNonNull(data), ends[entry], strings.data(), strings.start(vectorRow), length);
        }
        return number(row) == ((LongVector) vector).values()[vectorRow];
    }

    /** By how much the vector's number exceeds a row's. Zero for strings. */
    long distance(int row, ColumnVector vector, int vectorRow) {
        return vector instanceof LongVector numbers ? numbers.values()[vectorRow] - number(row) : 0;
    }

    /** Adds the rows in the low halves of {@code rows[first + picked[i]]}, for the picks from one up to another. */
    void addTo(ColumnBuffer buffer, long[] rows, int first, int[] picked, int from, int to) {
        int shift = buffer.size() - from;
        if (nulls == null && table == null && offsets == null) {
            long[] numbers = buffer.addNumbers(to - from);
            for (int i = from; i < to; i++) {
                numbers[shift + i] = number((int) rows[first + picked[i]]);
            }
        } else if (nulls == null && table != null && buffer.takesCodesOf(table)) {
            int[] codes = buffer.addCodes(table, to - from);
            for (int i = from; i < to; i++) {
                codes[shift + i] = (int) number((int) rows[first + picked[i]]);
            }
        } else {
            for (int i = from; i < to; i++) {
                addTo(buffer, (int) rows[first + picked[i]]);
            }
        }
    }

    private void addTo(ColumnBuffer buffer, int row) {
        if (nulls != null && Bits.get(nulls, row)) {
            buffer.appendNull(table);
        } else if (table != null) {
            buffer.appendCode(table, (int) number(row));
        } else if (offsets == null) {
            buffer.appendNumber(number(row));
        } else {
            int entry = (int) number(row);
            buffer.appendString(requireNonNull(data), offsets[entry], offsets[entry + 1] - offsets[entry]);
        }
    }

    long retainedBytes() {
        return OBJECT_BYTES
                + packed.length
                + (nulls == null ? 0 : (long) Long.BYTES * nulls.length)
                + (data == null ? 0 : data.length)
                + (offsets == null ? 0 : (long) Integer.BYTES * offsets.length);
    }
}
