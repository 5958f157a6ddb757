package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeputationTest {
    private static final Duration STEP = Duration.ofMillis(100);

    private final Deputation deputation = new Deputation(0);
    private long now;
    private long position;
    private long published;

    @Test
    void oneFollowerIsAppointedOnceTheLeaderHasStopped() {
        assertThat(pass(STEP, true)).isFalse();
        assertThat(deputation.offer("a", true, now)).isFalse();
        assertThat(pass(STEP, true, "a", "b")).isTrue();
        assertThat(deputation.offer("a", false, now)).isTrue();
        assertThat(deputation.offer("b", true, now)).isFalse();
    }

    @Test
    void aSilentDeputyIsDismissed() {
        assertThat(pass(Duration.ofSeconds(1), true, "a")).isTrue();
        assertThat(pass(Deputation.LONGEST_SILENCE.plus(STEP), true)).isFalse();
        assertThat(deputation.offer("a", false, now)).isFalse();
    }

    @Test
    void aDeputyThatFallsBehindIsNotChosenAgainSoon() {
        assertThat(pass(Duration.ofSeconds(1), true, "a")).isTrue();
        assertThat(pass(Deputation.LONGEST_LAG.plusSeconds(1), false, "a", "b")).isFalse();
        assertThat(pass(Duration.ofSeconds(10), true, "a")).isFalse();
        assertThat(pass(Deputation.DISGRACE, true, "a")).isTrue();
    }

    /** Returns whether a follower captures at the end. */
    private boolean pass(Duration time, boolean publishing, String... offering) {
        boolean delegated = false;
        for (long end = now + time.toNanos(); now < end; ) {
            now += STEP.toNanos();
            published = publishing ? position : published;
            position++;
            for (String follower : offering) {
                var _ = deputation.offer(follower, true, now);
            }
            delegated = deputation.review(position, published, now);
            deputation.appoint();
        }
        return delegated;
    }
}
