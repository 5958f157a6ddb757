package io.tidewater.postgres.copy;

import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.Outlet;
import io.tidewater.table.row.Operation;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Joins one table's copy to the stream: first the copied rows, then the changes that were held meanwhile, without
 * those of the transactions that the copy's snapshot saw.
 *
 * <p>A copy that resumes after a crash has rows from several snapshots. Its rows and all held changes then replace
 * whatever has their key, which comes out right: a row that no held change touches was on the same page throughout.
 */
final class TableCopy implements AutoCloseable {
    private static final int BYTES_PER_STEP = 4 << 20;

    private final Outlet outlet;
    private final HeldChanges held;
    private final boolean resumed;
    private final BitSet finishedRanges = new BitSet();
    private CopyProgress progress;
    private long rows;

    TableCopy(CopyProgress progress, Outlet outlet, Path heldFile) {
        this.progress = progress;
        this.outlet = outlet;
        this.held = new HeldChanges(heldFile);
        this.resumed = progress.hasRows();
    }

    CopyProgress progress() {
        return progress;
    }

    long rows() {
        return rows;
    }

    int finishedRanges() {
        return finishedRanges.cardinality();
    }

    void hold(int transaction, @Nullable Operation operation, byte[] row, int length) {
        held.add(transaction, operation, row, length);
    }

    /** Passes on some of the rows that have been read, and returns whether there were any. */
    boolean passRows(MirroredTable table, CopyJob job) {
        Operation operation = resumed ? Operation.UPDATE : Operation.INSERT;
        int passed = 0;
        for (RowBundle bundle; passed < BYTES_PER_STEP && (bundle = job.bundles.poll()) != null; ) {
            bundle.forEach((bytes, offset, length) -> outlet.row(table, operation, bytes, offset, length));
            passed += bundle.bytes().size() + 1;
            rows += bundle.rows();
            finishedRanges.set(bundle.range(), bundle.endsRange());
            CopyJob.Plan plan = job.plan.join();
            PageRange open = plan.ranges()
                    .get(Math.min(finishedRanges.nextClearBit(0), plan.ranges().size() - 1));
            progress = new CopyProgress(table.id(), progress.since(), plan.layout(), open.leaf(), open.firstPage());
        }
        return passed > 0;
    }

    boolean holdsChanges() {
        return held.hasNext();
    }

    /** Passes on some of the held changes. Returns false if one deletes a row that the copy did not have. */
    boolean passChanges(MirroredTable table, CopySnapshot snapshot) {
        for (int passed = 0; passed < BYTES_PER_STEP && held.hasNext(); ) {
            HeldChanges.Change change = held.next();
            Operation operation =
                    resumed && change.operation() == Operation.INSERT ? Operation.UPDATE : change.operation();
            passed += change.row().length + 1;
            if (!resumed && snapshot.sees(change.transaction())) {
                continue;
            }
            if (operation == null) {
                outlet.truncate(table);
            } else if (!outlet.row(table, operation, change.row(), 0, change.row().length)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        held.close();
    }
}
