package io.tidewater.apply;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.FaultyStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Builds the tenant runs of orders and their lines over a store with S3's delays, and then keeps them up at 25,000 orders a
 * second. Its nodes share this process, and each behaves as if it had eight cores. The arguments are a node's heap in GB, the
 * nodes, the millions of lines, the seconds of traffic, and the percentage of it that amends an order. With
 * {@code -Dkeys=UUID} the orders have random keys.
 */
final class TenantRunsBenchmark {
    private static final int LINES = 22;
    private static final int ORDERS_PER_SECOND = 25_000;
    private static final int SKUS = 50_000;
    private static final BytesVector CODES = dictionary(sku -> "SKU-" + (100_000 + sku));
    private static final BytesVector CATEGORIES = dictionary(sku -> "category-" + sku % 50);
    private static final BytesVector DESCRIPTIONS =
            dictionary(sku -> "Wrapped pallet " + sku % 42 + ", category-" + sku % 50 + ", lot " + sku % 997);
    private static final Kind KEYS = Kind.valueOf(System.getProperty("keys", "BIGINT"));
    private static final TableSchema ORDERS = table(1, 1, KEYS, Kind.INTEGER, Kind.TEXT, Kind.TIMESTAMPTZ);
    private static final TableSchema ORDER_LINES = table(
            2,
            2,
            KEYS,
            Kind.INTEGER,
            Kind.TEXT,
            Kind.TEXT,
            Kind.TEXT,
            Kind.INTEGER,
            Kind.BIGINT,
            Kind.BIGINT,
            Kind.BIGINT,
            Kind.TIMESTAMPTZ);

    private final DiskStore store;
    private final LongAdder objects = new LongAdder();
    private final Batches batches;
    private final VersionReader versions;
    private final Set<IndexRun> written = new HashSet<>();
    private final IntSummaryStatistics runCounts = new IntSummaryStatistics();
    private final SplittableRandom random = new SplittableRandom(1);
    private long orders;

    private TenantRunsBenchmark(Path folder) {
        store = new DiskStore(folder);
        batches = new Batches(store, Environment.SYSTEM);
        versions = new VersionReader(Environment.SYSTEM, store, Batches.MIRROR);
        batches.define(List.of(ORDERS, ORDER_LINES));
    }

    public static void main(String[] arguments) throws IOException {
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        Path folder = Files.createTempDirectory("tenant-runs");
        var run = new TenantRunsBenchmark(folder);
        List<Node> nodes = IntStream.range(0, numbers[1])
                .mapToObj(node -> run.start(node, (long) numbers[0] << 30))
                .toList();
        try {
            while (run.orders * LINES < numbers[2] * 1_000_000L) {
                run.trade(4 * ORDERS_PER_SECOND, 33);
            }
            run.settle();
            run.store.slow = true;
            int seconds = numbers[3];
            run.measure(
                    "Traffic without runs",
                    seconds / 4L * ORDERS_PER_SECOND,
                    () -> run.tradeFor(seconds / 4, numbers[4]));
            run.measure("First build", run.orders, run::build);
            run.measure(
                    "Traffic with runs", (long) seconds * ORDERS_PER_SECOND, () -> run.tradeFor(seconds, numbers[4]));
            System.out.printf(
                    "Lines had %.1f runs on average, and %d at most%n",
                    run.runCounts.getAverage(), run.runCounts.getMax());
        } finally {
            nodes.forEach(Node::close);
            Environment.SYSTEM.sleep(Duration.ofSeconds(10)); // Uploads outlast their nodes.
            MoreFiles.deleteRecursively(folder);
        }
    }

    private Node start(int number, long heapBytes) {
        var counted = new FaultyStore(store, (verb, _) -> {
            objects.add(verb == FaultyStore.Verb.CREATE ? 1 : 0);
            return FaultyStore.Fault.NONE;
        });
        Duration retention = Duration.ofSeconds(10);
        return ApplyNode.start(
                Environment.SYSTEM,
                counted,
                new ApplyOptions(
                        "apply" + number,
                        Batches.MIRROR,
                        Duration.ofSeconds(10),
                        retention,
                        retention,
                        Limits.forHeap(heapBytes, 8)),
                new Metrics(Environment.SYSTEM));
    }

    private void build() {
        List<Integer> all =
                IntStream.rangeClosed(1, ORDER_LINES.columns().size()).boxed().toList();
        IndexRequests.send(
                Environment.SYSTEM, store, IndexRequest.want(1, 2, all).sparing(IndexRequest.AMPLE_SCANS));
        IndexRequests.send(
                Environment.SYSTEM,
                store,
                IndexRequest.want(2, 1, all).sparing(IndexRequest.AMPLE_SCANS).under(List.of(new Ancestor(1, 1, 2))));
        await(lines -> lines.indexes().values().stream()
                .anyMatch(index ->
                        index.uncovered(lines).isEmpty() && index.runs().size() <= 3));
    }

    private void tradeFor(int seconds, int percentAmended) {
        long start = System.nanoTime();
        for (int second = 1; second <= seconds; second++) {
            trade(ORDERS_PER_SECOND, percentAmended);
            look().indexes()
                    .values()
                    .forEach(index -> runCounts.accept(index.runs().size()));
            Environment.SYSTEM.sleep(Duration.ofSeconds(second).minusNanos(System.nanoTime() - start));
        }
        settle();
    }

    private void settle() {
        await(lines ->
                versions.state().applied().position().equals(batches.last().through())
                        && lines.indexes().values().stream()
                                .allMatch(index -> index.uncovered(lines).isEmpty())
                        && store.list("jobs/", "", 100).stream()
                                .noneMatch(object -> object.key().matches(".*-(job|index|build)5")));
    }

    private void await(Predicate<TableState> ofLines) {
        while (!versions.poll().tables().containsKey(2) || !ofLines.test(look())) {
            Environment.SYSTEM.sleep(Duration.ofMillis(100));
        }
    }

    private TableState look() {
        TableState lines = versions.poll().table(2);
        lines.indexes().values().forEach(index -> written.addAll(index.runs().values()));
        return lines;
    }

    private void measure(String phase, long changedOrders, Runnable work) {
        Set<IndexRun> before = Set.copyOf(written);
        objects.reset();
        long start = System.nanoTime();
        long startCpu = nodesNanos();
        work.run();
        double seconds = (System.nanoTime() - start) / 1e9;
        double cpu = (double) (nodesNanos() - startCpu);
        double lines = (double) changedOrders * LINES;
        TableState table = look();
        List<IndexRun> runs = table.indexes().values().stream()
                .flatMap(index -> index.runs().values().stream())
                .toList();
        System.out.printf(
                "%s: %.1f s, %.1f objects a second; for a line %.0f ns of CPU, and %.1f bytes written to runs; %d runs of %.1f bytes a line, beside %.1f in the table; %d with lines under no tenant%n",
                phase,
                seconds,
                (double) objects.sum() / seconds,
                cpu / lines,
                Sets.difference(written, before).stream()
                                .mapToDouble(run -> (double) run.bytes())
                                .sum()
                        / lines,
                runs.size(),
                runs.stream().mapToDouble(run -> (double) run.bytes()).sum() / (double) table.liveRows(),
                table.files().values().stream()
                                .mapToDouble(file -> file.file().length())
                                .sum()
                        / (double) table.liveRows(),
                runs.stream()
                        .filter(run -> new Value.OfLong(Labels.NONE)
                                .equals(run.parts()
                                        .getFirst()
                                        .stats(Labels.LABEL)
                                        .min()))
                        .count());
    }

    /** Without the thread that makes the traffic. */
    private static long nodesNanos() {
        return processNanos() - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Nine in ten amendments are to orders of the last five minutes, and the others to any. */
    private void trade(int count, int percentAmended) {
        long known = orders;
        int amended = known == 0 ? 0 : count * percentAmended / 100;
        long recent = Math.min(known, 3L * ORDERS_PER_SECOND * (100 - percentAmended));
        orders += count - amended;
        long[] ids = LongStream.concat(
                        LongStream.range(0, amended)
                                .map(at -> known - 1 - random.nextLong(at % 10 == 0 ? known : recent))
                                .distinct()
                                .sorted(),
                        LongStream.range(known, orders))
                .toArray();
        long[] lines = new long[ids.length * LINES];
        Arrays.setAll(lines, at -> ids[at / LINES] * LINES + at % LINES);
        int[] skus =
                Arrays.stream(lines).mapToInt(line -> (int) zipf(line, SKUS)).toArray();
        batches.publish(
                List.of(),
                List.of(
                        changes(
                                ORDERS,
                                known,
                                ids,
                                numbers(ids, id -> zipf(~id, 100_000)),
                                texts(ids, id -> Long.toHexString(Words.mix(id))),
                                numbers(ids, id -> id * 1500)),
                        changes(
                                ORDER_LINES,
                                known,
                                Arrays.stream(lines).map(line -> line / LINES).toArray(),
                                numbers(lines, line -> line % LINES),
                                CODES.take(skus),
                                CATEGORIES.take(skus),
                                DESCRIPTIONS.take(skus),
                                numbers(lines, line -> draw(line, 1, 20)),
                                numbers(Arrays.stream(skus).asLongStream().toArray(), sku -> draw(sku, 2, 50_000)),
                                numbers(lines, line -> draw(line, 3, 1_000_000)),
                                numbers(lines, line -> draw(line, 4, 50_000)),
                                numbers(lines, line -> line / LINES * 1500))));
    }

    private TableSteps changes(TableSchema table, long knownOrders, long[] orderIds, ColumnVector... others) {
        int[] operations = Arrays.stream(orderIds)
                .mapToInt(order -> (order < knownOrders ? Operation.UPDATE : Operation.INSERT).ordinal())
                .toArray();
        return batches.changes(table, new RowBlock(Lists.asList(keys(orderIds), others)), operations);
    }

    private static ColumnVector keys(long[] orderIds) {
        if (KEYS != Kind.UUID) {
            return LongVector.of(orderIds);
        }
        var keys = new BytesVector.Builder(orderIds.length);
        byte[] uuid = new byte[2 * Long.BYTES];
        for (long id : orderIds) {
            Words.putBigLong(uuid, 0, Words.mix(id + 1));
            Words.putBigLong(uuid, Long.BYTES, Words.mix(~id));
            keys.add(uuid);
        }
        return keys.build();
    }

    private static BytesVector dictionary(LongFunction<String> ofSku) {
        return texts(LongStream.rangeClosed(0, SKUS + 1).toArray(), ofSku);
    }

    private static ColumnVector numbers(long[] from, LongUnaryOperator number) {
        return LongVector.of(Arrays.stream(from).map(number).toArray());
    }

    private static BytesVector texts(long[] from, LongFunction<String> text) {
        return BytesVector.of(Arrays.stream(from).mapToObj(text).toArray(String[]::new));
    }

    private static int draw(long subject, int fact, int bound) {
        return Math.floorMod(Words.mix(8 * subject + fact), bound);
    }

    /** A rank under Zipf 1.1, by the inverse of the integral. */
    private static long zipf(long subject, int count) {
        return Math.round(Math.pow(
                1.0605 - draw(subject, 0, 1_000_000_000) / 1e9 * (1.0605 - Math.pow(count + 0.5, -0.1)), -10));
    }

    private static TableSchema table(int id, int keyColumns, Kind... kinds) {
        return new TableSchema(
                id,
                1,
                "public",
                "t" + id,
                IntStream.range(0, kinds.length)
                        .mapToObj(at -> new Column(at + 1, "c" + at, ColumnType.of(kinds[at]), false))
                        .toList(),
                IntStream.rangeClosed(1, keyColumns).boxed().toList());
    }
}
