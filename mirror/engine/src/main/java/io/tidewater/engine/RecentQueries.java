package io.tidewater.engine;

/** Which of one session's last 32 queries of tables were small. Only its own thread uses it. */
public final class RecentQueries {
    /** A bit for each. */
    private int small;

    public void add(RunningQuery ended) {
        small = (small << 1) | (ended.hasProvedSmall() ? 1 : 0);
    }

    public boolean areMostlySmall() {
        return Integer.bitCount(small) > Integer.SIZE / 2;
    }
}
