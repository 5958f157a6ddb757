package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.time.ZoneId;

/**
 * Converts between PostgreSQL's text or binary form of a value and the form that {@link DataType} describes. Input
 * that is malformed or does not fit gets a {@link PgException} with PostgreSQL's SQLSTATE.
 */
public final class Codecs {
    private static final int COPIES = 4;
    private static final int SHORT_BYTES = 1024;

    private Codecs() {}

    /** Whether PostgreSQL would store a value of one type in a column of the other without a cast. */
    public static boolean isAssignable(PgType from, PgType to) {
        return Casts.isAssignable(from, to);
    }

    /** Reads a quoted literal as the given type. */
    public static void parse(String text, DataType type, ZoneId zone, Datum into) {
        cast(text, PgType.UNKNOWN, type, zone, into);
    }

    /** Reads text as type {@code from} and assigns it to type {@code to}, as when 1.5 goes into an integer column. */
    public static void cast(String text, PgType from, DataType to, ZoneId zone, Datum into) {
        byte[] bytes = text.getBytes(UTF_8);
        decode(from, false, bytes, 0, bytes.length, to, zone, into);
    }

    /** Reads a value that was sent as type {@code from} and assigns it to type {@code to}. */
    public static void decode(
            PgType from, boolean binary, byte[] bytes, int offset, int length, DataType to, ZoneId zone, Datum into) {
        boolean direct = from == to.base()
                || from == PgType.UNKNOWN
                || ((from == PgType.VARCHAR || from == PgType.TEXT) && to.base().isString());
        DataType type = direct ? to : DataType.of(from);
        long held = Work.heldBytes();
        if (binary) {
            Input.binary(type, bytes, offset, offset + length, zone, into);
        } else {
            Input.text(type, bytes, offset, offset + length, zone, into);
        }
        if (!direct) {
            Casts.convert(from, to, zone, into);
        }
        Work.backTo(held);
        if (!to.isLong()) {
            // Whoever holds the input has counted a few copies of it, but an exponent is written out.
            Work.charge(COPIES * (into.length() - 2L * length - SHORT_BYTES));
        }
    }

    /** Appends the text or binary form of a value that is not null. */
    public static void encode(DataType type, boolean binary, Datum value, ZoneId zone, Buffer out) {
        Output.write(type, binary, value, zone, out);
    }

    /** What PostgreSQL prints for a value that is not null. */
    public static String format(DataType type, Datum value, ZoneId zone) {
        var text = new Buffer(40);
        encode(type, false, value, zone, text);
        return text.toString();
    }

    /** What PostgreSQL prints after reading the text as the given type. */
    public static String normalize(String text, DataType type, ZoneId zone) {
        var value = new Datum();
        parse(text, type, zone, value);
        return format(type, value, zone);
    }
}
