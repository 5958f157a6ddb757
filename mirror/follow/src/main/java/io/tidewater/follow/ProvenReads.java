package io.tidewater.follow;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.follow.HeadCheck.Finding;
import io.tidewater.follow.HeadCheck.NoAnswerException;
import io.tidewater.follow.HeadCheck.Patience;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ReadException.Reason;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.source.SourceMark;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a read its snapshot by the store's head. {@link AgreedReads} builds on it.
 *
 * <p>A read serves the {@code serve_through} of an entry that is at least the head at its arrival, and ends only once
 * that entry is known to exist. So a read that begins after it ends, anywhere, cannot serve less.
 */
final class ProvenReads {
    /** How long a read waits for the store, or for the node to load the logs. */
    static final Duration LIMIT = Duration.ofSeconds(5);

    /** How long a read that may do without the store waits for it. */
    static final Duration LIMIT_WHEN_CUT_OFF = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(20);

    /** Each record of PostgreSQL's log begins and ends at a multiple of this. */
    private static final int LOG_ALIGNMENT = 8;

    private final Follower follower;
    private final Environment environment;
    private final FollowerOptions settings;
    private volatile boolean mirrorsPostgres;

    ProvenReads(Follower follower, Environment environment, FollowerOptions settings) {
        this.follower = follower;
        this.environment = environment;
        this.settings = settings;
    }

    Read begin(Database database, ReadOptions options) {
        if (!options.whenCutOff()) {
            return locate(database, options, LIMIT);
        }
        return orUnchecked(database, options, hearsStore(database), limit -> locate(database, options, limit));
    }

    /** Follows the log to its head, and on until the options are met. Returns false if the timeline was lost meanwhile. */
    @CanIgnoreReturnValue
    boolean check(Database database, ReadOptions options, Duration limit) {
        return locate(database, options, limit).confirm();
    }

    boolean hearsStore(Database database) {
        return follower.timeline()
                .filter(timeline ->
                        timeline.headCheck(database).sinceConfirmed().compareTo(LIMIT) < 0)
                .isPresent();
    }

    Patience patience(ReadOptions options, Duration limit) {
        return new Patience(settings.checkInterval(), limit, options.cancellation());
    }

    /** A proven read if one comes soon, and otherwise what the node has. */
    private Read orUnchecked(
            Database database, ReadOptions options, boolean mayAnswer, Function<Duration, Read> proven) {
        return ifProvenSoon(mayAnswer, proven).orElseGet(() -> unchecked(database, options));
    }

    static Optional<Read> ifProvenSoon(boolean mayAnswer, Function<Duration, Read> proven) {
        try {
            if (mayAnswer) {
                Read read = proven.apply(LIMIT_WHEN_CUT_OFF);
                if (read.confirm()) {
                    return Optional.of(read);
                }
            }
        } catch (ReadException e) {
            if (e.reason() != Reason.UNAVAILABLE) {
                throw e;
            }
        }
        return Optional.empty();
    }

    /** How long ago the source last held nothing beyond the snapshot, if its clock and this node's agree. */
    Duration staleness(MirrorSnapshot snapshot) {
        return Duration.between(freshAsOf(snapshot), environment.now());
    }

    /** While the source is idle, heartbeats refresh {@code live} alone. */
    Instant freshAsOf(MirrorSnapshot snapshot) {
        return follower.confirmed(Database.LIVE)
                .filter(live -> live.position().equals(snapshot.position()))
                .map(MirrorSnapshot::freshAsOf)
                .filter(snapshot.freshAsOf()::isBefore)
                .orElse(snapshot.freshAsOf());
    }

    private Read locate(Database database, ReadOptions options, Duration limit) {
        Patience patience = patience(options, limit);
        while (true) {
            Timeline timeline = awaitTimeline(patience);
            HeadCheck check = timeline.headCheck(database);
            Finding finding = answered(() -> {
                if (database == Database.LIVE) {
                    follower.leaveOldVersion(timeline, patience);
                }
                return check.locate(patience);
            });
            long locatedNanos = environment.nanoTime();
            while ((!hasReached(timeline.snapshot(database), options)
                            || (environment.nanoTime() - locatedNanos < limit.toNanos()
                                    && awaitsProof(timeline.snapshot(database), options)))
                    && timeline.lostBecause().isEmpty()) {
                options.cancellation().check();
                if (!environment.await(timeline.nextEntry(), POLL)) {
                    answered(() -> check.locate(new Patience(limit.dividedBy(20), limit, options.cancellation())));
                }
            }
            MirrorSnapshot snapshot = timeline.snapshot(database);
            if (timeline.lostBecause().isEmpty()) {
                Snapshot admitted = admit(snapshot, options);
                return new CheckedRead(
                        database, snapshot, admitted, check, check.startConfirming(finding, patience), patience);
            }
        }
    }

    /** Every snapshot that a read has shown was confirmed first, so this one is behind none of this node's. */
    Read unchecked(Database database, ReadOptions options) {
        while (true) {
            MirrorSnapshot snapshot = follower.confirmed(database).orElseThrow(ProvenReads::starting);
            if (hasReached(snapshot, options)) {
                return new UncheckedRead(admit(snapshot, options));
            }
            options.cancellation().check();
            environment.sleep(POLL);
        }
    }

    /** Where the numbers leave a doubt, a snapshot that has every commit from before the session named its own has that too. */
    boolean hasReached(MirrorSnapshot snapshot, ReadOptions options) {
        return snapshot.position().isAtOrAfter(options.minPosition())
                && options.ownWrite().stream().allMatch(write -> holds(snapshot, write));
    }

    private boolean holds(MirrorSnapshot snapshot, ReadOptions.OwnWrite write) {
        if (write.isOfMirror(snapshot)) {
            return write.isSurelyIn(snapshot);
        }
        OptionalInt source = write.sourceIn(snapshot.sources());
        if (source.isEmpty()) {
            if (follower.timeline()
                    .map(Timeline::history)
                    .filter(history -> write.sourceIn(
                                    history.end(history.headBatch()).sources())
                            .isEmpty())
                    .isPresent()) {
                throw new ReadException(
                        Reason.NO_SUCH_POSITION,
                        "tidewater.min_position names the source \"%s\", which the mirror does not have"
                                .formatted(write.source()));
            }
            return false;
        }
        return (write.isSurelyIn(snapshot) && isOfItsHistory(write, source.getAsInt(), snapshot))
                || ((write.source().isEmpty() ? snapshot.position().value() : snapshot.positionIn(source.getAsInt()))
                                >= write.position()
                        && isProvenFresh(
                                snapshot,
                                source.getAsInt(),
                                Duration.ofNanos(environment.nanoTime() - write.namedNanos())));
    }

    /**
     * A restored PostgreSQL gives out log addresses again, and until capture reaches it that looks like an outage. So only
     * a proof shows that an address is of the mirror's history. {@code current_position()} never returns one.
     */
    private boolean isOfItsHistory(ReadOptions.OwnWrite write, int source, MirrorSnapshot snapshot) {
        if (!mirrorsPostgres || write.position() >= SkippedPositions.LEAST_SHIFT) {
            return true;
        }
        return write.position() % LOG_ALIGNMENT != 0
                && follower.timeline()
                        .map(timeline -> timeline.history().newestDatabase())
                        .filter(newest -> Superseded.of(newest, source).isEmpty()
                                && !LostLog.liesBetween(snapshot.database(), newest))
                        .isPresent();
    }

    /** From now on, a number that a session waits for may be a place in PostgreSQL's log. */
    void expectLogAddresses() {
        mirrorsPostgres = true;
    }

    /** In every source. */
    boolean isProvenFresh(MirrorSnapshot snapshot, Duration allowed) {
        return snapshot.sources().isEmpty()
                ? isProvenFresh(snapshot, 0, allowed)
                : unproven(snapshot, allowed).isEmpty();
    }

    private List<SourceMark> unproven(MirrorSnapshot snapshot, Duration allowed) {
        return snapshot.sources().stream()
                .filter(mark -> !isProvenFresh(snapshot, mark.source().number(), allowed))
                .toList();
    }

    private Duration staleness(SourceMark mark) {
        return Duration.between(mark.freshAsOf(), environment.now());
    }

    private boolean isProvenFresh(MirrorSnapshot snapshot, int source, Duration allowed) {
        return follower.timeline()
                .flatMap(timeline -> timeline.provenAge(snapshot, source))
                .filter(age -> age.compareTo(allowed) <= 0)
                .isPresent();
    }

    /** Proofs trail the log by an entry or two. The clocks decide only whether one is worth waiting for. */
    private boolean awaitsProof(MirrorSnapshot snapshot, ReadOptions options) {
        Duration allowed = options.maxStaleness();
        if (allowed == null) {
            return false;
        }
        return snapshot.sources().isEmpty()
                ? !isProvenFresh(snapshot, allowed) && staleness(snapshot).compareTo(allowed) <= 0
                : unproven(snapshot, allowed).stream()
                        .anyMatch(mark -> staleness(mark).compareTo(allowed) <= 0);
    }

    Snapshot admit(MirrorSnapshot snapshot, ReadOptions options) {
        follower.restoreGuard().admitAsPresent(snapshot.position());
        Duration allowed = options.maxStaleness();
        if (allowed == null) {
            return expiring(snapshot, Map.of());
        }
        if (snapshot.sources().isEmpty() && !isProvenFresh(snapshot, allowed)) {
            throw new ReadException(Reason.TOO_STALE, tooStale("its data", allowed, staleness(snapshot)));
        }
        // Which of several sources the read will use is not known yet.
        return expiring(
                snapshot,
                unproven(snapshot, allowed).stream()
                        .collect(Collectors.toMap(
                                mark -> mark.source().number(),
                                mark -> tooStale("its data of " + mark.source(), allowed, staleness(mark)))));
    }

    private static String tooStale(String what, Duration allowed, Duration age) {
        return "this node cannot prove that %s is within tidewater.max_staleness (%d ms); by the source's clock it is %d ms old"
                .formatted(what, allowed.toMillis(), age.toMillis());
    }

    Snapshot admitPast(Snapshot snapshot) {
        follower.restoreGuard().admit(snapshot.rebuiltFrom().orElse(snapshot).position());
        return expiring(snapshot, Map.of());
    }

    private Snapshot expiring(Snapshot snapshot, Map<Integer, String> staleSources) {
        // The read ends with the retention whether or not it would have met a missing file.
        long startNanos = environment.nanoTime();
        return new GuardedSnapshot(snapshot, staleSources, () -> {
            if (environment.nanoTime() - startNanos > settings.retention().toNanos()) {
                throw new ReadException(
                        Reason.EXPIRED,
                        "snapshot too old: this read has lasted longer than tables.retention (%d s)"
                                .formatted(settings.retention().toSeconds()));
            }
        });
    }

    Timeline awaitTimeline(Patience patience) {
        long start = environment.nanoTime();
        while (true) {
            Optional<Timeline> timeline = follower.timeline();
            if (timeline.isPresent()) {
                return timeline.get();
            }
            if (environment.nanoTime() - start > patience.limit().toNanos()) {
                throw starting();
            }
            patience.cancellation().check();
            environment.sleep(POLL);
        }
    }

    private static ReadException starting() {
        return new ReadException(Reason.UNAVAILABLE, "this query node has not loaded the mirror from the store yet");
    }

    static <T> T answered(Supplier<T> step) {
        try {
            return step.get();
        } catch (NoAnswerException e) {
            throw unproven(String.valueOf(e.getMessage()), e);
        }
    }

    static ReadException unproven(String reason, @Nullable Throwable cause) {
        return new ReadException(
                Reason.UNAVAILABLE, "this query node cannot prove that it is current: " + reason, cause);
    }

    record UncheckedRead(Snapshot snapshot) implements Read {
        @Override
        public boolean confirm() {
            return true;
        }
    }

    private final class CheckedRead implements Read {
        private final Database database;
        private final MirrorSnapshot state;
        private final Snapshot snapshot;
        private final HeadCheck check;
        private final Finding finding;
        private final Patience patience;
        private volatile boolean confirmed;

        CheckedRead(
                Database database,
                MirrorSnapshot state,
                Snapshot snapshot,
                HeadCheck check,
                Finding finding,
                Patience patience) {
            this.database = database;
            this.state = state;
            this.snapshot = snapshot;
            this.check = check;
            this.finding = finding;
            this.patience = patience;
        }

        @Override
        public Snapshot snapshot() {
            return snapshot;
        }

        @Override
        public boolean confirm() {
            if (!confirmed && answered(() -> check.confirm(finding, patience))) {
                follower.noteConfirmed(database, state);
                confirmed = true;
            }
            return confirmed;
        }
    }
}
