package io.tidewater.scan.split;

import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Descent;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.List;

/** A file in the role that it has at one position. */
public sealed interface Part extends Statistics {
    DataFile file();

    /** Equal for parts that have the same bytes, whatever their roles. */
    record Identity(String object, long offset, long cutAfter) {}

    default Identity identity() {
        return new Identity(file().object(), file().offset(), Pending.UNCUT);
    }

    /** The column to ask the file for. */
    default Column resolve(Column column) {
        return column;
    }

    default List<Column> resolve(List<Column> columns) {
        return this instanceof Feed ? columns.stream().map(this::resolve).toList() : columns;
    }

    @Override
    default int rows() {
        return file().rows();
    }

    @Override
    default ColumnStats stats(Column column) {
        return adjust(column, file().stats(resolve(column)));
    }

    /** Corrects what the file, or one of its row groups, says about a column. */
    default ColumnStats adjust(Column column, ColumnStats stats) {
        return stats;
    }

    record Target(DataFile file, Deletes deletes, long recency) implements Part {}

    /**
     * @param step its place among the table's pending segments
     * @param through its batch, or the last of the batches that were compacted into it
     * @param cutAfter its changes beyond this position are left out. Its statistics still count them.
     */
    record Pending(Segment segment, int step, long through, long recency, long cutAfter) implements Part {
        public static final long UNCUT = Long.MAX_VALUE;

        @Override
        public DataFile file() {
            return segment.file();
        }

        @Override
        public Identity identity() {
            return new Identity(file().object(), file().offset(), cutAfter);
        }

        @Override
        public Column resolve(Column column) {
            return segment.resolve(column);
        }
    }

    /** A step read as history, with none of its rows hidden. A truncation is one row, in a file that is stored nowhere. */
    record Feed(Step step, DataFile file, Descent descent) implements Part {
        private Feed(Step step, DataFile file) {
            this(step, file, Descent.NONE);
        }

        public Feed with(Descent earlierCopies) {
            return new Feed(step, file, earlierCopies);
        }

        public static Feed of(Step step) {
            return switch (step) {
                case Segment segment -> new Feed(step, segment.file());
                case Truncation truncation ->
                    new Feed(
                            step,
                            fileOf(truncation)
                                    .unplaced()
                                    .at(
                                            "truncation "
                                                    + truncation
                                                            .commit()
                                                            .position()
                                                            .value(),
                                            truncation.sequence()));
            };
        }

        public static EncodedFile fileOf(Truncation truncation) {
            return new ParquetWriter(ChangeColumns.ALL, List.of(ChangeColumns.SEQUENCE.id()))
                    .append(RowBlock.of(
                            LongVector.of(truncation.commit().position().value()),
                            LongVector.of(truncation.sequence()),
                            LongVector.of(truncation.commit().timeMicros()),
                            BytesVector.of("truncate")))
                    .finish();
        }

        @Override
        public long recency() {
            return step.lastPosition().value();
        }

        @Override
        public Column resolve(Column column) {
            return step instanceof Segment segment ? segment.resolve(descent.resolve(column)) : column;
        }

        /** Where the file lacks a column, its deletes are null although the statistics show the default alone. */
        @Override
        public ColumnStats adjust(Column column, ColumnStats stats) {
            return descent.resolve(column).initialDefault().isPresent() && stats.nullCount() == 0
                    ? new ColumnStats(stats.columnId(), SOME_NULLS, stats.nanCount(), stats.min(), stats.max())
                    : stats;
        }
    }
}
