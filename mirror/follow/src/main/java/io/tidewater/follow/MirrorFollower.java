package io.tidewater.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Background;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.HighestPosition;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Position;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Role;
import io.tidewater.base.SeenByQueryNodes;
import io.tidewater.base.Settings;
import io.tidewater.follow.HeadCheck.NoAnswerException;
import io.tidewater.follow.agree.Agreement;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipKeeper;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.follow.agree.Note;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.follow.agree.Peers;
import io.tidewater.log.BelowFloorException;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.CacheExpiry;
import io.tidewater.scan.cache.Cargo;
import io.tidewater.scan.cache.LogHeads;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.scan.index.PageKeeper;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Mirror} of a query node. {@link #start} gives its jobs threads; a simulation calls {@link #step} instead. */
public final class MirrorFollower implements Mirror, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorFollower.class);
    /** With no read waiting, the logs are polled this many times less often. */
    private static final int IDLE_SLOWDOWN = 8;

    private static final int EXPIRIES_PER_PURGE = 720;
    private static final Duration MAX_IDLE_PERIOD = Duration.ofMillis(500);
    private static final Duration VERSIONS_PERIOD = Duration.ofMillis(250);
    private static final Duration CATCH_UP_PAUSE = Duration.ofMillis(2);
    private static final Duration LOADING_PAUSE = Duration.ofMillis(50);
    private static final Duration REQUESTS_PERIOD = Duration.ofSeconds(1);
    private static final RetryPolicy RETRY = RetryPolicy.every(Duration.ofMillis(250));

    /** How often a node that gets its entries from peers looks at the store itself. */
    private static final Duration CLIENT_PERIOD = Duration.ofSeconds(2);

    /**
     * How a follower takes part in agreement.
     *
     * @param wantsSeat if not, it is only ever the members' client
     * @param hasPeers whether the cluster has other query nodes just now
     */
    public record Peering(Member self, Peers peers, boolean wantsSeat, BooleanSupplier hasPeers) {
        public Peering(Member self, Peers peers, boolean wantsSeat, boolean hasPeers) {
            this(self, peers, wantsSeat, () -> hasPeers);
        }
    }

    private record Agreeing(Agreement agreement, MembershipKeeper keeper, AgreedReads reads) {}

    private final Environment environment;
    private final Follower follower;
    private final ProvenReads reads;
    private final PastReads pastReads;
    private final Optional<Agreeing> agreeing;
    private final Duration idlePeriod;
    private final Map<String, String> failures = new ConcurrentSkipListMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;
    private LongSupplier seenByPeers = () -> 0;
    /** The highest of those that the store's head has been compared with. */
    private long compared;

    /** One that reads by the store's head alone, and so is in no order with query nodes. */
    public MirrorFollower(Environment environment, ObjectStore store, UUID mirror, FollowerOptions options) {
        this(environment, store, mirror, options, Optional.empty());
    }

    public MirrorFollower(
            Environment environment,
            ObjectStore store,
            UUID mirror,
            FollowerOptions options,
            Optional<Peering> peering) {
        this.environment = environment;
        follower = new Follower(environment, store, mirror, options, peering.isPresent());
        reads = new ProvenReads(follower, environment, options);
        pastReads = new PastReads(reads, environment);
        agreeing = peering.map(given -> {
            var log = new MembershipLog(store, environment);
            var agreement = new Agreement(given.self, follower.tails(), given.peers, log, environment);
            var keeper = new MembershipKeeper(
                    agreement,
                    log,
                    follower::readHeads,
                    given.wantsSeat,
                    given.hasPeers,
                    () -> follower.serves(live -> !live.hasNoEntry()),
                    environment);
            return new Agreeing(agreement, keeper, new AgreedReads(follower, reads, agreement, keeper, environment));
        });
        idlePeriod = Comparators.min(MAX_IDLE_PERIOD, options.checkInterval().multipliedBy(IDLE_SLOWDOWN));
    }

    /** Returns at once; {@link #report} tells when the logs are loaded. */
    public static MirrorFollower start(NodeContext context, ObjectStore store, PeerPort port) {
        // A request costs fewer wake-ups on a thread of its own. The caches and the head check bound how many are under
        // way.
        Environment environment = Environment.onThreads(
                Background.orElse(Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("store-io-", 0).daemon().factory())),
                context.environment().cpu());
        var peering = new Peering(
                port.self(),
                port.peers(),
                context.get(Settings.QUERY_AGREEMENT).equals("on"),
                () -> context.others(Role.QUERY).findAny().isPresent());
        var options = FollowerOptions.of(context);
        var mirror = new MirrorFollower(environment, store, context.config().id(), options, Optional.of(peering));
        mirror.startFrom(
                new Position(new HighestPosition(context).value()),
                new Position(HighestPosition.applied(context).value()),
                context.config());
        mirror.askPeers(new SeenByQueryNodes(context));
        mirror.register(context.metrics());
        port.serve(mirror::answer);
        Duration purgeWithin = context.get(Settings.TABLES_PURGE_WITHIN);
        mirror.loop("expire the disk cache", () -> {
            CacheExpiry.sweep(requireNonNull(options.cacheDirectory()), purgeWithin, environment.now());
            environment.sleep(Comparators.max(REQUESTS_PERIOD, purgeWithin.dividedBy(EXPIRIES_PER_PURGE)));
        });
        return mirror.startThreads();
    }

    /** Takes what the folder {@linkplain RestoreGuard#remember remembers}, and the settings. */
    void startFrom(Position published, Position applied, ClusterConfig settings) {
        follower.restoreGuard().remember(published, applied, settings);
        if (!settings.get(Settings.SOURCE_URL).isEmpty()) {
            reads.expectLogAddresses();
        }
    }

    /** This node's folder may be new, or as old as the bucket. A peer that is down must not keep it from starting. */
    private void askPeers(SeenByQueryNodes peers) {
        var _ = environment.await(peers.ask(), REQUESTS_PERIOD);
        rememberApplied(peers.highestApplied());
        compareWith(peers::highestPosition);
        loop("ask what the query nodes have seen", () -> {
            environment.sleep(MAX_IDLE_PERIOD);
            var _ = environment.await(peers.ask(), ProvenReads.LIMIT);
            rememberApplied(peers.highestApplied());
        });
    }

    void rememberApplied(long seenByPeer) {
        follower.restoreGuard().rememberApplied(new Position(seenByPeer));
    }

    /** @param seen gives the highest position that a peer is known to have seen published */
    void compareWith(LongSupplier seen) {
        seenByPeers = seen;
    }

    /** Only a head that was read after a peer's answer can show that the bucket is behind it. */
    private void followMetalog(Duration period) {
        long seen = seenByPeers.getAsLong();
        follower.followMetalog(seen > compared ? Duration.ZERO : period);
        if (seen > compared) {
            follower.timeline().filter(now -> !now.isFull()).ifPresent(now -> {
                follower.restoreGuard().compare(now.history(), new Position(seen));
                compared = seen;
            });
        }
    }

    /** One round of the job that follows the metalog. Only in this one does a node begin to doze. */
    void pollMetalog() {
        long rows = follower.timeline().map(now -> now.history().totalRows()).orElse(0L);
        boolean skips = agreeing.isPresent() && follower.doze().skipsPoll(rows);
        followMetalog(isClient() || skips ? CLIENT_PERIOD : idlePeriod);
    }

    /** See {@link Doze}. */
    public boolean isDozing() {
        return follower.doze().isOn();
    }

    public MirrorFollower startThreads() {
        loop("follow the metalog", () -> {
            pollMetalog();
            environment.sleep(idlePeriod);
        });
        loop("follow the version log", () -> {
            follower.followVersions(isClient() || isDozing() ? CLIENT_PERIOD : Duration.ZERO);
            environment.sleep(Comparators.max(VERSIONS_PERIOD, idlePeriod));
        });

        loop("ask for indexes", () -> {
            follower.requestIndexes();
            environment.sleep(REQUESTS_PERIOD);
        });
        loop("drop old changes", () -> {
            follower.trimTails();
            environment.sleep(REQUESTS_PERIOD);
        });
        loop("keep pages of indexes", () -> {
            if (!follower.keepPages()) {
                environment.sleep(VERSIONS_PERIOD);
            }
        });
        loop("prepare for tenants", () -> {
            follower.prepareForTenants();
            environment.sleep(follower.isPreparedForTenants() ? REQUESTS_PERIOD : LOADING_PAUSE);
        });
        loop("fetch new changes", () -> {
            CompletableFuture<Void> next =
                    follower.timeline().map(Timeline::nextEntry).orElseGet(CompletableFuture::new);
            if (!follower.fetchBatches()) {
                environment.await(next, VERSIONS_PERIOD);
            }
        });
        loop("index new changes", () -> {
            CompletableFuture<Void> next = follower.nextFetch();
            if (!follower.extendTails()) {
                environment.await(next, VERSIONS_PERIOD);
            }
        });
        loop("prepare new changes", () -> {
            CompletableFuture<Void> next = follower.nextFetch();
            if (!follower.warmBatches()) {
                environment.await(next, VERSIONS_PERIOD);
            }
        });
        if (agreeing.isPresent()) {
            loop("call the other query nodes", () -> {
                pulse();
                environment.sleep(MembershipKeeper.PULSE);
            });
            loop("keep the query nodes' membership", this::keepMembership);
        }
        return this;
    }

    /** See {@link Storage#limitFetchingAhead}. */
    public void limitFetchingAhead(IntSupplier largeRequests) {
        follower.storage().limitFetchingAhead(largeRequests);
    }

    @Override
    public OptionalLong own(BucketRanks ranks) {
        return follower.own(ranks);
    }

    /** One round of the job that loads deletes and builds tails before any tenant asks. {@link #step} leaves it out. */
    void prepareForTenants() {
        follower.prepareForTenants();
    }

    /** Whether a tenant's query would lack nothing here but pages. */
    public boolean isPreparedForTenants() {
        return follower.isPreparedForTenants();
    }

    /** See {@link BoundedCache#lend}. */
    public void lendHeap(long bytes) {
        follower.storage().memory().lend(bytes);
    }

    public Note answer(Note request) {
        return agreeing.orElseThrow().agreement.answer(request);
    }

    /** See {@link MembershipKeeper#pulse}. */
    public void pulse() {
        follower.noteMark();
        agreeing.orElseThrow().reads.noteRecorded();
        agreeing.orElseThrow().keeper.pulse();
    }

    /** See {@link MembershipKeeper#keep}. A node takes no seat before it has loaded the logs, which shows that the bucket is its own. */
    public void keepMembership() {
        if (follower.confirmed(Database.LIVE).isPresent()) {
            agreeing.orElseThrow().reads.keepMembership();
        } else {
            environment.sleep(MembershipKeeper.PULSE);
        }
    }

    /** See {@link MembershipKeeper#noteSlow}. */
    public void noteSlow(boolean slow) {
        agreeing.orElseThrow().keeper.noteSlow(slow);
    }

    /** See {@link MembershipKeeper#roundWait}. */
    public Duration waitForPeers() {
        return agreeing.orElseThrow().keeper.roundWait();
    }

    /** See {@link Storage#diskWait}. */
    public Duration waitForDisk() {
        return follower.storage().diskWait();
    }

    /** How long a read has now been waiting for this node to follow the metalog as far as another has. */
    public Duration waitToCatchUp() {
        return follower.waitToCatchUp();
    }

    private boolean isClient() {
        return agreeing.filter(now -> now.keeper.isClient()).isPresent();
    }

    /** One round of every job. A failure of the store ends it early and shows in {@link #report}; others are thrown. */
    public void step() {
        try {
            try {
                followMetalog(isClient() ? CLIENT_PERIOD : Duration.ZERO);
                follower.fetchBatches();
                follower.extendTails();
                follower.warmBatches();
            } finally {
                // Only a newer version can make room for more batches.
                follower.followVersions(isClient() ? CLIENT_PERIOD : Duration.ZERO);
            }

            follower.trimTails();
            follower.requestIndexes();
            follower.keepPages();
            failures.clear();
        } catch (StoreException | NoAnswerException | BelowFloorException | MissingFileException e) {
            failures.put("follow the logs", describe(e));
        }
    }

    @Override
    public Read begin(Database database, ReadOptions options) {
        return agreeing.isPresent()
                ? agreeing.get().reads.begin(database, options, false)
                : reads.begin(database, options);
    }

    @Override
    public Read beginEarly(Database database, ReadOptions options) {
        return agreeing.isPresent()
                ? agreeing.get().reads.begin(database, options, true)
                : reads.begin(database, options);
    }

    /** A read of {@code applied}, for one who opens the files itself. */
    public MirrorState readApplied() {
        Read read;
        do {
            read = begin(Database.APPLIED, ReadOptions.DEFAULT);
        } while (!read.confirm());
        return ((MirrorSnapshot) ((GuardedSnapshot) read.snapshot()).snapshot()).state();
    }

    @Override
    public Optional<Snapshot> latest(Database database) {
        return follower.confirmed(database).map(Snapshot.class::cast);
    }

    @Override
    public Optional<Snapshot> at(Database database, Stamp stamp, Cancellation cancellation) {
        for (boolean first = true; ; first = false) {
            Optional<Timeline> timeline = follower.timeline();
            if (timeline.isPresent()
                    && timeline.get().served(database).snapshot().stamp().hasReached(stamp)) {
                return timeline.get().recent(database).find(stamp);
            } else if (!first) {
                environment.await(timeline.map(Timeline::nextEntry).orElseGet(CompletableFuture::new), CATCH_UP_PAUSE);
            }
            cancellation.check();
            var _ = begin(database, new ReadOptions(Position.ZERO, null, false, cancellation))
                    .confirm();
        }
    }

    @Override
    public Snapshot asOf(Database database, AsOf asOf, Cancellation cancellation) {
        return pastReads.at(database, asOf, cancellation);
    }

    @Override
    public Outlook outlook(Database database) {
        return follower.timeline()
                .map(timeline -> timeline.outlook(database))
                .orElseGet(() -> Mirror.super.outlook(database));
    }

    @Override
    public Optional<LogHeads> heads() {
        return follower.timeline().map(Timeline::heads).map(LogHeads::of);
    }

    @Override
    public boolean descendsFrom(LogHeads heads) {
        return heads.ledTo(follower.chains());
    }

    @Override
    public Optional<TableCaches> caches() {
        return follower.timeline().map(Timeline::caches);
    }

    @Override
    public boolean followsMetalog() {
        return follower.timeline().filter(now -> !now.isFull()).isPresent();
    }

    @Override
    public Duration sinceNewEntry() {
        return follower.sinceNewEntry();
    }

    @Override
    public NodeReport report() {
        List<String> problems = new ArrayList<>();
        failures.forEach((job, failure) -> problems.add("Cannot %s: %s".formatted(job, failure)));
        Storage storage = follower.storage();
        storage.diskProblem().ifPresent(problems::add);
        Optional<Timeline> timeline = follower.timeline();
        if (timeline.isEmpty() && problems.isEmpty()) {
            problems.add(NodeStatus.STARTING + " It is loading the mirror's logs from the store.");
        }
        boolean isUnconfirmed = follower.restoreGuard().isUnconfirmed();
        if (isUnconfirmed && timeline.isPresent()) {
            problems.add("It has %s.".formatted(RestoreGuard.UNCONFIRMED));
        }
        boolean current = reads.hearsStore(Database.LIVE);
        if (agreeing.isPresent()) {
            MembershipKeeper keeper = agreeing.get().keeper;
            Membership membership = agreeing.get().agreement.membership();
            if (keeper.isStalled()) {
                problems.add("It cannot prove that it is current: %s.".formatted(keeper.obstacle()));
            }
            if (keeper.isOutcast()) {
                problems.add(
                        "The other query nodes keep leaving it out, because %s does not answer their calls. Open that port to them."
                                .formatted(agreeing.get().agreement.self()));
            }
            current = keeper.isReady() && (current || (!membership.isVacant() && follower.isLevelWithPeers()));
        }
        boolean serving = current && followsMetalog() && !isUnconfirmed;
        return new NodeReport(serving, false, problems);
    }

    private double stalenessSeconds(Database database) {
        return follower.confirmed(database)
                .filter(snapshot -> snapshot.freshAsOf().getEpochSecond() > 0)
                .map(snapshot -> Math.max(0, reads.staleness(snapshot).toMillis() / 1e3))
                .orElse(Double.NaN);
    }

    public void register(Metrics metrics) {
        metrics.watch(
                Gauges.CAPTURED_POSITION,
                "The newest position known to be in the bucket.",
                // The node's folder keeps this figure, and peers go by it.
                () -> follower.timeline()
                        .filter(_ -> !follower.restoreGuard().isUnconfirmed())
                        .map(Timeline::history),
                history -> history.end(history.headBatch()).position().value());
        metrics.watch(
                Gauges.APPLIED_POSITION,
                "The newest position known to be in the target tables.",
                () -> follower.confirmed(Database.APPLIED),
                applied -> applied.position().value());
        Supplier<Optional<MirrorSnapshot>> live = () -> follower.confirmed(Database.LIVE);
        metrics.watch(
                Gauges.LIVE_POSITION,
                "The position that live serves.",
                live,
                snapshot -> snapshot.position().value());
        metrics.watch(
                "unreadable_tables", "Tables that are closed to queries.", live, MirrorSnapshot::unreadableTables);
        metrics.watch(Gauges.LAG_SECONDS, "How far live is behind the source.", () -> stalenessSeconds(Database.LIVE));
        metrics.watch(
                "applied_age_seconds",
                "How far applied is behind the source.",
                () -> stalenessSeconds(Database.APPLIED));
        Storage storage = follower.storage();
        BoundedCache pieces = storage.pieces().budget();
        metrics.watch("memory_cache_bytes", "Columns cached outside the heap.", pieces::usedBytes);
        metrics.watch("heap_cache_bytes", "What is cached on the heap.", storage.memory()::usedBytes);
        metrics.watch(
                "memory_cache_loads_total",
                "Loads into the caches in memory.",
                () -> pieces.loads() + storage.memory().loads());
        metrics.watch("disk_cache_bytes", "What is cached on disk.", storage.disk()::usedBytes);
        metrics.watch(
                "kept_page_bytes",
                "Pages of its tenants that this node keeps.",
                () -> follower.pageKeeper().map(PageKeeper::keptBytes).orElse(0L));
        metrics.watch(
                Gauges.LACKING_PAGE_BYTES,
                "Pages of its tenants that it has yet to fetch.",
                () -> follower.lackingPageBytes().orElse(0));
        Supplier<Optional<TableCaches>> caches = () -> follower.timeline().map(Timeline::caches);
        metrics.watch(
                "tail_bytes",
                "Pending changes held by tenant.",
                caches,
                now -> now.tails().bytes());
        metrics.watch("fetches_total", "Fetches from the store into the caches.", storage::fetches);
        var fetched = new Metrics.Family("fetched_%s_bytes_total", "kind", "Bytes fetched into the caches.");
        for (Cargo cargo : Cargo.values()) {
            metrics.watch(fetched, Ascii.toLowerCase(cargo.name()), () -> storage.bytesFetched(cargo));
        }
        agreeing.map(Agreeing::agreement).ifPresent(agreement -> {
            metrics.watch(
                    "membership_number",
                    "The number of the query nodes' membership.",
                    () -> agreement.membership().number());
            metrics.watch(
                    "member",
                    "1 if this node takes part in ordering reads.",
                    () -> agreement.membership().settled().contains(agreement.self()) ? 1 : 0);
        });
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        agreeing.ifPresent(now -> now.keeper.leave());
        follower.keepDiskCache();
    }

    private void loop(String job, Runnable round) {
        Supplier<Boolean> attempt = () -> {
            round.run();
            return true;
        };
        threads.add(Thread.ofPlatform().name(job.replace(' ', '-')).daemon().start(() -> {
            try {
                while (!closed) {
                    RETRY.call(environment, attempt, RuntimeException.class, failure -> goesOnAfter(job, failure));
                    failures.remove(job);
                }
            } catch (RuntimeException _) {
                // Only closing ends the retries.
            }
        }));
    }

    private boolean goesOnAfter(String job, RuntimeException failure) {
        if (closed) {
            return false;
        }
        if (failures.put(job, describe(failure)) == null) {
            boolean expected = failure instanceof StoreException || failure instanceof NoAnswerException;
            LOG.warn("Cannot {}, and will keep trying: {}", job, describe(failure), expected ? null : failure);
        }
        return true;
    }

    private static String describe(RuntimeException e) {
        String message = Objects.requireNonNullElse(e.getMessage(), e.toString());
        return message.endsWith(".") ? message : message + ".";
    }
}
