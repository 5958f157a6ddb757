package io.tidewater.scan.column;

import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Byte strings that repeat too little for a dictionary. */
final class PlainBytesColumn implements DecodedColumn {
    /** A binary search costs about as much as testing this many rows. */
    private static final int ROWS_PER_SEARCH = 64;

    private final BytesVector vector;
    private final boolean sorted;

    PlainBytesColumn(BytesVector vector, ValueOrder order) {
        this.vector = vector;
        sorted = order == ValueOrder.BYTES && vector.size() > 0 && vector.nulls() == null && ascends(vector);
    }

    private static boolean ascends(BytesVector vector) {
        byte[] data = vector.data();
        int[] offsets = vector.offsets();
        for (int row = 1; row < vector.size(); row++) {
            if (Arrays.compareUnsigned(data, offsets[row - 1], offsets[row], data, offsets[row], offsets[row + 1])
                    > 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void retain(ValueSet values, Selection selection) {
        BytesSet set = (BytesSet) values;
        if (sorted) {
            int first = edgesUpTo(set, 0);
            int end = edgesUpTo(set, size() - 1);
            if (end - first <= size() / ROWS_PER_SEARCH) {
                retainBySearch(set, first, end, selection);
                return;
            }
        }
        selection.remove(nulls());
        set.retain(vector.data(), vector.offsets(), selection);
    }

    private int edgesUpTo(BytesSet set, int row) {
        return set.edgesUpTo(vector.data(), vector.start(row), vector.end(row));
    }

    private void retainBySearch(BytesSet set, int first, int end, Selection selection) {
        for (int passed = first, row = 0; passed <= end; passed++) {
            int next = passed == end ? size() : firstAtLeast(set, set.edges[passed], row);
            if (!set.isInsideAfter(passed)) {
                selection.clear(row, next);
            }
            row = next;
        }
    }

    private int firstAtLeast(BytesSet set, byte[] edge, int from) {
        int low = from;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (set.order.compare(vector.data(), vector.start(middle), vector.end(middle), edge) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public BytesVector take(int[] rows) {
        return vector.take(rows);
    }

    @Override
    public BytesVector take(int[] rows, int count, VectorBuffer buffer) {
        return count == size()
                ? vector
                : new BytesVector(vector.data(), vector.offsets(), rows, Bits.take(nulls(), rows, count));
    }

    @Override
    public BytesVector vector() {
        return vector;
    }

    @Override
    public @Nullable Value value(int row) {
        return vector.isNull(row) ? null : new Value.OfBytes(vector.get(row));
    }

    @Override
    public int[] hashes() {
        int[] hashes = new int[size()];
        Arrays.setAll(hashes, row -> BytesSet.hash(vector.data(), vector.start(row), vector.end(row)));
        return hashes;
    }

    @Override
    public int size() {
        return vector.size();
    }

    @Override
    public long @Nullable [] nulls() {
        return vector.nulls();
    }

    @Override
    public boolean isSorted() {
        return sorted;
    }

    @Override
    public long retainedBytes() {
        return vector.retainedBytes();
    }
}
