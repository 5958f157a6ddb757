package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.executor.vector.Arena;
import io.tidewater.scan.Cancellation;
import java.util.IdentityHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that the input of a {@link StreamedScan} reads beside that scan. Each part is computed once, when the first block asks for it.
 * The query's own run does that, for one thread at a time.
 */
final class HeldSides {
    private final QueryRun whole;
    private final RowSet outer;
    private final @Nullable SharedRows sharedOuter;
    private final long streamedRows;
    private final IdentityHashMap<Operator, SharedRows> ofSteps = new IdentityHashMap<>();
    private final Cancellation statement;
    private final ReentrantLock turn = new ReentrantLock();
    private long bytes;

    /** @param outer the rows for which the step runs */
    HeldSides(QueryRun whole, RowSet outer, long streamedRows, Cancellation statement) {
        this.statement = statement;
        this.outer = outer;
        sharedOuter = outer.hasOwners() ? new SharedRows(outer, this) : null;
        this.whole = whole;
        this.streamedRows = streamedRows;
    }

    /** About how many rows the scan has. */
    long streamedRows() {
        return streamedRows;
    }

    RowSet outer() {
        return outer;
    }

    /** For one block. */
    RowSet viewOfOuter(QueryRun run) {
        return sharedOuter == null ? outer : sharedOuter.view(run);
    }

    /** Of an uncorrelated step. */
    SharedRows rowsOf(Operator step, QueryRun asking) {
        return inTurn(() -> {
            SharedRows rows = ofSteps.get(step);
            if (rows == null) {
                rows = new SharedRows(compute(asking, run -> step.run(run, RowSet.ONE_ROW, null)), this);
                ofSteps.put(step, rows);
            }
            return rows;
        });
    }

    /** Computes something that outlasts the block of the run that asks. */
    <T> T compute(QueryRun asking, Function<QueryRun, T> task) {
        return inTurn(() -> {
            long before = Work.heldBytes();
            T result = lend(asking, task);
            long charged = Math.max(0, Work.heldBytes() - before);
            asking.noteKept(charged);
            bytes += charged;
            return result;
        });
    }

    /** The same for something that only that block needs. */
    <T> T lend(QueryRun asking, Function<QueryRun, T> task) {
        return inTurn(() -> Arena.forKeeping(() -> whole.onThreadOf(asking, task)));
    }

    /** What has been charged for them, on whichever thread. */
    long bytes() {
        return inTurn(() -> bytes);
    }

    /** A side can take seconds, and the threads that wait for it leave their cores to other queries. */
    private <T> T inTurn(Supplier<T> task) {
        while (!turn.tryLock()) {
            statement.waitFor(this::awaitFree);
        }
        try {
            return task.get();
        } finally {
            turn.unlock();
        }
    }

    /** It does not take its turn, since it may then have to wait for a core. */
    @SuppressWarnings("LockNotBeforeTry") // Nothing comes between.
    private void awaitFree() {
        turn.lock();
        turn.unlock();
    }
}
