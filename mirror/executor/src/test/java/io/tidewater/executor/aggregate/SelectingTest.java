package io.tidewater.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectingTest {
    private static final int SIZE = 4096 * 20;

    @ParameterizedTest
    @ValueSource(strings = {"scattered", "few", "ascending", "misleading the sample"})
    void twoValuesAmongManyAreThoseOfASort(String kind) {
        var random = new Random(1);
        long[] values = new long[SIZE];
        Arrays.setAll(values, at -> switch (kind) {
            case "scattered" -> random.nextLong();
            case "few" -> random.nextInt(3) * Long.MAX_VALUE;
            case "ascending" -> at;
            default -> at % 20 == 0 ? -at : random.nextInt(1000);
        });
        List<long[]> blocks = new ArrayList<>();
        for (int from = 0; from < SIZE; from += blocks.getLast().length) {
            blocks.add(Arrays.copyOfRange(values, from, Math.min(SIZE, from + random.nextInt(3000))));
        }
        Arrays.sort(values);

        for (int place : new int[] {0, 1, SIZE / 3, SIZE / 2, SIZE - 100, SIZE - 2}) {
            assertThat(Selecting.twoFrom(blocks, SIZE, place)).containsExactly(values[place], values[place + 1]);
        }
        assertThat(Selecting.twoFrom(blocks, SIZE, SIZE - 1)).startsWith(values[SIZE - 1]);
    }
}
