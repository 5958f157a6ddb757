package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.time.ZoneId;
import java.util.UUID;

/** Reads a value of a known type from its text or binary form. */
final class Input {
    private Input() {}

    static void text(DataType type, byte[] bytes, int from, int to, ZoneId zone, Datum into) {
        PgType base = type.base();
        switch (base) {
            case BOOL -> into.setLong(Strings.parseBoolean(bytes, from, to));
            case INT2, INT4, INT8, OID -> into.setLong(Integers.parse(base, bytes, from, to));
            case FLOAT4, FLOAT8 -> into.setLong(Double.doubleToLongBits(Floats.parse(base, bytes, from, to)));
            case NUMERIC -> Numerics.parse(type, bytes, from, to, into);
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR, UNKNOWN, VOID -> Strings.readString(type, bytes, from, to, into);
            case BYTEA -> Strings.parseBytea(bytes, from, to, into);
            case UUID -> Strings.parseUuid(bytes, from, to, into);
            case JSON, JSONB -> JsonText.read(base, bytes, from, to, into);
            case DATE -> into.setLong(DateTimeParser.parse(base, bytes, from, to, zone));
            case TIME -> storeTime(type, DateTimeParser.parse(base, bytes, from, to, zone), into);
            case TIMESTAMP, TIMESTAMPTZ ->
                storeTimestamp(type, DateTimeParser.parse(base, bytes, from, to, zone), into);
            case INTERVAL -> storeText(Interval.parse(Strings.trimmed(bytes, from, to)), into);
            default -> {
                Strings.checkUtf8(bytes, from, to);
                PgArray array = PgArray.parse(new String(bytes, from, to - from, UTF_8));
                storeText(array.normalized(new DataType(base.element(), type.typmod()), zone), into);
            }
        }
    }

    static void binary(DataType type, byte[] bytes, int from, int to, ZoneId zone, Datum into) {
        PgType base = type.base();
        if (base.size() > 1 && base != PgType.NAME && to - from != base.size()) {
            throw Strings.invalidBinary(base);
        }
        switch (base) {
            case BOOL -> {
                if (to - from != 1) {
                    throw Strings.invalidBinary(base);
                }
                into.setLong(bytes[from] == 0 ? 0 : 1);
            }
            case INT2 -> into.setLong(Buffer.shortAt(bytes, from));
            case INT4 -> into.setLong(Buffer.intAt(bytes, from));
            case OID -> into.setLong(Integer.toUnsignedLong(Buffer.intAt(bytes, from)));
            case INT8 -> into.setLong(Buffer.longAt(bytes, from));
            case FLOAT4 -> into.setLong(Double.doubleToLongBits(Float.intBitsToFloat(Buffer.intAt(bytes, from))));
            case FLOAT8 -> into.setLong(Double.doubleToLongBits(Double.longBitsToDouble(Buffer.longAt(bytes, from))));
            case NUMERIC -> Numerics.readBinary(type, bytes, from, to, into);
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR, UNKNOWN, VOID, JSON -> text(type, bytes, from, to, zone, into);
            case BYTEA, UUID -> into.setBytes(bytes, from, to - from);
            case JSONB -> {
                if (from == to || bytes[from] != 1) {
                    throw Strings.invalidBinary(base);
                }
                text(type, bytes, from + 1, to, zone, into);
            }
            case DATE -> into.setLong(DateTimes.dateFromBinary(Buffer.intAt(bytes, from)));
            case TIME -> storeTime(type, Buffer.longAt(bytes, from), into);
            case TIMESTAMP, TIMESTAMPTZ ->
                storeTimestamp(type, DateTimes.timestampFromBinary(Buffer.longAt(bytes, from)), into);
            case INTERVAL -> storeText(Interval.readBinary(bytes, from), into);
            default -> {
                PgArray array = PgArray.readBinary(base, bytes, from, to, zone);
                storeText(
                        type.hasModifier()
                                ? array.normalized(new DataType(base.element(), type.typmod()), zone)
                                : array,
                        into);
            }
        }
    }

    static void storeTimestamp(DataType type, long micros, Datum into) {
        into.setLong(DateTimes.rounded(type, micros, DateTimes.EPOCH_2000_MICROS));
    }

    private static void storeTime(DataType type, long micros, Datum into) {
        if (micros < 0 || micros > DateTimes.MICROS_PER_DAY) {
            throw new PgException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
        }
        var text = new Buffer(16);
        DateTimes.formatTime(DateTimes.rounded(type, micros, 0), text);
        into.setBytes(text.array(), 0, text.size());
    }

    private static void storeText(Object value, Datum into) {
        into.setBytes(value.toString().getBytes(UTF_8));
    }
}
