package io.tidewater.dialect.value;

import com.google.common.collect.Iterables;
import io.tidewater.pgsql.PgException;
import java.time.LocalDateTime;
import java.time.Month;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads text by a pattern of {@code to_timestamp} or {@code to_date}. PostgreSQL guesses at text that strays from its
 * pattern; this reads only text that follows it, and refuses the rest.
 */
public final class TimeReader {
    private static final int LAST_SHORT_YEAR = 69;
    private static final int MAX_OFFSET_HOURS = 15;

    private final String text;
    private final Map<String, Integer> fields = new HashMap<>();
    private int at;

    private TimeReader(String text) {
        this.text = text;
    }

    /** The wall-clock time that the text gives. */
    public static long local(String text, String pattern) {
        return read(text, pattern).result();
    }

    /** The instant that the text gives, at its own offset or else in the zone. */
    public static long instant(String text, String pattern, String zone) {
        TimeReader reader = read(text, pattern);
        if (!reader.fields.containsKey("TZH")) {
            reader.require(!reader.fields.containsKey("TZM"));
            return Timestamps.clock(zone).toInstant(reader.result());
        }
        return reader.result()
                - reader.get("sign") * (reader.get("TZH") * Timestamps.HOUR + reader.get("TZM") * Timestamps.MINUTE);
    }

    private static TimeReader read(String text, String pattern) {
        var reader = new TimeReader(text);
        List<TimeFormat.Part> parts = TimeFormat.of(pattern).parts();
        for (int i = 0; i < parts.size() && reader.at < text.length(); i++) {
            reader.read(parts.get(i), i + 1 < parts.size() && parts.get(i + 1).isCode());
        }
        return reader;
    }

    private void read(TimeFormat.Part part, boolean codeFollows) {
        if (!part.isCode()) {
            literal(part.text());
            return;
        }
        require(part.suffix().isEmpty());
        boolean fixed = codeFollows && part.padded();
        switch (part.code()) {
            case "YYYY" -> set("year", Integer.parseInt(digits(4, fixed)));
            case "YY" -> {
                String digits = digits(2, fixed);
                require(digits.length() <= 2);
                set("year", Integer.parseInt(digits) + (Integer.parseInt(digits) <= LAST_SHORT_YEAR ? 2000 : 1900));
            }
            case "MM", "DD", "HH24", "MI", "SS" -> set(part.code(), Integer.parseInt(digits(2, fixed)));
            case "HH", "HH12" -> set("HH12", Integer.parseInt(digits(2, fixed)));
            case "MS", "US" -> {
                int width = part.code().equals("MS") ? 3 : 6;
                String digits = digits(width, fixed);
                require(digits.length() <= width);
                set("US", Integer.parseInt((digits + "00000").substring(0, 6)));
            }
            case "MON" ->
                set(
                        "MM",
                        1
                                + choice(Arrays.stream(Month.values())
                                        .map(month -> month.name().substring(0, 3))
                                        .toList()));
            case "MONTH" ->
                set(
                        "MM",
                        1
                                + choice(Arrays.stream(Month.values())
                                        .map(Month::name)
                                        .toList()));
            case "TZH" -> {
                set("sign", choice(List.of("+", "-")) == 0 ? 1 : -1);
                set("TZH", Integer.parseInt(digits(2, fixed)));
                require(get("TZH") <= MAX_OFFSET_HOURS);
            }
            case "TZM" -> {
                set("TZM", Integer.parseInt(digits(2, fixed)));
                require(get("TZM") < 60);
            }
            case "AM", "PM" -> set("PM", choice(List.of("AM", "PM")));
            default -> throw PgException.unsupported(part.text() + " in to_timestamp or to_date");
        }
    }

    private void literal(String expected) {
        boolean separator = expected.length() == 1 && !Character.isLetterOrDigit(expected.charAt(0));
        require(text.startsWith(expected, at) || (separator && "-/.:, ".indexOf(text.charAt(at)) >= 0));
        at += expected.length();
    }

    private String digits(int width, boolean fixed) {
        int start = at;
        while (at < text.length()
                && text.charAt(at) >= '0'
                && text.charAt(at) <= '9'
                && (!fixed || at - start < width)) {
            at++;
        }
        require(fixed ? at - start == width : at > start && at - start < 10);
        return text.substring(start, at);
    }

    private int choice(List<String> words) {
        int index = Iterables.indexOf(words, word -> text.regionMatches(true, at, word, 0, word.length()));
        require(index >= 0);
        at += words.get(index).length();
        return index;
    }

    private void set(String field, int value) {
        require(fields.put(field, value) == null);
    }

    private int get(String field) {
        return fields.getOrDefault(field, 0);
    }

    private long result() {
        int hour = get("HH24");
        if (fields.containsKey("HH12") || fields.containsKey("PM")) {
            require(!fields.containsKey("HH24") && get("HH12") >= 1 && get("HH12") <= 12);
            hour = get("HH12") % 12 + 12 * get("PM");
        }
        return Timestamps.micros(LocalDateTime.of(
                get("year"),
                Math.max(get("MM"), 1),
                Math.max(get("DD"), 1),
                hour,
                get("MI"),
                get("SS"),
                get("US") * 1000));
    }

    private void require(boolean follows) {
        if (!follows) {
            throw PgException.unsupported("reading \"" + text + "\" by a pattern that it does not follow exactly");
        }
    }
}
