package io.tidewater.base;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes against a limit, and against that of the account which it is part of. Nobody waits for it, since a need
 * grows while it is met. Caches are not counted here: they evict to limits of their own.
 *
 * <pre>
 * STATEMENTS       heap that grows with the data, charged through {@link Work}
 *   a part for     results that wait for their clients
 *   a part for     prepared statements and portals
 * STRINGS          native memory for the strings on their way into DuckDB
 * </pre>
 */
public final class MemoryAccount {
    public static final MemoryAccount STATEMENTS =
            new MemoryAccount(Runtime.getRuntime().maxMemory() * 3 / 10);

    /** It has no room until DuckDB's limits are known. */
    public static final MemoryAccount STRINGS = new MemoryAccount(0);

    /** {@link #STATEMENTS} has no room. */
    public static final class Exhausted extends RuntimeException {
        private static final long serialVersionUID = 1;

        Exhausted() {
            super("the node's memory for statements is used up", null, false, false);
        }
    }

    private final @Nullable MemoryAccount whole;
    private final AtomicLong used = new AtomicLong();
    private volatile long limit;

    public MemoryAccount(long limitBytes) {
        this(null, limitBytes);
    }

    private MemoryAccount(@Nullable MemoryAccount whole, long limitBytes) {
        this.whole = whole;
        limit = limitBytes;
    }

    /** An account whose bytes count here too. Its limit reserves nothing. */
    public MemoryAccount part(long limitBytes) {
        return new MemoryAccount(this, limitBytes);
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
        return tryTakeLeaving(bytes, 0);
    }

    /** For work that can be done without. It leaves the last third to the rest. */
    public boolean trySpare(long bytes) {
        return tryTakeLeaving(bytes, limit / 3);
    }

    /** Takes all the bytes or none, and only if so much of this account stays free. */
    public boolean tryTakeLeaving(long bytes, long freeBytes) {
        long ceiling = limit - freeBytes;
        if (bytes > ceiling - used.getAndUpdate(now -> bytes <= ceiling - now ? now + bytes : now)) {
            return false;
        } else if (whole != null && !whole.tryTake(bytes)) {
            used.addAndGet(-bytes);
            return false;
        }
        return true;
    }

    public void giveBack(long bytes) {
        used.addAndGet(-bytes);
        if (whole != null) {
            whole.giveBack(bytes);
        }
    }
}
