package io.tidewater.table.schema;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import java.util.Map;

/** Marks the commit that publishes a new copy of every table. It is the first of its batch, and the commits just before it are unknown. */
public final class LostLog {
    public static final String TOPIC = "lost_log";

    /** An attribute of a table's last definition: it leaves with changes that never reach its feed, since it is held or stays at the source. */
    public static final String OF_TABLE = "loses_changes";

    /** Within that topic, the marks of further sources, each under its number. */
    public static final String FURTHER = "of";

    private LostLog() {}

    /**
     * @param history differs for each such copy
     * @param after the last commit that was published before it
     */
    public static Attributes mark(long history, Commit after) {
        return Attributes.of(Map.of(
                "history",
                Long.toString(history),
                "after",
                Long.toString(after.position().value()),
                "after_time",
                Long.toString(after.timeMicros())));
    }

    /** A commit before the loss that lies between the two. A further source's mark has no position of the mirror. */
    public static Commit after(Attributes earlier, Attributes later) {
        return earlier.topic(TOPIC + "." + FURTHER).equals(later.topic(TOPIC + "." + FURTHER))
                ? new Commit(new Position(number(later, "after")), number(later, "after_time"))
                : Commit.NONE;
    }

    private static long number(Attributes database, String name) {
        return database.get(TOPIC + "." + name).map(Long::valueOf).orElse(0L);
    }

    public static boolean liesBetween(Attributes earlier, Attributes later) {
        return !earlier.topic(TOPIC).equals(later.topic(TOPIC));
    }
}
