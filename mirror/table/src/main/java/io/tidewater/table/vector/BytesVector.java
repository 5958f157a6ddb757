package io.tidewater.table.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of byte strings. Entry {@code e} is {@code data[offsets[e]..offsets[e + 1])}. Without {@code codes}, row
 * {@code r} holds entry {@code r}. With them the entries are a dictionary, which may have repeats and unused entries,
 * and the row holds entry {@code codes[r]}. A NULL row points at some valid entry.
 *
 * @param codebook if given, no two entries are equal, and an entry is the same in all vectors that have this object
 */
public record BytesVector(
        byte[] data,
        int[] offsets,
        int @Nullable [] codes,
        long @Nullable [] nulls,
        @Nullable Object codebook) implements ColumnVector {

    public BytesVector(byte[] data, int[] offsets, int @Nullable [] codes, long @Nullable [] nulls) {
        this(data, offsets, codes, nulls, null);
    }

    /** Rows that hold these of its entries. */
    public BytesVector withCodes(int[] entries, long @Nullable [] newNulls) {
        return new BytesVector(data, offsets, entries, newNulls, codebook);
    }

    public static BytesVector of(String... texts) {
        Builder builder = new Builder(texts.length);
        for (String text : texts) {
            builder.add(text.getBytes(UTF_8));
        }
        return builder.build();
    }

    public static BytesVector repeat(byte[] value, int size) {
        return new BytesVector(value, new int[] {0, value.length}, new int[size], null);
    }

    public static BytesVector allNull(int size) {
        return new BytesVector(new byte[0], new int[2], new int[size], size == 0 ? null : Bits.allSet(size));
    }

    @Override
    public int size() {
        return codes == null ? entryCount() : codes.length;
    }

    public int entryCount() {
        return offsets.length - 1;
    }

    public int entry(int row) {
        return codes == null ? row : codes[row];
    }

    /** Where the row's value starts in {@link #data}. */
    public int start(int row) {
        return offsets[entry(row)];
    }

    public int end(int row) {
        return offsets[entry(row) + 1];
    }

    public int length(int row) {
        int entry = entry(row);
        return offsets[entry + 1] - offsets[entry];
    }

    /** A copy of the row's value. */
    public byte[] get(int row) {
        return Arrays.copyOfRange(data, start(row), end(row));
    }

    public String text(int row) {
        return new String(data, start(row), length(row), UTF_8);
    }

    /** The bytes of the values in rows {@code [from, to)}, counting a shared entry once for each of its rows. */
    public long valueBytes(int from, int to) {
        if (codes == null) {
            return (long) offsets[to] - offsets[from];
        }
        long total = 0;
        for (int row = from; row < to; row++) {
            total += length(row);
        }
        return total;
    }

    @Override
    public BytesVector take(int[] rows) {
        int[] entries = rows;
        if (codes != null) {
            entries = new int[rows.length];
            for (int i = 0; i < rows.length; i++) {
                entries[i] = codes[rows[i]];
            }
            if (entryCount() <= rows.length) {
                return withCodes(entries, Bits.take(nulls, rows));
            }
        }
        return copyEntries(entries, Bits.take(nulls, rows));
    }

    /** The same rows without a dictionary. */
    public BytesVector flatten() {
        return codes == null ? this : copyEntries(codes, nulls);
    }

    private BytesVector copyEntries(int[] entries, long @Nullable [] newNulls) {
        int[] newOffsets = new int[entries.length + 1];
        for (int i = 0; i < entries.length; i++) {
            newOffsets[i + 1] = Math.addExact(newOffsets[i], offsets[entries[i] + 1] - offsets[entries[i]]);
        }
        byte[] newData = new byte[newOffsets[entries.length]];
        for (int first = 0, next = 1; first < entries.length; first = next++) {
            while (next < entries.length && entries[next] == entries[next - 1] + 1) {
                next++;
            }
            int at = newOffsets[first];
            System.arraycopy(data, offsets[entries[first]], newData, at, newOffsets[next] - at);
        }
        return new BytesVector(newData, newOffsets, null, newNulls);
    }

    /** Shares {@link #data} with this vector. */
    @Override
    public BytesVector slice(int from, int to) {
        if (to - from == size()) {
            return this;
        }
        long[] newNulls = Bits.slice(nulls, from, to);
        return codes == null
                ? new BytesVector(data, Arrays.copyOfRange(offsets, from, to + 1), null, newNulls)
                : withCodes(Arrays.copyOfRange(codes, from, to), newNulls);
    }

    @Override
    public long retainedBytes() {
        long ints =
                (long) offsets.length + (codes == null ? 0 : codes.length) + (nulls == null ? 0 : 2L * nulls.length);
        return 80 + data.length + ints * Integer.BYTES;
    }

    static BytesVector concat(List<BytesVector> given) {
        // A dictionary with more entries than rows is mostly dead weight.
        List<BytesVector> parts = given.stream()
                .map(part -> part.entryCount() > part.size() ? part.flatten() : part)
                .toList();
        int size = 0;
        int entries = 0;
        int bytes = 0;
        for (BytesVector part : parts) {
            size += part.size();
            entries += part.entryCount();
            bytes = Math.addExact(bytes, part.offsets[part.entryCount()] - part.offsets[0]);
        }
        byte[] data = new byte[bytes];
        int[] offsets = new int[entries + 1];
        int[] codes = parts.stream().anyMatch(part -> part.codes != null) ? new int[size] : null;
        int row = 0;
        int entry = 0;
        for (BytesVector part : parts) {
            int shift = offsets[entry] - part.offsets[0];
            System.arraycopy(
                    part.data,
                    part.offsets[0],
                    data,
                    offsets[entry],
                    part.offsets[part.entryCount()] - part.offsets[0]);
            for (int i = 1; i < part.offsets.length; i++) {
                offsets[entry + i] = part.offsets[i] + shift;
            }
            if (codes != null) {
                for (int i = 0, rows = part.size(); i < rows; i++) {
                    codes[row + i] = entry + part.entry(i);
                }
            }
            row += part.size();
            entry += part.entryCount();
        }
        return new BytesVector(data, offsets, codes, Bits.concatNulls(parts, size));
    }

    /** Collects values row by row. */
    public static final class Builder extends VectorBuilder {
        private byte[] data;
        private int[] offsets;

        public Builder(int expectedRows) {
            data = new byte[Math.max(expectedRows, 1) * 8];
            offsets = new int[Math.max(expectedRows, 1) + 1];
        }

        public void add(byte[] value) {
            add(value, 0, value.length);
        }

        public void add(byte[] source, int start, int length) {
            int at = offsets[size];
            int end = Math.addExact(at, length);
            if (end > data.length) {
                data = Arrays.copyOf(data, Math.max(end, data.length * 2));
            }
            if (size + 1 == offsets.length) {
                offsets = Arrays.copyOf(offsets, size * 2 + 1);
            }
            System.arraycopy(source, start, data, at, length);
            offsets[++size] = end;
        }

        @Override
        void addPlaceholder() {
            add(data, 0, 0);
        }

        @Override
        public BytesVector build() {
            return new BytesVector(
                    data, size + 1 == offsets.length ? offsets : Arrays.copyOf(offsets, size + 1), null, buildNulls());
        }
    }
}
