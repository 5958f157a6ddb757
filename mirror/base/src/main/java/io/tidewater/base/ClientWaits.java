package io.tidewater.base;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The threads of an HTTP server that wait for their clients, which the JDK would let them do for ever. It hangs up by an
 * interrupt, which closes the channel that a thread reads or writes.
 */
public final class ClientWaits {
    private static final Duration TICK = Duration.ofMillis(250);

    private final Supplier<Duration> limit;
    private final int most;
    /** Since when each has waited, the longest first. */
    private final SequencedMap<Thread, Long> waits = new LinkedHashMap<>();

    private boolean ticking;

    /** @param most beyond so many, the longest wait ends at once */
    public ClientWaits(Supplier<Duration> limit, int most) {
        this.limit = limit;
        this.most = most;
    }

    /** The calling thread waits from now on. */
    public synchronized void begin() {
        waits.putLast(Thread.currentThread(), System.nanoTime());
        if (waits.size() > most) {
            hangUpOnLongest();
        }
        tickLater();
    }

    public synchronized void end() {
        waits.remove(Thread.currentThread());
    }

    private synchronized void tick() {
        ticking = false;
        long limitNanos = limit.get().toNanos();
        while (!waits.isEmpty() && System.nanoTime() - waits.firstEntry().getValue() > limitNanos) {
            hangUpOnLongest();
        }
        tickLater();
    }

    private void tickLater() {
        if (!ticking && !waits.isEmpty()) {
            ticking = true;
            CompletableFuture.delayedExecutor(TICK.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::tick);
        }
    }

    private void hangUpOnLongest() {
        waits.pollFirstEntry().getKey().interrupt();
    }
}
