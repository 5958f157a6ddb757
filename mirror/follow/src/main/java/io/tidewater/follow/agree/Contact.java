package io.tidewater.follow.agree;

import org.jspecify.annotations.Nullable;

/** What this node knows of one other process. Times are counts of pulses. The {@link Agreement}'s lock guards it. */
final class Contact {
    /** A member calls the others at every pulse. */
    private static final int PULSES_BETWEEN_CALLS = 4;

    private @Nullable Note lastReply;
    private @Nullable Long calledAt;
    private @Nullable Long failingSince;
    private boolean busy;

    /** Returns false if a call is under way. One at a time leaves no queue for a slow member to work off. */
    boolean beginCall() {
        boolean wasIdle = !busy;
        busy = true;
        return wasIdle;
    }

    void answered(Note reply) {
        busy = false;
        failingSince = null;
        if (reply.recorded()) {
            lastReply = reply;
        }
    }

    void failed(long pulse) {
        busy = false;
        if (failingSince == null) {
            failingSince = pulse;
        }
    }

    void called(long pulse) {
        calledAt = pulse;
    }

    /** It tells what entries the process lacks. */
    @Nullable
    Note lastReply() {
        return lastReply;
    }

    /** Whether it has answered before, and its own calls still arrive. */
    boolean isCalling(long pulse) {
        return calledAt != null && pulse - calledAt < PULSES_BETWEEN_CALLS && lastReply != null;
    }

    long failingFor(long pulse) {
        return failingSince == null ? 0 : pulse - failingSince;
    }
}
