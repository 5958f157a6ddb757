package io.tidewater.follow.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.peer.QueryPeer.Health;
import org.junit.jupiter.api.Test;

class ProbesTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long PATIENCE = 40 * MILLISECOND;

    private long now;
    private final Probes probes = new Probes(now);

    @Test
    void aPeerIsSilentWithinFiftyMillisecondsAndPromptAgainAfterOnePause() {
        assertThat(probeTaking(2)).isEqualTo(Health.PROMPT);
        assertThat(probeTaking(50)).isEqualTo(Health.SILENT);
        assertThat(probeTaking(4000)).isEqualTo(Health.SILENT);
        assertThat(probeTaking(2)).isEqualTo(Health.PROMPT);
    }

    @Test
    void aPauseOfThisProcessMakesNoPeerSilent() {
        assertThat(probes.begin(now)).isTrue();
        now += 500 * MILLISECOND;
        assertThat(probes.health(now, PATIENCE)).isEqualTo(Health.PROMPT);
    }

    @Test
    void aPeerThatIsOftenLateIsSlowUntilItHasBeenPromptForSeconds() {
        for (int i = 0; i < 200; i++) {
            var _ = probeTaking(i % 20 == 0 ? 200 : 2);
        }
        assertThat(probeTaking(2)).isEqualTo(Health.SLOW);
        long mended = now;
        while (probeTaking(2) == Health.SLOW) {
            assertThat(now - mended).isLessThan(15_000 * MILLISECOND);
        }
        assertThat(now - mended).isGreaterThan(3_000 * MILLISECOND);
    }

    /** The health just before the answer. */
    private Health probeTaking(int millis) {
        while (!probes.begin(now)) {
            now += MILLISECOND;
        }
        Health health = probes.health(now, PATIENCE);
        for (int i = 0; i < millis; i++) {
            now += MILLISECOND;
            health = probes.health(now, PATIENCE);
        }
        probes.answered(now);
        return health;
    }
}
