package io.tidewater.scan.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JoinKeysTest {
    @Test
    void boundsAreRuledOutOnlyIfTheyHoldNoKeyAndAlwaysAmongFew() {
        var random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            long span = 1L << random.nextInt(62);
            long[] values = random.longs(1 + random.nextInt(200), -span, span).toArray();
            LongVector vector = LongVector.of(values.clone());
            JoinKeys keys = JoinKeys.of(true, 0, add -> add.accept(vector, values.length));
            assertThat(keys.mark(vector, values.length, new BitSet()))
                    .isEqualTo(keys.size())
                    .isEqualTo(Arrays.stream(values).distinct().count());
            for (int i = 0; i < 20; i++) {
                long min = values[random.nextInt(values.length)] + random.nextInt(-1, 2);
                long max = min + random.nextLong(1 + (span >> random.nextInt(12)));
                boolean holdsAny = Arrays.stream(values).anyMatch(key -> min <= key && key <= max);
                if (holdsAny || values.length <= 64) {
                    assertThat(keys.mayMeet(min, max)).isEqualTo(holdsAny);
                }
            }
        }
    }
}
