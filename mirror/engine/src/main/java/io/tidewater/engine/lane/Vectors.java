package io.tidewater.engine.lane;

import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.DuckVector;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies columns between our vectors and DuckDB's. Here a 16-byte value is big-endian; there it is two words. */
final class Vectors {
    private static final int WIDE = 16;
    private static final int[] EVERY_ROW =
            IntStream.range(0, DuckChunk.CAPACITY).toArray();

    private Vectors() {}

    /** Copies {@code count} rows, starting with row {@code from} of ours and row {@code at} of DuckDB's. */
    static void write(ColumnVector source, int from, int count, DuckVector target, int at) {
        switch (source) {
            case LongVector longs -> target.fillLongs(at, longs.values(), from, count);
            case BytesVector strings
            when target.type().isString() ->
                target.fillBytes(at, strings.data(), strings.offsets(), strings.codes(), from, count);
            case BytesVector wide -> {
                ByteBuffer data = ByteBuffer.wrap(wide.data());
                long flip = highBitFlip(target.type());
                for (int i = 0; i < count; i++) {
                    if (!wide.isNull(from + i)) {
                        int start = wide.start(from + i);
                        target.setWide(at + i, data.getLong(start + Long.BYTES), data.getLong(start) ^ flip);
                    }
                }
            }
        }
        target.setNulls(at, source.nulls(), from, count);
    }

    /** Like {@link #write} for all of a chunk's rows. Strings that repeat stay a dictionary. */
    static void writeWhole(ColumnVector source, int from, int count, DuckVector target) {
        if (!(source instanceof BytesVector strings)
                || !target.type().isString()
                || strings.codes() == null
                || strings.offsets().length * 2 >= count) {
            write(source, from, count, target, 0);
            return;
        }
        int entries = strings.offsets().length - 1;
        target.fillBytes(0, strings.data(), strings.offsets(), null, 0, entries);
        int[] codes = strings.codes();
        if (strings.nulls() != null) {
            codes = codes.clone();
            for (int row = from; row < from + count; row++) {
                codes[row] = strings.isNull(row) ? entries : codes[row];
            }
            target.setNull(entries);
        }
        target.useAsDictionary(codes, from, count);
    }

    /** Copies the rows from {@code from} up to but not including {@code to}. */
    static ColumnVector read(DuckVector whole, int from, int to) {
        DuckVector source = whole.from(from);
        int rows = to - from;
        DuckType type = source.type();
        if (type.kind() == DuckType.Kind.NULL) {
            return LongVector.allNull(rows);
        }
        if (type.isString()) {
            return readStrings(source, rows);
        }
        return type.width() == WIDE ? readWide(source, rows) : readLongs(source, rows);
    }

    private static LongVector readLongs(DuckVector source, int rows) {
        boolean floating = source.type().kind() == DuckType.Kind.FLOAT;
        long[] values = new long[rows];
        for (int row = 0; row < rows; row++) {
            values[row] = floating ? Double.doubleToRawLongBits(source.getDouble(row)) : source.getLong(row);
        }
        return new LongVector(values, nulls(source, rows));
    }

    private static BytesVector readWide(DuckVector source, int rows) {
        ByteBuffer data = ByteBuffer.allocate(rows * WIDE);
        int[] offsets = new int[rows + 1];
        long flip = highBitFlip(source.type());
        for (int row = 0; row < rows; row++) {
            data.putLong(source.getHigh(row) ^ flip).putLong(source.getLow(row));
            offsets[row + 1] = data.position();
        }
        return new BytesVector(data.array(), offsets, null, nulls(source, rows));
    }

    private static BytesVector readStrings(DuckVector source, int rows) {
        return readStrings(source, EVERY_ROW, rows, nulls(source, rows));
    }

    /** Copies these rows, which ascend. */
    static ColumnVector read(DuckVector source, int[] rows) {
        if (!source.type().isString()) {
            return read(source, 0, rows[rows.length - 1] + 1).take(rows);
        }
        return readStrings(source, rows, rows.length, Bits.take(nulls(source, rows[rows.length - 1] + 1), rows));
    }

    private static BytesVector readStrings(DuckVector source, int[] rows, int count, long @Nullable [] nulls) {
        int[] offsets = new int[count + 1];
        for (int i = 0, end = 0; i < count; i++) {
            end = Math.addExact(end, nulls != null && Bits.get(nulls, i) ? 0 : source.length(rows[i]));
            offsets[i + 1] = end;
        }
        return new BytesVector(source.getStrings(rows, offsets), offsets, null, nulls);
    }

    private static long @Nullable [] nulls(DuckVector source, int rows) {
        long[] nulls = null;
        for (int row = source.mayHaveNulls() ? 0 : rows; row < rows; row++) {
            if (source.isNull(row)) {
                nulls = nulls == null ? Bits.allocate(rows) : nulls;
                Bits.set(nulls, row);
            }
        }
        return nulls;
    }

    /** DuckDB flips a UUID's first bit, so that UUIDs sort as signed numbers. */
    private static long highBitFlip(DuckType type) {
        return type.kind() == DuckType.Kind.UUID ? Long.MIN_VALUE : 0;
    }
}
