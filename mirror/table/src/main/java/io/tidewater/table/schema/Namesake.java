package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/**
 * A function, operator, collation, or configuration or dictionary of text search, that shares its name with another of its
 * kind. They are listed only for the kinds that a column can name.
 *
 * @param type the one that names it without its arguments, such as {@code regproc}
 * @param name as PostgreSQL prints it
 * @param arguments their types in parentheses, as in a {@code regprocedure}, or empty for a kind that has none
 */
public record Namesake(String type, String schema, String name, String arguments) {
    public static final String TOPIC = "namesakes";

    /** Those of one kind and name are together. */
    public static List<List<Namesake>> groups(Attributes database) {
        return database.topic(TOPIC).values().values().stream()
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), Namesake[].class)))
                .toList();
    }
}
