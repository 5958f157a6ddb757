package io.tidewater.executor.vector;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects {@link ByteValues}. A value is added whole, or written in pieces and then ended. */
public final class ByteAppender extends Appender {
    private static final int MAX_BYTES = 1 << 30;

    private byte[] data;
    private int[] offsets;
    private int written;

    public ByteAppender(Representation representation, int expectedRows) {
        super(representation);
        data = new byte[Math.min(expectedRows, 1 << 20) * Long.BYTES];
        offsets = new int[expectedRows + 1];
    }

    public void write(byte[] source, int from, int to) {
        reserveBytes(to - from);
        System.arraycopy(source, from, data, written, to - from);
        written += to - from;
    }

    /** Makes room for so many more. */
    void reserveBytes(long length) {
        if (length > data.length - written) {
            if (length > MAX_BYTES - written) {
                throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a column of intermediate rows exceeds 1 GB");
            }
            int capacity = Math.min(MAX_BYTES, grown(data.length, written + (int) length));
            // Copies of a shared text can outgrow the heap before whoever keeps them comes to charge.
            Work.runBriefly(() -> Work.charge(capacity));
            byte[] longer = Loans.bytes(capacity);
            System.arraycopy(data, 0, longer, 0, written);
            data = longer;
        }
    }

    public void endValue() {
        if (size + 1 == offsets.length) {
            offsets = Loans.grown(offsets, grown(offsets.length, size + 2));
        }
        offsets[++size] = written;
    }

    /** Whether a row that has been added has these bytes. */
    public boolean holds(int row, byte[] other, int from, int to) {
        return Arrays.equals(data, offsets[row], offsets[row + 1], other, from, to);
    }

    @Override
    public void add(@Nullable Object value) {
        if (value == null) {
            markNull(size);
        } else {
            byte[] bytes = representation.toBytes(value);
            write(bytes, 0, bytes.length);
        }
        endValue();
    }

    @Override
    public void add(Vector from, int row) {
        if (from.isNull(row)) {
            markNull(size);
        } else {
            var bytes = (ByteValues) from;
            write(bytes.data(), bytes.start(row), bytes.end(row));
        }
        endValue();
    }

    @Override
    public void addAll(Vector from) {
        var bytes = (ByteValues) from;
        if (bytes.codes() != null) {
            super.addAll(from);
            return;
        }
        if (size + from.size >= offsets.length) {
            offsets = Loans.grown(offsets, grown(offsets.length, size + from.size + 1));
        }
        int[] added = bytes.offsets();
        int shift = written - added[0];
        markNulls(from);
        write(bytes.data(), added[0], added[from.size]);
        for (int row = 1; row <= from.size; row++) {
            offsets[size + row] = added[row] + shift;
        }
        size += from.size;
    }

    @Override
    public ByteValues vector() {
        return new ByteValues(representation, size, data, offsets, size, null, nullsFor(size));
    }

    @Override
    public long retainedBytes() {
        return Footprint.OBJECT + (long) Integer.BYTES * offsets.length + data.length;
    }
}
