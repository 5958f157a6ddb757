package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SkippedProofsTest {
    private static final ReadOptions FRESH =
            new ReadOptions(Position.ZERO, Duration.ofSeconds(30), false, Cancellation.NONE);

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 26, Duration.ofMinutes(15)));

    @Test
    void skippingPositionsDoesNotMakeABacklogLookRead() {
        written.backlog = 100;
        written.begin();
        publishTwice();
        environment.sleep(Duration.ofSeconds(31));
        node.step();
        publishTwice();

        written.skip(1000);
        publishTwice();

        assertThatExceptionOfType(ReadException.class)
                .isThrownBy(() -> node.begin(Database.LIVE, FRESH))
                .extracting(ReadException::reason)
                .isEqualTo(ReadException.Reason.TOO_STALE);
        written.backlog = 0;
        publishTwice();
        assertThat(node.begin(Database.LIVE, FRESH).confirm()).isTrue();
    }

    private void publishTwice() {
        written.publish(0);
        written.publish(0);
        node.step();
    }
}
