package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.sun.management.OperatingSystemMXBean;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.codec.Words;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.Measured;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What strays cost the committer, over a store with S3's delays. Each line is the median of five rounds.
 *
 * <ul>
 *   <li>{@code updates MILLIONS}: a round replaces 75,100 of the newest 4.8M parents, and 7,400 anywhere.
 *   <li>{@code deletes BIGINT|UUID SHARED|OWN}: a round deletes 1,250 of 1.2M parents with their 22 lines each. A line's key
 *       starts with its parent's, or is its own.
 * </ul>
 */
final class StraysBenchmark {
    private static final Environment REAL = Environment.SYSTEM;
    private static final Limits LIMITS = Limits.forHeap(16L << 30, 3);
    private static final int PARENTS = 1;
    private static final int LINES = 2;
    private static final int LINES_EACH = 22;
    private static final int FILE_ROWS = 2_500_000;
    private static final int ROUNDS = 5;

    /** Zipf's law over 100,000 tenants, as a table to draw from. */
    private static final int[] TENANTS = IntStream.range(0, 1 << 22)
            .map(at -> (int) Math.pow(1 - (at + 0.5) / (1 << 22) * (1 - Math.pow(100_000, -0.1)), -10))
            .toArray();

    private final Path folder;
    private final DiskStore store;
    private final ObjectStore counted;
    private final LongAdder requests = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final Batches batches;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Kind kind;
    private final TableSchema parents;
    private final TableSchema lines;
    private ApplyWorker worker;

    private StraysBenchmark(Path folder, Kind kind, boolean ownKey) throws IOException {
        this.folder = folder;
        this.kind = kind;
        store = new DiskStore(Files.createDirectory(folder.resolve("store")));
        counted = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("get") && arguments.length == 3) {
                requests.increment();
                bytes.add((Integer) arguments[2]);
            }
            return method.invoke(store, arguments);
        });
        parents = table(PARENTS, List.of(1), kind, Kind.INTEGER);
        lines = table(LINES, ownKey ? List.of(2) : List.of(1, 2), kind, ownKey ? kind : Kind.INTEGER);
        batches = new Batches(store, REAL);
        batches.define(List.of(parents, lines));
        restart(KeyDisk.NONE);
        applyAll();
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createTempDirectory("strays");
        try {
            if (arguments[0].equals("updates")) {
                new StraysBenchmark(folder, Kind.BIGINT, false).updates(Long.parseLong(arguments[1]) * 1_000_000);
            } else {
                new StraysBenchmark(folder, Kind.valueOf(arguments[1]), arguments[2].equals("OWN")).deletes();
            }
        } finally {
            MoreFiles.deleteRecursively(folder);
        }
        System.exit(0);
    }

    private void updates(long rows) {
        List<Change> files = LongStream.range(0, Math.ceilDiv(rows, FILE_ROWS))
                .parallel()
                .<Change>mapToObj(number -> history(number, Math.min(rows, (number + 1) * FILE_ROWS)))
                .toList();
        edit(files);
        Runnable round = () -> {
            long[] ids = LongStream.concat(random.longs(7400, 0, rows), random.longs(75_100, rows - 4_800_000, rows))
                    .toArray();
            batches.publish(List.of(), List.of(changeParents(Operation.UPDATE, ids)));
        };
        for (boolean indexed : List.of(false, true)) {
            if (indexed) {
                defineIndex();
            }
            measure("indexed " + indexed + ", new committer with no disk", round, () -> restart(KeyDisk.NONE));
            restart(KeyDisk.in(folder.resolve("keys"), OptionalLong.of(8L << 30)));
            long cpu = cpuNanos();
            while (worker.stockKeys().isZero()) {
                // More is missing.
            }
            System.out.printf(
                    "Stocked %.0f MB in %.1f s of CPU%n",
                    Measured.gauge(worker::register, "apply_key_disk_bytes").orElseThrow() / 1e6,
                    (cpuNanos() - cpu) / 1e9);
            measure("indexed " + indexed + ", stocked", round, () -> {});
        }
        lookUpPacked(rows);
    }

    /** The contender: every parent's tenant in memory, at 17 bits. */
    private void lookUpPacked(long rows) {
        long[] words = new long[Math.toIntExact(rows * 17 / Long.SIZE + 1)];
        Arrays.setAll(words, Words::mix);
        long[] ids = random.longs(82_500, 0, rows).toArray();
        long sum = 0;
        long start = System.nanoTime();
        for (long id : ids) {
            sum += (words[(int) (id * 17 / Long.SIZE)] >>> (id * 17 % Long.SIZE)) & 0x1FFFF;
        }
        System.out.printf(
                "A packed array of %d MB: %.1f ms for a round's lookups (sum %d)%n",
                8L * words.length / 1_000_000, (System.nanoTime() - start) / 1e6, sum);
    }

    private Change history(long number, long end) {
        long[] ids = LongStream.range(number * FILE_ROWS, end).toArray();
        EncodedFile file = new ParquetWriter(parents.columns(), parents.keyColumnIds())
                .append(parentRows(ids))
                .finishByColumn();
        store.create("history/" + number, file.bytes());
        var lineage = new Lineage(1, Segment.Kind.INSERTS, Position.ZERO, Position.ZERO, 0, 0);
        return new Change.FileAdded(
                PARENTS, new TargetFile(number + 1, file.storedAs("history/" + number), Deletes.NONE, lineage));
    }

    private void deletes() {
        int rows = 1_200_000;
        for (int first = 0; first < rows; first += 100_000) {
            publish(Operation.INSERT, LongStream.range(first, first + 100_000).toArray());
            applyAll();
        }
        var gone = new BitSet();
        Runnable round = () -> publish(
                Operation.DELETE,
                random.ints(0, rows)
                        .filter(id -> !gone.get(id))
                        .peek(gone::set)
                        .limit(1250)
                        .asLongStream()
                        .toArray());
        measure("no index", round, () -> {});
        defineIndex();
        while (!index().uncovered(worker.state().table(LINES)).isEmpty()) {
            List.of(Duty.BUILD_INDEXES, Duty.BUILD_LARGE_INDEXES, Duty.RUN_INDEX_JOBS)
                    .forEach(worker::step);
        }
        measure("indexed, " + index().runs().size() + " runs", round, () -> {});
        checkState(index().runs().values().stream().allMatch(index().strays()::vouchesFor), "A run is not vouched for");
        checkState(index().strays().isEmpty(), "There are strays");
    }

    private TableIndex index() {
        TableState table = worker.state().table(LINES);
        return table.indexes().firstEntry().getValue();
    }

    private void measure(String what, Runnable round, Runnable before) {
        double[][] figures = new double[8][ROUNDS];
        for (int i = -3; i < ROUNDS; i++) {
            before.run();
            round.run();
            compactAll();
            List<Runnable> steps = List.of(() -> worker.step(Duty.APPLY), () -> worker.step(Duty.KEEP_STRAYS));
            for (int step = 0; step < steps.size(); step++) {
                store.slow = true;
                requests.reset();
                bytes.reset();
                long start = System.nanoTime();
                long cpu = cpuNanos();
                steps.get(step).run();
                double[] taken = {
                    (System.nanoTime() - start) / 1e6,
                    (cpuNanos() - cpu) / 1e6,
                    requests.doubleValue(),
                    bytes.doubleValue() / 1e6
                };
                store.slow = false;
                for (int figure = 0; figure < taken.length; figure++) {
                    figures[4 * step + figure][Math.max(0, i)] = taken[figure];
                }
            }
            if (!worker.state().table(LINES).files().isEmpty()
                    && !worker.state().table(LINES).indexes().isEmpty()) {
                // The keeper rests after a search.
                REAL.sleep(Duration.ofMillis(21 * (long) figures[4][Math.max(0, i)]));
            }
        }
        System.out.printf(
                what
                        + ": a round %.0f ms, %.0f ms of CPU, %.0f requests, %.1f MB; the keeper %.0f ms, %.0f ms of CPU, %.0f requests, %.1f MB%n",
                Arrays.stream(figures)
                        .map(all -> Arrays.stream(all).sorted().toArray()[ROUNDS / 2])
                        .toArray());
    }

    private void publish(Operation operation, long[] ids) {
        long[] owners = Arrays.stream(ids)
                .flatMap(id -> LongStream.generate(() -> id).limit(LINES_EACH))
                .toArray();
        long[] numbers = new long[owners.length];
        boolean ownKey = lines.keyColumnIds().size() == 1;
        Arrays.setAll(numbers, at -> (ownKey ? owners[at] * LINES_EACH : 0) + at % LINES_EACH);
        batches.publish(
                List.of(),
                List.of(
                        changeParents(operation, ids),
                        batches.changes(
                                lines,
                                RowBlock.of(keys(owners), ownKey ? keys(numbers) : LongVector.of(numbers)),
                                operations(operation, owners.length))));
    }

    private TableSteps changeParents(Operation operation, long[] ids) {
        return batches.changes(parents, parentRows(ids), operations(operation, ids.length));
    }

    private RowBlock parentRows(long[] ids) {
        long[] tenants = new long[ids.length];
        Arrays.setAll(tenants, at -> TENANTS[(int) Words.mix(ids[at]) & (TENANTS.length - 1)]);
        return RowBlock.of(keys(ids), LongVector.of(tenants));
    }

    private ColumnVector keys(long[] ids) {
        if (kind == Kind.BIGINT) {
            return LongVector.of(ids);
        }
        var uuids = new BytesVector.Builder(ids.length);
        for (long id : ids) {
            uuids.add(ByteBuffer.allocate(16).putLong(Words.mix(id)).putLong(id).array());
        }
        return uuids.build();
    }

    private static int[] operations(Operation operation, int count) {
        return IntStream.generate(operation::ordinal).limit(count).toArray();
    }

    private void defineIndex() {
        List<Ancestor> way = List.of(new Ancestor(PARENTS, 1, 2));
        edit(List.of(new Change.IndexDefined(
                LINES,
                new IndexDefinition(1, 1, way, OptionalInt.of(1), List.of(1, 2), IndexDefinition.Origin.COMMAND, 0))));
    }

    private void edit(List<Change> changes) {
        var reader = new VersionReader(REAL, store, Batches.MIRROR);
        reader.poll();
        Committer.takeOver(new Workbench(REAL, store, LIMITS), "apply", reader)
                .orElseThrow()
                .commit(_ -> changes);
        restart(KeyDisk.NONE);
    }

    private void restart(KeyDisk disk) {
        Duration day = Duration.ofDays(1);
        worker = new ApplyWorker(
                REAL, counted, new ApplyOptions("apply", Batches.MIRROR, Duration.ofMillis(1), day, day, LIMITS), disk);
        worker.step(Duty.LEAD);
    }

    private void compactAll() {
        while (!worker.state().compacted().position().equals(batches.last().through())) {
            worker.step(Duty.COMPACT_CHANGES);
        }
    }

    private void applyAll() {
        compactAll();
        while (!worker.state().pending().isEmpty()) {
            worker.step(Duty.APPLY);
        }
    }

    private static long cpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private static TableSchema table(int id, List<Integer> key, Kind first, Kind second) {
        return new TableSchema(
                id,
                1,
                "public",
                "t" + id,
                List.of(
                        new Column(1, "c1", ColumnType.of(first), false),
                        new Column(2, "c2", ColumnType.of(second), false)),
                key);
    }
}
