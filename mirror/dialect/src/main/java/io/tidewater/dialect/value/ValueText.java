package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.codec.Floats;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.PgArray;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and prints values of the types that are neither arrays nor records, as PostgreSQL does. */
public final class ValueText {
    private static final int NAME_BYTES = 63;

    private ValueText() {}

    public static Object parse(String text, SqlType type, ZoneId zone) {
        if (type.is(Kind.TEXT)) {
            return text;
        } else if (type.is(Kind.ENUM)) {
            return label(text, labels(type), type.toString());
        }
        if (type.is(Kind.CHAR)) {
            return character(text);
        } else if (type.is(Kind.NAME)) {
            return name(text);
        }
        DataType wire = wireType(type);
        var datum = new Datum();
        try {
            Codecs.parse(text, wire, zone, datum);
        } catch (PgException e) {
            throw InputForms.rejection(e, text, type);
        }
        InputForms.confirm(text, type);
        return switch (type.kind()) {
            case BOOL -> datum.asLong() != 0;
            case FLOAT4, FLOAT8 -> Double.longBitsToDouble(datum.asLong());
            case NUMERIC -> Numerics.parse(datum.asString());
            case DATE -> Timestamps.ofDay(datum.asLong());
            case TIME -> Interval.parse(datum.asString()).micros();
            case INTERVAL -> Interval.parse(datum.asString());
            default -> wire.isLong() ? datum.asLong() : Codecs.format(wire, datum, zone);
        };
    }

    /** A name is cut after its last whole character that fits. */
    private static String name(String text) {
        var rest = CharBuffer.wrap(text);
        StandardCharsets.UTF_8.newEncoder().encode(rest, ByteBuffer.allocate(NAME_BYTES), true);
        return text.substring(0, rest.position());
    }

    /** A "char" is one byte. */
    private static String character(String text) {
        if (text.matches("(?s)\\P{ASCII}.*|\\\\[0-7]{3}")) {
            throw PgException.unsupported("a \"char\" that is not ASCII");
        }
        return text.substring(0, Math.min(1, text.length()));
    }

    public static String print(Object value, SqlType type, ZoneId zone) {
        return switch (value) {
            case Boolean truth -> truth ? "t" : "f";
            case Number number when type.is(Kind.NUMERIC) -> Numerics.print(number);
            case Double number -> Floats.format(wireType(type).base(), number);
            case Long micros when type.is(Kind.TIME) -> new Interval(0, 0, micros).toString();
            case Long micros
            when type.kind().isDateTime() -> {
                var datum = new Datum();
                datum.setLong(type.is(Kind.DATE) ? Timestamps.day(micros) : micros);
                yield Codecs.format(wireType(type), datum, zone);
            }
            default -> value.toString();
        };
    }

    /** An enum's labels, in order. */
    public static List<String> labels(SqlType type) {
        if (type.labels().isEmpty()) {
            throw PgException.unsupported("using the enum " + type + ", whose labels the mirror does not know,")
                    .withHint("An upgraded capture node mirrors them when it starts.");
        }
        return type.labels();
    }

    public static String label(String text, List<String> labels, String type) {
        if (!labels.contains(text)) {
            throw new PgException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum " + type + ": \"" + text + "\"");
        }
        return text;
    }

    /** The content of a bytea. */
    public static byte[] bytes(String bytea) {
        return HexFormat.of().parseHex(bytea, 2, bytea.length());
    }

    public static String bytea(byte[] bytes) {
        return "\\x" + HexFormat.of().formatHex(bytes);
    }

    /** The elements of an array literal or, without braces, of a catalog vector. */
    public static List<@Nullable String> elements(String text, boolean vector) {
        return elements(text, vector, ',');
    }

    public static List<@Nullable String> elements(String text, boolean vector, char delimiter) {
        if (vector && !text.startsWith("{")) {
            Work.charge((long) Footprint.OBJECT * CharMatcher.is(' ').countIn(text));
            return new ArrayList<@Nullable String>(
                    Splitter.on(' ').omitEmptyStrings().splitToList(text));
        }
        PgArray array = PgArray.parse(text, delimiter);
        if (array.dimensions().size() > 1 || array.dimensions().stream().anyMatch(each -> each.lowerBound() != 1)) {
            throw PgException.unsupported("computing with an array that has several dimensions or does not start at 1");
        }
        return array.elements();
    }

    public static String record(List<@Nullable String> fields) {
        return fields.stream().map(ValueText::field).collect(Collectors.joining(",", "(", ")"));
    }

    private static String field(@Nullable String text) {
        if (text == null) {
            return "";
        }
        boolean plain =
                !text.isEmpty() && CharMatcher.anyOf("\"\\(), \t\n\r\f\013").matchesNoneOf(text);
        return plain ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
    }

    private static DataType wireType(SqlType type) {
        return DataType.of(PgType.byOid(type.oid()).orElseThrow());
    }
}
