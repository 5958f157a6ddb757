package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each probing row, the rows of another side that it may be joined to. Those of one row are a stretch of one list. */
public final class Partners {
    /** A lower or upper bound for each probing row. */
    public record Bound(Vector values, boolean inclusive) {}

    /** Stretches of a list of rows. */
    @SuppressWarnings("ArrayRecordComponent") // For speed.
    record Stretches(int[] starts, int[] ends, int[] rows) {
        /** One for each group, with its rows in their order. */
        static Stretches of(int[] groupOfRow, int size, int groups) {
            int[] ends = Arena.atLeastZeroInts(groups);
            for (int row = 0; row < size; row++) {
                ends[groupOfRow[row]]++;
            }
            int[] starts = Arena.atLeastInts(groups);
            for (int group = 0, start = 0; group < groups; group++) {
                starts[group] = start;
                start += ends[group];
                ends[group] = starts[group];
            }
            int[] rows = Arena.atLeastInts(size);
            for (int row = 0; row < size; row++) {
                rows[ends[groupOfRow[row]]++] = row;
            }
            return new Stretches(starts, ends, rows);
        }

        long retainedBytes() {
            return Integer.BYTES * (2L * starts.length + rows.length);
        }
    }

    /** For each probing row its stretch, or without stretches its only partner. It is -1 if it has none. */
    private final int[] found;

    private final int size;

    private final @Nullable Stretches stretches;

    Partners(int[] found, int size, @Nullable Stretches stretches) {
        this.size = size;
        this.found = found;
        this.stretches = stretches;
    }

    public static Partners all(int probing, int others) {
        return new Partners(
                Arena.atLeastZeroInts(probing),
                probing,
                new Stretches(new int[1], new int[] {others}, Selections.all(others)));
    }

    /** By the number of each row's group, in the order of the other side's rows. */
    public static Partners inGroups(int[] probing, int[] others, int groups) {
        return new Partners(probing, probing.length, Stretches.of(others, others.length, groups));
    }

    /** The rows that are not null, by their values. */
    public static int[] ascending(Vector values) {
        return Selections.without(RowOrder.ascending(List.of(values)).sorted(values.size()), values.nulls());
    }

    /**
     * The rows whose value lies within a probing row's bounds, of which there is at least one.
     *
     * @param sorted the others' rows, {@link #ascending}
     */
    public static Partners between(@Nullable Bound lower, @Nullable Bound upper, Vector others, int[] sorted) {
        int present = sorted.length;
        int size = Objects.requireNonNull(lower != null ? lower : upper).values.size();
        int[] starts = Arena.zeroInts(size);
        int[] ends = Arena.zeroInts(size);
        for (int row = 0; row < size; row++) {
            if ((lower == null || !lower.values.isNull(row)) && (upper == null || !upper.values.isNull(row))) {
                starts[row] =
                        lower == null ? 0 : search(others, sorted, 0, present, lower.values, row, !lower.inclusive);
                ends[row] = upper == null
                        ? present
                        : search(others, sorted, starts[row], present, upper.values, row, upper.inclusive);
            }
        }
        return new Partners(Selections.all(size), size, new Stretches(starts, ends, sorted));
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
        for (int row = 0; key.nulls() != null && row < size; row++) {
            if (key.isNull(row)) {
                found[row] = -1;
            }
        }
    }

    /** Each probing row's partner or -1, if it is known that none has several. The array may be longer. */
    public int @Nullable [] soleOnes() {
        return stretches == null ? found : null;
    }

    public int count(int probingRow) {
        int at = found[probingRow];
        return at < 0 ? 0 : stretches == null ? 1 : stretches.ends[at] - stretches.starts[at];
    }

    /** Of all probing rows together. */
    public long count() {
        if (stretches == null) {
            int missing = 0;
            for (int row = 0; row < size; row++) {
                missing += found[row] >>> 31;
            }
            return (long) size - missing;
        }
        long total = 0;
        for (int row = 0; row < size; row++) {
            total += count(row);
        }
        return total;
    }

    /** Writes all pairs, of which there are so many. */
    public void list(int[] probing, int[] partners, int count) {
        if (stretches == null) {
            for (int row = 0, filled = 0; filled < count; row++) {
                probing[filled] = row;
                partners[filled] = found[row];
                filled += ~found[row] >>> 31;
            }
            return;
        }
        for (int row = 0, filled = 0; filled < count; row++) {
            if (found[row] >= 0) {
                for (int at = stretches.starts[found[row]], end = stretches.ends[found[row]]; at < end; at++) {
                    probing[filled] = row;
                    partners[filled++] = stretches.rows[at];
                }
            }
        }
    }

    /** @param index below the row's {@link #count(int)} */
    public int partner(int probingRow, int index) {
        return stretches == null ? found[probingRow] : stretches.rows[stretches.starts[found[probingRow]] + index];
    }
}
