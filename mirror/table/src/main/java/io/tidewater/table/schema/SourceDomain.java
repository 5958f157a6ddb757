package io.tidewater.table.schema;

import io.tidewater.base.Json;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * What a cast to one of the source's domains does. The domains under it count as part of it.
 *
 * @param base the first type under it that is no domain, as {@link ColumnType#sourceName}. It is empty for a type
 *     that is listed only since it can hide a domain of its name.
 * @param obstacle why it cannot be cast to here
 * @param oids its own, and those of the types under it
 */
public record SourceDomain(
        String base, boolean notNull, List<Check> checks, Optional<String> obstacle, List<Long> oids) {
    public static final String TOPIC = "domain_types";

    /** The oids of the types that DDL has touched, and the names that domains have since. */
    public static final WriterTopics CHANGED = new WriterTopics("changed_domains");

    /** @param condition over {@code VALUE} */
    public record Check(String name, String condition) {}

    public static boolean exists(Attributes database, String schema, String name) {
        String key = key(schema, name);
        return database.get(TOPIC + "." + key).isPresent() || hasChanged(database, key);
    }

    /** @throws PgException if it has changed since capture last read it */
    public static Optional<SourceDomain> find(Attributes database, String schema, String name) {
        String key = key(schema, name);
        Optional<SourceDomain> known = database.get(TOPIC + "." + key)
                .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), SourceDomain.class));
        if (hasChanged(database, key)
                || known.stream()
                        .flatMap(domain -> domain.oids.stream())
                        .anyMatch(oid -> hasChanged(database, oid.toString()))) {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "domain \"%s\" has just changed, and is being described again".formatted(name))
                    .withHint("Try again in a moment.");
        }
        return known.filter(domain -> !domain.base.isEmpty());
    }

    private static boolean hasChanged(Attributes database, String key) {
        return CHANGED.writers(database).stream()
                .anyMatch(writer -> database.get(CHANGED.of(writer) + "." + key).isPresent());
    }

    private static String key(String schema, String name) {
        return Quoting.identifier(schema) + "." + Quoting.identifier(name);
    }
}
