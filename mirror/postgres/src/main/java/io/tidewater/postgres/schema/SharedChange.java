package io.tidewater.postgres.schema;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A change to what descriptions depend on, made without a lock on their tables. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = SharedChange.Schema.class, name = "schema"),
    @JsonSubTypes.Type(value = SharedChange.Labels.class, name = "labels"),
    @JsonSubTypes.Type(value = SharedChange.EnumName.class, name = "enum_name"),
    @JsonSubTypes.Type(value = SharedChange.Restriction.class, name = "restriction")
})
public sealed interface SharedChange {
    /** The oid of the schema, type or table. */
    long object();

    long writer();

    default boolean isOfEnum() {
        return this instanceof Labels || this instanceof EnumName;
    }

    /**
     * A schema now has this name.
     *
     * @param quoted as in {@link SourceColumn#typeName}
     */
    record Schema(long object, long writer, String name, Optional<String> quoted) implements SharedChange {}

    /**
     * An enum now has these labels.
     *
     * @param list as in {@link SourceColumn#typeName}
     * @param places by oid, what orders the labels
     * @param dated if the writer had an old snapshot, the labels that it did not write itself. It may also lack some.
     */
    record Labels(
            long object,
            long writer,
            Map<Long, String> labels,
            String list,
            Map<Long, Double> places,
            Optional<Set<Long>> dated)
            implements SharedChange {
        public Labels {
            places = Objects.requireNonNullElse(places, Map.of());
        }

        Labels after(Labels earlier) {
            if (dated.isEmpty() || earlier.places.isEmpty()) {
                return this;
            }
            Map<Long, String> all = new HashMap<>(labels);
            Map<Long, Double> order = new HashMap<>(places);
            earlier.labels.forEach((oid, label) -> {
                if (!labels.containsKey(oid) || dated.get().contains(oid)) {
                    all.put(oid, label);
                    order.put(oid, requireNonNull(earlier.places.get(oid)));
                }
            });
            String literals = order.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .map(place -> requireNonNull(all.get(place.getKey())))
                    .map(label -> (label.contains("\\") ? "E" : "") + Quoting.literal(label.replace("\\", "\\\\")))
                    .collect(Collectors.joining(","));
            return new Labels(object, writer, all, literals, order, Optional.empty());
        }
    }

    /**
     * An enum now has this name. Both its parts are quoted as in {@link SourceColumn#typeName}.
     *
     * @param object the type of its arrays, since its own oid stands for its labels
     * @param name empty if only its schema was renamed
     */
    record EnumName(long object, long writer, long type, long schema, String namespace, Optional<String> name)
            implements SharedChange {
        EnumName after(EnumName earlier) {
            if (name.isPresent()) {
                return this;
            }
            // If it has left the schema, the rename of that does not concern it.
            return new EnumName(
                    object,
                    writer,
                    type,
                    earlier.schema,
                    schema == earlier.schema ? namespace : earlier.namespace,
                    earlier.name);
        }

        EnumName in(Schema renamed, long lastWriter) {
            return new EnumName(
                    object, lastWriter, type, schema, renamed.quoted().orElse(namespace), name);
        }
    }

    /** A table that is too firmly locked to be described now hides some of its rows or columns from some roles. */
    record Restriction(long object, long writer, String restriction) implements SharedChange {}
}
