package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.history.HistorySnapshot;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.SkippedPositions;
import java.time.Duration;

/** Gives a read the position that it asks for. That needs no proof of being the newest, only of being in the confirmed log. */
final class PastReads {
    private static final Duration POLL = Duration.ofMillis(20);

    /** By so much the source's clock may be ahead, before its present counts as the future here. */
    private static final Duration CLOCK_ERROR = Duration.ofSeconds(1);

    private final ProvenReads reads;
    private final Environment environment;

    PastReads(ProvenReads reads, Environment environment) {
        this.reads = reads;
        this.environment = environment;
    }

    Snapshot at(Database database, AsOf asOf, Cancellation cancellation) {
        var options = new ReadOptions(Position.ZERO, null, false, cancellation);
        long start = environment.nanoTime();
        while (true) {
            Timeline timeline = reads.awaitTimeline(reads.patience(options, ProvenReads.LIMIT));
            MirrorSnapshot newest = timeline.served(database).snapshot();
            requireOnePosition(asOf, timeline, cancellation);
            if (asOf.excludes(newest)) {
                requireNotSkipped(asOf, newest);
                return reads.admitPast(passed(asOf, timeline, newest, cancellation));
            } else if (isAt(asOf, newest)) {
                return reads.admitPast(newest);
            } else if (!isAboutToBeKnown(asOf) || environment.nanoTime() - start > ProvenReads.LIMIT.toNanos()) {
                throw new ReadException(
                        ReadException.Reason.NO_SUCH_POSITION,
                        "%s is still in the mirror's future: it has reached position %d"
                                .formatted(asOf, newest.position().value()));
            }
            cancellation.check();
            environment.await(timeline.nextEntry(), POLL);
        }
    }

    /** Beyond the logs, and among commits that they lack, only the tables' histories can answer. */
    private static Snapshot passed(AsOf asOf, Timeline timeline, MirrorSnapshot newest, Cancellation cancellation) {
        try {
            return timeline.passed(asOf, cancellation);
        } catch (ReadException e) {
            boolean isExpired = e.reason() == ReadException.Reason.EXPIRED;
            if (!isExpired && e.reason() != ReadException.Reason.NO_SUCH_POSITION) {
                throw e;
            }
            return HistorySnapshot.at(asOf, newest, cancellation)
                    .filter(past -> isExpired || past.isInGap())
                    .orElseThrow(() -> e);
        }
    }

    private boolean isAt(AsOf asOf, MirrorSnapshot newest) {
        return switch (asOf) {
            case AsOf.AtPosition(Position position) -> position.equals(newest.position());
            case AsOf.AtTime wanted -> reads.freshAsOf(newest).isAfter(wanted.time());
        };
    }

    private boolean isAboutToBeKnown(AsOf asOf) {
        return asOf instanceof AsOf.AtTime wanted
                && wanted.time().isBefore(environment.now().plus(CLOCK_ERROR));
    }

    /** A time that has come twice is refused for as long as its first coming is retained. */
    private static void requireOnePosition(AsOf asOf, Timeline timeline, Cancellation cancellation) {
        if (!(asOf instanceof AsOf.AtTime(long micros))) {
            return;
        }
        for (ClockFall fall : ClockFall.all(timeline.history().newestDatabase())) {
            if (fall.repeats(micros)
                    && !hasExpired(new Position(fall.position().value() - 1), timeline, cancellation)) {
                throw new ReadException(
                        ReadException.Reason.NO_SUCH_POSITION,
                        "%s has no one position, since the times of commits stepped back over it at position %d. Give a position instead"
                                .formatted(asOf, fall.position().value()));
            }
        }
    }

    private static boolean hasExpired(Position position, Timeline timeline, Cancellation cancellation) {
        try {
            if (timeline.served(Database.LIVE).snapshot().position().isAfter(position)) {
                var _ = timeline.passed(new AsOf.AtPosition(position), cancellation);
            }
            return false;
        } catch (ReadException e) {
            return e.reason() == ReadException.Reason.EXPIRED;
        }
    }

    private static void requireNotSkipped(AsOf asOf, MirrorSnapshot newest) {
        if (asOf instanceof AsOf.AtPosition(Position position)
                && SkippedPositions.of(newest.database()).contains(position.value())) {
            throw new ReadException(
                    ReadException.Reason.NO_SUCH_POSITION,
                    "%s is not in the mirror's history: it may have been lost in a restore".formatted(asOf));
        }
    }
}
