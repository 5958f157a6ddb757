package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.tidewater.apply.ApplyNode;
import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.S3Delays;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Indexes a table like Kestrel's shipments on a real apply node, over a store in memory with S3's delays, and times
 * lookups as the runs merge. The argument is the number of files, of 2.5M rows each.
 */
final class IndexBenchmark {
    private static final Environment REAL = Environment.SYSTEM;
    private static final int FILE_ROWS = 2_500_000;
    private static final int CUSTOMERS = 100_000;
    private static final int LOOKUPS = 200;
    private static final List<Column> COLUMNS = List.of(
            column(1, "shipment_id", Kind.BIGINT),
            column(2, "customer_id", Kind.INTEGER),
            column(3, "tracking_code", Kind.TEXT),
            column(4, "weight", Kind.INTEGER),
            column(5, "booked_at", Kind.TIMESTAMPTZ),
            column(6, "updated_at", Kind.TIMESTAMPTZ));

    private IndexBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int files = Integer.parseInt(arguments[0]);
        WrittenMirror mirror = new WrittenMirror(REAL);
        mirror.define(new TableSchema(1, 1, "public", "shipments", COLUMNS, List.of(1)));
        mirror.publish(0);
        mirror.compact();
        mirror.apply();
        mirror.commit(IntStream.range(0, files)
                .parallel()
                .<Change>mapToObj(file -> new Change.FileAdded(1, write(mirror, file)))
                .toList());
        System.out.printf(
                "%,d rows in %,d MB%n",
                mirror.state().table(1).liveRows(),
                mirror.state().table(1).files().values().stream()
                                .mapToLong(file -> file.file().length())
                                .sum()
                        >> 20);
        bloomFilters(files);

        FaultyStore slow = new FaultyStore(mirror.store);
        slow.follow(new S3Delays());
        Duration brief = Duration.ofSeconds(20);
        var options =
                new ApplyOptions("test", mirror.id, Duration.ofSeconds(10), brief, brief, Limits.forHeap(8L << 30, 8));
        try (var _ = ApplyNode.start(REAL, slow, options, new Metrics(REAL));
                var node = new MirrorFollower(REAL, slow, mirror.id, FollowerOptions.inMemory(1 << 30, brief))
                        .startThreads()) {
            long start = REAL.nanoTime();
            IndexRequests.send(REAL, slow, IndexRequest.create(1, 3, List.of(2, 5, 6)));
            IndexRequests.send(REAL, slow, IndexRequest.create(1, 2, List.of(4, 5)));
            Random random = new Random(1);
            for (int calm = 0, lastRuns = 0; calm < 12; ) {
                REAL.sleep(Duration.ofSeconds(5));
                TableState table =
                        node.latest(Database.APPLIED).orElseThrow().target(1).orElseThrow();
                System.out.printf("%3d s:", (REAL.nanoTime() - start) / 1_000_000_000);
                table.indexes()
                        .values()
                        .forEach(index -> System.out.printf(
                                "  %,d rows in %d runs of %,d MB",
                                index.liveRows(table), index.runs().size(), index.bytes() >> 20));
                System.out.println();
                int runs = table.indexes().values().stream()
                        .mapToInt(index -> index.runs().size())
                        .sum();
                boolean whole = table.indexes().size() == 2
                        && table.indexes().values().stream()
                                .allMatch(index -> index.uncovered(table).isEmpty());
                calm = whole && runs == lastRuns ? calm + 1 : 0;
                if (whole && runs != lastRuns) {
                    time(
                            "tracking code",
                            node,
                            _ -> ScanRequest.of(
                                    1,
                                    List.of(1, 2, 5, 6),
                                    Filter.equal(
                                            3, new Value.OfBytes(code(random.nextLong((long) files * FILE_ROWS))))));
                    time(
                            "customer",
                            node,
                            _ -> ScanRequest.of(
                                    1,
                                    List.of(4, 5),
                                    Filter.equal(2, new Value.OfLong(1 + random.nextInt(CUSTOMERS)))));
                }
                lastRuns = runs;
            }
        }
    }

    private static void time(String name, MirrorFollower node, IntFunction<ScanRequest> requests) {
        NodeTotals before = NodeTotals.of(node);
        long[] millis = REAL
                .inParallel(IntStream.range(0, LOOKUPS).boxed().toList(), lookup -> {
                    REAL.sleep(Duration.ofMillis(50L * lookup));
                    Snapshot snapshot = node.latest(Database.APPLIED).orElseThrow();
                    long start = REAL.nanoTime();
                    Scans.rows(snapshot, requests.apply(lookup));
                    return (REAL.nanoTime() - start) / 1_000_000;
                })
                .stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        NodeTotals after = NodeTotals.of(node);
        System.out.printf(
                "  by %s: p50 %d, p99 %d, max %d ms; %.1f requests and %.0f KB each%n",
                name,
                millis[LOOKUPS / 2],
                millis[LOOKUPS * 99 / 100 - 1],
                millis[LOOKUPS - 1],
                (after.requests - before.requests) / LOOKUPS,
                (after.bytes - before.bytes) / LOOKUPS / 1024);
    }

    private record NodeTotals(double requests, double bytes) {
        static NodeTotals of(MirrorFollower node) {
            return new NodeTotals(
                    Measured.gauge(node::register, "fetches_total").orElseThrow(),
                    (double) node.caches().orElseThrow().storage().bytesFetched());
        }
    }

    /** The rival: what filters would weigh that send one lookup in ten to a wrong file, and how many files hold a customer. */
    private static void bloomFilters(int files) throws IOException {
        for (int among : new int[] {320, 5000}) {
            BloomFilter<byte[]> filter = BloomFilter.create(Funnels.byteArrayFunnel(), FILE_ROWS, 0.1 / among);
            ByteArrayOutputStream stored = new ByteArrayOutputStream();
            filter.writeTo(stored);
            System.out.printf(
                    "Bloom filters of tracking codes for %,d files: %,d MB%n",
                    among, ((long) among * stored.size()) >> 20);
        }
        double share = IntStream.range(0, files)
                .parallel()
                .mapToDouble(file -> IntStream.range(0, FILE_ROWS)
                                .map(row -> customer((long) file * FILE_ROWS + row))
                                .distinct()
                                .count()
                        / (double) CUSTOMERS)
                .average()
                .orElseThrow();
        System.out.printf("A customer is in %.0f%% of the files%n", 100 * share);
    }

    private static TargetFile write(WrittenMirror mirror, int file) {
        ParquetWriter writer = new ParquetWriter(COLUMNS, List.of(1));
        for (long id = (long) file * FILE_ROWS; id < (file + 1L) * FILE_ROWS; id++) {
            byte[] code = code(id);
            writer.add(0, id);
            writer.add(1, customer(id));
            writer.add(2, code, 0, code.length);
            writer.add(3, Words.mix(id + 1) & 0xFFFF);
            writer.add(4, id * 3000);
            writer.add(5, id * 3000 + (id % 3 == 0 ? Words.mix(id + 2) >>> 36 : 0));
            writer.endRow();
        }
        EncodedFile encoded = writer.finishByColumn();
        DataFile stored = encoded.storedAs("files/shipments-" + file);
        mirror.store.create(stored.object(), encoded.bytes());
        Mask deleted =
                Mask.of(new Random(file).ints(FILE_ROWS / 50, 0, FILE_ROWS).toArray());
        byte[] vector = Deletes.Stored.encode(deleted);
        Extent place = new Extent("files/deletes-" + file, 0, vector.length);
        mirror.store.create(place.object(), vector);
        var position = mirror.state().applied().position();
        return new TargetFile(
                file + 1L,
                stored,
                new Deletes(Optional.of(new Deletes.Stored(place, deleted.count())), Mask.NONE),
                new Lineage(file + 1L, Segment.Kind.INSERTS, position, position, 0, 0));
    }

    /** About Zipf 1.1. */
    private static int customer(long id) {
        double uniform = (Words.mix(~id) >>> 11) / (double) (1L << 53);
        return (int) Math.pow(1 - uniform * (1 - Math.pow(CUSTOMERS + 1, -0.1)), -10);
    }

    private static byte[] code(long id) {
        return ("KF" + HexFormat.of().withUpperCase().toHexDigits(Words.mix(id)).substring(4)).getBytes(UTF_8);
    }

    private static Column column(int id, String name, Kind kind) {
        return new Column(id, name, ColumnType.of(kind), false);
    }
}
