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
import java.util.Arrays;
import java.util.BitSet;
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

    /** Of all the page's entries. */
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
            places = ((LongVector) entries.column(IndexPages.FILE).vector()).values();
            rows = ((LongVector) entries.column(IndexPages.ROW).vector()).values();
            remove(deleted(view, stored));
        }
    }

    /** Their numbers in the page, ascending. */
    int[] selected() {
        return selected;
    }

    /** A position by which its row had been written. Entries go by their places among the selected. */
    long writtenBy(int entry) {
        return requireNonNull(files[(int) places[selected[entry]]]).recency();
    }

    int rowOf(int entry) {
        return (int) rows[selected[entry]];
    }

    void forEachStretch(Stretches action) {
        for (int from = 0, to = 1; from < selected.length; from = to++) {
            long place = places[selected[from]];
            long shift = rows[selected[from]] - from;
            while (to < selected.length && rows[selected[to]] == shift + to && places[selected[to]] == place) {
                to++;
            }
            Part.Target file = files[(int) place];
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

                kept[i] = selected[kept[i]];
            }
            selected = kept;
        }
    }

    private long[] deleted(TableView view, IdentityHashMap<Part.Target, Mask> stored) {
        List<Part.Target> unmet = new ArrayList<>();
        Set<Part.Target> asked = Sets.newIdentityHashSet();
        long last = -1;
        for (int entry : selected) {
            if (places[entry] != last) {
                last = places[entry];
                Part.Target file = files[(int) last];
                if (file != null && !stored.containsKey(file) && asked.add(file)) {
                    view.readDeletesAhead(file);
                    unmet.add(file);
                }
            }
        }
        unmet.forEach(file -> stored.put(file, view.storedDeletes(file)));
        var dead = new BitSet();
        dead.set(0, selected.length);
        forEachStretch((from, to, file) -> {
            dead.clear(from, to);
            mark(requireNonNull(stored.get(file)), from, to, dead);
            mark(file.deletes().recent(), from, to, dead);
        });
        return Arrays.copyOf(dead.toLongArray(), Math.ceilDiv(selected.length, Long.SIZE));
    }

    private void mark(Mask deletes, int from, int to, BitSet dead) {
        int shift = rowOf(from) - from;
        for (long row = deletes.bitmap().nextValue(shift + from);
                row >= 0 && row < shift + to;
                row = deletes.bitmap().nextValue((int) row + 1)) {
            dead.set((int) row - shift);
        }
    }
}
