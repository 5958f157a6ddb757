package io.tidewater.postgres.copy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.GeneratedColumn;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins the pieces of one table's copy to the stream. It runs on capture's thread. */
abstract sealed class TableCopy implements AutoCloseable permits KeyedCopy, KeylessCopy, ColumnRefill, HeldTable {
    /** How much of the held changes one step passes on. */
    static final int BYTES_PER_STEP = 4 << 20;

    /** The rows that the mirror has been given cannot be completed. */
    static final class StartOver extends RuntimeException {
        StartOver(String reason) {
            super(reason);
        }
    }

    enum Outcome {
        IDLE,
        WORKED,
        DONE
    }

    final CopyResources resources;
    final int id;

    /** What the pieces have shown, until the catalog is told. */
    final Set<GeneratedColumn> differing = new HashSet<>();

    PageSweep.Place next = PageSweep.Place.START;

    /** How many the mirror has. */
    long rows;

    /** Whether the mirror has been given any. */
    boolean started;

    /** Null until the first step, and after a {@link #pause}. */
    @Nullable
    PageSweep sweep;

    /** Null once it has ended. */
    private @Nullable GenerationSweep check = new GenerationSweep(this);

    private int pieces;

    TableCopy(CopyResources resources, int id) {
        this.resources = resources;
        this.id = id;
    }

    /** Takes a change of the stream, in a commit that starts at the given place. */
    abstract void change(MirroredTable table, long commit, int transaction, Operation operation, RowWriter row);

    /**
     * Returns false if the omitted values cannot be had.
     *
     * @param upcoming the former keys of the updates that follow
     */
    boolean change(
            MirroredTable table, long commit, int transaction, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        return false;
    }

    /**
     * @param streamedThrough the end of the last commit that the stream has brought
     * @param piecesAhead how many may be read before their turn
     */
    abstract Outcome step(MirroredTable table, long streamedThrough, int piecesAhead);

    /** Takes a {@link #step}, once the table's generated columns have been checked. */
    final Outcome checkOrStep(MirroredTable table, long streamedThrough, int piecesAhead) {
        if (check != null && !isLoading()) {
            Outcome outcome = check.step(table, streamedThrough, piecesAhead, differing::add);
            if (outcome != Outcome.DONE) {
                return outcome;
            }
            check = null;
        }
        return step(table, streamedThrough, piecesAhead);
    }

    /** Whether a survey has found the table as the catalog has it. */
    boolean hasProvenDescription() {
        return !next.equals(PageSweep.Place.START)
                || (sweep != null && sweep.pagesLeft().isPresent());
    }

    final boolean isChecking() {
        return check != null;
    }

    /** The attached leaves that are copied next, or none if the whole table is. */
    static Set<Long> groupOf(MirroredTable table) {
        return table.lacking().isEmpty() ? Set.of() : table.lacking().getFirst();
    }

    abstract CopyProgress progress();

    /** A sentence for {@code status}. */
    String describe(MirroredTable table) {
        return "Copying %s: %s."
                .formatted(
                        table.source(),
                        sweep != null && sweep.pagesLeft().isPresent()
                                ? "%d%%, %,d rows".formatted(sweep.percent(), rows)
                                : isLoading()
                                        ? "looking up the rows that the mirror has"
                                        : "waiting for transactions that use it to end");
    }

    /** Whether it can still finish the table, which has kept its id. */
    boolean suits(MirroredTable now) {
        return true;
    }

    /** Whether a commit that the mirror has is still needed here. */
    boolean lacks(long startOfCommit) {
        return false;
    }

    /** Whether it is still finding out which rows or values the mirror has. */
    boolean isLoading() {
        return false;
    }

    /** Drops what was read ahead. The next step surveys the table anew, and goes on with the next page. */
    void pause() {
        if (sweep != null) {
            sweep.close();
            sweep = null;
        }
    }

    final void goOnFrom(CopyProgress progress) {
        next = new PageSweep.Place(progress.leaf(), progress.file(), progress.page());
        check = next.equals(PageSweep.Place.START) ? check : null;
        rows = progress.rows();
        started = true;
    }

    final CopyProgress progress(boolean resumable, long horizon, OptionalLong since, boolean owesRows) {
        return new CopyProgress(id, resumable, next.leaf(), next.file(), next.page(), rows, horizon, since, owesRows);
    }

    /** From one on. */
    final int nextPieceNumber() {
        return ++pieces;
    }

    final void giveUnderNewKey(MirroredTable table, byte[] row, int offset, int length) {
        resources.mirrorWriter.rowUnderNewKey(table, row, offset, length);
        started = true;
        rows++;
    }

    final void passed(Piece piece) {
        next = PageSweep.Place.after(piece.range);
        resources.copiedRows.add(piece.rows());
    }

    /** Returns false if it deletes a row that the mirror lacks. */
    @CanIgnoreReturnValue
    final boolean give(MirroredTable table, Operation operation, byte[] row, int offset, int length) {
        boolean taken = resources.mirrorWriter.row(table, operation, row, offset, length);
        if (taken) {
            started = true;
            rows += operation == Operation.INSERT ? 1 : operation == Operation.DELETE ? -1 : 0;
        }
        return taken;
    }

    @Override
    public abstract void close();
}
