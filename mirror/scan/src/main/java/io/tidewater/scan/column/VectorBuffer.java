package io.tidewater.scan.column;

import io.tidewater.table.page.StringTable;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The arrays behind one column of batch after batch, which so stay in the processor's cache. */
public final class VectorBuffer {
    private static final BytesVector NO_ENTRIES = BytesVector.of();

    private long[] longs = {};
    private int[] codes = {};
    private int[] offsets = {0};
    private byte[] data = {};
    private @Nullable Object dictionaryOwner;
    private BytesVector dictionary = NO_ENTRIES;

    long[] longs(int count) {
        if (longs.length < count) {
            longs = new long[Math.max(count, 2 * longs.length)];
        }
        return longs;
    }

    int[] codes(int count) {
        if (codes.length < count) {
            codes = new int[Math.max(count, 2 * codes.length)];
        }
        return codes;
    }

    /** For so many strings. The first is zero. */
    int[] offsets(int count) {
        if (offsets.length <= count) {
            offsets = new int[count + 1];
        }
        return offsets;
    }

    byte[] data(int length) {
        if (data.length < length) {
            data = new byte[Math.max(length, data.length + data.length / 2)];
        }
        return data;
    }

    long stringBytes() {
        return data.length;
    }

    boolean hasDictionaryOf(Object owner) {
        return owner.equals(dictionaryOwner);
    }

    /** It is copied to the heap once for all batches. */
    BytesVector dictionaryOf(StringColumn entries) {
        return hasDictionaryOf(entries) ? dictionary : use(entries, entries.vector());
    }

    BytesVector dictionaryOf(StringTable table) {
        return hasDictionaryOf(table) && dictionary.size() == table.size() ? dictionary : use(table, table.entries());
    }

    /** A vector shows the codes beyond its rows too, so those must not be another dictionary's. */
    private BytesVector use(Object owner, BytesVector entries) {
        Arrays.fill(codes, 0);
        dictionaryOwner = owner;
        dictionary = entries;
        return entries;
    }

    /** The same array for another use. */
    int[] places(int count) {
        dictionaryOwner = null;
        return codes(count);
    }
}
