package io.tidewater.base;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that all of a process's statements may fill with what grows with their data: see {@link Work}. Caches have
 * limits of their own. Nobody waits for it, since a need grows while it is met.
 */
public final class HeapBudget {
    public static final HeapBudget OF_PROCESS =
            new HeapBudget(Runtime.getRuntime().maxMemory() * 3 / 10);

    /** The budget has no room. */
    public static final class Exhausted extends RuntimeException {
        private static final long serialVersionUID = 1;

        Exhausted() {
            super("the node's memory for statements is used up", null, false, false);
        }
    }

    private final AtomicLong used = new AtomicLong();
    private volatile long limit;

    public HeapBudget(long limitBytes) {
        limit = limitBytes;
    }

    public void limitTo(long bytes) {
        limit = bytes;
    }

    public long limitBytes() {
        return limit;
    }

    public long usedBytes() {
        return used.get();
    }

    public boolean tryTake(long bytes) {
        return tryTake(bytes, limit);
    }

    /** For work that can be done without. It leaves the last third to the rest. */
    public boolean trySpare(long bytes) {
        return tryTake(bytes, limit - limit / 3);
    }

    public void giveBack(long bytes) {
        used.addAndGet(-bytes);
    }

    private boolean tryTake(long bytes, long ceiling) {
        return bytes <= ceiling - used.getAndUpdate(now -> bytes <= ceiling - now ? now + bytes : now);
    }
}
