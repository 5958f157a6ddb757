package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueTest;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.tail.TailWindow;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.ChunkForm;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.PackedColumn;
import io.tidewater.table.page.PackedNumbers;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One block of the page that a reader has open. */
final class PageBlock implements Block {
    private static final int[] ALL_ROWS = IntStream.range(0, Blocks.ROWS).toArray();

    private final PageReader reader;
    private int number;

    PageBlock(PageReader reader) {
        this.reader = reader;
    }

    void moveTo(int block) {
        number = block;
    }

    static int choose(int first, int end, int[] rows) {
        System.arraycopy(ALL_ROWS, first, rows, 0, end - first);
        return end - first;
    }

    /** Chooses the rows that have one of the labels, which ascend, and returns their number. */
    int chooseLabelled(long[] labels, Buffers buffers) {
        PackedNumbers stored = reader.column(Labels.LABEL).numbers();
        if (stored.least(number) > labels[labels.length - 1] || stored.ceiling(number) < labels[0]) {
            return 0;
        }
        int count = 0;
        if (stored.hasStretches(number) && stored.step(number) == 0) {
            int[] ends = buffers.places;
            for (int i = 0, all = stored.stretches(number, buffers.numbers, ends); i < all; i++) {
                if (Arrays.binarySearch(labels, buffers.numbers[i]) >= 0) {
                    int first = i == 0 ? 0 : ends[i - 1];
                    System.arraycopy(ALL_ROWS, first, buffers.rows, count, ends[i] - first);
                    count += ends[i] - first;
                }
            }
            return count;
        }
        stored.unpack(number, buffers.numbers, 0);
        for (int row = 0, all = reader.rows(number); row < all; row++) {
            long label = buffers.numbers[row];
            if (label >= labels[0] && label <= labels[labels.length - 1] && Arrays.binarySearch(labels, label) >= 0) {
                buffers.rows[count++] = row;
            }
        }
        return count;
    }

    /** False only if the column's bounds rule out all the keys. */
    boolean mayHave(Column column, JoinKeys keys) {
        PackedColumn packed = reader.column(column);
        return packed.form() != ChunkForm.NUMBERS
                || keys.mayMeet(packed.numbers().least(number), packed.numbers().ceiling(number));
    }

    @Override
    public void read(Column column, int[] rows, int count, ColumnBuffer into) {
        reader.column(column).read(number, rows, count, into);
    }

    @Override
    public int storedStretches(Column column, int step, long[] firstValues, int[] ends) {
        PackedColumn packed = reader.column(column);
        PackedNumbers stored = packed.numbers();
        return packed.form() == ChunkForm.NUMBERS
                        && !packed.hasNulls()
                        && stored.hasStretches(number)
                        && stored.step(number) == step
                ? stored.stretches(number, firstValues, ends)
                : 0;
    }

    @Override
    public Verdict verdict(Column column, ValueTest test) {
        PackedColumn packed = reader.column(column);
        if (packed.form() != ChunkForm.NUMBERS) {
            return Verdict.SOME;
        }
        Verdict verdict =
                test.covers(packed.numbers().least(number), packed.numbers().ceiling(number));
        return packed.hasNulls() ? verdict.and(Verdict.SOME) : verdict;
    }

    @Override
    public int pieceOf(int row) {
        return TailWindow.OF_FILE;
    }
}
