package io.tidewater.scan.page;

import io.tidewater.scan.tail.Codes;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/**
 * A block's chosen rows, divided into stretches that are judged as one, such as a parent's children. Where a page stores a column
 * by stretches, this takes no step for each row.
 */
final class Stretches {
    /** The place of each among the chosen rows, and then the number of those. */
    final int[] starts = new int[Blocks.ROWS + 1];

    /** The {@link Codes code} of each one's value, or the place of its file. */
    final long[] codes = new long[Blocks.ROWS];

    /** Each one's first row in that file. */
    final long[] fileRows = new long[Blocks.ROWS];

    private final long[] storedFirsts = new long[Blocks.ROWS];
    private final int[] storedEnds = new int[Blocks.ROWS];
    private final long[] storedFileRows = new long[Blocks.ROWS];
    private final int[] storedFileRowEnds = new int[Blocks.ROWS];
    private int size;
    private @Nullable ColumnVector values;

    int size() {
        return size;
    }

    int length(int stretch) {
        return starts[stretch + 1] - starts[stretch];
    }

    /** Those of the chosen rows. Absent if the codes are the values, and none is NULL. */
    @Nullable
    ColumnVector values() {
        return values;
    }

    /** Divides the first so many rows by their value in a column. */
    void byValue(Block block, Column column, int[] rows, int count, Buffers buffers) {
        if (block.storedStretches(column, 0, storedFirsts, storedEnds) == 0) {
            ColumnVector vector = buffers.tested(block, column, rows, count).view();
            values = vector;
            size = Codes.findStretches(vector, count, starts, codes);
            return;
        }
        values = null;
        int found = 0;
        for (int place = 0, stored = 0; place < count; found++) {
            while (storedEnds[stored] <= rows[place]) {
                stored++;
            }
            starts[found] = place;
            codes[found] = storedFirsts[stored];
            place = firstFrom(storedEnds[stored], rows, place, count);
        }
        starts[found] = count;
        size = found;
    }

    /** The first place after this one with a row from {@code end} on. */
    private static int firstFrom(int end, int[] rows, int place, int count) {
        int ifAllAreChosen = Math.min(count, place + end - rows[place]);
        if (rows[ifAllAreChosen - 1] < end) {
            return ifAllAreChosen;
        }
        int next = place + 1;
        while (rows[next] < end) {
            next++;
        }
        return next;
    }

    /** Divides them into neighbours in a file, if the block stores them so, and else into single rows. */
    void byFileRow(Block block, int[] rows, int count, Buffers buffers) {
        if (block.storedStretches(IndexPages.ROW, 1, storedFileRows, storedFileRowEnds) == 0
                || block.storedStretches(IndexPages.FILE, 0, storedFirsts, storedEnds) == 0) {
            System.arraycopy(buffers.tested(block, IndexPages.FILE, rows, count).numbers(), 0, codes, 0, count);
            System.arraycopy(buffers.tested(block, IndexPages.ROW, rows, count).numbers(), 0, fileRows, 0, count);
            size = PageBlock.choose(0, count, starts);
            starts[size] = count;
            return;
        }
        int found = 0;
        for (int place = 0, ofFile = 0, ofRows = 0; place < count; found++) {
            int row = rows[place];
            while (storedEnds[ofFile] <= row) {
                ofFile++;
            }
            while (storedFileRowEnds[ofRows] <= row) {
                ofRows++;
            }
            starts[found] = place;
            codes[found] = storedFirsts[ofFile];
            fileRows[found] = storedFileRows[ofRows] + row - (ofRows == 0 ? 0 : storedFileRowEnds[ofRows - 1]);
            int most = Math.min(count - place, Math.min(storedEnds[ofFile], storedFileRowEnds[ofRows]) - row);
            int length = rows[place + most - 1] == row + most - 1 ? most : 1;
            while (length < most && rows[place + length] == row + length) {
                length++;
            }
            place += length;
        }
        starts[found] = count;
        size = found;
    }
}
