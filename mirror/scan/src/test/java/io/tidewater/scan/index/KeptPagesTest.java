package io.tidewater.scan.index;

import static io.tidewater.scan.index.TenantRuns.COLUMNS;
import static io.tidewater.scan.index.TenantRuns.INDEX;
import static io.tidewater.scan.index.TenantRuns.LAST_TIME;
import static io.tidewater.scan.index.TenantRuns.STATUS;
import static io.tidewater.scan.index.TenantRuns.TABLE;
import static io.tidewater.scan.index.TenantRuns.TENANTS;
import static io.tidewater.scan.index.TenantRuns.TIME;
import static io.tidewater.scan.index.TenantRuns.label;
import static io.tidewater.scan.index.TenantRuns.tablesWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.scan.cache.Cargo;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.TenantRuns.Row;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which pages a node keeps, and that a tenant reads right whatever it keeps. */
class KeptPagesTest {
    private static final long AMPLE = 1 << 30;
    private static final Duration LONG = Duration.ofMinutes(1);

    private final SeededEnvironment clock = new SeededEnvironment(1);
    private TenantRuns written = new TenantRuns(1);
    private List<IndexRun> runs = List.of(written.write(40_000), written.write(3000), written.write(100));

    @TempDir
    Path folder;

    private Storage storage;
    private RunPages pages;

    @Test
    void aNodeWithRoomAsksTheStoreNothingForAnyTenant() {
        start(AMPLE);
        keep(BucketRanks.ALL);
        assertThat(requestsFor(tenants())).isZero();
        assertThat(pages.keeper().lackingBytes(BucketRanks.ALL)).hasValue(0);
        assertThat(pages.keeper().lackingBytes(BucketRanks.NONE)).isEmpty();
    }

    @Test
    void aMissCostsOneRequestForEachRunAndNoneTheSecondTime() {
        start(AMPLE);
        var _ = requestsFor(List.of(1));
        for (int tenant : List.of(7, 300)) {
            var _ = pagesOf(tenant);
            assertThat(requestsFor(List.of(tenant))).isLessThanOrEqualTo(runs.size());
            assertThat(requestsFor(List.of(tenant))).isZero();
        }
    }

    @Test
    void withRoomForHalfItKeepsTheSmallestTenants() {
        long all = runs.stream().mapToLong(IndexRun::bytes).sum();
        start(all / 2 / 3 * 4);
        keep(BucketRanks.ALL);
        List<Integer> missing =
                tenants().stream().filter(tenant -> !isKept(tenant)).toList();
        assertThat(missing).isEqualTo(tenants().subList(0, missing.size())).hasSizeBetween(5, 25);
        assertThat(pages.keeper().keptBytes()).isBetween(all * 45 / 100, all / 2);
        assertThat(storage.disk().roomBytes())
                .isEqualTo(storage.disk().capacityBytes() - pages.keeper().keptBytes());
    }

    @Test
    void aColumnThatNoQueryReadsGivesItsRoomToLargerTenantsAlsoAfterARestart() {
        runs = List.of(written.write(400_000));
        List<Column> read = List.of(Labels.LABEL, STATUS, TIME);
        long room = runs.getFirst().bytes() * 9 / 10;
        start(room);
        keep(BucketRanks.ALL);
        assertThat(pagesOf(1).lackingBytes(read)).isPositive();

        learn(read, 0);

        assertThat(pagesOf(1).lackingBytes(read)).isZero();
        assertThat(pagesOf(1).lackingBytes(COLUMNS)).isPositive();
        start(room);
        keep(BucketRanks.ALL);
        assertThat(storage.bytesFetched(Cargo.KEPT_PAGES)).isZero();
        assertThat(pagesOf(1).lackingBytes(read)).isZero();
        assertThat(requestsFor(tenants().subList(0, 20))).isPositive();
    }

    @Test
    void theLargestTenantsKeepTheirRecentPagesIfQueriesSeldomGoFurtherBack() {
        runs = List.of(written.write(400_000));
        start(runs.getFirst().bytes());
        keep(BucketRanks.ALL);
        int recent = LAST_TIME / 100 * 77;
        assertThat(pagesOf(1, recent).lackingBytes(COLUMNS)).isPositive();

        learn(COLUMNS, recent);

        assertThat(pagesOf(1, recent).lackingBytes(COLUMNS)).isZero();
        assertThat(pagesOf(1).lackingBytes(COLUMNS)).isPositive();
        assertThat(tenants().subList(10, TENANTS)).allMatch(this::isKept);
    }

    @Test
    void aListThatEndsAmongKeptPagesFetchesNoneOfTheOthers() {
        runs = List.of(written.write(1_000_000));
        start(runs.getFirst().bytes());
        learn(COLUMNS, LAST_TIME / 5 * 4);
        PageList oldestFirst = pagesOf(1);
        var newestFirst = new PageList();
        for (int i = oldestFirst.size() - 1; i >= 0; i--) {
            newestFirst.add(oldestFirst, i);
        }
        long before = storage.fetches();
        var reader = new PageReader();
        pages.fetch(newestFirst, COLUMNS).open(0, reader);
        assertThat(reader.read(COLUMNS).size()).isPositive();
        assertThat(newestFirst.lackingBytes(COLUMNS)).isGreaterThan(4 << 20);
        assertThat(storage.fetches()).isEqualTo(before);
    }

    @Test
    void whereRoomIsShortSecondCopiesTakeASixteenthAndAsMuchAgainOnceAnOwnerGoes() {
        runs = List.of(written.write(100_000));
        long room = runs.getFirst().bytes() / 4;
        start(room / 3 * 4);
        var ranks = new BucketRanks(bucket -> bucket % 2);
        keep(ranks);
        List<Integer> kept = tenants().stream().filter(this::isKept).toList();
        assertThat(keptBytesOf(bucket -> bucket % 2 == 1)).isBetween(room / 18, room / 16);
        assertThat(isKept(tenants().reversed().stream()
                        .filter(tenant -> Labels.bucket(label(tenant)) % 2 == 1)
                        .findFirst()
                        .orElseThrow()))
                .isTrue();

        clock.sleep(LONG);
        keep(ranks.standingIn(new BucketRanks(bucket -> bucket % 4 == 1 ? 0 : 1)));

        assertThat(kept).allMatch(this::isKept);
        assertThat(keptBytesOf(bucket -> bucket % 4 == 1)).isBetween(room / 18, room / 16);
    }

    @Test
    void itKeepsItsOwnBucketsAndThoseThatItComesSecondForAndNoOthers() {
        start(AMPLE);
        keep(new BucketRanks(bucket -> bucket % 8));
        for (int tenant : tenants().subList(0, 150)) {
            var found = new PageList();
            pages.find(TABLE, runs.subList(0, 1), label(tenant), found);
            assertThat(found.isLocal(0)).isEqualTo(Labels.bucket(label(tenant)) % 8 < 2);
        }
    }

    @Test
    void theHolesInItsFilesDoNotCountAsRoomAtTheNextStart() throws IOException {
        runs = List.of(written.write(200_000));
        start(AMPLE);
        keep(new BucketRanks(bucket -> bucket % 16));
        long kept = pages.keeper().keptBytes();
        assertThat(files().stream().mapToLong(file -> file.toFile().length()).sum())
                .isGreaterThan(2 * kept);
        assertThat(files().stream().mapToLong(PageFolder::bytesTakenBy).sum()).isBetween(kept * 9 / 10, kept);
    }

    @Test
    void theBucketsOfALostNodeTakeTheRoomOfTheLargestTenants() throws IOException {
        long all = runs.stream().mapToLong(IndexRun::bytes).sum();
        start(all * 2 / 3);
        keep(new BucketRanks(bucket -> 2 * (bucket % 2)));
        clock.sleep(LONG);
        keep(BucketRanks.ALL);
        assertThat(requestsFor(tenants().subList(30, TENANTS))).isZero();
        assertThat(pages.keeper().keptBytes()).isLessThan(storage.disk().capacityBytes() / 8 * 7);
        keep(BucketRanks.NONE);
        assertThat(pages.keeper().keptBytes()).isZero();
        assertThat(files()).isEmpty();
    }

    @Test
    void aNewRunIsFetchedBeforeItsVersionAndTheRunsThatItReplacesGoOnceUnread() throws IOException {
        start(AMPLE);
        keep(BucketRanks.ALL);
        List<Path> old = files();
        List<IndexRun> next = List.of(written.write(20_000));
        pages.keeper().prepare(tablesWith(runs), tablesWith(next), Set.of(), LONG);
        pages.sweep(tablesWith(next));
        assertThat(requestsFor(tenants())).isZero();
        pages.sweep(tablesWith(next));
        assertThat(files()).containsAll(old);
        runs = next;
        assertThat(requestsFor(tenants())).isZero();
        pages.sweep(tablesWith(next));
        assertThat(files()).isNotEmpty().doesNotContainAnyElementsOf(old);
    }

    @Test
    void aRestartedNodeKeepsItsPagesUnlessOtherBytesHaveTheirNames() {
        runs = runs.subList(0, 1);
        start(AMPLE);
        keep(BucketRanks.ALL);
        long first = storage.bytesFetched();
        start(AMPLE);
        keep(BucketRanks.ALL);
        assertThat(storage.bytesFetched()).isLessThan(first / 10);
        assertThat(requestsFor(tenants())).isZero();

        written = new TenantRuns(2);
        runs = List.of(written.write(40_000));
        start(AMPLE);
        keep(BucketRanks.ALL);
        assertThat(requestsFor(tenants())).isZero();
    }

    @Test
    void aDamagedPageOnDiskCostsOneRequestAndIsKeptAgain() throws IOException {
        start(AMPLE);
        keep(BucketRanks.ALL);
        try (var file = new RandomAccessFile(files().getFirst().toFile(), "rw")) {
            file.seek(1);
            file.writeLong(-1);
        }
        assertThat(requestsFor(tenants())).isEqualTo(1);
        keep(BucketRanks.ALL);
        assertThat(tenants()).allMatch(this::isKept);
    }

    @Test
    void damageInTheStoreNamesItsObject() {
        String object = runs.getLast().parts().getFirst().object();
        written.store.damage(object, 2);
        start(AMPLE);
        keep(BucketRanks.ALL);
        assertThat(IndexDamage.of(catchRuntimeException(() -> requestsFor(tenants()))))
                .hasValue(object);
    }

    @Test
    void aReadThatIsTooLargeForTheCacheLeavesNothingThere() {
        runs = List.of(written.write(600_000));
        start(16 << 20);
        assertThat(pages.fetch(pagesOf(1), COLUMNS).passesCaches()).isTrue();
        assertThat(requestsFor(List.of(1))).isPositive();
        assertThat(storage.disk().usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void tenantsReadRightThroughNewRunsNewBucketsRestartsAndDamage(long seed) throws IOException {
        var random = new Random(seed);
        start(1 << 20);
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(6)) {
                case 0 -> start((1L + random.nextInt(8)) << 19);
                case 1 ->
                    runs = List.of(runs.get(random.nextInt(runs.size())), written.write(random.nextInt(9000) + 1));
                case 2 -> damage(random);
                case 3 -> pages.sweep(tablesWith(runs));
                default -> {
                    int nodes = 1 + random.nextInt(4);
                    int own = random.nextInt(nodes);
                    keep(new BucketRanks(bucket -> (bucket + own) % nodes));
                }
            }
            clock.sleep(Duration.ofSeconds(random.nextInt(20)));
            var _ = requestsFor(
                    random.ints(8, 1, 1 + TENANTS / (1 + step % 20)).boxed().toList());
        }
    }

    private void damage(Random random) throws IOException {
        List<Path> files = files();
        if (files.isEmpty() || random.nextInt(4) == 0) {
            MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            return;
        }
        try (var file =
                new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
            long at = random.nextLong(file.length() + 1);
            if (random.nextBoolean()) {
                file.setLength(at);
            } else {
                byte[] noise = new byte[random.nextInt(200_000)];
                random.nextBytes(noise);
                file.seek(at);
                file.write(noise);
            }
        }
    }

    private void start(long diskBytes) {
        if (pages != null) {
            pages.release();
        }
        storage = new Storage(written.store, clock, 64 << 20, diskBytes, folder);
        pages = new RunPages(storage);
    }

    private void keep(BucketRanks ranks) {
        for (int steps = 0; pages.keeper().step(tablesWith(runs), ranks, Set.of(), LONG); steps++) {
            assertThat(steps).isLessThan(3);
        }
    }

    private List<Path> files() throws IOException {
        Path kept = storage.pageFolder().orElseThrow();
        return Files.exists(kept)
                ? MoreFiles.listFiles(kept).stream()
                        .filter(file -> !file.endsWith(IndexUses.FILE))
                        .sorted()
                        .toList()
                : List.of();
    }

    private static List<Integer> tenants() {
        return IntStream.rangeClosed(1, TENANTS).boxed().toList();
    }

    /** Has middling tenants read these columns from a time on, and then plans again. */
    private void learn(List<Column> columns, int from) {
        keep(BucketRanks.ALL);
        var reader = new PageReader();
        for (int pass = 0; pass < 2000; pass++) {
            PageList found = pagesOf(2 + pass % 3, from);
            PageFetch fetch = pages.fetch(TABLE, INDEX, found, columns, 1);
            IntStream.range(0, found.size()).forEach(i -> fetch.open(i, reader));
        }
        clock.sleep(LONG);
        keep(BucketRanks.ALL);
    }

    private PageList pagesOf(int tenant, int from) {
        PageList all = pagesOf(tenant);
        var recent = new PageList();
        IntStream.range(0, all.size())
                .filter(i -> all.directory(i).integerBounds(TIME.id()).greatest(all.page(i)) >= from)
                .forEach(i -> recent.add(all, i));
        return recent;
    }

    private PageList pagesOf(int tenant) {
        var found = new PageList();
        pages.find(TABLE, runs, label(tenant), found);
        return found;
    }

    private long keptBytesOf(IntPredicate buckets) {
        return tenants().stream()
                .filter(tenant -> buckets.test(Labels.bucket(label(tenant))) && isKept(tenant))
                .map(this::pagesOf)
                .flatMapToInt(found -> IntStream.range(0, found.size())
                        .map(i -> found.directory(i).length(found.page(i))))
                .sum();
    }

    private boolean isKept(int tenant) {
        PageList found = pagesOf(tenant);
        return found.lackingBytes(COLUMNS) == 0;
    }

    /** Checks their rows too. */
    private long requestsFor(List<Integer> tenants) {
        long before = storage.fetches();
        var reader = new PageReader();
        for (int tenant : tenants) {
            PageList found = pagesOf(tenant);
            PageFetch fetch = pages.fetch(found, COLUMNS);
            List<Row> rows = new ArrayList<>();
            for (int i = 0; i < found.size(); i++) {
                fetch.open(i, reader);
                RowBlock block = reader.read(COLUMNS);
                IntStream.range(0, block.size())
                        .mapToObj(row -> new Row(
                                ((LongVector) block.column(0)).get(row),
                                ((LongVector) block.column(1)).get(row),
                                ((BytesVector) block.column(2)).text(row),
                                ((LongVector) block.column(3)).get(row)))
                        .filter(row -> row.label() == label(tenant))
                        .forEach(rows::add);
            }
            assertThat(rows).isEqualTo(written.rowsOf(tenant, runs));
        }
        return storage.fetches() - before;
    }
}
