package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Downtime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Dates each commit after all commits and heartbeats before it, and never before it was made. So a reader by time misses none,
 * and a time that has been served keeps its position. Where that makes a commit much later than it may have been made, the times
 * in between are recorded as having no one position.
 */
final class CommitClock {
    /** A source dates a commit before it takes its place in the log, so small delays are usual. */
    private static final long TOLERANCE_MICROS = 1_000_000;

    /** While capture keeps up, it learns the source's time at least this often. */
    private static final long SILENCE_MICROS = 2_000_000;

    private static final int MAX_FALLS = 64;

    private final Deque<ClockFall> falls = new ArrayDeque<>();
    private long latestMicros;
    private long freshAsOfMicros;

    /** The time of the last heartbeat or own commit of the source. */
    private long heardMicros;

    /** If the next commit is a replicated one, the present by the source's clock. */
    private OptionalLong replicatedByMicros = OptionalLong.empty();

    private OptionalLong restartMicros = OptionalLong.empty();

    CommitClock(Watermark published) {
        latestMicros = Math.max(published.commitTimeMicros(), published.freshAsOfMicros());
        freshAsOfMicros = published.freshAsOfMicros();
        heardMicros = freshAsOfMicros;
    }

    /** A heartbeat tells readers that no commit before this time is still to come. */
    void pass(long micros) {
        latestMicros = Math.max(latestMicros, micros);
        freshAsOfMicros = micros;
        heardMicros = micros;
    }

    /** It follows a clock that is put right, since a time in the future would make stale data pass for fresh. */
    long freshAsOfMicros() {
        return freshAsOfMicros;
    }

    void noteReplicatedCommit(long sourceNowMicros) {
        replicatedByMicros = OptionalLong.of(sourceNowMicros);
    }

    void noteRestart(long micros) {
        restartMicros = OptionalLong.of(micros);
    }

    /**
     * The time under which a commit is published.
     *
     * @param describe takes what the commit must record
     */
    long date(Position position, long micros, Consumer<AttributeChange> describe) {
        restartMicros.ifPresent(restart -> resume(position, restart, describe));
        restartMicros = OptionalLong.empty();
        if (replicatedByMicros.isPresent()) {
            // The source made it at some time between its last own commit and now.
            long now = replicatedByMicros.getAsLong();
            replicatedByMicros = OptionalLong.empty();
            latestMicros = Math.max(latestMicros + 1, now);
            if (latestMicros - heardMicros > SILENCE_MICROS + TOLERANCE_MICROS) {
                doubt(position, heardMicros, describe);
            }
            // It came after its origin's commit. That clock may tell the lag, since no answer rests on it.
            freshAsOfMicros = Math.max(freshAsOfMicros, Math.min(micros, now));
        } else {
            latestMicros = Math.max(latestMicros + 1, micros);
            boolean isLate = latestMicros - micros > TOLERANCE_MICROS;
            freshAsOfMicros = isLate ? micros : latestMicros;
            heardMicros = freshAsOfMicros;
            if (isLate) {
                doubt(position, micros, describe);
            }
        }
        return latestMicros;
    }

    /** No commit gets a time that a lost one may have had. */
    private void resume(Position position, long restart, Consumer<AttributeChange> describe) {
        if (restart > latestMicros + 2) {
            describe.accept(new Downtime(position, latestMicros, restart).added());
            latestMicros = restart;
        }
    }

    /** Records the times from this one to the latest. Too many records are shortened by joining the oldest two. */
    private void doubt(Position position, long fromMicros, Consumer<AttributeChange> describe) {
        ClockFall last = falls.peekLast();
        if (last != null && last.fromMicros() <= fromMicros && latestMicros - last.untilMicros() <= TOLERANCE_MICROS) {
            return;
        }
        Attributes before = ClockFall.attributesOf(falls);
        ClockFall fall = ClockFall.datedLater(position, fromMicros, latestMicros);
        falls.add(last != null && fromMicros <= last.untilMicros() ? joined(falls.removeLast(), fall) : fall);
        if (falls.size() > MAX_FALLS) {
            falls.addFirst(joined(falls.remove(), falls.remove()));
        }
        describe.accept(AttributeChange.between(before, ClockFall.attributesOf(falls)));
    }

    private static ClockFall joined(ClockFall first, ClockFall second) {
        return ClockFall.datedLater(
                second.position(), Math.min(first.fromMicros(), second.fromMicros()), second.untilMicros());
    }
}
