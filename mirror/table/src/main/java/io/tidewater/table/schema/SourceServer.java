package io.tidewater.table.schema;

import java.util.Optional;

/**
 * What a PostgreSQL source says of itself and of the database's name, locale and encoding.
 *
 * @param version its major one
 * @param provider as {@code pg_database} has it, like the locales; those that it lacks are empty
 */
public record SourceServer(
        int version,
        String provider,
        String collate,
        String ctype,
        String locale,
        String encoding,
        Optional<String> database) {
    /** Within that of the {@link SessionDefaults}. */
    public static final String TOPIC = "server";

    /** With the built-in source's values for what is not known. */
    public static SourceServer of(Attributes database) {
        Attributes topic = database.topic(SessionDefaults.TOPIC).topic(TOPIC);
        return new SourceServer(
                Integer.parseInt(topic.get("version").orElse("15")),
                topic.get("provider").orElse("c"),
                topic.get("collate").orElse("C"),
                topic.get("ctype").orElse("C.UTF-8"),
                topic.get("locale").orElse(""),
                topic.get("encoding").orElse("UTF8"),
                topic.get("database"));
    }

    /** Its {@code server_version_num}. */
    public static int releaseOf(Attributes database) {
        return database.topic(SessionDefaults.TOPIC)
                .topic(TOPIC)
                .get("release")
                .map(Integer::valueOf)
                .orElseGet(() -> of(database).version() * 10_000);
    }
}
