package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandstillTest {
    private final Standstill standstill = new Standstill(Instant.EPOCH);

    @Test
    void fallingFurtherBehindIsNoProgress() {
        observe(100, "Capture has stopped.");
        assertThat(observe(300, "Capture has stopped.")).hasSeconds(200);
    }

    @Test
    void aCopyThatGrowsIsProgress() {
        observe(100, "Copied 10 rows.");
        assertThat(observe(300, "Copied 20 rows.")).isZero();
    }

    private Duration observe(int second, String problem) {
        var node = new NodeStatus(
                "node",
                Role.QUERY,
                true,
                null,
                "",
                0,
                "",
                false,
                false,
                Map.of(Gauges.LAG_SECONDS, second),
                List.of(problem));
        return standstill.observe(ClusterStatus.of(List.of(node)).problems(), Instant.ofEpochSecond(second));
    }
}
