package io.tidewater.scan.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IndexDemandTest {
    @Test
    void scansThatAnIndexWillReplaceWaitForOneTurnAtMost() {
        var clock = new SeededEnvironment(1);
        var demand = new IndexDemand(clock);
        long start = clock.nanoTime();
        long turn = start + Duration.ofSeconds(8).toNanos();

        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(start);
        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(turn);
        assertThat(demand.turnOfScan(900_000_000)).isEqualTo(turn);
        clock.sleep(Duration.ofSeconds(9));
        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(clock.nanoTime());
    }
}
