package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.follow.ProvenAges.Moment;
import io.tidewater.follow.agree.Tail;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.History;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Schemas;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Both logs as this node has followed them since it last loaded them, and the snapshots that they give. If cleanup
 * overtakes the node, the whole timeline is dropped, caches included, since its last entries may have been forgeries.
 */
final class Timeline {
    private static final int PASSED_BATCHES = 16;

    private final Environment environment;
    private final TableCaches caches;
    private final long maxBatchBytes;
    /** By the number of their source. */
    private final Map<Integer, ProvenAges> ages = new ConcurrentHashMap<>(Map.of(0, new ProvenAges()));

    private final ConfirmedSnapshot genuineLive;
    private final ConfirmedSnapshot genuineApplied;
    private final RecentSnapshots recentLive = new RecentSnapshots(2 * PASSED_BATCHES);
    private final RecentSnapshots recentApplied = new RecentSnapshots(2);
    private final PastSnapshots past;
    private final RestoreGuard restoreGuard;
    private final HeadCheck metalog;
    private final HeadCheck versions;
    private volatile History history;
    private volatile MirrorState newestVersion;
    private volatile Optional<Entry> newestVersionEntry;
    private volatile MirrorSnapshot live;
    private volatile MirrorSnapshot applied;
    private volatile CompletableFuture<Void> nextEntry = new CompletableFuture<>();
    private volatile long adoptedNanos;
    private Schemas appliedSchemas;

    Timeline(
            VersionReader reader,
            Chain metalogChain,
            TableCaches caches,
            FollowerOptions options,
            Environment environment,
            List<Tail> tails,
            RestoreGuard restoreGuard,
            BiConsumer<Database, MirrorSnapshot> onGenuine) {
        maxBatchBytes = options.batchBytes();
        this.environment = environment;
        this.caches = caches;
        past = new PastSnapshots(reader, metalogChain, caches, options);
        adoptedNanos = environment.nanoTime();
        newestVersion = reader.poll();
        newestVersionEntry = reader.lastEntry();
        history = History.load(newestVersion, metalogChain, maxBatchBytes);
        this.restoreGuard = restoreGuard;
        restoreGuard.observeFirst(history);
        if (isFull()) {
            restoreGuard.observe(history);
        } else {
            restoreGuard.observeLoaded(history);
        }
        live = history.served(caches);
        appliedSchemas = Schemas.applied(newestVersion);
        applied = targets(caches, newestVersion, appliedSchemas);
        genuineLive = new ConfirmedSnapshot(history.head(), live, tails.get(Database.LIVE.ordinal()), snapshot -> {
            recentLive.add(snapshot);
            onGenuine.accept(Database.LIVE, snapshot);
        });
        genuineApplied =
                new ConfirmedSnapshot(reader.lastEntry(), applied, tails.get(Database.APPLIED.ordinal()), snapshot -> {
                    recentApplied.add(snapshot);
                    onGenuine.accept(Database.APPLIED, snapshot);
                });
        metalog = new HeadCheck(metalogChain, history.head(), environment, new MetalogListener());
        versions = new HeadCheck(reader.chain(), reader.lastEntry(), environment, new VersionListener());
    }

    TableCaches caches() {
        return caches;
    }

    History history() {
        return history;
    }

    /** It may not be confirmed yet. */
    MirrorState newestVersion() {
        return newestVersion;
    }

    /** The last entry that it has followed in each log, in the order of {@link Database}. */
    List<Optional<Entry>> heads() {
        return List.of(history.head(), newestVersionEntry);
    }

    HeadCheck headCheck(Database database) {
        return database == Database.LIVE ? metalog : versions;
    }

    /** It may not be confirmed yet. */
    MirrorSnapshot snapshot(Database database) {
        return database == Database.LIVE ? live : applied;
    }

    Mirror.Outlook outlook(Database database) {
        CompletableFuture<Void> moved = nextEntry;
        if (database == Database.APPLIED) {
            return new Mirror.Outlook(List.of(applied), List.of(), moved);
        }
        History now = history;
        List<Snapshot> snapshots = new ArrayList<>(List.of(now.served(caches)));
        long last = Math.min(now.headBatch(), now.servedBatch() + TableView.MASKS_AHEAD);
        for (long batch = now.servedBatch() + 1; batch <= last; batch++) {
            snapshots.add(now.at(caches, batch));
        }
        List<Snapshot> passed = new ArrayList<>();
        long first = Math.max(now.version().compacted().batch().value(), now.servedBatch() - PASSED_BATCHES);
        for (long batch = Math.max(first, 1); batch < now.servedBatch(); batch++) {
            passed.add(now.at(caches, batch));
        }
        return new Mirror.Outlook(snapshots, passed, moved);
    }

    RecentSnapshots recent(Database database) {
        return database == Database.LIVE ? recentLive : recentApplied;
    }

    /** At a place that a confirmed commit has passed. Peers know one of the last few seconds by its stamp. */
    MirrorSnapshot passed(AsOf asOf, Cancellation cancellation) {
        History now = history;
        Optional<MirrorSnapshot> recent =
                asOf instanceof AsOf.AtPosition(Position position) ? recentLive.find(position) : Optional.empty();
        return recent.filter(snapshot -> past.isRetained(snapshot.state().clockMillis(), now.version()))
                .orElseGet(() -> past.at(asOf, now, cancellation));
    }

    /** The newest that is confirmed. */
    ConfirmedSnapshot.Served served(Database database) {
        return (database == Database.LIVE ? genuineLive : genuineApplied).served();
    }

    /** Whether so many batches wait for compaction that the node has stopped following the metalog. */
    boolean isFull() {
        return history.heapBytes() > maxBatchBytes;
    }

    /** At most how long ago a source had acknowledged nothing beyond the snapshot. */
    Optional<Duration> provenAge(Snapshot snapshot, int source) {
        return agesOf(source)
                .of(
                        new Position(snapshot.positionIn(source)),
                        SkippedPositions.ofSource(snapshot.database(), source),
                        metalog.confirmedSlot(),
                        Moment.now(environment));
    }

    private ProvenAges agesOf(int source) {
        return ages.computeIfAbsent(source, _ -> new ProvenAges());
    }

    /** Completes when either log next moves. */
    CompletableFuture<Void> nextEntry() {
        return nextEntry;
    }

    Optional<String> lostBecause() {
        return metalog.lostBecause()
                .map(reason -> "in the metalog, " + reason)
                .or(() -> versions.lostBecause().map(reason -> "in the version log, " + reason));
    }

    /** Serves {@code live} from a confirmed version, if it can. The position stays as it is. */
    synchronized void adopt(MirrorState version, long foundNanos) {
        if (history.canAdopt(version)) {
            if (!version.compacted()
                    .position()
                    .equals(history.version().compacted().position())) {
                past.notePassed(history);
            }
            history = history.adopt(version);
            live = history.served(caches);
            genuineLive.replaceLast(live);
            adoptedNanos = foundNanos;
        }
    }

    /** How long ago the version that {@code live} stands on was known to be the newest. */
    Duration versionAge() {
        return Duration.ofNanos(environment.nanoTime() - adoptedNanos);
    }

    private synchronized void followBatch(Entry entry) {
        MetalogEntry decoded = MetalogEntry.decode(entry.payload());
        History longer = history.plus(entry, decoded);
        restoreGuard.observe(longer);
        decoded.freshness().ifPresent(agesOf(0)::note);
        decoded.further().freshness().forEach((source, claim) -> agesOf(source).note(claim));
        boolean moved = longer.servedBatch() != history.servedBatch()
                || !longer.served().equals(history.served());
        history = longer;
        if (moved) {
            live = longer.served(caches);
        }
        genuineLive.followed(entry, live);
        announce();
    }

    /** The head check calls this one entry at a time. Folding a large version must not hold up the metalog. */
    private void followVersion(Entry entry) {
        MirrorState version = newestVersion.next(entry.epoch(), VersionEntry.decode(entry.payload()));
        if (!version.applied().equals(newestVersion.applied())) {
            Schemas schemas = Schemas.applied(version);
            appliedSchemas = schemas.equals(appliedSchemas) ? appliedSchemas : schemas;
        }
        newestVersionEntry = Optional.of(entry);
        newestVersion = version;
        applied = targets(caches, version, appliedSchemas);
        genuineApplied.followed(entry, applied);
        announce();
    }

    private static MirrorSnapshot targets(TableCaches caches, MirrorState version, Schemas schemas) {
        Progress end = version.applied();
        return new MirrorSnapshot(caches, version, List.of(), end.batch().value(), end.head(), schemas);
    }

    private synchronized void announce() {
        CompletableFuture<Void> waiting = nextEntry;
        nextEntry = new CompletableFuture<>();
        waiting.complete(null);
    }

    private final class VersionListener implements HeadCheck.Listener {
        @Override
        public void accept(Entry entry) {
            followVersion(entry);
        }

        @Override
        public void confirmed(long slot) {
            genuineApplied.confirmed(slot);
        }
    }

    private final class MetalogListener implements HeadCheck.Listener {
        @Override
        public void confirmed(long slot) {
            genuineLive.confirmed(slot);
        }

        @Override
        public void accept(Entry entry) {
            followBatch(entry);
        }

        @Override
        public void foundAbsent(long slot, Moment asked) {
            ages.values().forEach(each -> each.noteAbsent(slot, asked));
        }

        @Override
        public Optional<String> obstacle() {
            return isFull()
                    ? Optional.of(
                            "so many batches wait for compaction that their descriptions fill its memory. Start an apply node, or raise query.heap")
                    : Optional.empty();
        }
    }
}
