package io.tidewater.executor.vector;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.ExactSum;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes what an unfinished step holds, for another node of the same release. It is never stored. */
public final class StateCodec {
    private enum Tag {
        NULL,
        BOOLEAN,
        LONG,
        DOUBLE,
        DECIMAL,
        INTERVAL,
        LIST,
        TEXT
    }

    private static final Tag[] TAGS = Tag.values();
    private static final Representation[] REPRESENTATIONS = Representation.values();

    private StateCodec() {}

    /** The first so many, each in as few bytes as their range needs. */
    public static void writeLongs(ByteOutput out, long[] values, int count) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
        out.writeVarLong(count);
        out.writeZigZag(least);
        out.write(width);
        int length = Math.multiplyExact(width, count);
        Work.charge(2L * length);
        byte[] bytes = out.reserve(length + Long.BYTES);
        for (int i = 0, at = out.size(); i < count; i++, at += width) {
            Words.putLittleLong(bytes, at, values[i] - least);
        }
        out.resize(out.size() + length);
    }

    public static long[] readLongs(ByteInput in) {
        int count = in.readVarInt();
        long least = in.readZigZag();
        int width = in.readByte();
        int at = in.skip(Math.multiplyExact(width, count));
        Work.charge((long) Long.BYTES * count);
        long[] values = new long[count];
        long mask = width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
        byte[] bytes = in.array();
        for (int i = 0; i < count; i++, at += width) {
            long word = at + Long.BYTES <= bytes.length
                    ? Words.littleLong(bytes, at)
                    : Words.littleLong(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
            values[i] = least + (word & mask);
        }
        return values;
    }

    /** Fills the start of an array. */
    public static void readLongs(ByteInput in, long[] into) {
        long[] values = readLongs(in);
        System.arraycopy(values, 0, into, 0, values.length);
    }

    public static void writeInts(ByteOutput out, int[] values, int count) {
        long[] wide = new long[count];
        Arrays.setAll(wide, i -> values[i]);
        writeLongs(out, wide, count);
    }

    public static int[] readInts(ByteInput in) {
        long[] wide = readLongs(in);
        int[] values = new int[wide.length];
        Arrays.setAll(values, i -> (int) wide[i]);
        return values;
    }

    public static void writeDoubles(ByteOutput out, double[] values, int count) {
        Work.charge(2L * Double.BYTES * count);
        out.writeVarLong(count);
        for (int i = 0; i < count; i++) {
            out.writeLong(Double.doubleToRawLongBits(values[i]));
        }
    }

    /** Fills the start of an array. */
    public static void readDoubles(ByteInput in, double[] into) {
        for (int i = 0, count = in.readVarInt(); i < count; i++) {
            into[i] = Double.longBitsToDouble(in.readLong());
        }
    }

    public static void writeSum(ByteOutput out, @Nullable ExactSum sum) {
        ExactSum known = sum == null ? ExactSum.ZERO : sum;
        out.writeSized(known.units().toByteArray());
        out.writeZigZag(known.exponent());
    }

    public static ExactSum readSum(ByteInput in) {
        return new ExactSum(new BigInteger(in.readSized()), (int) in.readZigZag());
    }

    public static void writeVectors(ByteOutput out, List<Vector> vectors) {
        out.writeList(vectors, vector -> writeVector(out, vector));
    }

    public static List<Vector> readVectors(ByteInput in) {
        return in.readList(() -> readVector(in));
    }

    public static void writeVector(ByteOutput out, Vector vector) {
        int size = vector.size();
        out.write(vector.representation().ordinal());
        boolean isPlain =
                vector instanceof ByteValues || (vector instanceof LongValues longs && longs.shownScales() == null);
        out.writeBoolean(isPlain);
        if (!isPlain) {
            out.writeVarLong(size);
            for (int row = 0; row < size; row++) {
                writeValue(out, vector.get(row));
            }
            return;
        }
        long[] nulls = vector.nulls();
        out.writeBoolean(nulls != null);
        if (nulls != null) {
            writeLongs(out, nulls, Math.ceilDiv(size, Long.SIZE));
        }
        if (vector instanceof LongValues longs) {
            out.writeZigZag(longs.scale());
            writeLongs(out, longs.values(), size);
        } else {
            writeStrings(out, (ByteValues) vector);
        }
    }

    public static Vector readVector(ByteInput in) {
        Representation representation = in.readChoice(REPRESENTATIONS);
        if (!in.readBoolean()) {
            int size = in.readVarInt();
            var values = Appender.of(representation, size);
            for (int row = 0; row < size; row++) {
                values.add(readValue(in));
            }
            Work.charge(values.retainedBytes());
            return values.vector();
        }
        long[] nulls = in.readBoolean() ? readLongs(in) : null;
        if (representation.isBytes()) {
            return readStrings(in, representation, nulls);
        }
        int scale = (int) in.readZigZag();
        long[] values = readLongs(in);
        return new LongValues(representation, values.length, values, nulls, scale, null);
    }

    private static void writeStrings(ByteOutput out, ByteValues strings) {
        long[] lengths = new long[strings.size()];
        Arrays.setAll(lengths, row -> strings.isNull(row) ? 0 : strings.end(row) - strings.start(row));
        writeLongs(out, lengths, lengths.length);
        Work.charge(2 * Arrays.stream(lengths).sum());
        for (int row = 0; row < lengths.length; row++) {
            if (lengths[row] > 0) {
                out.write(strings.data(), strings.start(row), (int) lengths[row]);
            }
        }
    }

    private static Vector readStrings(ByteInput in, Representation representation, long @Nullable [] nulls) {
        long[] lengths = readLongs(in);
        int size = lengths.length;
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        int start = in.skip(offsets[size]);
        Work.charge(offsets[size]);
        byte[] data = Arrays.copyOfRange(in.array(), start, start + offsets[size]);
        return new ByteValues(representation, size, data, offsets, size, null, nulls);
    }

    /** One in the form that {@link io.tidewater.dialect.plan.Expr} describes. */
    public static void writeValue(ByteOutput out, @Nullable Object value) {
        switch (value) {
            case null -> tagged(out, Tag.NULL);
            case Boolean truth -> tagged(out, Tag.BOOLEAN).writeBoolean(truth);
            case Long whole -> tagged(out, Tag.LONG).writeZigZag(whole);
            case Double real -> tagged(out, Tag.DOUBLE).writeLong(Double.doubleToRawLongBits(real));
            case BigDecimal decimal -> {
                tagged(out, Tag.DECIMAL).writeSized(decimal.unscaledValue().toByteArray());
                out.writeZigZag(decimal.scale());
            }
            case Interval interval -> {
                tagged(out, Tag.INTERVAL).writeInt(interval.months());
                out.writeInt(interval.days());
                out.writeZigZag(interval.micros());
            }
            case List<?> list -> tagged(out, Tag.LIST).writeList(list, element -> writeValue(out, element));
            default -> tagged(out, Tag.TEXT).writeString((String) value);
        }
    }

    private static ByteOutput tagged(ByteOutput out, Tag tag) {
        out.write(tag.ordinal());
        return out;
    }

    public static @Nullable Object readValue(ByteInput in) {
        return switch (in.readChoice(TAGS)) {
            case NULL -> null;
            case BOOLEAN -> Boolean.valueOf(in.readBoolean());
            case LONG -> Long.valueOf(in.readZigZag());
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readLong()));
            case DECIMAL -> new BigDecimal(new BigInteger(in.readSized()), (int) in.readZigZag());
            case INTERVAL -> new Interval(in.readInt(), in.readInt(), in.readZigZag());
            case LIST -> {
                @Nullable Object[] elements = new Object[in.readVarInt()];
                for (int i = 0; i < elements.length; i++) {
                    elements[i] = readValue(in);
                }
                yield Arrays.asList(elements);
            }
            case TEXT -> in.readString();
        };
    }
}
