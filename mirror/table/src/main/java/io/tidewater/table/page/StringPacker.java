package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Compression;
import io.tidewater.table.codec.Words;
import java.util.Arrays;

/** Writes what {@link PackedStrings} reads. */
final class StringPacker {
    /** Shorter strings gain little from Zstandard, which makes a reader of one row decode its whole block. */
    private static final int LEAST_COMPRESSED_LENGTH = 24;

    private final NumberPacker numbers;
    private final ByteOutput suffixes = new ByteOutput();
    private final long[] letters = new long[Blocks.ROWS];
    private final int[] letterOf = new int[1 << Byte.SIZE];

    StringPacker(NumberPacker numbers) {
        this.numbers = numbers;
    }

    /** @param sizes room for a number for each row */
    void pack(ColumnBuffer column, long[] sizes, ByteOutput out) {
        byte[] data = column.data();
        for (int row = 0, lastStart = 0, lastLength = -1; row < column.size(); row++) {
            int start = column.start(row);
            int length = column.length(row);
            boolean repeats =
                    row % Blocks.ROWS != 0 && length == lastLength && Words.equal(data, start, data, lastStart, length);
            sizes[row] = repeats ? PackedStrings.REPEAT : length + 1;
            lastStart = start;
            lastLength = length;
        }
        numbers.pack(sizes, column.size(), out);
        int table = out.size();
        int blocks = Blocks.count(column.size());
        var _ = out.reserve(blocks * Integer.BYTES);
        out.resize(table + blocks * Integer.BYTES);
        for (int block = 0; block < blocks; block++) {
            Words.putLittleInt(out.array(), table + block * Integer.BYTES, out.size() - table);
            int from = block * Blocks.ROWS;
            packBlock(column, sizes, from, from + Blocks.rows(column.size(), block), out);
        }
    }

    private void packBlock(ColumnBuffer column, long[] sizes, int from, int to, ByteOutput out) {
        byte[] data = column.data();
        int first = -1;
        int prefix = 0;
        int strings = 0;
        for (int row = from; row < to; row++) {
            if (sizes[row] > PackedStrings.EMPTY) {
                int start = column.start(row);
                if (strings++ == 0) {
                    first = start;
                    prefix = Math.min(column.length(row), PackedStrings.MOST_PREFIX_BYTES);
                }
                int differs = Arrays.mismatch(data, first, first + prefix, data, start, start + column.length(row));
                prefix = differs < 0 ? prefix : differs;
            }
        }
        suffixes.resize(0);
        for (int row = from; row < to; row++) {
            if (sizes[row] > PackedStrings.EMPTY) {
                suffixes.write(data, column.start(row) + prefix, column.length(row) - prefix);
            }
        }
        out.write(prefix);
        out.write(data, Math.max(first, 0), prefix);
        packSuffixes(strings, out);
    }

    private void packSuffixes(int strings, ByteOutput out) {
        byte[] bytes = suffixes.array();
        int count = suffixes.size();
        Arrays.fill(letterOf, 0);
        for (int i = 0; i < count; i++) {
            letterOf[bytes[i] & 0xFF] = 1;
        }
        int alphabet = Arrays.stream(letterOf).sum();
        int width = BitFields.width(Math.max(alphabet - 1, 0));
        long spelled = alphabet + (long) BitFields.bytes(count, width);
        if (count > 0 && count >= (long) LEAST_COMPRESSED_LENGTH * strings) {
            ByteOutput compressed = Compression.compress(suffixes);
            if (3L * compressed.size() <= 2 * Math.min(count, spelled)) {
                out.write(PackedStrings.COMPRESSED);
                out.writeInt(count);
                out.writeInt(compressed.size());
                out.write(compressed.array(), 0, compressed.size());
                return;
            }
        }
        if (8 * spelled >= 7L * count || count > PackedStrings.MOST_LETTERS) {
            out.write(PackedStrings.PLAIN);
            out.write(bytes, 0, count);
            return;
        }
        out.write(PackedStrings.LETTERS);
        out.write(alphabet);
        for (int value = 0, next = 0; value < letterOf.length; value++) {
            if (letterOf[value] != 0) {
                letterOf[value] = next++;
                out.write(value);
            }
        }
        // Each piece but the last is a multiple of eight letters, and so ends with a byte.
        for (int from = 0; from < count; from += letters.length) {
            int some = Math.min(letters.length, count - from);
            for (int i = 0; i < some; i++) {
                letters[i] = letterOf[bytes[from + i] & 0xFF];
            }
            BitFields.pack(letters, 0, some, 0, width, out);
        }
    }
}
