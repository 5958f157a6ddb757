package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.Coverage;
import io.tidewater.scan.index.PageEntries;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entries of a run's page that pass a test, without those of other files, and of rows that the version has deleted. */
final class LiveEntries {
    /** Of one stretch of entries for neighbouring rows of a file. */
    @FunctionalInterface
    interface Stretches {
        void accept(int from, int to, Part.Target file);
    }

    private final Part.@Nullable Target[] files;
    private int[] selected;
    private long[] places = {};
    private long[] rows = {};

    /** @param stored the deletes of the files that this reader has met */
    LiveEntries(
            PageEntries entries,
            Predicate test,
            Coverage coverage,
            TableView view,
            IdentityHashMap<Part.Target, Mask> stored) {
        files = requireNonNull(coverage.filesByRun().get(entries.page().run().id()));
        Verdict verdict = test.verdict(entries);
        Selection selection = verdict == Verdict.NONE ? Selection.none(entries.rows()) : Selection.all(entries.rows());
        if (verdict == Verdict.SOME) {
            test.retain(entries, selection);
        }
        selected = selection.rows();
        if (selected.length > 0) {
            places = ((LongVector) entries.column(IndexPages.FILE).take(selected)).values();
            rows = ((LongVector) entries.column(IndexPages.ROW).take(selected)).values();
            remove(deleted(view, stored));
        }
    }

    /** Their numbers in the page, ascending. */
    int[] selected() {
        return selected;
    }

    /** A position by which its row had been written. Entries go by their places among the selected. */
    long writtenBy(int entry) {
        return requireNonNull(files[(int) places[entry]]).recency();
    }

    int rowOf(int entry) {
        return (int) rows[entry];
    }

    void forEachStretch(Stretches action) {
        for (int from = 0, to = 1; from < selected.length; from = to++) {
            while (to < selected.length && places[to] == places[from] && rows[to] == rows[to - 1] + 1) {
                to++;
            }
            Part.Target file = files[(int) places[from]];
            if (file != null) {
                action.accept(from, to, file);
            }
        }
    }

    /** @param kept some of the selected */
    void retain(int[] kept) {
        long[] others = Bits.allSet(selected.length);
        for (int entry = 0, next = 0; next < kept.length; entry++) {
            if (selected[entry] == kept[next]) {
                others[entry >>> 6] ^= 1L << entry;
                next++;
            }
        }
        remove(others);
    }

    /** Leaves out the entries whose bits are set. */
    void remove(long[] bits) {
        if (Bits.count(bits) > 0) {
            int[] kept = Bits.clearBits(bits, selected.length);
            for (int i = 0; i < kept.length; i++) {
                places[i] = places[kept[i]];
                rows[i] = rows[kept[i]];
                kept[i] = selected[kept[i]];
            }
            selected = kept;
        }
    }

    private long[] deleted(TableView view, IdentityHashMap<Part.Target, Mask> stored) {
        List<Part.Target> unmet = new ArrayList<>();
        Set<Part.Target> asked = Sets.newIdentityHashSet();
        forEachStretch((_, _, file) -> {
            if (!stored.containsKey(file) && asked.add(file)) {
                view.readDeletesAhead(file);
                unmet.add(file);
            }
        });
        unmet.forEach(file -> stored.put(file, view.storedDeletes(file)));
        long[] dead = Bits.allSet(selected.length);
        forEachStretch((from, to, file) -> {
            Mask older = requireNonNull(stored.get(file));
            Mask recent = file.deletes().recent();
            boolean whole = to - from > 1
                    && !older.bitmap().intersects(rows[from], rows[to - 1] + 1)
                    && !recent.bitmap().intersects(rows[from], rows[to - 1] + 1);
            for (int entry = from; entry < to; entry++) {
                if (whole || !(older.hides(rowOf(entry)) || recent.hides(rowOf(entry)))) {
                    dead[entry >>> 6] ^= 1L << entry;
                }
            }
        });
        return dead;
    }
}
