package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/**
 * A column of the source that holds a {@code regclass} or the like. The log has the name that the object had when the row
 * was written, and a rename writes no row. So the mirror does not store such a column, and a query that uses it fails.
 *
 * @param id gives its place among the stored columns
 * @param type the source's name for it
 */
public record NamingColumn(int id, String name, String type, boolean notNull) {
    public static List<NamingColumn> of(TableSchema table) {
        return table.attributes()
                .get("naming")
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), NamingColumn[].class)))
                .orElse(List.of());
    }
}
