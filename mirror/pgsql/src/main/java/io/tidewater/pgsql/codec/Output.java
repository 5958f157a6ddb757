package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;

/** Writes a value of a known type in its text or binary form. */
final class Output {
    /** A stored text becomes a string, and its longest part another two on the way to its new form. */
    static final int COPIES_TO_CONVERT = 5;

    private Output() {}

    static void write(DataType type, boolean binary, Datum value, ZoneId zone, Buffer out) {
        if (type.isLong()) {
            writeLong(type, binary, value.asLong(), zone, out);
        } else {
            writeBytes(type, binary, value.array(), value.offset(), value.offset() + value.length(), zone, out);
        }
    }

    /** Writes the binary form of a value that is given as text. */
    static void writeBinary(PgType type, String text, ZoneId zone, Buffer out) {
        if (type == PgType.INTERVAL || type == PgType.CHAR) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            binaryBytes(type, bytes, 0, bytes.length, zone, out);
            return;
        }
        var value = new Datum();
        Codecs.parse(text, DataType.of(type), zone, value);
        write(DataType.of(type), true, value, zone, out);
    }

    /** It may be printed in any style, and only the standard's leaves signs out. */
    private static void binaryInterval(String text, Buffer out) {
        Interval interval = switch (text) {
            case "infinity" -> new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
            case "-infinity" -> new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);
            default -> Interval.parse(InputStyle.signsSpelledOut(text));
        };
        interval.writeBinary(out);
    }

    static void writeLong(DataType type, boolean binary, long value, ZoneId zone, Buffer out) {
        if (type.base() == PgType.NUMERIC) {
            writeDecimal(binary, value, type.hasModifier() ? type.scale() : 0, out);
        } else if (binary) {
            binaryLong(type.base(), value, out);
        } else {
            textLong(type.base(), value, zone, out);
        }
    }

    private static void textLong(PgType type, long value, ZoneId zone, Buffer out) {
        switch (type) {
            case BOOL -> out.put(value == 0 ? 'f' : 't');
            case INT2, INT4, INT8, OID -> out.putDigits(value, 1);
            case FLOAT4, FLOAT8 -> out.putAscii(Floats.format(type, Double.longBitsToDouble(value)));
            case DATE -> DateTimes.formatDate(value, out);
            case TIME -> DateTimes.formatTime(value, out);
            case TIMESTAMP -> DateTimes.formatTimestamp(value, null, out);
            case TIMESTAMPTZ -> DateTimes.formatTimestamp(value, zone, out);
            default -> throw new IllegalArgumentException(type + " is not held as a long");
        }
    }

    private static void binaryLong(PgType type, long value, Buffer out) {
        switch (type) {
            case BOOL -> out.put(value == 0 ? 0 : 1);
            case INT2 -> out.putShort((int) value);
            case INT4, OID -> out.putInt((int) value);
            case INT8, FLOAT8, TIME -> out.putLong(value);
            case FLOAT4 -> out.putInt(Float.floatToIntBits((float) Double.longBitsToDouble(value)));
            case DATE -> out.putInt(DateTimes.dateToBinary(value));
            case TIMESTAMP, TIMESTAMPTZ -> out.putLong(DateTimes.timestampToBinary(value));
            default -> throw new IllegalArgumentException(type + " is not held as a long");
        }
    }

    static void writeBytes(DataType type, boolean binary, byte[] bytes, int from, int to, ZoneId zone, Buffer out) {
        PgType base = type.base();
        if (type.isLong()) {
            throw new IllegalArgumentException(type + " is not held as bytes");
        } else if (type.isFixedNumeric()) {
            writeDecimal(binary, Numerics.ofWide(bytes, from, type.scale()), out);
        } else if (binary) {
            binaryBytes(base, bytes, from, to, zone, out);
        } else if (base == PgType.BYTEA) {
            Strings.formatBytea(bytes, from, to, out);
        } else if (base == PgType.UUID) {
            Strings.formatUuid(bytes, from, out);
        } else if (base == PgType.TIMESTAMPTZ_ARRAY) {
            // Stored text carries the offsets of whoever wrote it.
            out.needBeside(2L * COPIES_TO_CONVERT * (to - from));
            PgArray array = PgArray.parse(Strings.trimmed(bytes, from, to));
            out.putText(array.normalized(DataType.of(base.element()), zone).toString());
        } else {
            out.put(bytes, from, to - from);
        }
    }

    private static void binaryBytes(PgType type, byte[] bytes, int from, int to, ZoneId zone, Buffer out) {
        int start = out.size();
        if (type.isArray()) {
            out.needBeside((long) COPIES_TO_CONVERT * (to - from));
            PgArray.writeBinary(
                    Strings.trimmed(bytes, from, to),
                    ',',
                    type.element().oid(),
                    element -> writeBinary(type.element(), element, zone, out),
                    out);
        } else if (type == PgType.TIME) {
            out.putLong(DateTimeParser.parse(type, bytes, from, to, zone));
        } else if (type == PgType.INTERVAL) {
            binaryInterval(Strings.trimmed(bytes, from, to), out);
        } else if (type == PgType.CHAR) {
            // Its text is empty for 0, and an octal escape for a byte over 127.
            out.put(
                    from == to
                            ? 0
                            : to - from == 4 && bytes[from] == '\\'
                                    ? Integer.parseInt(Strings.trimmed(bytes, from + 1, to), 8)
                                    : bytes[from]);
        } else {
            if (type == PgType.JSONB) {
                out.put(1); // The version of the format.
            }
            out.put(bytes, from, to - from);
            if (type == PgType.NUMERIC) {
                Numerics.textToBinary(out, start);
            }
        }
    }

    static void writeDecimal(boolean binary, long unscaled, int scale, Buffer out) {
        if (scale < 0) {
            writeDecimal(binary, BigDecimal.valueOf(unscaled, scale), out);
            return;
        }
        int start = out.size();
        Numerics.format(unscaled, scale, out);
        if (binary) {
            Numerics.textToBinary(out, start);
        }
    }

    static void writeDecimal(boolean binary, BigDecimal value, Buffer out) {
        int start = out.size();
        out.putAscii(value.setScale(Math.max(value.scale(), 0)).toPlainString());
        if (binary) {
            Numerics.textToBinary(out, start);
        }
    }
}
