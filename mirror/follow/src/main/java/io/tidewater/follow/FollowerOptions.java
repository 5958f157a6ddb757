package io.tidewater.follow;

import io.tidewater.base.HostMemory;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.scan.index.PageFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * @param memoryBytes for packed columns, outside the heap. The cache on the heap is no larger.
 * @param batchBytes for the descriptions of batches that no apply node has compacted yet. What they take comes out of the cache on the heap.
 * @param cacheDirectory without one, the disk cache is held in memory too
 * @param retention how long replaced files stay in the store
 * @param checkInterval between the requests of a head check that reads are waiting for
 *
 */
public record FollowerOptions(
        long memoryBytes,
        long diskBytes,
        long batchBytes,
        @Nullable Path cacheDirectory,
        Duration retention,
        Duration checkInterval) {

    private static final double BATCHES_SHARE_OF_HEAP = 0.15;

    /** Small caches and no disk, for tools, tests and the simulation. */
    public static FollowerOptions inMemory(long cacheBytes, Duration retention) {
        return new FollowerOptions(cacheBytes, cacheBytes, Long.MAX_VALUE, null, retention, Duration.ofMillis(10));
    }

    public static long memoryBytesOf(NodeContext context) {
        return context.get(Settings.QUERY_MEMORY_CACHE)
                .orElseGet(() -> HostMemory.memoryCache(context.config(), context.self()));
    }

    static FollowerOptions of(NodeContext context) {
        Path cache = context.self().dataDir().resolve("cache");

        return new FollowerOptions(
                memoryBytesOf(context),
                context.get(Settings.QUERY_DISK_CACHE).orElseGet(() -> automaticDiskBytes(context, cache)),
                (long) (Runtime.getRuntime().maxMemory() * BATCHES_SHARE_OF_HEAP),
                cache,
                context.get(Settings.TABLES_RETENTION),
                context.get(Settings.QUERY_HEAD_CHECK_INTERVAL));
    }

    /** Two thirds of the room, shared with the machine's other nodes. What an earlier run left in the cache is room too. */
    private static long automaticDiskBytes(NodeContext context, Path directory) {
        long neighbours = context.config().nodes().stream()
                .filter(node -> node.host().equals(context.self().host()))
                .count();
        try (Stream<Path> files = Files.walk(Files.createDirectories(directory))) {
            long left = files.mapToLong(PageFolder::bytesTakenBy).sum();
            return (Files.getFileStore(directory).getUsableSpace() + left) * 2 / 3 / Math.max(1, neighbours);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use the folder " + directory, e);
        }
    }
}
