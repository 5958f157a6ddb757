package io.tidewater.postgres.copy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.capture.table.HeldChanges;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies a table without a key. Nothing tells which of two equal rows a change means, or on which page it lay, so the
 * copy must end at one snapshot. To keep that short, a large table takes two sweeps:
 *
 * <ol>
 *   <li>In pieces with snapshots of their own, it copies the old rows: those written before the copy began. They can
 *       only become fewer. A delete takes out an equal row if the mirror has one, which can only leave too few.
 *   <li>At one snapshot it reads the other rows, and has PostgreSQL count the old ones. If the mirror has as many, it
 *       has them all. The changes that this snapshot does not see follow.
 * </ol>
 *
 * <p>A small table needs only the second sweep, for which no row is then old. So does one whose count came out wrong.
 */
final class KeylessCopy extends TableCopy {
    /** Rows of so many transactions from the horizon on are not old. */
    private static final long NEW_TRANSACTIONS = 1 << 28;

    /** A table of at most so many pieces is small. */
    private static final int FEW_PIECES = 4;

    /** The first sweep cannot be trusted for this table. */
    static final class NeedsOneSnapshot extends RuntimeException {}

    private final HeldChanges held;

    /** The changes that the second sweep does not see, as far as they have been told from the others. */
    private final HeldChanges unseen;

    /** For each piece that is being read, a snapshot that is no newer than its own. */
    private final Deque<VisibleTransactions> floors = new ArrayDeque<>();

    private @Nullable VisibleTransactions newest;

    /** Zero if no row counts as old. */
    private long horizon;

    private boolean closing;
    private boolean losesRows;
    private boolean sorted;
    private long uncountedOldRows;

    KeylessCopy(CopyResources resources, MirroredTable table, long pages, boolean oneSnapshot) {
        super(resources, table.id());
        this.held = new HeldChanges(resources::newFile);
        this.unseen = new HeldChanges(resources::newFile);
        this.closing = oneSnapshot || pages <= FEW_PIECES * resources.pagesPerPiece;
    }

    static KeylessCopy resumed(CopyResources resources, MirroredTable table, CopyProgress progress) {
        var copy = new KeylessCopy(resources, table, Integer.MAX_VALUE, false);
        copy.goOnFrom(progress);
        copy.horizon = progress.horizon();
        return copy;
    }

    @Override
    void change(MirroredTable table, long commit, int transaction, Operation operation, RowWriter row) {
        losesRows |= operation == Operation.DELETE;
        if (closing || operation == Operation.DELETE) {
            held.add(new HeldChanges.Change(commit, transaction, operation, row));
        }
    }

    @Override
    Outcome step(MirroredTable table, long streamedThrough, int piecesAhead) {
        if (losesRows && resources.mirrorWriter.startIndexing(table) && started) {
            throw new StartOver(RowIndex.WHY_NEEDED);
        }
        if (sweep == null) {
            sweep = closing
                    ? new PageSweep(
                            resources,
                            table.source(),
                            PageSweep.Place.START,
                            horizon == 0 ? resources.pagesPerPiece : PageRange.USUAL_PAGES,
                            true)
                    : new PageSweep(resources, table.source(), next, resources.pagesPerPiece, false);
        }
        VisibleTransactions surveyed = sweep.surveyed().orElse(null);
        if (surveyed == null) {
            return Outcome.IDLE;
        }
        return closing
                ? copyTheRest(table, sweep, surveyed, streamedThrough, piecesAhead)
                : copyOldRows(table, sweep, surveyed, streamedThrough, piecesAhead);
    }

    private Outcome copyOldRows(
            MirroredTable table, PageSweep sweep, VisibleTransactions surveyed, long streamedThrough, int piecesAhead) {
        horizon = horizon == 0 ? surveyed.oldestRunning() : horizon;
        VisibleTransactions floor = newest == null ? surveyed : newest;
        String isOld = "NOT " + isNew();
        sweep.readAhead(
                piecesAhead,
                () -> {
                    floors.add(floor);
                    return nextPieceNumber();
                },
                (visit, piece, _) -> new SourceTableReader(table)
                        .read(visit, piece.range.condition() + " AND " + isOld, piece::add));
        // A delete must not overtake a piece that still has its row.
        VisibleTransactions seenByAll = floors.isEmpty() ? floor : floors.element();
        boolean worked = passHeld(
                held, change -> seenByAll.sees(change.transaction(), change.commit()), change -> give(table, change));
        try (Piece piece = sweep.poll(streamedThrough)) {
            if (piece != null) {
                floors.remove();
                newest = piece.snapshot;
                pass(table, piece);
                worked = true;
            }
        }
        if (sweep.isOver(streamedThrough)) {
            pause();
            closing = true;
        }
        return worked ? Outcome.WORKED : Outcome.IDLE;
    }

    private Outcome copyTheRest(
            MirroredTable table, PageSweep sweep, VisibleTransactions snapshot, long streamedThrough, int piecesAhead) {
        String isNew = isNew();
        boolean counts = horizon != 0;
        sweep.readAhead(piecesAhead, this::nextPieceNumber, (visit, piece, _) -> {
            String pages = piece.range.condition();
            new SourceTableReader(table).read(visit, counts ? pages + " AND " + isNew : pages, piece::add);
            piece.counted = counts ? SourceTableReader.count(visit, pages) - piece.rows() : 0;
        });
        if (streamedThrough < snapshot.endOfLog()) {
            return Outcome.IDLE;
        }
        if (!sorted) {
            sortHeld(table, snapshot);
            return Outcome.WORKED;
        }
        if (!sweep.isOver(streamedThrough)) {
            try (Piece piece = sweep.poll(streamedThrough)) {
                if (piece == null) {
                    return Outcome.IDLE;
                }
                uncountedOldRows -= piece.counted;
                pass(table, piece);
                return Outcome.WORKED;
            }
        }
        sweep.close();
        if (uncountedOldRows != 0) {
            throw new NeedsOneSnapshot();
        }
        passHeld(unseen.size() > 0 ? unseen : held, _ -> true, change -> {
            if (!give(table, change)) {
                throw new StartOver("a deleted row was not in its copy");
            }
        });
        return unseen.size() + held.size() == 0 ? Outcome.DONE : Outcome.WORKED;
    }

    /** The deletes that the snapshot sees go before its rows, of which they mean none. */
    private void sortHeld(MirroredTable table, VisibleTransactions snapshot) {
        passHeld(held, change -> change.commit() < snapshot.endOfLog(), change -> {
            if (!snapshot.sees(change.transaction(), change.commit())) {
                unseen.add(change);
            } else if (change.operation() == Operation.DELETE && started) {
                give(table, change);
            }
        });
        sorted = held.size() == 0 || held.peek().commit() >= snapshot.endOfLog();
        uncountedOldRows = rows;
    }

    /** Returns whether it took any. */
    @CanIgnoreReturnValue
    private static boolean passHeld(
            HeldChanges changes, Predicate<HeldChanges.Change> isDue, Consumer<HeldChanges.Change> consumer) {
        long bytes = 0;
        while (bytes < BYTES_PER_STEP && changes.size() > 0 && isDue.test(changes.peek())) {
            HeldChanges.Change change = changes.remove();
            consumer.accept(change);
            bytes += change.row().length + 1;
        }
        return bytes > 0;
    }

    @CanIgnoreReturnValue
    private boolean give(MirroredTable table, HeldChanges.Change change) {
        return give(table, change.operation(), change.row(), 0, change.row().length);
    }

    private void pass(MirroredTable table, Piece piece) {
        if (horizon != 0 && piece.snapshot.firstUnstarted() - horizon >= NEW_TRANSACTIONS) {
            throw new NeedsOneSnapshot();
        }
        piece.forEach((_, bytes, offset, length) -> give(table, Operation.INSERT, bytes, offset, length));
        passed(piece);
    }

    private String isNew() {
        return VisibleTransactions.writtenBy(horizon, NEW_TRANSACTIONS);
    }

    @Override
    void pause() {
        if (sorted || unseen.size() > 0) {
            throw new StartOver("it changed while its copy was being finished");
        }
        super.pause();
        floors.clear();
    }

    @Override
    CopyProgress progress() {
        return progress(!sorted && !losesRows, horizon, OptionalLong.empty(), false);
    }

    @Override
    public void close() {
        try (held;
                unseen) {
            super.pause();
        }
    }
}
