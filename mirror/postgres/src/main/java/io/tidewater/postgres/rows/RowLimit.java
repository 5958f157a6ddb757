package io.tidewater.postgres.rows;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;

/** The largest row that is mirrored. Capture and apply each hold several copies of a row at once. */
public record RowLimit(long bytes) {
    private static final int HEAP_FOR_EACH_BYTE = 15;
    private static final int HEAP_FOR_EACH_MESSAGE_BYTE = 8;

    public static RowLimit of(ClusterConfig config) {
        long heap =
                Math.min(captureHeap(config), config.get(Settings.APPLY_HEAP).orElse(Long.MAX_VALUE));
        return new RowLimit(heap / HEAP_FOR_EACH_BYTE);
    }

    /** The largest message of the log that is received. It may hold the old row too, and excluded columns. */
    public static long messageBytes(ClusterConfig config) {
        return captureHeap(config) / HEAP_FOR_EACH_MESSAGE_BYTE;
    }

    private static long captureHeap(ClusterConfig config) {
        return Math.min(
                Runtime.getRuntime().maxMemory(),
                config.get(Settings.CAPTURE_HEAP).orElse(Long.MAX_VALUE));
    }

    /** The heap that a row needs. */
    public static long heapFor(long rowBytes) {
        return rowBytes * HEAP_FOR_EACH_BYTE;
    }
}
