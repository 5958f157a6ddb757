package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.sun.management.ThreadMXBean;
import io.tidewater.apply.ApplyNode;
import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Position;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times tenants' scans in one process, beside a real apply node and 1,000 commits a second. It prints each kind's CPU time every ten
 * seconds. The arguments are the number of orders, which have 22 lines each, the seconds to run, and the cache's size in MB.
 * With {@code -Dpause=S} apply stops after so many seconds, and with {@code -Dbulk=S} a transaction then rewrites 5M lines.
 *
 * <p>{@code -Dnodes=8 -Dtenants=100000 -Dcommits=25000 -Dqueries=1250} makes it one of eight nodes at the peak, behind a store with
 * S3's latency. It follows all writes, but the history has only the rows of its own tenants, without the hundred largest.
 */
final class TenantBenchmark {
    private static final Environment REAL = Environment.SYSTEM;
    private static final int TENANTS = Integer.getInteger("tenants", 10_000);
    private static final int NODES = Integer.getInteger("nodes", 1);
    private static final int COMMITS_PER_SECOND = Integer.getInteger("commits", 1000);
    private static final int LINES_EACH = 22;
    private static final int QUERIES_PER_SECOND = Integer.getInteger("queries", 5000);
    private static final int READERS = NODES == 1 ? 4 : 16;

    private static final TableSchema ORDERS = table(1, "orders", 1, "id", "tenant", "code", "status", "time", "amount");
    private static final TableSchema LINES = table(2, "lines", 2, "id", "line", "sku", "status", "time", "amount");
    private static final TableSchema EVENTS = table(3, "events", 1, "id", "code", "time", "amount");
    private static final List<TableSchema> TABLES = List.of(ORDERS, LINES, EVENTS);
    private static final double[] SHARES = zipf();

    private record Tally(long queries, long nanos, long rows, long slowestNanos) {
        Tally plus(Tally other) {
            return new Tally(
                    queries + other.queries,
                    nanos + other.nanos,
                    rows + other.rows,
                    Math.max(slowestNanos, other.slowestNanos));
        }
    }

    private final WrittenMirror mirror = new WrittenMirror(REAL);
    private final Map<String, Tally> tallies = new ConcurrentSkipListMap<>();
    private final AtomicInteger objects = new AtomicInteger();
    private final AtomicLong orders;
    private final Queue<Long> waits = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> totals = new HashMap<>();

    private TenantBenchmark(long orders) {
        this.orders = new AtomicLong(orders);
    }

    public static void main(String[] arguments) throws Exception {
        new TenantBenchmark(Long.parseLong(arguments[0]))
                .run(Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]) << 20);
    }

    private void run(int seconds, long cacheBytes) throws Exception {
        TABLES.forEach(mirror::define);
        commit(
                LongStream.range(0, orders.get())
                        .parallel()
                        .filter(TenantBenchmark::isInHistory)
                        .toArray(),
                new long[0]);
        Duration retention = Duration.ofMinutes(1);
        var apply = ApplyNode.start(
                REAL,
                mirror.store,
                new ApplyOptions(
                        "test", mirror.id, Duration.ofSeconds(10), retention, retention, Limits.forHeap(4L << 30, 4)),
                new Metrics(REAL));
        Path cache = Files.createTempDirectory("tenants");
        var options =
                new FollowerOptions(cacheBytes, 4L << 30, Long.MAX_VALUE, cache, retention, Duration.ofMillis(10));
        Environment own = Environment.onThreads(
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("store-io").daemon().factory()),
                REAL.cpu());
        try (var node = new MirrorFollower(own, NODES == 1 ? mirror.store : delayed(mirror.store), mirror.id, options)
                .startThreads()) {
            while (node.latest(Database.LIVE)
                    .flatMap(live -> live.target(LINES.id()))
                    .filter(lines -> lines.liveRows() > 0)
                    .isEmpty()) {
                mirror.publish(0, List.of());
                REAL.sleep(Duration.ofMillis(250));
            }
            if (NODES > 1) {
                train(node);
            }
            for (int i = 0; i < READERS; i++) {
                var random = new Random(i);
                Thread.ofPlatform().daemon().name("reader").start(() -> read(node, random));
            }
            var random = new Random(-1);
            long history = orders.get();
            long start = REAL.nanoTime();
            for (int batch = 1; batch <= 4 * seconds; batch++) {
                long first = orders.get();
                int booked = COMMITS_PER_SECOND * 65 / 400;
                commit(
                        LongStream.range(first, first + booked).toArray(),
                        batch == 4 * Integer.getInteger("bulk", 0)
                                ? LongStream.range(0, Math.min(first, 5_000_000 / LINES_EACH))
                                        .toArray()
                                : amended(random, first, history)
                                        .sorted()
                                        .distinct()
                                        .toArray());
                orders.addAndGet(booked);
                REAL.sleep(Duration.ofNanos(Math.max(0, start + batch * 250_000_000L - REAL.nanoTime())));
                if (batch == 4 * Integer.getInteger("pause", seconds)) {
                    apply.close();
                }
                if (batch % 40 == 0) {
                    report(batch / 4, node.latest(Database.LIVE).orElseThrow());
                    reportCosts(node.caches().orElseThrow());
                }
            }
        } finally {
            MoreFiles.deleteRecursively(cache, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** A tenth are of any age. */
    private static LongStream amended(Random random, long end, long history) {
        int count = COMMITS_PER_SECOND * 35 / 400;
        return LongStream.concat(
                        random.longs(count * 9L / 10, Math.max(0, end - 50L * COMMITS_PER_SECOND), end),
                        random.longs(count / 10, 0, end))
                .filter(order -> order >= history || isInHistory(order));
    }

    private static boolean isInHistory(long order) {
        return isOwn(tenantOf(order));
    }

    private static boolean isOwn(long tenant) {
        return NODES == 1 || (tenant >= 100 && tenant % NODES == 0);
    }

    private static ObjectStore delayed(ObjectStore store) {
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            REAL.sleep(Duration.ofNanos(
                    (long) (27e6 * Math.exp(0.62 * REAL.random().nextGaussian()))));
            return method.invoke(store, arguments);
        });
    }

    /** Has apply build the runs. */
    private void train(MirrorFollower node) {
        Supplier<Snapshot> live = () -> node.latest(Database.LIVE).orElseThrow();
        Function<TableSchema, IndexRequest> want =
                table -> IndexRequest.want(table.id(), table.equals(LINES) ? 1 : 2, Scans.ids(table.columns()));
        Stream.of(
                        want.apply(ORDERS).orderedBy(5),
                        want.apply(LINES).under(List.of(new Ancestor(ORDERS.id(), 1, 2))),
                        want.apply(EVENTS).under(List.of(new Ancestor(ORDERS.id(), 3, 2))))
                .forEach(request -> IndexRequests.send(REAL, mirror.store, request));
        for (int settled = 0;
                settled < 40;
                settled += TABLES.stream().allMatch(table -> isCovered(live.get(), table)) ? 1 : 0) {
            mirror.publish(0, List.of());
            REAL.sleep(Duration.ofMillis(250));
        }
        reportCosts(node.caches().orElseThrow());
    }

    private static boolean isCovered(Snapshot live, TableSchema table) {
        return live.target(table.id())
                .filter(state -> state.indexes().values().stream()
                        .anyMatch(index -> index.uncovered(state).isEmpty()))
                .isPresent();
    }

    /** Since the last call. */
    private void reportCosts(TableCaches caches) {
        Map<String, Long> now = new TreeMap<>();
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            String name = thread.getName().replaceAll("[-0-9]+$", "");
            now.merge(name + " ms", threads.getThreadCpuTime(thread.threadId()) / 1_000_000, Long::sum);
            now.merge(name + " MB", threads.getThreadAllocatedBytes(thread.threadId()) >> 20, Long::sum);
        }
        now.put("requests", caches.storage().fetches());
        now.put("fetched MB", caches.storage().bytesFetched() >> 20);
        now.replaceAll((name, total) -> total - Objects.requireNonNullElse(totals.put(name, total), 0L));
        now.values().removeIf(added -> added <= 0);
        System.out.printf("  %s%n  tails: %d MB%n", now, caches.tails().bytes() >> 20);
        List<Long> micros = List.copyOf(waits);
        waits.clear();
        if (!micros.isEmpty()) {
            System.out.printf(
                    "  waits in us, by thousandths: %s%n",
                    Maps.transformValues(
                            Quantiles.scale(1000).indexes(500, 900, 990, 999).compute(micros), Math::round));
        }
    }

    private void report(int second, Snapshot live) {
        System.out.printf(
                "%d s, runs %s%n",
                second,
                TABLES.stream()
                        .map(table -> live.target(table.id()).orElseThrow().indexes().values().stream()
                                .map(index -> index.runs().size())
                                .toList())
                        .toList());
        for (String kind : List.copyOf(tallies.keySet())) {
            Tally tally = tallies.remove(kind);
            System.out.printf(
                    "  %-22s %6d queries %9.1f us %8d rows %7.1f ns/row, slowest %d ms%n",
                    kind,
                    tally.queries,
                    tally.nanos / 1e3 / tally.queries,
                    tally.rows / tally.queries,
                    (double) tally.nanos / Math.max(1, tally.rows),
                    tally.slowestNanos / 1_000_000);
        }
    }

    /** A page is eight queries of one tenant, which one time in twenty is drawn by its size. */
    private void read(Mirror node, Random random) {
        var threads = ManagementFactory.getThreadMXBean();
        for (long due = REAL.nanoTime();
                ;
                due = Math.max(due + 8_000_000_000L * READERS / QUERIES_PER_SECOND, REAL.nanoTime() - 100_000_000)) {
            REAL.sleep(Duration.ofNanos(Math.max(0, due - REAL.nanoTime())));
            long tenant = NODES == 1 && random.nextInt(20) == 0
                    ? tenantOf(random.nextLong())
                    : random.longs(0, TENANTS)
                            .filter(TenantBenchmark::isOwn)
                            .findFirst()
                            .orElseThrow();
            statements(tenant, random).forEach((name, requests) -> {
                Snapshot live = node.latest(Database.LIVE).orElseThrow();
                long began = REAL.nanoTime();
                long before = threads.getCurrentThreadCpuTime();
                long rows = 0;
                for (Scan scan : live.scan(requests, Cancellation.NONE)) {
                    Scan.Cursor cursor = scan.open().transientCursor(Scan.BATCH_ROWS);
                    for (Batch batch; (batch = cursor.next()) != null; ) {
                        rows += batch.size();
                    }
                }
                var tally = new Tally(1, threads.getCurrentThreadCpuTime() - before, rows, REAL.nanoTime() - began);
                waits.add(tally.slowestNanos / 1000);
                tallies.merge(
                        (name.startsWith("by") ? "" : tenant < 100 ? "large " : "small ") + name, tally, Tally::plus);
            });
        }
    }

    private Map<String, List<ScanRequest>> statements(long tenant, Random random) {
        Filter mine = Filter.equal(2, new Value.OfLong(tenant));
        Filter lately = Filter.and(mine, Filter.above(5, new Value.OfLong(orders.get() * 19 / 20), true));
        var lines =
                new ScanRequest(LINES.id(), false, List.of(1, 4, 6), Filter.TRUE, null, List.of(new SemiJoin(1, 0, 1)));
        var events =
                new ScanRequest(EVENTS.id(), false, List.of(2, 4), Filter.TRUE, null, List.of(new SemiJoin(2, 0, 3)));
        var newest =
                new ScanRequest(ORDERS.id(), false, List.of(1, 3, 4, 5), mine, new TopN(5, true, true, 25), List.of());
        long order = random.nextLong(orders.get());
        Map<String, List<ScanRequest>> page = new LinkedHashMap<>();
        page.put("by nothing", List.of());
        page.put("first of page", List.of(ScanRequest.of(ORDERS.id(), List.of(), mine)));
        page.put("all", List.of(ScanRequest.of(ORDERS.id(), List.of(4, 5, 6), mine)));
        page.put("window", List.of(ScanRequest.of(ORDERS.id(), List.of(4, 5, 6), lately)));
        page.put("lines of window", List.of(ScanRequest.of(ORDERS.id(), List.of(1), lately), lines));
        page.put("lines of newest", List.of(newest, lines));
        page.put("events", List.of(ScanRequest.of(ORDERS.id(), List.of(3), mine), events));
        if (NODES > 1) {
            page.put("all lines", List.of(ScanRequest.of(ORDERS.id(), List.of(1), mine), lines));
            return page;
        }
        page.put(
                "by key",
                List.of(ScanRequest.of(ORDERS.id(), List.of(3, 4), Filter.equal(1, new Value.OfLong(order)))));
        page.put(
                "by code",
                List.of(ScanRequest.of(ORDERS.id(), List.of(1, 4), Filter.equal(3, value("code", order, 0)))));
        return page;
    }

    private void commit(long[] inserted, long[] updated) {
        mirror.begin();
        mirror.publish(
                1,
                TABLES.stream()
                        .map(table -> new TableSteps(
                                table.id(),
                                Stream.concat(
                                                segments(table, inserted, Operation.INSERT),
                                                segments(table, updated, Operation.UPDATE))
                                        .toList()))
                        .toList());
    }

    private Stream<Step> segments(TableSchema table, long[] ids, Operation operation) {
        // At the peak, as few orders have an event as in the main job.
        long[] having = table.equals(EVENTS) && NODES > 1
                ? Arrays.stream(ids).filter(id -> id % 16 == 0).toArray()
                : ids;
        return Lists.partition(Longs.asList(having), 20_000).stream().map(some -> {
            int each = table.equals(LINES) ? LINES_EACH : 1;
            List<ColumnVector> vectors = new ArrayList<>();
            for (Column column : table.columns()) {
                VectorBuilder builder = VectorBuilder.of(column.type(), some.size() * each);
                some.forEach(id ->
                        IntStream.range(0, each).forEach(line -> builder.addValue(value(column.name(), id, line))));
                vectors.add(builder.build());
            }
            int rows = some.size() * each;
            vectors.add(LongVector.of(LongStream.range(0, rows).toArray()));
            vectors.add(ChangeColumns.operations(
                    IntStream.generate(operation::ordinal).limit(rows).toArray()));
            EncodedFile file = new ParquetWriter(
                            Stream.concat(
                                            table.columns().stream(),
                                            Stream.of(ChangeColumns.SEQUENCE, ChangeColumns.OPERATION))
                                    .toList(),
                            table.keyColumnIds())
                    .append(new RowBlock(vectors))
                    .finish();
            String key = "changes/" + objects.incrementAndGet();
            var _ = mirror.store.create(key, file.bytes());
            return new Segment(
                    operation == Operation.INSERT ? Segment.Kind.INSERTS : Segment.Kind.REWRITES,
                    file.storedAs(key),
                    0,
                    Optional.of(new Commit(
                            new Position(mirror.position()), REAL.now().toEpochMilli() * 1000)));
        });
    }

    private static Value value(String column, long order, int line) {
        long drawn = Words.mix(order * LINES_EACH + line) >>> 1;
        return switch (column) {
            case "id", "time" -> new Value.OfLong(order);
            case "line" -> new Value.OfLong(line);
            case "tenant" -> new Value.OfLong(tenantOf(order));
            case "code" -> new Value.OfBytes(("KF" + drawn % 1_000_000_000_000L).getBytes(UTF_8));
            case "sku" -> new Value.OfBytes(("SKU-" + drawn % 20_000).getBytes(UTF_8));
            case "status" -> new Value.OfBytes(("status " + drawn % 5).getBytes(UTF_8));
            default -> new Value.OfLong(drawn % 100_000);
        };
    }

    private static long tenantOf(long order) {
        int found = Arrays.binarySearch(SHARES, (Words.mix(~order) >>> 11) * 0x1p-53 * SHARES[TENANTS - 1]);
        return found >= 0 ? found : -found - 1;
    }

    private static double[] zipf() {
        double[] sums = IntStream.rangeClosed(1, TENANTS)
                .mapToDouble(rank -> Math.pow(rank, -1.1))
                .toArray();
        Arrays.parallelPrefix(sums, Double::sum);
        return sums;
    }

    private static TableSchema table(int id, String name, int keyColumns, String... names) {
        List<Column> columns = new ArrayList<>();
        for (String column : names) {
            columns.add(new Column(
                    columns.size() + 1,
                    column,
                    ColumnType.of(
                            switch (column) {
                                case "code", "sku", "status" -> ColumnType.Kind.TEXT;
                                case "time" -> ColumnType.Kind.TIMESTAMPTZ;
                                default -> ColumnType.Kind.BIGINT;
                            }),
                    false));
        }
        return new TableSchema(id, 1, "public", name, columns, List.of(1, 2).subList(0, keyColumns));
    }
}
