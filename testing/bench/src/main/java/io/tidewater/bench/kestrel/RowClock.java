package io.tidewater.bench.kestrel;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Turns the time at which a commit or query is due into the time that it writes into rows, or asks about. */
public record RowClock(long lag, long latest) {
    public static final RowClock WALL = new RowClock(0, Long.MAX_VALUE);

    /** Shows {@code rowTime} at {@code start}, and runs on. */
    public static RowClock startingAt(long rowTime, long start) {
        return new RowClock(start - rowTime, Long.MAX_VALUE);
    }

    /** For a time that has passed. It repeats its last second, since a time that never varies would be taken for a constant. */
    public static RowClock stoppedAt(long rowTime) {
        return new RowClock(0, rowTime);
    }

    public long at(long due) {
        return due - lag <= latest ? due - lag : latest - Math.floorMod(-due, SECONDS.toMicros(1));
    }
}
