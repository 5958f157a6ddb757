package io.tidewater.executor.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.table.vector.Bits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A string of bytes for each row. Entry {@code e} is {@code data[offsets[e]..offsets[e + 1])}. Row {@code r} holds entry
 * {@code codes[r]}, or entry {@code r} if there are no codes. Entries may repeat, and a null row holds any entry.
 *
 * <p>An entry that no row holds may come from a row that a policy hides, so nothing that can fail may be computed of it.
 */
public final class ByteValues extends Vector {
    /** Comparing so many is not worth a note to the {@link Work}. */
    private static final int UNNOTED_BYTES = 256;

    private final byte[] data;
    private final int[] offsets;
    private final int entryCount;
    private final int @Nullable [] codes;

    /** Whether the arrays of its entries will hold those of a later block too. */
    private final boolean overwritten;

    private final @Nullable Object codebook;

    public ByteValues(
            Representation representation,
            int size,
            byte[] data,
            int[] offsets,
            int entryCount,
            int @Nullable [] codes,
            long @Nullable [] nulls) {
        this(representation, size, data, offsets, entryCount, codes, nulls, false, null);
    }

    ByteValues(
            Representation representation,
            int size,
            byte[] data,
            int[] offsets,
            int entryCount,
            int @Nullable [] codes,
            long @Nullable [] nulls,
            boolean overwritten,
            @Nullable Object codebook) {
        super(representation, size, nulls);
        this.overwritten = overwritten;
        this.codebook = codebook;
        this.data = data;
        this.offsets = offsets;
        this.entryCount = entryCount;
        this.codes = codes;
    }

    public byte[] data() {
        return data;
    }

    public int[] offsets() {
        return offsets;
    }

    public int entryCount() {
        return entryCount;
    }

    public int @Nullable [] codes() {
        return codes;
    }

    /** Null unless it has codes, each of which means the same in every vector that has the same array of {@link #offsets}. */
    public @Nullable Codes dictionaryCodes() {
        return codes == null || overwritten ? null : new Codes(offsets, entryCount, codes, nulls, size);
    }

    /** Null unless it has codes that are equal just if their strings are, also those of other vectors with this object. */
    public @Nullable Object codebook() {
        return codebook;
    }

    /** So many rows that hold these of its entries. */
    public ByteValues withCodes(int count, int[] entries, long @Nullable [] newNulls) {
        return new ByteValues(
                representation, count, data, offsets, entryCount, entries, newNulls, overwritten, codebook);
    }

    /** Writes the first row of each stretch of rows that are not distinct, and gives their number. It has at least one row. */
    public int stretches(int[] firstRows) {
        firstRows[0] = 0;
        int count = 1;
        if (representation == Representation.UUID && nulls == null) {
            for (int row = 1; row < size; row++) {
                int at = start(row);
                int before = start(row - 1);
                long change = (Utf8Spans.word(data, at) ^ Utf8Spans.word(data, before))
                        | (Utf8Spans.word(data, at + Long.BYTES) ^ Utf8Spans.word(data, before + Long.BYTES));
                firstRows[count] = row;
                count += (int) ((change | -change) >>> 63);
            }
            return count;
        }
        for (int row = 1; row < size; row++) {
            firstRows[count] = row;
            count += same(row, this, row - 1) ? 0 : 1;
        }
        return count;
    }

    public int entry(int row) {
        return codes == null ? row : codes[row];
    }

    public int start(int row) {
        return offsets[entry(row)];
    }

    public int end(int row) {
        return offsets[entry(row) + 1];
    }

    @Override
    public @Nullable Object get(int row) {
        if (isNull(row)) {
            return null;
        }
        int start = start(row);
        int end = end(row);
        return switch (representation) {
            case UUID -> {
                ByteBuffer words = ByteBuffer.wrap(data, start, end - start);
                yield new UUID(words.getLong(), words.getLong()).toString();
            }
            case BYTEA -> ValueText.bytea(Arrays.copyOfRange(data, start, end));
            default -> new String(data, start, end - start, UTF_8);
        };
    }

    @Override
    public ByteValues repeat(int row, int times) {
        return size == 1 && times == 1
                ? this
                : new ByteValues(
                        representation,
                        times,
                        data,
                        new int[] {start(row), end(row)},
                        1,
                        Arena.atLeastZeroInts(times),
                        isNull(row) ? Bits.allSet(times) : null);
    }

    @Override
    ByteValues take(int[] rows, int count, long @Nullable [] newNulls) {
        return withCodes(count, codes == null ? rows : Selections.compose(codes, rows, count), newNulls);
    }

    @Override
    public void hashInto(long[] hashes) {
        for (int row = 0; row < size; row++) {
            long value = isNull(row) ? Hashes.OF_NULL : Hashes.ofBytes(data, start(row), end(row));
            hashes[row] = Hashes.mix(hashes[row], value);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // One entry of one dictionary needs no look at its bytes.
    public boolean equal(int row, Vector other, int otherRow) {
        var bytes = (ByteValues) other;
        int entry = entry(row);
        int otherEntry = bytes.entry(otherRow);
        if (entry == otherEntry && offsets == bytes.offsets && data == bytes.data) {
            return true;
        }
        int start = offsets[entry];
        int otherStart = bytes.offsets[otherEntry];
        int length = offsets[entry + 1] - start;
        if (length != bytes.offsets[otherEntry + 1] - otherStart) {
            return false;
        } else if (length > Long.BYTES) {
            return Arrays.equals(data, start, start + length, bytes.data, otherStart, otherStart + length);
        }
        long differences = Utf8Spans.word(data, start) ^ Utf8Spans.word(bytes.data, otherStart);
        return Long.numberOfTrailingZeros(differences) >= Byte.SIZE * length;
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        var bytes = (ByteValues) other;
        return Arrays.compareUnsigned(
                data, start(row), end(row), bytes.data, bytes.start(otherRow), bytes.end(otherRow));
    }

    /** Of two texts, neither null: -1, 0 or 1. */
    public int compare(int row, ByteValues other, int otherRow, Collation collation) {
        int start = start(row);
        int end = end(row);
        int otherStart = other.start(otherRow);
        int otherEnd = other.end(otherRow);
        long bytes = (long) (end - start) + (otherEnd - otherStart);
        if (bytes > UNNOTED_BYTES) {
            Work.step(bytes);
        }
        return collation.compare(data, start, end, other.data, otherStart, otherEnd);
    }

    /** Of entries that it shares with other vectors, it counts a part for each row. */
    @Override
    public long retainedBytes() {
        long entries = offsets[entryCount] - offsets[0] + (long) Integer.BYTES * entryCount;
        return Footprint.OBJECT
                + (long) Integer.BYTES * size
                + (size < entryCount ? entries * size / entryCount : entries);
    }
}
