package io.tidewater.pgsql.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Time zone names as PostgreSQL reads them. */
public final class TimeZones {
    private static final Pattern POSIX =
            Pattern.compile("([A-Za-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?");
    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,4})?");
    private static final Map<String, String> NAMES = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    static {
        ZoneId.getAvailableZoneIds().forEach(name -> NAMES.put(name, name));
    }

    private TimeZones() {}

    /**
     * The zone that a name means inside a timestamp or after AT TIME ZONE: an abbreviation, a region, or a POSIX
     * offset such as {@code UTC+2}, which lies west of Greenwich.
     */
    public static Optional<ZoneId> find(String name) {
        return ZoneAbbreviations.find(name).or(() -> regionOrOffset(name));
    }

    /** The zone whose {@link ZoneId#getId id} this is, of one that was found here in any process. */
    public static ZoneId ofId(String id) {
        return ZoneAbbreviations.ofId(id);
    }

    /** For the id of an abbreviation that follows a region, that of the region with its summers. Any other id stays. */
    public static String regionOf(String id) {
        return ZoneAbbreviations.regionOf(id);
    }

    /** The release of the time zone database that every answer follows, such as {@code 2026a}. It comes with the JDK. */
    public static String release() {
        return ZoneRulesProvider.getVersions("UTC").lastKey();
    }

    /** The zone of a value that {@link #settingName} returned. */
    public static ZoneId ofSetting(String value) {
        return regionOrOffset(value).or(() -> find(value)).orElseThrow(IllegalArgumentException::new);
    }

    /** What SHOW TimeZone prints after the given value was set. A bare number counts hours east of Greenwich. */
    public static String settingName(String value) {
        String name = NAMES.getOrDefault(value, value);
        if (HOURS.matcher(value).matches()) {
            long minutes = Math.round(Double.parseDouble(value) * 60);
            long size = Math.abs(minutes);
            String offset = "%02d".formatted(size / 60) + (size % 60 == 0 ? "" : ":%02d".formatted(size % 60));
            name = (minutes < 0 ? "<-%s>+%s" : "<+%s>-%s").formatted(offset, offset);
        }
        checkArgument(regionOrOffset(name).isPresent() || name.matches("(?i)EST|MST|HST"), "No such time zone.");
        return name;
    }

    /** What a POSIX offset such as {@code IST-5:30} or {@code <+05>-05} calls itself. */
    static Optional<String> abbreviationIn(String name) {
        return Optional.of(POSIX.matcher(name))
                .filter(Matcher::matches)
                .map(posix -> posix.group(1))
                .map(quoted -> quoted.replaceAll("[<>]", ""));
    }

    private static Optional<ZoneId> regionOrOffset(String name) {
        String region = NAMES.get(name);
        if (region != null) {
            return Optional.of(ZoneId.of(region).normalized());
        }
        Matcher posix = POSIX.matcher(name);
        if (!posix.matches()) {
            return Optional.empty();
        }
        int seconds = 0;
        for (int group = 3; group <= 5; group++) {
            seconds = seconds * 60 + (posix.group(group) == null ? 0 : Integer.parseInt(posix.group(group)));
        }
        return seconds > ZoneOffset.MAX.getTotalSeconds()
                ? Optional.empty()
                : Optional.of(ZoneOffset.ofTotalSeconds(posix.group(2).equals("-") ? seconds : -seconds));
    }
}
