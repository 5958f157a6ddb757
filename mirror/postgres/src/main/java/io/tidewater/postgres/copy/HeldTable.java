package io.tidewater.postgres.copy;

import io.tidewater.capture.table.HeldChanges;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.RowScan;
import io.tidewater.postgres.rows.StreamWaits.LaterScan;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Works through the changes of a {@linkplain io.tidewater.capture.table.Phase#HELD held} table, in their order. Where one
 * needs rows of the mirror, it waits for a {@link PendingScan}. A resume loses all this, and copies the table.
 */
final class HeldTable extends TableCopy {
    /** What takes its turn among the changes of rows. */
    private sealed interface Queued {
        /** How many of those come before it. */
        long after();
    }

    private record QueuedScan(long after, LaterScan scan) implements Queued {}

    private record QueuedTruncation(long after) implements Queued {}

    private final HeldChanges held;
    private final Deque<Queued> queued = new ArrayDeque<>();
    private long passed;
    private final PendingScan scan;

    /** Whether the oldest change has had the scan that it needs. */
    private boolean isPrepared;

    private boolean hasLookedUp;

    HeldTable(CopyResources resources, MirroredTable table) {
        super(resources, table.id());
        this.scan = new PendingScan(resources);
        this.held = new HeldChanges(resources::newFile);
        this.started = true;
    }

    void goOn(RowScan begun) {
        scan.goOn(begun);
    }

    void scanLater(LaterScan later) {
        queued.add(new QueuedScan(passed + held.size(), later));
    }

    void truncateLater() {
        queued.add(new QueuedTruncation(passed + held.size()));
    }

    @Override
    void change(MirroredTable table, long commit, int transaction, Operation operation, RowWriter row) {
        held.add(new HeldChanges.Change(commit, transaction, operation, row));
    }

    @Override
    boolean change(
            MirroredTable table, long commit, int transaction, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        held.add(new HeldChanges.Change(commit, transaction, Operation.UPDATE, true, update.toBytes()));
        return true;
    }

    @Override
    Outcome step(MirroredTable table, long streamedThrough, int piecesAhead) {
        return scan.step(table, streamedThrough).orElseGet(() -> passChanges(table, streamedThrough));
    }

    private Outcome passChanges(MirroredTable table, long streamedThrough) {
        for (long bytes = 0; bytes < BYTES_PER_STEP; passed++) {
            while (queued.peek() instanceof QueuedTruncation(long after) && after == passed) {
                queued.remove();
                resources.mirrorWriter.truncate(table);
            }
            boolean scanIsNext = !queued.isEmpty() && queued.element().after() == passed;
            if (!scanIsNext && held.size() == 0) {
                return Outcome.DONE;
            }
            Optional<LaterScan> first = scanIsNext
                    ? Optional.of(((QueuedScan) queued.remove()).scan())
                    : preparationFor(table, held.peek());
            if (first.isPresent()) {
                scan.schedule(streamedThrough, first.get());
                isPrepared = !scanIsNext;
                break;
            }
            bytes += pass(table, held.remove());
            isPrepared = false;
        }
        return Outcome.WORKED;
    }

    private Optional<LaterScan> preparationFor(MirroredTable table, HeldChanges.Change change) {
        MirrorWriter writer = resources.mirrorWriter;
        if (isPrepared) {
            return Optional.empty();
        } else if (change.operation() == Operation.DELETE && table.schema().hasRowId() && !writer.indexesRows(table)) {
            return Optional.of(writer::loadIndex);
        } else if (!change.isPartial()
                || (hasLookedUp
                        ? scan.findsAtOnce(table, change.update(), held::formerKeys)
                        : writer.omittedValues().knows(table, change.update()))) {
            return Optional.empty();
        }
        boolean isFirst = !hasLookedUp;
        hasLookedUp = true;
        return Optional.of((mirror, now) ->
                writer.omittedValues().lookUpHeld(mirror, now, change.update(), held.formerKeys(), isFirst));
    }

    /** Returns its size. */
    private int pass(MirroredTable table, HeldChanges.Change change) {
        boolean fits = change.isPartial()
                ? resources.mirrorWriter.update(table, change.update(), held::formerKeys, resources.rowLimit)
                : resources.mirrorWriter.row(table, change.operation(), change.row(), 0, change.row().length);
        if (!fits) {
            throw new StartOver("a change is too large, or does not fit the rows that the mirror has");
        }
        return change.row().length + 1;
    }

    /** Nothing of it is read from the source, so nothing there needs a check. */
    @Override
    boolean isLoading() {
        return true;
    }

    @Override
    CopyProgress progress() {
        return CopyProgress.lost(id);
    }

    @Override
    String describe(MirroredTable table) {
        return "Holding %s, which cannot be read meanwhile: %,d rows read from the mirror, %,d changes wait."
                .formatted(table.source(), scan.rows(), held.size());
    }

    @Override
    public void close() {
        try (scan) {
            held.close();
        }
    }
}
