package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidewater.apply.ApplyNode;
import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Position;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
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
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times tenants' scans in one process, beside a real apply node and 1,000 commits a second. It prints each kind's CPU time every ten
 * seconds. The arguments are the number of orders, which have 22 lines each, the seconds to run, and the cache's size in MB.
 * With {@code -Dpause=S} apply stops after so many seconds, and with {@code -Dbulk=S} a transaction then rewrites 5M lines.
 */
final class SliceBenchmark {
    private static final Environment REAL = Environment.SYSTEM;
    private static final int TENANTS = 10_000;
    private static final int LINES_EACH = 22;
    private static final int QUERIES_PER_SECOND = 5000;
    private static final int READERS = 4;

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

    private SliceBenchmark(long orders) {
        this.orders = new AtomicLong(orders);
    }

    public static void main(String[] arguments) throws Exception {
        new SliceBenchmark(Long.parseLong(arguments[0]))
                .run(Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]) << 20);
    }

    private void run(int seconds, long cacheBytes) throws Exception {
        TABLES.forEach(mirror::define);
        commit(LongStream.range(0, orders.get()).toArray(), new long[0]);
        Duration retention = Duration.ofMinutes(2);
        var apply = ApplyNode.start(
                REAL,
                mirror.store,
                new ApplyOptions(
                        "test", mirror.id, Duration.ofSeconds(10), retention, retention, Limits.forHeap(2L << 30, 3)),
                new Metrics(REAL));
        var options = new FollowerOptions(cacheBytes, 8L << 30, Long.MAX_VALUE, null, retention, Duration.ofMillis(10));
        try (var node = new MirrorFollower(REAL, mirror.store, mirror.id, options).startThreads()) {
            while (node.latest(Database.LIVE)
                    .flatMap(live -> live.target(LINES.id()))
                    .filter(lines -> lines.liveRows() > 0)
                    .isEmpty()) {
                mirror.publish(0, List.of());
                REAL.sleep(Duration.ofMillis(250));
            }
            for (int i = 0; i < READERS; i++) {
                var random = new Random(i);
                Thread.ofPlatform().daemon().name("reader").start(() -> read(node, random));
            }
            var random = new Random(-1);
            long start = REAL.nanoTime();
            for (int batch = 1; batch <= 4 * seconds; batch++) {
                long first = orders.get();
                commit(
                        LongStream.range(first, first + 162).toArray(),
                        batch == 4 * Integer.getInteger("bulk", 0)
                                ? LongStream.range(0, Math.min(first, 5_000_000 / LINES_EACH))
                                        .toArray()
                                : random.longs(88, Math.max(0, first - 50_000), first)
                                        .sorted()
                                        .distinct()
                                        .toArray());
                orders.addAndGet(162);
                REAL.sleep(Duration.ofNanos(Math.max(0, start + batch * 250_000_000L - REAL.nanoTime())));
                if (batch == 4 * Integer.getInteger("pause", seconds)) {
                    apply.close();
                }
                if (batch % 40 == 0) {
                    report(batch / 4, node.latest(Database.LIVE).orElseThrow());
                }
            }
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
            long tenant = random.nextInt(20) == 0 ? tenantOf(random.nextLong()) : random.nextInt(TENANTS);
            statements(tenant, random).forEach((name, requests) -> {
                Snapshot live = node.latest(Database.LIVE).orElseThrow();
                long began = REAL.nanoTime();
                long before = threads.getCurrentThreadCpuTime();
                long rows = 0;
                for (Scan scan : live.scan(requests, Cancellation.NONE)) {
                    Scan.Cursor cursor = scan.open().cursor(Integer.MAX_VALUE);
                    for (Batch batch; (batch = cursor.next()) != null; ) {
                        rows += batch.size();
                    }
                }
                var tally = new Tally(1, threads.getCurrentThreadCpuTime() - before, rows, REAL.nanoTime() - began);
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
        return Lists.partition(Longs.asList(ids), 20_000).stream().map(some -> {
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
