package io.tidewater.table.key;

import io.tidewater.table.vector.Mask;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows that later changes replace. Both sides are sorted, may repeat keys, and are advanced by galloping, so
 * the cost is that of the smaller side times the logarithm of the ratio of their sizes.
 */
public final class KeyIntersection {
    private KeyIntersection() {}

    /** Receives matches in ascending order. */
    @FunctionalInterface
    public interface Matches {
        /** The row has the key of that probe, which is the first of the probes with this key. */
        void accept(int row, int probe);
    }

    /** Reports, once each, the rows whose key is among the probes. */
    public static void forEachMatch(Keys rows, Keys probes, Matches matches) {
        int rowCount = rows.size();
        int probeCount = probes.size();
        int row = 0;
        int probe = 0;
        while (row < rowCount && probe < probeCount) {
            int order = rows.compare(row, probes, probe);
            if (order < 0) {
                row = gallop(rows, row, rowCount, probes, probe);
            } else if (order > 0) {
                probe = gallop(probes, probe, probeCount, rows, row);
            } else {
                matches.accept(row++, probe);
            }
        }
    }

    /** The rows that the probes hide, numbered from {@code firstRow}. */
    public static Mask hiddenRows(Keys rows, int firstRow, Keys probes) {
        RoaringBitmap hidden = new RoaringBitmap();
        forEachMatch(rows, probes, (row, _) -> hidden.add(firstRow + row));
        return Mask.wrap(hidden);
    }

    /** The first row after {@code below}, whose key is below the target, that is not below the target. */
    public static int gallop(Keys keys, int below, int size, Keys targets, int target) {
        int low = below;
        int high = below + 1;
        for (long step = 2; high < size && keys.compare(high, targets, target) < 0; step *= 2) {
            low = high;
            high = (int) Math.min(low + step, size);
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (keys.compare(middle, targets, target) < 0) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }
}
