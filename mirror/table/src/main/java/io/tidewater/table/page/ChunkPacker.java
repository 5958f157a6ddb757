package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Values;
import org.jspecify.annotations.Nullable;

/** Writes one column of a page, which {@link PackedColumn} reads: its form, its NULLs, its values and a checksum. */
final class ChunkPacker {
    private final NumberPacker numbers = new NumberPacker();
    private final StringPacker strings = new StringPacker(numbers);
    private long[] values = {};

    /** @param coder absent if the column is to have no codes */
    void pack(ColumnBuffer column, @Nullable ColumnCoder coder, ByteOutput out) {
        int start = out.size();
        int rows = column.size();
        if (values.length < rows) {
            values = new long[Math.max(rows, 2 * values.length)];
        }
        if (column.isLong()) {
            begin(ChunkForm.NUMBERS, column, out);
            if (column.nulls() == null) {
                numbers.pack(column.numbers(), rows, out);
            } else {
                System.arraycopy(column.numbers(), 0, values, 0, rows);
                packValues(column, out);
            }
        } else if (coder != null && coder.code(column, values)) {
            begin(ChunkForm.CODES, column, out);
            packValues(column, out);
        } else if (areAllWide(column)) {
            begin(ChunkForm.HALVES, column, out);
            for (int half = 0; half < Values.WIDE_BYTES; half += Long.BYTES) {
                for (int row = 0; row < rows; row++) {
                    values[row] = column.isNull(row) ? 0 : Words.bigLong(column.data(), column.start(row) + half);
                }
                packValues(column, out);
            }
        } else {
            begin(ChunkForm.STRINGS, column, out);
            strings.pack(column, values, out);
        }
        out.writeInt(ByteOutput.checksum(out.array(), start, out.size() - start));
    }

    private static boolean areAllWide(ColumnBuffer column) {
        for (int row = 0; row < column.size(); row++) {
            if (column.length(row) != Values.WIDE_BYTES && !column.isNull(row)) {
                return false;
            }
        }
        return true;
    }

    private static void begin(ChunkForm form, ColumnBuffer column, ByteOutput out) {
        long[] nulls = column.nulls();
        out.write(form.ordinal() | (nulls == null ? 0 : ChunkForm.HAS_NULLS));
        for (int word = 0; nulls != null && word * Long.SIZE < column.size(); word++) {
            out.writeLong(nulls[word]);
        }
    }

    /** A NULL row takes a neighbour's value, which widens no block and ends no stretch. */
    private void packValues(ColumnBuffer column, ByteOutput out) {
        if (column.nulls() != null) {
            for (int from = 0; from < column.size(); from += Blocks.ROWS) {
                int to = Math.min(from + Blocks.ROWS, column.size());
                int first = from;
                while (first < to && column.isNull(first)) {
                    first++;
                }
                long last = first < to ? values[first] : 0;
                for (int row = from; row < to; row++) {
                    last = column.isNull(row) ? last : values[row];
                    values[row] = last;
                }
            }
        }
        numbers.pack(values, column.size(), out);
    }
}
