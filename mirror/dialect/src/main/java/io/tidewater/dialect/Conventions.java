package io.tidewater.dialect;

import io.tidewater.pgsql.codec.Floats;
import io.tidewater.pgsql.codec.InputStyle;
import io.tidewater.pgsql.codec.OwnAbbreviations;
import io.tidewater.pgsql.settings.Convention;
import java.time.ZoneId;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a translation knows of its session's settings.
 *
 * @param literals how quoted literals are read. As in PostgreSQL, that was settled when the statement was prepared.
 * @param unfollowed the settings whose values the codecs do not follow. Most make a query fail if it depends on them.
 * @param dumps whether the session is pg_dump's, which sorts names but does not depend on their order
 */
public record Conventions(Times times, Times literals, Map<Convention, String> unfollowed, boolean dumps) {
    public record Times(ZoneId zone, InputStyle style) {}

    /** PostgreSQL's defaults, in some zone. */
    public static Conventions usual(ZoneId zone) {
        var times = new Times(
                zone,
                new InputStyle(
                        InputStyle.USUAL.order(),
                        InputStyle.USUAL.intervals(),
                        OwnAbbreviations.ofSetting(zone.getId())));
        return new Conventions(times, times, Map.of(), false);
    }

    public Conventions withLiterals(Times earlier) {
        return new Conventions(times, earlier, unfollowed, dumps);
    }

    /** For an expression that another session evaluated, whose ways of printing are not known. */
    public Conventions ofAnyWriter() {
        var unknown = Map.of(Convention.FLOAT_DIGITS, Convention.UNKNOWN, Convention.BYTEA_OUTPUT, Convention.UNKNOWN);
        return new Conventions(times, literals, unknown, dumps);
    }

    /** For a session of which only the zone is known. */
    public static Conventions unknownBut(ZoneId zone) {
        Times times = usual(zone).times;
        Map<Convention, String> unknown = Stream.of(
                        Convention.FLOAT_DIGITS,
                        Convention.BYTEA_OUTPUT,
                        Convention.DATE_STYLE,
                        Convention.INTERVAL_STYLE)
                .collect(Collectors.toMap(convention -> convention, _ -> Convention.UNKNOWN));
        return new Conventions(times, times, unknown, false);
    }

    /** One that is not known counts as exact, so {@linkplain #requireKnown ask} before a float is printed. */
    public int extraFloatDigits() {
        String value = unfollowed.getOrDefault(Convention.FLOAT_DIGITS, Convention.UNKNOWN);
        return value.equals(Convention.UNKNOWN) ? Floats.EXACT : Integer.parseInt(value);
    }

    public void requireKnown(Convention convention) {
        if (Convention.UNKNOWN.equals(unfollowed.get(convention))) {
            dependOn(convention);
        }
    }

    /** Refuses the query unless the setting's value is followed. */
    public void dependOn(Convention convention) {
        String value = unfollowed.get(convention);
        if (value != null) {
            throw convention.refusal(value);
        }
    }
}
