package io.tidewater.postgres.copy;

import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.Outlet;
import io.tidewater.table.row.Operation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Joins one table's copy to the stream: first the copied rows, then the changes that were held meanwhile, without
 * those of the transactions that the copy's snapshot saw.
 *
 * <p>A copy that resumes after a crash has rows from several snapshots. With a key, its rows and all held changes then
 * replace whatever has their key, which comes out right: a row that no held change touches was on the same page
 * throughout. Without a key, {@link Latecomers} bring the earlier rows up to the new snapshot.
 */
final class TableCopy implements AutoCloseable {
    private static final int BYTES_PER_STEP = 4 << 20;

    private final Outlet outlet;
    private final HeldChanges held;
    private final boolean resumed;
    private CopyProgress progress;
    private boolean passedLatecomers;
    private boolean losesRows;

    /** Null until the copy's turn is near. */
    @Nullable
    CopyJob job;

    TableCopy(CopyProgress progress, Outlet outlet, Path heldFolder) {
        this.progress = progress;
        this.outlet = outlet;
        this.held = new HeldChanges(heldFolder.resolve("held-changes-" + progress.tableId()));
        this.resumed = progress.hasRows();
    }

    CopyProgress progress() {
        return progress;
    }

    void hold(int transaction, @Nullable Operation operation, byte[] row, int length) {
        held.add(transaction, operation, row, length);
        losesRows |= operation == Operation.DELETE;
    }

    /** Whether any held change deletes a row. */
    boolean losesRows() {
        return losesRows;
    }

    /** Passes on some of the rows that have been read, and returns whether there were any. */
    boolean passRows(MirroredTable table, CopyJob.Plan plan, OrderedBundles bundles) {
        if (!passedLatecomers) {
            passedLatecomers = true;
            plan.latecomers().ifPresent(bundle -> pass(table, plan, bundle));
        }
        int passed = 0;
        for (RowBundle bundle; passed < BYTES_PER_STEP && (bundle = bundles.poll()) != null; ) {
            pass(table, plan, bundle);
            passed += bundle.bytes().size() + 1;
        }
        return passed > 0;
    }

    private void pass(MirroredTable table, CopyJob.Plan plan, RowBundle bundle) {
        Operation operation = replaces(table) ? Operation.UPDATE : Operation.INSERT;
        bundle.forEach((bytes, offset, length) -> outlet.row(table, operation, bytes, offset, length));
        progress = progress.after(bundle, plan);
    }

    private boolean replaces(MirroredTable table) {
        return resumed && !table.schema().hasRowId();
    }

    boolean holdsChanges() {
        return held.hasNext();
    }

    /** Passes on some of the held changes. Returns false if one deletes a row that the copy did not have. */
    boolean passChanges(MirroredTable table, CopySnapshot snapshot) {
        for (int passed = 0; passed < BYTES_PER_STEP && held.hasNext(); ) {
            HeldChanges.Change change = held.next();
            Operation operation =
                    replaces(table) && change.operation() == Operation.INSERT ? Operation.UPDATE : change.operation();
            passed += change.row().length + 1;
            if (!replaces(table) && snapshot.sees(change.transaction())) {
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
