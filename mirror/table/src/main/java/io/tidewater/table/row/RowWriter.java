package io.tidewater.table.row;

import io.tidewater.table.schema.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds rows in the form that sources hand to capture: a bitmap with one bit set for each null, then the other values
 * in the order of the schema's columns. A long is a zigzag varint; bytes follow their length as a varint.
 */
public final class RowWriter {
    private byte[] buffer = new byte[256];
    private int length;
    private int column;

    /** Forgets the last row. */
    public RowWriter begin(int columnCount) {
        length = 0;
        column = 0;
        int bitmapBytes = (columnCount + 7) >>> 3;
        reserve(bitmapBytes);
        Arrays.fill(buffer, 0, bitmapBytes, (byte) 0);
        length = bitmapBytes;
        return this;
    }

    public RowWriter addNull() {
        buffer[column >>> 3] |= (byte) (1 << (column & 7));
        column++;
        return this;
    }

    public RowWriter addLong(long value) {
        reserve(10);
        varint((value << 1) ^ (value >> 63));
        column++;
        return this;
    }

    public RowWriter addBytes(byte[] source, int offset, int count) {
        reserve(count + 5);
        varint(count);
        System.arraycopy(source, offset, buffer, length, count);
        length += count;
        column++;
        return this;
    }

    /** Takes all of another row, which has so many columns, as the first of this one. */
    public RowWriter addRow(byte[] row, int offset, int rowLength, int columnCount) {
        int bitmapBytes = (columnCount + 7) >>> 3;
        reserve(rowLength);
        System.arraycopy(row, offset, buffer, 0, bitmapBytes);
        System.arraycopy(row, offset + bitmapBytes, buffer, length, rowLength - bitmapBytes);
        length += rowLength - bitmapBytes;
        column = columnCount;
        return this;
    }

    public RowWriter add(@Nullable Value value) {
        return switch (value) {
            case null -> addNull();
            case Value.OfLong(long number) -> addLong(number);
            case Value.OfBytes(byte[] bytes) -> addBytes(bytes, 0, bytes.length);
        };
    }

    /** Holds the row in its first {@link #length} bytes, until the next {@link #begin}. */
    public byte[] buffer() {
        return buffer;
    }

    public int length() {
        return length;
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer, length);
    }

    private void varint(long value) {
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            buffer[length++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        buffer[length++] = (byte) rest;
    }

    private void reserve(int count) {
        if (buffer.length - length < count) {
            buffer = Arrays.copyOf(
                    buffer, Math.max(Math.addExact(length, count), (int) Math.min(buffer.length * 2L, 1 << 30)));
        }
    }
}
