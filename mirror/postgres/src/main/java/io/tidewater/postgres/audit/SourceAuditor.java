package io.tidewater.postgres.audit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.RepeatedJob;
import io.tidewater.base.Settings;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.slot.MessageQueue;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Refill;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the comparisons on a thread of its own, and acts on their findings on capture's. A table whose rows are in doubt
 * is replaced by a pending one, so that it is not served until it has been copied again.
 *
 * <p>A finding counts only once the stream has brought every commit that the comparison could see, if none of those
 * changed the table, and if the comparison saw all DDL that the stream had brought before.
 */
public final class SourceAuditor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceAuditor.class);
    private static final Duration CATALOG_INTERVAL = Duration.ofSeconds(1);

    /** Each kind of comparison works for at most about one part in so many of the time. */
    private static final int REST_PER_WORK = 50;

    static final String LIMITS = "SET lock_timeout = '100ms'; SET statement_timeout = '2s'";

    /** The mirror in the store. Any thread may use it. */
    public interface Mirror {
        ExactReader open();

        long publishedPosition();

        long positionOf(long placeInLog);
    }

    /** @param snapshot was taken before the comparison, and {@code endOfLog} after it */
    private record Round(List<Finding> findings, VisibleTransactions snapshot, long endOfLog) {}

    private record Connections(SourceConnection link, OwnerSession session) {}

    private final Environment environment;
    private final MirrorCatalog catalog;
    private final Copier.Requests requests;
    private final Mirror mirror;
    private final Duration interval;
    private final SourceConnections links;
    private final LostRows lostRows;
    private final AuditSchedule schedule;

    /** Closed tables have their own, so that none waits for the comparison of a large open one. */
    private final List<Recheck> rechecks;

    private final Receipts receipts;
    private final UnseenDdl unseenDdl;
    private final RepeatedJob sampling;
    private final LongAdder comparedRows = new LongAdder();
    private final LongAdder repairs = new LongAdder();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-audit").factory());

    /** Transactions that changed the catalog, until a comparison has seen them. */
    private final List<Integer> changers = new ArrayList<>();

    private int changersBeforeRound;
    private boolean hasLooked;
    private long commitInHand;

    private @Nullable CompletableFuture<Optional<Round>> round;

    // Of the background thread.
    private final Misses misses = new Misses();
    private final CatalogCheck catalogCheck = new CatalogCheck();
    private final RowCheck rowCheck;
    private @Nullable Connections connections;
    private String lastFailure = "";
    private long rowsDueNanos;
    private boolean rowsHaveFailed;
    private volatile long dueNanos;

    public SourceAuditor(
            ClusterConfig config,
            SourceDatabase database,
            StandbyChoice standbys,
            Receipts receipts,
            MirrorCatalog catalog,
            Copier.Requests requests,
            MessageQueue queue,
            Mirror mirror) {
        this.environment = database.environment();
        this.sampling = new RepeatedJob(environment, "compare samples with the source", Duration.ofMinutes(5));
        this.catalog = catalog;
        this.requests = requests;
        this.mirror = mirror;
        this.lostRows = new LostRows(environment, mirror, catalog);
        this.interval = config.get(Settings.SOURCE_AUDIT_INTERVAL);
        this.links = new SourceConnections(database);
        this.schedule = new AuditSchedule(catalog, config.get(Settings.SOURCE_AUDIT_PERIOD));
        this.rechecks = Stream.of(Recheck.Scope.values())
                .map(scope -> new Recheck(scope, config, database, standbys, catalog, requests, mirror))
                .toList();
        this.receipts = receipts;
        this.unseenDdl = new UnseenDdl(environment, catalog, receipts, requests, queue, this::repairUnseen);
        this.rowCheck = new RowCheck(environment, standbys, mirror, requests, comparedRows, misses);
        this.dueNanos = environment.nanoTime()
                + Comparators.min(interval, CATALOG_INTERVAL).toNanos();
        this.rowsDueNanos = environment.nanoTime() + interval.toNanos();
    }

    public void catalogChangedIn(int transaction) {
        changers.add(transaction);
    }

    /** Called at the end of every transaction that is passed on. */
    public void excludeUnseenDdl(int transaction, long endOfCommit) {
        commitInHand = endOfCommit;
        unseenDdl.beforeCommit(transaction, endOfCommit);
        catalog.unexplainedFiles().endTransaction();
        hasLooked = true;
    }

    /** DDL whose receipts are lost looks unseen too. So does that which has already asked for a new copy. */
    private void repairUnseen(MirroredTable table, String damage) {
        catalog.distrustFeed(table);
        if (catalog.isCopying(table) || (!hasLooked && receipts.hadGap())) {
            catalog.copyAgain(table, "it differs from the source in " + damage);
        } else {
            repair(table, damage);
        }
    }

    /** Called at the end of each transaction, once every table has been described. What it changes commits with that. */
    public void beforeCommit(long endOfCommit) {
        lostRows.beforeCommit();
        if (round == null && environment.nanoTime() - dueNanos >= 0) {
            start(endOfCommit);
        } else if (round != null && round.isDone()) {
            Optional<Round> result = round.join();
            if (result.isEmpty() || result.get().endOfLog() <= endOfCommit) {
                round = null;
                result.ifPresent(this::judge);
            }
        }
        schedule.beforeCommit(environment.now());
        rechecks.forEach(recheck -> recheck.step(table -> repair(table, "its rows")));
    }

    private void start(long endOfCommit) {
        MirrorCatalog.Frozen tables = catalog.freeze();
        changersBeforeRound = changers.size();
        round = CompletableFuture.supplyAsync(
                () -> compare(tables.stored().get(), mirror.positionOf(endOfCommit)), thread);
        var _ = round.thenAccept(
                result -> result.filter(it -> !it.findings().isEmpty()).ifPresent(_ -> requests.tick()));
    }

    @SuppressWarnings("ReferenceEquality") // A table that was changed and changed back is equal, but another object.
    private void judge(Round result) {
        List<Integer> earlier = changers.subList(0, changersBeforeRound);
        earlier.removeIf(result.snapshot()::sees);
        if (!earlier.isEmpty()) {
            return;
        }
        for (Finding finding : result.findings()) {
            MirroredTable table = finding.known().orElse(null);
            if (table != null && table != catalog.find(finding.oid()).orElse(null)) {
                continue;
            }
            requests.announce(finding.oid());
            if (table != null && finding.damage().isPresent() && !catalog.isCopying(table)) {
                repair(table, finding.damage().get());
            }
        }
    }

    private void repair(MirroredTable table, String damage) {
        if (receipts.areOvertaken(commitInHand)) {
            throw new ResumeRequest("another capture node has read further");
        }
        String cause = "the audit found that %s differs from the source in %s".formatted(table.source(), damage);
        LOG.warn("A table is not served until it has been copied again: {}", cause);
        repairs.increment();
        catalog.copyAgain(table, cause);
    }

    /** A failure here must not stop capture. */
    private Optional<Round> compare(MirrorCatalog.Stored tables, long position) {
        long start = environment.nanoTime();
        long work = 0;
        try {
            Connections connected = connect();
            NavigableMap<Long, MirroredTable> known = new TreeMap<>();
            tables.tables().forEach(table -> known.put(table.source().oid(), table));
            VisibleTransactions snapshot = VisibleTransactions.of(connected.link());
            List<Finding> findings = compareCatalog(connected.link(), known, tables);
            work = environment.nanoTime() - start;
            if (findings.stream().allMatch(it -> it.damage().isEmpty()) && environment.nanoTime() - rowsDueNanos >= 0) {
                rowsHaveFailed = true; // Unless they are compared.
                known.values()
                        .removeIf(table -> tables.isPending(table)
                                || Refill.isAwaitedIn(table.schema())
                                || table.isPartial()
                                || MaterializedViews.isUnpopulated(table.schema()));
                findings = Stream.concat(findings.stream(), compareRows(connected, known, position).stream())
                        .toList();
                rowsHaveFailed = false;
            }
            if (!rowsHaveFailed) {
                sampling.succeeded();
            }
            return Optional.of(new Round(
                    findings, snapshot, VisibleTransactions.of(connected.link()).endOfLog()));
        } catch (RuntimeException e) {
            if (!thread.isShutdown() && !lastFailure.equals(e.toString())) {
                LOG.warn("The audit failed, and is tried again", e);
            }
            lastFailure = e.toString();
            sampling.failed(e);
            disconnect();
            return Optional.empty();
        } finally {
            dueNanos = after(Comparators.min(interval, CATALOG_INTERVAL), work);
        }
    }

    /** A new choice of tables and columns changes their descriptions, so they differ until all have been announced again. */
    private List<Finding> compareCatalog(
            SourceConnection link, NavigableMap<Long, MirroredTable> known, MirrorCatalog.Stored tables) {
        List<Finding> findings = catalogCheck.next(link, known);
        return findings.isEmpty()
                        || Exclusions.lastChoice(link).equals(tables.database().topic(Exclusions.IN_FORCE))
                ? findings
                : List.of();
    }

    private List<Finding> compareRows(Connections connected, NavigableMap<Long, MirroredTable> tables, long position) {
        long start = environment.nanoTime();
        try {
            return rowCheck.next(connected.link(), connected.session(), tables, position);
        } finally {
            rowsDueNanos = after(interval, environment.nanoTime() - start - rowCheck.waitedNanos());
        }
    }

    /** An interval under a second asks for more than the usual share of the time. */
    private long after(Duration pause, long workNanos) {
        double share = Math.min(1, (double) interval.toNanos() / CATALOG_INTERVAL.toNanos());
        return environment.nanoTime() + Math.max(pause.toNanos(), (long) (share * REST_PER_WORK * workNanos));
    }

    private Connections connect() {
        if (connections == null) {
            SourceConnection link = links.connect();
            SourceConnection owners = links.connect();
            link.run(LIMITS);
            owners.run(LIMITS);
            connections = new Connections(link, new OwnerSession(owners));
        }
        return connections;
    }

    private void disconnect() {
        if (connections != null) {
            connections.link().close();
            connections.session().close();
            connections = null;
        }
    }

    /** A sentence on each table that awaits its comparison or cannot be compared. Any thread may ask this and the counts. */
    public List<String> status() {
        return Streams.concat(
                        rechecks.stream().flatMap(Recheck::status),
                        misses.sentences().stream(),
                        sampling.problem().stream())
                .toList();
    }

    public long comparedRows() {
        return comparedRows.sum();
    }

    public long repairs() {
        return repairs.sum();
    }

    @Override
    public void close() {
        thread.shutdownNow();
        links.close();
        rechecks.forEach(Recheck::close);
    }
}
