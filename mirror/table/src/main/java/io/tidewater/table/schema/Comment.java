package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/**
 * A comment at the source.
 *
 * @param columnId 0 for the table or view itself
 */
public record Comment(int columnId, String text) {
    public static final String TOPIC = "comments";

    public static List<Comment> of(Attributes database, long relationOid) {
        return database.get(TOPIC + "." + relationOid)
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), Comment[].class)))
                .orElse(List.of());
    }
}
