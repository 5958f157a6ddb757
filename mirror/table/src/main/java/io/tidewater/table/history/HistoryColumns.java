package io.tidewater.table.history;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The columns that give a version of a row its span. */
public final class HistoryColumns {
    /** A segment's own position, so that a target file has it too. One that was compacted before the history began shows 0. */
    public static final Column FROM_POSITION = since(ChangeColumns.POSITION, "_from_position", 0);

    public static final Column FROM_TIME = since(ChangeColumns.COMMIT_TIME, "_from_time", 0);
    public static final Column TO_POSITION = until(2_000_000_005, "_to_position", Kind.BIGINT);
    public static final Column TO_TIME = until(2_000_000_006, "_to_time", Kind.TIMESTAMPTZ);
    public static final Column ENDED_BY = until(2_000_000_007, "_ended_by", Kind.TEXT);

    public static final List<Column> ALL = List.of(FROM_POSITION, TO_POSITION, FROM_TIME, TO_TIME, ENDED_BY);

    /** Compaction leaves it out, and keeps only rows that no later change of their commit has replaced. */
    public static final Column SEQUENCE = since(ChangeColumns.SEQUENCE, "_sequence", Long.MAX_VALUE);

    /** Null in the files that compaction has written. */
    public static final Column OPERATION = until(ChangeColumns.OPERATION.id(), "_op", Kind.TEXT);

    /** What {@link Endings} needs of a stored row, besides its key. */
    public static final List<Column> OF_CHANGE = List.of(FROM_POSITION, FROM_TIME, SEQUENCE, OPERATION);

    private HistoryColumns() {}

    public static boolean isOne(int columnId) {
        return columnId >= FROM_POSITION.id() && columnId <= ENDED_BY.id();
    }

    /** The table as compaction must write it while it has a history. */
    public static TableSchema dated(TableSchema table) {
        return extended(table, List.of(FROM_POSITION, FROM_TIME));
    }

    public static TableSchema extended(TableSchema table, List<Column> more) {
        return new TableSchema(
                table.id(),
                table.version(),
                table.namespace(),
                table.name(),
                joined(table.columns(), more),
                table.keyColumnIds(),
                table.attributes());
    }

    public static <T> List<T> joined(List<? extends T> first, List<? extends T> more) {
        return Stream.<T>concat(first.stream(), more.stream()).toList();
    }

    /** The least value that a file has in one of them. */
    public static long least(DataFile file, Column column) {
        return ValueOrder.number(requireNonNull(file.stats(column).min()));
    }

    public static long greatest(DataFile file, Column column) {
        return ValueOrder.number(requireNonNull(file.stats(column).max()));
    }

    private static Column since(Column stored, String name, long lacking) {
        return new Column(stored.id(), name, stored.type(), false, Optional.of(new Value.OfLong(lacking)));
    }

    private static Column until(int id, String name, Kind kind) {
        return new Column(id, name, ColumnType.of(kind), true);
    }
}
