package io.tidewater.executor.vector;

import org.jspecify.annotations.Nullable;

/** Collects {@link LongValues} other than numerics. */
public final class LongAppender extends Appender {
    private long[] values;

    public LongAppender(Representation representation, int expectedRows) {
        super(representation);
        values = Loans.longs(expectedRows);
    }

    public void addLong(long value) {
        reserve(1);
        values[size++] = value;
    }

    @Override
    public void add(@Nullable Object value) {
        if (value == null) {
            markNull(size);
        }
        addLong(value == null ? 0 : representation.toLong(value));
    }

    @Override
    public void add(Vector from, int row) {
        if (from.isNull(row)) {
            markNull(size);
        }
        addLong(((LongValues) from).values()[row]);
    }

    @Override
    public void addAll(Vector from) {
        reserve(from.size);
        markNulls(from);
        System.arraycopy(((LongValues) from).values(), 0, values, size, from.size);
        size += from.size;
    }

    private void reserve(int more) {
        if (size + more > values.length) {
            values = Loans.grown(values, grown(values.length, size + more));
        }
    }

    @Override
    public LongValues vector() {
        return new LongValues(representation, size, values, nullsFor(size));
    }

    @Override
    public long retainedBytes() {
        return vector().retainedBytes();
    }
}
