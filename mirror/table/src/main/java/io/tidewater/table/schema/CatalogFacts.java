package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.Map;

/** Columns of a table's row in the source's {@code pg_class}, or of a column's in {@code pg_attribute}, that only describe it. */
public final class CatalogFacts {
    private CatalogFacts() {}

    /** By name, those that do not have their usual value. */
    public static Map<String, String> of(Attributes tableOrColumn) {
        return tableOrColumn
                .get("catalog")
                .<Map<String, String>>map(json ->
                        Json.parse(json.getBytes(UTF_8), Attributes.class).values())
                .orElse(Map.of());
    }
}
