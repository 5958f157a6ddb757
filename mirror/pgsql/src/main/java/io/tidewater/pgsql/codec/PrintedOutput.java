package io.tidewater.pgsql.codec;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.Layout;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;

/** The binary forms of the types that are held as text, as far as drivers ask for them unbidden. */
final class PrintedOutput {
    private static final Splitter COORDINATES =
            Splitter.on(CharMatcher.anyOf("()[]{}<>,")).omitEmptyStrings();

    private PrintedOutput() {}

    static void writeBinary(Field.Printed printed, String text, ZoneId zone, Buffer out) {
        TypeIdentity type = printed.type();
        if (!printed.array()) {
            scalar(printed, text, zone, out);
        } else {
            PgArray.writeBinary(
                    text, type.delimiter(), type.oid(), element -> scalar(printed, element, zone, out), out);
        }
    }

    private static void scalar(Field.Printed printed, String text, ZoneId zone, Buffer out) {
        TypeIdentity type = printed.type();
        Layout layout = printed.layout();
        if (layout != null) {
            LayoutOutput.writeBinary(layout, text, zone, out);
        } else if (type instanceof PrintedType own) {
            builtIn(own, text, zone, out);
        } else if (type instanceof UserType user && user.isEnum()) {
            out.putText(text);
        } else {
            switch (type.typeName()) {
                case "citext" -> out.putText(text);
                case "hstore" -> DocumentOutput.hstore(text, out);
                case "ltree" -> versioned(text, out);
                default -> throw refusal(type);
            }
        }
    }

    private static void versioned(String text, Buffer out) {
        out.put(1);
        out.putText(text);
    }

    private static void builtIn(PrintedType type, String text, ZoneId zone, Buffer out) {
        switch (type) {
            case XML -> out.putText(text);
            case JSONPATH -> versioned(text, out);
            case TSVECTOR -> DocumentOutput.tsvector(text, out);
            case MONEY -> {
                // Every locale prints all the digits.
                String sign = CharMatcher.anyOf("-(").matchesAnyOf(text) ? "-" : "";
                out.putLong(Long.parseLong(sign + CharMatcher.inRange('0', '9').retainFrom(text)));
            }
            case INET, CIDR -> Inet.parse(text).writeBinary(type == PrintedType.CIDR, out);
            case MACADDR, MACADDR8 -> out.put(HexFormat.ofDelimiter(":").parseHex(text));
            case POINT, BOX, LSEG, LINE, CIRCLE ->
                COORDINATES.split(text).forEach(number -> Output.writeBinary(PgType.FLOAT8, number, zone, out));
            case TIMETZ -> {
                int sign = CharMatcher.anyOf("+-").indexIn(text);
                Output.writeBinary(PgType.TIME, text.substring(0, sign), zone, out);
                out.putInt(-ZoneOffset.of(text.substring(sign)).getTotalSeconds());
            }
            case BIT, VARBIT -> {
                out.putInt(text.length());
                for (int at = 0; at < text.length(); at += Byte.SIZE) {
                    int count = Math.min(Byte.SIZE, text.length() - at);
                    out.put(Integer.parseInt(text, at, at + count, 2) << (Byte.SIZE - count));
                }
            }
            case INT4MULTIRANGE, INT8MULTIRANGE, NUMMULTIRANGE, DATEMULTIRANGE, TSMULTIRANGE, TSTZMULTIRANGE ->
                LayoutOutput.writeBinary(
                        new Layout.Multirange(bound(type.ranges().orElseThrow())), text, zone, out);
            default -> LayoutOutput.writeBinary(new Layout.Range(bound(type)), text, zone, out);
        }
    }

    private static Field bound(PrintedType range) {
        return Field.of("", range.bounds().orElseThrow(() -> refusal(range)));
    }

    private static PgException refusal(TypeIdentity type) {
        return PgException.unsupported("the binary form of type " + type.sqlName())
                .withHint("Ask for text, or cast the column to text.");
    }
}
