package io.tidewater.chaos.client;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Session;
import io.tidewater.chaos.history.Event.Transaction;
import io.tidewater.chaos.history.Panel;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.S3ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The clients that run side by side throughout a run, each on its own thread with its own seeded choices. */
public final class Traffic {
    /**
     * @param rate small transactions offered each second
     * @param giantRows the size of the table that giant transactions rewrite
     * @param noteBytes the bound on the values that small transactions write, and that their updates leave alone
     * @param dashboards whether panels are asked too, and DDL is rare enough for maintained queries to last
     */
    public record Load(long seed, int rate, long giantRows, int noteBytes, boolean dashboards) {
        Load withSeed(long other) {
            return new Load(other, rate, giantRows, noteBytes, dashboards);
        }
    }

    private static final Duration SMALL_PATIENCE = Duration.ofSeconds(5);
    private static final Duration GIANT_PATIENCE = Duration.ofSeconds(30);
    private static final Duration AFTER_FAILURE = Duration.ofMillis(200);
    private static final Duration BETWEEN_READS = Duration.ofMillis(250);
    private static final Duration BETWEEN_ICEBERG_READS = Duration.ofSeconds(2);
    private static final Duration BETWEEN_STORE_CALLS = Duration.ofMillis(60);
    private static final Duration BETWEEN_GIANTS = Duration.ofSeconds(15);
    private static final Duration BETWEEN_DDL = Duration.ofMillis(700);
    private static final Duration BETWEEN_RARE_DDL = Duration.ofSeconds(12);
    private static final Duration BETWEEN_PANELS = Duration.ofMillis(25);
    private static final Duration BETWEEN_STATUSES = Duration.ofMillis(500);
    /** Two of these can outlast a run's {@code tables.retention}. */
    private static final Duration LONGEST_THOUGHT = Duration.ofSeconds(18);

    private static final String AT_BOUND = "53000";

    private final Endpoints endpoints;
    private final Recorder recorder;
    private final Load load;
    private final SplittableRandom seeds;
    private final AtomicLong lastId = new AtomicLong();
    private final AtomicLong recentPosition = new AtomicLong();
    private final AtomicLong recentTransaction = new AtomicLong();
    private final StoreClients storeClients;
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private final CompletableFuture<Void> stopping = new CompletableFuture<>();
    private final Map<Moment, CompletableFuture<Void>> awaited = new ConcurrentHashMap<>();

    public Traffic(Endpoints endpoints, Recorder recorder, Load load) {
        this.endpoints = endpoints;
        this.recorder = recorder;
        this.load = load;
        seeds = new SplittableRandom(load.seed());
        storeClients = new StoreClients(recorder);
    }

    void start() {
        for (int i = 0; i < TransactionPlan.SMALL_WRITERS; i++) {
            int number = i;
            Writer writer = writer(SMALL_PATIENCE);
            Duration pace = Duration.ofSeconds(TransactionPlan.SMALL_WRITERS).dividedBy(load.rate());
            loop(
                    pace,
                    writer::close,
                    random -> noted(writer.send(TransactionPlan.small(number, load.noteBytes(), random), () -> {})));
        }
        Writer giants = writer(GIANT_PATIENCE);
        loop(Duration.ZERO, giants::close, random -> sendGiant(giants, random));
        Writer ddl = writer(SMALL_PATIENCE);
        loop(
                load.dashboards() ? BETWEEN_RARE_DDL : BETWEEN_DDL,
                ddl::close,
                random -> noted(ddl.send(TransactionPlan.ddl(random), () -> announce(Moment.DDL_COMMITTING))));
        for (NodeSpec node : endpoints.config().nodes(Role.QUERY)) {
            read(new Analyst(endpoints, recorder, node, Session.LIVE, false), BETWEEN_READS);
            read(new Analyst(endpoints, recorder, node, Session.APPLIED, false), BETWEEN_READS);
            read(new Analyst(endpoints, recorder, node, Session.LIVE, true), BETWEEN_READS.multipliedBy(3));
            readSlowly(new Analyst(endpoints, recorder, node, Session.LIVE, false));
            readSlowly(new Analyst(endpoints, recorder, node, Session.APPLIED, false));
        }
        for (S3Location location : eachStoreNode()) {
            var store = S3ObjectStore.open(endpoints.config(), location);
            loop(BETWEEN_STORE_CALLS, store::close, random -> storeClients.callSomething(store, random));
        }
        loop(BETWEEN_STATUSES, () -> {}, _ -> sampleStatus());
        for (IcebergReader reader : icebergReaders()) {
            loop(BETWEEN_ICEBERG_READS, reader::close, reader::readSomething);
        }
        if (load.dashboards()) {
            for (NodeSpec node : endpoints.config().nodes(Role.QUERY)) {
                showPanels(new Analyst(endpoints, recorder, node, Session.LIVE, false));
                showPanels(new Analyst(endpoints, recorder, node, Session.APPLIED, false));
            }
        }
    }

    List<IcebergReader> icebergReaders() {
        return endpoints.config().nodes(Role.QUERY).stream()
                .flatMap(node ->
                        endpoints.catalog(node).map(uri -> new IcebergReader(endpoints, recorder, node, uri)).stream())
                .toList();
    }

    /** Returns at that moment, or after a few seconds if it does not come. */
    public void await(Moment moment) {
        if (moment != Moment.ANY) {
            Environment.SYSTEM.await(
                    awaited.computeIfAbsent(moment, _ -> new CompletableFuture<>()), Duration.ofSeconds(10));
        }
    }

    /** Writes wide rows until the source refuses them at its bound, or has taken twice as much, or time is up. */
    public void flood(long boundBytes, Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        var random = new SplittableRandom(load.seed());
        try (Writer writer = writer(GIANT_PATIENCE)) {
            for (long sent = 0;
                    sent < 2 * boundBytes && System.nanoTime() < deadline;
                    sent += TransactionPlan.BALLAST_BYTES) {
                if (writer.send(TransactionPlan.ballast(random), () -> {})
                        .filter(sentOne -> sentOne.error().startsWith(AT_BOUND))
                        .isPresent()) {
                    return;
                }
            }
        }
    }

    /** The id of the newest small transaction that was acknowledged. */
    long recentTransaction() {
        return recentTransaction.get();
    }

    long lastBegun() {
        return lastId.get();
    }

    StoreClients storeClients() {
        return storeClients;
    }

    Writer writer(Duration patience) {
        return new Writer(endpoints, recorder, lastId, patience);
    }

    /** Waits for each client's last call, and throws if a client broke. */
    void stop() {
        stopping.complete(null);
        clients.forEach(CompletableFuture::join);
    }

    private boolean sendGiant(Writer writer, RandomGenerator random) {
        long due = System.nanoTime() + BETWEEN_GIANTS.toNanos();
        while (System.nanoTime() < due && awaited.keySet().stream().allMatch(Moment.DDL_COMMITTING::equals)) {
            if (Environment.SYSTEM.await(stopping, Duration.ofMillis(50))) {
                return true;
            }
        }
        announce(Moment.GIANT_OPEN);
        Optional<Transaction> sent =
                writer.send(TransactionPlan.giant(load.giantRows(), random), () -> announce(Moment.GIANT_COMMITTING));
        if (sent.filter(Transaction::acknowledged).isEmpty()) {
            return false;
        }
        Environment.SYSTEM.await(
                stopping,
                Duration.ofMillis(random.nextLong(
                        endpoints.config().get(Settings.APPLY_INTERVAL).toMillis() + 1000)));
        announce(Moment.GIANT_COMPACTING);
        return true;
    }

    private boolean noted(Optional<Transaction> sent) {
        sent.filter(Transaction::acknowledged).ifPresent(transaction -> {
            recentTransaction.accumulateAndGet(transaction.id(), Math::max);
            recentPosition.accumulateAndGet(transaction.position().orElse(0), Math::max);
        });
        return sent.filter(transaction ->
                        transaction.acknowledged() || transaction.error().equals(Writer.ROLLED_BACK))
                .isPresent();
    }

    private void read(Analyst analyst, Duration pace) {
        loop(
                pace,
                analyst::close,
                random -> analyst.readSomething(random, recentPosition.get()).isPresent());
    }

    private void showPanels(Analyst analyst) {
        loop(
                BETWEEN_PANELS,
                analyst::close,
                random -> analyst.show(panel(random), random.nextBoolean(), random.nextInt(4) > 0));
    }

    private Panel panel(RandomGenerator random) {
        Panel.Form form = Panel.Form.values()[random.nextInt(Panel.Form.values().length)];
        long value = switch (form) {
            case GROUPED, JOINED, REWRITTEN -> random.nextInt(4);
            case WINDOW -> recentTransaction.get() - random.nextInt(1000);
            case TOP -> 500L * random.nextInt(2);
            case LATEST -> 10;
            case SWEPT -> load.giantRows() * random.nextInt(1, 33) / 32;
            case BY_KEY ->
                (long) random.nextInt(TransactionPlan.SMALL_WRITERS) * TransactionPlan.ITEMS_PER_WRITER
                        + random.nextInt(30);
            case BY_VALUE -> random.nextInt(-1000, 1000);
        };
        return new Panel(form, value);
    }

    private void readSlowly(Analyst analyst) {
        loop(
                BETWEEN_READS,
                analyst::close,
                random -> analyst.readSlowly(() -> Environment.SYSTEM.await(
                                stopping, Duration.ofMillis(random.nextLong(LONGEST_THOUGHT.toMillis()))))
                        .isPresent());
    }

    private boolean sampleStatus() {
        long start = recorder.now();
        ClusterStatus status = ClusterStatus.collect(endpoints.config());
        OptionalLong backlog = Stream.ofNullable(status.sourceBacklogBytes())
                .mapToLong(bytes -> bytes)
                .findFirst();
        recorder.add(new Event.Status(start, recorder.now(), status.healthy(), status.problems(), backlog));
        return true;
    }

    /** A client for each node, which asks no other; or three that race on an outside service. A further source has none. */
    private List<S3Location> eachStoreNode() {
        if (!endpoints.sourceName().isEmpty()) {
            return List.of();
        }
        S3Location all = S3Location.of(endpoints.config());
        return all.endpoints().size() < 2
                ? List.of(all, all, all)
                : all.endpoints().stream()
                        .map(one -> new S3Location(List.of(one), all.region(), all.bucket(), all.prefix()))
                        .toList();
    }

    private void announce(Moment moment) {
        Optional.ofNullable(awaited.remove(moment)).ifPresent(waiter -> waiter.complete(null));
    }

    /** Takes a step about every {@code pace}, and more slowly while steps fail. */
    private void loop(Duration pace, Runnable close, Predicate<RandomGenerator> step) {
        RandomGenerator random = seeds.split();
        Runnable client = () -> {
            while (!stopping.isDone()) {
                long due = System.nanoTime() + (long) (2 * random.nextDouble() * (double) pace.toNanos());
                Duration rest =
                        step.test(random) ? Duration.ofNanos(Math.max(0, due - System.nanoTime())) : AFTER_FAILURE;
                Environment.SYSTEM.await(stopping, rest);
            }
            close.run();
        };
        clients.add(CompletableFuture.runAsync(client, Thread.ofPlatform().daemon()::start));
    }
}
