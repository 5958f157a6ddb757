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
    private final byte[] letterOf = new byte[1 << Byte.SIZE];
    private byte[] bytes = {};
    private byte[] expanded = {};
    private int table;

    void view(byte[] packed, int from, int count) {
        bytes = packed;

        table = sizes.view(packed, from, count);
    }

    long retainedBytes() {
        return expanded.length;
    }

    /**
     * @param chosen ascending rows, or null for the block's first so many
     * @param places room for a block's numbers
     */
    void read(int block, int @Nullable [] chosen, int count, long[] places, ColumnBuffer into) {
        int prefixStart = table + Words.littleInt(bytes, table + block * Integer.BYTES) + 1;
        int prefix = bytes[prefixStart - 1] & 0xFF;
        int form = bytes[prefixStart + prefix];
        int body = prefixStart + prefix + 1;

        sizes.unpack(block, places, 0);
        locate(places, chosen == null ? count : count == 0 ? 0 : chosen[count - 1] + 1, prefix);
        long total = 0;
        for (int i = 0; i < count; i++) {
            places[i] = places[chosen == null ? i : chosen[i]];
            total += (int) places[i];
        }

        int row = into.size();
        int[] offsets = into.addStringRows(count, Math.toIntExact(total + Long.BYTES));
        byte[] target = into.data();
        for (int i = 0; i < count; i++) {
            offsets[row + i + 1] = offsets[row + i] + (int) places[i];
        }
        if (form == LETTERS) {
            int alphabet = bytes[body] & 0xFF;
            System.arraycopy(bytes, body + 1, letterOf, 0, alphabet);
            int width = BitFields.width(alphabet - 1L);
            for (int i = 0; i < count; i++) {
                int at = offsets[row + i];
                int length = (int) places[i];
                copyPrefix(prefixStart, Math.min(prefix, length), target, at);
                spell(
                        body + 1 + alphabet,
                        width,
                        (int) (places[i] >>> Integer.SIZE),
                        length - prefix,
                        target,
                        at + prefix);
            }
            return;
        }
        byte[] suffixes = form == COMPRESSED ? expand(body) : bytes;
        int origin = form == COMPRESSED ? 0 : body;
        for (int i = 0; i < count; i++) {
            int at = offsets[row + i];
            int length = (int) places[i];
            copyPrefix(prefixStart, Math.min(prefix, length), target, at);
            if (length > prefix) {
                System.arraycopy(
                        suffixes, origin + (int) (places[i] >>> Integer.SIZE), target, at + prefix, length - prefix);
            }
        }
    }

    /** Replaces so many rows' sizes by where their suffixes start, in the high half, and by their whole lengths. */
    private static void locate(long[] sizes, int count, int prefix) {
        long place = 0;
        long end = 0;
        for (int row = 0; row < count; row++) {
            if (sizes[row] != REPEAT) {
                long length = sizes[row] - 1;
                place = end << Integer.SIZE | length;
                end += Math.max(length - prefix, 0);
            }
            sizes[row] = place;
        }
    }

    /** It may write up to eight bytes more. */
    private void copyPrefix(int start, int length, byte[] target, int at) {
        if (length <= Long.BYTES) {
            Words.putLittleLong(target, at, Words.littleLong(bytes, start));
        } else {
            System.arraycopy(bytes, start, target, at, length);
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

    /** Eight letters at a time, so it too may write more. A letter has under eight bits. */
    private void spell(int letters, int width, int first, int count, byte[] target, int at) {
        int mask = ((1 << width) - 1) & 0xFF;
        for (int done = 0; done < count; done += Long.BYTES) {
            long word = BitFields.get(bytes, letters, (first + done) * width, -1);
            long spelled = 0;
            for (int i = 0; i < Long.BYTES; i++) {
                spelled |= (letterOf[(int) (word >>> (i * width)) & mask] & 0xFFL) << (i * Byte.SIZE);
            }
            Words.putLittleLong(target, at + done, spelled);
        }
    }
}
