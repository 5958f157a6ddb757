package io.tidewater.scan.share;

import com.google.common.primitives.UnsignedLong;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the values of a key's first column into <b>pieces</b> of one width, and gives each piece one of 64 <b>slots</b>, which nodes are
 * dealt. Neighbouring pieces have neighbouring slots, so even a short stretch of keys has many. The width is a power of two that goes by
 * how densely the table's keys lie. So it stays as the table grows, and no query's window changes it.
 *
 * <p>A value's <b>place</b> is a long that rises with it: a number itself, or the eight bytes of a string that follow the prefix.
 *
 * @param prefix what all strings had in common, and null for numbers
 * @param shift the bits of a place that lie within its piece
 * @param first the least piece, which also has all lesser values, as the last has all greater
 */
public record KeyGrid(byte @Nullable [] prefix, int shift, long first, long last) {
    public static final int SLOTS = Long.SIZE;
    public static final long ALL_SLOTS = -1;

    /** A row group or page at the edge of a piece is read on two nodes. */
    private static final int PIECE_BITS = Integer.numberOfTrailingZeros(4 * ParquetWriter.ROW_GROUP_ROWS);

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SLOTS);
    private static final int MOST_PIECES_BITS = 15;
    private static final int UUID_BYTES = 16;

    /** @param rows how many lie between the bounds, of the table or of its tenant */
    public static KeyGrid of(Value min, Value max, double rows) {
        byte[] prefix = null;
        if (min instanceof Value.OfBytes(byte[] least)) {
            int common = Arrays.mismatch(least, ValueOrder.bytes(max));
            prefix = Arrays.copyOf(least, common < 0 ? least.length : common);
        }
        long low = place(min, prefix);
        long high = Math.max(low, place(max, prefix));
        int spanBits = Long.SIZE - Long.numberOfLeadingZeros(high - low);
        int widest = Math.max(0, spanBits - SLOT_BITS - 1);
        // Random keys lie evenly in any window, and each new row group has a wide stretch of them.
        boolean isRandom = prefix == null ? spanBits >= Long.SIZE - 1 : prefix.length == 0;
        double keysPerRow = UnsignedLong.fromLongBits(high - low).doubleValue() / Math.max(1, rows);
        int byDensity = PIECE_BITS + Math.max(0, Math.getExponent(keysPerRow));
        int shift = isRandom
                ? Math.max(0, spanBits - SLOT_BITS)
                : Math.min(widest, Math.max(byDensity, spanBits - MOST_PIECES_BITS));
        return new KeyGrid(prefix, shift, low >> shift, high >> shift);
    }

    private static long place(Value value, byte @Nullable [] prefix) {
        if (prefix == null) {
            return ValueOrder.number(value);
        }
        byte[] word = Arrays.copyOfRange(ValueOrder.bytes(value), prefix.length, prefix.length + Long.BYTES);
        return Words.bigLong(word, 0) ^ Long.MIN_VALUE;
    }

    private Value startOf(long piece) {
        if (prefix == null) {
            return new Value.OfLong(piece << shift);
        }
        byte[] bytes = Arrays.copyOf(prefix, Math.max(UUID_BYTES, prefix.length + Long.BYTES));
        Words.putBigLong(bytes, prefix.length, (piece << shift) ^ Long.MIN_VALUE);
        return new Value.OfBytes(bytes);
    }

    /** Each round through the slots starts at another, for keys that come in clusters. */
    private static int slotOf(long piece) {
        return (int) (piece + Words.mix(piece >> SLOT_BITS)) & (SLOTS - 1);
    }

    /**
     * Keeps the rows of some slots' pieces: every so many of those, from one on.
     *
     * @param slots a bit for each
     * @param columnId the key's, or one that is joined to it
     */
    public Filter.Ranges filter(int columnId, long slots, int from, int every) {
        List<Value> edges = new ArrayList<>();
        boolean startsInside = false;
        boolean inside = false;
        for (int number = 0, own = 0; number <= last - first; number++) {
            boolean passes = (slots >>> slotOf(first + number) & 1) != 0 && own++ % every == from;
            if (number == 0) {
                startsInside = passes;
            } else if (passes != inside) {
                edges.add(startOf(first + number));
            }
            inside = passes;
        }
        return new Filter.Ranges(columnId, edges, startsInside);
    }

    public void writeTo(ByteOutput out) {
        out.writeBoolean(prefix != null);
        if (prefix != null) {
            out.writeSized(prefix);
        }
        out.write(shift);
        out.writeZigZag(first);
        out.writeZigZag(last);
    }

    public static KeyGrid readFrom(ByteInput in) {
        return new KeyGrid(in.readBoolean() ? in.readSized() : null, in.readByte(), in.readZigZag(), in.readZigZag());
    }
}
