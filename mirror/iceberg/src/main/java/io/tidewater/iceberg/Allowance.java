package io.tidewater.iceberg;

import com.google.common.primitives.Ints;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/** A share of the heap, from which requests take bytes before they allocate them. */
final class Allowance {
    private final int capacity;
    private final Semaphore free;
    private final LongConsumer lender;

    /** Bytes that return when it is closed. */
    final class Held implements AutoCloseable {
        private final int bytes;
        private final long lentBytes;

        private Held(int bytes, long lentBytes) {
            this.lentBytes = lentBytes;
            this.bytes = bytes;
        }

        int bytes() {
            return bytes;
        }

        @Override
        public void close() {
            lender.accept(-lentBytes);
            free.release(bytes);
        }
    }

    /** @param lender makes room in the heap for so many bytes or throws, and gets their negative once they are free again */
    Allowance(long bytes, LongConsumer lender) {
        this.lender = lender;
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
        try {
            lender.accept(bytes);
        } catch (RuntimeException e) {
            free.release(taken);
            throw e;
        }
        return new Held(taken, bytes);
    }

    boolean isMostlyFree() {
        return free.availablePermits() > capacity / 2;
    }

    boolean isAwaited() {
        return free.hasQueuedThreads();
    }
}
