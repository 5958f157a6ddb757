package io.tidewater.base;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes against a limit, and against that of the account which it is part of. Nobody waits for it, since a need
 * grows while it is met. Caches are not counted here: they evict to limits of their own.
 *
 * <pre>
 * CLIENTS            all heap that clients can grow; a query node limits it by its {@link HeapShare}s
 *   STATEMENTS       what grows with the data, charged through {@link Work}
 *     a part for     results that wait for their clients
 *     a part for     what sessions keep, once that is much
 *   TURNS            the largest messages and rows
 *   a part for       other large messages and rows
 *   a part for       connections, and the little that most sessions keep
 *   the rest         files on their way to Iceberg's clients
 * STRINGS            native memory for the strings on their way into DuckDB
 * </pre>
 */
public final class MemoryAccount {
    public static final MemoryAccount CLIENTS =
            new MemoryAccount(Runtime.getRuntime().maxMemory() * 4 / 5);

    public static final MemoryAccount STATEMENTS =
            CLIENTS.part(Runtime.getRuntime().maxMemory() * 3 / 10);

    public static final MemoryAccount TURNS = CLIENTS.part(Runtime.getRuntime().maxMemory() * 55 / 100);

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
    private volatile Runnable afterChange = () -> {};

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

    /** The action runs before the bytes that were taken are allocated. It replaces any earlier one. */
    public void afterEachChange(Runnable action) {
        afterChange = action;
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
        afterChange.run();
        return true;
    }

    /** Counts what has a limit of its own, even if that leaves nothing here. */
    public void take(long bytes) {
        if (bytes != 0) {
            used.addAndGet(bytes);
            if (whole != null) {
                whole.take(bytes);
            }
            afterChange.run();
        }
    }

    public void giveBack(long bytes) {
        take(-bytes);
    }
}
