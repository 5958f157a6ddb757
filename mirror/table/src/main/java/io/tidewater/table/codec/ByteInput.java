package io.tidewater.table.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Reads what {@link ByteOutput} wrote. Malformed input gives a {@link CorruptDataException}, and no length in it can
 * cause an allocation out of proportion to the input.
 */
public final class ByteInput {
    private final String name;
    private final byte[] bytes;
    private final int limit;
    private int position;

    /** The name says what is being read, in error messages. */
    public ByteInput(String name, byte[] bytes) {
        this(name, bytes, 0, bytes.length);
    }

    public ByteInput(String name, byte[] bytes, int position, int limit) {
        this.name = name;
        this.bytes = bytes;
        this.position = position;
        this.limit = limit;
    }

    /** Verifies the result of {@link ByteOutput#toChecksummedBytes}. */
    public static ByteInput ofChecksummed(String name, byte[] bytes) {
        int size = bytes.length - Integer.BYTES;
        ByteInput in = new ByteInput(name, bytes, 0, size);
        in.check(
                size >= 0 && Words.littleInt(bytes, size) == ByteOutput.checksum(bytes, 0, size),
                "its checksum does not match");
        return in;
    }

    /** The same for a range of an object in the store. */
    public static ByteInput ofStored(String what, String object, byte[] bytes) {
        try {
            return ofChecksummed(what + " in " + object, bytes);
        } catch (CorruptDataException e) {
            throw e.in(object);
        }
    }

    public void check(boolean condition, String problem) {
        if (!condition) {
            throw damaged(problem);
        }
    }

    public CorruptDataException damaged(String problem) {
        return new CorruptDataException(name + " is damaged: " + problem);
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    /** Steps over that many bytes, and returns where they start in {@link #array}. */
    public int skip(int length) {
        check(length >= 0 && length <= remaining(), "it ends too early");
        int start = position;
        position += length;
        return start;
    }

    /** The next byte, from 0 to 255. */
    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return Words.littleInt(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return Words.littleLong(bytes, skip(Long.BYTES));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            check(shift < Long.SIZE, "a number is too long");
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    /** A variable-length number from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        long value = readVarLong();
        check(value >= 0 && value <= Integer.MAX_VALUE, "a number is out of range");
        return (int) value;
    }

    public long readZigZag() {
        long value = readVarLong();
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] readSized() {
        int start = skip(readVarInt());
        return Arrays.copyOfRange(bytes, start, position);
    }

    public OptionalInt readOptionalInt() {
        int stored = readVarInt();
        return stored == 0 ? OptionalInt.empty() : OptionalInt.of(stored - 1);
    }

    public String readString() {
        return new String(readSized(), UTF_8);
    }

    /** The choice whose index is the next byte. */
    public <T> T readChoice(T[] choices) {
        int index = readByte();
        check(index < choices.length, "it has an unknown tag");
        return choices[index];
    }

    public <T> List<T> readList(Supplier<T> readElement) {
        int count = readVarInt();
        check(count <= remaining(), "it ends too early");
        List<T> elements = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            elements.add(readElement.get());
        }
        return List.copyOf(elements);
    }
}
