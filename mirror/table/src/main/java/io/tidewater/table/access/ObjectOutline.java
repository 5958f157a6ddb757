package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;
import java.util.Objects;

/**
 * Enough of a table, view, function or type, as one look at the source found it, to tell whether it was the same at a position.
 *
 * @param name the {@link #nameOf} it
 * @param columns of a table, the {@link #columnOf} each in the order of their numbers, with 0 for one that has been dropped
 * @param parts stand for its definition. It may gain more and still mean the same, as an enum gains labels.
 * @param stamp that of the {@link SourceFunction} which has this definition, or 0
 * @param since a position from which on it has had this definition. It may have had it a little longer.
 * @param unruled the numbers of the columns that were added to a table, and that none of its own policies has tested yet
 * @param ruledSince the last position at which policies began to test such a column, or 0. Before it, the column may have been unfilled.
 * @param source the number of the source whose name and position those are
 */
public record ObjectOutline(
        long name,
        List<Integer> columns,
        List<Long> parts,
        long stamp,
        long since,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> unruled,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ruledSince,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int source) {
    public ObjectOutline {
        unruled = Objects.requireNonNullElse(unruled, List.of());
    }

    public ObjectOutline in(int furtherSource) {
        return new ObjectOutline(name, columns, parts, stamp, since, unruled, ruledSince, furtherSource);
    }

    public static long nameOf(String schema, String name) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(schema + '\0' + name)
                .asLong();
    }

    /** Never 0. */
    public static int columnOf(String name) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(name).asInt() | 1;
    }

    public boolean hasDroppedColumn(int number) {
        return number <= columns.size() && columns.get(number - 1) == 0;
    }

    /** Whether it has dropped or renamed a column. One that it does not know yet is newer than the look. */
    public boolean lacksColumn(int number, String called) {
        return number <= columns.size() && columns.get(number - 1) != columnOf(called);
    }
}
