package io.tidewater.engine;

import io.tidewater.base.HeapShare;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * A node's share of the machine for computing answers.
 *
 * @param memoryBytes DuckDB's working memory, for both lanes together
 * @param quickTime the processor time after which a query moves to the heavy lane
 * @param spareThreads see {@code SpareThreads}
 * @param unsentBytes heap for results that their clients have yet to read
 * @param resultCacheBytes zero for no cache
 */
public record EngineLimits(
        int quickQueries,
        Duration quickTime,
        int heavyQueries,
        Duration heavyTime,
        int heavyThreads,
        int spareThreads,
        long memoryBytes,
        Path spillDirectory,
        long spillBytes,
        long unsentBytes,
        long resultCacheBytes) {

    /** With less, a large sort fails instead of spilling. */
    private static final long MEMORY_FOR_EACH_THREAD = 256 << 20;

    long quickBytes() {
        return memoryBytes / 4;
    }

    public long heavyBytes() {
        return memoryBytes - quickBytes();
    }

    /** For the quick queries that the node may not run itself. */
    public long workerQuickBytes() {
        return quickBytes() / 2;
    }

    /** Room for the strings of the chunks in flight, which is at least a few of the largest values. */
    public long stringBytes() {
        return Math.max(memoryBytes / 8, 320L << 20);
    }

    /** What the node's own lane may hold: strings count once as they enter, and once as DuckDB copies them. */
    long nodeBytes() {
        return quickBytes() + 2 * stringBytes();
    }

    /** The same for the worker's lanes. */
    public long workerBytes() {
        return heavyBytes() + workerQuickBytes() + 2 * stringBytes();
    }

    public static EngineLimits of(NodeContext context) {
        int cores = Runtime.getRuntime().availableProcessors();
        long heap = Runtime.getRuntime().maxMemory();
        long memory = context.get(Settings.QUERY_MEMORY).orElse(Math.max(heap / 2, 512L << 20));
        long affordable = memory / MEMORY_FOR_EACH_THREAD;
        OptionalLong chosen = context.get(Settings.QUERY_HEAVY_THREADS);
        int threads = Math.clamp(chosen.orElse(Math.min(cores / 4, affordable)), 1, 1024);
        long most = chosen.isEmpty() ? Math.min(cores, affordable) : 0;
        return new EngineLimits(
                // More than the cores, because some of them will be waiting for the store.
                Math.max(8, 2 * cores),
                context.get(Settings.QUERY_QUICK_TIME),
                Math.toIntExact(context.get(Settings.QUERY_HEAVY_QUERIES)),
                context.get(Settings.QUERY_HEAVY_TIME),
                threads,
                Math.clamp(most - threads, 0, 1024),
                memory,
                context.self().dataDir().resolve("spill"),
                context.get(Settings.QUERY_SPILL),
                heap / 4,
                context.get(Settings.QUERY_RESULT_CACHE).orElse(Math.min(64 << 20, HeapShare.RESULT_CACHE.bytes())));
    }
}
