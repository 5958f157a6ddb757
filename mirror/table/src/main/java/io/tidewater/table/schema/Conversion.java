package io.tidewater.table.schema;

import com.google.common.base.CharMatcher;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the value of one type that equals a value of another. It never rounds, cuts or guesses, so some values have none.
 * A type without a codec counts as text.
 *
 * @param zone relates wall clocks to instants. Without it, neither has an equal among the others.
 */
public record Conversion(DataType from, DataType to, Optional<ZoneId> zone) {
    /** Finds no equal for any value. */
    public static final Conversion NONE =
            new Conversion(DataType.of(PgType.UNKNOWN), DataType.of(PgType.UNKNOWN), Optional.empty());

    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

    /** No setting changes what these spellings mean. */
    private static final Pattern ISO_TIME = Pattern.compile(
            "-?infinity|\\d{4}-\\d\\d-\\d\\d(?:[ T]\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?( ?(?:Z|UTC|[+-]\\d\\d(?::?\\d\\d)?))?)?");

    /** These lose nothing of a text that they accept, but its spelling. */
    private static final Set<PgType> FREELY_SPELT =
            Set.of(PgType.BOOL, PgType.UUID, PgType.JSON, PgType.JSONB, PgType.BYTEA, PgType.INTERVAL);

    /** Takes and gives the text that PostgreSQL prints in UTC. */
    Optional<String> apply(String text) {
        try {
            if (equals(NONE)) {
                return Optional.empty();
            } else if (to.base().isString()) {
                return Optional.of(asString(text));
            }
            boolean isText = from.base().isString() || from.base() == PgType.JSON || from.base() == PgType.JSONB;
            return isText ? parsed(text) : converted(text, from);
        } catch (PgException _) {
            return Optional.empty();
        }
    }

    private String asString(String text) {
        boolean pads = to.base() == PgType.BPCHAR && to.hasModifier();
        boolean unpads = from.base() == PgType.BPCHAR && to.base() != PgType.BPCHAR;
        String bare = pads || unpads ? CharMatcher.is(' ').trimTrailingFrom(text) : text;
        String word = from.base() == PgType.BOOL ? Boolean.toString(text.equals("t")) : bare;
        return pads ? word + " ".repeat(Math.max(0, to.length() - word.codePointCount(0, word.length()))) : word;
    }

    /** Text is first read as the type that holds all of it, since a narrower one would drop the rest in silence. */
    private Optional<String> parsed(String text) {
        if (to.base().isNumber()) {
            return converted(text, DataType.of(PgType.NUMERIC));
        }
        if (to.base() == PgType.DATE || to.base() == PgType.TIMESTAMP || to.base() == PgType.TIMESTAMPTZ) {
            Matcher time = ISO_TIME.matcher(text);
            return time.matches()
                    ? converted(text, DataType.of(time.group(1) == null ? PgType.TIMESTAMP : PgType.TIMESTAMPTZ))
                    : Optional.empty();
        }
        return Optional.of(Codecs.normalize(text, target(), ZoneOffset.UTC))
                .filter(result -> FREELY_SPELT.contains(to.base()) || result.equals(text));
    }

    /** A cast is exact if the cast back restores the value. */
    private Optional<String> converted(String text, DataType type) {
        if (to.base().isNumber() && (type.base().isNumber() || type.base() == PgType.BOOL)) {
            DataType numeric = DataType.of(PgType.NUMERIC);
            String number = Codecs.normalize(asDigits(text, type), numeric, ZoneOffset.UTC);
            return Optional.of(cast(number, numeric, to))
                    .filter(result -> NOT_FINITE.contains(number)
                            ? result.equals(number)
                            : new BigDecimal(result).compareTo(new BigDecimal(number)) == 0);
        }
        boolean shifts = isInstant(type) != isInstant(to);
        if (shifts && zone.isEmpty()) {
            return Optional.empty();
        }
        String result = cast(text, type, target());
        // Where the clocks change, a shift has no way back, and is still the source's own.
        return Optional.of(result)
                .filter(_ -> (shifts && isTimestamp(type) && isTimestamp(to))
                        || cast(
                                        type.base().isNumber() ? asDigits(result, to) : result,
                                        type.base().isNumber() ? type : to,
                                        type)
                                .equals(Codecs.normalize(text, type, ZoneOffset.UTC)));
    }

    /** A time keeps all its digits and a string its length, whatever the new type allows. */
    private DataType target() {
        PgType scalar = scalar(to);
        return scalar == PgType.NUMERIC || scalar == PgType.BPCHAR ? to : DataType.of(to.base());
    }

    private String cast(String text, DataType source, DataType target) {
        var value = new Datum();
        Codecs.cast(text, source.base(), target, zone.orElse(ZoneOffset.UTC), value);
        return Codecs.format(target, value, ZoneOffset.UTC);
    }

    private static String asDigits(String text, DataType type) {
        return type.base() != PgType.BOOL ? text : text.equals("t") ? "1" : "0";
    }

    private static boolean isInstant(DataType type) {
        return scalar(type) == PgType.TIMESTAMPTZ;
    }

    private static boolean isTimestamp(DataType type) {
        return type.base() == PgType.TIMESTAMP || type.base() == PgType.TIMESTAMPTZ;
    }

    private static PgType scalar(DataType type) {
        return type.base().isArray() ? type.base().element() : type.base();
    }
}
