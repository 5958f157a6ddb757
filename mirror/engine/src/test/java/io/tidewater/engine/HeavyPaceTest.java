package io.tidewater.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeavyPaceTest {
    private static final long MILLI = 1_000_000;

    private final AtomicLong clock = new AtomicLong();
    private final HeavyPace pace = new HeavyPace(clock::get);

    @Test
    void scansNeverRestWhileSmallQueriesStartPromptly() {
        pace.noteWait(MILLI);

        assertThat(pace.restAfter(MILLI)).isZero();
    }

    @Test
    void oneStallHalvesTheShareOfScansOnce() {
        pace.noteWait(50 * MILLI);
        pace.noteWait(50 * MILLI);

        assertThat(pace.restAfter(MILLI)).isEqualTo(MILLI);
    }

    @Test
    void scansKeepAnEighthOfTheTimeAndRecoverOnceItIsCalm() {
        for (int i = 0; i < 10; i++) {
            clock.addAndGet(300 * MILLI);
            pace.noteWait(50 * MILLI);
        }
        assertThat(pace.restAfter(MILLI)).isEqualTo(7 * MILLI);

        clock.addAndGet(3000 * MILLI);
        assertThat(pace.restAfter(MILLI)).isZero();
    }
}
