package io.tidewater.scan;

/** Lets a caller stop long work. It is consulted often, from any thread. */
@FunctionalInterface
public interface Cancellation {
    Cancellation NONE = () -> {};

    /** Throws if the work should stop. The exception reaches the caller unchanged. */
    void check();

    /** Like {@link #check}, but it also waits while cheaper work needs the core. The thread must hold no lock, and load nothing for others. */
    default void giveWay() {
        check();
    }

    /** Runs a wait for the store, during which the work needs no processor. */
    default void waitFor(Runnable wait) {
        wait.run();
    }

    /** The threads that the work may use at once because nothing else wants them. None on a node that has other queries. */
    default int freeThreads() {
        return 0;
    }

    /** Says that the work holds so much more heap in large decoded columns, or less. It throws if there is no room. */
    default void holdColumns(long moreBytes) {}

    /** Of the rows in the files that the statement scans, about the share that this node is dealt. */
    default double shareOfRows() {
        return 1;
    }

    /** With one more reason to stop. */
    default Cancellation and(Cancellation other) {
        Cancellation first = this;
        return new Cancellation() {
            @Override
            public void check() {
                first.check();
                other.check();
            }

            @Override
            public void giveWay() {
                first.giveWay();
                other.giveWay();
            }

            @Override
            public void waitFor(Runnable wait) {
                first.waitFor(() -> other.waitFor(wait));
            }

            @Override
            public double shareOfRows() {
                return first.shareOfRows() * other.shareOfRows();
            }

            @Override
            public int freeThreads() {
                return first.freeThreads();
            }

            @Override
            public void holdColumns(long moreBytes) {
                first.holdColumns(moreBytes);
            }
        };
    }
}
