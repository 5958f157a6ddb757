package io.tidewater.pgsql.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.tidewater.pgsql.lexer.NameRules;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of booleans, durations and lists in settings. */
public final class SettingValues {
    private static final Pattern DURATION = Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{1,9})?)\\s*([a-z]*)\\s*");
    private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
            ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "min", 60_000L, "s", 1_000L, "ms", 1L);

    private static final Pattern ITEM = Pattern.compile("\"(?:[^\"]|\"\")++\"|\"\"|[^,\\s]+");

    private SettingValues() {}

    /** Reads a list such as {@code search_path}. Its items are not SQL: without quotes, one may hold any punctuation. */
    public static List<String> parseNames(String list, NameRules names) {
        return ITEM.matcher(list)
                .results()
                .map(MatchResult::group)
                .map(item -> item.matches("\".*\"")
                        ? names.read(item.substring(1, item.length() - 1).replace("\"\"", "\""), true)
                        : names.read(item, false))
                .toList();
    }

    public static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "on", "true", "tru", "tr", "t", "yes", "ye", "y", "1" -> true;
            case "off", "of", "false", "fals", "fal", "fa", "f", "no", "n", "0" -> false;
            default -> throw new IllegalArgumentException("It requires a Boolean value.");
        };
    }

    static Duration parseDuration(String text) {
        Matcher match = DURATION.matcher(text);
        boolean micros = match.matches() && match.group(2).equals("us");
        Long unit =
                match.matches() ? MILLIS_BY_UNIT.get(micros || match.group(2).isEmpty() ? "ms" : match.group(2)) : null;
        if (unit == null) {
            throw new IllegalArgumentException("Give a number, with one of the units us, ms, s, min, h and d.");
        }
        long millis = Math.round(Double.parseDouble(match.group(1)) * unit / (micros ? 1000 : 1));
        checkArgument(millis <= Integer.MAX_VALUE, "The most is %s ms.", Integer.MAX_VALUE);
        return Duration.ofMillis(millis);
    }

    static String format(Duration duration) {
        long millis = duration.toMillis();
        for (var unit : MILLIS_BY_UNIT.entrySet()) {
            if (millis > 0 && millis % unit.getValue() == 0) {
                return millis / unit.getValue() + unit.getKey();
            }
        }
        return "0";
    }
}
