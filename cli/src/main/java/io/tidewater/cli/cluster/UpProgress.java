package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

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
        List<String> causes = status.problems().stream()
                .filter(problem -> !problem.endsWith(NodeStatus.STARTING))
                .limit(MOST_CAUSES)
                .toList();
        if (!changed && !causes.isEmpty()) {
            System.err.println("Waiting. " + String.join(" ", causes));
        }
    }
}
