package io.tidewater.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Timeline.Sample;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageTest {
    @Test
    void theTailIsToldApartFromTheTimeUntilMostHadFinished() {
        // Node n writes a megabyte a second for n seconds, on two of its eight cores. The tenth goes on for 55.
        List<Sample> samples = IntStream.rangeClosed(0, 60)
                .mapToObj(second -> new Sample(
                        second * Micros.SECOND,
                        ClusterStatus.of(IntStream.rangeClosed(1, 10)
                                .mapToObj(node -> node(node, second, Math.min(second, node == 10 ? 55 : node)))
                                .toList()),
                        0))
                .toList();

        Stage stage = Stage.of("indexes", samples, Role.APPLY, Gauges.BYTES_CREATED);

        assertThat(List.of(stage.halfDone(), stage.mostDone(), stage.allDone())).containsExactly(5L, 9L, 55L);
        assertThat(stage.lastNode()).isEqualTo("apply-10");
        assertThat(stage.lastNodesShare()).isEqualTo(5.5);
        assertThat(stage.usage()).containsOnlyKeys(Role.APPLY);
        assertThat(stage.usage().get(Role.APPLY).cores()).isEqualTo(12);
        assertThat(stage.usage().get(Role.APPLY).busyPercent()).isEqualTo(15);
    }

    private static NodeStatus node(int number, int seconds, int worked) {
        Map<String, Number> gauges = Map.of(
                Gauges.BYTES_CREATED, worked * 1_000_000,
                Gauges.CPU_SECONDS, 2 * worked,
                Gauges.CORES_BUSY, 2 * worked,
                Gauges.CORES_IDLE, 8 * seconds - 2 * worked);
        return new NodeStatus("apply-" + number, Role.APPLY, true, null, "", 0, "", false, true, gauges, List.of());
    }
}
