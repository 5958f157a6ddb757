package io.tidewater.executor.operator;

import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** All that changes while a compiled query runs, on one thread. */
final class QueryRun extends Evaluation {
    /** All steps together may handle so many times the rows that any one may. */
    private static final int STEPS = 16;
    /** What a step costs even for no rows. */
    private static final int ROWS_PER_STEP = 32;

    private final List<Operand> operands;
    private final IntFunction<Scan> scans;
    private final long maxRows;
    private final Runnable betweenSteps;
    private final @Nullable Object[] kept;
    private final long maxBytes = Work.heldBytes() + MemoryAccount.STATEMENTS.limitBytes() / 4;
    private final Map<GroupBy, StreamedGrouping> streamed = new HashMap<>();
    private int fedScan = -1;
    private Iterator<Batch> fed = Collections.emptyIterator();
    private long scanned;
    private long handled;
    private boolean partedTies;

    QueryRun(
            Evaluator evaluator,
            List<Operand> operands,
            IntFunction<Scan> scans,
            long maxRows,
            Runnable betweenSteps,
            int places) {
        super(evaluator);
        this.operands = operands;
        this.scans = scans;
        this.maxRows = Math.min(maxRows, Integer.MAX_VALUE / STEPS);
        this.betweenSteps = betweenSteps;
        kept = new Object[places];
    }

    Operand operand(int column) {
        return operands.get(column);
    }

    /** A run of the same query that has kept nothing yet, for the calling thread. */
    QueryRun fork(Runnable betweenItsSteps) {
        return new QueryRun(evaluator(), operands, scans, maxRows, betweenItsSteps, kept.length);
    }

    void stream(GroupBy grouping, StreamedGrouping how) {
        streamed.put(grouping, how);
    }

    @Nullable
    StreamedGrouping streamed(GroupBy grouping) {
        return streamed.get(grouping);
    }

    /** @param whole whether all its rows will be read */
    Scan.Cursor open(int scan, boolean whole) {
        if (scan == fedScan) {
            return () -> fed.hasNext() ? fed.next() : null;
        }
        return whole && fedScan < 0
                ? scans.apply(scan).readAll()
                : scans.apply(scan).open().cursor(Integer.MAX_VALUE);
    }

    /** From now on a scan has just these rows, and the limits count anew. */
    void feed(int scan, List<Batch> batches) {
        fedScan = scan;
        fed = batches.iterator();
        kept[scan] = null;
        scanned = 0;
        handled = 0;
    }

    /** Ends the run if no step may have so many rows. */
    void admit(long rows) {
        if (rows > maxRows || handled > STEPS * maxRows || Work.heldBytes() > maxBytes) {
            throw new TooLarge();
        }
        betweenSteps.run();
    }

    /** To be called before a step works on so many rows, or makes them. */
    void handle(long rows) {
        handled += rows + ROWS_PER_STEP;
        admit(rows);
        Work.charge(Long.BYTES * rows);
    }

    /** As {@link #handle}, for rows that are never all held at once. */
    void examine(long rows) {
        handled += rows + ROWS_PER_STEP;
        admit(0);
    }

    /** Waits or throws, if the statement should. */
    void giveWay() {
        betweenSteps.run();
    }

    void notePartedTies() {
        partedTies = true;
    }

    boolean hasPartedTies() {
        return partedTies;
    }

    void noteScanned(int rows) {
        scanned += rows;
        admit(scanned);
    }

    @Nullable
    Object kept(int place) {
        return kept[place];
    }

    void keep(int place, @Nullable Object state) {
        kept[place] = state;
    }
}
