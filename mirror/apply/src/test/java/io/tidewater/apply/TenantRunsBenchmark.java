package io.tidewater.apply;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.S3Delays;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Builds the tenant runs of orders and their lines over a store in memory with S3's delays, and then keeps them up for some
 * rounds. The arguments are apply's heap in GB, the millions of lines, the rounds, and the orders that each round books.
 */
final class TenantRunsBenchmark {
    private static final int LINES = 22;
    private static final List<Duty> UPKEEP = List.of(
            Duty.CHOOSE_INDEXES,
            Duty.BUILD_INDEXES,
            Duty.BUILD_LARGE_INDEXES,
            Duty.MERGE_INDEXES,
            Duty.MERGE_LARGE_INDEXES);
    private static final TableSchema ORDERS = table(1, 1, Kind.BIGINT, Kind.INTEGER, Kind.TEXT, Kind.TIMESTAMPTZ);
    private static final TableSchema ORDER_LINES = table(
            2,
            2,
            Kind.BIGINT,
            Kind.INTEGER,
            Kind.TEXT,
            Kind.TEXT,
            Kind.TEXT,
            Kind.INTEGER,
            Kind.BIGINT,
            Kind.BIGINT,
            Kind.BIGINT,
            Kind.TIMESTAMPTZ);

    private final TestMirror mirror;
    private final ApplyWorker worker;
    private final Set<IndexRun> written = new HashSet<>();
    private long orders;
    private long wallNanos;
    private long cpuNanos;
    private long objects;

    private TenantRunsBenchmark(long heapBytes) {
        mirror = new TestMirror(Limits.forHeap(heapBytes, 8), Duration.ofDays(7), 3);
        var options = new ApplyOptions(
                "apply",
                Batches.MIRROR,
                Duration.ofMillis(1),
                Duration.ofDays(7),
                Duration.ofHours(1),
                mirror.options.limits());
        worker = new ApplyWorker(Environment.SYSTEM, new FaultyStore(mirror.objects, new S3Delays()), options);
        worker.step(Duty.LEAD);
        mirror.batches.define(List.of(ORDERS, ORDER_LINES));
    }

    public static void main(String[] arguments) {
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        var run = new TenantRunsBenchmark((long) numbers[0] << 30);
        IntStream.range(0, numbers[1]).forEach(_ -> run.book(1_000_000 / LINES));
        run.apply();
        run.ask(IndexRequest.want(1, 2, List.of()));
        run.ask(IndexRequest.want(2, 1, List.of()).under(List.of(new Ancestor(1, 1, 2))));
        run.keepUp();
        run.report("First build", run.orders);
        for (int round = 0; round < numbers[2]; round++) {
            run.book(numbers[3]);
            run.apply();
            run.keepUp();
        }
        run.report("Upkeep", (long) numbers[2] * numbers[3]);
    }

    private void ask(IndexRequest request) {
        IndexRequests.send(Environment.SYSTEM, mirror.objects, request);
    }

    private void apply() {
        while (!worker.state().applied().position().equals(mirror.batches.last().through())) {
            List.of(Duty.LEAD, Duty.COMPACT_CHANGES, Duty.APPLY).forEach(worker::step);
            Environment.SYSTEM.sleep(Duration.ofMillis(10));
        }
    }

    private void keepUp() {
        wallNanos -= System.nanoTime();
        cpuNanos -= processNanos();
        objects -= mirror.objects.keys().size();
        for (long version = 0; version != worker.state().version().value(); ) {
            version = worker.state().version().value();
            for (Duty duty : UPKEEP) {
                worker.step(duty);
                worker.state()
                        .table(2)
                        .indexes()
                        .values()
                        .forEach(index -> written.addAll(index.runs().values()));
            }
        }
        wallNanos += System.nanoTime();
        cpuNanos += processNanos();
        objects += mirror.objects.keys().size();
    }

    private void report(String phase, long booked) {
        TableState table = worker.state().table(2);
        TableIndex index = table.indexes().firstEntry().getValue();
        double lines = (double) booked * LINES;
        System.out.printf(
                "%s: %.1f s, %d objects; for a line %.0f ns of CPU and %.1f entries; %d runs of %.1f bytes an entry, beside %.1f in the table%n",
                phase,
                wallNanos / 1e9,
                objects,
                cpuNanos / lines,
                (written.stream().mapToLong(IndexRun::entries).sum() - (orders - booked) * LINES) / lines,
                index.runs().size(),
                (double) index.bytes() / table.liveRows(),
                table.files().values().stream()
                                .mapToDouble(file -> file.file().length())
                                .sum()
                        / table.liveRows());
        wallNanos = 0;
        cpuNanos = 0;
        objects = 0;
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private void book(int count) {
        long[] ids = LongStream.range(orders, orders + count).toArray();
        long[] lines =
                LongStream.range(orders * LINES, (orders + count) * LINES).toArray();
        long[] skus = Arrays.stream(lines).map(line -> zipf(line, 50_000)).toArray();
        orders += count;
        mirror.batches.publish(
                List.of(),
                List.of(
                        insert(
                                ORDERS,
                                LongVector.of(ids),
                                numbers(ids, id -> zipf(~id, 10_000)),
                                texts(ids, id -> Long.toHexString(Words.mix(id))),
                                numbers(ids, id -> id * 1500)),
                        insert(
                                ORDER_LINES,
                                numbers(lines, line -> line / LINES),
                                numbers(lines, line -> line % LINES),
                                texts(skus, sku -> "SKU-" + (100_000 + sku)),
                                texts(skus, sku -> "category-" + sku % 50),
                                texts(
                                        skus,
                                        sku -> "Wrapped pallet " + sku % 42 + ", category-" + sku % 50 + ", lot "
                                                + sku % 997),
                                numbers(lines, line -> draw(line, 1, 20)),
                                numbers(skus, sku -> draw(sku, 2, 50_000)),
                                numbers(lines, line -> draw(line, 3, 1_000_000)),
                                numbers(lines, line -> draw(line, 4, 50_000)),
                                numbers(lines, line -> line / LINES * 1500))));
    }

    private TableSteps insert(TableSchema table, ColumnVector... columns) {
        int[] operations = new int[columns[0].size()];
        Arrays.fill(operations, Operation.INSERT.ordinal());
        return mirror.batches.changes(table, RowBlock.of(columns), operations);
    }

    private static ColumnVector numbers(long[] from, LongUnaryOperator number) {
        return LongVector.of(Arrays.stream(from).map(number).toArray());
    }

    private static ColumnVector texts(long[] from, LongFunction<String> text) {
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
