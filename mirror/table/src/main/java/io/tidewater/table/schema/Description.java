package io.tidewater.table.schema;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Whether the {@link Attributes} of a PostgreSQL source are all there. Until they are, an absent one proves nothing:
 * releases before 0.3.0 stored none, so any column may have a collation and any table row security. Release 0.3.0
 * stored them with no mark, so attributes that were never marked as begun are all there.
 */
public final class Description {
    public static final String TOPIC = "description";
    public static final Attributes WHOLE = Attributes.of(Map.of("whole", "true"));

    /** Whole for the tables that are there, while more are still joining. */
    public static final Attributes LISTING = Attributes.of(Map.of("whole", "true", "listing", "true"));

    private static final Attributes BEGUN = Attributes.of(Map.of("whole", "false"));
    public static final String LACKING =
            "at this position the mirror does not know the source's collations, defaults and row security";
    public static final String REMEDY = "Capture describes them some seconds after it starts as 0.3.0 or later."
            + " The database applied has them once apply is upgraded too, and has run.";

    private Description() {}

    /** Tells by a database's attributes whether its readers must wait. The built-in source has nothing to describe. */
    public static Predicate<Attributes> isAwaited(ClusterConfig config) {
        boolean awaits = !config.get(Settings.SOURCE_URL).isEmpty();
        return database -> awaits && !isWhole(database);
    }

    /** Whether no capture has even begun to describe the database. */
    public static boolean isAbsent(Attributes database) {
        return !isWhole(database) && database.topic(TOPIC).equals(Attributes.NONE);
    }

    /** Whether a name that the mirror lacks may be that of a table which is about to join it. */
    public static boolean isListing(Attributes database) {
        return database.topic(TOPIC).equals(LISTING);
    }

    /** What to store as the first attributes of a database. */
    public static Attributes begin(Attributes first) {
        return first.topic(TOPIC).equals(WHOLE) ? first : first.withTopic(TOPIC, BEGUN);
    }

    public static boolean isWhole(Attributes database) {
        return database.get(TOPIC + ".whole")
                .map(Boolean::parseBoolean)
                .orElseGet(() -> !database.topic(SourceRole.TOPIC).equals(Attributes.NONE));
    }
}
