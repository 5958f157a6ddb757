package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.UserType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the source's catalog says of one of its own types that a mirrored column has or holds.
 *
 * @param catalog columns of its row in {@code pg_type}, by name
 * @param arrayName the name of the type of its arrays
 * @param fields those of a composite. Empty for any other type, and for the row of a table, which may have excluded columns.
 * @param bounds the type of a range's bounds
 * @param partner a range's multirange, or the reverse
 */
public record SourceType(
        Map<String, String> catalog,
        Optional<String> arrayName,
        Optional<List<Field>> fields,
        Optional<String> bounds,
        Optional<String> partner) {
    public static final String TOPIC = "types";

    /** @param refined see {@link SourceView.Output} */
    public record Field(int number, String name, String type, int modifier, boolean refined) {}

    /** Empty for some seconds after a column first has the type. */
    public static Optional<SourceType> of(Attributes database, UserType type) {
        return database.get(TOPIC + "." + Quoting.identifier(type.schema()) + "." + Quoting.identifier(type.typeName()))
                .map(json -> Json.parse(json.getBytes(UTF_8), SourceType.class));
    }
}
