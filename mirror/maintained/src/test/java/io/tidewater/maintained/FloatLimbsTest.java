package io.tidewater.maintained;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloatLimbsTest {
    @Test
    void aSumOfLimbsIsTheExactSumRoundedOnce() {
        var random = new Random(1);
        for (int terms = 1; terms < 300; terms++) {
            long[][] columns = new long[FloatLimbs.COUNT][terms];
            BigDecimal exact = BigDecimal.ZERO;
            for (int row = 0; row < terms; row++) {
                double term = Math.scalb(random.nextDouble(1, 2), random.nextInt(-38, terms % 90 - 37))
                        * (random.nextBoolean() ? 1 : -1);
                assertThat(FloatLimbs.cut(Double.doubleToLongBits(term), columns, 0, row))
                        .isTrue();
                exact = exact.add(new BigDecimal(term));
            }
            long[] totals = Arrays.stream(columns)
                    .mapToLong(limbs -> Arrays.stream(limbs).sum())
                    .toArray();
            assertThat(FloatLimbs.sum(totals, 0).toFloat(false)).isEqualTo(exact.doubleValue());
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {Double.NaN, Double.NEGATIVE_INFINITY, -0.0, 1e300, 0x1p53, 1e-20, Double.MIN_VALUE})
    void aValueThatLimbsCannotHoldIsRefused(double value) {
        assertThat(FloatLimbs.cut(Double.doubleToLongBits(value), new long[FloatLimbs.COUNT][1], 0, 0))
                .isFalse();
    }
}
