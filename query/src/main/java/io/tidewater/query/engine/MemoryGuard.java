package io.tidewater.query.engine;

import io.tidewater.base.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Notices native memory that DuckDB's own limit does not count, such as the values that a percentile collects. For one
 * thread.
 */
final class MemoryGuard {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String RESIDENT = "RssAnon:";

    /** For the JVM's own structures, the stacks of the sessions, and what the allocator keeps. */
    private static final long SLACK_BYTES = 768 << 20;

    private static final long SIGNIFICANT_GROWTH = 64 << 20;

    private final long limit;
    private long tolerated;

    MemoryGuard(long countedBytes) {
        limit = countedBytes + countedBytes / 2 + SLACK_BYTES;
        tolerated = limit;
    }

    /** Whether memory is over the limit and still growing. The allocator may keep what a stopped query freed. */
    boolean isRunningAway() {
        long outsideHeap = residentBytes() - Runtime.getRuntime().totalMemory();
        boolean exceeded = outsideHeap > tolerated;
        if (exceeded || outsideHeap + SIGNIFICANT_GROWTH < tolerated) {
            tolerated = Math.max(limit, outsideHeap + SIGNIFICANT_GROWTH);
        }
        return exceeded;
    }

    /** Zero where the system does not say. */
    private static long residentBytes() {
        try (Stream<String> lines = Files.lines(STATUS)) {
            return lines.filter(line -> line.startsWith(RESIDENT))
                    .mapToLong(line -> Units.bytes(line.substring(RESIDENT.length())))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
