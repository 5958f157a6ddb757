package io.tidewater.pgsql.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IntervalStyleTest {
    /** A result's binary form is made from its text, whichever style that is in. */
    @ParameterizedTest
    @EnumSource
    void whatIsPrintedReadsBack(IntervalStyle style) {
        for (int months : new int[] {0, 1, -1, 12, -26}) {
            for (int days : new int[] {0, 1, -1, 40}) {
                for (long micros : new long[] {0, 1_000_000, -1_000_000, -250_000, -3_661_000_001L, 360_009_000_000L}) {
                    var span = new Interval(months, days, micros);
                    assertThat(Interval.parse(InputStyle.signsSpelledOut(style.print(span))))
                            .isEqualTo(span);
                }
            }
        }
    }
}
