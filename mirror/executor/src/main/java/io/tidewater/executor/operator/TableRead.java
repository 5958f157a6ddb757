package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.ColumnGroup.Access;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one of the statement's scans, which is read once however often the step runs. */
final class TableRead implements Operator {
    /** A shorter prefix would save less than the next attempt costs. */
    private static final int LEAST_PREFIX = 1024;

    private static final class Progress {
        final List<RowSet> batches = new ArrayList<>();
        Scan.@Nullable Cursor cursor;
        long size;
    }

    private final int scan;
    private final Slot[] slots;
    /** For each slot, its column in the scan's batches. */
    private final int[] columns;

    TableRead(int scan, Slot[] slots, int[] columns) {
        this.scan = scan;
        this.slots = slots;
        this.columns = columns;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        if (run.takesBlocks()) {
            return run.streamedScan() == scan ? rowsOfBlock(run.block()) : run.held(this);
        }
        long wanted = prefix == null ? Long.MAX_VALUE : Math.max(prefix.rows(), LEAST_PREFIX);
        Progress read = readUpTo(wanted, run);
        RowSet rows = read.batches.size() == 1
                ? read.batches.getFirst()
                : RowSet.concat(List.copyOf(read.batches), slots, Access.STORED_ROWS);
        if (prefix != null && (read.cursor != null || read.size > wanted)) {
            prefix.noteCut();
            return rows.keep(Selections.all((int) wanted));
        }
        return rows;
    }

    private Progress readUpTo(long wanted, QueryRun run) {
        var read = (Progress) run.kept(scan);
        if (read == null) {
            read = new Progress();
            read.cursor = run.open(scan, wanted == Long.MAX_VALUE);
            run.keep(scan, read);
        }
        while (read.cursor != null && read.size < wanted) {
            Batch batch = read.cursor.next();
            if (batch == null) {
                read.cursor = null;
            } else {
                run.noteScanned(batch.size());
                read.batches.add(rowsOf(batch));
                read.size += batch.size();
            }
        }
        return read;
    }

    private RowSet rowsOfBlock(Batch block) {
        Vector[] vectors = new Vector[slots.length];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = StoredColumns.readTransient(block.columns().get(columns[i]), block.size(), slots[i].type());
        }
        return RowSet.of(block.size(), slots, vectors);
    }

    private RowSet rowsOf(Batch batch) {
        Vector[] vectors = new Vector[slots.length];
        long bytes = 0;
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = StoredColumns.read(batch.columns().get(columns[i]), batch.size(), slots[i].type());
            bytes += vectors[i].retainedBytes();
        }
        Work.charge(bytes);
        return RowSet.of(batch.size(), slots, vectors);
    }
}
