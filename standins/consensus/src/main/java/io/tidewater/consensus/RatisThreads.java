package io.tidewater.consensus;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.Daemon;

/** The threads of one Ratis server. Ratis goes on without one that has died, so here that fails the run. */
final class RatisThreads extends ThreadGroup {
    /**
     * So many looks in a row take far longer than Ratis does between changing its role and starting that role's thread. They
     * are counted and not timed, since a slow start or a pause proves nothing.
     */
    private static final int LOOKS = 100;

    private final Consumer<Throwable> onFailure;
    private int looksWithoutElection;

    RatisThreads(String member, Consumer<Throwable> onFailure) {
        super(member);
        this.onFailure = onFailure;
    }

    /** An {@link Error} is the whole process's concern, and so is a thread of ours that one of Ratis's happened to start. */
    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        if (thread instanceof Daemon && !(failure instanceof Error)) {
            onFailure.accept(failure);
        } else {
            super.uncaughtException(thread, failure);
        }
    }

    /** An election that fails, as when a full disk cannot take its term, only ends its thread, and leaves a candidate for ever. */
    void requireElectionOfCandidate(RaftServer.Division member) throws IOException {
        if (!member.getInfo().isCandidate() || isElecting()) {
            looksWithoutElection = 0;
        } else if (++looksWithoutElection >= LOOKS) {
            throw new IOException("Its election failed, perhaps because its disk is full");
        }
    }

    private boolean isElecting() {
        Thread[] threads = new Thread[2 * activeCount() + 1];
        enumerate(threads);
        return Arrays.stream(threads)
                .filter(Objects::nonNull)
                .anyMatch(thread -> thread.getName().matches(".*LeaderElection\\d+"));
    }
}
