package io.tidewater.scan.column;

import io.tidewater.base.HeapShare;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.LoneBlock;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Room for one block of a packed column, which is lent for the length of one call. */
final class Workspace implements AutoCloseable {
    static final int WORDS = Blocks.ROWS / Long.SIZE;

    private static final int SHELVES = 64;
    private static final long MOST_KEPT_BYTES = Math.min(512 << 10, HeapShare.SCRATCH_ARRAYS.bytes() / SHELVES);

    /** So that no two shelves share a line of the processor's cache. */
    private static final int SPACING = 16;

    private static final AtomicReferenceArray<@Nullable Workspace> FREE = new AtomicReferenceArray<>(SHELVES * SPACING);

    final LoneBlock block = new LoneBlock();
    final long[] values = new long[Blocks.ROWS];
    final int[] rows = new int[Blocks.ROWS];
    final long[] marks = new long[WORDS + 1];

    final VectorBuffer single = new VectorBuffer();
    VectorBuffer strings = new VectorBuffer();
    ByteOutput packed = new ByteOutput();

    private Workspace() {}

    /** Emptied, for a column that is to be packed. */
    ByteOutput output() {
        packed.resize(0);
        return packed;
    }

    static Workspace borrow() {
        Workspace free = FREE.getAndSet(shelf(), null);
        return free != null ? free : new Workspace();
    }

    @Override
    public void close() {
        if (packed.array().length > MOST_KEPT_BYTES) {
            packed = new ByteOutput();
        }
        if (strings.stringBytes() > MOST_KEPT_BYTES) {
            strings = new VectorBuffer();
        }
        if (single.stringBytes() <= MOST_KEPT_BYTES) {
            FREE.setRelease(shelf(), this);
        }
    }

    private static int shelf() {
        return (int) (Thread.currentThread().threadId() % SHELVES) * SPACING;
    }
}
