package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartWaitTest {
    private static final NodeSpec NODE = new NodeSpec("query-1", Role.QUERY, "127.0.0.1", 1, Path.of("data"));

    private final StartWait wait = new StartWait(Instant.EPOCH);

    @Test
    void aNodeThatLoadsAndWarmsUpSlowlyIsAwaitedUntilItServes() {
        assertThat(wait.isOver(NodeStatus.silent(NODE, null, "It is down."), Instant.ofEpochSecond(25)))
                .isFalse();
        assertThat(isOverAt(30, false, NodeStatus.STARTING + " It is loading.")).isFalse();
        assertThat(isOverAt(90, false, NodeStatus.STARTING + " It is loading.")).isFalse();
        assertThat(isOverAt(100, false)).isFalse();
        assertThat(isOverAt(150, false)).isFalse();
        assertThat(isOverAt(151, true)).isTrue();
    }

    @Test
    void anObstacleEndsTheWaitOnceItHasLasted() {
        assertThat(isOverAt(30, false, "It has no leader.")).isFalse();
        assertThat(isOverAt(51, false, "It has no leader.")).isTrue();
    }

    @Test
    void aStartThatNeverEndsIsAnError() {
        assertThat(isOverAt(1, false)).isFalse();
        assertThatThrownBy(() -> isOverAt(200, false)).hasMessageContaining("query-1 is still starting");
    }

    private boolean isOverAt(int second, boolean serving, String... problems) {
        return wait.isOver(
                NodeStatus.of(NODE, new NodeReport(serving, false, List.of(problems))), Instant.ofEpochSecond(second));
    }
}
