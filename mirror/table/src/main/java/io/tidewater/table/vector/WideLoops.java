package io.tidewater.table.vector;

import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.ULE;

import java.time.Duration;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** For AVX2 and AVX-512. A whole vector is stored wherever the target has room for it. */
final class WideLoops extends BulkLoops {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = LONGS.withLanes(int.class);
    private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);
    private static final int LEAST_BITS = 256;
    private static final int[] PLACES = IntStream.range(0, Long.SIZE).toArray();

    /** With fewer bits set in a word, taking them one by one is quicker. */
    private static final int FEW_BITS = 8;

    private static final Duration MOST_WARMING = Duration.ofSeconds(30);
    private static final int QUICK_ROUNDS = 20;

    static BulkLoops ifSupported() {
        return LONGS.vectorBitSize() >= LEAST_BITS
                        && System.getProperty("os.arch").equals("amd64")
                ? new WideLoops()
                : PLAIN;
    }

    /** Each loop takes all its branches, since one that is new later would send it back to the interpreter. */
    @Override
    public void warmUp() {
        long end = System.nanoTime() + MOST_WARMING.toNanos();
        for (int quickRounds = 0; quickRounds < QUICK_ROUNDS && System.nanoTime() - end < 0; ) {
            quickRounds = exercise(this) < 2 * exercise(PLAIN) ? quickRounds + 1 : 0;
        }
    }

    /** Returns the nanoseconds that it took. */
    private static long exercise(BulkLoops loops) {
        byte[] bytes = new byte[4 * Long.SIZE];
        long[] values = new long[2 * Long.SIZE];
        int[] rows = new int[2 * Long.SIZE];
        long start = System.nanoTime();
        for (int i = 0; i < 4 * Long.SIZE; i++) {
            int count = Math.min(i % 97, Long.SIZE);
            long word = i % 5 == 0 ? i : -1L >>> (i % Integer.SIZE);
            int at = i % 7 == 0 ? Long.SIZE + 1 : 1;
            var _ = loops.unpack(bytes, i % 3 * 90, 1 + i % 40, i, count, values, 1);
            var _ = loops.rowsOf(word >>> 1, i, rows, at);
            var _ = loops.keep(word >>> 1, values, i % 11 == 0 ? Long.SIZE + 1 : 0, values, at);
            loops.narrow(values, count, rows, 1);
            rows[0] ^= (int) (loops.within(values, 1, count, i, i)
                    ^ loops.breaks(values, 1, count, 0)
                    ^ loops.less(values, values, 1, count));
        }
        return System.nanoTime() - start;
    }

    /** A vector of ints takes whole bytes of fields. Each field is cut from the two ints in which it may lie. */
    @Override
    public int unpack(byte[] bytes, int start, int width, long base, int count, long[] into, int at) {
        if (width >= Integer.SIZE) {
            return 0;
        }
        IntVector bits = IntVector.fromArray(INTS, PLACES, 0).mul(width);
        IntVector lowPlaces = bits.lanewise(LSHR, 5);
        IntVector highPlaces = lowPlaces.add(1).and(INTS.length() - 1);
        IntVector down = bits.and(31);
        IntVector up = down.not().and(31);
        int mask = (1 << width) - 1;
        int stride = INTS.length() / Byte.SIZE * width;
        int done = 0;
        for (int from = start; done <= count - INTS.length() && from <= bytes.length - BYTES.length(); from += stride) {
            IntVector words = ByteVector.fromArray(BYTES, bytes, from).reinterpretAsInts();
            IntVector fields = lowPlaces
                    .selectFrom(words)
                    .lanewise(LSHR, down)
                    .or(highPlaces.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, up))
                    .and(mask);
            ((LongVector) fields.convertShape(I2L, LONGS, 0)).add(base).intoArray(into, at + done);
            ((LongVector) fields.convertShape(I2L, LONGS, 1)).add(base).intoArray(into, at + done + LONGS.length());
            done += INTS.length();
        }
        return done;
    }

    @Override
    public int rowsOf(long word, int first, int[] rows, int at) {
        if (Long.bitCount(word) < FEW_BITS || at > rows.length - Long.SIZE) {
            return super.rowsOf(word, first, rows, at);
        }
        int next = at;
        for (int bit = 0; bit < Long.SIZE; bit += INTS.length()) {
            long part = (word >>> bit) & ((1L << INTS.length()) - 1);
            IntVector.fromArray(INTS, PLACES, bit)
                    .add(first)
                    .compress(VectorMask.fromLong(INTS, part))
                    .intoArray(rows, next);
            next += Long.bitCount(part);
        }
        return next;
    }

    @Override
    public int keep(long word, long[] values, int from, long[] into, int at) {
        if (Long.bitCount(word) < FEW_BITS || at > into.length - Long.SIZE || from > values.length - Long.SIZE) {
            return super.keep(word, values, from, into, at);
        }
        int next = at;
        for (int bit = 0; bit < Long.SIZE; bit += LONGS.length()) {
            long part = (word >>> bit) & ((1L << LONGS.length()) - 1);
            LongVector.fromArray(LONGS, values, from + bit)
                    .compress(VectorMask.fromLong(LONGS, part))
                    .intoArray(into, next);
            next += Long.bitCount(part);
        }
        return next;
    }

    @Override
    public void narrow(long[] values, int count, int[] into, int at) {
        int done = 0;
        for (; done <= count - LONGS.length(); done += LONGS.length()) {
            ((IntVector) LongVector.fromArray(LONGS, values, done).convertShape(L2I, Half.INTS, 0))
                    .intoArray(into, at + done);
        }
        for (; done < count; done++) {
            into[at + done] = (int) values[done];
        }
    }

    @Override
    public long within(long[] values, int from, int count, long low, long span) {
        if (count < Long.SIZE) {
            return super.within(values, from, count, low, span);
        }
        long bits = 0;
        for (int bit = 0; bit < Long.SIZE; bit += LONGS.length()) {
            bits |= LongVector.fromArray(LONGS, values, from + bit)
                            .sub(low)
                            .compare(ULE, span)
                            .toLong()
                    << bit;
        }
        return bits;
    }

    @Override
    public long breaks(long[] values, int from, int count, long step) {
        if (count < Long.SIZE) {
            return super.breaks(values, from, count, step);
        }
        long bits = 0;
        for (int bit = 0; bit < Long.SIZE; bit += LONGS.length()) {
            LongVector before = LongVector.fromArray(LONGS, values, from + bit - 1);
            bits |= LongVector.fromArray(LONGS, values, from + bit)
                            .compare(NE, before.add(step))
                            .toLong()
                    << bit;
        }
        return bits;
    }

    @Override
    public long less(long[] lefts, long[] rights, int from, int count) {
        if (count < Long.SIZE) {
            return super.less(lefts, rights, from, count);
        }
        long bits = 0;
        for (int bit = 0; bit < Long.SIZE; bit += LONGS.length()) {
            bits |= LongVector.fromArray(LONGS, lefts, from + bit)
                            .lt(LongVector.fromArray(LONGS, rights, from + bit))
                            .toLong()
                    << bit;
        }
        return bits;
    }

    /** Apart, since the smallest vectors have no half. */
    private static final class Half {
        static final VectorSpecies<Integer> INTS =
                VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.vectorBitSize() / 2));
    }
}
