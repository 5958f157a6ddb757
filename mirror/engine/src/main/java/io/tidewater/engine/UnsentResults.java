package io.tidewater.engine;

import io.tidewater.base.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** The part of the {@link MemoryAccount#STATEMENTS} for results that wait for their clients. Its last quarter is kept for users who hold little of it. */
final class UnsentResults {
    private final MemoryAccount memory;
    private final Map<String, Long> byUser = new HashMap<>();

    UnsentResults(long limit) {
        memory = MemoryAccount.STATEMENTS.part(limit);
    }

    /** Counts a result until the returned action is run. */
    Runnable reserve(String user, long bytes) {
        return tryReserve(user, bytes).orElseThrow(Failures::tooManyOpenResults);
    }

    Optional<Runnable> tryReserve(String user, long bytes) {
        if (bytes <= QueryEngine.SMALL_RESULT_BYTES) {
            return Optional.of(() -> {});
        }
        synchronized (this) {
            long limit = memory.limitBytes();
            boolean modest = byUser.getOrDefault(user, 0L) < limit / 16;
            if (!memory.tryTakeLeaving(bytes, modest ? 0 : limit / 4)) {
                return Optional.empty();
            }
            add(user, bytes);
        }
        var open = new AtomicBoolean(true);
        return Optional.of(() -> {
            if (open.getAndSet(false)) {
                add(user, -bytes);
                memory.giveBack(bytes);
            }
        });
    }

    private synchronized void add(String user, long bytes) {

        byUser.merge(user, bytes, Long::sum);
        byUser.remove(user, 0L);
    }
}
