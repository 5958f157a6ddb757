package io.tidewater.follow;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.follow.ConfirmedSnapshot.Served;
import io.tidewater.follow.HeadCheck.Finding;
import io.tidewater.follow.HeadCheck.NoAnswerException;
import io.tidewater.follow.HeadCheck.Patience;
import io.tidewater.follow.agree.Tail;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException.Reason;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.scan.index.PageKeeper;
import io.tidewater.scan.snapshot.History;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.state.Condemned;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Timeline} loaded, current and warm. Each job blocks, does one round, and is for one thread at a time;
 * different jobs may run at once. Reads do not depend on any job but the first load, since they check the head themselves.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Patience UNHURRIED =
            new Patience(Duration.ofMillis(200), Duration.ofSeconds(5), Cancellation.NONE);
    private static final Duration MAX_WARMING = Duration.ofSeconds(5);
    private static final Duration MAX_WARMING_OF_INDEXES = Duration.ofSeconds(20);
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(3);
    /** How long the metalog may seem to stand still before the floor is asked whether it does. */
    private static final Duration IDLE_CONFIRMATION = Duration.ofSeconds(1);
    /** A store that works gives the metalog an entry more often than this. */
    private static final Duration SILENCE = Duration.ofSeconds(5);

    private static final int DELETES_SHARE_OF_MEMORY = 8;

    private static final Comparator<MirrorSnapshot> AGE = Comparator.comparingLong(MirrorSnapshot::batch)
            .thenComparingLong(snapshot -> snapshot.state().version().value());

    /** @param keepDiskCache see {@link Storage#beginHistory} */
    private record Loaded(Timeline timeline, Preparation preparation, Runnable keepDiskCache) {}

    private record Relay(Timeline timeline, Database database, long slot) {}

    /** A slot of the metalog that a read needs. */
    private record Awaited(long slot, long sinceNanos) {}

    private final Environment environment;
    private final ObjectStore store;
    private final UUID mirror;
    private final Duration retention;
    private final FollowerOptions options;
    private final Storage storage;
    private final RestoreGuard restoreGuard = new RestoreGuard();
    private final Doze doze;

    private final Map<Database, MirrorSnapshot> confirmed = new ConcurrentHashMap<>();
    private final SharedWaits<Relay> relays;
    private final List<Tail> tails =
            Stream.of(Database.values()).map(_ -> new Tail()).toList();
    private volatile @Nullable Loaded loaded;
    private volatile Awaited awaited = new Awaited(0, 0);
    private volatile BucketRanks buckets = BucketRanks.ALL;
    private long sweptNanos;
    private long batchBytes;
    private long notedMark = -1;
    private long notedNanos;

    /** When peers last brought an entry although the store had long been silent. */
    private volatile @Nullable Long outpacedNanos;

    /** When {@code live} last left a version for which {@link #hasOldVersion} held. */
    private volatile @Nullable Long leftOldVersionNanos;

    /** @param servesOldVersions whether a read may begin although {@link #leaveOldVersion} has failed */
    Follower(
            Environment environment,
            ObjectStore store,
            UUID mirror,
            FollowerOptions options,
            boolean servesOldVersions) {
        this.environment = environment;
        relays = new SharedWaits<>(environment);
        doze = new Doze(environment);
        this.store = store;
        this.mirror = mirror;
        retention = options.retention();
        this.options = options;
        storage = new Storage(store, environment, options.memoryBytes(), options.diskBytes(), options.cacheDirectory());
        storage.askAboutMissing(object -> isInUse(object)
                ? Reason.DAMAGED
                : servesOldVersions && hadOldVersionWithinRetention() ? Reason.OVERTAKEN : Reason.EXPIRED);
    }

    RestoreGuard restoreGuard() {
        return restoreGuard;
    }

    Doze doze() {
        return doze;
    }

    Storage storage() {
        return storage;
    }

    /** Whether the newest version names the object, or a batch that it has not compacted does. False if that cannot be shown. */
    private boolean isInUse(String object) {
        try {
            return timeline()
                    .flatMap(now -> check(now, Database.APPLIED, UNHURRIED)
                            .map(MirrorSnapshot::state)
                            .filter(newest -> newest.unusedAmong(List.of(object))
                                            .isEmpty()
                                    || now
                                            .history()
                                            .batches()
                                            .tailMap(newest.compacted().batch().value(), false)
                                            .values()
                                            .stream()
                                            .flatMap(batch -> batch.span().segments())
                                            .anyMatch(segment ->
                                                    segment.file().object().equals(object))))
                    .isPresent();
        } catch (NoAnswerException _) {
            return false;
        }
    }

    /** Tells the committer which indexes this node's queries use or lack. */
    void requestIndexes() {
        timeline().ifPresent(now -> {
            now.caches()
                    .searchedColumns()
                    .noteDemand(now.snapshot(Database.LIVE), now.caches().indexDemand());
            now.caches().indexDemand().takeDue().forEach(request -> IndexRequests.send(environment, store, request));
        });
    }

    void trimTails() {
        timeline()
                .ifPresent(
                        now -> now.caches().trimTails(now.served(Database.LIVE).snapshot()));
    }

    /** Returns whether there is more to do at once. */
    boolean keepPages() {
        return current().map(now -> now.preparation.keepPages(buckets)).orElse(false);
    }

    void prepareForTenants() {
        current().ifPresent(now -> now.preparation.prepareForTenants());
    }

    boolean isPreparedForTenants() {
        return current().filter(now -> now.preparation.isPreparedForTenants()).isPresent();
    }

    /** See {@link Mirror#own}. */
    OptionalLong own(BucketRanks ranks) {
        buckets = ranks;
        return lackingPageBytes();
    }

    OptionalLong lackingPageBytes() {
        return pageKeeper().map(keeper -> keeper.lackingBytes(buckets)).orElseGet(OptionalLong::empty);
    }

    Optional<PageKeeper> pageKeeper() {
        return timeline().map(now -> now.caches().runPages().keeper());
    }

    /** In the order of {@link Database}. */
    List<Tail> tails() {
        return tails;
    }

    /** Raises the marks to the heads in the store, however far behind the timeline is. */
    void readHeads() {

        List<Optional<Entry>> heads = environment.inParallel(chains(), Chain::head);
        Streams.forEachPair(heads.stream(), tails.stream(), (head, tail) -> head.ifPresent(tail::add));
    }

    List<Chain> chains() {
        return List.of(
                Metalog.chain(store, environment, mirror), new VersionReader(environment, store, mirror).chain());
    }

    /** Whether the logs are loaded, and that holds for {@code live}. */
    boolean serves(Predicate<Served> test) {
        return timeline().map(now -> now.served(Database.LIVE)).filter(test).isPresent();
    }

    boolean holdsAllHeardOf(Database database) {
        return timeline()
                .filter(now -> now.served(database).slot()
                        >= tails.get(database.ordinal()).mark())
                .isPresent();
    }

    /** False while peers get new entries from a store that ignores this node, which cannot fetch what those name. */
    boolean isLevelWithPeers() {
        Long outpaced = outpacedNanos;
        return holdsAllHeardOf(Database.LIVE)
                && (outpaced == null || environment.nanoTime() - outpaced > SILENCE.toNanos());
    }

    /** To be called often, since it dates an entry, and following one may first wait long for the store. */
    synchronized void noteMark() {
        long mark = tails.get(Database.LIVE.ordinal()).mark();
        if (mark != notedMark) {
            notedMark = mark;
            notedNanos = environment.nanoTime();
        }
    }

    synchronized Duration sinceNewEntry() {
        noteMark();
        return Duration.ofNanos(environment.nanoTime() - notedNanos);
    }

    /** Follows the metalog until {@code live} has that position, which {@code applied} has. Empty if the timeline is lost. */
    Optional<Served> reachLive(Timeline timeline, Position position, Patience patience) {
        reachByRelay(timeline, Database.LIVE, tails.get(Database.LIVE.ordinal()).mark());
        if (timeline.served(Database.LIVE).snapshot().position().isBefore(position)
                && check(timeline, Database.LIVE, patience).isEmpty()) {
            return Optional.empty();
        }
        Served live = timeline.served(Database.LIVE);
        if (live.snapshot().position().isBefore(position)) {
            throw new NoAnswerException(
                    "the metalog lacks position %d, which has been applied".formatted(position.value()), null);
        }
        return Optional.of(live);
    }

    /** Follows the log through that slot, by peers' entries if it can. Returns false if the timeline is lost. */
    boolean reach(Timeline timeline, Database database, long slot, Patience patience) {
        if (timeline.served(database).slot() < slot) {
            if (database == Database.LIVE && timeline.served(database).slot() >= awaited.slot) {
                awaited = new Awaited(slot, environment.nanoTime());
            }
            // A crowd of reads at the lock would keep the store's answers out.
            relays.await(new Relay(timeline, database, slot), patience.cancellation(), () -> {
                var _ = reachByRelay(timeline, database, slot);
            });
        }
        if (timeline.served(database).slot() < slot
                && check(timeline, database, patience).isPresent()
                && timeline.served(database).slot() < slot) {
            throw new NoAnswerException(
                    "another query node has seen entry %d, which the store lacks".formatted(slot), null);
        }
        return timeline.lostBecause().isEmpty() && timeline.served(database).slot() >= slot;
    }

    Duration waitToCatchUp() {
        Awaited now = awaited;
        return serves(live -> live.slot() < now.slot)
                ? Duration.ofNanos(environment.nanoTime() - now.sinceNanos)
                : Duration.ZERO;
    }

    private boolean reachByRelay(Timeline timeline, Database database, long slot) {
        long held = timeline.served(database).slot();
        HeadCheck check = timeline.headCheck(database);
        if (held < slot) {
            if (check.sinceConfirmed().compareTo(SILENCE) > 0) {
                outpacedNanos = environment.nanoTime();
            }
            check.offer(tails.get(database.ordinal()).after(held));
        }
        return timeline.served(database).slot() >= slot;
    }

    /** Takes what peers have sent, and tells whether the store must be asked all the same. */
    private boolean isDue(Timeline timeline, Database database, Duration period) {
        return !reachByRelay(timeline, database, tails.get(database.ordinal()).mark())
                || timeline.headCheck(database).sinceConfirmed().compareTo(period) >= 0;
    }

    /** Empty while the logs are being loaded. */
    Optional<Timeline> timeline() {
        return current().map(Loaded::timeline);
    }

    /** The newest snapshot that is known to be genuine. It outlives its timeline. */
    Optional<MirrorSnapshot> confirmed(Database database) {
        return Optional.ofNullable(confirmed.get(database));
    }

    void noteConfirmed(Database database, MirrorSnapshot snapshot) {
        confirmed.merge(database, snapshot, (old, now) -> AGE.compare(now, old) >= 0 ? now : old);
    }

    /** Loads the logs if need be, and checks the metalog's head unless a read has done so within the period. */
    void followMetalog(Duration period) {
        makeRoomForBatches();
        Loaded old = loaded;
        if (old != null && old.timeline.lostBecause().isEmpty()) {
            if (isDue(old.timeline, Database.LIVE, period)) {
                poll(old.timeline);
            }
            return;
        }
        if (old != null) {
            LOG.warn(
                    "Loading both logs again, because {}.",
                    old.timeline.lostBecause().orElseThrow());
            noteLeaving(old.timeline);
            loaded = null;
            old.timeline.caches().release();
        }
        // No cache outlives a timeline, since a restored bucket gives the same names to other objects.
        var vectors = new DeleteVectors(environment, store, storage.memory().capacityBytes() / DELETES_SHARE_OF_MEMORY);
        var timeline = new Timeline(
                new VersionReader(environment, store, mirror),
                Metalog.chain(store, environment, mirror),
                new TableCaches(storage, vectors),
                options,
                environment,
                tails,
                restoreGuard,
                this::noteConfirmed);
        Runnable keepDiskCache = storage.beginHistory(chains(), timeline::heads);
        for (Database database : Database.values()) {
            noteConfirmed(database, timeline.snapshot(database));
        }
        loaded = new Loaded(timeline, new Preparation(timeline), keepDiskCache);
    }

    /** Most polls find nothing, and then there is nothing to confirm. No read rests on them. */
    private void poll(Timeline timeline) {
        HeadCheck check = timeline.headCheck(Database.LIVE);
        Finding finding = doze.isOn() ? check.locateFrugally(UNHURRIED) : check.locate(UNHURRIED);
        if (check.hasUnconfirmed() || check.sinceConfirmed().compareTo(IDLE_CONFIRMATION) >= 0) {
            confirm(timeline, Database.LIVE, finding, UNHURRIED);
        }
    }

    /** The descriptions of batches have no share of the heap to themselves, so the cache gives up what they take. */
    private void makeRoomForBatches() {
        long now = timeline().map(it -> it.history().heapBytes()).orElse(0L);
        storage.memory().lend(now - batchBytes);
        batchBytes = now;
    }

    /** Moves {@code live} to the newest version, once its files are warm, and frees those that it no longer needs. */
    void followVersions(Duration period) {
        Loaded now = current().orElse(null);
        if (now == null) {
            return;
        }
        Timeline timeline = now.timeline;
        Duration limit = Comparators.min(MAX_WARMING, retention.dividedBy(4));
        boolean due = isDue(timeline, Database.APPLIED, period);
        long foundNanos = environment.nanoTime()
                - (due
                        ? 0
                        : timeline.headCheck(Database.APPLIED).sinceConfirmed().toNanos());
        Optional<MirrorState> newest = due
                ? newestVersion(timeline, UNHURRIED)
                : Optional.of(timeline.served(Database.APPLIED).snapshot().state());
        newest.ifPresent(version -> {
            try {
                if (!sameFiles(version, timeline.history().version())) {
                    now.preparation.warmVersion(
                            version,
                            Comparators.max(limit, Comparators.min(MAX_WARMING_OF_INDEXES, retention.dividedBy(6))),
                            limit);
                }
            } finally {
                adopt(timeline, version, foundNanos);
            }
        });
        now.preparation.warmNewTables(limit.dividedBy(2));
        if (environment.nanoTime() - sweptNanos > SWEEP_INTERVAL.toNanos()) {
            sweptNanos = environment.nanoTime();
            History history = timeline.history();
            history.at(timeline.caches(), history.headBatch()).sweepCaches();
            now.keepDiskCache.run();
            now.preparation.warmRecentFiles(limit.dividedBy(4));
        }
    }

    /** For a node that stops. While it runs, {@link #followVersions} does this every few seconds. */
    void keepDiskCache() {
        current().ifPresent(now -> now.keepDiskCache.run());
    }

    /** Returns false if there was nothing to do. */
    boolean fetchBatches() {
        return current().map(now -> now.preparation.fetchBatches()).orElse(false);
    }

    CompletableFuture<Void> nextFetch() {
        return current().map(now -> now.preparation.nextFetch()).orElseGet(CompletableFuture::new);
    }

    /** The same. */
    boolean extendTails() {
        return current().map(now -> now.preparation.extendTails()).orElse(false);
    }

    /** The same. */
    boolean warmBatches() {
        return current().map(now -> now.preparation.warmBatches()).orElse(false);
    }

    boolean hasOldVersion(Timeline timeline) {
        return timeline.versionAge().compareTo(Condemned.grace(retention)) > 0;
    }

    /** After a long pause, the files of the version that {@code live} stands on may be gone, so a read cannot wait for warming. */
    void leaveOldVersion(Timeline timeline, Patience patience) {
        if (hasOldVersion(timeline)) {
            long foundNanos = environment.nanoTime();
            newestVersion(timeline, patience).ifPresent(version -> adopt(timeline, version, foundNanos));
        }
    }

    private void adopt(Timeline timeline, MirrorState version, long foundNanos) {
        noteLeaving(timeline);
        timeline.adopt(version, foundNanos);
    }

    private void noteLeaving(Timeline timeline) {
        if (hasOldVersion(timeline)) {
            leftOldVersionNanos = environment.nanoTime();
        }
    }

    /** If so, a read that still has time left may have begun on files that cleanup does not keep for that long. */
    private boolean hadOldVersionWithinRetention() {
        Loaded last = loaded;
        if (last != null && hasOldVersion(last.timeline)) {
            return true;
        }
        Long left = leftOldVersionNanos;
        return left != null && environment.nanoTime() - left <= retention.toNanos();
    }

    /** The head of the version log, confirmed, with the metalog read far enough to adopt it. */
    private Optional<MirrorState> newestVersion(Timeline timeline, Patience patience) {
        Optional<MirrorState> version =
                check(timeline, Database.APPLIED, patience).map(MirrorSnapshot::state);
        if (version.isPresent() && !timeline.history().canAdopt(version.get())) {
            if (timeline.isFull()) {
                timeline.headCheck(Database.LIVE)
                        .lose("compaction has passed the last batch that this node had room for");
            } else {
                check(timeline, Database.LIVE, patience);
            }
        }
        return version;
    }

    private Optional<MirrorSnapshot> check(Timeline timeline, Database database, Patience patience) {
        return confirm(timeline, database, timeline.headCheck(database).locate(patience), patience);
    }

    private Optional<MirrorSnapshot> confirm(Timeline timeline, Database database, Finding finding, Patience patience) {
        HeadCheck check = timeline.headCheck(database);
        MirrorSnapshot snapshot = timeline.snapshot(database);
        if (!check.confirm(check.startConfirming(finding, patience), patience)) {
            return Optional.empty();
        }
        noteConfirmed(database, snapshot);
        return Optional.of(snapshot);
    }

    @SuppressWarnings("ReferenceEquality") // A version shares with the one before it whatever it leaves alone.
    private static boolean sameFiles(MirrorState left, MirrorState right) {
        return left.tables() == right.tables() && left.pending() == right.pending();
    }

    private Optional<Loaded> current() {
        return Optional.ofNullable(loaded)
                .filter(now -> now.timeline.lostBecause().isEmpty());
    }
}
