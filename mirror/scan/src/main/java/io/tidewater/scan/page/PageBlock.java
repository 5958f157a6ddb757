package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueTest;
import io.tidewater.scan.column.Verdict;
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
        Stretches stretches = buffers.stretches;
        stretches.byValue(this, Labels.LABEL, ALL_ROWS, reader.rows(number), buffers);
        int count = 0;
        for (int i = 0; i < stretches.size(); i++) {
            if (Arrays.binarySearch(labels, stretches.codes[i]) >= 0) {
                System.arraycopy(ALL_ROWS, stretches.starts[i], buffers.rows, count, stretches.length(i));
                count += stretches.length(i);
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
}
