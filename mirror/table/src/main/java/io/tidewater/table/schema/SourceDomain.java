package io.tidewater.table.schema;

import io.tidewater.base.Json;
import io.tidewater.pgsql.lexer.Quoting;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * What a cast to one of the source's domains does. The domains under it count as part of it.
 *
 * @param base the first type under it that is no domain, as {@link ColumnType#sourceName}
 * @param obstacle why it cannot be cast to here
 */
public record SourceDomain(String base, boolean notNull, List<Check> checks, Optional<String> obstacle) {
    public static final String TOPIC = "domain_types";

    /** @param condition over {@code VALUE} */
    public record Check(String name, String condition) {}

    public static Optional<SourceDomain> find(Attributes database, String schema, String name) {
        return database.get(TOPIC + "." + Quoting.identifier(schema) + "." + Quoting.identifier(name))
                .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), SourceDomain.class));
    }
}
