package io.tidewater.scan.page;

import io.tidewater.base.HeapShare;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.schema.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** All the memory that one thread's walk over pages needs. Walks hand it on, or it would be most of a small query's garbage. */
final class Buffers {
    private static final int MOST_KEPT = 64;
    private static final long MOST_KEPT_BYTES = HeapShare.SCRATCH_ARRAYS.bytes();

    /** The last to come back goes out first, since the processor may still have it cached. */
    private static final Deque<Buffers> FREE = new ArrayDeque<>();

    private static long freeBytes;

    /** Buffers of numbers and of strings, by their places. */
    static final class Columns {
        private final List<ColumnBuffer> buffers = new ArrayList<>();

        /** Emptied. */
        ColumnBuffer get(int place, Column column) {
            int index = 2 * place + (column.type().isLong() ? 0 : 1);
            while (buffers.size() <= index) {
                buffers.add(new ColumnBuffer(buffers.size() % 2 == 0));
            }
            ColumnBuffer buffer = buffers.get(index);
            buffer.clear();
            return buffer;
        }

        long retainedBytes() {
            long bytes = 0;
            for (int i = 0; i < buffers.size(); i++) {
                bytes += buffers.get(i).retainedBytes();
            }
            return bytes;
        }
    }

    final PageReader reader = new PageReader();

    /** The chosen rows of a block. */
    final int[] rows = new int[Blocks.ROWS];

    /** Those that are masked, if that is done for more than the chosen. */
    final int[] maskedRows = new int[Blocks.ROWS];

    final HiddenRows hidden = new HiddenRows();
    final Stretches stretches = new Stretches();
    final int[] found = new int[Blocks.ROWS];
    final int[] otherRows = new int[Blocks.ROWS];
    final long[] numbers = new long[Blocks.ROWS];

    /** For no longer than one step of filtering or masking. */
    final Columns passing = new Columns();

    /** For batches that are shown as they are, whose readers may take time for all the room that they have. */
    final Columns shown = new Columns();

    /** For batches that are copied. */
    final Columns copied = new Columns();

    private long bytesWhenFreed;

    static Buffers take() {
        synchronized (FREE) {
            Buffers free = FREE.poll();
            if (free != null) {
                freeBytes -= free.bytesWhenFreed;
                return free;
            }
        }
        return new Buffers();
    }

    /** If it is never given back, the collector takes it. */
    void giveBack() {
        reader.close();
        bytesWhenFreed = retainedBytes();
        synchronized (FREE) {
            if (FREE.size() < MOST_KEPT && freeBytes + bytesWhenFreed <= MOST_KEPT_BYTES) {
                freeBytes += bytesWhenFreed;
                FREE.push(this);
            }
        }
    }

    ColumnBuffer tested(Block block, Column column, int[] chosen, int count) {
        return read(0, block, column, chosen, count);
    }

    ColumnBuffer read(int place, Block block, Column column, int[] chosen, int count) {
        ColumnBuffer buffer = passing.get(place, column);
        block.read(column, chosen, count, buffer);
        return buffer;
    }

    long retainedBytes() {
        return reader.retainedBytes() + passing.retainedBytes() + shown.retainedBytes() + copied.retainedBytes();
    }
}
