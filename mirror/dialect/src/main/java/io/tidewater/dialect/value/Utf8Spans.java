package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** String functions on UTF-8 where it lies, in {@code data[from..to)}. Positions count code points from 1. */
public final class Utf8Spans {
    /** Comparing so many bytes is not worth a note to the {@link Work}. */
    static final int SHORT = 32;

    private static final long ONES = 0x0101010101010101L;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Gives a number, a truth as 1 or 0, or a {@link #span}. */
    public interface Reader {
        long read(byte[] data, int from, int to);
    }

    /** Appends a text, or gives false for null. */
    public interface Writer {
        boolean write(byte[] data, int from, int to, Utf8Builder out);
    }

    private Utf8Spans() {}

    public static @Nullable String written(String text, Writer writer) {
        byte[] bytes = text.getBytes(UTF_8);
        var out = new Utf8Builder();
        return writer.write(bytes, 0, bytes.length, out) ? out.toString() : null;
    }

    /** For a function that needs a string. What it charges ends with it. */
    public static Writer byString(Function<String, ? extends @Nullable String> function) {
        return (data, from, to, out) -> {
            long held = Work.heldBytes();
            String result = function.apply(new String(data, from, to - from, UTF_8));
            Work.backTo(held);
            if (result != null) {
                out.append(result.getBytes(UTF_8));
            }
            return result != null;
        };
    }

    /** Where the first of two bytes stands, or {@code to}. It looks at eight at a time. */
    static int findEither(int one, int other, byte[] data, int from, int to) {
        for (int at = from; at < to; at += Long.BYTES) {
            long word = word(data, at);
            long first = word ^ (ONES * one);
            long second = word ^ (ONES * other);
            long zeros = (((first - ONES) & ~first) | ((second - ONES) & ~second)) & (ONES << 7);
            if (zeros != 0) {
                return Math.min(at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE, to);
            }
        }
        return to;
    }

    /** Eight bytes, the first of them lowest. Those beyond the array are zeros. */
    public static long word(byte[] data, int at) {
        if (at <= data.length - Long.BYTES) {
            return (long) WORDS.get(data, at);
        }
        long word = 0;
        for (int i = data.length - 1; i >= at; i--) {
            word = word << Byte.SIZE | (data[i] & 0xff);
        }
        return word;
    }

    /** A range of bytes as one long. */
    public static long span(int start, int end) {
        return (long) start << Integer.SIZE | end;
    }

    public static int start(long span) {
        return (int) (span >>> Integer.SIZE);
    }

    public static int end(long span) {
        return (int) span;
    }

    public static String part(String text, Reader cutter) {
        byte[] bytes = text.getBytes(UTF_8);
        long span = cutter.read(bytes, 0, bytes.length);
        return new String(bytes, start(span), end(span) - start(span), UTF_8);
    }

    public static long length(byte[] data, int from, int to) {
        int length = to - from;
        for (int at = from; at < to; at += Long.BYTES) {
            long word = word(data, at);
            long continuing = word & ~(word << 1) & (ONES << 7);
            length -= Long.bitCount(continuing << (Byte.SIZE * Math.max(0, at + Long.BYTES - to)));
        }
        return length;
    }

    public static boolean isAscii(byte[] data, int from, int to) {
        long seen = 0;
        int at = from;
        for (; at < to - Long.BYTES; at += Long.BYTES) {
            seen |= (long) WORDS.get(data, at);
        }
        long last = at == to ? 0 : word(data, at) << (Byte.SIZE * (at + Long.BYTES - to));
        return ((seen | last) & (ONES << 7)) == 0;
    }

    public static Reader startsWith(byte[] prefix) {
        return (data, from, to) -> to - from >= prefix.length && standsAt(prefix, data, from) ? 1 : 0;
    }

    /** The position of a part, or 0. */
    public static Reader position(byte[] part) {
        return (data, from, to) -> {
            int found = find(part, data, from, to);
            return found < 0 ? 0 : 1 + length(data, from, found);
        };
    }

    /** The characters from position {@code first} to before {@code after}, as far as the text has them. */
    public static Reader slice(long first, long after) {
        long skipped = Math.max(first - 1, 0);
        return (data, from, to) -> {
            int start = skip(skipped, data, from, to);
            return span(start, skip(after - 1 - skipped, data, start, to));
        };
    }

    public static Reader substring(long first, long count) {
        if (count < 0) {
            throw Texts.negativeLength();
        }
        return slice(first, first + count);
    }

    /** A negative count says how many to leave out. */
    public static Reader left(long count) {
        return (data, from, to) -> span(from, skip(count < 0 ? length(data, from, to) + count : count, data, from, to));
    }

    /** PostgreSQL's negation of the least integer overflows, so that leaves nothing out. */
    public static Reader right(int count) {
        return (data, from, to) -> span(skip(count < 0 ? -count : length(data, from, to) - count, data, from, to), to);
    }

    public static long withoutLeadingSpaces(byte[] data, int from, int to) {
        int start = from;
        while (start < to && data[start] == ' ') {
            start++;
        }
        return span(start, to);
    }

    public static long withoutTrailingSpaces(byte[] data, int from, int to) {
        int end = to;
        while (end > from && data[end - 1] == ' ') {
            end--;
        }
        return span(from, end);
    }

    /** A negative position counts from the last part. */
    public static Reader splitPart(byte[] separator, long position) {
        if (position == 0) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
        } else if (separator.length == 0) {
            return (_, from, to) -> span(from, Math.abs(position) == 1 ? to : from);
        }
        return (data, from, to) -> {
            long before = position > 0 ? position - 1 : count(separator, data, from, to) + 1 + position;
            int start = before < 0 ? to : from;
            for (long skipped = 0; skipped < before && start < to; skipped++) {
                int found = find(separator, data, start, to);
                start = found < 0 ? to : found + separator.length;
            }
            int end = find(separator, data, start, to);
            return span(start, end < 0 ? to : end);
        };
    }

    public static Writer replacing(byte[] part, byte[] by) {
        return (data, from, to, out) -> {
            int copied = from;
            long added = 0;
            for (int found;
                    part.length > 0 && (found = find(part, data, copied, to)) >= 0;
                    copied = found + part.length) {
                added += by.length;
                Texts.checkLength(added);
                out.append(data, copied, found);
                out.append(by);
            }
            out.append(data, copied, to);
            return true;
        };
    }

    public static Writer padding(long length, byte[] fill, boolean onLeft) {
        long fillLength = length(fill, 0, fill.length);
        return (data, from, to, out) -> {
            long missing = fillLength == 0 ? 0 : length - length(data, from, to);
            Texts.checkLength(missing);
            int end = skip(length, data, from, to);
            out.append(data, from, onLeft ? from : end);
            if (fill.length == 1) {
                out.repeat(fill[0], (int) Math.max(missing, 0));
            } else {
                for (; missing > 0; missing -= fillLength) {
                    out.append(fill, 0, skip(missing, fill, 0, fill.length));
                }
            }
            out.append(data, from, onLeft ? end : from);
            return true;
        };
    }

    /**
     * Gives the first letter of each word one case, and the others one.
     *
     * @param otherwise for a text that is not all printable ASCII
     */
    public static Writer casing(boolean firstUpper, boolean othersUpper, Writer otherwise) {
        return (data, from, to, out) -> {
            for (int at = from; at < to; at++) {
                if (data[at] < ' ' || data[at] > '~') {
                    return otherwise.write(data, from, to, out);
                }
            }
            boolean upper = firstUpper;
            for (int at = from; at < to; at++) {
                char lower = Ascii.toLowerCase((char) data[at]);
                out.append(upper ? Ascii.toUpperCase(lower) : lower);
                upper = Character.isLetterOrDigit(lower) ? othersUpper : firstUpper;
            }
            return true;
        };
    }

    public static boolean reverse(byte[] data, int from, int to, Utf8Builder out) {
        for (int at = to - 1, end = to; at >= from; at--) {
            if (!continues(data[at])) {
                out.append(data, at, end);
                end = at;
            }
        }
        return true;
    }

    private static long count(byte[] part, byte[] data, int from, int to) {
        long count = 0;
        for (int at = find(part, data, from, to); at >= 0; at = find(part, data, at + part.length, to)) {
            count++;
        }
        return count;
    }

    /** Where a part first begins, or -1. */
    static int find(byte[] part, byte[] data, int from, int to) {
        if (part.length == 0) {
            return from;
        }
        // Few places have both its first and its last byte.
        long first = ONES * Byte.toUnsignedInt(part[0]);
        long last = ONES * Byte.toUnsignedInt(part[part.length - 1]);
        int limit = to - part.length + 1;
        for (int start = from; start < limit; start += Long.BYTES) {
            long differences = (word(data, start) ^ first) | (word(data, start + part.length - 1) ^ last);
            for (long zeros = (differences - ONES) & ~differences & (ONES << 7); zeros != 0; zeros &= zeros - 1) {
                int at = start + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
                if (at < limit && standsAt(part, data, at)) {
                    return at;
                }
            }
        }
        return -1;
    }

    /** A search can take the product of the two lengths, so it must be possible to stop it. */
    static boolean standsAt(byte[] part, byte[] data, int at) {
        int same = 0;
        while (same < part.length && data[at + same] == part[same]) {
            same++;
        }
        if (same > SHORT) {
            Work.step(same);
        }
        return same == part.length;
    }

    /** The place after so many characters, or the end. */
    static int skip(long characters, byte[] data, int from, int to) {
        if (characters >= to - from) {
            return to;
        }
        int at = from;
        for (long skipped = 0; skipped < characters && at < to; skipped++) {
            do {
                at++;
            } while (at < to && continues(data[at]));
        }
        return at;
    }

    private static boolean continues(byte next) {
        return (next & 0xc0) == 0x80;
    }
}
