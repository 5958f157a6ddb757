package io.tidewater.dialect.duckdb;

import com.google.common.base.Ascii;
import io.tidewater.dialect.JavaFunction.Carrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.JsonValue;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.codec.Interval;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;

/** How values cross between the engine and Java: as the arguments and results of functions, and as parameters. */
public final class Carriers {
    private static final Operation UNLOAD =
            Operation.of("unload", (call, argument) -> unload(argument.apply(0), call.type()));

    private Carriers() {}

    /** The value of this type that a carrier stands for. */
    public static Expr unloaded(Expr carrier, SqlType type) {
        // An interval is written in another form than the engine gives.
        return Call.of(type.is(Kind.INTERVAL) ? UNLOAD : UNLOAD.computedBy(a -> read(a.value(0), type)), type, carrier);
    }

    public static Carrier of(SqlType type) {
        Kind kind = type.kind();
        if (kind.isInteger() || kind.isObjectId() || kind == Kind.TIME) {
            return Carrier.BIGINT;
        }

        if (kind.isDateTime()) {
            return Carrier.TIMESTAMP;
        }
        return kind.isFloat() ? Carrier.DOUBLE : kind == Kind.BOOL ? Carrier.BOOLEAN : Carrier.VARCHAR;
    }

    /** Of arrays, only those that the engine holds as lists of text can cross. */
    public static boolean canCarry(SqlType type) {
        return type.is(Kind.ARRAY)
                ? type.engineName().equals("VARCHAR[]") && !type.element().is(Kind.NUMERIC)
                : !type.is(Kind.RECORD);
    }

    /** SQL that turns an engine value into its carrier. */
    static String load(String sql, SqlType type) {
        return switch (type.kind()) {
            case BYTEA -> "hex(" + sql + ")";
            case ARRAY -> cast("to_json(" + sql + ")", "VARCHAR");
            default -> type.engineName().equals(of(type).name()) ? sql : cast(sql, of(type).name());
        };
    }

    /** SQL that turns a carrier into the engine's value. */
    static String unload(String sql, SqlType type) {
        return switch (type.kind()) {
            case BYTEA -> "unhex(" + sql + ")";
            case ARRAY -> "from_json(" + sql + ", '[\"VARCHAR\"]')";
            default -> type.engineName().equals(of(type).name()) ? sql : cast(sql, type.engineName());
        };
    }

    static String cast(String sql, String type) {
        return "CAST(" + sql + " AS " + type + ")";
    }

    /** The Java value that a carrier stands for. */
    public static Object read(Object carried, SqlType type) {
        return switch (type.kind()) {
            case NUMERIC -> Numerics.parse((String) carried);
            case INTERVAL -> interval((String) carried);
            case BYTEA -> "\\x" + Ascii.toLowerCase((String) carried);
            case ARRAY ->
                JsonValue.parse((String) carried).elements().stream()
                        .map(JsonValue::text)
                        .toList();
            default -> carried;
        };
    }

    /** Reads the engine's {@code 1 year 2 months 3 days -04:05:06.5}, many times as fast as the parser of all forms. */
    private static Interval interval(String text) {
        int months = 0;
        int days = 0;
        int at = 0;
        for (int space; (space = text.indexOf(' ', at)) >= 0; ) {
            int count = Integer.parseInt(text, at, space, 10);
            switch (text.charAt(space + 1)) {
                case 'y' -> months += 12 * count;
                case 'm' -> months += count;
                default -> days = count;
            }
            at = text.indexOf(' ', space + 1) + 1;
            if (at == 0) {
                return new Interval(months, days, 0);
            }
        }
        int colon = text.indexOf(':', at);
        long minutes =
                Math.abs(Long.parseLong(text, at, colon, 10)) * 60 + Integer.parseInt(text, colon + 1, colon + 3, 10);
        long micros = minutes * Timestamps.MINUTE
                + new BigDecimal(text.substring(colon + 4)).movePointRight(6).longValue();
        return new Interval(months, days, text.charAt(at) == '-' ? -micros : micros);
    }

    /** The carrier of a Java value. */
    public static Object write(Object value, SqlType type) {
        return switch (value) {
            // The engine reads a number before its sign, so the least one must come in parts.
            case Interval(int months, int days, long micros) ->
                months + " months " + days + " days "
                        + (micros == Long.MIN_VALUE ? "-1 microseconds " + (micros + 1) : micros) + " microseconds";
            case Number number when type.is(Kind.NUMERIC) -> Numerics.print(number);
            case String text when type.is(Kind.BYTEA) -> text.substring(2);
            case List<?> texts ->
                texts.stream()
                        .map(text -> text == null ? "null" : JsonValue.quote((String) text))
                        .collect(Collectors.joining(",", "[", "]"));
            default -> value;
        };
    }

    /** SQL for a timestamp of so many microseconds. The engine's own function refuses the infinities. */
    public static String timestamp(String micros) {
        return "CASE %1$s WHEN %2$d THEN 'infinity'::TIMESTAMP WHEN -%2$d THEN '-infinity'::TIMESTAMP ELSE make_timestamp(%1$s) END"
                .formatted(micros, Long.MAX_VALUE);
    }
}
