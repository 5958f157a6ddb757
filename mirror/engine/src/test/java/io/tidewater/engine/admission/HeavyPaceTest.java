package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeavyPaceTest {
    private static final long MILLI = 1_000_000;

    private final AtomicLong clock = new AtomicLong();
    private final HeavyPace pace = new HeavyPace(1, clock::get);

    @Test
    void besideDashboardsAllScansTogetherKeepToTheirCores() {
        for (int i = 0; i < 200; i++) {
            pace.noteSmallAnswer();
        }
        assertThat(restsOfThreeScans()).containsExactly(0, MILLI, 2 * MILLI);

        clock.addAndGet(3000 * MILLI);

        assertThat(restsOfThreeScans()).containsOnly(0);
    }

    @Test
    void aTrickleOfSmallQueriesSlowsNoScan() {
        for (int i = 0; i < 200; i++) {
            clock.addAndGet(50 * MILLI);
            pace.noteSmallAnswer();
        }

        assertThat(restsOfThreeScans()).containsOnly(0);
    }

    private long[] restsOfThreeScans() {
        return new long[] {pace.restAfter(MILLI), pace.restAfter(MILLI), pace.restAfter(MILLI)};
    }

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
