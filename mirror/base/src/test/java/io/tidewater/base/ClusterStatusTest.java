package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void aWriterThatCannotBeAskedMayStillReachTheStore() {
        NodeStatus cutOff = node(Role.APPLY, Map.of(Gauges.STORE_SILENCE_SECONDS, 90));
        NodeStatus alsoCutOff = node(Role.CAPTURE, Map.of(Gauges.STORE_SILENCE_SECONDS, 80));
        NodeStatus silent = node(Role.CAPTURE, Map.of());

        assertThat(ClusterStatus.of(List.of(cutOff, alsoCutOff)).storeSilenceAtWriters())
                .hasSeconds(80);
        assertThat(ClusterStatus.of(List.of(cutOff, silent)).storeSilenceAtWriters())
                .isZero();
    }

    private static NodeStatus node(Role role, Map<String, Number> gauges) {
        boolean up = !gauges.isEmpty();
        return new NodeStatus(role.name(), role, up, null, "127.0.0.1", 1, "", false, up, gauges, List.of());
    }
}
