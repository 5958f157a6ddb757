package io.tidewater.engine.admission;

import io.tidewater.base.Processes;
import io.tidewater.engine.duckdb.Allocators;
import io.tidewater.engine.duckdb.CLibrary;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Stops the query that holds native memory which no limit counts, such as the values that a percentile collects.
 *
 * <p>Nothing says which query that is, since they share their threads. So the guard halts one at a time, the youngest
 * first, and weighs what each frees. One that held most of the memory fails, and any other starts again. For one thread.
 */
public final class MemoryGuard {
    /** For the JVM's own structures, the stacks of the sessions, and what the allocator keeps. */
    public static final long SLACK_BYTES = 512 << 20;

    private static final long SIGNIFICANT_GROWTH = 64 << 20;

    /** A quick query younger than this cannot have collected much. */
    private static final long HARMLESS_NANOS = 100_000_000;

    private final long limit;
    private final boolean hasHeavyLane;
    private long tolerated;

    /** @param hasHeavyLane whether heavy queries hold their memory in this process */
    public MemoryGuard(long countedBytes, boolean hasHeavyLane) {
        this.hasHeavyLane = hasHeavyLane;
        limit = countedBytes + SLACK_BYTES;
        tolerated = limit;
    }

    void watch(Collection<RunningQuery> working) {
        if (working.isEmpty() || !isRunningAway()) {
            return;
        }
        Allocators.trim();
        if (outsideHeap() <= limit) {
            return;
        }
        record Suspect(RunningQuery query, RunningQuery.Stage stage, long age) {}
        List<Suspect> suspects = working.stream()
                .map(query -> new Suspect(query, query.stage(), query.nanosAtWork()))
                // A query that is sending rows has done its collecting, and cannot start again.
                .sorted(Comparator.comparing((Suspect suspect) -> suspect.stage == RunningQuery.Stage.STREAMING)
                        .thenComparingLong(Suspect::age))
                .toList();
        for (Suspect suspect : suspects) {
            if (suspect.stage == RunningQuery.Stage.QUICK && suspect.age > HARMLESS_NANOS) {
                suspect.query.endQuickTrial();
            }
        }
        for (Suspect suspect : suspects) {
            if (hasHeavyLane && suspect.stage.isInHeavyLane() && (convict(suspect.query) || outsideHeap() <= limit)) {
                break;
            }
        }
        Allocators.trim();
        tolerated = Math.max(limit, outsideHeap() + SIGNIFICANT_GROWTH);
    }

    private static boolean convict(RunningQuery suspect) {
        long before = CLibrary.bytesInUse();
        return suspect.haltAndJudge(() -> CLibrary.bytesInUse() <= before / 2);
    }

    /** Whether memory is over the limit and still growing. The allocator may keep what a stopped query freed. */
    private boolean isRunningAway() {
        long outsideHeap = outsideHeap();
        tolerated = Math.min(tolerated, Math.max(limit, outsideHeap + SIGNIFICANT_GROWTH));
        return outsideHeap > tolerated;
    }

    public static long outsideHeap() {
        return outsideHeap(Processes.sizes(ProcessHandle.current()));
    }

    public static long outsideHeap(ToLongFunction<String> sizes) {
        return sizes.applyAsLong("RssAnon") - Runtime.getRuntime().totalMemory();
    }
}
