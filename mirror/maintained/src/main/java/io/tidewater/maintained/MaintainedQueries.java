package io.tidewater.maintained;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.HeapShare;
import io.tidewater.base.Metrics;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.plan.PlanKey;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A node's shapes, and the budget that they share. */
public final class MaintainedQueries implements AutoCloseable {
    private static final int MAX_RUNNING = 128;

    /** A thread inherits the priority of the one that starts it, and a session's may be low. */
    private static final ThreadPoolExecutor STARTER = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("start-shapes").daemon().factory());

    /** Besides its parameters. */
    private static final int WATCHED_BYTES = 2048;

    private record Meaning(PlanKey plan, Definitions tables) {}

    private record Watched(WeakReference<Statement> statement, int bytes) {}

    final Mirror mirror;
    final ObjectStore store;
    final Environment environment;
    final Policy policy;
    final ShapeBudget budget;
    final LongAdder queries = new LongAdder();

    /** A statement lasts for as long as a plan has it, or one of its shapes runs. */
    private final Cache<Meaning, Statement> statements =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final Set<KeptShape> running = ConcurrentHashMap.newKeySet();
    private final Set<Long> wrong = new ConcurrentSkipListSet<>();
    private final AtomicLong ids = new AtomicLong();

    /** Each set of parameters that might be worth a shape is kept, so all statements share a limit on those. */
    private final Cache<KeptShape, Watched> watched = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .maximumWeight(HeapShare.WATCHED_PARAMETERS.bytes())
            .<KeptShape, Watched>weigher((_, each) -> each.bytes)
            .evictionListener((shape, each, _) -> {
                Statement statement = each == null ? null : each.statement.get();
                if (shape != null && statement != null) {
                    statement.forget(shape);
                }
            })
            .build();

    private boolean closed;

    public MaintainedQueries(Mirror mirror, ObjectStore store, Environment environment, Policy policy) {
        this.mirror = mirror;
        this.store = store;
        this.environment = environment;
        this.policy = policy;
        budget = new ShapeBudget(policy.memoryBytes(), policy.cores(), policy.leastUpkeepCores());

        STARTER.prestartCoreThread();
    }

    public Policy policy() {
        return policy;
    }

    /** The node has one more query, whatever its route. */
    public void noteQuery() {
        queries.increment();
    }

    /**
     * The caller keeps it for as long as it keeps the plan. DDL has every query translated anew, and those that still mean
     * the same find their shapes here again.
     *
     * @param schemas the mirrored table that each scan of the plan reads
     * @param at a snapshot with the schemas that it was translated by
     */
    public Statement statement(
            String sql, Translation translation, Map<Relation.Table, TableSchema> schemas, Snapshot at) {
        PlanKey plan = PlanKey.of(translation);
        SortedMap<Integer, Set<Integer>> columnIds = new TreeMap<>();
        schemas.forEach((table, schema) -> columnIds.merge(schema.id(), plan.usedColumns(table), Sets::union));
        var definitions = new Definitions(columnIds, at);
        var meaning = new Meaning(plan, definitions);
        // It is made outside the cache's lock, which other statements share.
        Statement known = statements.getIfPresent(meaning);
        Statement made = known != null ? known : new Statement(this, sql, translation, schemas, definitions);
        return statements.get(meaning, _ -> made);
    }

    public List<KeptShape.Report> reports() {
        return Stream.concat(
                        running.stream(), statements.asMap().values().stream().flatMap(each -> each.shapes().stream()))
                .distinct()
                .map(KeptShape::report)
                // Values that came once do not recur.
                .filter(report -> report.hits() + report.misses() > 1
                        || report.upkeep().isPositive()
                        || !report.state().equals("watched"))
                .sorted(Comparator.comparingLong(KeptShape.Report::id))
                .toList();
    }

    public void register(Metrics metrics) {

        metrics.watch(Gauges.SHAPES, "Maintained queries, built or not.", running::size);
        metrics.watch(
                Gauges.SHAPE_BUILDS,
                "Maintained queries being built.",
                () -> running.stream().filter(KeptShape::isBuilding).count());
        metrics.watch(
                "maintained_bytes",
                "Memory of maintained queries.",
                () -> running.stream().mapToLong(KeptShape::bytes).sum());
    }

    public List<String> problems() {
        return wrong.stream()
                .map(id -> "Maintained query %d gave another answer than a scan, and is no longer used. This is a bug:"
                                .formatted(id)
                        + " please report it with this node's log, and set query.maintained_memory to 0.")
                .toList();
    }

    KeptShape newShape(Recurring query) {
        return new KeptShape(ids.incrementAndGet(), query, this);
    }

    void noteWatched(KeptShape shape, Statement statement, long parameterBytes) {
        watched.put(
                shape, new Watched(new WeakReference<>(statement), Math.toIntExact(WATCHED_BYTES + parameterBytes)));
    }

    /** Counts the shape as running, or says why it may not start now. */
    synchronized Optional<String> admit(KeptShape shape, Database database) {
        if (closed || mirror.outlook(database).snapshots().isEmpty()) {
            return Optional.of("the node is starting or stopping");
        } else if (running.size() >= MAX_RUNNING) {
            return Optional.of("the node has %d shapes already".formatted(MAX_RUNNING));
        } else if (shape.isLong() && running.stream().anyMatch(other -> other.isBuilding() && other.isLong())) {
            return Optional.of("another long build is under way");
        }
        Map<KeptShape, ShapeBudget.Claim> claims =
                Maps.toMap(Sets.filter(running, other -> !other.isDropped()), KeptShape::claim);
        return switch (budget.decide(shape.claim(), claims)) {
            case ShapeBudget.Refused<KeptShape>(String reason) -> Optional.of(reason);
            case ShapeBudget.Admitted<KeptShape>(List<KeptShape> displaced) -> {
                displaced.forEach(other -> other.drop("another shape saves more with its memory"));
                running.add(shape);
                yield Optional.empty();
            }
        };
    }

    void start(String name, Runnable upkeep) {
        STARTER.execute(() -> Thread.ofPlatform().name(name).daemon().start(upkeep));
    }

    void release(KeptShape shape) {
        running.remove(shape);
    }

    void alarm(long id) {
        wrong.add(id);
    }

    void keepWithinMemory() {
        keepWithin((double) policy.memoryBytes(), KeptShape::bytes, "the shapes outgrew query.maintained_memory");
    }

    void keepWithinCores() {
        keepWithin(policy.cores(), shape -> shape.account.cores(), "the shapes' upkeep took over half of the cores");
    }

    /** Drops the shape that has saved least for what it uses, which is a new one before any that has proved itself. */
    private synchronized void keepWithin(double budget, ToDoubleFunction<KeptShape> use, String reason) {
        if (running.stream().filter(KeptShape::isRunning).mapToDouble(use).sum() > budget) {
            running.stream()
                    .filter(KeptShape::isRunning)
                    .min(Comparator.comparingDouble(shape -> (shape.account.saved() + 1) / use.applyAsDouble(shape)))
                    .ifPresent(shape -> shape.drop(reason));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        running.forEach(shape -> shape.drop("the node is stopping"));
    }
}
