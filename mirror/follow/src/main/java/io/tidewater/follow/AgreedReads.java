package io.tidewater.follow;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.follow.ConfirmedSnapshot.Served;
import io.tidewater.follow.HeadCheck.Patience;
import io.tidewater.follow.agree.Agreement;
import io.tidewater.follow.agree.Agreement.Agreed;
import io.tidewater.follow.agree.MembershipKeeper;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ReadException.Reason;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives each read its snapshot by {@link Agreement}. A read waits for the store only if this node lacks something that it
 * needs, if there are no members, or while the log's head is of a format that a release without agreement can serve.
 *
 * <p>A read of {@code applied} ends only once the members have recorded a slot of the metalog that holds its position, so no
 * later read of {@code live} is behind it.
 */
final class AgreedReads {
    /** A waiting read asks so often whether its node has been cut off. */
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    private final Follower follower;
    private final ProvenReads byHead;
    private final Agreement agreement;
    private final MembershipKeeper keeper;
    private final Environment environment;
    private final SafeToShow safeLive = new SafeToShow();
    private final SafeToShow safeApplied = new SafeToShow();

    /** When a read last did without the store, because it gave no answer. */
    private volatile @Nullable Long gaveUpNanos;

    AgreedReads(
            Follower follower,
            ProvenReads byHead,
            Agreement agreement,
            MembershipKeeper keeper,
            Environment environment) {
        this.follower = follower;
        this.byHead = byHead;
        this.agreement = agreement;
        this.keeper = keeper;
        this.environment = environment;
    }

    /** @param early whether to return before the round has ended, with this node's newest snapshot as a guess */
    Read begin(Database database, ReadOptions options, boolean early) {
        if (!options.whenCutOff()) {
            return begin(database, options, early, ProvenReads.LIMIT);
        }
        while (true) {
            boolean mayAnswer =
                    !keeper.isStalled() && (byHead.hearsStore(database) || follower.holdsAllHeardOf(database));
            Optional<Read> read = ProvenReads.ifProvenSoon(mayAnswer, limit -> begin(database, options, false, limit))
                    .or(() -> unproven(database, options));
            if (read.isPresent()) {
                return read.get();
            }
            options.cancellation().check();
            environment.sleep(MembershipKeeper.PULSE);
        }
    }

    /** To be called often, so that a node which is cut off has something recent to show. */
    void noteRecorded() {
        follower.timeline().filter(timeline -> timeline.lostBecause().isEmpty()).ifPresent(timeline -> {
            Served live = timeline.served(Database.LIVE);
            Served applied = timeline.served(Database.APPLIED);
            if (isRecorded(Database.LIVE, live)) {
                safeLive.raise(live.snapshot());
                if (isRecorded(Database.APPLIED, applied)
                        && applied.snapshot()
                                .position()
                                .isAtOrBefore(live.snapshot().position())) {
                    safeApplied.raise(applied.snapshot());
                }
            }
        });
    }

    /** A founder begins by reading the heads, so it will know what this node held before a look that found no members. */
    void keepMembership() {
        Optional<MirrorSnapshot> live = follower.confirmed(Database.LIVE);
        Optional<MirrorSnapshot> applied = follower.confirmed(Database.APPLIED);
        if (keeper.keep()) {
            live.ifPresent(safeLive::raise);
            applied.ifPresent(safeApplied::raise);
        }
    }

    private boolean isRecorded(Database database, Served served) {
        return !served.hasNoEntry() && agreement.isRecorded(database.ordinal(), served.slot());
    }

    /** Empty while that is before the position that the session waits for. */
    private Optional<Read> unproven(Database database, ReadOptions options) {
        Optional<MirrorSnapshot> safe = safe(database).get();
        if (safe.isEmpty()) {
            Read newest = byHead.unchecked(database, options);
            follower.confirmed(database).ifPresent(safe(database)::raise);
            return Optional.of(newest);
        }
        follower.confirmed(database)
                .filter(newest -> newest.position().equals(safe.get().position()))
                .ifPresent(safe(database)::raise);
        return safe(database)
                .get()
                .filter(snapshot -> byHead.hasReached(snapshot, options))
                .map(snapshot -> new ProvenReads.UncheckedRead(byHead.admit(snapshot, options)));
    }

    private SafeToShow safe(Database database) {
        return database == Database.LIVE ? safeLive : safeApplied;
    }

    private Read begin(Database database, ReadOptions options, boolean early, Duration limit) {
        Patience patience = byHead.patience(options, limit);
        while (true) {
            Timeline timeline = byHead.awaitTimeline(patience);
            boolean atHead = needsStore(timeline, database, options);
            if (atHead) {
                if (!byHead.check(database, options, limit)) {
                    continue;
                }
            } else if (database == Database.APPLIED || follower.hasOldVersion(timeline)) {
                lookIfPossible(timeline, database, options);
            }
            wake(timeline, database == Database.LIVE && atHead, options);
            Served served = timeline.served(database);
            if (timeline.lostBecause().isPresent()) {
                continue;
            }
            if (served.hasNoEntry()) {
                safe(database).raise(served.snapshot());
                return new ProvenReads.UncheckedRead(byHead.admit(served.snapshot(), options));
            }
            var read = new AgreedRead(timeline, database, options, patience, served, atHead, agreement.ask());
            Optional<? extends Read> located = early || read.isRecentEnough() ? Optional.of(read) : read.successor();
            if (located.isPresent()) {
                return located.get();
            }
        }
    }

    /** A read of {@code applied} too, since a user's rights go by {@code live}. */
    private void wake(Timeline timeline, boolean hasLooked, ReadOptions options) {
        if (follower.doze().isOn() && !hasLooked && byHead.hearsStore(Database.LIVE)) {
            lookIfPossible(timeline, Database.LIVE, options);
        }
        follower.doze().wake();
    }

    private boolean needsStore(Timeline timeline, Database database, ReadOptions options) {
        Served served = timeline.served(database);
        Duration allowed = options.maxStaleness();
        return served.hasNoEntry()
                || agreement.membership().isVacant()
                || (database == Database.LIVE && timeline.isFull())
                || !byHead.hasReached(served.snapshot(), options)
                || (allowed != null && !byHead.isProvenFresh(served.snapshot(), allowed));
    }

    /**
     * Order does not need this look. It keeps {@code applied} level with the Iceberg catalog and with {@code pause apply}, and
     * moves {@code live} off files that may be gone after a long pause.
     */
    private void lookIfPossible(Timeline timeline, Database database, ReadOptions options) {
        Long gaveUp = gaveUpNanos;
        if (gaveUp != null
                && timeline.headCheck(Database.APPLIED).sinceConfirmed().toNanos() >= environment.nanoTime() - gaveUp) {
            return;
        }
        try {
            byHead.check(
                    database,
                    new ReadOptions(Position.ZERO, null, false, options.cancellation()),
                    ProvenReads.LIMIT_WHEN_CUT_OFF);
        } catch (ReadException e) {
            if (e.reason() != Reason.UNAVAILABLE) {
                throw e;
            }
            gaveUpNanos = environment.nanoTime();
        }
    }

    private Agreed await(CompletableFuture<Agreed> round, Patience patience) {
        for (Duration left = patience.limit(); !round.isDone(); left = left.minus(BETWEEN_LOOKS)) {
            if (!left.isPositive() || keeper.isCutOff()) {
                throw ProvenReads.unproven(keeper.obstacle(), null);
            }
            var _ = Waits.inCrowd(environment, round, patience.cancellation(), Comparators.min(left, BETWEEN_LOOKS));
        }
        return round.join();
    }

    private final class AgreedRead implements Read {
        private final Timeline timeline;
        private final Database database;
        private final ReadOptions options;
        private final Patience patience;
        private final Served served;
        private final Snapshot snapshot;
        private final boolean atHead;
        private final CompletableFuture<Agreed> round;
        private volatile boolean confirmed;

        /**
         * @param atHead whether the snapshot is at least the store's head as of the read's arrival
         * @param round began after the read arrived
         */
        AgreedRead(
                Timeline timeline,
                Database database,
                ReadOptions options,
                Patience patience,
                Served served,
                boolean atHead,
                CompletableFuture<Agreed> round) {
            this.timeline = timeline;
            this.database = database;
            this.options = options;
            this.patience = patience;
            this.served = served;
            this.atHead = atHead;
            this.round = round;
            snapshot = byHead.admit(served.snapshot(), options);
        }

        @Override
        public Snapshot snapshot() {
            return snapshot;
        }

        @Override
        public boolean confirm() {
            if (!confirmed && isRecentEnough() && liveHasCaughtUp()) {
                // A read at the head has no successor, so its round carried its slot, or saw that there are no members.
                if (!atHead && !isRecorded(database, served)) {
                    await(agreement.ask(), patience);
                }
                safe(database).raise(served.snapshot());
                confirmed = true;
            }
            return confirmed;
        }

        @Override
        public Optional<Read> successor() {
            return reachFloor()
                    .map(newer -> new AgreedRead(timeline, database, options, patience, newer, false, round));
        }

        boolean isRecentEnough() {
            Agreed agreed = await(round, patience);
            return atHead
                    || (!agreed.membership().isVacant() && served.slot() >= floor(agreed))
                    || reachFloor()
                            .filter(newer -> newer.snapshot().position().equals(snapshot.position()))
                            .isPresent();
        }

        /** False if the timeline is lost. With no members, reads of {@code live} go by the head, which is far enough. */
        private boolean liveHasCaughtUp() {
            if (database == Database.LIVE || await(round, patience).membership().isVacant()) {
                return true;
            }
            Optional<Served> live =
                    ProvenReads.answered(() -> follower.reachLive(timeline, snapshot.position(), patience));
            if (live.isPresent() && !isRecorded(Database.LIVE, live.get())) {
                await(agreement.ask(), patience);
            }
            return live.isPresent();
        }

        /** Empty if the read must begin again. */
        private Optional<Served> reachFloor() {
            Agreed agreed = await(round, patience);
            return agreed.membership().isVacant()
                            || !ProvenReads.answered(() -> follower.reach(timeline, database, floor(agreed), patience))
                    ? Optional.empty()
                    : Optional.of(timeline.served(database));
        }

        private long floor(Agreed agreed) {
            return agreed.floors().get(database.ordinal());
        }
    }
}
