package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.ColumnGroup.Access;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one of the statement's scans, which is read once however often the step runs. */
final class TableRead implements Operator {
    /** A shorter prefix would save less than the next attempt costs. */
    private static final int LEAST_PREFIX = 1024;

    /** So many are read on several threads. */
    private static final int MANY_ROWS = 256;

    /** Room for more is made only as they come. */
    private static final int MOST_EXPECTED_ROWS = 1 << 21;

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
            Scan all = run.scan(scan);
            Helpers helpers = run.helpers();
            if (wanted < Long.MAX_VALUE) {
                read.cursor = all.open().cursor(Integer.MAX_VALUE);
            } else if (helpers == null || all.isInMemory() || all.estimatedRows() < MANY_ROWS) {
                read.cursor = all.readAll();
            } else {
                RowSet rows = new Copy(all, run).read(helpers);
                read.batches.add(rows);
                read.size = rows.size();
            }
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

    /** Takes all blocks, from any number of threads, and copies each once, to where it will stay. */
    private final class Copy {
        private final Scan all;
        private final QueryRun run;
        private final Appender[] copies = new Appender[slots.length];
        private int size;
        private long bytes;

        Copy(Scan all, QueryRun run) {
            this.all = all;
            this.run = run;
            int expected = (int) Math.min(all.estimatedRows(), MOST_EXPECTED_ROWS);
            Work.runBriefly(() -> Work.charge((long) Long.BYTES * expected * slots.length));
            Arrays.setAll(copies, i -> Appender.sharingStrings(Representation.of(slots[i].type()), expected));
        }

        RowSet read(Helpers helpers) {
            Work.runBriefly(() -> new SharedPass(helpers).read(all, run.betweenSteps(), Part::new));
            Work.charge(bytes);
            run.noteScanned(size);
            Vector[] vectors = new Vector[copies.length];
            Arrays.setAll(vectors, i -> copies[i].vector());
            return RowSet.of(size, slots, vectors);
        }

        /** Returns how much more it now holds. */
        private synchronized long append(RowSet block) {
            run.limit((long) size + block.size());
            long before = bytes;
            bytes = 0;
            for (int i = 0; i < copies.length; i++) {
                copies[i].addAll(block.column(slots[i]));
                bytes += copies[i].retainedBytes();
            }
            size += block.size();
            return bytes - before;
        }

        private final class Part implements SharedPass.Reader {
            private final Runnable betweenSteps;
            private long ownBytes;

            Part(Runnable betweenSteps) {
                this.betweenSteps = betweenSteps;
            }

            @Override
            public void read(Batch block, long scanNanos) {
                ownBytes += append(rowsOfBlock(block));
                betweenSteps.run();
            }

            @Override
            public long retainedBytes() {
                return ownBytes;
            }
        }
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
