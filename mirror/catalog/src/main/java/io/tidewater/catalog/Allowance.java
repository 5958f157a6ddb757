package io.tidewater.catalog;

import com.google.common.primitives.Ints;
import java.util.concurrent.Semaphore;

/** A share of the heap, from which requests take bytes before they allocate them. */
final class Allowance {
    private final int capacity;
    private final Semaphore free;

    /** Bytes that return when it is closed. */
    final class Held implements AutoCloseable {
        private final int bytes;

        private Held(int bytes) {
            this.bytes = bytes;
        }

        int bytes() {
            return bytes;
        }

        @Override
        public void close() {
            free.release(bytes);
        }
    }

    Allowance(long bytes) {
        capacity = Ints.saturatedCast(bytes);
        free = new Semaphore(capacity, true);
    }

    int capacity() {
        return capacity;
    }

    /** Waits for its turn. More than the capacity takes all of that. */
    Held take(long bytes) {
        int taken = (int) Math.min(bytes, capacity);
        free.acquireUninterruptibly(taken);
        return new Held(taken);
    }

    boolean isMostlyFree() {
        return free.availablePermits() > capacity / 2;
    }

    boolean isAwaited() {
        return free.hasQueuedThreads();
    }
}
