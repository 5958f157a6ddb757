package io.tidewater.table.vector;

import io.tidewater.table.schema.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column held as one {@code long} a row. A NULL row holds 0. */
public record LongVector(long[] values, long @Nullable [] nulls) implements ColumnVector {
    public static LongVector of(long... values) {
        return new LongVector(values, null);
    }

    public static LongVector repeat(long value, int size) {
        long[] values = new long[size];
        Arrays.fill(values, value);
        return of(values);
    }

    public static LongVector allNull(int size) {
        return new LongVector(new long[size], size == 0 ? null : Bits.allSet(size));
    }

    public long get(int row) {
        return values[row];
    }

    @Override
    public int size() {
        return values.length;
    }

    @Override
    public LongVector take(int[] rows) {
        long[] taken = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            taken[i] = values[rows[i]];
        }
        return new LongVector(taken, Bits.take(nulls, rows));
    }

    @Override
    public LongVector slice(int from, int to) {
        return to - from == size()
                ? this
                : new LongVector(Arrays.copyOfRange(values, from, to), Bits.slice(nulls, from, to));
    }

    @Override
    public long retainedBytes() {
        return 48 + (long) Long.BYTES * (values.length + (nulls == null ? 0 : nulls.length));
    }

    /** Unscaled numerics in their 16-byte form. */
    public BytesVector widened() {
        byte[] data = new byte[size() * Values.WIDE_BYTES];
        int[] offsets = new int[size() + 1];
        for (int row = 0; row < size(); row++) {
            Values.putWide(data, offsets[row], get(row));
            offsets[row + 1] = offsets[row] + Values.WIDE_BYTES;
        }
        return new BytesVector(data, offsets, null, nulls());
    }

    static LongVector concat(List<LongVector> parts) {
        long[] values = new long[parts.stream().mapToInt(LongVector::size).sum()];
        int at = 0;
        for (LongVector part : parts) {
            System.arraycopy(part.values, 0, values, at, part.size());
            at += part.size();
        }
        return new LongVector(values, Bits.concatNulls(parts, values.length));
    }

    /** Collects values row by row. */
    public static final class Builder extends VectorBuilder {
        private long[] values;

        public Builder(int expectedRows) {
            values = new long[Math.max(expectedRows, 1)];
        }

        public void add(long value) {
            if (size == values.length) {
                values = Arrays.copyOf(values, size * 2);
            }
            values[size++] = value;
        }

        @Override
        void addPlaceholder() {
            add(0);
        }

        @Override
        public LongVector build() {
            return new LongVector(size == values.length ? values : Arrays.copyOf(values, size), buildNulls());
        }
    }
}
