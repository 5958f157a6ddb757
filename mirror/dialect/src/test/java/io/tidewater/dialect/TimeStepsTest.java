package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.value.TimeField;
import io.tidewater.dialect.value.TimeSteps;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.WallClock;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeStepsTest {
    /** Samoa skipped a day, and São Paulo changed its clocks at midnight. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/Sao_Paulo", "Australia/Lord_Howe", "Asia/Kathmandu", "Pacific/Apia"})
    void theFormForSomeTimesGivesWhatTheGeneralOneDoes(String zone) {
        var random = new Random(1);
        WallClock clock = Timestamps.clock(zone);
        long start = Instant.parse("2011-01-01T00:00:00Z").getEpochSecond() * Timestamps.SECOND;
        int narrowed = 0;
        for (int round = 0; round < 3000; round++) {
            long least = (round % 20 == 0 ? -start : start) + random.nextLong(500 * Timestamps.DAY);
            long greatest = least + random.nextLong(1L << random.nextInt(46));
            TimeField unit = TimeField.values()[random.nextInt(10)];
            for (TimeSteps steps : List.of(
                    new TimeSteps.ToLocal(clock),
                    new TimeSteps.Day(),
                    new TimeSteps.Truncation(unit, clock),
                    new TimeSteps.LocalTruncation(unit),
                    new TimeSteps.Binning(
                            new Interval(0, 0, 1 + random.nextLong(1L << (round % 40))), start + round))) {
                LongUnaryOperator narrow = steps.between(least, greatest);
                narrowed += narrow instanceof TimeSteps ? 0 : 1;
                for (long time : new long[] {least, random.nextLong(least, greatest + 1), greatest}) {
                    assertThat(narrow.applyAsLong(time))
                            .as("%s at %d", steps, time)
                            .isEqualTo(steps.applyAsLong(time));
                }
            }
        }
        assertThat(narrowed).isGreaterThan(12_000);
    }
}
