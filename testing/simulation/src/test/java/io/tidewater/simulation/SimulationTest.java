package io.tidewater.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class SimulationTest {
    private static final int SEEDS = 200;

    @Test
    void everyPromiseHoldsUnderFaults() {
        Campaign.Result result =
                Campaign.run(0, SEEDS, Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(result.failures()).isEmpty();
        // A run in which nothing happened would pass too.
        assertThat(result.epochs()).isGreaterThan(SEEDS);
        assertThat(result.answers()).isGreaterThan(SEEDS * 5);
        assertThat(result.indexedScans()).isGreaterThan(SEEDS);
        assertThat(result.childrenFound()).isGreaterThan(SEEDS);
        assertThat(result.expiredPages()).isGreaterThan(SEEDS);
        assertThat(result.indexJobs()).isGreaterThan(SEEDS / 10);
        assertThat(result.strays()).isGreaterThan(SEEDS);
    }

    @Test
    void historiesAreExactUnderFaults() {
        int seeds = SEEDS / 5;
        Campaign.Result result =
                Campaign.run(SEEDS, seeds, Math.min(4, Runtime.getRuntime().availableProcessors()), true);

        assertThat(result.failures()).isEmpty();
        assertThat(result.histories()).isGreaterThan(seeds * 5L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aSeedRepeatsExactly(long seed) {
        assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
    }
}
