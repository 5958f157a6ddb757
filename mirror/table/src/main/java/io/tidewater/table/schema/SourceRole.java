package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.tidewater.base.Json;
import java.util.Optional;
import java.util.Set;

/**
 * What a search path means to one role of the source.
 *
 * @param actsAs its name
 * @param ownSchema what {@code $user} stands for
 * @param closedSchemas those that its search path passes over, for lack of {@code USAGE}
 */
public record SourceRole(String actsAs, String ownSchema, Set<String> closedSchemas) {
    /** Only formats up to 3 have it, in place of the record of access. */
    public static final String TOPIC = "roles";

    /** No role can have this name. It lists the schemas that are not open to all, and each role lists those that it may use. */
    public static final String EVERYONE = "";

    record Stored(String actsAs, Set<String> schemas) {}

    public SourceRole(String actsAs, Set<String> closedSchemas) {
        this(actsAs, actsAs, closedSchemas);
    }

    /** From {@link #TOPIC}. A name that the source lacks stands for itself, and passes over nothing. */
    public static SourceRole stored(Attributes database, String name) {
        return entry(database, name)
                .map(role -> new SourceRole(
                        role.actsAs(),
                        Set.copyOf(Sets.difference(
                                entry(database, EVERYONE).orElseThrow().schemas(), role.schemas()))))
                .orElseGet(() -> new SourceRole(name, Set.of()));
    }

    private static Optional<Stored> entry(Attributes database, String name) {
        return database.get(TOPIC + "." + name).map(json -> Json.parse(json.getBytes(UTF_8), Stored.class));
    }
}
