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

    /** Of each file's stored and recent deletes together. Each is set once. */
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
                load(view, place);
            }
        }
    }

    List<Part.Target> all() {
        return Arrays.stream(files).filter(Objects::nonNull).toList();
    }

    /**
     * Keeps those of the chosen rows whose entries stand for a row that the version has, and returns their number. Each of the
     * buffers' stretches, which must be {@linkplain Stretches#byFileRow by rows of files}, takes one look. It may read the store.
     *
     * @param noted is told of each stretch of a file that is there
     */
    int retainLive(TableView view, int count, Buffers buffers, RowsByFile.@Nullable Noted noted) {
        Stretches stretches = buffers.stretches;
        int[] suspects = buffers.found;
        int listed = 0;
        long[] words = buffers.numbers;
        long[] places = stretches.codes;
        long[] fileRows = stretches.fileRows;
        int size = stretches.size();
        for (int i = 0; i < size; i++) {
            if (sieves.get((int) places[i]) == null && files[(int) places[i]] != null) {
                loadAmong(view, stretches, i);
            }
        }
        for (int i = 0; i < size; i++) {
            MaskSieve sieve = sieves.getPlain((int) places[i]);
            words[i] = sieve == null ? 0 : sieve.wordOf((int) fileRows[i]);
        }
        for (int i = 0; i < size; i++) {
            MaskSieve sieve = sieves.getPlain((int) places[i]);
            suspects[listed] = i;
            listed += sieve == null ? 1 : sieve.chanceOf(words[i], (int) fileRows[i], stretches.length(i));
        }
        for (int i = 0; noted != null && i < stretches.size(); i++) {
            Part.Target file = files[(int) stretches.codes[i]];
            if (file != null) {
                noted.add(file, (int) stretches.fileRows[i], stretches.length(i));
            }
        }
        int firstRemoved = count;
        for (int i = listed - 1; i >= 0; i--) {
            firstRemoved =
                    removeHidden(stretches, suspects[i], buffers.rows) ? stretches.starts[suspects[i]] : firstRemoved;
        }
        return Stretches.withoutRemoved(buffers.rows, firstRemoved, count);
    }

    /** Returns whether there were any. */
    private boolean removeHidden(Stretches stretches, int stretch, int[] rows) {
        int place = (int) stretches.codes[stretch];
        Part.Target file = files[place];
        int first = (int) stretches.fileRows[stretch];
        int length = stretches.length(stretch);
        if (file != null && !hidesAny(file, place, first, length)) {
            return false;
        }
        boolean all = file == null
                || length == 1
                || stored[place].hidesAll(first, length)
                || file.deletes().recent().hidesAll(first, length);
        for (int row = 0; row < length; row++) {
            if (all || hidesAny(Objects.requireNonNull(file), place, first + row, 1)) {
                Stretches.remove(rows, stretches.starts[stretch] + row);
            }
        }
        return true;
    }

    private boolean hidesAny(Part.Target file, int place, int first, int length) {
        return stored[place].hidesAny(first, length) || file.deletes().recent().hidesAny(first, length);
    }

    /** If the file's deletes are cold, those of the block's other files are fetched beside them. */
    private void loadAmong(TableView view, Stretches stretches, int from) {
        int place = (int) stretches.codes[from];
        if (!view.hasDeletesAtHand(Objects.requireNonNull(files[place]))) {
            Arrays.stream(stretches.codes, from, stretches.size())
                    .distinct()
                    .filter(other -> other != place)
                    .mapToObj(other -> files[(int) other])
                    .filter(Objects::nonNull)
                    .forEach(view::readDeletesAhead);
        }
        load(view, place);
    }

    private void load(TableView view, int place) {
        Part.Target file = Objects.requireNonNull(files[place]);
        Mask mask = view.storedDeletes(file);
        MaskSieve sieve = mask.sieveWith(file.deletes().recent());
        stored[place] = mask;
        sieves.compareAndSet(place, null, sieve);
    }
}
