package io.tidewater.pgsql.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Time zone names as PostgreSQL reads them. */
public final class TimeZones {
    private static final Pattern POSIX =
            Pattern.compile("([A-Za-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?");
    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,4})?");
    private static final Pattern CALLED_UTC = Pattern.compile("Z|(Etc/)?(UTC|UCT|Universal|Zulu)");
    private static final Pattern CALLED_GMT = Pattern.compile("(Etc/)?(GMT([+-]?0)?|Greenwich)");

    private TimeZones() {}

    /**
     * The zone that a name means inside a timestamp or after AT TIME ZONE: an abbreviation, a region, or a POSIX
     * offset such as {@code UTC+2}, which lies west of Greenwich.
     */
    public static Optional<ZoneId> find(String name, ZoneDatabase zones) {
        return ZoneAbbreviations.find(name, zones).or(() -> zones.region(name)).or(() -> posixOffset(name));
    }

    /** The zone whose {@link ZoneId#getId id} this is, of one that was found here in any process. */
    public static ZoneId ofId(String id) {
        return ZoneDatabase.zoneOf(id);
    }

    /** For the id of an abbreviation that follows a region, that of the region with its summers. Any other id stays. */
    public static String regionOf(String id) {
        return ZoneDatabase.nameOf(id).equals(ZoneDatabase.STANDARD_MOSCOW)
                ? ZoneDatabase.of(ofId(id)).zone("Europe/Moscow").getId()
                : id;
    }

    /** What the session's zone with this id calls its time, if that is known. */
    public static Optional<String> abbreviationOf(String id) {
        String name = ZoneDatabase.nameOf(id);
        return CALLED_UTC.matcher(name).matches()
                ? Optional.of("UTC")
                : Optional.of("GMT").filter(_ -> CALLED_GMT.matcher(name).matches());
    }

    /** The zone of a value that {@link #settingName} returned. */
    public static Optional<ZoneId> ofSetting(String value, ZoneDatabase zones) {
        return zones.region(value)
                .or(() -> Optional.of(value)
                        .filter(_ -> zones.isBuiltIn() && value.matches("(?i)EST|MST|HST"))
                        .flatMap(name -> ZoneAbbreviations.find(name, zones)))
                .or(() -> posixOffset(value).map(zones::fixed));
    }

    /** What SHOW TimeZone prints after the given value was set. A bare number counts hours east of Greenwich. */
    public static String settingName(String value, ZoneDatabase zones) {
        String name = zones.spelling(value).orElse(value);
        if (HOURS.matcher(value).matches()) {
            long minutes = Math.round(Double.parseDouble(value) * 60);
            long size = Math.abs(minutes);
            String offset = "%02d".formatted(size / 60) + (size % 60 == 0 ? "" : ":%02d".formatted(size % 60));
            name = (minutes < 0 ? "<-%s>+%s" : "<+%s>-%s").formatted(offset, offset);
        }
        checkArgument(ofSetting(name, zones).isPresent(), "No such time zone.");
        return name;
    }

    /** What a POSIX offset such as {@code IST-5:30} or {@code <+05>-05} calls itself. */
    static Optional<String> abbreviationIn(String name) {
        return Optional.of(POSIX.matcher(name))
                .filter(Matcher::matches)
                .map(posix -> posix.group(1))
                .map(quoted -> quoted.replaceAll("[<>]", ""));
    }

    static Optional<ZoneOffset> posixOffset(String name) {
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
