package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.UserError;
import java.time.Duration;
import java.time.Instant;

/** How long {@code start} waits: until its node serves, or keeps naming an obstacle, such as other nodes to be started. */
final class StartWait {
    private static final Duration SAME_OBSTACLE = Duration.ofSeconds(20);

    private final Standstill standstill;

    StartWait(Instant start) {
        standstill = new Standstill(start);
    }

    boolean isOver(NodeStatus node, Instant now) {
        Duration unchanged = standstill.observe(node.problems(), now);
        if (node.serving()) {
            return true;
        }
        if (node.up() && !node.problems().stream().allMatch(problem -> problem.startsWith(NodeStatus.STARTING))) {
            return unchanged.compareTo(SAME_OBSTACLE) > 0;
        }
        if (unchanged.compareTo(Standstill.LIMIT) > 0) {
            throw new UserError("%s is still starting after %d s, and runs on. Its log may say why."
                    .formatted(node.name(), unchanged.toSeconds()));
        }
        return false;
    }
}
