package io.tidewater.maintained;

import io.tidewater.base.HeapShare;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import java.time.Duration;

/**
 * When a node maintains a query, and what it spends on that.
 *
 * @param memoryBytes for all shapes together, as is {@code cores}
 * @param leastUpkeepCores what following a table costs at least while that is written to
 * @param minRuns a query must have run so often, and for {@code minSpent} in all
 * @param buildPerRow it must also have run for this long for each row that building its shape would read
 * @param commonGap a shape is common if at least one in so many of the node's queries is a run of it
 * @param credit how far a shape's upkeep may exceed what it saves before it is dropped
 * @param checkPause the least time between two answers that are also computed the plain way
 * @param longestGap the mean time between a query's runs on this node, above which it is scanned however long that takes, unless it is common
 */
public record Policy(
        long memoryBytes,
        double cores,
        double leastUpkeepCores,
        int minRuns,
        Duration minSpent,
        Duration buildPerRow,
        int commonGap,
        Duration credit,
        Duration checkPause,
        Builds builds,
        Duration longestGap) {
    /**
     * @param longRows a build of more rows waits for others like it, gives way to an index, and is stored
     * @param threads the most that one build uses
     * @param groupsPerStep about how many row groups one thread reads at a time
     * @param round how long a build reads one snapshot before it moves to the newest
     * @param checkpointPeriod how often a stored shape is stored anew
     * @param firstRowsRead how many rows the build of a query's first rows may read
     */
    public record Builds(
            long longRows,
            int threads,
            int groupsPerStep,
            Duration round,
            Duration checkpointPeriod,
            long firstRowsRead) {
        public static final Builds USUAL =
                new Builds(50_000_000, 8, 32, Duration.ofSeconds(2), Duration.ofSeconds(10), 16_000_000);
    }

    public static Policy of(NodeContext context) {
        return new Policy(
                context.get(Settings.QUERY_MAINTAINED_MEMORY).orElse(HeapShare.MAINTAINED_QUERIES.bytes()),
                Runtime.getRuntime().availableProcessors() / 2.0,
                0.005,
                8,
                Duration.ofMillis(50),
                Duration.ofNanos(100),
                // Its scans alone would then set the node's p99.
                100,
                Duration.ofSeconds(5),
                // Scans that came more often would be taken for a habit, and every new file be prepared for them.
                Duration.ofSeconds(15),
                Builds.USUAL,
                Duration.ofSeconds(2));
    }
}
