package io.tidewater.scan.view;

import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import java.util.List;

/**
 * A Bloom filter of one file's first key column, which rules out all but 1 in 200 of the values that it lacks. A value's
 * bits lie in one word, so a test reads one.
 */
final class KeyBloom implements Weighed {
    private static final int VALUES_PER_WORD = 4;
    private static final int BITS_PER_VALUE = 4;

    final Column column;
    private final long[] words;

    KeyBloom(Column column, List<Group> groups) {
        this.column = column;
        List<int[]> hashes =
                groups.stream().map(group -> group.column(column).hashes()).toList();
        int values = 0;
        for (int[] ofGroup : hashes) {
            for (int row = 0; row < ofGroup.length; row++) {
                values += row > 0 && ofGroup[row] == ofGroup[row - 1] ? 0 : 1;
            }
        }
        words = new long[values / VALUES_PER_WORD + 1];
        for (int[] ofGroup : hashes) {
            for (int row = 0; row < ofGroup.length; row++) {
                if (row == 0 || ofGroup[row] != ofGroup[row - 1]) {
                    long mixed = Words.mix(ofGroup[row]);
                    words[word(mixed)] |= bits(mixed);
                }
            }
        }
    }

    boolean mayHoldAny(int[] hashes) {
        for (int hash : hashes) {
            long mixed = Words.mix(hash);
            if ((~words[word(mixed)] & bits(mixed)) == 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long retainedBytes() {
        return 48 + (long) Long.BYTES * words.length;
    }

    private int word(long mixed) {
        return (int) (((mixed >>> 32) * words.length) >>> 32);
    }

    private static long bits(long mixed) {
        long bits = 0;
        for (int i = 0; i < BITS_PER_VALUE; i++) {
            bits |= 1L << (mixed >>> (6 * i));
        }
        return bits;
    }
}
