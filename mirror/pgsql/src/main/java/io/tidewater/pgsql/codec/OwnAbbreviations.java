package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.tidewater.pgsql.PgException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The abbreviations that have a meaning of their own in a session's zone, such as {@code IST} in India. Later versions
 * of PostgreSQL prefer that meaning. The JDK does not have the zones' abbreviations, so these are refused.
 */
public record OwnAbbreviations(Set<String> names) {
    public static final int SINCE = 18;
    public static final OwnAbbreviations NONE = new OwnAbbreviations(Set.of());

    private static final Pattern WORD = Pattern.compile("[A-Za-z]+");
    private static final Map<String, OwnAbbreviations> OF_REGIONS = load();

    /** For a value that {@link TimeZones#settingName} returned. */
    public static OwnAbbreviations ofSetting(String zone) {
        return TimeZones.abbreviationIn(zone)
                .filter(name -> TimeZones.find(name, ZoneDatabase.BUILT_IN)
                        .filter(usual -> !usual.normalized()
                                .equals(TimeZones.posixOffset(zone).orElse(null)))
                        .isPresent())
                .map(name -> new OwnAbbreviations(Set.of(Ascii.toUpperCase(name))))
                .orElseGet(() -> OF_REGIONS.getOrDefault(zone, NONE));
    }

    public boolean isEmpty() {
        return names.isEmpty();
    }

    /** The name of a zone, unless it is one of these. */
    public String checkName(String name) {
        return unlessListed(name, "");
    }

    /** The same for {@code date_trunc}, which also depends on whether the name stands for a region. */
    public String checkRegion(String name) {
        return unlessListed(checkName(name), "*");
    }

    /** The text of a {@code timestamptz}, unless it has one of these. An offset in it is never an abbreviation. */
    public String checkText(String text) {
        WORD.matcher(text).results().forEach(word -> checkName(word.group()));
        return text;
    }

    private String unlessListed(String name, String mark) {
        if (names.contains(Ascii.toUpperCase(name) + mark)) {
            throw PgException.unsupported("the abbreviation \"" + name + "\" of the session's own time zone")
                    .withHint("Give the zone's full name, such as Asia/Kolkata.");
        }
        return name;
    }

    private static Map<String, OwnAbbreviations> load() {
        try {
            return Resources.readLines(Resources.getResource(OwnAbbreviations.class, "own_abbreviations.txt"), UTF_8)
                    .stream()
                    .filter(line -> !line.startsWith("#"))
                    .map(Splitter.on(' ')::splitToList)
                    .collect(toUnmodifiableMap(
                            List::getFirst, words -> new OwnAbbreviations(Set.copyOf(words.subList(1, words.size())))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
