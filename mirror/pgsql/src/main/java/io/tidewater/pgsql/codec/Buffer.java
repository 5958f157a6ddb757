package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growing array of bytes with big-endian appends. Unlike {@link ByteBuffer}, it never has to be sized first. */
public final class Buffer {
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_SIZE = 1 << 30;
    private static final int DOUBLING_SIZE = 16 << 20;
    private static final int MAX_KEPT_SIZE = 192 << 10;

    private final int initialCapacity;
    private byte[] bytes;
    private int size;
    private long besideBytes;
    private LongConsumer room = _ -> {};

    public Buffer(int initialCapacity) {
        this.initialCapacity = initialCapacity;
        this.bytes = new byte[initialCapacity];
    }

    /** @param needed hears how much heap the buffer is about to take in all, and may wait or throw */
    public void askBeforeGrowing(LongConsumer needed) {
        room = needed;
    }

    /** To be called before so much heap is used to make what is appended next. */
    public void needBeside(long heapBytes) {
        if (heapBytes > besideBytes) {
            room.accept(bytes.length + heapBytes);
            besideBytes = heapBytes;
        }
    }

    public static short shortAt(byte[] array, int offset) {
        return (short) SHORT.get(array, offset);
    }

    public static int intAt(byte[] array, int offset) {
        return (int) INT.get(array, offset);
    }

    public static long longAt(byte[] array, int offset) {
        return (long) LONG.get(array, offset);
    }

    /** Valid until the next append. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    /** Empties the buffer, and lets go of the space that a large value needed. */
    public void clear() {
        clear(MAX_KEPT_SIZE);
    }

    public void clear(int mostKeptBytes) {
        size = 0;
        besideBytes = 0;
        if (bytes.length > mostKeptBytes) {
            bytes = new byte[initialCapacity];
        }
    }

    /** Appends {@code count} undefined bytes and returns their offset. */
    public int extend(int count) {
        if (count > bytes.length - size) {
            grow(count);
        }
        size += count;
        return size - count;
    }

    private void grow(int count) {
        if (count < 0 || count > MAX_SIZE - size) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a row may not exceed 1 GB");
        }
        long grown = bytes.length < DOUBLING_SIZE ? 2L * bytes.length : bytes.length + bytes.length / 4L;
        int capacity = (int) Math.clamp(grown, Math.min(size + count + 1024, MAX_SIZE), MAX_SIZE);
        room.accept(besideBytes + bytes.length + capacity);
        bytes = Arrays.copyOf(bytes, capacity);
    }

    public void put(int value) {
        int at = extend(1);
        bytes[at] = (byte) value;
    }

    public void putShort(int value) {
        int at = extend(2);
        SHORT.set(bytes, at, (short) value);
    }

    public void putInt(int value) {
        setInt(extend(4), value);
    }

    public void setInt(int offset, int value) {
        INT.set(bytes, offset, value);
    }

    /** Appends what {@code content} does, behind its length. */
    public void putSized(Runnable content) {
        int start = extend(Integer.BYTES) + Integer.BYTES;
        content.run();
        setInt(start - Integer.BYTES, size() - start);
    }

    public void putLong(long value) {
        int at = extend(8);
        LONG.set(bytes, at, value);
    }

    public void put(byte[] array, int offset, int length) {
        int at = extend(length);
        System.arraycopy(array, offset, bytes, at, length);
    }

    public void put(byte[] array) {
        put(array, 0, array.length);
    }

    public void putText(String text) {
        put(text.getBytes(UTF_8));
    }

    /** Appends text known to be ASCII, without allocating. */
    public void putAscii(String text) {
        int at = extend(text.length());
        for (int i = 0; i < text.length(); i++) {
            bytes[at + i] = (byte) text.charAt(i);
        }
    }

    /** Appends a number in decimal, with leading zeros up to {@code minDigits}. */
    public void putDigits(long value, int minDigits) {
        if (value < 0) {
            put('-');
        }
        long negative = value < 0 ? value : -value; // The most negative long has no positive twin.
        int digits = 1;
        for (long bound = -10; digits < 19 && negative <= bound; bound *= 10) {
            digits++;
        }
        int start = extend(Math.max(digits, minDigits));
        for (int at = size - 1; at >= start; at--) {
            long rest = negative / 10;
            bytes[at] = (byte) ('0' + rest * 10 - negative);
            negative = rest;
        }
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, UTF_8);
    }
}
