package io.tidewater.executor.key;

import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each probing row, the rows of another side that it may be joined to. Those of one row are a stretch of one list. */
public final class Partners {
    /** A lower or upper bound for each probing row. */
    public record Bound(Vector values, boolean inclusive) {}

    /** For each probing row, or -1 if it has no partner. */
    private final int[] stretches;

    private final int[] starts;
    private final int[] ends;
    private final int[] rows;

    private Partners(int[] stretches, int[] starts, int[] ends, int[] rows) {
        this.stretches = stretches;
        this.starts = starts;
        this.ends = ends;
        this.rows = rows;
    }

    public static Partners all(int probing, int others) {
        return new Partners(new int[probing], new int[1], new int[] {others}, Selections.all(others));
    }

    /** By keys that are not distinct, in the order of the other side's rows. Both sides' keys have the same representations. */
    public static Partners withSameKeys(List<Vector> probing, List<Vector> others) {
        int size = others.getFirst().size();
        JoinedLongs longs = JoinedLongs.of(probing, others);
        if (longs != null) {
            return byLongs(longs, probing.getFirst().size(), size);
        }
        var numbering = new RowNumbering(others);
        return inGroups(numbering.findAll(probing), numbering.numbers(), numbering.count());
    }

    private static Partners byLongs(JoinedLongs keys, int probing, int others) {
        if (!KeyCodes.isDense(keys.span(), (probing + others) / 2)) {
            var numbering = new LongNumbering(others);
            int[] numbers = numbering.addAll(keys.others(), others);
            return inGroups(numbering.findAll(keys.probing(), probing), numbers, numbering.count());
        }
        return inGroups(
                keys.places(keys.probing(), probing), keys.places(keys.others(), others), (int) keys.span() + 1);
    }

    /** By the number of each row's group, in the order of the other side's rows. */
    public static Partners inGroups(int[] probing, int[] others, int groups) {
        int[] starts = new int[groups + 1];
        for (int group : others) {
            starts[group + 1]++;
        }
        for (int group = 0; group < groups; group++) {
            starts[group + 1] += starts[group];
        }
        int[] ends = starts.clone();
        int[] rows = new int[others.length];
        for (int row = 0; row < others.length; row++) {
            rows[ends[others[row]]++] = row;
        }
        return new Partners(probing, starts, ends, rows);
    }

    /** The rows whose value lies within a probing row's bounds, of which there is at least one. */
    public static Partners between(@Nullable Bound lower, @Nullable Bound upper, Vector others) {
        int[] rows = RowOrder.ascending(List.of(others)).sorted(others.size());
        int present = rows.length;
        while (present > 0 && others.isNull(rows[present - 1])) {
            present--;
        }
        int size = Objects.requireNonNull(lower != null ? lower : upper).values.size();
        int[] starts = new int[size];
        int[] ends = new int[size];
        for (int row = 0; row < size; row++) {
            if ((lower == null || !lower.values.isNull(row)) && (upper == null || !upper.values.isNull(row))) {
                starts[row] = lower == null ? 0 : search(others, rows, 0, present, lower.values, row, !lower.inclusive);
                ends[row] = upper == null
                        ? present
                        : search(others, rows, starts[row], present, upper.values, row, upper.inclusive);
            }
        }
        return new Partners(Selections.all(size), starts, ends, rows);
    }

    /** The first place whose value is at least a bound, or with {@code pastEqual} above it. */
    private static int search(
            Vector values, int[] sorted, int from, int to, Vector bounds, int row, boolean pastEqual) {
        while (from < to) {
            int middle = (from + to) >>> 1;
            int order = values.compare(sorted[middle], bounds, row);
            if (order < 0 || (order == 0 && pastEqual)) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }

    /** Takes their partners from the probing rows in which a key is null. */
    public void dropNulls(Vector key) {
        for (int row = 0; key.nulls() != null && row < stretches.length; row++) {
            if (key.isNull(row)) {
                stretches[row] = -1;
            }
        }
    }

    public int probingRows() {
        return stretches.length;
    }

    public int count(int probingRow) {
        int stretch = stretches[probingRow];
        return stretch < 0 ? 0 : ends[stretch] - starts[stretch];
    }

    /** Of all probing rows together. */
    public long count() {
        long total = 0;
        for (int row = 0; row < stretches.length; row++) {
            total += count(row);
        }
        return total;
    }

    /** Writes all pairs, of which there are as many as the arrays are long. */
    public void list(int[] probing, int[] partners) {
        int filled = 0;
        for (int row = 0; row < stretches.length; row++) {
            int stretch = stretches[row];
            int at = stretch < 0 ? 0 : starts[stretch];
            int count = stretch < 0 ? 0 : ends[stretch] - at;
            if (count == 1) {
                probing[filled] = row;
                partners[filled] = rows[at];
            } else if (count > 1) {
                Arrays.fill(probing, filled, filled + count, row);
                System.arraycopy(rows, at, partners, filled, count);
            }
            filled += count;
        }
    }

    /** @param index below the row's {@link #count(int)} */
    public int partner(int probingRow, int index) {
        return rows[starts[stretches[probingRow]] + index];
    }
}
