package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/**
 * The sequence of a mirrored serial or identity column. Those of one table are one attribute of the database.
 *
 * @param catalog its row in {@code pg_sequences}, without its owner and its last value
 */
public record OwnedSequence(Attributes catalog) {
    public static final String TOPIC = "sequences";

    public boolean isCalled(String schema, String name) {
        return schema.equals(catalog.values().get("schemaname"))
                && name.equals(catalog.values().get("sequencename"));
    }

    public static List<OwnedSequence> of(Attributes database, TableSchema table) {
        return SourceView.oidOf(table)
                .flatMap(oid -> database.get(TOPIC + "." + oid))
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), OwnedSequence[].class)))
                .orElse(List.of());
    }
}
