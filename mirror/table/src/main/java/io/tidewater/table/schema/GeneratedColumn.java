package io.tidewater.table.schema;

import io.tidewater.base.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A column of the source whose values are not in its log, so that the mirror does not store it.
 *
 * @param id gives its place among the stored columns
 * @param type the source's name for it
 * @param expression SQL over the stored columns; empty if the mirror cannot be sure to compute the same
 * @param calls the source's own functions in it
 * @param stored the type in which the source keeps its values; empty if it computes them as they are read, or the mirror never does
 */
public record GeneratedColumn(
        int id,
        String name,
        String type,
        Optional<String> expression,
        List<SourceFunction.Ref> calls,
        Optional<Stored> stored) {
    public GeneratedColumn {
        calls = Objects.requireNonNullElse(calls, List.of());
    }

    public record Stored(long type, int typmod) {}

    /** Whether the mirror computes it while the source stores it, so that the two can differ. */
    public boolean needsCheck() {
        return stored.isPresent() && expression.isPresent();
    }

    public static List<GeneratedColumn> of(Attributes table) {
        return table.get("generated")
                .map(json -> List.of(Json.parse(json.getBytes(StandardCharsets.UTF_8), GeneratedColumn[].class)))
                .orElse(List.of());
    }
}
