package io.tidewater.source.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.source.schema.CatalogChange;
import org.junit.jupiter.api.Test;

class LogStateTest {
    private static final long SECOND = 1_000_000;

    private final LogState.Head head = LogState.INITIAL.head().next(commit(0), 100 * SECOND);

    @Test
    void commitTimesHoldStillOverASmallStepBack() {
        assertThat(head.next(commit(0), 100 * SECOND - 500).commitTimeMicros()).isEqualTo(100 * SECOND);
    }

    @Test
    void commitTimesFollowAClockThatIsPutRight() {
        assertThat(head.next(commit(0), 80 * SECOND).commitTimeMicros()).isEqualTo(80 * SECOND);
    }

    private static LogRecord.Commit commit(int digest) {
        return new LogRecord.Commit(LogRecord.UNCHUNKED, digest, CatalogChange.NONE);
    }
}
