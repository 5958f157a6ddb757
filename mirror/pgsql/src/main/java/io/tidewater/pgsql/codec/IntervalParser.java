package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads one interval. A fraction of a unit spills into the smaller parts, as in PostgreSQL. */
final class IntervalParser {
    private static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern ISO = Pattern.compile(
            "P(?=.)(?:(#)Y)?(?:(#)M)?(?:(#)W)?(?:(#)D)?(?:T(?:(#)H)?(?:(#)M)?(?:(#)S)?)?".replace("#", NUMBER));
    private static final Pattern PART = Pattern.compile("[\\s,]*(?:(?<sign>[+-]?)(?:"
            + "(?<clock>\\d+:\\d+(?::\\d+)?(?:\\.\\d*)?)|(?<years>\\d+)-(?<months>\\d+))"
            + "|(?<amount>" + NUMBER + ")\\s*(?<unit>(?!ago)[a-z]+)?)\\s*");
    private static final int MAX_LENGTH = 256;

    private enum Unit {
        MILLENNIUM(12_000, 0, 0, "mil|mils|millennium|millennia"),
        CENTURY(1200, 0, 0, "c|cent|century|centuries"),
        DECADE(120, 0, 0, "dec|decs|decades?"),
        YEAR(12, 0, 0, "y|yrs?|years?"),
        MONTH(1, 0, 0, "mons?|months?"),
        WEEK(0, 7, 0, "w|weeks?"),
        DAY(0, 1, 0, "d|days?"),
        HOUR(0, 0, 3_600_000_000L, "h|hrs?|hours?"),
        MINUTE(0, 0, 60_000_000, "m|mins?|minutes?"),
        SECOND(0, 0, 1_000_000, "s|secs?|seconds?"),
        MILLISECOND(0, 0, 1000, "ms|msecs?|mseconds?|milliseconds?"),
        MICROSECOND(0, 0, 1, "us|usecs?|useconds?|microseconds?");

        final int months;
        final int days;
        final long micros;
        final Pattern names;

        Unit(int months, int days, long micros, String names) {
            this.months = months;
            this.days = days;
            this.micros = micros;
            this.names = Pattern.compile(names);
        }
    }

    private final String text;
    private final Set<Unit> seen = EnumSet.noneOf(Unit.class);
    private long months;
    private long days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    static Interval parse(String text) {
        var parser = new IntervalParser(text);
        try {
            return parser.read();
        } catch (ArithmeticException | NumberFormatException e) {
            throw new PgException(
                    SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"", e);
        }
    }

    private Interval read() {
        require(text.length() <= MAX_LENGTH);
        Matcher iso = ISO.matcher(text);
        int sign = 1;
        if (iso.matches()) {
            for (int group = 1; group <= iso.groupCount(); group++) {
                if (iso.group(group) != null) {
                    add(Unit.values()[Unit.YEAR.ordinal() + group - 1], iso.group(group));
                }
            }
        } else {
            String parts =
                    Ascii.toLowerCase(text).strip().replaceFirst("^@", "").replaceAll("([+-])\\s+", "$1");
            sign = parts.endsWith(" ago") ? -1 : 1;
            readParts(parts.replaceFirst(" ago$", ""));
        }
        return new Interval(
                Math.toIntExact(sign * months), Math.toIntExact(sign * days), Math.multiplyExact(micros, sign));
    }

    private void readParts(String parts) {
        Matcher part = PART.matcher(parts);
        int at = 0;
        do {
            require(part.region(at, parts.length()).lookingAt());
            at = part.end();
            if (part.group("clock") != null) {
                addClock(part.group("sign"), Splitter.on(':').splitToList(part.group("clock")));
            } else if (part.group("years") != null) {
                add(Unit.YEAR, part.group("sign") + part.group("years"));
                add(Unit.MONTH, part.group("sign") + below(12, part.group("months")));
            } else if (part.group("unit") != null) {
                add(unit(part.group("unit")), part.group("amount"));
            } else {
                // A bare number counts days before a time of day, and seconds at the end.
                require(at == parts.length() || parts.substring(at).matches("[+-]?\\d+:.*"));
                add(at == parts.length() ? Unit.SECOND : Unit.DAY, part.group("amount"));
            }
        } while (at < parts.length());
    }

    private void addClock(String sign, List<String> fields) {
        boolean lacksHours = fields.size() == 2 && fields.getLast().contains(".");
        add(Unit.HOUR, sign + (lacksHours ? "0" : fields.getFirst()));
        add(Unit.MINUTE, sign + below(60, fields.get(lacksHours ? 0 : 1)));
        add(Unit.SECOND, sign + below(61, lacksHours || fields.size() == 3 ? fields.getLast() : "0"));
    }

    private static String below(int limit, String amount) {
        if (Double.parseDouble(amount) >= limit) {
            throw new ArithmeticException(amount);
        }
        return amount;
    }

    private Unit unit(String name) {
        Optional<Unit> found = Arrays.stream(Unit.values())
                .filter(unit -> unit.names.matcher(name).matches())
                .findFirst();
        require(found.isPresent());
        return found.get();
    }

    private void add(Unit unit, String amount) {
        require(seen.add(unit));
        BigDecimal[] split = new BigDecimal(amount).divideAndRemainder(BigDecimal.ONE);
        long whole = split[0].longValueExact();
        double fraction = split[1].doubleValue();
        months = Math.addExact(months, Math.multiplyExact(whole, unit.months));
        days = Math.addExact(days, Math.multiplyExact(whole, unit.days));
        micros = Math.addExact(micros, Math.multiplyExact(whole, unit.micros));
        if (unit.months >= 12) {
            months += (long) Math.rint(fraction * unit.months);
            return;
        }
        double fractionDays = fraction * (unit.months * 30 + unit.days);
        days += (long) fractionDays;
        double fractionMicros = fractionDays % 1 * DateTimes.MICROS_PER_DAY + fraction * (double) unit.micros;
        micros = Math.addExact(micros, (long) fractionMicros + (long) Math.rint(fractionMicros % 1));
    }

    private void require(boolean condition) {
        if (!condition) {
            byte[] bytes = text.getBytes(UTF_8);
            throw Strings.invalid(PgType.INTERVAL, bytes, 0, bytes.length);
        }
    }
}
