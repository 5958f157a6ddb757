package io.tidewater.executor.operator;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Loans;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes scans block by block, on the run's own thread and on free ones. A helper leaves once its thread is wanted, and the run's own
 * thread takes over its cursor.
 */
final class SharedPass {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** More than a block is usually charged. */
    private static final long SPARE_BYTES = 1 << 20;

    /** Takes the blocks of one cursor. */
    interface Reader {
        /** The arrays of the block and of the {@link Arena} hold only until it returns. */
        void read(Batch block, long scanNanos);

        /** It leaves them to the pass to charge. */
        long retainedBytes();

        /** Whether a helper had better leave, if so many threads work before it. */
        default boolean isNeedless(int threadsBefore) {
            return false;
        }

        default void end() {}
    }

    private final Helpers helpers;
    private final Queue<Scan.Cursor> leftCursors = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final AtomicLong heldBytes = new AtomicLong();

    SharedPass(Helpers helpers) {
        this.helpers = helpers;
    }

    /** @param readers makes one for the calling thread, given what that must call between steps */
    void read(Scan scan, Runnable betweenSteps, Function<Runnable, Reader> readers) {
        Scan.Pass pass = scan.open();
        int more = Math.max(0, Math.min(helpers.statement().freeThreads(), pass.parallelism()) - 1);
        var ended = new CountDownLatch(more);
        for (int i = 1; i <= more; i++) {
            int number = i;
            helpers.threads().execute(Loans.shared(() -> {
                attempt(() -> help(number, readers, pass));
                ended.countDown();
            }));
        }
        attempt(() -> work(readers.apply(betweenSteps), pass.transientCursor(Arena.BLOCK_ROWS), _ -> true));
        if (ended.getCount() > 0) {
            attempt(() -> helpers.statement().waitFor(() -> await(ended)));
        }
        // They must have ended even if that has failed, since they use the statement's memory.
        await(ended);
        if (!leftCursors.isEmpty()) {
            attempt(() -> work(readers.apply(betweenSteps), this::nextLeft, _ -> true));
        }
        Throwable first = failure.get();
        if (first != null) {
            Throwables.throwIfUnchecked(first);
        }
    }

    private @Nullable Batch nextLeft() {
        for (Scan.Cursor cursor; (cursor = leftCursors.peek()) != null; leftCursors.remove()) {
            Batch block = cursor.next();
            if (block != null) {
                return block;
            }
        }
        return null;
    }

    /** Only the run's own thread can see that its client has gone. */
    private void await(CountDownLatch ended) {
        while (!Uninterruptibles.awaitUninterruptibly(ended, CHECK_INTERVAL)) {
            attempt(helpers.statement()::check);
        }
    }

    private void attempt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
        }
    }

    /** @param number how many threads work before it */
    private void help(int number, Function<Runnable, Reader> readers, Scan.Pass pass) {
        Runnable check = helpers.statement()::check;
        var _ = Work.run(
                check,
                () -> Work.ifAffordable(() -> {
                            work(
                                    readers.apply(helpers.statement()::giveWay),
                                    pass.transientCursor(Arena.BLOCK_ROWS),
                                    reader -> helpers.statement().freeThreads() > number && !reader.isNeedless(number));
                            return true;
                        })
                        .orElseThrow(TooLarge::new));
    }

    private void work(Reader reader, Scan.Cursor cursor, Predicate<Reader> mayGoOn) {
        Work.runRepeating(SPARE_BYTES, () -> Arena.open(arena -> readBlocks(reader, cursor, mayGoOn, arena)));
        if (failure.get() == null) {
            reader.end();
        }
    }

    private void readBlocks(Reader reader, Scan.Cursor cursor, Predicate<Reader> mayGoOn, Arena arena) {
        BooleanSupplier readNext = () -> {
            long before = System.nanoTime();
            Batch block = cursor.next();
            if (block != null) {
                long nanos = System.nanoTime() - before;
                arena.lendTo(() -> reader.read(block, nanos));
            }
            return block != null;
        };
        long start = Work.heldBytes();
        long ownBytes = 0;
        while (failure.get() == null && helpers.pace().keep(readNext)) {
            long growth = reader.retainedBytes() - ownBytes;
            ownBytes += growth;
            if (growth > 0 && heldBytes.addAndGet(growth) > MemoryAccount.STATEMENTS.limitBytes() / 4) {
                throw new TooLarge();
            }
            Work.backTo(start + ownBytes);
            Work.charge(start + ownBytes - Work.heldBytes());
            if (!mayGoOn.test(reader)) {
                leftCursors.add(cursor);
                return;
            }
        }
    }
}
