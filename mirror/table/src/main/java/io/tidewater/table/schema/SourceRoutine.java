package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.tidewater.base.Json;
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

    public static final WriterTopics NEW = new WriterTopics("new_routines");

    public SourceRoutine {
        requireNonNull(schema);
        parameters = List.copyOf(parameters);
    }

    /** A type, or an array of it. In place of a domain stands its base. */
    public record Type(String schema, String name, boolean array) {
        public Type {
            requireNonNull(schema);
            requireNonNull(name);
        }
    }

    public static Map<String, List<SourceRoutine>> byName(Attributes database) {
        SetMultimap<String, SourceRoutine> routines = LinkedHashMultimap.create();
        NEW.beside(TOPIC, database)
                .forEach(listed -> listed.values()
                        .forEach((name, json) -> routines.putAll(
                                name, List.of(Json.parse(json.getBytes(UTF_8), SourceRoutine[].class)))));
        return Map.copyOf(Maps.transformValues(routines.asMap(), List::copyOf));
    }

    public static Attributes attributes(Map<String, List<SourceRoutine>> byName) {
        return Attributes.of(Maps.transformValues(byName, routines -> Json.text(List.copyOf(routines))));
    }
}
