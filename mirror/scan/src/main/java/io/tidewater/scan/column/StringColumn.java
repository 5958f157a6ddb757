package io.tidewater.scan.column;

import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings that repeat too little for a dictionary, end to end. Their offsets come first, unless all are equally long. A page
 * would spell or compress them, but then one row could not be read without its block.
 */
final class StringColumn implements DecodedColumn {
    private static final int UNEVEN = -1;

    /** A binary search costs about as much as testing this many rows. */
    private static final int ROWS_PER_SEARCH = 128;

    /** Offsets that lie this close are read together. */
    private static final int NEAR_ROWS = 32;

    private final PackedBytes bytes;
    private final int width;
    private final int dataBytes;
    private final boolean sorted;

    /** @param vector without codes */
    StringColumn(BytesVector vector, ValueOrder order, Pieces pieces, Supplier<BytesVector> again) {
        int rows = vector.size();
        width = widthOf(vector);
        dataBytes = vector.offsets()[rows] - vector.offsets()[0];
        sorted = order == ValueOrder.BYTES && rows > 0 && vector.nulls() == null && ascends(vector);
        try (var space = Workspace.borrow()) {
            bytes = new PackedBytes(
                    pack(vector, space.output()),
                    rows,
                    vector.nulls() != null,
                    pieces,
                    () -> pack(again.get(), new ByteOutput()));
        }
    }

    private ByteOutput pack(BytesVector vector, ByteOutput out) {
        PackedBytes.writeNulls(vector.nulls(), vector.size(), out);
        int[] offsets = vector.offsets();
        for (int row = 0; width == UNEVEN && row < offsets.length; row++) {
            out.writeInt(offsets[row] - offsets[0]);
        }
        out.write(vector.data(), offsets[0], dataBytes);
        return out;
    }

    private static int widthOf(BytesVector vector) {
        int[] offsets = vector.offsets();
        int first = vector.size() == 0 ? 0 : offsets[1] - offsets[0];
        for (int row = 1; row < vector.size(); row++) {
            if (offsets[row + 1] - offsets[row] != first) {
                return UNEVEN;
            }
        }
        return first;
    }

    private static boolean ascends(BytesVector vector) {
        byte[] data = vector.data();
        int[] at = vector.offsets();
        for (int row = 1; row < vector.size(); row++) {
            if (Arrays.compareUnsigned(data, at[row - 1], at[row], data, at[row], at[row + 1]) > 0) {
                return false;
            }
        }
        return true;
    }

    private int dataStart() {
        return bytes.start() + (width == UNEVEN ? Integer.BYTES * (size() + 1) : 0);
    }

    @Override
    public void retain(ValueSet values, Selection selection) {
        BytesSet set = (BytesSet) values;
        try (var space = Workspace.borrow()) {
            bytes.removeNulls(selection, space);
            if (sorted) {
                int first = edgesUpTo(set, 0, space);
                int end = edgesUpTo(set, size() - 1, space);
                if (end - first <= selection.count() / ROWS_PER_SEARCH) {
                    retainBySearch(set, first, end, selection, space);
                    return;
                }
            }
            int[] rows = space.rows;
            for (int next = 0, count; (count = selection.rowsFrom(next, rows)) > 0; next = rows[count - 1] + 1) {
                BytesVector some = read(rows, count, space.strings, space);
                Selection passed = Selection.all(count);
                set.retain(some.data(), some.offsets(), passed);
                selection.retainAmong(rows, count, passed.words);
            }
        }
    }

    private int edgesUpTo(BytesSet set, int row, Workspace space) {
        BytesVector one = readOne(row, space);
        return set.edgesUpTo(one.data(), 0, one.end(0));
    }

    private BytesVector readOne(int row, Workspace space) {
        space.rows[0] = row;
        return read(space.rows, 1, space.single, space);
    }

    private void retainBySearch(BytesSet set, int first, int end, Selection selection, Workspace space) {
        for (int passed = first, row = 0; passed <= end; passed++) {
            int next = passed == end ? size() : firstAtLeast(set, set.edges[passed], row, space);
            if (!set.isInsideAfter(passed)) {
                selection.clear(row, next);
            }
            row = next;
        }
    }

    private int firstAtLeast(BytesSet set, byte[] edge, int from, Workspace space) {
        int low = from;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            BytesVector one = readOne(middle, space);
            if (set.order.compare(one.data(), 0, one.end(0), edge) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public BytesVector take(int[] rows) {
        return take(rows, rows.length, new VectorBuffer());
    }

    /** The rows may be in any order. */
    @Override
    public BytesVector take(int[] rows, int count, VectorBuffer buffer) {
        try (var space = Workspace.borrow()) {
            BytesVector taken = read(rows, count, buffer, space);
            // Readers take the rest for entries too.
            Arrays.fill(taken.offsets(), count, taken.offsets().length, taken.offsets()[count]);
            return new BytesVector(taken.data(), taken.offsets(), null, bytes.nulls(rows, count, space));
        }
    }

    /** Without their NULLs. Neighbours are copied together. */
    private BytesVector read(int[] rows, int count, VectorBuffer buffer, Workspace space) {
        int[] offsets = buffer.offsets(count);
        int[] starts = buffer.places(count);
        if (width == UNEVEN) {
            readOffsets(rows, count, starts, offsets, space);
        } else {
            for (int i = 0; i < count; i++) {
                starts[i] = rows[i] * width;
                offsets[i + 1] = Math.addExact(offsets[i], width);
            }
        }
        byte[] data = buffer.data(offsets[count]);
        int origin = dataStart();
        for (int first = 0, next = 1; first < count; first = next++) {
            while (next < count && rows[next] == rows[next - 1] + 1) {
                next++;
            }
            bytes.read(origin + starts[first], data, offsets[first], offsets[next] - offsets[first]);
        }
        return new BytesVector(data, offsets, null, null);
    }

    private void readOffsets(int[] rows, int count, int[] starts, int[] offsets, Workspace space) {
        byte[] stored = space.block.bytes();
        for (int first = 0, next = 1; first < count; first = next++) {
            while (next < count
                    && rows[next] >= rows[next - 1]
                    && rows[next] - rows[next - 1] <= NEAR_ROWS
                    && rows[next] - rows[first] < Blocks.ROWS) {
                next++;
            }
            bytes.read(
                    bytes.start() + Integer.BYTES * rows[first],
                    stored,
                    0,
                    Integer.BYTES * (rows[next - 1] - rows[first] + 2));
            for (int i = first; i < next; i++) {
                int at = Integer.BYTES * (rows[i] - rows[first]);
                starts[i] = Words.littleInt(stored, at);
                offsets[i + 1] = Math.addExact(offsets[i], Words.littleInt(stored, at + Integer.BYTES) - starts[i]);
            }
        }
    }

    @Override
    public BytesVector vector() {
        return take(Selection.all(size()).rows());
    }

    @Override
    public int[] hashes() {
        return new UnpackedColumn(vector(), ValueOrder.BYTES).hashes();
    }

    @Override
    public int size() {
        return bytes.rows;
    }

    @Override
    public long @Nullable [] nulls() {
        return bytes.nulls();
    }

    @Override
    public boolean isSorted() {
        return sorted;
    }

    @Override
    public long retainedBytes() {
        return bytes.retainedBytes();
    }

    @Override
    public void evicted() {
        bytes.free();
    }
}
