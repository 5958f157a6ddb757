package io.tidewater.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.metalog.Watermark;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServeScheduleTest {
    @ParameterizedTest
    @CsvSource({"0, 300", "100000, 350", "5000000, 1225", "1000000000, 5300"})
    void aLargerBatchGetsLongerToLoad(long rows, long millis) {
        var schedule = new ServeSchedule(Watermark.START, Duration.ofMillis(300));
        schedule.published(Watermark.START, rows, 0);

        long due = Duration.ofMillis(millis).toNanos();
        assertThat(schedule.isDue(due - 1)).isFalse();
        assertThat(schedule.isDue(due)).isTrue();
    }
}
