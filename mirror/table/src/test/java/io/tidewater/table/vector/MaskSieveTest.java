package io.tidewater.table.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class MaskSieveTest {
    private static final int ROWS = 300_000;

    @ParameterizedTest(name = "{0} stretches of up to {1} rows")
    @CsvSource({"0, 1", "1, 1", "30, 1", "3000, 1", "100000, 1", "200, 60", "20, 9000"})
    void passesEveryHiddenRowAndFewOthers(int stretches, int longest) {
        var random = new Random(stretches);
        var hidden = new RoaringBitmap();
        random.longs(stretches, 0, ROWS).forEach(first -> hidden.add(first, first + 1 + random.nextInt(longest)));
        Mask mask = Mask.wrap(hidden);

        int wronglyPassed = 0;
        for (int first = 0; first < 2 * ROWS; first++) {
            int length = 1 + random.nextInt(300);
            if (mask.count(first, first + length) > 0) {
                assertThat(mask.sieve().mayHide(first, length)).isTrue();
            }
            if (mask.hides(first)) {
                assertThat(mask.sieve().mayHide(first, 1)).isTrue();
            } else if (mask.sieve().mayHide(first, 1)) {
                wronglyPassed++;
            }
        }
        assertThat(wronglyPassed).isLessThan(ROWS / 8);
    }

    @ParameterizedTest(name = "{0} stored stretches below row {1}")
    @CsvSource({"0, 1", "3, 300000", "3000, 300000", "3000, 20000"})
    void passesRowsThatAreAddedInAnyOrderOfVersions(int stretches, int end) {
        var random = new Random(stretches + end);
        Mask stored = Mask.of(random.ints(stretches, 0, end).toArray());
        List<Mask> versions = new ArrayList<>(List.of(Mask.NONE));
        for (int i = 0; i < 20; i++) {
            versions.add(
                    versions.getLast().union(Mask.of(random.ints(10, 0, ROWS).toArray())));
        }
        Collections.shuffle(versions, random);

        List<MaskSieve> sieves = versions.stream().map(stored::sieveWith).toList();

        for (int i = 0; i < versions.size(); i++) {
            MaskSieve sieve = sieves.get(i);
            stored.union(versions.get(i)).forEach(row -> {
                int before = Math.min(row, random.nextInt(2000));
                assertThat(sieve.mayHide(row, 1)).isTrue();
                assertThat(sieve.mayHide(row - before, before + 1 + random.nextInt(2000)))
                        .isTrue();
            });
        }
    }

    @Test
    void threadsThatComeTogetherShareOneSieve() {
        Mask mask = Mask.of(IntStream.range(0, 500_000).map(row -> row * 40).toArray());

        assertThat(IntStream.range(0, 32).parallel().mapToObj(_ -> mask.sieve()).distinct())
                .hasSize(1);
    }
}
