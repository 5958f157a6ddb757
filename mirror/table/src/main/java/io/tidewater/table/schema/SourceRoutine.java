package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A function or operator of the source's own that has the name of one of PostgreSQL's, or a cast by a function of its own.
 *
 * @param parameters for a cast, the types that it leads from and to
 * @param required how many of them have no default
 * @param variadic whether the last may be given several times
 * @param repeatsBuiltIn whether one of PostgreSQL's has the very same parameters
 */
public record SourceRoutine(
        String schema, List<Type> parameters, int required, boolean variadic, boolean repeatsBuiltIn) {
    public static final String TOPIC = "routines";

    /** The name under which casts are listed. */
    public static final String CAST = "cast";

    /** A type, or an array of it. In place of a domain stands its base. */
    public record Type(String schema, String name, boolean array) {}

    public static Map<String, List<SourceRoutine>> byName(Attributes database) {
        Map<String, List<SourceRoutine>> routines = new HashMap<>();
        database.topic(TOPIC)
                .values()
                .forEach((name, json) ->
                        routines.put(name, List.of(Json.parse(json.getBytes(UTF_8), SourceRoutine[].class))));
        return routines;
    }
}
