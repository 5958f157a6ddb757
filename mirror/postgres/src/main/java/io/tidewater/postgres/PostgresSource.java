package io.tidewater.postgres;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.DiskWatch;
import io.tidewater.base.HighestPosition;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Position;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.ChangeSource;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.capture.disk.JournaledMap;
import io.tidewater.capture.disk.RecentValues;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.decode.UnreadableNotice;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.history.PositionShift;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.history.SlotClaim;
import io.tidewater.postgres.history.StoreRepair;
import io.tidewater.postgres.history.Timelines;
import io.tidewater.postgres.history.Trace;
import io.tidewater.postgres.history.Witnesses;
import io.tidewater.postgres.install.ChoiceHistory;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.IncludedTables;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.PartingRecord;
import io.tidewater.postgres.install.RecordedChoice;
import io.tidewater.postgres.install.StaleSettings;
import io.tidewater.postgres.install.TestedVersions;
import io.tidewater.postgres.rows.IndexingBudget;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.OmittedValues;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Salvage;
import io.tidewater.postgres.slot.SlotLease;
import io.tidewater.postgres.slot.SlotReader;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A PostgreSQL database as capture's source. Each resume decides whether the log can be continued, and starts a {@link LogFollower}. */
final class PostgresSource implements ChangeSource, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresSource.class);
    private static final long MIRROR_CACHE_BYTES = 64 << 20;
    private static final long DEFAULT_ROW_CACHE_BYTES = 8L << 30;
    private static final String LOG_DROPPED = "PostgreSQL dropped log that the replication slot needed";
    private static final Duration TICK_PATIENCE = Duration.ofSeconds(3);

    /** Time enough for a node that stands by to take the lease. */
    private static final Duration HEAD_START = Duration.ofSeconds(3);

    private final NodeContext context;
    private final SourceScope scope;
    private final WatchedStore watched;
    private final ObjectStore store;
    private final SourceDatabase database;
    private final CatalogStore catalogs;
    private final StoreRepair repair;
    private final StaleSettings staleSettings;
    private final HighestPosition highest;
    private final Witnesses witnesses;
    private final RereadHints hints;
    private final LongAdder indexLoads = new LongAdder();
    private final LongAdder valueLookups = new LongAdder();
    private @Nullable SlotLease lease;
    private List<MirroredTable> unindexed = List.of();
    private volatile Optional<Superseded> unannounced = Optional.empty();
    private volatile @Nullable Resumed resumed;
    private volatile @Nullable LogFollower follower;
    private volatile @Nullable SourceConnection creatingSlot;
    private volatile boolean complete;
    private volatile long publishedPosition;

    /** Then the bucket has not been restored since, which takes a restart of every node. */
    private volatile boolean hasPublished;

    private volatile boolean throttled;
    private volatile boolean standingBy;

    private record Resumed(
            Start start,
            Optional<SourceCursor> cursor,
            JournaledMap disk,
            RowIndex index,
            OmittedValues omittedValues) {}

    PostgresSource(NodeContext context, WatchedStore watched) {
        this(context, watched, SourceScope.FIRST);
    }

    /** @param context with the settings and the folder of this source alone */
    PostgresSource(NodeContext context, WatchedStore watched, SourceScope scope) {
        this.scope = scope;
        this.watched = watched;
        this.context = context;
        this.store = scope.isFirst() ? watched : new SourceFolder(watched, scope);
        this.hints =
                new RereadHints(new IndexingBudget(context.environment(), context.get(Settings.SOURCE_MAX_TABLE_WAIT)));
        this.database = SourceDatabase.of(context.config(), context.environment());
        this.catalogs = new CatalogStore(context.environment(), store);
        this.staleSettings = new StaleSettings(context.config());
        this.highest = new HighestPosition(context);
        this.witnesses = new Witnesses(context, store, highest);
        this.repair =
                new StoreRepair(context.environment(), store, context.config().id(), catalogs);
        highest.register(context.metrics());
    }

    /** For the node to start and close, since they outlast each resume. */
    Witnesses witnesses() {
        return witnesses;
    }

    @Override
    public void resume(Optional<SourceCursor> published) {
        close();
        published.ifPresent(cursor -> highest.note(cursor.position().value())); // One that stands by learns it too.
        if (watched.isLost()) { // It can be read, but not written.
            context.environment().sleep(HEAD_START);
        }
        staleSettings.noteStart(() -> catalogAt(published.map(Bookmark::of)).map(RecordedChoice::of));
        Server server = choosePrimary(published);
        staleSettings.noteInstalled(database.on(server));
        SlotLease taken = takeLease(server);
        lease = taken;
        try {
            resumeWith(server, taken, published);
        } catch (RuntimeException e) {
            close(); // Another node may fare better.
            throw e;
        }
    }

    private void resumeWith(Server server, SlotLease lease, Optional<SourceCursor> published) {
        Start start = plan(server, lease.link(), published);
        PositionShift.requireAllowed(start.positionShift(), lease.link(), start.published());
        SlotState.allowFailover(lease.link(), database.on(server));
        Trace.leave(
                lease.link(),
                start.history(),
                start.published().map(Bookmark::position).orElse(0L),
                Timelines.of(start.published()).stage(),
                start.positionShift());
        var disk = new JournaledMap(
                context.environment(),
                context.self().dataDir().resolve("row-index"),
                start.run(),
                start.continued().map(Bookmark::point));
        var index = new RowIndex(context.environment(), disk, hints.indexedTables, hints.indexedAfter, indexLoads);
        // A new copy of everything would start over at each resume, and the server may have lost its statistics.
        hints.trackedTables.addAll(
                OmittedValues.likelyTables(lease.link(), start.recovery().isEmpty()));
        lease.offerWhile(() -> watched.isLost() || DiskWatch.isHung(context.metrics()));
        var recent = new RecentValues(
                context.environment(),
                context.self().dataDir().resolve("recent-rows"),
                context.get(Settings.SOURCE_ROW_CACHE).orElse(DEFAULT_ROW_CACHE_BYTES),
                context.get(Settings.TABLES_PURGE_WITHIN),
                () -> publishedPosition);
        resumed = new Resumed(
                start,
                published,
                disk,
                index,
                new OmittedValues(
                        context.environment(), hints.trackedTables, recent, this::newestMirror, valueLookups));
        unindexed = index.recover(start.catalog().tables().stream()
                .filter(table ->
                        start.continued().isPresent() && !start.catalog().isPending(table))
                .toList());
    }

    private Server choosePrimary(Optional<SourceCursor> published) {
        try {
            Server server = Primaries.chooseAfter(database, published.map(Bookmark::of), hints.doubtsPrimary);
            hints.doubtsPrimary = false;
            return server;
        } catch (RuntimeException e) {
            standingBy = false;
            throw e;
        }
    }

    private SlotLease takeLease(Server server) {
        boolean isTaken = false;
        try {
            Optional<SlotLease> free = SlotLease.take(database.on(server));
            isTaken = free.isEmpty();
            return free.orElseThrow(() ->
                    new UserError("Another capture node is reading this database. This one takes over if that stops."));
        } finally {
            standingBy = isTaken;
        }
    }

    private Start plan(Server server, SourceConnection link, Optional<SourceCursor> cursor) {
        Optional<Bookmark> published = cursor.map(Bookmark::of);

        unannounced = Optional.empty();
        TestedVersions.require(link, database);
        if (!Installation.exists(link)) {
            throw new UserError(
                    "%s is not set up for this mirror. If it is the right database, run `tidewater postgres install`."
                            .formatted(database));
        }
        boolean succeedsLostStore = false;
        if (cursor.isEmpty()) {
            SlotClaim.requireOwnStore(link, context.config(), store);
            succeedsLostStore = SlotClaim.write(
                    context.environment(),
                    context.config(),
                    store,
                    server.trace().history() != 0);
        }
        if (scope.isFirst()) {
            repair.fitLogs();
        } else {
            TextRules.of(link).requireLike(rulesOfFirstSource(), scope.name());
        }
        Optional<MirrorCatalog.Stored> stored = catalogAt(published);
        MirrorCatalog.Stored catalog = stored.orElseGet(() -> salvageCatalog(cursor));
        configure(link, catalog);
        if (!Installation.isIntact(link)) {
            SlotState.drop(link); // Its log may lack changes from now on.
            throw new UserError(
                    "Tidewater's event triggers or publication in %s were disabled or changed. Run `tidewater postgres install`, and every table is copied again."
                            .formatted(database));
        }
        String identity = Installation.databaseIdentity(link);
        boolean sameDatabase = cursor.stream().allMatch(it -> it.identity().equals(identity));
        if (!sameDatabase) {
            Exclusions.refuseUnwatchedMove(link, context.config(), catalog);
        }
        var spare = new PartingRecord(context.self().dataDir());
        if (cursor.isEmpty() && Exclusions.areSet(context.config())) {
            spare.giveBack(link, context.config());
        }
        Exclusions.recall(link, context.config(), catalog, sameDatabase);
        spare.renew(link, context.config());
        boolean sameHistory = cursor.filter(
                        it -> it.identity().equals(identity) && Bookmark.of(it).isFrom(server))
                .isPresent();
        boolean mayBeRestored = !sameHistory && !hasPublished;
        if (mayBeRestored) {
            witnesses.await();
        }
        SourceDatabase installed = database.on(server).asInstalled(link);
        long run = context.environment().newId().getLeastSignificantBits();
        Optional<String> recovery = stored.isEmpty()
                ? Optional.of("the store has lost capture's catalog")
                : cursor.flatMap(it -> whyLost(link, identity, it));
        if (published.isPresent() && recovery.isEmpty()) {
            Bookmark last = published.get();
            return new Start(
                    server,
                    installed,
                    identity,
                    last.history(),
                    run,
                    // Whoever left a trace in this run of the server has skipped already.
                    PositionShift.after(
                            last, link, mayBeRestored && !server.trace().isOfThisRun()),
                    last.restartPoint(),
                    catalog,
                    published,
                    recovery,
                    true,
                    true);
        }
        // The slot never passes the metalog, so it only seems to have moved if the cursor is not the newest.
        requireNewest(cursor);
        recovery.ifPresent(reason -> LOG.warn("Copying every table again: {}", reason));
        // After a foundation, every table is closed as it is.
        unannounced = published
                .filter(last -> !last.marksFoundation())
                .flatMap(last -> hasGoneBack(last, server, link)
                        ? Optional.of(Superseded.BUCKET)
                        : Optional.of(Superseded.HISTORY)
                                .filter(_ -> hasOtherHistory(link, identity, cursor.orElseThrow())))
                .filter(news ->
                        Superseded.of(newestMirror().database()).stream().allMatch(known -> known.compareTo(news) < 0));
        if (!unannounced.equals(Optional.of(Superseded.BUCKET))) {
            published.ifPresent(last -> Trace.noteNewSlot(link, last.position()));
        }
        long from = createSlot(link);
        long shift = PositionShift.from(
                from, link, published, highest.value(), mayBeRestored && (cursor.isPresent() || succeedsLostStore));
        // Once the slot is gone, nothing proves that the bucket has not been restored.
        boolean mayHaveForgotten = recovery.isPresent() || succeedsLostStore || highest.value() > 0;
        return new Start(
                server,
                installed,
                identity,
                context.environment().newId().getLeastSignificantBits(),
                run,
                shift,
                from,
                repair.pastGrants(mayHaveForgotten ? Salvage.fromAnotherTime(catalog) : catalog, scope),
                published,
                recovery,
                sameHistory,
                sameDatabase);
    }

    private void configure(SourceConnection link, MirrorCatalog.Stored catalog) {
        RecordedChoice recorded = RecordedChoice.of(catalog);
        staleSettings.refuse(recorded);
        ChoiceHistory.inMirror(catalog).refuseOldFile(context.config());
        Attributes earlier = recorded.settings().orElse(Attributes.NONE);
        IncludedTables.requireMatches(link, context.config(), earlier);
        Installation.update(link, context.config(), earlier, () -> staleSettings.refuseInstalled(link));
    }

    private Optional<MirrorCatalog.Stored> catalogAt(Optional<Bookmark> published) {
        if (published.isEmpty()) {
            return Optional.of(Salvage.pastId(MirrorCatalog.Stored.EMPTY, scope.firstId() - 1));
        }
        Bookmark bookmark = published.get();
        return catalogs.load(bookmark.catalog()).map(it -> it.orCopiedThrough(bookmark.copiedThrough()));
    }

    private MirrorCatalog.Stored salvageCatalog(Optional<SourceCursor> cursor) {
        requireNewest(cursor); // A newer catalog's writer deletes the older ones.
        Snapshot mirror = newestMirror();
        return Salvage.pastId(Salvage.fromMirror(mirror.tables(), mirror.database()), scope.firstId() - 1);
    }

    private void requireNewest(Optional<SourceCursor> cursor) {
        if (!Bookmark.newestCursor(context.config(), store).equals(cursor)) {
            throw new ResumeRequest("another capture node has published since this one looked");
        }
    }

    private Optional<String> whyLost(SourceConnection link, String identity, SourceCursor cursor) {
        Bookmark last = Bookmark.of(cursor);
        if (last.marksFoundation()) {
            return Optional.of("the logs in the store did not fit each other");
        }
        Optional<SlotState> slot = SlotState.findUnused(link);
        if (hasOtherHistory(link, identity, cursor)) {
            return Optional.of("the database's history has changed, as after a failover or a restore");
        }
        if (slot.isEmpty() || slot.get().confirmed() > last.restartPoint()) {
            return Optional.of("the replication slot was dropped or moved");
        }
        if (isForgetful(last)) {
            return Optional.of("the store has gone back, as after a restore");
        }
        return slot.get().lost() ? Optional.of(LOG_DROPPED) : Optional.ofNullable(hints.lostLogs.get(last.history()));
    }

    private boolean hasOtherHistory(SourceConnection link, String identity, SourceCursor cursor) {
        Bookmark last = Bookmark.of(cursor);
        return !identity.equals(cursor.identity())
                || SlotState.endOfLog(link) < last.commit()
                || PositionShift.hasRisenSince(last, link)
                || hints.lostHistory.equals(OptionalLong.of(last.history()));
    }

    /** Whether a node or the database knows of a later published commit. Only capture moves the slot, and never past the store. */
    private boolean hasGoneBack(Bookmark last, Server server, SourceConnection link) {
        return isForgetful(last)
                || server.trace().position() > last.position()
                || (server.trace().history() == last.history()
                        && !hasPublished
                        && !Trace.hasNewSlot(link, last.position())
                        && SlotState.findUnused(link)
                                .filter(slot -> slot.confirmed() > last.commit())
                                .isPresent());
    }

    /** Whether some node has seen a later commit published than the store's last. */
    private boolean isForgetful(Bookmark last) {
        return highest.value() > last.position();
    }

    private long createSlot(SourceConnection link) {
        creatingSlot = link;
        try {
            return SlotState.createAnew(link);
        } finally {
            creatingSlot = null;
        }
    }

    private Snapshot newestMirror() {
        ExactReader reader = openMirror();
        return reader.withPartialCopiesAt(Bookmark.newestCursor(context.config(), store)
                .map(SourceCursor::position)
                .orElse(new Position(0)));
    }

    private ExactReader openMirror() {
        return new ExactReader(context.environment(), store, context.config().id(), MIRROR_CACHE_BYTES, scope);
    }

    private TextRules rulesOfFirstSource() {
        Attributes described = new ExactReader(
                        context.environment(), store, context.config().id(), MIRROR_CACHE_BYTES)
                .newestDatabase();
        if (Description.isAwaited(context.config()).test(described)) {
            throw new UserError("It waits until the first source has been described.");
        }
        return TextRules.of(SourceServer.of(described));
    }

    /** Never claims to have caught up: the time of each tick's commit says that more exactly. */
    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        Start start = requireNonNull(resumed).start();
        LogFollower current = follower;
        if (current == null) {
            unannounced.ifPresent(news ->
                    announce(news, start, requireNonNull(resumed).cursor().orElseThrow(), sink));
            long nextRowId = start.published().map(Bookmark::nextRowId).orElse(1L);
            current = new LogFollower(
                    context,
                    start,
                    hints,
                    catalogs,
                    new MirrorWriter(sink, resumed.index(), resumed.omittedValues(), nextRowId),
                    this::openMirror);
            follower = current;
            current.begin(unindexed, store);
        }
        if (highest.value() > Math.max(publishedPosition, start.from() + start.positionShift())) {
            throw new ResumeRequest("another node has seen later positions than the store has");
        }
        if (throttled) {
            context.environment().sleep(patience);
            return false;
        }
        try {
            current.read(patience);
        } catch (SlotReader.Undecodable | UnreadableNotice e) {
            throw loseLog(String.valueOf(e.getMessage()));
        } catch (DatabaseException e) {
            throw e.isMissingLog() ? loseLog(LOG_DROPPED) : e;
        }
        return false;
    }

    private void announce(Superseded news, Start start, SourceCursor last, ChangeSink sink) {
        // Rows that go on being served must claim no later commit. A closed bucket must take no position that it
        // forgot.
        long position = last.position().value() + 1;
        Bookmark next = Bookmark.of(last)
                .followedAt(
                        news == Superseded.BUCKET
                                ? Math.max(position, start.from() + start.positionShift())
                                : position);
        sink.describeDatabase(0, news.announcement());
        sink.commit(0, new Position(next.position()), next.commitTime(), () -> next.toCursor(last.identity()));
        sink.drain();
        unannounced = Optional.empty();
    }

    private ResumeRequest loseLog(String reason) {
        hints.lostLogs.put(requireNonNull(resumed).start().history(), reason);
        return new ResumeRequest(reason);
    }

    /** One node at a time holds the {@link SlotLease}, and the metalog fences any other. */
    @Override
    public boolean stillLeads() {
        return true;
    }

    @Override
    public Optional<Position> acknowledgedPosition() {
        LogFollower current = follower;
        if (current == null) {
            return Optional.empty();
        }
        CompletableFuture<Long> position = current.acknowledgedPosition();
        return context.environment().await(position, TICK_PATIENCE)
                ? Optional.of(new Position(position.join()))
                : Optional.empty();
    }

    @Override
    public void publishing(SourceCursor cursor) {
        Bookmark bookmark = Bookmark.of(cursor);
        LogFollower current = follower;
        if (unannounced.isPresent()) {
            return; // It names nothing new.
        } else if (current == null) {
            throw new ResumeRequest("the log is no longer being read");
        }
        current.awaitStandbys(bookmark);
        catalogs.ensureStored(bookmark.catalog());
        Optional.ofNullable(resumed).ifPresent(it -> it.disk().publishing(bookmark.point()));
    }

    @Override
    public void published(SourceCursor cursor) {
        Bookmark bookmark = Bookmark.of(cursor);
        if (!complete && bookmark.complete()) {
            LOG.info("The store holds the whole first copy");
        }
        complete = bookmark.complete();
        publishedPosition = bookmark.position();
        highest.note(publishedPosition);
        catalogs.published(bookmark.catalog());
        Optional.ofNullable(resumed).ifPresent(it -> it.disk().published(bookmark.point()));
        LogFollower current = follower;
        if (current != null) {
            hasPublished = true;
            current.published(bookmark);
        }
    }

    @Override
    public void pendingRows(long rows, Position through) {
        throttled = rows > context.get(Settings.SOURCE_MAX_PENDING_ROWS);
    }

    @Override
    public void release() {
        close();
    }

    /** Whether the metalog holds the whole first copy. */
    boolean isComplete() {
        return complete;
    }

    /** Whether what the settings leave out is sure to stay out from now on. */
    boolean followsChoice() {
        return hints.followsChoice;
    }

    /** How often a table was read from the mirror to index its rows. */
    long indexLoads() {
        return indexLoads.sum();
    }

    /** How often the mirror was asked for values that updates left out. */
    long valueLookups() {
        return valueLookups.sum();
    }

    /** Whether another node was reading the database when this one last tried. */
    boolean isStandingBy() {
        return standingBy;
    }

    boolean isThrottled() {
        return throttled;
    }

    boolean isCreatingSlot() {
        return creatingSlot != null;
    }

    Optional<LogFollower.Progress> progress() {
        return Optional.ofNullable(follower).map(LogFollower::progress);
    }

    /** Ends a wait that could keep capture's thread from stopping. Any thread may call it. */
    void cancel() {
        Optional.ofNullable(creatingSlot).ifPresent(SourceConnection::cancelAndClose);
    }

    void awaitLastNote() {
        highest.awaitWrite();
    }

    @Override
    public synchronized void close() {
        try (var _ = lease;
                var _ = follower;
                var _ = resumed == null ? null : resumed.disk();
                var _ = resumed == null ? null : resumed.omittedValues()) {
            follower = null;
            resumed = null;
            lease = null;
        }
    }
}
