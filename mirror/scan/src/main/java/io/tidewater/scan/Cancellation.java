package io.tidewater.scan;

import java.util.concurrent.Executor;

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

    /** The threads that large work may use although the node has other queries. */
    default int contestedThreads() {
        return 4;
    }

    /** Counts the tasks that these threads are given as the same work. Each queues for a core, and waits for it when it first gives way. */
    default Executor helpedBy(Executor threads) {
        return threads;
    }

    /** Says that the work holds so much more heap in large decoded columns, or less. It throws if there is no room. */
    default void holdColumns(long moreBytes) {}

    default Dealt dealt() {
        return Dealt.ALL;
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
            public Dealt dealt() {
                return first.dealt().equals(Dealt.ALL) ? other.dealt() : first.dealt();
            }

            @Override
            public int freeThreads() {
                return first.freeThreads();
            }

            @Override
            public int contestedThreads() {
                return first.contestedThreads();
            }

            @Override
            public Executor helpedBy(Executor threads) {
                return first.helpedBy(threads);
            }

            @Override
            public void holdColumns(long moreBytes) {
                first.holdColumns(moreBytes);
            }
        };
    }
}
