package io.tidewater.bench.kestrel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Gives each commit, once it is due, to the writer that was last busy, as a connection pool does. Taking turns instead
 * would drag every connection's buffers and statements through the processor's caches, at both ends.
 */
final class Dispatcher {
    /** One wake-up serves all commits that fall due in this time. They are timed from when they were due. */
    private static final long TICK_MICROS = 500;

    private final Ledger ledger;
    private final Deque<CompletableFuture<OptionalInt>> idle = new ArrayDeque<>();
    private volatile boolean stopped;

    Dispatcher(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Waits for a ticket that is due. Empty once it has been stopped. */
    OptionalInt take() {
        var turn = new CompletableFuture<OptionalInt>();
        synchronized (this) {
            if (stopped) {
                return OptionalInt.empty();
            }
            if (nextDue() <= Micros.now()) {
                return OptionalInt.of(ledger.take());
            }
            idle.push(turn);
        }
        return turn.join();
    }

    /** Returns once it has been stopped. */
    void run() {
        while (!stopped) {
            Micros.sleepUntil(Math.max(nextDue(), Micros.now() + TICK_MICROS));
            List<Runnable> handOvers = new ArrayList<>();
            synchronized (this) {
                for (long now = Micros.now(); !idle.isEmpty() && nextDue() <= now; ) {
                    var turn = idle.pop();
                    var ticket = OptionalInt.of(ledger.take());
                    handOvers.add(() -> turn.complete(ticket));
                }
            }
            handOvers.forEach(Runnable::run);
        }
    }

    synchronized void stop() {
        stopped = true;
        idle.forEach(turn -> turn.complete(OptionalInt.empty()));
        idle.clear();
    }

    boolean isStopped() {
        return stopped;
    }

    private long nextDue() {
        return ledger.due(ledger.size());
    }
}
