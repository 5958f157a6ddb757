package io.tidewater.scan.tail;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/**
 * The changes that one snapshot reads from a table's tail: all that are pending, and before those perhaps some that are applied,
 * in place of the files that they became. No other file has rows from any of them.
 *
 * <p>Pieces go by their places in the tail. A row of a file counts as being in piece {@link #OF_FILE}.
 */
public final class TailWindow {
    public static final int OF_FILE = -1;

    /** For a table that has no pending change. */
    public static final TailWindow EMPTY = new TailWindow(
            new Tail(
                    new TailLayout(List.of(), List.of(), List.of()),
                    0,
                    0,
                    new Piece[0],
                    0,
                    0,
                    new Chains[0],
                    new Chains[0],
                    List.of()),
            0,
            0,
            0);

    private final Tail tail;
    private final int from;
    private final int pending;
    private final int end;
    private final Chains[] rewrites;
    private final List<Chains[]> byColumn;
    private final Chains[] rewrittenFirstColumns;

    TailWindow(Tail tail, int from, int pending, int end) {
        this.tail = tail;
        this.from = from;
        this.pending = pending;
        this.end = end;
        rewrites = tail.meeting(tail.byKey(), from, end);
        byColumn = tail.byColumn().stream()
                .map(tables -> tail.meeting(tables, from, end))
                .toList();
        rewrittenFirstColumns = tail.meeting(tail.byFirstKeyColumn(), from, end);
    }

    /** It stands in for the files whose rows are all later than this. */
    public long position() {
        return from == pending ? Long.MAX_VALUE : tail.pieces()[from].batches().afterPosition();
    }

    /** The last batch that it does without, if it begins before the version's. */
    long neededAfter() {
        return from == pending ? Long.MAX_VALUE : tail.pieces()[from].batches().after();
    }

    public boolean hasRewrites() {
        return rewrites.length > 0;
    }

    /**
     * Lists the places of those of the first so many codes that a rewrite may have in its first key column, and returns their number.
     *
     * @param room for as many numbers
     */
    public int findRewritten(long[] codes, int count, long[] room, int[] found) {
        Arrays.fill(found, 0, count, 0);
        for (Chains table : rewrittenFirstColumns) {
            table.sift(codes, count, room, found);
        }
        int listed = 0;
        for (int i = 0; i < count; i++) {
            int hit = found[i];
            found[listed] = i;
            listed += hit;
        }
        return listed;
    }

    /** False only if no rewrite after the piece has the code in its first key column. Unlike the list, it is seldom wrong. */
    public boolean mayReplace(long code, int piece) {
        long hash = Codes.hash(code);
        for (Chains table : rewrittenFirstColumns) {
            int newest = table.first(hash);
            if (newest != Chains.END && table.piece(newest) - tail.firstPiece() >= Math.max(from, piece + 1)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a later change replaces or deletes a row of the piece. */
    public boolean replaces(ColumnVector[] key, int row, int piece) {
        return rewrites(key, row, Math.max(from, piece + 1), end);
    }

    /** Whether the key has been updated or deleted since the version. */
    public boolean hasPendingRewrite(ColumnVector[] key, int row) {
        return rewrites(key, row, pending, end);
    }

    /** Whether a row of the piece is the version's row with its key, or was the first to be inserted where the version has none. */
    public boolean isOriginal(ColumnVector[] key, int row, int piece) {
        return piece == OF_FILE || !rewrites(key, row, Math.min(piece + 1, pending), Math.max(piece + 1, pending));
    }

    private boolean rewrites(ColumnVector[] key, int row, int fromPiece, int endPiece) {
        return fromPiece < endPiece
                && (rewrites(Codes.hash(Codes.of(key[0], row)), key, row, fromPiece, endPiece)
                        || (key.length > 1 && rewrites(Codes.hashOfKey(key, row), key, row, fromPiece, endPiece)));
    }

    private boolean rewrites(long hash, ColumnVector[] key, int row, int fromPiece, int endPiece) {
        for (Chains table : rewrites) {
            for (int entry = table.first(hash); entry != Chains.END; entry = table.next(entry, hash)) {
                long piece = table.piece(entry) - tail.firstPiece();
                if (piece < fromPiece) {
                    break;
                } else if (piece < endPiece
                        && tail.pieces()[(int) piece].hasKey(table.firstRow(entry), table.rows(entry), key, row)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** At least its rows in which the column has one of the first so many {@link Codes}, whether or not later ones replace them. */
    public TailRows find(Column column, long[] codes, int count) {
        if (from == end) {
            return TailRows.NONE;
        }
        long[] stretches = TailRows.NO_STRETCHES;
        int found = 0;
        int searched = TailLayout.placeIn(tail.layout().searched(), column.id());
        for (Chains table : byColumn.get(searched)) {
            for (int i = 0; i < count; i++) {
                long hash = Codes.hash(codes[i]);
                for (int entry = table.first(hash); entry != Chains.END; entry = table.next(entry, hash)) {
                    long piece = table.piece(entry) - tail.firstPiece();
                    if (piece < from) {
                        break;
                    } else if (piece < end) {
                        stretches = found < stretches.length ? stretches : Arrays.copyOf(stretches, 2 * found + 16);
                        stretches[found++] = TailRows.stretch((int) piece, table.firstRow(entry), table.rows(entry));
                    }
                }
            }
        }
        return TailRows.of(tail, stretches, found);
    }
}
