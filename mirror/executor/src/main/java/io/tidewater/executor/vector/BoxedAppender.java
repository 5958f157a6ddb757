package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Footprint;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects {@link BoxedValues}. */
final class BoxedAppender extends Appender {
    private @Nullable Object[] values;
    private int rowsMeasured;
    private long measuredBytes;

    BoxedAppender(Representation representation, int expectedRows) {
        super(representation);
        values = new Object[expectedRows];
    }

    @Override
    public void add(@Nullable Object value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, grown(size, size + 1));
        }
        if (value == null) {
            markNull(size);
        }
        values[size++] = value;
    }

    @Override
    public void add(Vector from, int row) {
        add(from.get(row));
    }

    @Override
    public BoxedValues vector() {
        return new BoxedValues(representation, size, values, nullsFor(size));
    }

    @Override
    public long retainedBytes() {
        while (rowsMeasured < size) {
            measuredBytes += Footprint.of(values[rowsMeasured++]);
        }
        return measuredBytes;
    }
}
