package io.tidewater.table.schema;

import com.google.common.base.Splitter;
import io.tidewater.base.Position;
import java.util.List;

/**
 * The time before a start of the source that may have been a restore. No commit is dated within it, so a reader who has got
 * there may have seen a lost one.
 *
 * @param position of the first commit since
 * @param afterMicros the last time that the mirror had passed
 */
public record Downtime(Position position, long afterMicros, long resumedMicros) {
    /** Capture writes it, whatever the source. */
    static final String TOPIC = "downtimes";

    public static List<Downtime> all(Attributes database) {
        return database.topic(TOPIC).values().entrySet().stream()
                .map(entry -> {
                    List<String> times = Splitter.on(',').splitToList(entry.getValue());
                    return new Downtime(
                            new Position(Long.parseLong(entry.getKey())),
                            Long.parseLong(times.getFirst()),
                            Long.parseLong(times.getLast()));
                })
                .toList();
    }

    public AttributeChange added() {
        return AttributeChange.setting(TOPIC + "." + position.value(), afterMicros + "," + resumedMicros);
    }
}
