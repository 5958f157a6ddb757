package io.tidewater.table.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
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
}
