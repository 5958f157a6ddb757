package io.tidewater.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.FaultyStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Many clients, slow clients and large files leave the node its memory, and others their turn. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrowdsTest {
    private static final Duration NEVER = Duration.ofDays(1);
    private static final Duration SOON = Duration.ofSeconds(1);
    private static final int CROWD = 40;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false),
            new Column(2, "image", ColumnType.of(ColumnType.Kind.BYTEA), true));
    private static final TableSchema TABLE = new TableSchema(1, 1, "public", "t", COLUMNS, List.of(1));
    private static final EncodedFile LARGE = noise(9000);

    @TempDir
    Path folder;

    @Test
    void connectionsKeepNoLargeBuffersAfterADownload() throws Exception {
        try (TestCatalog catalog = serving(Visits.Patience.DEFAULT, 1 << 30)) {
            TestCatalog.Loaded table = catalog.load("t");
            long before = usedHeap();
            for (int i = 0; i < CROWD; i++) {
                catalog.beginDownload(table).getInputStream().skipNBytes(LARGE.bytes().length);
            }
            assertThat(usedHeap() - before).isLessThan(100 << 20);
        }
    }

    @Test
    void silentStrangersAndUnreadDownloadsHoldUpNobody() throws Exception {
        try (TestCatalog catalog = serving(new Visits.Patience(NEVER, NEVER, NEVER, 1000), 128 << 20)) {
            TestCatalog.Loaded table = catalog.load("t");
            for (int i = 0; i < CROWD; i++) {
                catalog.send("GET /v1/con");
                catalog.send("POST /v1/sign HTTP/1.1\r\nContent-Length: 9\r\n\r\n{");
                assertThat(catalog.beginDownload(table).getInputStream().read()).isEqualTo('H');
            }
            assertThat(catalog.download(catalog.load("t")).body()).isEqualTo(LARGE.bytes());
        }
    }

    @Test
    void anUnreadDownloadLosesItsMemoryToOneThatWaits() throws Exception {
        try (TestCatalog catalog = serving(new Visits.Patience(NEVER, NEVER, SOON, 1000), 1 << 20)) {
            TestCatalog.Loaded table = catalog.load("t");
            assertThat(catalog.beginDownload(table).getInputStream().read()).isEqualTo('H');
            assertThat(catalog.download(table).body()).isEqualTo(LARGE.bytes());
        }
    }

    @Test
    void halfARequestIsHungUpOn() throws Exception {
        try (TestCatalog catalog = serving(new Visits.Patience(SOON, NEVER, NEVER, 1000), 1 << 20)) {
            assertThat(catalog.send("GET /v1/con").getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void rewritesKeepToTheirShareOfTheHeap() throws Exception {
        var added = new Column(
                3,
                "ratio",
                ColumnType.of(ColumnType.Kind.DOUBLE),
                true,
                Optional.of(new Value.OfLong(Double.doubleToLongBits(Double.NaN))));
        var table =
                new TableSchema(1, 2, "public", "t", List.of(COLUMNS.getFirst(), COLUMNS.getLast(), added), List.of(1));
        var visits = new Visits(Visits.Patience.DEFAULT, new Allowance(1, _ -> {}));
        try (var catalog =
                new TestCatalog(folder, Environment.SYSTEM, visits, table, Collections.nCopies(8, noise(1000)))) {
            var atOnce = new AtomicInteger();
            var most = new AtomicInteger();
            var all = new CompletableFuture<String>();
            catalog.store.follow((_, _) -> {
                if (most.accumulateAndGet(atOnce.incrementAndGet(), Math::max) == 8) {
                    all.complete("");
                }
                Environment.SYSTEM.await(all, Duration.ofMillis(200));
                atOnce.decrementAndGet();
                return FaultyStore.Fault.NONE;
            });

            assertThat(derive(catalog, 80 << 20).files().values())
                    .filteredOn(Content.Rewritten.class::isInstance)
                    .hasSize(8);
            assertThat(most.get()).isLessThanOrEqualTo(2);
            assertThatThrownBy(() -> derive(catalog, 8 << 20))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining("query.heap");
        }
    }

    @Test
    void aRewriteBorrowsAllThatItNeedsFirstAndReturnsItThoughItFails() {
        var lent = new AtomicLong();
        long length = LARGE.bytes().length;
        var rewrites = new Rewrites(24 * length, lent::addAndGet);

        assertThatThrownBy(() -> rewrites.run(LARGE.storedAs("file"), COLUMNS, () -> {
                    assertThat(lent.get()).isGreaterThan(4 * length);
                    throw new IllegalStateException("the store is away");
                }))
                .hasMessage("the store is away");

        assertThat(lent).hasValue(0);
    }

    @Test
    void aRewriteBorrowsForTheColumnsThatItsFileLacks() {
        var lent = new AtomicLong();
        List<Column> added = IntStream.range(3, 1003)
                .mapToObj(id -> new Column(id, "c" + id, ColumnType.of(ColumnType.Kind.BIGINT), true))
                .toList();

        new Rewrites(1 << 30, lent::addAndGet).run(LARGE.storedAs("file"), added, () -> {
            assertThat(lent.get()).isGreaterThan(4L * LARGE.bytes().length + 2L * Long.BYTES * 1000 * 9000);
            return LARGE;
        });
    }

    private static IcebergTable derive(TestCatalog catalog, long heapBytes) throws IOException {
        var rewrites = new Rewrites(heapBytes, _ -> {});
        return new TableDerivation(
                        Environment.SYSTEM,
                        catalog.store,
                        rewrites,
                        new ColumnConversions(Environment.SYSTEM, catalog.store, rewrites, LikeTypes.EXACT),
                        catalog.state(),
                        new Relation(1, false),
                        false)
                .derive(new UUID(1, 1), "s3://bucket/t");
    }

    private TestCatalog serving(Visits.Patience patience, long downloadBytes) throws IOException {
        return new TestCatalog(
                folder,
                Environment.SYSTEM,
                new Visits(patience, new Allowance(downloadBytes, _ -> {})),
                TABLE,
                List.of(LARGE));
    }

    private static long usedHeap() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }

    private static EncodedFile noise(int kilobytes) {
        var writer = new ParquetWriter(COLUMNS, List.of(1));
        var random = new Random(1);
        byte[] image = new byte[1 << 10];
        for (int row = 0; row < kilobytes; row++) {
            random.nextBytes(image);
            writer.add(0, row);
            writer.add(1, image, 0, image.length);
            writer.endRow();
        }
        return writer.finish();
    }
}
