package io.tidewater.table.vector;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The hidden rows of one file, by row number. Immutable, so snapshots can share it. */
public final class Mask {
    public static final Mask NONE = new Mask(new RoaringBitmap());

    private final RoaringBitmap rows;
    private final int count;
    private volatile @Nullable MaskSieve sieve;

    private Mask(RoaringBitmap rows) {
        this.rows = rows;
        this.count = rows.getCardinality();
    }

    public static Mask of(int... rows) {
        return new Mask(RoaringBitmap.bitmapOf(rows));
    }

    /** Takes over the bitmap, which nobody may change afterwards. */
    public static Mask wrap(RoaringBitmap rows) {
        rows.runOptimize();
        return rows.isEmpty() ? NONE : new Mask(rows);
    }

    /** The bitmap itself, for reading only. */
    public RoaringBitmap bitmap() {
        return rows;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public int count() {
        return count;
    }

    /** How many of the rows {@code [from, to)} are hidden. */
    public int count(int from, int to) {
        return (int) rows.rangeCardinality(from, to);
    }

    public boolean hides(int row) {
        return rows.contains(row);
    }

    /** Whether it hides any of so many rows from one on. */
    public boolean hidesAny(int first, int length) {
        // The bitmap's own tests of a range go through a container's runs one by one.
        return count > 0
                && (length == 1
                        ? rows.contains(first)
                        : Long.compareUnsigned(rows.nextValue(first), (long) first + length) < 0);
    }

    public boolean hidesAll(int first, int length) {
        return count >= length && rows.nextAbsentValue(first) >= (long) first + length;
    }

    /** Made at the first call. It takes up to four bytes for each stretch of hidden rows, which {@link #retainedBytes} leaves out. */
    public MaskSieve sieve() {
        MaskSieve known = sieve;
        return known == null ? firstSieve() : known;
    }

    /** All queries of a cold node want the same sieves, and would fill its cores if each made its own. */
    private synchronized MaskSieve firstSieve() {
        MaskSieve known = sieve;
        if (known == null) {
            known = new MaskSieve(rows);
            sieve = known;
        }
        return known;
    }

    /**
     * A sieve for its rows and those of another mask. Where those are fewer, they are added to its own sieve, so they should be
     * rows of the same file that will stay hidden.
     */
    public MaskSieve sieveWith(Mask more) {
        return more.count >= count ? more.union(this).sieve() : sieve().including(more);
    }

    public Mask union(Mask other) {
        if (other.isEmpty()) {
            return this;
        }
        return isEmpty() ? other : new Mask(RoaringBitmap.or(rows, other.rows));
    }

    public Mask minus(Mask other) {
        return other.isEmpty() ? this : new Mask(RoaringBitmap.andNot(rows, other.rows));
    }

    public void forEach(IntConsumer action) {
        rows.forEach((org.roaringbitmap.IntConsumer) action::accept);
    }

    /** The hidden rows of {@code [from, to)} as {@link Bits} that count from {@code from}, or null if there are none. */
    public long @Nullable [] bits(int from, int to) {
        if (from >= to || !hidesAny(from, to - from)) {
            return null;
        }
        long[] words = Bits.allocate(to - from);
        rows.forEachInRange(from, to - from, row -> Bits.set(words, row - from));
        return words;
    }

    /** The rows of {@code [from, to)} that are not hidden, counted from {@code from}. */
    public int[] visibleRows(int from, int to) {
        long[] hidden = bits(from, to);
        return hidden == null ? IntStream.range(0, to - from).toArray() : Bits.clearBits(hidden, to - from);
    }

    public long retainedBytes() {
        return rows.getLongSizeInBytes();
    }

    /** Writes runs of hidden rows as gaps and lengths, since one change tends to hide neighbouring rows. */
    public void writeTo(ByteOutput out) {
        for (long end = 0, start; (start = rows.nextValue((int) end)) >= 0; ) {
            long gap = start - end;
            end = rows.nextAbsentValue((int) start);
            out.writeVarLong(end - start);
            out.writeVarLong(gap);
        }
        out.writeVarLong(0);
    }

    public static Mask readFrom(ByteInput in) {
        var rows = new HiddenStretches();
        for (long end = 0, length; (length = in.readVarInt()) > 0; ) {
            long start = end + in.readVarInt();
            end = start + length;
            in.check(end <= Integer.MAX_VALUE, "a row number is out of range");
            rows.add((int) start, (int) end);
        }
        return wrap(rows.build());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Mask mask && rows.equals(mask.rows);
    }

    @Override
    public int hashCode() {
        return count;
    }

    @Override
    public String toString() {
        return rows.toString();
    }
}
