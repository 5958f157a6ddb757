package io.tidewater.query.view;

import com.google.common.collect.ImmutableSortedSet;
import io.tidewater.dialect.Conventions;
import io.tidewater.pgsql.codec.DateStyle;
import io.tidewater.pgsql.codec.InputStyle;
import io.tidewater.pgsql.codec.IntervalStyle;
import io.tidewater.pgsql.codec.OwnAbbreviations;
import io.tidewater.pgsql.codec.TimeZones;
import java.util.Set;

/** A session's ways of reading times, as JSON can hold them. */
public record PortableTimes(String zone, DateStyle.Order order, IntervalStyle intervals, Set<String> abbreviations) {
    public static PortableTimes of(Conventions.Times times) {
        InputStyle style = times.style();
        return new PortableTimes(
                times.zone().getId(),
                style.order(),
                style.intervals(),
                ImmutableSortedSet.copyOf(style.abbreviations().names()));
    }

    public Conventions.Times parsed() {
        return new Conventions.Times(
                TimeZones.ofId(zone), new InputStyle(order, intervals, new OwnAbbreviations(abbreviations)));
    }
}
