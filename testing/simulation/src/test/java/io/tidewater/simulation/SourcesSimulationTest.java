package io.tidewater.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class SourcesSimulationTest {
    private static final long FIRST = Long.getLong("simulation.first", 0);
    private static final int SEEDS = Integer.getInteger("simulation.sources", 12);

    @ParameterizedTest(name = "shards: {0}")
    @ValueSource(booleans = {false, true})
    void everyReadIsAnExactPrefixOfEachSource(boolean areShards) {
        List<SourcesSimulation.Outcome> runs = LongStream.range(FIRST, FIRST + SEEDS)
                .mapToObj(seed -> SourcesSimulation.run(seed, areShards))
                .toList();

        // A run in which nothing happened would pass too.
        assertThat(runs.stream().mapToLong(SourcesSimulation.Outcome::reads).sum())
                .isGreaterThan(SEEDS * 5L);
        assertThat(runs.stream()
                        .mapToLong(SourcesSimulation.Outcome::innerReads)
                        .sum())
                .isGreaterThan(SEEDS);
        assertThat(runs).allMatch(run -> run.epochs() > 2 && run.resumes() > run.epochs());
        assertThat(runs.stream()
                                .mapToLong(SourcesSimulation.Outcome::sharedColumns)
                                .sum()
                        > SEEDS)
                .isEqualTo(areShards);
    }
}
