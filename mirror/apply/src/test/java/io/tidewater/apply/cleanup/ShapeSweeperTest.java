package io.tidewater.apply.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapeSweeperTest {
    private static final Duration RETENTION = Duration.ofMinutes(15);

    @Test
    void aCheckpointGoesOnceItHasBeenSeenForTheRetention() {
        var environment = new SeededEnvironment(1);
        var store = new MemoryStore();
        var bench = new Workbench(environment, store, Limits.forHeap(1 << 30, 1));
        var sweeper = new ShapeSweeper(bench, RETENTION);
        bench.create("access/1", new byte[1]);
        IntStream.range(0, 1500).forEach(i -> bench.create("shapes/a/%d-whole".formatted(i), new byte[1]));

        sweeper.step();
        sweeper.step();
        bench.create("shapes/b/2-part", new byte[1]);
        assertThat(store.keys()).hasSize(1502);

        environment.sleep(RETENTION);
        sweeper.step();
        assertThat(bench.list("", "", 10)).containsExactly("access/1", "shapes/b/2-part");
    }
}
