package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.MaskSieve;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The files that a run's entries name by their places, and their deletes, as one version has them. All its positions share this. */
public final class RunFiles {
    /** Absent where the version lacks the file, or the tail stands in for it. */
    private final Part.@Nullable Target[] files;

    /** Each is set before its sieve. */
    private final Mask[] stored;

    /** Of each file's stored and recent deletes together. Filled without a lock, since two threads make the same. */
    private final AtomicReferenceArray<MaskSieve> sieves;

    RunFiles(Part.@Nullable Target[] files) {
        this.files = files;
        stored = new Mask[files.length];
        sieves = new AtomicReferenceArray<>(files.length);
    }

    void prepare(TableView view) {
        for (int place = 0; place < files.length; place++) {
            Part.Target file = files[place];
            if (file != null && sieves.get(place) == null && view.hasDeletesAtHand(file)) {
                var _ = load(view, place);
            }
        }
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
    int retainLive(
            TableView view,
            long[] places,
            long[] fileRows,
            int count,
            Buffers buffers,
            RowsByFile.@Nullable Stretches noted) {
        int[] starts = buffers.starts;
        int stretches = findStretches(places, fileRows, count, starts);
        int[] rows = buffers.rows;
        int kept = 0;
        for (int i = 0; i < stretches; i++) {
            int from = starts[i];
            int length = starts[i + 1] - from;
            int place = (int) places[from];
            Part.Target file = files[place];
            if (file == null) {
                continue;
            }
            MaskSieve sieve = sieves.get(place);
            sieve = sieve != null ? sieve : loadAmong(view, places, from, count);
            int first = (int) fileRows[from];
            if (noted != null) {
                noted.add(file, first, length);
            }
            boolean whole = !sieve.mayHide(first, length) || !hidesAny(file, place, first, length);

            if (length == 1) {
                rows[kept] = rows[from];
                kept += whole ? 1 : 0;
            } else if (whole) {
                System.arraycopy(rows, from, rows, kept, kept == from ? 0 : length);
                kept += length;
            } else {
                for (int row = 0; row < length; row++) {
                    rows[kept] = rows[from + row];
                    kept += hidesAny(file, place, first + row, 1) ? 0 : 1;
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
        starts[stretches] = count;
        return stretches;
    }

    private boolean hidesAny(Part.Target file, int place, int first, int length) {
        return stored[place].hidesAny(first, length) || file.deletes().recent().hidesAny(first, length);
    }

    /** If the file's deletes are cold, those of the block's other files are fetched beside them. */
    private MaskSieve loadAmong(TableView view, long[] places, int from, int to) {
        int place = (int) places[from];
        if (!view.hasDeletesAtHand(Objects.requireNonNull(files[place]))) {
            Arrays.stream(places, from, to)
                    .distinct()
                    .filter(other -> other != place)
                    .mapToObj(other -> files[(int) other])
                    .filter(Objects::nonNull)
                    .forEach(view::readDeletesAhead);
        }
        return load(view, place);
    }

    private MaskSieve load(TableView view, int place) {
        Part.Target file = Objects.requireNonNull(files[place]);
        Mask mask = view.storedDeletes(file);
        MaskSieve sieve = mask.sieveWith(file.deletes().recent());
        stored[place] = mask;
        sieves.set(place, sieve);
        return sieve;
    }
}
