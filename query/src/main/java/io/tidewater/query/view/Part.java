package io.tidewater.query.view;

import com.google.common.collect.Lists;
import io.tidewater.query.cache.Waits;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.Mask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file in the role that it has in a view. */
public sealed interface Part extends Statistics {
    CachedFile file();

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
        return Lists.transform(file().groups(), group -> new Group(this, group));
    }

    record Target(CachedFile file, Deletes deletes, DeleteVectors vectors, long recency) implements Part {
        /** The deletes that are kept outside the log. Getting them may read the store. */
        public Mask storedDeletes() {
            var stored = new Deletes(deletes.stored(), Mask.NONE);
            return vectors.isAtHand(stored) ? vectors.mask(stored) : Waits.forStore(() -> vectors.mask(stored));
        }

        /** The deleted rows of a range, as bits that count from its start, or null if there are none. */
        long @Nullable [] deleted(int from, int to) {
            long[] stored = storedDeletes().bits(from, to);
            long[] recent = deletes.recent().bits(from, to);
            if (stored == null || recent == null) {
                return stored == null ? recent : stored;
            }
            Arrays.setAll(stored, word -> stored[word] | recent[word]);
            return stored;
        }
    }

    /**
     * @param step its place among the view's pending segments
     * @param through its batch, or the last of the batches that were compacted into it
     */
    record Pending(CachedFile file, Segment segment, int step, long through, long recency) implements Part {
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
