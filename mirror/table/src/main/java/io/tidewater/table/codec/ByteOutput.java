package io.tidewater.table.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A growing byte array that {@link ByteInput} reads back. Numbers are little-endian unless named otherwise. */
public final class ByteOutput extends OutputStream {
    private byte[] bytes;
    private int size;

    public ByteOutput() {
        this(256);
    }

    public ByteOutput(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** The backing array, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Makes room for that many more bytes, to be written directly and then claimed with {@link #resize}. */
    public byte[] reserve(int length) {
        if (length > bytes.length - size) {
            // With some to spare, so that the few bytes after a huge value do not double it.
            int needed = Math.addExact(size, length);
            bytes = Arrays.copyOf(bytes, Math.max(Math.max(needed, needed + needed / 64), bytes.length * 2));
        }
        return bytes;
    }

    public void resize(int newSize) {
        size = newSize;
    }

    @Override
    public void write(int value) {
        reserve(1)[size++] = (byte) value;
    }

    @Override
    public void write(byte[] source) {
        write(source, 0, source.length);
    }

    @Override
    public void write(byte[] source, int start, int length) {
        System.arraycopy(source, start, reserve(length), size, length);
        size += length;
    }

    public void writeBoolean(boolean value) {
        write(value ? 1 : 0);
    }

    public void writeInt(int value) {
        Words.putLittleInt(reserve(Integer.BYTES), size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        Words.putLittleLong(reserve(Long.BYTES), size, value);
        size += Long.BYTES;
    }

    public void writeBigEndianLong(long value) {
        writeLong(Long.reverseBytes(value));
    }

    /** Seven bits a byte, unsigned. */
    public void writeVarLong(long value) {
        byte[] target = reserve(10);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            target[size++] = (byte) (rest | 0x80);
        }
        target[size++] = (byte) rest;
    }

    /** A variable-length number that stays short when negative. */
    public void writeZigZag(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    /** The length, then the bytes. */
    public void writeSized(byte[] value) {
        writeVarLong(value.length);
        write(value);
    }

    /** The number is not negative. */
    public void writeOptional(OptionalInt number) {
        writeVarLong(number.orElse(-1) + 1L);
    }

    public void writeString(String value) {
        writeSized(value.getBytes(UTF_8));
    }

    /** The count, then each element, which must take at least one byte. */
    public <T> void writeList(Collection<T> elements, Consumer<? super T> writeElement) {
        writeVarLong(elements.size());
        elements.forEach(writeElement);
    }

    /** Everything written so far, followed by its CRC-32C. {@link ByteInput#ofChecksummed} checks it. */
    public byte[] toChecksummedBytes() {
        byte[] sealed = Arrays.copyOf(bytes, size + Integer.BYTES);
        Words.putLittleInt(sealed, size, checksum(bytes, 0, size));
        return sealed;
    }

    /** The CRC-32C of a range. */
    public static int checksum(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }
}
