package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An object for each row: intervals, arrays and records. */
public final class BoxedValues extends Vector {
    private static final long LARGE_BYTES = 1 << 10;

    private final @Nullable Object[] values;

    BoxedValues(Representation representation, int size, @Nullable Object[] values, long @Nullable [] nulls) {
        super(representation, size, nulls);
        this.values = values;
    }

    @Override
    public @Nullable Object get(int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public Vector repeat(int row, int times) {
        int[] rows = new int[times];
        Arrays.fill(rows, row);
        return take(rows);
    }

    @Override
    BoxedValues take(int[] rows, int count, long @Nullable [] newNulls) {
        @Nullable Object[] taken = new Object[count];
        for (int i = 0; i < count; i++) {
            taken[i] = values[rows[i]];
        }
        return new BoxedValues(representation, count, taken, newNulls);
    }

    @Override
    public void hashInto(long[] hashes) {
        for (int row = 0; row < size; row++) {
            hashes[row] = Hashes.mix(hashes[row], Hashes.ofBoxed(get(row)));
        }
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        return ValueOrder.compare(get(row), other.get(otherRow));
    }

    /** A large value counts once, however many rows share it. */
    @Override
    public long retainedBytes() {
        Set<@Nullable Object> counted = Collections.newSetFromMap(new IdentityHashMap<>());
        long total = Footprint.OBJECT + (long) Integer.BYTES * size;
        for (int row = 0; row < size; row++) {
            if (counted.isEmpty() || !counted.contains(values[row])) {
                long bytes = Footprint.of(values[row]);
                total += bytes;
                if (bytes >= LARGE_BYTES) {
                    counted.add(values[row]);
                }
            }
        }
        return total;
    }
}
