package io.tidewater.maintained;

import java.util.function.IntUnaryOperator;

/**
 * The entries of one key in a range of times, and their totals. It never changes.
 *
 * @param removals how many of the rows take others away, or probably repeat them
 * @param size of the rows and the totals together, as are the {@code bytes}. A key with many buckets adds them up at every
 *     change, which should not have to look into each.
 */
record Bucket(Entries rows, Entries totals, int removals, long first, long last, int size, long bytes) {
    Bucket(Entries rows, Entries totals, int removals, long first, long last) {
        this(rows, totals, removals, first, last, rows.size() + totals.size(), rows.bytes() + totals.bytes());
    }

    static Bucket empty(Entries.Form form) {
        var none = new Entries(form);
        return new Bucket(none, none, 0, Long.MAX_VALUE, Long.MIN_VALUE);
    }

    /** @param longer this bucket's rows, reopened, with more */
    Bucket grownTo(Entries longer, int groups, long floor) {
        boolean repeats = longer.form.grain() > 1 && rows.size() > 0;
        int allRemovals = removals;
        long least = first;
        long greatest = last;
        for (int entry = rows.size(); entry < longer.size(); entry++) {
            allRemovals += longer.count(entry) < 0 || repeats ? 1 : 0;
            least = Math.min(least, longer.time(entry));
            greatest = Math.max(greatest, longer.time(entry));
        }
        // A minimum cannot be subtracted.
        if (allRemovals > (longer.form.minima() > 0 ? 0 : longer.size() / 4)) {
            return of(longer.netted(floor), groups);
        }
        return new Bucket(longer, totalsWith(longer, rows.size(), groups), allRemovals, least, greatest);
    }

    /** A few entries are appended to the totals as they are, since summing those anew costs as much as there are groups. */
    private Entries totalsWith(Entries more, int first, int groups) {
        int added = more.size() - first;
        if (added < groups / 4 && totals.size() + added <= groups + groups / 4) {
            Entries longer = totals.reopened();
            longer.reserve(added);
            for (int entry = first; entry < more.size(); entry++) {
                longer.add(more, entry, more.group(entry));
            }
            return longer;
        }
        long[] sums = more.form.noTotals(groups);
        totals.addTo(sums);
        more.addTo(sums, first, Long.MIN_VALUE, Long.MAX_VALUE);
        return Entries.ofTotals(more.form, sums);
    }

    /** @param netted entries that take nothing away */
    static Bucket of(Entries netted, int groups) {
        return empty(netted.form).grownTo(netted, groups, Long.MIN_VALUE);
    }

    /** Keeps the totals alone, which is enough for a shape that has neither a window nor minima. */
    Bucket summedWith(Entries more, int groups) {
        return new Bucket(rows, totalsWith(more, 0, groups), 0, 0, 0);
    }

    void addTo(long[] sums, long from, long to) {
        if (first >= from && last <= to) {
            totals.addTo(sums);
        } else if (last >= from && first <= to) {
            rows.addTo(sums, 0, from, to);
        }
    }

    Bucket renumbered(IntUnaryOperator groups) {
        return new Bucket(rows.renumbered(groups), totals.renumbered(groups), removals, first, last);
    }
}
