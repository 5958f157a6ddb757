package io.tidewater.dialect.value;

import static io.tidewater.dialect.value.Timestamps.HOUR;
import static io.tidewater.dialect.value.Timestamps.MINUTE;
import static io.tidewater.dialect.value.Timestamps.SECOND;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.TimeZones;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A pattern of {@code to_char} for timestamps and intervals. */
public record TimeFormat(List<Part> parts) {
    private static final String NUMBERS =
            "HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|MM|DDD|DD|D|WW|W|CC|J|Q";
    private static final String WORDS =
            "MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|[AP]M|[ap]m|[AP]\\.M\\.|[ap]\\.m\\."
                    + "|AD|ad|BC|bc|A\\.D\\.|a\\.d\\.|B\\.C\\.|b\\.c\\.|RM|rm|TZH|tzh|TZM|tzm|TZ|tz|OF|of|FX|fx";
    private static final Pattern PART = Pattern.compile(
            "(?<last>(?:FM|fm|TM|tm)\\z)|(?<prefix>FM|fm|TM|tm)?(?:(?<code>" + WORDS + "|" + NUMBERS + "|"
                    + Ascii.toLowerCase(NUMBERS) + ")(?:(?<suffix>TH|th)|SP)?"
                    + "|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|\\\\(?<quote>\")|(?<other>.))",
            Pattern.DOTALL);
    private static final LoadingCache<String, TimeFormat> PARSED =
            Caffeine.newBuilder().maximumSize(200).executor(Runnable::run).build(TimeFormat::parse);
    private static final int LONGEST_CACHED = 256;

    /** A part, its text, and what it prints. */
    private static final int BYTES_PER_PART = 3 * Footprint.OBJECT;

    private static final List<String> ROMAN = List.of("I II III IV V VI VII VIII IX X XI XII".split(" ", -1));
    private static final int NAME_WIDTH = 9;

    /**
     * Literal text, or a code such as {@code YYYY}.
     *
     * @param padded false after FM
     * @param suffix {@code TH}, {@code th} or empty
     */
    record Part(String text, boolean isCode, boolean padded, String suffix) {
        String code() {
            return Ascii.toUpperCase(text);
        }
    }

    public static TimeFormat of(String pattern) {
        return pattern.length() <= LONGEST_CACHED ? PARSED.get(pattern) : parse(pattern);
    }

    private static TimeFormat parse(String pattern) {
        List<Part> parts = new ArrayList<>();
        for (Matcher match = PART.matcher(pattern); match.find(); ) {
            Work.charge(BYTES_PER_PART);
            String code = match.group("code");
            if (code != null) {
                String prefix = Objects.requireNonNullElse(match.group("prefix"), "");
                boolean padded =
                        prefix.isEmpty() || (Ascii.equalsIgnoreCase(prefix, "TM") && !code.matches("(?i)month|day"));
                parts.add(new Part(code, true, padded, Objects.requireNonNullElse(match.group("suffix"), "")));
            } else if (match.group("last") != null) {
                parts.add(new Part("", false, true, ""));
            } else {
                String quoted = match.group("quoted");
                String text = quoted != null
                        ? quoted.replaceAll("\\\\(.)", "$1")
                        : Objects.requireNonNullElse(match.group("other"), "\"");
                parts.add(new Part(text, false, true, ""));
            }
        }
        return new TimeFormat(parts);
    }

    /** The shortest unit that shows, so that times may be cut to it. Empty if seconds or a zone do. */
    public Optional<TimeField> finestUnit() {
        TimeField finest = TimeField.DAY;
        for (Part part : parts) {
            String code = part.isCode ? part.code() : "";
            if (code.matches("SS+|[MU]S|FF.|TZ.?|OF")) {
                return Optional.empty();
            } else if (code.equals("MI")) {
                finest = TimeField.MINUTE;
            } else if (finest == TimeField.DAY && code.matches("HH.*|[AP]\\.?M.?")) {
                finest = TimeField.HOUR;
            }
        }
        return Optional.of(finest);
    }

    /** @param zone null for a timestamp without one */
    public @Nullable String format(long micros, @Nullable String zone) {
        if (!Timestamps.isFinite(micros) || parts.isEmpty()) {
            return null;
        }
        long local = zone == null ? micros : Timestamps.clock(zone).toLocal(micros);
        LocalDate date = Timestamps.local(local).toLocalDate();
        return join(part -> {
            String text = clock(part, Math.floorMod(local, Timestamps.DAY));
            text = text != null ? text : zoned(part, local - micros, zone);
            return text != null ? text : calendar(part, date);
        });
    }

    public @Nullable String format(Interval value) {
        boolean negative = value.months() < 0 || value.days() < 0 || value.micros() < 0;
        if (negative
                && !parts.stream()
                        .allMatch(part ->
                                !part.isCode || (part.code().matches("DD|HH24|MI|SS") && part.suffix.isEmpty()))) {
            throw PgException.unsupported("this pattern in to_char of a negative interval");
        }
        return parts.isEmpty()
                ? null
                : join(part -> switch (part.code()) {
                    case "YYYY" -> number(part, value.months() / 12, 4);
                    case "YY" -> number(part, value.months() / 12 % 100, 2);
                    case "MM" -> number(part, value.months() % 12, 2);
                    case "DD" -> value.days() < 0 ? Integer.toString(value.days()) : number(part, value.days(), 2);
                    default ->
                        Optional.ofNullable(clock(part, value.micros()))
                                .orElseThrow(() -> PgException.unsupported(part.text + " in to_char of an interval"));
                });
    }

    private String join(Function<Part, String> code) {
        return parts.stream()
                .map(part -> part.isCode ? code.apply(part) : part.text)
                .collect(Collectors.joining());
    }

    private static @Nullable String clock(Part part, long micros) {
        long hour = micros / HOUR;

        return switch (part.code()) {
            case "HH24" -> number(part, hour, 2);
            case "HH", "HH12" -> number(part, (hour + 11) % 12 + 1, 2);
            case "MI" -> number(part, micros % HOUR / MINUTE, 2);
            case "SS" -> number(part, micros % MINUTE / SECOND, 2);
            case "SSSS", "SSSSS" -> number(part, micros / SECOND, 1);
            case "MS" -> fraction(part, micros, 3);
            case "US" -> fraction(part, micros, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(part, micros, part.text.charAt(2) - '0');
            case "AM", "PM" -> cased(part, hour % 24 < 12 ? "AM" : "PM");
            case "A.M.", "P.M." -> cased(part, hour % 24 < 12 ? "A.M." : "P.M.");
            case "FX" -> "";
            default -> null;
        };
    }

    private static @Nullable String zoned(Part part, long offset, @Nullable String zone) {
        String sign = offset < 0 ? "-" : "+";
        long minutes = Math.abs(offset) % HOUR / MINUTE;
        return switch (part.code()) {
            case "TZH" -> sign + pad(Math.abs(offset) / HOUR, 2);
            case "TZM" -> pad(minutes, 2);
            case "OF" ->
                sign + pad(Math.abs(offset) / HOUR, part.padded ? 2 : 1) + (minutes == 0 ? "" : ":" + pad(minutes, 2));
            case "TZ" ->
                zone == null
                        ? ""
                        : cased(
                                part,
                                TimeZones.abbreviationOf(zone)
                                        .orElseThrow(() -> PgException.unsupported("TZ in to_char outside UTC")));
            default -> null;
        };
    }

    private static String calendar(Part part, LocalDate date) {
        long year = ofEra(date.getYear());
        int weekday = date.getDayOfWeek().getValue();
        int width = part.text.length();
        return switch (part.code()) {
            case "YYYY" -> number(part, year, width);
            case "YYY", "YY", "Y" -> number(part, year % Math.powExact(10, width), width);
            case "IYYY" -> number(part, ofEra(date.get(IsoFields.WEEK_BASED_YEAR)), width);
            case "IYY", "IY", "I" ->
                number(part, ofEra(date.get(IsoFields.WEEK_BASED_YEAR)) % Math.powExact(10, width), width);
            case "MM" -> number(part, date.getMonthValue(), width);
            case "DDD" -> number(part, date.getDayOfYear(), width);
            case "DD" -> number(part, date.getDayOfMonth(), width);
            case "D" -> number(part, weekday % 7 + 1L, width);
            case "ID" -> number(part, weekday, 1);
            case "IDDD" -> number(part, (date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1L) * 7 + weekday, 3);
            case "IW" -> number(part, date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), width);
            case "WW" -> number(part, (date.getDayOfYear() + 6) / 7, width);
            case "W" -> number(part, (date.getDayOfMonth() + 6) / 7, width);
            case "Q" -> number(part, date.get(IsoFields.QUARTER_OF_YEAR), width);
            case "J" -> number(part, date.getLong(JulianFields.JULIAN_DAY), width);
            case "MONTH" -> word(part, date.getMonth().name(), NAME_WIDTH);
            case "DAY" -> word(part, date.getDayOfWeek().name(), NAME_WIDTH);
            case "MON" -> cased(part, date.getMonth().name().substring(0, 3));
            case "DY" -> cased(part, date.getDayOfWeek().name().substring(0, 3));
            case "RM" -> word(part, ROMAN.get(date.getMonthValue() - 1), 4);
            case "AD", "BC" -> cased(part, date.getYear() > 0 ? "AD" : "BC");
            case "A.D.", "B.C." -> cased(part, date.getYear() > 0 ? "A.D." : "B.C.");
            default -> throw PgException.unsupported(part.text + " in to_char");
        };
    }

    private static int ofEra(int year) {
        return year > 0 ? year : 1 - year;
    }

    private static String fraction(Part part, long micros, int width) {
        String digits = pad(micros % SECOND, 6).substring(0, width);
        return withSuffix(part, digits, Long.parseLong(digits));
    }

    private static String number(Part part, long value, int width) {
        return withSuffix(part, pad(value, part.padded ? width : 1), value);
    }

    private static String withSuffix(Part part, String digits, long value) {
        if (part.suffix.isEmpty()) {
            return digits;
        }
        boolean irregular = value % 100 / 10 != 1 && value % 10 <= 3;
        String suffix = List.of("th", "st", "nd", "rd").get(irregular ? (int) (value % 10) : 0);
        return digits + (part.suffix.equals("TH") ? Ascii.toUpperCase(suffix) : suffix);
    }

    private static String pad(long value, int width) {
        return (value < 0 ? "-" : "") + Strings.padStart(Long.toString(Math.abs(value)), width, '0');
    }

    private static String word(Part part, String upperCase, int width) {
        return Strings.padEnd(cased(part, upperCase), part.padded ? width : 0, ' ');
    }

    /** Writes a word in the case that its code was written in. */
    private static String cased(Part part, String upperCase) {
        if (part.text.equals(part.code())) {
            return upperCase;
        }
        int kept = Ascii.isUpperCase(part.text.charAt(0)) ? 1 : 0;
        return upperCase.substring(0, kept) + Ascii.toLowerCase(upperCase.substring(kept));
    }
}
