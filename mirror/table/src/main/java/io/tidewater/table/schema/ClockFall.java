package io.tidewater.table.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import io.tidewater.base.Position;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A commit that may have been made before a time which the mirror had already passed. The times between the two have no one
 * position.
 *
 * @param fromMicros the commit's own time
 * @param committedMicros up to format 4, which published the commit under that time, the latest time of a commit before it
 * @param untilMicros the latest time before it
 */
public record ClockFall(Position position, long fromMicros, long committedMicros, long untilMicros) {
    /** Capture writes it, whatever the source. */
    static final String TOPIC = "clock_falls";

    /** The commit is published under the later time. */
    public static ClockFall datedLater(Position position, long fromMicros, long untilMicros) {
        return new ClockFall(position, fromMicros, fromMicros, untilMicros);
    }

    public static List<ClockFall> all(Attributes database) {
        return database.topic(TOPIC).values().entrySet().stream()
                .map(fall -> {
                    List<String> times = Splitter.on(',').splitToList(fall.getValue());
                    return new ClockFall(
                            new Position(Long.parseLong(fall.getKey())),
                            Long.parseLong(times.getFirst()),
                            Long.parseLong(times.get(1)),
                            Long.parseLong(times.getLast()));
                })
                .toList();
    }

    public static Attributes attributesOf(Collection<ClockFall> falls) {
        return Attributes.of(falls.stream()
                .collect(Collectors.toMap(
                        fall -> TOPIC + "." + fall.position.value(),
                        fall -> fall.fromMicros + "," + fall.committedMicros + "," + fall.untilMicros)));
    }

    /** Those that put commits out of order, as only formats up to 4 can have. */
    public static List<ClockFall> amongCommits(Attributes database) {
        return all(database).stream()
                .filter(fall -> fall.fromMicros < fall.committedMicros)
                .toList();
    }

    /** Of one {@link #amongCommits}, the times that commits have on both sides of it. */
    public Range<Long> times() {
        return Range.closed(fromMicros, committedMicros);
    }

    public boolean repeats(long micros) {
        return fromMicros <= micros && micros < untilMicros;
    }
}
