package io.tidewater.table.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.common.collect.ImmutableSortedMap;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the source says of a column, a table or the database beyond its shape, such as a collation. Attributes decide
 * what a query means or who may ask it, never how rows are written. Each feature reads its own through a typed view.
 */
@JsonDeserialize(using = Attributes.FromJson.class)
public record Attributes(@JsonValue ImmutableSortedMap<String, String> values) {
    public static final Attributes NONE = new Attributes(ImmutableSortedMap.of());

    public static Attributes of(Map<String, String> values) {
        return new Attributes(ImmutableSortedMap.copyOf(values));
    }

    public Optional<String> get(String name) {
        return Optional.ofNullable(values.get(name));
    }

    /** Those named {@code topic.NAME}, by NAME. */
    public Attributes topic(String topic) {
        Map<String, String> found = new TreeMap<>();
        namedAfter(topic).forEach((name, value) -> found.put(name.substring(topic.length() + 1), value));
        return of(found);
    }

    /** With all attributes of one {@link #topic} replaced. */
    public Attributes withTopic(String topic, Attributes replacement) {
        Map<String, String> all = new TreeMap<>(values);
        all.keySet().removeAll(namedAfter(topic).keySet());
        replacement.values.forEach((name, value) -> all.put(topic + "." + name, value));
        return of(all);
    }

    /** With one attribute set, or removed. */
    public Attributes with(String name, Optional<String> value) {
        Map<String, String> all = new TreeMap<>(values);
        all.compute(name, (_, _) -> value.orElse(null));
        return of(all);
    }

    private Map<String, String> namedAfter(String topic) {
        return values.subMap(topic + '.', topic + (char) ('.' + 1));
    }

    public void writeTo(ByteOutput out) {
        out.writeList(values.entrySet(), entry -> {
            out.writeString(entry.getKey());
            out.writeString(entry.getValue());
        });
    }

    public static Attributes readFrom(ByteInput in) {
        Map<String, String> values = new TreeMap<>();
        in.readList(() -> Map.entry(in.readString(), in.readString()))
                .forEach(entry ->
                        in.check(values.put(entry.getKey(), entry.getValue()) == null, "an attribute repeats"));
        return of(values);
    }

    /** An absent field means no attributes. */
    static final class FromJson extends JsonDeserializer<Attributes> {
        @Override
        public Attributes deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return of(parser.readValueAs(new TypeReference<Map<String, String>>() {}));
        }

        @Override
        public Attributes getNullValue(DeserializationContext context) {
            return NONE;
        }
    }
}
