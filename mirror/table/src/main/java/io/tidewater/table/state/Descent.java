package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of a table that lie between a step of its feed and the present, and so how that step's file is read. */
public final class Descent {
    /** For a step that the present copy wrote. */
    public static final Descent NONE = new Descent(List.of());

    private final List<Predecessor> oldestFirst;
    private final Map<Column, Column> resolved = new ConcurrentHashMap<>();

    public Descent(List<Predecessor> oldestFirst) {
        this.oldestFirst = List.copyOf(oldestFirst);
    }

    /** The column to ask the file for. */
    public Column resolve(Column column) {
        if (oldestFirst.isEmpty() || column.id() > TableSchema.ROW_ID.id()) {
            return column;
        }
        return resolved.computeIfAbsent(column, _ -> {
            Column earlier = column;
            for (Predecessor predecessor : oldestFirst.reversed()) {
                earlier = predecessor.resolve(earlier);
            }
            return earlier;
        });
    }

    /** Whether the table still has the columns by which the step's deletes name their rows. */
    public boolean keepsKey(TableSchema table) {
        if (oldestFirst.isEmpty()) {
            return true;
        }
        Set<Integer> shown = table.columns().stream()
                .map(this::resolve)
                .flatMap(column -> Stream.iterate(column, Objects::nonNull, Descent::former))
                .map(Column::id)
                .collect(Collectors.toSet());
        return shown.containsAll(oldestFirst.getFirst().keyColumnIds());
    }

    private static @Nullable Column former(Column column) {
        return FormerColumn.of(column).map(FormerColumn::column).orElse(null);
    }

    public void writeTo(ByteOutput out) {
        out.writeList(oldestFirst, predecessor -> predecessor.writeTo(out));
    }

    public static Descent readFrom(ByteInput in) {
        return new Descent(in.readList(() -> Predecessor.readFrom(in)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Descent descent && oldestFirst.equals(descent.oldestFirst);
    }

    @Override
    public int hashCode() {
        return oldestFirst.size();
    }
}
