package io.tidewater.table.page;

import io.tidewater.table.codec.Compression;
import io.tidewater.table.codec.Words;
import org.jspecify.annotations.Nullable;

/**
 * A view of a page's strings that are in no dictionary. Each row has a size: its length plus one, or {@link #REPEAT}. Each block
 * has the prefix that its strings share, unless they are empty, and then the rest of each: as it is, as letters of an alphabet,
 * or compressed.
 */
final class PackedStrings {
    /** The row has the string of the one before. */
    static final int REPEAT = 0;

    static final int EMPTY = 1;
    static final int MOST_PREFIX_BYTES = 255;
    /** Their bits are counted in an int. */
    static final int MOST_LETTERS = 1 << 27;

    static final int PLAIN = 0;
    static final int LETTERS = 1;
    static final int COMPRESSED = 2;

    private final PackedNumbers sizes = new PackedNumbers();
    private byte[] bytes = {};
    private byte[] expanded = {};
    private int table;
    private int rows;

    void view(byte[] packed, int from, int count) {
        bytes = packed;
        rows = count;
        table = sizes.view(packed, from, count);
    }

    long retainedBytes() {
        return expanded.length;
    }

    /**
     * @param chosen ascending rows, or null for the block's first so many
     * @param scratch room for a block's numbers
     */
    void read(int block, int @Nullable [] chosen, int count, long[] scratch, ColumnBuffer into) {
        sizes.unpack(block, scratch, 0);
        int prefixStart = table + Words.littleInt(bytes, table + block * Integer.BYTES) + 1;
        int prefix = bytes[prefixStart - 1] & 0xFF;
        int form = bytes[prefixStart + prefix];
        int body = prefixStart + prefix + 1;
        byte[] suffixes = form == COMPRESSED ? expand(body) : bytes;
        int origin = form == COMPRESSED ? 0 : body;
        int length = 0;
        int start = 0;
        int end = 0;
        for (int row = 0, taken = 0; taken < count && row < Blocks.rows(rows, block); row++) {
            if (scratch[row] != REPEAT) {
                length = (int) scratch[row] - 1;
                start = end;
                end += Math.max(length - prefix, 0);
            }
            if (chosen == null || chosen[taken] == row) {
                taken++;
                byte[] target = into.addString(length);
                int at = into.start(into.size() - 1);
                System.arraycopy(bytes, prefixStart, target, at, Math.min(prefix, length));
                if (form == LETTERS) {
                    spell(body, start, end, target, at + prefix);
                } else if (end > start) {
                    System.arraycopy(suffixes, origin + start, target, at + prefix, end - start);
                }
            }
        }
    }

    private byte[] expand(int body) {
        int length = Words.littleInt(bytes, body);
        if (expanded.length < length) {
            expanded = new byte[length];
        }
        Compression.decompress(
                bytes, body + 2 * Integer.BYTES, Words.littleInt(bytes, body + Integer.BYTES), expanded, length);
        return expanded;
    }

    private void spell(int body, int from, int to, byte[] target, int at) {
        int alphabet = bytes[body] & 0xFF;
        int width = BitFields.width(alphabet - 1L);
        long mask = BitFields.mask(width);
        int letters = body + 1 + alphabet;
        for (int letter = from; letter < to; letter++) {
            target[at + letter - from] = bytes[body + 1 + (int) BitFields.get(bytes, letters, letter * width, mask)];
        }
    }
}
