package io.tidewater.table.schema;

import io.tidewater.base.Json;
import java.util.List;
import java.util.Optional;

/**
 * The names that a table or view may have taken at the source, and under which the mirror has none yet. A read of one
 * must wait, and not go on to a namesake later on the search path.
 */
public record AwaitedNames(Attributes names) {
    public static final String TOPIC = "awaited";

    public static AwaitedNames of(Attributes database) {
        return new AwaitedNames(database.topic(TOPIC));
    }

    public AwaitedNames with(String schema, String name) {
        return new AwaitedNames(names.with(key(schema, name), Optional.of("")));
    }

    public AwaitedNames without(String schema, String name) {
        return new AwaitedNames(names.with(key(schema, name), Optional.empty()));
    }

    /** The name of a feed or a history counts as that of its table. */
    public boolean contains(String schema, String name) {
        return !names.values().isEmpty()
                && (names.get(key(schema, name)).isPresent()
                        || names.get(key(schema, name.replaceFirst("\\$(changes|history)$", "")))
                                .isPresent());
    }

    public boolean hasSchema(String schema) {
        return names.values().keySet().stream().anyMatch(key -> key.startsWith("[" + Json.text(schema) + ","));
    }

    private static String key(String schema, String name) {
        return Json.text(List.of(schema, name));
    }
}
