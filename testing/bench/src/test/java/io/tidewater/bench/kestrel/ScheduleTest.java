package io.tidewater.bench.kestrel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private final Schedule schedule = new Schedule(7, 25_000, 4 * Micros.SECOND);

    @Test
    void theRateRisesEvenlyAndThenStays() {
        assertThat(IntStream.range(0, 7).map(second -> dueBefore(second + 1) - dueBefore(second)))
                .containsExactly(3125, 9375, 15_625, 21_875, 25_000, 25_000, 25_000);
    }

    private int dueBefore(int second) {
        return schedule.ticketAt(7 + second * Micros.SECOND);
    }
}
