package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.MaskSieve;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files that a run's entries name by their places, and their deletes, as one version has them. All its positions share this. */
public final class RunFiles {
    /** @param sieve of the stored and the recent ones together */
    private record Deleted(Mask stored, Mask recent, MaskSieve sieve) {
        boolean hidesAny(int first, int length) {
            return stored.hidesAny(first, length) || recent.hidesAny(first, length);
        }
    }

    /** Absent where the version lacks the file, or the tail stands in for it. */
    private final Part.@Nullable Target[] files;

    /** Set without a lock, since two for one file are alike. */
    private final @Nullable Deleted[] deleted;

    RunFiles(Part.@Nullable Target[] files) {
        this.files = files;
        deleted = new Deleted[files.length];
    }

    void prepare(TableView view) {
        for (int place = 0; place < files.length; place++) {
            Part.Target file = files[place];
            if (file != null && deleted[place] == null && view.hasDeletesAtHand(file)) {
                var _ = load(view, place);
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
            Deleted known = deletedOf(view, stretches, i);
            words[i] = known == null ? 0 : known.sieve.wordOf((int) fileRows[i]);
        }
        int listed = 0;
        for (int i = 0; i < size; i++) {
            Deleted known = deleted[(int) places[i]];
            suspects[listed] = i;
            listed += known == null ? 1 : known.sieve.chanceOf(words[i], (int) fileRows[i], stretches.length(i));
        }
        for (int i = 0; i < listed; i++) {
            hideDeleted(view, stretches, suspects[i], rows, hidden);
        }
    }

    private void hideDeleted(TableView view, Stretches stretches, int stretch, int[] rows, HiddenRows hidden) {
        Deleted known = deletedOf(view, stretches, stretch);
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

    /** Null if the stretch's file is absent. */
    private @Nullable Deleted deletedOf(TableView view, Stretches stretches, int stretch) {
        int place = (int) stretches.codes[stretch];
        Deleted known = deleted[place];
        return known != null || files[place] == null ? known : loadAmong(view, stretches, stretch);
    }

    /** If the file's deletes are cold, those of the block's other files are fetched beside them. */
    private Deleted loadAmong(TableView view, Stretches stretches, int from) {
        int place = (int) stretches.codes[from];
        if (!view.hasDeletesAtHand(Objects.requireNonNull(files[place]))) {
            Arrays.stream(stretches.codes, from, stretches.size())
                    .distinct()
                    .filter(other -> other != place)
                    .mapToObj(other -> files[(int) other])
                    .filter(Objects::nonNull)
                    .forEach(view::readDeletesAhead);
        }
        return load(view, place);
    }

    private Deleted load(TableView view, int place) {
        Part.Target file = Objects.requireNonNull(files[place]);
        Mask stored = view.storedDeletes(file);
        Mask recent = file.deletes().recent();
        var loaded = new Deleted(stored, recent, stored.sieveWith(recent));
        deleted[place] = loaded;
        return loaded;
    }
}
