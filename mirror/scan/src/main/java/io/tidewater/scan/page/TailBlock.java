package io.tidewater.scan.page;

import io.tidewater.scan.tail.TailRows;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;

/** The rows that a search has found in a tail, from one of them on. */
record TailBlock(TailRows found, int first) implements Block {
    @Override
    public void read(Column column, int[] rows, int count, ColumnBuffer into) {
        found.read(column, first, rows, count, into);
    }

    @Override
    public int pieceOf(int row) {
        return found.pieceOf(first + row);
    }
}
