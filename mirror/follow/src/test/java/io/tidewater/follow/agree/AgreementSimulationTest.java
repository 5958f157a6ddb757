package io.tidewater.follow.agree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.follow.agree.AgreementSimulation.Outcome;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseeds=100000} runs a longer campaign. */
class AgreementSimulationTest {
    private static final int SEEDS = Integer.getInteger("seeds", 300);

    @Test
    void noReadGoesBackAndAllNodesAnswerAgain() {
        assertHolds(SEEDS, AgreementSimulation::run, 500);
    }

    @Test
    void noReadGoesBackHoweverUnfairlyNodesTakeTurns() {
        assertHolds(SEEDS * 10L, TurnTaking::run, 20);
    }

    @Test
    void noReadGoesBackWhileNodesTakeThemselvesForTheOnlyOne() {
        assertHolds(SEEDS / 3, AgreementSimulation::runMissingPeers, 500);
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(AgreementSimulation.run(1)).isEqualTo(AgreementSimulation.run(1));
    }

    private static void assertHolds(long seeds, LongFunction<Outcome> run, int leastReads) {
        List<Outcome> outcomes =
                LongStream.range(0, seeds).parallel().mapToObj(run).toList();

        assertThat(outcomes).flatMap(Outcome::violations).isEmpty();
        // A run in which nothing happened would pass too.
        assertThat(outcomes.stream().mapToLong(Outcome::reads).sum()).isGreaterThan(seeds * leastReads);
        assertThat(outcomes.stream().mapToLong(Outcome::memberships).sum()).isGreaterThan(seeds * 10);
    }
}
