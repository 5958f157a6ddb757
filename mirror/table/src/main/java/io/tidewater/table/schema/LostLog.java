package io.tidewater.table.schema;

import java.util.Map;

/** Marks the commit that publishes a new copy of every table. It is the first of its batch, and the commits just before it are unknown. */
public final class LostLog {
    public static final String TOPIC = "lost_log";

    /** An attribute of a single table's new copy: changes that waited for the earlier copy were lost with it. */
    public static final String OF_TABLE = "follows_lost_changes";

    private LostLog() {}

    /** @param history differs for each such copy */
    public static Attributes mark(long history) {
        return Attributes.of(Map.of("history", Long.toString(history)));
    }

    public static boolean liesBetween(Attributes earlier, Attributes later) {
        return !earlier.topic(TOPIC).equals(later.topic(TOPIC));
    }
}
