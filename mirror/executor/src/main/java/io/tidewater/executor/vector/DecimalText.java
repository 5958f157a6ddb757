package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Utf8Builder;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.table.vector.BytesVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads and writes a {@link Decimal128} as text, eight digits at a time. Writing uses the value up. */
public final class DecimalText {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ZEROS = 0x3030303030303030L;
    private static final int WORD = Long.BYTES;
    private static final long ONE_WORD = 100_000_000;
    private static final long TWO_WORDS = ONE_WORD * ONE_WORD;
    private static final int END = 7 * WORD;

    /** Digits end at its end, and leave a word free before them. */
    private final byte[] digits = new byte[END];

    /** False unless the text is digits, with perhaps a minus before them and a point between them. */
    public static boolean read(byte[] text, int from, int to, Decimal128 into) {
        if (from == to) {
            return false;
        }
        into.set(0, 0, 0, 0);
        into.negative = text[from] == '-';
        int first = into.negative ? from + 1 : from;
        int point = readDigits(text, first, to, into);
        if (point <= first || point == to) {
            return point > first;
        }
        into.shown = to - point - 1;
        if (text[point] != '.' || into.shown == 0 || into.shown > Decimal128.MAX_SHOWN) {
            return false;
        }
        // Without its zeros, a value of a numeric(65,30) mostly fits a long.
        int end = into.shown > WORD ? beforeZeros(text, to) : to;
        into.scale = end - point - 1;
        return readDigits(text, point + 1, end, into) == end;
    }

    /**
     * A whole column, if each value has under eight digits before its point, and only zeros beyond eight decimals. Otherwise null.
     * It is {@link #read} without its loops.
     */
    static @Nullable WideDecimals readShort(BytesVector column) {
        byte[] text = column.data();
        long[] digits = new long[column.size()];
        int[] scales = new int[digits.length];
        for (int row = 0; row < digits.length; row++) {
            if (column.isNull(row)) {
                continue;
            }
            int to = column.end(row);
            int sign = text[column.start(row)] == '-' ? -1 : 0;
            int first = column.start(row) - sign;
            long word = Utf8Spans.word(text, first) ^ ZEROS;
            int whole = Math.min(leadingDigits(word), to - first);
            int decimals = first + whole + 1;
            int shown = Math.max(to - decimals, 0);
            if (whole % WORD == 0 || shown > Byte.MAX_VALUE || (shown > 0 && text[decimals - 1] != '.')) {
                return null;
            }
            int scale = shown > WORD ? beforeZeros(text, to) - decimals : shown;
            long fraction = Utf8Spans.word(text, decimals) ^ ZEROS;
            if (leadingDigits(fraction) < scale) {
                return null;
            }
            long value = valueOf(word, whole) * Unscaled.powerOfTen(scale) + valueOf(fraction, scale);
            digits[row] = (value ^ sign) - sign;
            scales[row] = WideDecimals.scales(scale, shown);
        }
        return new WideDecimals(digits.length, null, digits, scales, null, column.nulls());
    }

    private static int leadingDigits(long word) {
        return Long.numberOfTrailingZeros(((word + 0x7676767676767676L) | word) & 0x8080808080808080L) / Byte.SIZE;
    }

    private static int beforeZeros(byte[] text, int to) {
        int end = to;
        for (int zeros = WORD; zeros == WORD && end >= WORD; end -= zeros) {
            zeros = Long.numberOfLeadingZeros((long) WORDS.get(text, end - WORD) ^ ZEROS) / Byte.SIZE;
        }
        while (text[end - 1] == '0') {
            end--;
        }
        return end;
    }

    /** Returns where they end, or -1 if they are too many. */
    private static int readDigits(byte[] text, int from, int to, Decimal128 into) {
        for (int at = from; ; at += WORD) {
            long word = Utf8Spans.word(text, at) ^ ZEROS;
            int count = Math.min(leadingDigits(word), to - at);
            long value = valueOf(word, count);
            if ((into.high | (into.low >>> Integer.SIZE)) == 0) {
                into.low = into.low * Unscaled.powerOfTen(count) + value;
            } else if (!into.multiplyDigits(Unscaled.powerOfTen(count)) || !into.addToDigits(0, value)) {
                return -1;
            }
            if (count < WORD) {
                return at + count;
            }
        }
    }

    /** Of a digit in each of the first bytes. Neighbours are joined three times. */
    private static long valueOf(long bytes, int count) {
        // In two halves, since one shift cannot clear a word.
        int half = (WORD - count) * Byte.SIZE / 2;
        long word = bytes << half << half;
        long pairs = (word * 10 + (word >>> 8)) & 0x00ff00ff00ff00ffL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
        return (fours * 10_000 + (fours >>> 32)) & 0xffffffffL;
    }

    /** The reverse, as characters. The products and shifts divide each part by 100, and then by 10. */
    private static long wordOf(long value) {
        long fours = (value / 10_000) | ((value % 10_000) << 32);
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
        long pairs = hundreds | ((fours - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
        return tens | ((pairs - 10 * tens) << 8) | ZEROS;
    }

    /** As {@link Numerics#print}. */
    public void print(Decimal128 value, Utf8Builder out) {
        if (value.signum() < 0) {
            out.append('-');
        }
        int first = spell(value);
        int point = END - value.scale;
        if (first < point) {
            out.append(digits, first, point);
        } else {
            out.append('0');
        }
        if (value.shown > 0) {
            out.append('.');
            out.repeat((byte) '0', Math.max(first - point, 0));
            out.append(digits, Math.max(first, point), END);
            out.repeat((byte) '0', value.shown - value.scale);
        }
    }

    /** As {@link Numerics#key}. */
    public void printKey(Decimal128 value, Utf8Builder out) {
        int sign = value.signum();
        if (sign == 0) {
            out.append('c');
            return;
        }
        int first = spell(value);
        int end = beforeZeros(digits, END);
        WORDS.set(digits, first - WORD, wordOf((long) Numerics.KEY_EXPONENT_BIAS + END - first - value.scale));
        int start = first - Numerics.KEY_EXPONENT_DIGITS - 1;
        digits[start] = (byte) ('c' + sign);
        for (int at = start + 1; sign < 0 && at < end; at++) {
            digits[at] = (byte) ('9' - digits[at] + '0');
        }
        out.append(digits, start, end);
        if (sign < 0) {
            out.append('~');
        }
    }

    /** Returns where the digits begin. */
    private int spell(Decimal128 value) {
        int first = END - value.digitCount();
        for (int at = END; at > first; at -= 2 * WORD) {
            long part = at - first > 2 * WORD ? value.divideDigits(TWO_WORDS) : value.low;
            WORDS.set(digits, at - WORD, wordOf(part % ONE_WORD));
            if (at - first > WORD) {
                WORDS.set(digits, at - 2 * WORD, wordOf(part / ONE_WORD));
            }
        }
        return first;
    }
}
