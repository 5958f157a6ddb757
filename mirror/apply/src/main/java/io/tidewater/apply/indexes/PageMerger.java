package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.ChunkForm;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.PackedColumn;
import io.tidewater.table.page.PageLayout;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges the pages of several inputs on one thread. It unpacks those with the least values until its buffer is full, sorts that,
 * and writes the entries below which no input has more. So a large value's pages are in no order among themselves.
 */
final class PageMerger {
    /** Makes one input's entries fit for the result. */
    interface Adoption {
        Adoption ALL = (_, from, to, kept) -> {
            for (int row = from; row < to; row++) {
                kept[row - from] = row;
            }
            return to - from;
        };

        /** Lists those of the entries {@code [from, to)} that stay, and returns their number. It may change them. */
        int adopt(EntryBuffer entries, int from, int to, int[] kept);
    }

    /** @param pages in the order of their values */
    record Input(List<RunPage> pages, Adoption adoption) {}

    private static final int MOST_WINDOW_BYTES = 4 << 20;

    /** Small buffers stay in the processor's caches. This one gives the largest values pages of the largest size. */
    private static final int MOST_BUFFER_ROWS = 16 * PageLayout.MOST_PAGE_ROWS;

    private static final int USUAL_BUFFER_ROWS = 2 * PageLayout.MOST_PAGE_ROWS;

    /** How far one input has been read. */
    private static final class Cursor {
        private final int input;
        private final PageStream pages;
        private final Adoption adoption;

        /** None of its unread entries has a lesser value. Absent while that is unknown. */
        private @Nullable Value floor;

        Cursor(int input, PageStream pages, Adoption adoption) {
            this.input = input;
            this.pages = pages;
            this.adoption = adoption;
            floor = pages.peek().bounds().min();
        }
    }

    private final Workbench bench;
    private final EntryLayout layout;
    private final ValueOrder order;
    private final IntFunction<StringTable> strings;
    private final PageReader reader = new PageReader();
    private final EntryBuffer page;
    private final EntryBuffer entries;
    private final EntryBuffer rest;
    private int[] kept = {};

    /**
     * @param strings by a column's id, the table that the inputs' codes are read as
     * @param entries is emptied, and lends its arrays
     */
    PageMerger(Workbench bench, EntryLayout layout, IntFunction<StringTable> strings, EntryBuffer entries) {
        this.bench = bench;
        this.layout = layout;
        this.strings = strings;
        order = layout.valueOrder();
        page = new EntryBuffer(layout);
        this.entries = entries;
        rest = new EntryBuffer(layout);
    }

    /** Writes the inputs' entries whose values lie in the range. */
    void merge(List<Input> inputs, ValueRange range, PartWriter writer) {
        var cursors = new PriorityQueue<Cursor>(
                Comparator.<Cursor, @Nullable Value>comparing(cursor -> cursor.floor, Comparator.nullsFirst(order))
                        .thenComparingInt(cursor -> cursor.input));
        long windowBytes = Math.min(MOST_WINDOW_BYTES, bench.limits().taskBytes() / (8L * Math.max(1, inputs.size())));
        for (Input input : inputs) {
            if (!input.pages.isEmpty()) {
                cursors.add(
                        new Cursor(cursors.size(), new PageStream(bench, input.pages, windowBytes), input.adoption));
            }
        }
        entries.clear();
        while (!cursors.isEmpty()) {
            int carried = entries.size();
            Value first = requireNonNull(cursors.peek()).floor;
            Cursor next;
            do {
                Cursor least = cursors.remove();
                read(least, range);
                if (least.pages.hasNext()) {
                    cursors.add(least);
                }
                next = cursors.peek();
            } while (next != null && (next.floor == null || !isFull(carried, next.floor.equals(first))));
            write(next == null ? null : next.floor, writer);
        }
    }

    /** What is carried over is copied and sorted again, so it stays a small share. */
    private boolean isFull(int carried, boolean amidOneValue) {
        int rows = entries.size();
        return rows > 2 * carried
                && (rows >= Math.max(amidOneValue ? MOST_BUFFER_ROWS : USUAL_BUFFER_ROWS, 4 * carried)
                        || entries.heapBytes() >= bench.limits().sortedBytes() / 2);
    }

    private void read(Cursor cursor, ValueRange range) {
        cursor.pages.openNext(reader);
        page.clear();
        for (int place = 0; place < layout.columns().size(); place++) {
            readColumn(layout.columns().get(place), page.column(place));
        }
        int rows = page.size();
        Value last = page.value(rows - 1);
        Value min = cursor.pages.hasNext() ? cursor.pages.peek().bounds().min() : null;
        // The bound of a long string is only its beginning.
        cursor.floor = min != null && order.compare(min, last) > 0 ? min : last;
        if (kept.length < rows) {
            kept = new int[rows];
        }
        int count = cursor.adoption.adopt(page, range.startIn(page, order, rows), range.endIn(page, order, rows), kept);
        if (count == rows) {
            entries.append(page, 0, rows);
        } else {
            entries.append(page, kept, count);
        }
    }

    /** One page without codes would have all of the buffer's strings spelled out. */
    private void readColumn(Column column, ColumnBuffer into) {
        PackedColumn packed = reader.column(column);
        if (into.isLong()
                || packed.form() == ChunkForm.CODES
                || strings.apply(column.id()).size() == 0) {
            packed.readAll(into);
        } else {
            into.append(Entries.asDictionary(reader.vector(column)), strings.apply(column.id()));
        }
    }

    /** @param limit no entry that is yet to be read has a lesser value. It is absent if all are read. */
    private void write(@Nullable Value limit, PartWriter writer) {
        writer.learn(entries);
        entries.sort();
        int all = entries.size();
        int below = limit == null ? all : ValueRange.countWhile(at -> order.compare(entries.value(at), limit) < 0, all);
        // The entries with that value wait for the others, unless they are many.
        int through = new ValueRange(null, limit).endIn(entries, order, all);
        int due = through - below > below ? through : below;
        writer.add(entries, due);
        if (due > below) {
            writer.endPage();
        }
        rest.clear();
        rest.append(entries, due, all);
        entries.clear();
        entries.append(rest, 0, rest.size());
    }
}
