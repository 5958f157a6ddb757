package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Keeps the times of commits in the order of their positions, so that a time names one position. A source dates a commit before
 * it takes its place in the log, so the time may lie before that of an earlier commit or heartbeat.
 */
final class CommitClock {
    /** A larger step back is followed, since a clock that was put right must not leave later commits dated in the future. */
    private static final long TOLERANCE_MICROS = 1_000_000;

    private static final int MAX_FALLS = 64;

    private final Deque<ClockFall> falls = new ArrayDeque<>();
    private long latestMicros;
    private long committedMicros;
    private boolean nextIsReplicated;

    CommitClock(Watermark published) {
        latestMicros = Math.max(published.commitTimeMicros(), published.freshAsOfMicros());
        committedMicros = published.commitTimeMicros();
    }

    /** A heartbeat tells readers that no commit before this time is still to come. */
    void pass(long micros) {
        latestMicros = Math.max(latestMicros, micros);
    }

    void noteReplicatedCommit() {
        nextIsReplicated = true;
    }

    /**
     * The time under which a commit is published.
     *
     * @param describe takes what the commit must record, if it follows a step back
     */
    long date(Position position, long micros, Consumer<AttributeChange> describe) {
        if (nextIsReplicated) {
            nextIsReplicated = false;
            pass(Math.max(micros, latestMicros + 1));
        } else if (latestMicros - micros <= TOLERANCE_MICROS) {
            pass(micros);
        } else {
            Attributes before = ClockFall.attributesOf(falls);
            add(new ClockFall(position, micros, committedMicros, latestMicros));
            describe.accept(AttributeChange.between(before, ClockFall.attributesOf(falls)));
            latestMicros = micros;
        }
        committedMicros = latestMicros;
        return latestMicros;
    }

    /** Too many are shortened by joining the oldest two. */
    private void add(ClockFall fall) {
        falls.add(fall);
        if (falls.size() > MAX_FALLS) {
            ClockFall first = falls.remove();
            ClockFall second = falls.remove();
            falls.addFirst(new ClockFall(
                    second.position(),
                    Math.min(first.fromMicros(), second.fromMicros()),
                    Math.max(first.committedMicros(), second.committedMicros()),
                    Math.max(first.untilMicros(), second.untilMicros())));
        }
    }
}
