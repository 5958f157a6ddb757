package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.List;

/** The domain that a column of a table or view has at the source. */
public record ColumnDomain(int columnId, String namespace, String name, boolean notNull) {
    public static final String TOPIC = "domains";

    public static List<ColumnDomain> of(Attributes database, long relationOid) {
        return database.get(TOPIC + "." + relationOid)
                .map(json -> List.of(Json.parse(json.getBytes(UTF_8), ColumnDomain[].class)))
                .orElse(List.of());
    }
}
