package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A cast that cannot fail.
 *
 * @param size the characters to pad to, or the digits after the point; negative to leave them as they are
 * @param zone that of a timestamp's wall clock
 */
public record Conversion(Kind kind, int size, ZoneId zone) {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");
    private static final long BEYOND_ANY_CHANGE_OF_CLOCKS = TimeUnit.DAYS.toMicros(2);

    /** Stored by name. */
    public enum Kind {
        /** The text stays as it is. */
        SAME,
        /** Its trailing spaces go, and it is padded anew. */
        PADDED,
        /** An integer or a numeric becomes a numeric that has room for it, or text. */
        NUMBER,
        /** A date becomes a timestamp, and one beyond their range becomes infinity. */
        MIDNIGHT,
        /** A timestamp gains a time zone. One that leaves the range by that becomes infinity. */
        INSTANT,
        /** The reverse. */
        WALL_CLOCK
    }

    public Value apply(Value value, ColumnType from, ColumnType to) {
        return switch (kind) {
            case SAME -> value;
            case PADDED -> {
                String text = CharMatcher.is(' ').trimTrailingFrom(text(value));
                yield bytes(text + " ".repeat(Math.max(0, size - text.codePointCount(0, text.length()))));
            }
            case NUMBER -> number(value, from, to);
            case MIDNIGHT -> {
                long micros = LongMath.saturatedMultiply(((Value.OfLong) value).number(), TimeUnit.DAYS.toMicros(1));
                yield new Value.OfLong(Math.max(micros, -Long.MAX_VALUE));
            }
            case INSTANT, WALL_CLOCK ->
                value instanceof Value.OfLong(long micros) ? new Value.OfLong(shifted(micros)) : shiftedText(value);
        };
    }

    /**
     * Converts a bound of values. Where the clocks change, a shift does not keep their order.
     *
     * @param side -1 for the lower bound, 1 for the upper
     */
    Value bound(Value value, int side, ColumnType from, ColumnType to) {
        Value converted = apply(value, from, to);
        if (zone.getRules().isFixedOffset()) {
            return converted;
        }
        long micros = LongMath.saturatedAdd(((Value.OfLong) converted).number(), side * BEYOND_ANY_CHANGE_OF_CLOCKS);
        return new Value.OfLong(Math.max(micros, -Long.MAX_VALUE));
    }

    private long shifted(long micros) {
        try {
            return kind == Kind.INSTANT ? DateTimes.toInstant(micros, zone) : DateTimes.toLocal(micros, zone);
        } catch (PgException _) {
            return Long.signum(micros) * DateTimes.TIMESTAMP_INFINITY;
        }
    }

    /** A timestamp beyond the range stays as it is, so that a query which reads it still fails. */
    private Value shiftedText(Value value) {
        DataType local = DataType.of(PgType.TIMESTAMP);
        DataType instant = DataType.of(PgType.TIMESTAMPTZ);
        var time = new Datum();
        try {
            Codecs.parse(text(value), kind == Kind.INSTANT ? local : instant, ZoneOffset.UTC, time);
        } catch (PgException _) {
            return value;
        }
        time.setLong(shifted(time.asLong()));
        return bytes(Codecs.format(kind == Kind.INSTANT ? instant : local, time, ZoneOffset.UTC));
    }

    private Value number(Value value, ColumnType from, ColumnType to) {
        boolean printed = from.kind() == ColumnType.Kind.OTHER;
        if (printed && NOT_FINITE.contains(text(value))) {
            return value;
        }
        BigDecimal number = switch (value) {
            case Value.OfLong(long unscaled) -> BigDecimal.valueOf(unscaled, from.scale());
            case Value.OfBytes(byte[] bytes) ->
                printed ? new BigDecimal(text(value)) : new BigDecimal(new BigInteger(bytes), from.scale());
        };
        BigDecimal scaled = number.setScale(Math.max(size, number.scale()));
        if (to.kind() != ColumnType.Kind.NUMERIC) {
            return bytes(scaled.toPlainString());
        }
        return to.isLong()
                ? new Value.OfLong(scaled.unscaledValue().longValueExact())
                : Values.wide(scaled.unscaledValue());
    }

    private static String text(Value value) {
        return new String(((Value.OfBytes) value).bytes(), UTF_8);
    }

    private static Value bytes(String text) {
        return new Value.OfBytes(text.getBytes(UTF_8));
    }
}
