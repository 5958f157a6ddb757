package io.tidewater.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One leader's choice of who captures: itself, or a {@link Deputy}. Its clocks decide only that. Two nodes that both
 * capture do no harm, since each reads only committed entries and the metalog's epochs fence the earlier one.
 */
final class Deputation {
    static final Duration LONGEST_SILENCE = Duration.ofSeconds(1);
    static final Duration LONGEST_LAG = Duration.ofSeconds(5);
    /** A follower that fell behind would probably do so again. */
    static final Duration DISGRACE = Duration.ofMinutes(1);

    /** Handing over loses the work in hand, so the leader first catches up. */
    private static final Duration CAUGHT_UP = Duration.ofMillis(1500);

    private final Map<String, Long> dismissedAt = new HashMap<>();
    private @Nullable String candidate;
    private boolean appointed;
    private long heardAt;
    /** A position that the log had at one time, and that the metalog has yet to reach. */
    private long awaited;

    private long awaitedSince;
    private boolean keepsUp;

    Deputation(long now) {
        awaitedSince = now;
    }

    /** Takes a follower's offer, and returns whether it is the deputy. */
    synchronized boolean offer(String follower, boolean mayHandOver, long now) {
        Long dismissed = dismissedAt.get(follower);
        if (candidate == null
                && mayHandOver
                && keepsUp
                && (dismissed == null || now - dismissed > DISGRACE.toNanos())) {
            candidate = follower;
        }
        if (!follower.equals(candidate)) {
            return false;
        }
        heardAt = now;
        return appointed;
    }

    /** Returns whether the leader is to leave capture to a follower. If so, it stops its own and calls {@link #appoint}. */
    synchronized boolean review(long position, long published, long now) {
        long lag = now - awaitedSince;
        keepsUp = lag < CAUGHT_UP.toNanos() && (keepsUp || published >= awaited);
        if (published >= awaited) {
            awaited = position;
            awaitedSince = now;
        } else if (candidate != null && lag > LONGEST_LAG.toNanos()) {
            dismissedAt.put(candidate, now);
            dismiss();
        }
        if (now - heardAt > LONGEST_SILENCE.toNanos()) {
            dismiss();
        }
        return candidate != null;
    }

    synchronized void appoint() {
        appointed = candidate != null;
    }

    synchronized void dismiss() {
        candidate = null;
        appointed = false;
    }
}
