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
    private record Deleted(Mask stored, Mask recent) {
        boolean hidesAny(int first, int length) {
            return stored.hidesAny(first, length) || recent.hidesAny(first, length);
        }
    }

    /** Absent where the version lacks the file, or the tail stands in for it. */
    private final Part.@Nullable Target[] files;

    /** Each is set before its sieve. */
    private final Deleted[] deleted;

    /** Of each file's stored and recent deletes together, and set once. A small tenant meets another file at nearly every row. */
    private final AtomicReferenceArray<MaskSieve> sieves;

    RunFiles(Part.@Nullable Target[] files) {
        this.files = files;
        deleted = new Deleted[files.length];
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

    /** Notes those of the stretches whose file is there. They must be {@linkplain Stretches#byFileRow by rows of files}. */
    void note(Stretches stretches, RowsByFile.Noted noted) {
        for (int i = 0; i < stretches.size(); i++) {
            Part.Target file = files[(int) stretches.codes[i]];
            if (file != null) {
                noted.add(file, (int) stretches.fileRows[i], stretches.length(i));
            }
        }
    }

    /**
     * Hides the rows whose entries stand for none that the version has. Each of the buffers' stretches, which must divide them
     * {@linkplain Stretches#byFileRow by rows of files}, takes one look. It may read the store.
     */
    void hideDeleted(TableView view, int[] rows, Buffers buffers, HiddenRows hidden) {
        Stretches stretches = buffers.stretches;
        int[] suspects = buffers.found;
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
        int listed = 0;
        for (int i = 0; i < size; i++) {
            MaskSieve sieve = sieves.getPlain((int) places[i]);
            suspects[listed] = i;
            listed += sieve == null ? 1 : sieve.chanceOf(words[i], (int) fileRows[i], stretches.length(i));
        }
        for (int i = 0; i < listed; i++) {
            hideDeleted(stretches, suspects[i], rows, hidden);
        }
    }

    private void hideDeleted(Stretches stretches, int stretch, int[] rows, HiddenRows hidden) {
        int place = (int) stretches.codes[stretch];
        Deleted known = files[place] == null ? null : deleted[place];
        int first = (int) stretches.fileRows[stretch];
        int length = stretches.length(stretch);
        if (known != null && !known.hidesAny(first, length)) {
            return;
        }
        boolean all = known == null
                || length == 1
                || known.stored.hidesAll(first, length)
                || known.recent.hidesAll(first, length);
        for (int row = 0; row < length; row++) {
            if (all || Objects.requireNonNull(known).hidesAny(first + row, 1)) {
                hidden.hide(rows[stretches.starts[stretch] + row]);
            }
        }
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
        Mask stored = view.storedDeletes(file);
        Mask recent = file.deletes().recent();
        deleted[place] = new Deleted(stored, recent);
        sieves.compareAndSet(place, null, stored.sieveWith(recent));
    }
}
