package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.SeededEnvironment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times a real apply node on a backlog of rows with eleven columns: {@code DrainBenchmark FOLDER KEYING MILLION_ROWS
 * batches|giant}. The batches are a third updates. The giant is one transaction that loads the rows, and one that updates them.
 * {@code DrainBenchmark FOLDER values} shows that values of the largest size fit the heap.
 */
final class DrainBenchmark {
    private static final int MOST_LINES = 44;
    private static final int ORDERS_PER_BATCH = 6800;
    private static final int BATCH_ROWS = ORDERS_PER_BATCH * (MOST_LINES + 1) / 2;
    private static final int PAYLOAD_COLUMNS = 8;

    private DrainBenchmark() {}

    public static void main(String[] arguments) {
        DiskStore store = new DiskStore(Path.of(arguments[0]));
        Batches batches = new Batches(store, new SeededEnvironment(1));
        if (arguments[1].equals("values")) {
            drainLargestValues(store, batches);
            return;
        }
        Orders orders = new Orders(1, Orders.Keying.valueOf(arguments[1]), MOST_LINES, 1);
        int count = Integer.parseInt(arguments[2]) * 1_000_000 / BATCH_ROWS;
        TableSchema table = widened(orders.table);
        Orders.Encoder encoder = (_, rows, operations) -> batches.changes(table, withPayload(rows), operations);
        batches.define(List.of(table));
        if (arguments[3].equals("giant")) {
            List<IntFunction<TableSteps>> transactions = List.of(
                    _ -> orders.next(encoder, ORDERS_PER_BATCH, 0, 1, 0),
                    chunk -> orders.update(encoder, chunk * ORDERS_PER_BATCH, ORDERS_PER_BATCH));
            for (IntFunction<TableSteps> chunks : transactions) {
                batches.publish(
                        List.of(),
                        List.of(new TableSteps(
                                1,
                                IntStream.range(0, count)
                                        .mapToObj(chunks)
                                        .flatMap(chunk -> chunk.steps().stream())
                                        .toList())));
                drain(store, batches.last(), count);
            }
        } else {
            for (int i = 0; i < count; i++) {
                batches.publish(
                        List.of(),
                        List.of(orders.next(
                                encoder,
                                ORDERS_PER_BATCH * 65 / 100,
                                ORDERS_PER_BATCH * 32 / 100,
                                700 * ORDERS_PER_BATCH,
                                ORDERS_PER_BATCH * 3 / 100)));
            }
            drain(store, batches.last(), count);
        }
        MirrorState state = new VersionReader(Environment.SYSTEM, store, Batches.MIRROR).poll();
        checkState(
                state.table(1).liveRows() == orders.liveRows(),
                "The table has %s rows",
                state.table(1).liveRows());
    }

    private static void drainLargestValues(DiskStore store, Batches batches) {
        List<Column> columns = List.of(
                new Column(1, "k", ColumnType.of(ColumnType.Kind.BIGINT), false),
                new Column(2, "v", ColumnType.of(ColumnType.Kind.BYTEA), true));
        List<TableSchema> tables = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new TableSchema(id, 1, "public", "t" + id, columns, List.of(1)))
                .toList();
        batches.define(tables);
        for (int key = 0; key < 16; key++) {
            byte[] value = new byte[64 << 20];
            if (key % 3 > 0) {
                new SplittableRandom(key).nextBytes(value);
            }
            RowBlock row = RowBlock.of(LongVector.of(key), BytesVector.repeat(value, 1));
            batches.publish(List.of(), List.of(batches.changes(tables.get(key % 4), row, new int[] {
                Operation.INSERT.ordinal()
            })));
        }
        drain(store, batches.last(), 1);
    }

    private static void drain(DiskStore store, MetalogEntry last, int batches) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Limits limits = Limits.forHeap(
                Runtime.getRuntime().maxMemory(), Runtime.getRuntime().availableProcessors());
        store.slow = true;
        store.requests.reset();
        store.bytesCreated.reset();
        long cpu = system.getProcessCpuTime();
        long start = System.nanoTime();
        var metrics = new Metrics(Environment.SYSTEM);
        try (Node node = ApplyNode.start(
                Environment.SYSTEM,
                store,
                new ApplyOptions(
                        "apply",
                        Batches.MIRROR,
                        Duration.ofSeconds(1),
                        Duration.ofDays(7),
                        Duration.ofMinutes(15),
                        limits),
                metrics)) {
            while (node.report().with(metrics).gauge(Gauges.APPLIED_POSITION).orElse(0)
                    < last.through().value()) {
                Environment.SYSTEM.sleep(Duration.ofMillis(20));
            }
            double millions = (double) batches * BATCH_ROWS / 1e6;
            System.out.printf(
                    "%.2fM rows/s, %.2f CPU-s, %.0f requests and %.1f MB written per million rows; %d files, %d tasks at once%n",
                    millions * 1e9 / (System.nanoTime() - start),
                    (system.getProcessCpuTime() - cpu) / 1e9 / millions,
                    store.requests.sum() / millions,
                    store.bytesCreated.sum() / 1e6 / millions,
                    (long) node.report().with(metrics).gauge("target_files").orElseThrow(),
                    limits.parallelism());
        }
        store.slow = false;
    }

    private static TableSchema widened(TableSchema table) {
        Stream<Column> payload = IntStream.range(0, PAYLOAD_COLUMNS)
                .mapToObj(i -> new Column(
                        10 + i, "p" + i, ColumnType.of(i < 3 ? ColumnType.Kind.TEXT : ColumnType.Kind.BIGINT), true));
        return new TableSchema(
                table.id(),
                1,
                table.namespace(),
                table.name(),
                Stream.concat(table.columns().stream(), payload).toList(),
                table.keyColumnIds());
    }

    /** Texts with 10, 300 and 9,000 values, and numbers of 4 to 20 bits. */
    private static RowBlock withPayload(RowBlock rows) {
        SplittableRandom random = new SplittableRandom(rows.size());
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        for (int distinct : List.of(10, 300, 9000)) {
            BytesVector texts = BytesVector.of(IntStream.range(0, distinct)
                    .mapToObj(text -> "description " + text)
                    .toArray(String[]::new));
            columns.add(new BytesVector(
                    texts.data(),
                    texts.offsets(),
                    random.ints(rows.size(), 0, distinct).toArray(),
                    null));
        }
        for (int bits = 4; bits <= 20; bits += 4) {
            columns.add(LongVector.of(random.longs(rows.size(), 0, 1L << bits).toArray()));
        }
        return new RowBlock(columns);
    }
}
