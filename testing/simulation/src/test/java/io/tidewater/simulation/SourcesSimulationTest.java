package io.tidewater.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@Slow
class SourcesSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.sources", 12);

    @Test
    void everyReadIsAnExactPrefixOfEachSource() {
        List<SourcesSimulation.Outcome> runs =
                LongStream.range(0, SEEDS).mapToObj(SourcesSimulation::run).toList();

        // A run in which nothing happened would pass too.
        assertThat(runs.stream().mapToLong(SourcesSimulation.Outcome::reads).sum())
                .isGreaterThan(SEEDS * 5L);
        assertThat(runs.stream()
                        .mapToLong(SourcesSimulation.Outcome::innerReads)
                        .sum())
                .isGreaterThan(SEEDS);
        assertThat(runs).allMatch(run -> run.epochs() > 2 && run.resumes() > run.epochs());
    }
}
