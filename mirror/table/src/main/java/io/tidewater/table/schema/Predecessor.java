package io.tidewater.table.schema;

import com.google.common.collect.ImmutableMap;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How the files of a table are read as those of the new copy that took its place.
 *
 * @param columns by the id that a column has in the new copy's first schema, what to ask the old files for. One that is
 *     not listed did not exist yet.
 * @param keyColumnIds the old table's, which are all that its deletes hold
 */
public record Predecessor(Map<Integer, Column> columns, List<Integer> keyColumnIds) {
    private static final int UNSTORED = 1 << 30;
    private static final String UNKNOWN = "unknown";

    /** An id for the column that no file has. The old files may use its own for something else. */
    public static int unstoredId(Column column) {
        return column.id() | UNSTORED;
    }

    public static boolean isUnstored(Column column) {
        return (column.id() & UNSTORED) != 0;
    }

    /** Stands for a column that existed, and whose values the old files lack. */
    public static Column unknown(Column column) {
        return new Column(
                unstoredId(column),
                column.name(),
                column.type(),
                true,
                Optional.empty(),
                Attributes.of(Map.of(UNKNOWN, "")));
    }

    public static boolean isUnknown(Column column) {
        return column.attributes().get(UNKNOWN).isPresent();
    }

    /** Takes what one would ask the new copy's files for, and gives what to ask the old ones for. */
    public Column resolve(Column column) {
        Optional<FormerColumn> retyped = FormerColumn.of(column);
        if (retyped.isPresent()) {
            Column earlier = resolve(retyped.get().column());
            return isUnknown(earlier)
                    ? unknown(column)
                    : new FormerColumn(earlier, retyped.get().conversion(), column).succeededAs(unstoredId(column));
        }
        Column old = columns.get(column.id());
        if (old == null) {
            return new Column(
                    unstoredId(column),
                    column.name(),
                    column.type(),
                    true,
                    column.initialDefault(),
                    column.attributes());
        }
        return isUnknown(old)
                ? unknown(column)
                : new Column(
                        old.id(),
                        column.name(),
                        column.type(),
                        true,
                        old.initialDefault().map(value -> Values.widen(value, column.type())),
                        FormerColumn.keptIn(column.attributes(), old));
    }

    public void writeTo(ByteOutput out) {
        out.writeList(columns.entrySet(), column -> {
            out.writeVarLong(column.getKey());
            SchemaCodec.writeColumn(out, column.getValue());
        });
        out.writeList(keyColumnIds, id -> out.writeVarLong(id.longValue()));
    }

    public static Predecessor readFrom(ByteInput in) {
        return new Predecessor(
                ImmutableMap.copyOf(in.readList(
                        () -> Map.entry(in.readVarInt(), SchemaCodec.readColumn(in, () -> Attributes.readFrom(in))))),
                in.readList(in::readVarInt));
    }
}
