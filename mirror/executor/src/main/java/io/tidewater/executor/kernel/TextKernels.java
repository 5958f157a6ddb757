package io.tidewater.executor.kernel;

import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.value.Utf8Builder;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Functions of text that work on its bytes, and make no strings. */
final class TextKernels {
    /** Many rows can share one long text, so it is bytes that are counted between two notes to the {@link Work}. */
    private static final int BYTES_BETWEEN_STEPS = 1 << 16;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long TOP_BITS = ONES << 7;

    private TextKernels() {}

    /** The rows that pass a test which fails for no text. Null rows may be among them. */
    static int[] select(ByteValues texts, Utf8Spans.Reader test) {
        return Selections.whereTrue(measure(texts, test), texts.size());
    }

    static LongValues measure(ByteValues texts, Utf8Spans.Reader reader) {
        long[] out = Arena.zeroLongs(texts.size());
        long unnoted = 0;
        for (int row = 0; row < texts.size(); row++) {
            if (!texts.isNull(row)) {
                int start = texts.start(row);
                int end = texts.end(row);
                out[row] = reader.read(texts.data(), start, end);
                unnoted = noted(unnoted + end - start);
            }
        }
        return new LongValues(Representation.INTEGER, texts.size(), out, texts.nulls());
    }

    static ByteValues parts(ByteValues texts, Utf8Spans.Reader cutter) {
        long[] spans = measure(texts, cutter).values();
        int[] offsets = new int[texts.size() + 1];
        for (int row = 0; row < texts.size(); row++) {
            offsets[row + 1] = Math.addExact(offsets[row], Utf8Spans.end(spans[row]) - Utf8Spans.start(spans[row]));
        }
        byte[] data = allocate(offsets);
        for (int row = 0; row < texts.size(); row++) {
            System.arraycopy(
                    texts.data(), Utf8Spans.start(spans[row]), data, offsets[row], offsets[row + 1] - offsets[row]);
        }
        return new ByteValues(Representation.TEXT, texts.size(), data, offsets, texts.size(), null, texts.nulls());
    }

    static ByteValues rewrite(ByteValues texts, Utf8Spans.Writer writer) {
        int size = texts.size();
        int[] offsets = new int[size + 1];
        long[] nulls = Bits.allocate(size);
        var out = new Utf8Builder();
        long unnoted = 0;
        for (int row = 0; row < size; row++) {
            if (texts.isNull(row) || !writer.write(texts.data(), texts.start(row), texts.end(row), out)) {
                Bits.set(nulls, row);
            }
            offsets[row + 1] = out.length();
            unnoted = noted(unnoted + length(texts, row));
        }
        return new ByteValues(
                Representation.TEXT, size, out.data(), offsets, size, null, Bits.count(nulls) == 0 ? null : nulls);
    }

    /** Returns the bytes that the {@link Work} has still not heard of. */
    private static long noted(long bytes) {
        if (bytes <= BYTES_BETWEEN_STEPS) {
            return bytes;
        }
        Work.step(bytes);
        return 0;
    }

    static @Nullable Vector inCase(ByteValues texts, Collation collation, boolean upper) {
        if (!collation.casesAsciiPlainly()) {
            return null;
        }
        Vector ascii = asciiCase(texts, upper);
        return ascii != null
                ? ascii
                : rewrite(
                        texts,
                        Utf8Spans.casing(
                                upper, upper, Utf8Spans.byString(upper ? collation::upper : collation::lower)));
    }

    /** Null unless all the text is ASCII. */
    static @Nullable Vector asciiCase(ByteValues texts, boolean upper) {
        ByteValues copy = parts(texts, (_, from, to) -> Utf8Spans.span(from, to));
        byte[] data = copy.data();
        long fromFirst = ONES * (0x80 - (upper ? 'a' : 'A'));
        long pastLast = ONES * (0x7f - (upper ? 'z' : 'Z'));
        long seen = 0;
        for (int at = 0; at < copy.offsets()[copy.size()]; at += Long.BYTES) {
            long word = (long) WORDS.get(data, at);
            // The top bit of a letter's byte is set in only one of the sums. Shifted, it is the bit of its case.
            WORDS.set(data, at, word ^ ((((word + fromFirst) ^ (word + pastLast)) & TOP_BITS) >>> 2));
            seen |= word;
        }
        return (seen & TOP_BITS) != 0 ? null : copy;
    }

    /** @param nulls the rows whose result is null. In the others, a null operand counts as empty. */
    static Vector concatenate(Operands in, long @Nullable [] nulls) {
        int[] offsets = new int[in.size() + 1];
        for (int i = 0; i < in.count(); i++) {
            var texts = (ByteValues) in.get(i);
            int mask = Operands.mask(texts);
            for (int row = 0; row < in.size(); row++) {
                offsets[row + 1] = Math.addExact(offsets[row + 1], length(texts, row & mask));
            }
        }
        for (int row = 0; row < in.size(); row++) {
            offsets[row + 1] = Math.addExact(offsets[row + 1], offsets[row]);
        }
        byte[] data = allocate(offsets);
        int[] ends = offsets.clone();
        for (int i = 0; i < in.count(); i++) {
            var texts = (ByteValues) in.get(i);
            int mask = Operands.mask(texts);
            for (int row = 0; row < in.size(); row++) {
                int length = length(texts, row & mask);
                System.arraycopy(texts.data(), texts.start(row & mask), data, ends[row], length);
                ends[row] += length;
            }
        }
        return new ByteValues(Representation.TEXT, in.size(), data, offsets, in.size(), null, nulls);
    }

    private static int length(ByteValues texts, int row) {
        return texts.isNull(row) ? 0 : texts.end(row) - texts.start(row);
    }

    /** With room for a last whole word. */
    private static byte[] allocate(int[] offsets) {
        int length = offsets[offsets.length - 1];
        Work.charge(length);
        return new byte[Math.addExact(length, Long.BYTES)];
    }
}
