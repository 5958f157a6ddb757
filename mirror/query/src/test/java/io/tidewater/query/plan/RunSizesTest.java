package io.tidewater.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.plan.RunSizes.Size;
import org.junit.jupiter.api.Test;

class RunSizesTest {
    private final RunSizes sizes = new RunSizes();
    private int nextKey = 100;

    @Test
    void keysThatSeemedSlowOnAColdNodeReturnToTheSmallRoute() {
        assertThat(tryNewKeys(50, Size.SLOW)).isLessThan(15);
        assertThat(sizes.areMostKeysSmall()).isFalse();

        assertThat(tryNewKeys(200, Size.SMALL)).isGreaterThan(150);
        assertThat(sizes.areMostKeysSmall()).isTrue();
    }

    @Test
    void whereAllKeysAreLargeHardlyAnyIsTriedAsSmall() {
        assertThat(tryNewKeys(100_000, Size.LARGE)).isLessThan(120);
    }

    @Test
    void aKeyWithFewRowsLeavesTheSmallRouteOnlyIfItIsSlowTwice() {
        sizes.note(1, Size.SLOW);
        assertThat(sizes.triesAsSmall(1)).isTrue();

        sizes.note(1, Size.SLOW);
        assertThat(sizes.triesAsSmall(1)).isFalse();
    }

    @Test
    void smallRunsThatWaitNeitherAskForAShapeNorLeaveOne() {
        for (int run = 0; run < 20; run++) {
            sizes.noteLate(++nextKey);
        }
        assertThat(sizes.areMostKeysSmall()).isTrue();

        assertThat(tryNewKeys(9, Size.SLOW)).isEqualTo(9);
        for (int run = 0; run < 20; run++) {
            sizes.noteLate(++nextKey);
        }
        assertThat(sizes.areMostKeysSmall()).isFalse();
    }

    @Test
    void aBusyLargeKeyDoesNotTakeTheOthersWithIt() {
        assertThat(tryNewKeys(20, Size.SMALL)).isEqualTo(20);

        for (int run = 0; run < 100; run++) {
            sizes.note(1, Size.LARGE);
        }

        assertThat(sizes.triesAsSmall(2)).isTrue();
        assertThat(sizes.areMostKeysSmall()).isTrue();
    }

    /** Returns how many were tried as small. A shape answers the others, so their size stays unknown. */
    private int tryNewKeys(int runs, Size size) {
        int tried = 0;
        for (int run = 0; run < runs; run++) {
            if (sizes.triesAsSmall(++nextKey)) {
                sizes.note(nextKey, size);
                tried++;
            }
        }
        return tried;
    }
}
