package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Says which nodes {@code up} waits for as that changes, and now and then what holds them up. */
final class UpProgress {
    private static final Duration SHORTEST_GAP = Duration.ofSeconds(1);
    private static final Duration LONGEST_GAP = Duration.ofSeconds(10);
    private static final int MOST_CAUSES = 4;

    private final Instant start;
    private Instant shownAt;
    private List<String> shown = List.of();

    UpProgress(Instant start) {
        this.start = start;
        shownAt = start;
    }

    void show(ClusterStatus status, Instant now) {
        List<String> awaited = status.nodes().stream()
                .filter(node -> !node.serving())
                .map(NodeStatus::name)
                .toList();
        boolean changed = !awaited.equals(shown);
        if (now.isBefore(shownAt.plus(changed ? SHORTEST_GAP : LONGEST_GAP))) {
            return;
        }
        shown = awaited;
        shownAt = now;
        System.out.printf(
                "%4d s  %d of %d nodes serve; waiting for %s%n",
                Duration.between(start, now).toSeconds(),
                status.nodes().size() - awaited.size(),
                status.nodes().size(),
                awaited.isEmpty() ? "a leader" : String.join(", ", awaited));
        List<String> causes = causes(status);
        if (!changed && !causes.isEmpty()) {
            System.err.println("Waiting. " + String.join(" ", causes));
        }
    }

    /** Leaves out the nodes of a role that has one still starting, since they cannot tell that one from a lost one. */
    static List<String> causes(ClusterStatus status) {
        Set<Role> starting = status.nodes().stream()
                .filter(node -> node.problems().contains(NodeStatus.STARTING))
                .map(NodeStatus::role)
                .collect(Collectors.toSet());
        return ClusterStatus.of(status.nodes().stream()
                        .filter(node -> !starting.contains(node.role()))
                        .toList())
                .problems()
                .stream()
                .limit(MOST_CAUSES)
                .toList();
    }
}
