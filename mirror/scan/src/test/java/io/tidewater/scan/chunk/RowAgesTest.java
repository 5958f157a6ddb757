package io.tidewater.scan.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowAgesTest {
    @Test
    void aRowIsNeverTakenToBeOlderThanItIs() {
        var random = new Random(1);
        long newest = 1L << 50;
        long[] positions = LongStream.concat(
                        LongStream.range(0, 100),
                        LongStream.generate(() -> random.nextLong(1L << random.nextInt(50)))
                                .limit(8000))
                .map(age -> newest - age)
                .toArray();

        var ages = new RowAges(positions);

        for (int row = 0; row < positions.length; row++) {
            long age = newest - positions[row];
            assertThat(newest - ages.position(row)).isBetween(Math.min(age - age / 8, 1L << 33), age);
        }
    }
}
