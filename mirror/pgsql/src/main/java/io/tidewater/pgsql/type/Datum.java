package io.tidewater.pgsql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A reusable holder of one value, in the form that its {@link DataType} prescribes. Bytes are borrowed: they may lie
 * in a network buffer or in this holder's own scratch space, so copy them before the holder is filled again.
 */
public final class Datum {
    private static final byte[] EMPTY = {};
    private static final int MAX_KEPT_SCRATCH = 1 << 20;

    private boolean isNull = true;
    private long number;
    private byte[] bytes = EMPTY;
    private int offset;
    private int length;
    private byte[] scratch = EMPTY;

    public boolean isNull() {
        return isNull;
    }

    public long asLong() {
        return number;
    }

    public byte[] array() {
        return bytes;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    public byte[] copyBytes() {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    /** The bytes, read as UTF-8. */
    public String asString() {
        return new String(bytes, offset, length, UTF_8);
    }

    public void setNull() {
        isNull = true;
    }

    public void setLong(long value) {
        isNull = false;
        number = value;
    }

    public void setBytes(byte[] value) {
        setBytes(value, 0, value.length);
    }

    public void setBytes(byte[] array, int from, int count) {
        isNull = false;
        bytes = array;
        offset = from;
        length = count;
    }

    /** Space of at least {@code size} bytes in which to build a value, to be passed to {@link #setBytes}. */
    public byte[] scratch(int size) {
        if (scratch.length < size || scratch.length > MAX_KEPT_SCRATCH) {
            scratch = new byte[Math.max(size, 64)];
        }
        return scratch;
    }
}
