package io.tidewater.postgres.copy;

import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * Reads a table with a key again, for the columns that await a {@link io.tidewater.table.schema.Refill}, and passes each
 * row as an update. The mirror has every key, so the stream goes on as ever. A row that it changes is right from then on,
 * and any other stays on its page until a piece brings it. If only generated columns await a check, it reads nothing more.
 */
final class ColumnRefill extends TableCopy implements MirrorWriter.Watcher {
    private static final int FILTER_MASK = (1 << 24) - 1;

    private final GivenKeys changed;

    /** By the hash of a key: whether it may be among the changed ones. This spares most rows a look at the disk. */
    private final BitSet suspects = new BitSet();

    private final int generation;
    private MirroredTable table;
    private RowKey key;
    private boolean giving;

    ColumnRefill(CopyResources resources, MirroredTable table) {
        super(resources, table.id());
        this.changed = new GivenKeys(resources.keys);
        this.generation = table.lastRewritten();
        this.table = table;
        this.key = new RowKey(table.schema());
        resources.mirrorWriter.watch(id, this);
    }

    @Override
    boolean suits(MirroredTable now) {
        return now.lastRewritten() == generation;
    }

    @Override
    public void changed(MirroredTable now, byte[] row, int offset) {
        if (!giving) {
            follow(now);
            ByteOutput bytes = key.of(row, offset);
            suspects.set(RowKey.hash(bytes) & FILTER_MASK);
            changed.set(bytes, GivenKeys.State.PRESENT);
        }
    }

    @Override
    public void truncated() {
        pause();
    }

    /** Pieces that were read under other columns are read again, at snapshots that see all changes so far. */
    @SuppressWarnings("ReferenceEquality") // A table is one object until it changes.
    private void follow(MirroredTable now) {
        if (now != table) {
            table = now;
            key = new RowKey(now.schema());
            pause();
        }
    }

    @Override
    void change(MirroredTable table, long commit, int transaction, Operation operation, RowWriter row) {
        throw new IllegalStateException("The changes of %s go straight to the mirror".formatted(table.source()));
    }

    @Override
    Outcome step(MirroredTable now, long streamedThrough, int piecesAhead) {
        if (now.lastAwaitedRefill() == 0) {
            return Outcome.DONE;
        }
        follow(now);
        if (sweep == null) {
            sweep = new PageSweep(resources, now.source(), next, resources.pagesPerPiece, false);
        }
        if (sweep.surveyed().isEmpty()) {
            return Outcome.IDLE;
        }
        sweep.readAhead(
                piecesAhead,
                this::nextPieceNumber,
                (visit, piece, _) -> new SourceTableReader(now).read(visit, piece.range.condition(), piece::add));
        try (Piece piece = sweep.poll(streamedThrough)) {
            if (piece != null) {
                give(piece);
            }
            return sweep.isOver(streamedThrough) ? Outcome.DONE : piece == null ? Outcome.IDLE : Outcome.WORKED;
        }
    }

    private void give(Piece piece) {
        giving = true;
        piece.forEach((_, bytes, offset, length) -> {
            ByteOutput rowKey = key.of(bytes, offset);
            if (!suspects.get(RowKey.hash(rowKey) & FILTER_MASK) || changed.stateOf(rowKey) == GivenKeys.State.UNSEEN) {
                give(table, Operation.UPDATE, bytes, offset, length);
                rows++;
            }
        });
        giving = false;
        passed(piece);
    }

    @Override
    CopyProgress progress() {
        return progress(true, 0, OptionalLong.empty(), false);
    }

    @Override
    public void close() {
        resources.mirrorWriter.unwatch(id);
        try (changed) {
            pause();
        }
    }
}
