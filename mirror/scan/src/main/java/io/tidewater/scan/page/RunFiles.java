package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.vector.Mask;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files that a run's entries name by their places, and their deletes, as one version has them. */
final class RunFiles {
    /** Absent where the version lacks the file, or the tail stands in for it. */
    private final Part.@Nullable Target[] files;

    /** Filled without a lock. Masks are immutable, so a thread that misses one only looks it up again. */
    private final @Nullable Mask[] stored;

    private final TableView view;

    RunFiles(Part.@Nullable Target[] files, TableView view) {
        this.files = files;
        this.view = view;
        stored = new Mask[files.length];
    }

    List<Part.Target> all() {
        return Arrays.stream(files).filter(Objects::nonNull).toList();
    }

    /**
     * Keeps those of the rows whose entries stand for a row that the version has, and returns their number. A parent's children
     * are mostly neighbours in their file, and such a stretch takes one look. It may read the store.
     *
     * @param places and {@code fileRows} have one value for each of the rows
     * @param noted is told of each stretch of a file that is there
     */
    int retainLive(long[] places, long[] fileRows, int[] rows, int count, RowsByFile.@Nullable Stretches noted) {
        int kept = 0;
        for (int from = 0, to = 1; from < count; from = to++) {
            long place = places[from];
            long shift = fileRows[from] - from;
            while (to < count && fileRows[to] == shift + to && places[to] == place) {
                to++;
            }
            Part.Target file = files[(int) place];
            if (file == null) {
                continue;
            }
            if (noted != null) {
                noted.add(file, (int) fileRows[from], to - from);
            }
            Mask old = stored[(int) place];
            old = old != null ? old : load(file, places, from, count);
            Mask recent = file.deletes().recent();
            int first = (int) fileRows[from];
            if (!old.hidesAny(first, to - from) && !recent.hidesAny(first, to - from)) {
                if (kept != from) {
                    System.arraycopy(rows, from, rows, kept, to - from);
                }
                kept += to - from;
            } else if (to - from > 1) {
                for (int i = from; i < to; i++) {
                    rows[kept] = rows[i];
                    kept += old.hides((int) fileRows[i]) || recent.hides((int) fileRows[i]) ? 0 : 1;
                }
            }
        }
        return kept;
    }

    /** If the file's deletes are cold, those of the block's other files are fetched beside them. */
    private Mask load(Part.Target file, long[] places, int from, int count) {
        if (!view.hasDeletesAtHand(file)) {
            Arrays.stream(places, from, count)
                    .distinct()
                    .filter(place -> place != places[from])
                    .mapToObj(place -> files[(int) place])
                    .filter(Objects::nonNull)
                    .forEach(view::readDeletesAhead);
        }
        Mask mask = view.storedDeletes(file);
        stored[(int) places[from]] = mask;
        return mask;
    }
}
