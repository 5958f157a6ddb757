package io.tidewater.scan.run;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Dealt;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One statement's access to files. */
public final class Reading implements Cancellation {
    private static final long ROWS_PER_FREE_THREAD = 1 << 13;
    private static final long ROWS_PER_CONTESTED_THREAD = 1 << 20;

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
    public <T extends @Nullable Object> T run(Supplier<T> work) {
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
    public void giveWay() {
        cancellation.giveWay();
    }

    @Override
    public void waitFor(Runnable wait) {
        for (Runnable fetch; (fetch = beforeWait.poll()) != null; ) {
            fetch.run();
        }
        cancellation.waitFor(wait);
    }

    @Override
    public Dealt dealt() {
        return cancellation.dealt();
    }

    @Override
    public int freeThreads() {
        return cancellation.freeThreads();
    }

    @Override
    public void holdColumns(long moreBytes) {
        cancellation.holdColumns(moreBytes);
    }

    /** Runs a task on as many threads as so many rows are worth, and returns what each gave. They share the work themselves. */
    <T> List<T> inThreads(long rows, Supplier<T> task) {
        int free = (int) Math.min(rows / ROWS_PER_FREE_THREAD, freeThreads());
        int threads = Math.max(free, (int)
                Math.min((long) (rows * dealt().share()) / ROWS_PER_CONTESTED_THREAD, cancellation.contestedThreads()));
        if (threads <= 1) {
            return List.of(run(task));
        }
        Executor io = storage.environment().io();
        Executor helpers = threads == free ? io : cancellation.helpedBy(io);
        List<CompletableFuture<T>> tasks = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> run(task), helpers))
                .limit(threads)
                .toList();
        // Even after a failure, since they charge the statement's memory.
        Runnable wait = () -> tasks.forEach(each -> each.handle((_, _) -> true).join());
        if (threads == free) {
            wait.run();
        } else {
            cancellation.waitFor(wait);
        }
        return tasks.stream().map(Waits::outcome).toList();
    }

    /** Virtual threads are not preempted, and the node's calls and requests run on them too. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void letOthersRun() {
        if (Thread.currentThread().isVirtual()) {
            Thread.yield();
        }
    }
}
