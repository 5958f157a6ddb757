package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueTest;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.tail.TailWindow;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;

/** Up to {@link io.tidewater.table.page.Blocks#ROWS} rows of a page or of a tail, some of which are chosen. */
interface Block {
    /** Appends a column's values in the first so many of these rows, which ascend. */
    void read(Column column, int[] rows, int count, ColumnBuffer into);

    /**
     * If the column is stored as stretches of numbers that ascend by this step, and has no NULL, it gives each one's first value and
     * the row after its last. Returns their number, or else zero.
     */
    default int storedStretches(Column column, int step, long[] firstValues, int[] ends) {
        return 0;
    }

    /** What is known without reading any values. */
    default Verdict verdict(Column column, ValueTest test) {
        return Verdict.SOME;
    }

    /** The piece of the tail that a row is in, as {@link TailWindow} counts them. */
    default int pieceOf(int row) {
        return TailWindow.OF_FILE;
    }
}
