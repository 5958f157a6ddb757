package io.tidewater.table.schema;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * Positions that were skipped because the source knows that it was restored. PostgreSQL cannot tell that from a restart.
 *
 * @param afterMicros the time of the last commit that was kept
 * @param resumedMicros that of the first one since. The lost ones lay in between.
 */
public record Restore(SkippedPositions.Skip skip, long afterMicros, long resumedMicros) {
    private static final String TOPIC = SkippedPositions.TOPIC + ".restore";

    public static List<Restore> all(Attributes database) {
        return database.topic(TOPIC).values().values().stream()
                .map(text ->
                        Splitter.on(',').splitToStream(text).map(Long::valueOf).toList())
                .map(it -> new Restore(new SkippedPositions.Skip(it.get(0), it.get(1)), it.get(2), it.get(3)))
                .toList();
    }

    public AttributeChange added() {
        return AttributeChange.setting(
                TOPIC + "." + skip.after(),
                skip.after() + "," + skip.through() + "," + afterMicros + "," + resumedMicros);
    }
}
