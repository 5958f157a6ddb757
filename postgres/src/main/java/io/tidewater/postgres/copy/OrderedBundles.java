package io.tidewater.postgres.copy;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue that takes the bundles of several ranges at once, and gives them out in the table's order. So what
 * has been copied is a prefix of the table, and a table that lies in key order needs no merging. Thread-safe.
 */
final class OrderedBundles {
    private final long capacityBytes;
    private final Map<Integer, Queue<RowBundle>> byRange = new HashMap<>();
    private int current;
    private long bytes;

    OrderedBundles(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Waits for room, unless the queue would otherwise have nothing to give. */
    synchronized void put(RowBundle bundle) {
        Queue<RowBundle> queue = byRange.computeIfAbsent(bundle.range(), _ -> new ArrayDeque<>());
        try {
            while (bytes >= capacityBytes && (bundle.range() != current || !queue.isEmpty())) {
                wait();
            }
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
        queue.add(bundle);
        bytes += bundle.bytes().array().length;
    }

    synchronized @Nullable RowBundle poll() {
        Queue<RowBundle> queue = byRange.get(current);
        RowBundle bundle = queue == null ? null : queue.poll();
        if (bundle != null) {
            bytes -= bundle.bytes().array().length;
            if (bundle.endsRange()) {
                byRange.remove(current++);
            }
            notifyAll();
        }
        return bundle;
    }

    synchronized int finishedRanges() {
        return current;
    }
}
