package io.tidewater.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Position;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Times capture alone, on order lines of 11 columns and a store in memory with S3's delays. The arguments are commits
 * a second (0 drains an endless backlog), the interval in milliseconds, the number of tables and "random" or
 * "ascending" keys. The CPU time includes making the rows.
 */
final class CaptureBenchmark implements ChangeSource {
    private static final Environment CLOCK = Environment.SYSTEM;
    private static final Duration WARM_UP = Duration.ofSeconds(4);
    private static final Duration MEASURED = Duration.ofSeconds(8);
    private static final List<Column> COLUMNS = List.of(
            column(1, Kind.BIGINT),
            column(2, Kind.INTEGER),
            column(3, Kind.TEXT),
            column(4, Kind.INTEGER),
            column(5, Kind.INTEGER),
            new Column(6, "c6", ColumnType.numeric(12, 2), true),
            new Column(7, "c7", ColumnType.numeric(14, 2), true),
            column(8, Kind.INTEGER),
            column(9, Kind.TEXT),
            column(10, Kind.TEXT),
            column(11, Kind.TIMESTAMPTZ));
    private static final byte[][] SKUS = texts("SKU-%07d", 100_000);
    private static final byte[][] DESCRIPTIONS = texts("carton of assorted goods, grade %d", 500);
    private static final byte[][] STATUSES = texts("status-%d", 6);

    private final RandomGenerator random = new SplittableRandom(1);
    private final RowWriter row = new RowWriter();
    private final List<TableSchema> tables;
    private final int commitsPerSecond;
    private final boolean randomKeys;
    private final long startNanos = CLOCK.nanoTime();
    private long position;

    private CaptureBenchmark(int commitsPerSecond, int tableCount, boolean randomKeys) {
        this.commitsPerSecond = commitsPerSecond;
        this.randomKeys = randomKeys;
        tables = IntStream.range(0, tableCount)
                .mapToObj(id -> new TableSchema(id, 1, "public", "t" + id, COLUMNS, List.of(1, 2)))
                .toList();
    }

    public static void main(String[] arguments) {
        var source = new CaptureBenchmark(
                Integer.parseInt(arguments[0]), Integer.parseInt(arguments[2]), arguments[3].equals("random"));
        var options = CaptureOptions.of(
                Duration.ofMillis(Integer.parseInt(arguments[1])),
                Runtime.getRuntime().maxMemory());
        MemoryStore memory = new MemoryStore();
        FaultyStore slow = new FaultyStore(memory, (verb, _) -> {
            double gaussian = CLOCK.random().nextGaussian();
            CLOCK.sleep(Duration.ofMillis((long)
                    (verb == FaultyStore.Verb.GET ? 27 * Math.exp(0.62 * gaussian) : 60 * Math.exp(0.45 * gaussian))));
            return FaultyStore.Fault.NONE;
        });
        var metalog = Metalog.chain(memory, CLOCK, PublishedLog.MIRROR);
        var metrics = new Metrics(Environment.SYSTEM);
        try (CaptureWorker worker = CaptureWorker.start(slow, PublishedLog.MIRROR, source, options, metrics)) {
            CLOCK.sleep(WARM_UP);
            LogSlot slot = metalog.head().orElseThrow().slot();
            double cpu = -worker.report()
                    .with(metrics)
                    .gauge(Gauges.CAPTURE_CPU_SECONDS)
                    .orElseThrow();
            CLOCK.sleep(MEASURED);
            cpu += worker.report()
                    .with(metrics)
                    .gauge(Gauges.CAPTURE_CPU_SECONDS)
                    .orElseThrow();
            List<Entry> links = metalog.read(slot.next(), Integer.MAX_VALUE);
            List<MetalogEntry> entries = links.stream()
                    .map(link -> MetalogEntry.decode(link.payload()))
                    .toList();
            List<String> objects =
                    entries.stream().flatMap(entry -> entry.objects().stream()).toList();
            double rows = entries.stream().mapToDouble(MetalogEntry::rows).sum();
            double seconds = (double) MEASURED.toSeconds();
            System.out.printf(
                    "%.0f rows/s, %.2f cores, %.2f us a row, %.1f bytes a row, %.1f objects/s, %.0f bytes an entry%n",
                    rows / seconds,
                    cpu / seconds,
                    cpu * 1e6 / rows,
                    objects.stream()
                                    .mapToLong(object -> memory.get(object).orElseThrow().length)
                                    .sum()
                            / rows,
                    (objects.size() + entries.size()) / seconds,
                    links.stream()
                            .mapToInt(link -> link.payload().length)
                            .average()
                            .orElseThrow());
        }
    }

    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        long due = commitsPerSecond == 0
                ? Long.MAX_VALUE
                : (CLOCK.nanoTime() - startNanos) * commitsPerSecond / 1_000_000_000;
        for (long end = Math.min(due, position + 1000); position < end; ) {
            commit(sink, ++position);
        }
        if (position >= due) {
            CLOCK.sleep(Duration.ofMillis(2));
        }
        return position >= due;
    }

    private void commit(ChangeSink sink, long at) {
        boolean amends = random.nextInt(3) == 0;
        long order = amends ? Math.max(1, at - random.nextInt(1, 5_000_000)) : at + random.nextInt(64);
        TableSchema table = tables.get((int) (order % tables.size()));
        long time = 1_800_000_000_000_000L + at * 40 + random.nextInt(40);
        for (int line = 1, lines = random.nextInt(7, 43); line <= lines; line++) {
            // Roughly Zipf's law.
            int sku = random.nextInt(1 + ((SKUS.length - 1) >> random.nextInt(16)));
            int quantity = random.nextInt(1, 20);
            int price = 100 + sku * 7919 % 50_000;
            row.begin(COLUMNS.size())
                    .addLong(randomKeys ? random.nextLong() : order)
                    .addLong(line);
            add(SKUS[sku])
                    .addLong(sku % 50)
                    .addLong(quantity)
                    .addLong(price)
                    .addLong((long) quantity * price)
                    .addLong(random.nextInt(30_000));
            add(DESCRIPTIONS[sku % DESCRIPTIONS.length]);
            add(STATUSES[amends ? random.nextInt(STATUSES.length) : 0]).addLong(time);
            sink.row(at, table, amends ? Operation.UPDATE : Operation.INSERT, row.buffer(), 0, row.length());
        }
        sink.commit(at, new Position(at), time, () -> new SourceCursor("benchmark", new Position(at), 0, ""));
    }

    private RowWriter add(byte[] text) {
        return row.addBytes(text, 0, text.length);
    }

    @Override
    public void resume(Optional<SourceCursor> published) {}

    @Override
    public boolean stillLeads() {
        return true;
    }

    @Override
    public void published(SourceCursor cursor) {}

    @Override
    public void pendingRows(long rows, Position through) {}

    private static Column column(int id, Kind kind) {
        return new Column(id, "c" + id, ColumnType.of(kind), true);
    }

    private static byte[][] texts(String pattern, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> pattern.formatted(i).getBytes(UTF_8))
                .toArray(byte[][]::new);
    }
}
