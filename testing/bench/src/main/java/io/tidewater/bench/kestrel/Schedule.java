package io.tidewater.bench.kestrel;

/**
 * When each commit is due. The rate rises evenly from nothing, since a source and writers whose code is not compiled yet would begin with
 * a queue that lasts for the whole run. Times are {@link Micros}.
 *
 * @param rate commits a second, from the end of the rise on
 * @param rise how long that takes
 */
public record Schedule(long start, int rate, long rise) {
    long due(int ticket) {
        long atFullRate = ticket * Micros.SECOND / rate;
        return start + (atFullRate < rise / 2 ? (long) Math.sqrt(2.0 * rise * atFullRate) : atFullRate + rise / 2);
    }

    /** The first ticket that is due at this time or later. */
    int ticketAt(long time) {
        int low = 0;
        for (int high = Integer.MAX_VALUE; low < high; ) {
            int middle = (low + high) >>> 1;
            if (due(middle) < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
