package io.tidewater.apply.indexes;

import com.google.common.collect.Lists;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.PageSplicer;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes one run's entries those of the run that it is merged into: each gets its file's new place, and those whose rows have gone are left out. */
final class Renumbering implements PartMerger.Adoption {
    /** A page is copied with the entries of deleted rows, if they are no more than this share. */
    private static final double MOST_DELETED = 0.25;

    private final EntryLayout layout;
    private final List<Integer> columnIds;
    /** By old place. Null for a file that has gone. */
    private final @Nullable Mask[] deleted;

    private final int[] places;

    /** @param masks by id, for those of the new run's files that the table still has */
    Renumbering(EntryLayout layout, IndexRun run, List<Long> newFileIds, Map<Long, Mask> masks) {
        this.layout = layout;
        columnIds = layout.columns().stream().map(Column::id).toList();
        places = run.fileIds().stream()
                .mapToInt(id -> Collections.binarySearch(newFileIds, id))
                .toArray();
        deleted = new Mask[places.length];
        for (int place = 0; place < places.length; place++) {
            deleted[place] = masks.get(run.fileIds().get(place));
        }
    }

    @Override
    public RowBlock adopt(RowBlock entries) {
        int fileColumn = layout.placeOf(IndexPages.FILE.id());
        long[] old = ((LongVector) entries.column(fileColumn)).values();
        int[] live = live(old, ((LongVector) entries.column(fileColumn + 1)).values());
        List<ColumnVector> columns = new ArrayList<>(entries.columns());
        columns.set(fileColumn, newPlaces(old));
        return live.length == old.length ? new RowBlock(columns) : new RowBlock(columns).take(live);
    }

    /** What a dropped column or a removed file held must leave the bucket, so a page with any of that is not copied. */
    @Override
    public Optional<EncodedFile> copy(DataFile page, ParquetReader reader) {
        List<RowGroup> groups = reader.index().rowGroups();
        if (groups.size() != 1
                || !columnIds.equals(Lists.transform(
                        groups.getFirst().chunks(), chunk -> chunk.stats().columnId()))) {
            return Optional.empty();
        }
        long[] old = ((LongVector) groups.getFirst().read(reader.source(), IndexPages.FILE)).values();
        for (long place : old) {
            if (deleted[(int) place] == null) {
                return Optional.empty();
            }
        }
        long[] rows = ((LongVector) groups.getFirst().read(reader.source(), IndexPages.ROW)).values();
        return old.length - live(old, rows).length > MOST_DELETED * old.length
                ? Optional.empty()
                : Optional.of(PageSplicer.withColumn(page, reader, IndexPages.FILE, newPlaces(old)));
    }

    private int[] live(long[] old, long[] rows) {
        int[] live = new int[old.length];
        int count = 0;
        // A parent's children are neighbours in their file, and are asked about together.
        for (int from = 0, to = 1; from < old.length; from = to++) {
            while (to < old.length && old[to] == old[from] && rows[to] == rows[to - 1] + 1) {
                to++;
            }
            Mask mask = deleted[(int) old[from]];
            if (mask != null) {
                boolean allLive = to - from > 1 && !mask.bitmap().intersects(rows[from], rows[to - 1] + 1);
                for (int at = from; at < to; at++) {
                    if (allLive || !mask.hides((int) rows[at])) {
                        live[count++] = at;
                    }
                }
            }
        }
        return count == live.length ? live : Arrays.copyOf(live, count);
    }

    private LongVector newPlaces(long[] old) {
        long[] renumbered = new long[old.length];
        for (int at = 0; at < old.length; at++) {
            renumbered[at] = places[(int) old[at]];
        }
        return LongVector.of(renumbered);
    }
}
