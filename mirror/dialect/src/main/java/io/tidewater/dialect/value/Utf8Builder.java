package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import java.util.Arrays;

/** Bytes that grow at their end. Its memory is charged to the {@link Work}. */
public final class Utf8Builder {
    private byte[] data = new byte[0];
    private int length;

    /** It may be longer than {@link #length}, and is replaced as the bytes grow. */
    public byte[] data() {
        return data;
    }

    public int length() {
        return length;
    }

    public void append(char ascii) {
        reserve(1);
        data[length++] = (byte) ascii;
    }

    public void append(byte[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, data, length, to - from);
        length += to - from;
    }

    public void append(byte[] source) {
        append(source, 0, source.length);
    }

    public void repeat(byte value, int times) {
        reserve(times);
        Arrays.fill(data, length, length + times, value);
        length += times;
    }

    public void reserve(int more) {
        if (more > data.length - length) {
            int capacity = Math.max(Math.addExact(length, more), 2 * data.length);
            Work.charge(capacity);
            Work.release(data.length);
            data = Arrays.copyOf(data, capacity);
        }
    }

    @Override
    public String toString() {
        return new String(data, 0, length, UTF_8);
    }
}
