package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** numeric. Values of up to 18 digits are read and written without allocation. */
final class Numerics {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,9})?");
    private static final int MAX_INTEGER_DIGITS = 131_072;
    private static final int MAX_SCALE = 16_383;
    private static final int NEGATIVE = 0x4000;
    private static final ImmutableMap<Integer, String> SPECIAL_BY_SIGN =
            ImmutableMap.of(0xc000, "NaN", 0xd000, "Infinity", 0xf000, "-Infinity");
    private static final long[] POWERS_OF_TEN = IntStream.rangeClosed(0, 18)
            .mapToLong(exponent -> LongMath.pow(10, exponent))
            .toArray();

    private Numerics() {}

    static void parse(DataType type, byte[] bytes, int from, int to, Datum into) {
        if (to - from <= 18 && parsePlain(type, bytes, from, to, into)) {
            return;
        }
        String text = Strings.trimmed(bytes, from, to);
        if (text.length() > MAX_INTEGER_DIGITS + MAX_SCALE + 16) {
            throw overflowsFormat();
        }
        if (DECIMAL.matcher(text).matches()) {
            store(type, new BigDecimal(text), into);
        } else {
            double special = Floats.special(text).orElseThrow(() -> Strings.invalid(PgType.NUMERIC, bytes, from, to));
            storeSpecial(type, Double.toString(special), into);
        }
    }

    private static boolean parsePlain(DataType type, byte[] bytes, int from, int to, Datum into) {
        boolean negative = from < to && bytes[from] == '-';
        long unscaled = 0;
        int point = -1;
        for (int at = negative ? from + 1 : from; at < to; at++) {
            if (Strings.isDigit(bytes[at])) {
                unscaled = unscaled * 10 + (bytes[at] - '0');
            } else if (bytes[at] == '.' && point < 0) {
                point = at;
            } else {
                return false;
            }
        }
        if (from == to || !Strings.isDigit(bytes[to - 1])) {
            return false;
        }
        store(type, negative ? -unscaled : unscaled, point < 0 ? 0 : to - 1 - point, into);
        return true;
    }

    static void readBinary(DataType type, byte[] bytes, int from, int to, Datum into) {
        int count = to - from < 8 ? -1 : Buffer.shortAt(bytes, from) & 0xffff;
        if (to - from != 8 + 2 * count || count < 0) {
            throw Strings.invalidBinary(PgType.NUMERIC);
        }
        int scale = 4 * (count - 1 - Buffer.shortAt(bytes, from + 2));
        int sign = Buffer.shortAt(bytes, from + 4) & 0xffff;
        int displayScale = Buffer.shortAt(bytes, from + 6) & 0xffff;
        if (displayScale > MAX_SCALE || (sign != 0 && sign != NEGATIVE && !SPECIAL_BY_SIGN.containsKey(sign))) {
            throw Strings.invalidBinary(PgType.NUMERIC);
        }
        if (sign > NEGATIVE) {
            storeSpecial(type, requireNonNull(SPECIAL_BY_SIGN.get(sign)), into);
        } else if (count <= 4 && type.isLong() && scale - displayScale < 4) {
            long unscaled = 0;
            for (int at = from + 8; at < to; at += 2) {
                unscaled = unscaled * 10_000 + group(bytes, at);
            }
            int hidden = Math.max(scale - displayScale, 0);
            store(type, (sign == 0 ? unscaled : -unscaled) / POWERS_OF_TEN[hidden], scale - hidden, into);
        } else {
            var digits = new Buffer(4 * count + 2);
            digits.putAscii(sign == 0 ? "0" : "-0");
            for (int at = from + 8; at < to; at += 2) {
                digits.putDigits(group(bytes, at), 4);
            }
            var value = new BigDecimal(new BigInteger(digits.toString()), scale);
            store(type, value.setScale(displayScale, RoundingMode.DOWN), into);
        }
    }

    private static int group(byte[] bytes, int at) {
        int group = Buffer.shortAt(bytes, at);
        if (group < 0 || group > 9999) {
            throw Strings.invalidBinary(PgType.NUMERIC);
        }
        return group;
    }

    static void store(DataType type, long unscaled, int scale, Datum into) {
        int shift = type.scale() - scale;
        if (type.isLong() && shift >= 0 && shift <= type.precision()) {
            long bound = POWERS_OF_TEN[type.precision() - shift];
            if (unscaled >= bound || unscaled <= -bound) {
                throw fieldOverflow(type);
            }
            into.setLong(unscaled * POWERS_OF_TEN[shift]);
        } else {
            store(type, BigDecimal.valueOf(unscaled, scale), into);
        }
    }

    static void store(DataType type, BigDecimal value, Datum into) {
        if (value.scale() > MAX_SCALE
                || (value.signum() != 0 && value.precision() - value.scale() > MAX_INTEGER_DIGITS)) {
            throw overflowsFormat();
        }
        BigDecimal rounded = type.hasModifier() ? value.setScale(type.scale(), RoundingMode.HALF_UP) : value;
        if (type.hasModifier() && rounded.precision() > type.precision()) {
            throw fieldOverflow(type);
        }
        if (type.isLong()) {
            into.setLong(rounded.unscaledValue().longValueExact());
        } else if (type.isFixedNumeric()) {
            byte[] minimal = rounded.unscaledValue().toByteArray();
            byte[] wide = into.scratch(16);
            Arrays.fill(wide, 0, 16, (byte) (rounded.signum() < 0 ? -1 : 0));
            System.arraycopy(minimal, 0, wide, 16 - minimal.length, minimal.length);
            into.setBytes(wide, 0, 16);
        } else {
            into.setBytes(rounded.toPlainString().getBytes(US_ASCII));
        }
    }

    static void storeSpecial(DataType type, String name, Datum into) {
        if (type.hasModifier() && !name.equals("NaN")) {
            throw fieldOverflow(type);
        }
        if (type.isFixedNumeric()) {
            throw PgException.unsupported("NaN in a column of type " + type);
        }
        into.setBytes(name.getBytes(US_ASCII));
    }

    static BigDecimal ofWide(byte[] bytes, int from, int scale) {
        return new BigDecimal(new BigInteger(bytes, from, 16), scale);
    }

    static void format(long unscaled, int scale, Buffer out) {
        out.putDigits(unscaled, scale + 1);
        if (scale > 0) {
            int point = out.extend(1) - scale;
            System.arraycopy(out.array(), point, out.array(), point + 1, scale);
            out.array()[point] = '.';
        }
    }

    /** Rewrites the plain decimal text from {@code start} to the buffer's end in binary: groups of four digits. */
    static void textToBinary(Buffer out, int start) {
        int end = out.size();
        byte[] text = out.array();
        if (!Strings.isDigit(text[end - 1])) {
            int sign = text[start] == 'N' ? 0xc000 : text[start] == '-' ? 0xf000 : 0xd000;
            out.truncate(start);
            out.putLong(((long) sign << 16) | (sign == 0xc000 ? 0 : 32)); // PostgreSQL gives the infinities this scale.
            return;
        }
        boolean negative = text[start] == '-';
        int first = negative ? start + 1 : start;
        int point = first;
        while (point < end && text[point] != '.') {
            point++;
        }
        int scale = Math.max(end - point - 1, 0);
        int weight = Math.ceilDiv(point - first, 4) - 1;
        int last = -Math.ceilDiv(scale, 4);
        while (weight >= last && groupOfText(text, first, point, end, weight) == 0) {
            weight--;
        }
        while (last <= weight && groupOfText(text, first, point, end, last) == 0) {
            last++;
        }
        out.putShort(weight - last + 1);
        out.putShort(weight < last ? 0 : weight);
        out.putShort(negative ? NEGATIVE : 0);
        out.putShort(scale);
        for (int group = weight; group >= last; group--) {
            out.putShort(groupOfText(text, first, point, end, group));
        }
        System.arraycopy(out.array(), end, out.array(), start, out.size() - end);
        out.truncate(start + out.size() - end);
    }

    /** The four digits that count multiples of 10000 to the power of {@code weight}. */
    private static int groupOfText(byte[] text, int first, int point, int end, int weight) {
        int from = point - 4 * (weight + 1) + (weight < 0 ? 1 : 0);
        int group = 0;
        for (int at = from; at < from + 4; at++) {
            group = group * 10 + (at >= first && at < end ? text[at] - '0' : 0);
        }
        return group;
    }

    private static PgException fieldOverflow(DataType type) {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                .withDetail("A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                        .formatted(type.precision(), type.scale(), type.precision() - type.scale()));
    }

    private static PgException overflowsFormat() {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }
}
