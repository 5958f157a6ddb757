package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/**
 * A foreign key of the source. The mirror only shows it.
 *
 * @param target the source's oid of the table that it refers to
 * @param onUpdate like {@code onDelete} and {@code match}, the letter in {@code pg_constraint}
 */
public record ForeignKey(
        String name,
        List<Integer> columnIds,
        long target,
        List<Integer> targetColumnIds,
        char onUpdate,
        char onDelete,
        char match,
        boolean deferrable,
        boolean deferred,
        boolean validated) {
    public static final String TOPIC = "foreign_keys";

    public static List<ForeignKey> of(Attributes database, long tableOid) {
        return database.get(TOPIC + "." + tableOid)
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), ForeignKey[].class)))
                .orElse(List.of());
    }
}
