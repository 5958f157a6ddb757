package io.tidewater.table.schema;

import io.tidewater.base.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * A column of the source that the settings keep out of the mirror.
 *
 * @param id gives its place among the stored columns
 */
public record ExcludedColumn(int id, String name) {
    public static List<ExcludedColumn> of(TableSchema table) {
        return of(table.attributes());
    }

    public static Attributes listedIn(Attributes table, List<ExcludedColumn> columns) {
        return table.with("excluded", Optional.of(Json.text(columns)));
    }

    public static List<ExcludedColumn> of(Attributes table) {
        return table.get("excluded")
                .map(json -> List.of(Json.parse(json.getBytes(StandardCharsets.UTF_8), ExcludedColumn[].class)))
                .orElse(List.of());
    }
}
