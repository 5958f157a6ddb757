package io.tidewater.table.schema;

import com.google.common.collect.Sets;
import io.tidewater.base.Json;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a search path can meet at the source besides mirrored tables.
 *
 * @param unmirrored for every schema, its relations that are not mirrored but share their name with a table elsewhere
 */
public record SourceNames(Map<String, Set<String>> unmirrored) {
    public static final String TOPIC = "names";
    public static final WriterTopics NEW = new WriterTopics("new_names");

    public static SourceNames of(Attributes database) {
        Map<String, Set<String>> unmirrored = new HashMap<>();
        NEW.beside(TOPIC, database)
                .forEach(listed -> listed.values()
                        .forEach((schema, json) -> unmirrored.merge(
                                schema,
                                parse(json),
                                (some, more) -> Sets.union(some, more).immutableCopy())));
        return new SourceNames(unmirrored);
    }

    /** A list with one more relation. */
    public static Attributes with(Attributes listed, String schema, String name) {
        Set<String> names =
                new TreeSet<>(listed.get(schema).map(SourceNames::parse).orElse(Set.of()));
        names.add(name);
        return listed.with(schema, Optional.of(Json.text(names)));
    }

    private static Set<String> parse(String json) {
        return Set.copyOf(List.of(Json.parse(json.getBytes(StandardCharsets.UTF_8), String[].class)));
    }

    public boolean hasSchema(String schema) {
        return unmirrored.containsKey(schema);
    }

    public boolean hasRelation(String schema, String name) {
        return unmirrored.getOrDefault(schema, Set.of()).contains(name);
    }
}
