package io.tidewater.scan.run;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** One statement's access to files. */
public final class Reading implements Cancellation {
    private final Storage storage;
    private final Cancellation cancellation;
    private final AtomicBoolean hadTurn = new AtomicBoolean();
    private final Queue<Runnable> beforeWait = new ConcurrentLinkedQueue<>();

    public Reading(Storage storage, Cancellation cancellation) {
        this.storage = storage;
        this.cancellation = cancellation;
    }

    Storage storage() {
        return storage;
    }

    public Cancellation cancellation() {
        return cancellation;
    }

    /** Runs work that reads files, so that it can be cancelled while it waits and fails with a {@link ReadException}. */
    public <T> T run(Supplier<T> work) {
        return ReadException.translating(storage::whyMissing, () -> Waits.checking(storage.environment(), this, work));
    }

    /** True at the first call alone. A statement waits for one turn, however many scans it has. */
    boolean needsTurn() {
        return !hadTurn.getAndSet(true);
    }

    /** For fetching ahead that a statement which finds everything in the caches should not pay for. */
    public void beforeNextWait(Runnable fetch) {
        beforeWait.add(fetch);
    }

    @Override
    public void check() {
        cancellation.check();
    }

    @Override
    public void waitFor(Runnable wait) {
        for (Runnable fetch; (fetch = beforeWait.poll()) != null; ) {
            fetch.run();
        }
        cancellation.waitFor(wait);
    }
}
