package io.tidewater.base;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** How a host's memory is divided among its nodes, where no setting says. The rest is for RocksDB, DuckDB and the page cache. */
public final class HostMemory {
    private static final long MB = 1 << 20;
    private static final long MIN_HEAP = 256 * MB;
    private static final double HEAP_SHARE = 0.6;

    /** Tenants' pages are read through the page cache, which so gets half of a query node's memory. See journal/pieces.md. */
    private static final double QUERY_SHARE = 0.5;

    private static final double QUERY_HEAP_SHARE = 0.3;

    /** The limits on statements and values go by the heap, so up to this size it comes before the caches. */
    private static final long AMPLE_QUERY_HEAP = 4096 * MB;

    /** Beyond this, references take twice the room. */
    private static final long MAX_QUERY_HEAP = 30_720 * MB;

    private HostMemory() {}

    /** The nodes on this one's host, itself included. */
    public static Stream<NodeSpec> neighbours(ClusterConfig config, NodeSpec node) {
        return config.nodes().stream().filter(other -> other.host().equals(node.host()));
    }

    public static long heap(ClusterConfig config, NodeSpec node) {
        long share = shareOf(config, node);
        long usual = (long) (share * HEAP_SHARE);
        return switch (node.role()) {
            case STORE -> Math.clamp(usual, MIN_HEAP, 2048 * MB);
            case SOURCE -> Math.clamp(usual, MIN_HEAP, 8192 * MB);
            case CAPTURE -> Math.clamp(usual, MIN_HEAP, 4096 * MB);
            case APPLY -> Math.clamp(usual, MIN_HEAP, 16_384 * MB);
            case QUERY -> queryHeap(share);
        };
    }

    /** Of a query node that has so much memory to itself. */
    public static long queryHeap(long memory) {
        double least = Math.min(memory * QUERY_SHARE, AMPLE_QUERY_HEAP);
        return Math.clamp((long) Math.max(least, memory * QUERY_HEAP_SHARE), MIN_HEAP, MAX_QUERY_HEAP);
    }

    /** The same node's cache outside the heap. */
    public static long memoryCache(long memory) {
        return (long) Math.max(memory * (QUERY_SHARE - QUERY_HEAP_SHARE), memory * QUERY_SHARE - queryHeap(memory));
    }

    /** Whoever has chosen a small heap does not expect a large node. */
    public static long memoryCache(ClusterConfig config, NodeSpec node) {
        OptionalLong heap = config.get(Settings.QUERY_HEAP);
        long automatic = memoryCache(shareOf(config, node));
        return heap.isPresent() ? Math.min(automatic, heap.getAsLong() / 3 * 2) : automatic;
    }

    private static long shareOf(ClusterConfig config, NodeSpec node) {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int weights =
                neighbours(config, node).mapToInt(other -> weight(other.role())).sum();
        return memory / Math.max(weights, weight(node.role())) * weight(node.role());
    }

    private static int weight(Role role) {
        return switch (role) {
            case STORE -> 1;
            case SOURCE, CAPTURE, APPLY -> 3;
            case QUERY -> 8;
        };
    }
}
