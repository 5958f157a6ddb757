package io.tidewater.scan.run;

import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.RowTest;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter of join values that are too many to list and too scattered for a bitmap. About one other value in 100 passes. */
final class JoinHashes {
    private static final int VALUES_PER_WORD = 4;

    private final AtomicLongArray words;

    /** It is charged to the {@link Work}. */
    JoinHashes(long values) {
        int length = Math.toIntExact(values / VALUES_PER_WORD + 1);
        Work.charge((long) Long.BYTES * length);
        words = new AtomicLongArray(length);
    }

    /** Any number of threads may add at once. */
    void add(ColumnVector values, int count) {
        for (int row = 0; row < count; row++) {
            long hash = hash(values, row);
            if ((bits(hash) & ~words.getPlain(word(hash))) != 0) {
                words.accumulateAndGet(word(hash), bits(hash), (held, more) -> held | more);
            }
        }
    }

    RowTest of(Column column) {
        return new RowTest() {
            @Override
            public List<Integer> columnIds() {
                return List.of(column.id());
            }

            @Override
            public int[] passing(Batch rows) {
                ColumnVector values = rows.columns().getFirst();
                int[] passing = new int[rows.size()];
                int count = 0;
                for (int row = 0; row < passing.length; row++) {
                    long hash = hash(values, row);
                    passing[count] = row;
                    count += Long.numberOfLeadingZeros(bits(hash) & ~words.getPlain(word(hash))) / Long.SIZE;
                }
                return Arrays.copyOf(passing, count);
            }
        };
    }

    private static long hash(ColumnVector values, int row) {
        return Words.mix(
                values instanceof BytesVector strings
                        ? Words.quickHash(strings.data(), strings.start(row), strings.length(row))
                        : ((LongVector) values).get(row));
    }

    private int word(long hash) {
        return (int) (((hash >>> 32) * words.length()) >>> 32);
    }

    private static long bits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }
}
