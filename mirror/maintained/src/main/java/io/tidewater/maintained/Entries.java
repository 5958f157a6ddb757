package io.tidewater.maintained;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What rows add to their groups, side by side in one array. An entry has a time, a count of rows with its group's number,
 * and then cells: first those that are added up, and then those whose least counts. A negative count takes rows away.
 *
 * <p>Entries are only ever appended, so a {@link #reopened} list shares the array with its original, which stays as it is.
 */
final class Entries {
    static final int MAX_GROUPS = 1 << 24;
    static final int FIRST_CELL = 2;
    private static final int GROUP_BITS = 24;

    /**
     * A group's totals have the form of an entry without its time.
     *
     * @param grain of which all times are multiples. Unless it is 1, many entries are alike.
     */
    record Form(int sums, int minima, long grain) {
        int stride() {
            return FIRST_CELL + sums + minima;
        }

        /** Of one group's totals: its count, and then its cells. */
        int width() {
            return stride() - 1;
        }

        /** Adds one group's totals to another's. */
        void add(long[] totals, int group, long[] into, int other) {
            for (int i = 0; i < width(); i++) {
                long cell = totals[group * width() + i];
                int at = other * width() + i;
                into[at] = i <= sums ? Math.addExact(into[at], cell) : Math.min(into[at], cell);
            }
        }

        long[] noTotals(int groups) {
            long[] totals = new long[Math.multiplyExact(groups, width())];
            for (int at = 0; minima > 0 && at < totals.length; at += width()) {
                Arrays.fill(totals, at + 1 + sums, at + width(), Long.MAX_VALUE);
            }
            return totals;
        }
    }

    private static final long[] NONE = {};

    final Form form;
    private final int stride;
    private long[] data;
    private int end;

    Entries(Form form) {
        this(form, NONE, 0);
    }

    Entries(Form form, int room) {
        this(form, new long[room * form.stride()], 0);
    }

    private Entries(Form form, long[] data, int end) {
        this.form = form;
        this.stride = form.stride();
        this.data = data;
        this.end = end;
    }

    /** Only the last list that was reopened from this one may be used. */
    Entries reopened() {
        return new Entries(form, data, end);
    }

    int size() {
        return end / stride;
    }

    long bytes() {
        return 48 + (long) Long.BYTES * data.length;
    }

    long time(int entry) {
        return data[entry * stride];
    }

    long count(int entry) {
        return data[entry * stride + 1] >> GROUP_BITS;
    }

    int group(int entry) {
        return (int) data[entry * stride + 1] & (MAX_GROUPS - 1);
    }

    /** A group's totals: its count, and then its cells. */
    long[] totals(int entry) {
        long[] totals = Arrays.copyOfRange(data, entry * stride + 1, (entry + 1) * stride);
        totals[0] = count(entry);
        return totals;
    }

    /** Makes room for so many more. */
    void reserve(int more) {
        if (end + (long) more * stride > data.length) {
            data = Arrays.copyOf(data, Math.multiplyExact(size() + Math.max(more, size() / 4 + 2), stride));
        }
    }

    /** @param sign -1 if the row is being taken away */
    void addRow(long time, int sign, int group, long[][] cells, int row) {
        reserve(1);
        data[end] = time;
        data[end + 1] = ((long) sign << GROUP_BITS) | group;
        for (int i = 0; i < cells.length; i++) {
            data[end + FIRST_CELL + i] = i < form.sums ? Math.multiplyExact(cells[i][row], sign) : cells[i][row];
        }
        end += stride;
    }

    void add(long time, long count, int group, long[] cells, int firstCell) {
        reserve(1);
        data[end] = time;
        data[end + 1] = Math.multiplyExact(count, MAX_GROUPS) | group;
        for (int i = FIRST_CELL; i < stride; i++) {
            data[end + i] = cells[firstCell + i - FIRST_CELL];
        }
        end += stride;
    }

    void add(Entries other, int entry, int group) {
        add(other.time(entry), other.count(entry), group, other.data, entry * stride + FIRST_CELL);
    }

    Entries renumbered(IntUnaryOperator groups) {
        var result = new Entries(form, size());
        for (int entry = 0; entry < size(); entry++) {
            result.add(this, entry, groups.applyAsInt(group(entry)));
        }
        return result;
    }

    /** An entry for each group that has rows. */
    static Entries ofTotals(Form form, long[] totals) {
        int present = 0;
        for (int at = 0; at < totals.length; at += form.width()) {
            present += checked(totals[at]) > 0 ? 1 : 0;
        }
        var entries = new Entries(form, present);
        for (int at = 0, group = 0; at < totals.length; at += form.width(), group++) {
            if (totals[at] > 0) {
                entries.add(0, totals[at], group, totals, at + 1);
            }
        }
        return entries;
    }

    /** Adds the entries from {@code first} on whose times are within the bounds. Minima must be {@link #netted}. */
    void addTo(long[] totals, int first, long from, long to) {
        int width = stride - 1;
        int sums = form.sums;
        long[] entries = data;
        for (int at = first * stride; at < end; at += stride) {
            if (entries[at] >= from && entries[at] <= to) {
                int into = ((int) entries[at + 1] & (MAX_GROUPS - 1)) * width;
                totals[into] += entries[at + 1] >> GROUP_BITS;
                for (int i = 1; i <= sums; i++) {
                    totals[into + i] = Math.addExact(totals[into + i], entries[at + 1 + i]);
                }
                for (int i = sums + 1; i < width; i++) {
                    totals[into + i] = Math.min(totals[into + i], entries[at + 1 + i]);
                }
            }
        }
    }

    void addTo(long[] totals) {
        addTo(totals, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** The same totals for every range of times from the floor on, without the rows that have been taken away. */
    Entries netted(long floor) {
        var merged = new Entries(form, size());
        int[] placesPlusOne = new int[Integer.highestOneBit(size() + 1) * 4];
        for (int entry = 0; entry < size(); entry++) {
            if (time(entry) < floor) {
                continue;
            }
            int slot = hash(entry) & (placesPlusOne.length - 1);
            while (placesPlusOne[slot] != 0 && !isLike(entry, merged, placesPlusOne[slot] - 1)) {
                slot = (slot + 1) & (placesPlusOne.length - 1);
            }
            if (placesPlusOne[slot] == 0) {
                merged.add(this, entry, group(entry));
                placesPlusOne[slot] = merged.size();
            } else {
                merged.merge(placesPlusOne[slot] - 1, this, entry);
            }
        }
        merged.removeEmpty();
        return merged;
    }

    private int hash(int entry) {
        long hash = time(entry) * 31 + group(entry);
        for (int i = FIRST_CELL + form.sums; i < stride; i++) {
            hash = hash * 0x9E3779B97F4A7C15L + data[entry * stride + i];
        }
        return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32);
    }

    private boolean isLike(int entry, Entries other, int its) {
        int minima = FIRST_CELL + form.sums;
        return time(entry) == other.time(its)
                && group(entry) == other.group(its)
                && Arrays.equals(
                        data,
                        entry * stride + minima,
                        (entry + 1) * stride,
                        other.data,
                        its * stride + minima,
                        (its + 1) * stride);
    }

    private void merge(int entry, Entries other, int its) {
        data[entry * stride + 1] = Math.multiplyExact(count(entry) + other.count(its), MAX_GROUPS) | group(entry);
        for (int i = FIRST_CELL; i < FIRST_CELL + form.sums; i++) {
            data[entry * stride + i] = Math.addExact(data[entry * stride + i], other.data[its * stride + i]);
        }
    }

    private void removeEmpty() {
        int kept = 0;
        for (int entry = 0; entry < size(); entry++) {
            if (checked(count(entry)) > 0) {
                System.arraycopy(data, entry * stride, data, kept, stride);
                kept += stride;
            }
        }
        data = Arrays.copyOf(data, kept);
        end = kept;
    }

    private static long checked(long count) {
        if (count < 0) {
            throw new IllegalStateException("a row was taken away that had not been added");
        }
        return count;
    }
}
