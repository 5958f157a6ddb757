package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.MaskSieve;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files that a run's entries name by their places, and their deletes, as one version has them. */
final class RunFiles {
    private record Deleted(Part.Target file, Mask stored, MaskSieve ofStored, Mask recent, MaskSieve ofRecent) {
        boolean hidesAny(int first, int length) {
            return (ofStored.mayHide(first, length) && stored.hidesAny(first, length))
                    || (ofRecent.mayHide(first, length) && recent.hidesAny(first, length));
        }
    }

    /** Absent where the version lacks the file, or the tail stands in for it. */
    private final Part.@Nullable Target[] files;

    /** Filled without a lock. They are immutable, so a thread that misses one only makes it again. */
    private final @Nullable Deleted[] deletes;

    private final TableView view;

    RunFiles(Part.@Nullable Target[] files, TableView view) {
        this.files = files;
        this.view = view;
        deletes = new Deleted[files.length];
    }

    List<Part.Target> all() {
        return Arrays.stream(files).filter(Objects::nonNull).toList();
    }

    /**
     * Keeps those of the chosen rows whose entries stand for a row that the version has, and returns their number. A parent's
     * children are mostly neighbours in their file, and such a stretch takes one look. It may read the store.
     *
     * @param places and {@code fileRows} have one value for each of the rows
     * @param noted is told of each stretch of a file that is there
     */
    int retainLive(long[] places, long[] fileRows, int count, Buffers buffers, RowsByFile.@Nullable Stretches noted) {
        int[] starts = buffers.places;
        int stretches = findStretches(places, fileRows, count, starts);
        int[] rows = buffers.rows;
        int kept = 0;
        for (int i = 0; i < stretches; i++) {
            int from = starts[i];
            int length = (i + 1 < stretches ? starts[i + 1] : count) - from;
            int place = (int) places[from];
            if (files[place] == null) {
                continue;
            }
            Deleted deleted = deletes[place];
            deleted = deleted != null ? deleted : load(place, places, from, count);
            int first = (int) fileRows[from];
            if (noted != null) {
                noted.add(deleted.file, first, length);
            }
            boolean whole = !deleted.hidesAny(first, length);
            if (length == 1) {
                rows[kept] = rows[from];
                kept += whole ? 1 : 0;
            } else if (whole) {
                System.arraycopy(rows, from, rows, kept, kept == from ? 0 : length);
                kept += length;
            } else {
                for (int row = 0; row < length; row++) {
                    rows[kept] = rows[from + row];
                    kept += deleted.hidesAny(first + row, 1) ? 0 : 1;
                }
            }
        }
        return kept;
    }

    private static int findStretches(long[] places, long[] fileRows, int count, int[] starts) {
        int stretches = 1;
        starts[0] = 0;
        for (int i = 1; i < count; i++) {
            long differs = (places[i] ^ places[i - 1]) | (fileRows[i] ^ (fileRows[i - 1] + 1));
            starts[stretches] = i;
            stretches += (int) ((differs | -differs) >>> 63);
        }
        return stretches;
    }

    /** If the file's deletes are cold, those of the block's other files are fetched beside them. */
    private Deleted load(int place, long[] places, int from, int to) {
        Part.Target file = Objects.requireNonNull(files[place]);
        if (!view.hasDeletesAtHand(file)) {
            Arrays.stream(places, from, to)
                    .distinct()
                    .filter(other -> other != place)
                    .mapToObj(other -> files[(int) other])
                    .filter(Objects::nonNull)
                    .forEach(view::readDeletesAhead);
        }
        Mask stored = view.storedDeletes(file);
        Mask recent = file.deletes().recent();
        var deleted = new Deleted(file, stored, stored.sieve(), recent, recent.sieve());
        deletes[place] = deleted;
        return deleted;
    }
}
