package io.tidewater.apply.indexes;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.vector.Mask;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes one run's entries those of the run that it is merged into: each gets its file's new place, and those whose rows have gone are left out. */
final class Renumbering implements PageMerger.Adoption {
    private final int fileColumn;
    /** By old place. Null for a file that has gone. */
    private final @Nullable Mask[] deleted;

    private final int[] places;

    /** @param masks by id, for those of the new run's files that the table still has */
    Renumbering(EntryLayout layout, IndexRun run, List<Long> newFileIds, Map<Long, Mask> masks) {
        fileColumn = layout.placeOf(IndexPages.FILE.id());
        places = run.fileIds().stream()
                .mapToInt(id -> Collections.binarySearch(newFileIds, id))
                .toArray();
        deleted = new Mask[places.length];
        for (int place = 0; place < places.length; place++) {
            deleted[place] = masks.get(run.fileIds().get(place));
        }
    }

    @Override
    public int adopt(EntryBuffer entries, int first, int end, int[] kept) {
        long[] files = entries.column(fileColumn).numbers();
        long[] rows = entries.column(fileColumn + 1).numbers();
        int count = 0;
        // A parent's children are neighbours in their file, and are asked about together.
        for (int from = first, to = first + 1; from < end; from = to++) {
            int old = (int) files[from];
            while (to < end && files[to] == old && rows[to] == rows[to - 1] + 1) {
                to++;
            }
            Mask mask = deleted[old];
            if (mask != null) {
                boolean allLive = to - from > 1 && !mask.bitmap().intersects(rows[from], rows[to - 1] + 1);
                for (int at = from; at < to; at++) {
                    files[at] = places[old];
                    if (allLive || !mask.hides((int) rows[at])) {
                        kept[count++] = at;
                    }
                }
            }
        }
        return count;
    }
}
