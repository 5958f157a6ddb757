package io.tidewater.table.row;

import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link RowWriter} wrote. For each column in turn, call {@link #nextIsNull}, and if not, read its value. */
public final class RowReader {
    private byte[] buffer = {};
    private int start;
    private int cursor;
    private int column;
    private int bytesOffset;

    public RowReader begin(byte[] row, int offset, int columnCount) {
        buffer = row;
        start = offset;
        cursor = offset + ((columnCount + 7) >>> 3);
        column = 0;
        return this;
    }

    public boolean nextIsNull() {
        int index = column++;
        return (buffer[start + (index >>> 3)] & (1 << (index & 7))) != 0;
    }

    public long readLong() {
        long zigzag = varint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Returns the value's length. It lies in the row's array at {@link #bytesOffset}. */
    public int readBytes() {
        int count = (int) varint();
        bytesOffset = cursor;
        cursor += count;
        return count;
    }

    public int bytesOffset() {
        return bytesOffset;
    }

    /** Reads the next column whole, where speed does not matter. */
    public @Nullable Value next(ColumnType type) {
        if (nextIsNull()) {
            return null;
        }
        if (type.isLong()) {
            return new Value.OfLong(readLong());
        }
        int count = readBytes();
        return new Value.OfBytes(Arrays.copyOfRange(buffer, bytesOffset, bytesOffset + count));
    }

    private long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer[cursor++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
