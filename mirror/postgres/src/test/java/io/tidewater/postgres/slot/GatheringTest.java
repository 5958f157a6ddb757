package io.tidewater.postgres.slot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatheringTest {
    private static final long SECOND = 1_000_000;
    private static final long PAUSE = Gathering.PAUSE.toNanos() / 1000;

    private record Run(int pauses, long worstDelayMicros) {}

    @ParameterizedTest
    @ValueSource(longs = {-3600 * SECOND, 0, 3600 * SECOND})
    void aBusyStreamIsReadInBurstsWhateverTheServersClockSays(long offset) {
        Run run = tenSeconds(4, 1, offset);

        assertThat(run.pauses() * PAUSE).isGreaterThan(6 * SECOND);
        assertThat(run.worstDelayMicros()).isLessThan(2 * PAUSE);
    }

    @Test
    void aCalmStreamIsNeverDelayed() {
        assertThat(tenSeconds(100, 1, 0).pauses()).isZero();
    }

    @Test
    void aReaderThatIsBehindNeverPauses() {
        assertThat(tenSeconds(4, 5, 0).pauses()).isZero();
    }

    private static Run tenSeconds(long microsToSend, long microsToRead, long clockOffset) {
        var gathering = new Gathering();
        int pauses = 0;
        long worst = 0;
        for (long sent = 0, now = 0; sent < 10 * SECOND; sent += microsToSend) {
            now = Math.max(now, sent) + microsToRead;
            worst = Math.max(worst, now - sent);
            if (gathering.pausesAfter(sent + clockOffset, now)) {
                pauses++;
                now += PAUSE;
            }
        }
        return new Run(pauses, worst);
    }
}
