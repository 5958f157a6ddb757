package io.tidewater.engine.duckdb;

import static io.tidewater.engine.duckdb.Api.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.tidewater.table.vector.Bits;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One column of a chunk, in DuckDB's memory. It is valid only as long as its chunk. */
public final class DuckVector {
    /** A string takes 16 bytes: its length, then up to 12 bytes, or else its first 4 bytes and its address. */
    private static final int INLINE_BYTES = 12;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long handle;
    private final DuckType type;
    private final int width;
    private final long data;
    private final int first;
    private final @Nullable StringMemory strings;
    private final DuckVector[] fields;
    private final @Nullable SharedChunks shared;
    private long validity;
    private long sharedCodes;

    /** @param strings where written strings go, or null if the vector is only read */
    DuckVector(long handle, DuckType type, @Nullable StringMemory strings) {
        this(handle, type, strings, 0);
    }

    private DuckVector(long handle, DuckType type, @Nullable StringMemory strings, int first) {
        this.strings = strings;
        this.shared = null;
        this.handle = handle;
        this.first = first;
        this.type = type;
        this.width = type.width();
        this.data = Api.VECTOR_GET_DATA.call(handle) + (long) first * width;
        this.validity = Api.VECTOR_GET_VALIDITY.call(handle);
        this.fields = new DuckVector[type.kind() == DuckType.Kind.STRUCT ? type.precision() : 0];
        for (int i = 0; i < fields.length; i++) {
            fields[i] = new DuckVector(
                    Api.STRUCT_VECTOR_GET_CHILD.call(handle, i), DuckType.of(DuckType.Kind.BIGINT), null, first);
        }
    }

    /** One to be written, that lies in shared memory and not in DuckDB's. */
    DuckVector(SharedChunks shared, long data, DuckType type) {
        this.shared = shared;
        this.data = data;
        this.type = type;
        width = type.width();
        handle = 0;
        first = 0;
        strings = null;
        fields = new DuckVector[0];
    }

    /** The addresses of a shared vector's values, validity and codes. Zero stands for none. */
    long[] parts() {
        return new long[] {data, validity, sharedCodes};
    }

    /** Makes this a copy of the vector that had these parts. A dictionary has fewer entries than rows. */
    void copyParts(int rows, long values, long bits, long codes) {
        MemorySegment.copy(MEMORY, values, MEMORY, data, (long) rows * width);
        if (bits != 0) {
            makeValidity();
            MemorySegment.copy(MEMORY, bits, MEMORY, validity, (long) Math.ceilDiv(rows, Long.SIZE) * Long.BYTES);
        }
        if (codes != 0) {
            slice(MEMORY.asSlice(codes, (long) rows * Integer.BYTES), rows);
        }
    }

    public DuckType type() {
        return type;
    }

    /** A view, for reading only, whose row 0 is the given row. */
    public DuckVector from(int row) {
        return row == 0 ? this : new DuckVector(handle, type, null, first + row);
    }

    public boolean mayHaveNulls() {
        return validity != 0;
    }

    public boolean isNull(int row) {
        int bit = first + row;
        return validity != 0 && (MEMORY.get(JAVA_LONG, validity + 8L * (bit >>> 6)) & (1L << bit)) == 0;
    }

    /** A value of up to 8 bytes: a boolean, an integer, days, microseconds or an unscaled decimal. */
    public long getLong(int row) {
        return switch (width) {
            case 1 -> MEMORY.get(JAVA_BYTE, data + row);
            case 2 -> MEMORY.get(JAVA_SHORT, data + 2L * row);
            case 4 -> MEMORY.get(JAVA_INT, data + 4L * row);
            default -> MEMORY.get(JAVA_LONG, data + 8L * row);
        };
    }

    public double getDouble(int row) {
        return width == 4 ? MEMORY.get(JAVA_FLOAT, data + 4L * row) : MEMORY.get(JAVA_DOUBLE, data + 8L * row);
    }

    /** The low half of a 16-byte number. */
    public long getLow(int row) {
        return MEMORY.get(JAVA_LONG, data + 16L * row);
    }

    public long getHigh(int row) {
        return MEMORY.get(JAVA_LONG, data + 16L * row + 8);
    }

    public int length(int row) {
        return MEMORY.get(JAVA_INT, data + 16L * row);
    }

    public void copyBytes(int row, byte[] to, int offset) {
        int length = length(row);
        MemorySegment.copy(
                MEMORY, JAVA_BYTE, length <= INLINE_BYTES ? data + 16L * row + 4 : getHigh(row), to, offset, length);
    }

    /** Zero unless it holds strings. */
    public long stringBytes(int from, int to) {
        long bytes = 0;
        for (int row = type.isString() ? from : to; row < to; row++) {
            bytes += isNull(row) ? 0 : length(row);
        }
        return bytes;
    }

    /** The strings of these rows, each at its offset. Strings that follow each other in memory take one copy. */
    public byte[] getStrings(int[] rows, int[] offsets) {
        byte[] bytes = new byte[Math.addExact(offsets[offsets.length - 1], 2 * Long.BYTES)];
        for (int i = 0; i < offsets.length - 1; i++) {
            int at = offsets[i];
            long high = getHigh(rows[i]);
            if (offsets[i + 1] - at <= INLINE_BYTES) {
                WORDS.set(bytes, at, getLow(rows[i]) >>> Integer.SIZE);
                WORDS.set(bytes, at + Integer.BYTES, high);
                continue;
            }
            while (i + 2 < offsets.length
                    && offsets[i + 2] - offsets[i + 1] > INLINE_BYTES
                    && getHigh(rows[i + 1]) == high + offsets[i + 1] - at) {
                i++;
            }
            MemorySegment.copy(MEMORY, JAVA_BYTE, high, bytes, at, offsets[i + 1] - at);
        }
        return bytes;
    }

    public byte[] getBytes(int row) {
        byte[] bytes = new byte[length(row)];
        copyBytes(row, bytes, 0);
        return bytes;
    }

    /** Whether the two rows, neither null, are known to be equal. Long strings are only if they have one address. */
    public boolean sameCell(int row, int other) {
        return width == 16
                ? getLow(row) == getLow(other) && getHigh(row) == getHigh(other)
                : getLong(row) == getLong(other);
    }

    public long cellHash(int row) {
        return width == 16 ? getLow(row) ^ Long.rotateLeft(getHigh(row) * 0xC2B2AE3D27D4EB4FL, 31) : getLong(row);
    }

    public void copyRow(int from, int to) {
        if (isNull(from)) {
            setNull(to);
        } else if (fields.length > 0) {
            for (DuckVector field : fields) {
                field.copyRow(from, to);
            }
        } else if (width == 16) {
            setWide(to, getLow(from), getHigh(from));
        } else {
            setLong(to, getLong(from));
        }
    }

    /** Takes the rows written so far as a dictionary, and makes the vector hold the entries with these codes. It ends all writing. */
    public void useAsDictionary(int[] codes, int from, int count) {
        if (shared != null) {
            sharedCodes = shared.keepCodes(codes, from, count);
        } else {
            slice(
                    MemorySegment.ofArray(codes).asSlice((long) from * Integer.BYTES, (long) count * Integer.BYTES),
                    count);
        }
    }

    private void slice(MemorySegment codes, int count) {
        long selection = Api.CREATE_SELECTION_VECTOR.call(count);
        MemorySegment.copy(codes, 0, MEMORY, Api.SELECTION_VECTOR_GET_DATA_PTR.call(selection), codes.byteSize());
        Api.SLICE_VECTOR.call(handle, selection, count);
        Api.DESTROY_SELECTION_VECTOR.call(selection);
    }

    private void makeValidity() {
        if (shared != null) {
            validity = shared.newValidity();
        } else {
            Api.VECTOR_ENSURE_VALIDITY_WRITABLE.call(handle);
            validity = Api.VECTOR_GET_VALIDITY.call(handle);
        }
    }

    public void setNull(int row) {
        if (validity == 0) {
            makeValidity();
        }
        long word = validity + 8L * (row >>> 6);
        MEMORY.set(JAVA_LONG, word, MEMORY.get(JAVA_LONG, word) & ~(1L << row));
        for (DuckVector field : fields) {
            field.setNull(row);
        }
    }

    /** Marks the rows whose bits are set, of {@code count} bits that begin at {@code from}. */
    public void setNulls(int at, long @Nullable [] nulls, int from, int count) {
        if (nulls == null) {
            return;
        }
        int words = (at | from) % Long.SIZE == 0 ? count / Long.SIZE : 0;
        if (words > 0 && validity == 0) {
            makeValidity();
        }
        for (int i = 0; i < words; i++) {
            long word = validity + 8L * (at / Long.SIZE + i);
            MEMORY.set(JAVA_LONG, word, MEMORY.get(JAVA_LONG, word) & ~nulls[from / Long.SIZE + i]);
        }
        for (int i = words * Long.SIZE; i < count; i++) {
            if (Bits.get(nulls, from + i)) {
                setNull(at + i);
            }
        }
    }

    public DuckVector field(int index) {
        return fields[index];
    }

    public void setLong(int row, long value) {
        switch (width) {
            case 1 -> MEMORY.set(JAVA_BYTE, data + row, (byte) value);
            case 2 -> MEMORY.set(JAVA_SHORT, data + 2L * row, (short) value);
            case 4 -> MEMORY.set(JAVA_INT, data + 4L * row, (int) value);
            case 8 -> MEMORY.set(JAVA_LONG, data + 8L * row, value);
            default -> setWide(row, value, value >> 63);
        }
    }

    public void setDouble(int row, double value) {
        if (width == 4) {
            MEMORY.set(JAVA_FLOAT, data + 4L * row, (float) value);
        } else {
            MEMORY.set(JAVA_DOUBLE, data + 8L * row, value);
        }
    }

    public void setWide(int row, long low, long high) {
        MEMORY.set(JAVA_LONG_UNALIGNED, data + 16L * row, low);
        MEMORY.set(JAVA_LONG_UNALIGNED, data + 16L * row + 8, high);
    }

    /** Text must be valid UTF-8. */
    public void setBytes(int row, byte[] bytes) {
        if (bytes.length <= INLINE_BYTES) {
            setShortString(row, bytes, 0, bytes.length);
        } else {
            setLongString(row, bytes, 0, bytes.length, keep(bytes, 0, bytes.length));
        }
    }

    /** Fills rows from integers, or for floating-point vectors from the bits of doubles. */
    public void fillLongs(int at, long[] values, int from, int count) {
        if (width == 8) {
            MemorySegment.copy(values, from, MEMORY, JAVA_LONG, data + 8L * at, count);
        } else if (type.kind() == DuckType.Kind.FLOAT) {
            for (int i = 0; i < count; i++) {
                setDouble(at + i, Double.longBitsToDouble(values[from + i]));
            }
        } else if (width == 4) {
            MemorySegment target = MEMORY.asSlice(data + 4L * at, 4L * count);
            for (int i = 0; i < count; i++) {
                target.setAtIndex(JAVA_INT_UNALIGNED, i, (int) values[from + i]);
            }
        } else if (width == 2) {
            MemorySegment target = MEMORY.asSlice(data + 2L * at, 2L * count);
            for (int i = 0; i < count; i++) {
                target.setAtIndex(JAVA_SHORT_UNALIGNED, i, (short) values[from + i]);
            }
        } else {
            for (int i = 0; i < count; i++) {
                setLong(at + i, values[from + i]);
            }
        }
    }

    /**
     * Fills rows with strings. String {@code e} is {@code bytes[offsets[e]..offsets[e + 1])}, and the row that comes
     * from index {@code i} holds string {@code codes[i]}, or string {@code i} if there are no codes.
     */
    public void fillBytes(int at, byte[] bytes, int[] offsets, int @Nullable [] codes, int from, int count) {
        int low = Integer.MAX_VALUE;
        int high = 0;
        long longBytes = 0;
        for (int i = 0; i < count; i++) {
            int entry = codes == null ? from + i : codes[from + i];
            int start = offsets[entry];
            int length = offsets[entry + 1] - start;
            if (length <= INLINE_BYTES) {
                setShortString(at + i, bytes, start, length);
            } else {
                low = Math.min(low, start);
                high = Math.max(high, start + length);
                longBytes += length;
            }
        }
        // Unless it is mostly gaps, the whole span is copied at once.
        boolean wholeSpan = high - low <= 4 * longBytes;
        long copy = longBytes > 0 && wholeSpan ? keep(bytes, low, high - low) : 0;
        for (int i = 0; longBytes > 0 && i < count; i++) {
            int entry = codes == null ? from + i : codes[from + i];
            int start = offsets[entry];
            int length = offsets[entry + 1] - start;
            if (length <= INLINE_BYTES) {
                continue;
            }
            setLongString(at + i, bytes, start, length, wholeSpan ? copy + start - low : keep(bytes, start, length));
        }
    }

    private long keep(byte[] bytes, int start, int length) {
        return shared != null
                ? shared.keepString(bytes, start, length)
                : Objects.requireNonNull(strings, "The vector is for reading only")
                        .copy(bytes, start, length);
    }

    private void setShortString(int row, byte[] bytes, int start, int length) {
        setWide(row, length | word(bytes, start, Math.min(length, 4)) << 32, word(bytes, start + 4, length - 4));
    }

    private void setLongString(int row, byte[] bytes, int start, int length, long address) {
        setWide(row, length | word(bytes, start, 4) << 32, address);
    }

    /** Up to 8 bytes as a little-endian word, padded with zeros. */
    private static long word(byte[] bytes, int start, int length) {
        if (length <= 0) {
            return 0;
        }
        if (start + Long.BYTES <= bytes.length) {
            return (long) WORDS.get(bytes, start) & (-1L >>> (Long.SIZE - 8 * length));
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (bytes[start + i] & 0xFFL) << (8 * i);
        }
        return word;
    }
}
