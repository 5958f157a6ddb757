package io.tidewater.scan.tail;

import io.tidewater.base.Work;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;
import java.util.Arrays;
import java.util.List;

/** Some rows of a tail, each once, in the order of the log. */
public final class TailRows {
    static final long[] NO_STRETCHES = {};
    public static final TailRows NONE = new TailRows(List.of(), new Piece[0], NO_STRETCHES);

    private final List<Column> columns;
    private final Piece[] pieces;

    /** For each, its piece in the high half and its row in the low one. */
    private final long[] rows;

    private TailRows(List<Column> columns, Piece[] pieces, long[] rows) {
        this.columns = columns;
        this.pieces = pieces;
        this.rows = rows;
    }

    static long stretch(int piece, int firstRow, int rows) {
        return (long) piece << Integer.SIZE | firstRow << Short.SIZE | rows;
    }

    /** A stretch comes twice if two codes have led to it. */
    static TailRows of(Tail tail, long[] stretches, int count) {
        Arrays.sort(stretches, 0, count);
        int distinct = 0;
        int size = 0;
        for (int i = 0; i < count; i++) {
            if (i == 0 || stretches[i] != stretches[distinct - 1]) {
                stretches[distinct++] = stretches[i];
                size += (char) stretches[i];
            }
        }
        if (size == 0) {
            return NONE;
        }
        Work.charge((long) Long.BYTES * size);
        long[] rows = new long[size];
        for (int i = 0, next = 0; i < distinct; i++) {
            long first = (stretches[i] & -1L << Integer.SIZE) | (int) stretches[i] >>> Short.SIZE;
            for (int row = 0; row < (char) stretches[i]; row++) {
                rows[next++] = first + row;
            }
        }
        return new TailRows(tail.layout().columns(), tail.pieces(), rows);
    }

    public int size() {
        return rows.length;
    }

    /** As {@link TailWindow} counts them. */
    public int pieceOf(int index) {
        return (int) (rows[index] >>> Integer.SIZE);
    }

    /** Adds a column's value in row {@code first + picked[i]}, for each of the first so many. */
    public void read(Column column, int first, int[] picked, int count, ColumnBuffer into) {
        int place = TailLayout.placeIn(columns, column.id());
        for (int from = 0, to = 1; from < count; from = to++) {
            int piece = pieceOf(first + picked[from]);
            while (to < count && pieceOf(first + picked[to]) == piece) {
                to++;
            }
            pieces[piece].columns()[place].addTo(into, rows, first, picked, from, to);
        }
    }
}
