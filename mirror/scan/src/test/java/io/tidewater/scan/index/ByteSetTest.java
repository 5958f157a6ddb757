package io.tidewater.scan.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.parquet.ByteRange;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteSetTest {
    private static final int LENGTH = 60;

    @Test
    void itAgreesWithABitForEachByte() {
        var random = new Random(1);
        ByteSet set = ByteSet.NONE;
        var model = new BitSet();
        for (int step = 0; step < 5000; step++) {
            var builder = new ByteSet.Builder();
            var bits = new BitSet();
            for (int from = random.nextInt(10); from < LENGTH; from += random.nextInt(20)) {
                int to = from + random.nextInt(15);
                builder.add(from, to);
                bits.set(from, to);
            }
            switch (random.nextInt(4)) {
                case 0 -> {
                    set = set.within(builder.build());
                    model.and(bits);
                }
                case 1 -> {
                    set = set.without(builder.build());
                    model.andNot(bits);
                }
                default -> {
                    set = set.with(builder.build());
                    model.or(bits);
                }
            }
            var listed = new BitSet();
            for (ByteRange range : set.ranges(7)) {
                assertThat(range.length()).isBetween(1, 7);
                listed.set(range.from(), range.to());
            }
            assertThat(listed).isEqualTo(model);
            assertThat(set.bytes()).isEqualTo(model.cardinality());
            int from = random.nextInt(LENGTH);
            int to = from + 1 + random.nextInt(12);
            assertThat(set.holds(from, to)).isEqualTo(model.nextClearBit(from) >= to);
            assertThat(set.meets(from, to)).isEqualTo(!model.get(from, to).isEmpty());
        }
    }
}
