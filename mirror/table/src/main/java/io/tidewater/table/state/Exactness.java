package io.tidewater.table.state;

import com.google.common.collect.ImmutableList;
import io.tidewater.base.Position;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.DroppedFields;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the entries of one of a feed's files that the table's present columns cannot show. They would read as null.
 *
 * @param upgradedAfter see {@link FeedPast}
 */
public record Exactness(TableSchema table, Descent descent, Segment segment, Position upgradedAfter) {

    /**
     * @param rows tests those of the row group
     * @param reason follows the words "an entry"
     */
    public record Flaw(IntPredicate rows, String reason) {}

    /** Whether the column may have a flaw, which only reading it can tell. */
    public boolean isInDoubt(Column column) {
        Column resolved = descent.resolve(column);
        return !ChangeColumns.ALL.contains(column)
                && (Predecessor.isUnknown(resolved)
                        || file().asStored(resolved).id() != resolved.id()
                        || file().strands(resolved)
                        || !descent.keepsKey(table)
                        || mayHaveDroppedFields(resolved)
                        || mayHaveFalseNulls(file().asStored(resolved)));
    }

    /** Format 3 merged the entries from before a change of type that it did not record with nulls for their values. */
    private boolean mayHaveFalseNulls(Column stored) {
        return upgradedAfter.isAfter(Position.ZERO)
                && hasUnrecordedFormer(stored)
                && file().has(stored)
                && file().stats(stored).nullCount() > 0
                && segment.firstPosition().isAtOrBefore(upgradedAfter);
    }

    private static boolean hasUnrecordedFormer(Column column) {
        return FormerColumn.of(column)
                .map(former -> hasUnrecordedFormer(former.column()))
                .orElse(column.id() >= Column.ID_STEP && column.id() < TableSchema.ROW_ID.id());
    }

    private long droppedFieldsBefore(Column resolved) {
        return DroppedFields.before(
                resolved, column -> file().has(column) ? Optional.empty() : FormerColumn.of(column));
    }

    private boolean mayHaveDroppedFields(Column resolved) {
        long before = droppedFieldsBefore(resolved);
        return before > DroppedFields.NEVER
                && (!(segment.stats(ChangeColumns.COMMIT_TIME).min() instanceof Value.OfLong(long first))
                        || first < before);
    }

    private DataFile file() {
        return segment.file();
    }

    /** @param group reads one row group's columns, as the file is to be asked for them */
    public List<Flaw> flaws(Column column, Function<Column, ColumnVector> group) {
        Column resolved = descent.resolve(column);
        Column stored = file().asStored(resolved);
        var operations = (BytesVector) group.apply(ChangeColumns.OPERATION);
        IntPredicate isDelete =
                row -> !operations.isNull(row) && ChangeColumns.operation(operations, row) == Operation.DELETE;
        var flaws = ImmutableList.<Flaw>builder();
        if (!descent.keepsKey(table)) {
            flaws.add(new Flaw(isDelete, "deletes a row by a key that the table no longer has"));
        }
        if (Predecessor.isUnknown(resolved)) {
            flaws.add(new Flaw(
                    isDelete.negate(), "is from when column \"%s\" was not mirrored".formatted(column.name())));
        } else if (file().strands(resolved)) {
            flaws.add(new Flaw(
                    isDelete.negate(),
                    "is from before a change of type of column \"%s\" that an earlier release did not record"
                            .formatted(column.name())));
        } else if (stored.id() != resolved.id()) {
            ColumnVector had = group.apply(stored);
            ColumnVector shown = group.apply(resolved);
            flaws.add(new Flaw(
                    row -> shown.isNull(row) && !had.isNull(row),
                    "has a value in column \"%s\" that the column's new type cannot hold exactly"
                            .formatted(column.name())));
        }
        if (mayHaveDroppedFields(resolved) && group.apply(stored) instanceof BytesVector had) {
            long before = droppedFieldsBefore(resolved);
            var times = (LongVector) group.apply(segment.resolve(ChangeColumns.COMMIT_TIME));
            flaws.add(new Flaw(
                    row -> times.get(row) < before && !had.isNull(row) && DroppedFields.mayBeIn(had.text(row)),
                    "is from an earlier release, and may have a dropped field in column \"%s\""
                            .formatted(column.name())));
        }
        if (mayHaveFalseNulls(stored)) {
            ColumnVector had = group.apply(stored);
            var positions = (LongVector) group.apply(segment.resolve(ChangeColumns.POSITION));
            flaws.add(new Flaw(
                    row -> had.isNull(row) && !isDelete.test(row) && positions.get(row) <= upgradedAfter.value(),
                    "has a null in column \"%s\" that may stand for a value which an earlier release lost at a change of type"
                            .formatted(column.name())));
        }
        return flaws.build();
    }

    /** The reason why one of the file's visible rows cannot be shown, if one cannot. It reads only the columns in doubt. */
    public Optional<String> firstFlaw(ByteSource source, Mask hidden) {
        List<Column> doubted = table.columns().stream().filter(this::isInDoubt).toList();
        return doubted.isEmpty()
                ? Optional.empty()
                : FileIndex.read(file(), source).rowGroups().stream()
                        .flatMap(group -> doubted.stream()
                                .flatMap(column -> flaws(column, wanted -> group.read(source, wanted)).stream())
                                .filter(flaw -> IntStream.range(0, group.rows())
                                        .anyMatch(row -> !hidden.hides(group.firstRow() + row)
                                                && flaw.rows().test(row))))
                        .map(Flaw::reason)
                        .findFirst();
    }
}
