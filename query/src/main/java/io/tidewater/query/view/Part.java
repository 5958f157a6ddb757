package io.tidewater.query.view;

import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Mask;
import java.util.List;
import java.util.function.Supplier;

/** A file in the role that it has in a view. */
public sealed interface Part extends Statistics {
    CachedFile file();

    /** About the position of its newest row. It guides warming, and never decides an answer. */
    long recency();

    /** The column to ask the file for. */
    default Column resolve(Column column) {
        return column;
    }

    @Override
    default int rows() {
        return file().description().rows();
    }

    @Override
    default ColumnStats stats(Column column) {
        return adjust(column, file().description().stats(resolve(column)));
    }

    /** Corrects what the file, or one of its row groups, says about a column. */
    default ColumnStats adjust(Column column, ColumnStats stats) {
        return stats;
    }

    /** May read the file's index. */
    default List<Group> groups() {
        return file().groups().stream().map(group -> new Group(this, group)).toList();
    }

    /** @param deletes the rows that are hidden at the version's position; getting them may read the store */
    record Target(CachedFile file, Supplier<Mask> deletes, long recency) implements Part {}

    /**
     * @param step its place among the view's pending segments
     * @param through where the batch, or the compacted span of batches, that holds the segment ends
     */
    record Pending(CachedFile file, Segment segment, int step, long through) implements Part {
        @Override
        public long recency() {
            return through;
        }

        @Override
        public Column resolve(Column column) {
            return segment.resolve(column);
        }
    }

    /** A segment read as history, with none of its rows hidden. */
    record Feed(CachedFile file, Segment segment) implements Part {
        @Override
        public long recency() {
            return segment.lastPosition();
        }

        @Override
        public Column resolve(Column column) {
            return segment.resolve(column);
        }

        /** Where the file lacks a column, its deletes are null although the statistics show the default alone. */
        @Override
        public ColumnStats adjust(Column column, ColumnStats stats) {
            return column.initialDefault().isPresent() && stats.nullCount() == 0
                    ? new ColumnStats(stats.columnId(), SOME_NULLS, stats.nanCount(), stats.min(), stats.max())
                    : stats;
        }
    }
}
