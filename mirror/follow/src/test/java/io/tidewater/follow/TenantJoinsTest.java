package io.tidewater.follow;

import static io.tidewater.follow.OrderBook.COLUMNS;
import static io.tidewater.follow.OrderBook.FIRST_ORDERS;
import static io.tidewater.follow.OrderBook.ID;
import static io.tidewater.follow.OrderBook.INVOICES;
import static io.tidewater.follow.OrderBook.LARGE;
import static io.tidewater.follow.OrderBook.LINES;
import static io.tidewater.follow.OrderBook.LINES_EACH;
import static io.tidewater.follow.OrderBook.ORDERS;
import static io.tidewater.follow.OrderBook.OWNER;
import static io.tidewater.follow.OrderBook.TENANTS;
import static io.tidewater.follow.OrderBook.TIME;
import static io.tidewater.follow.OrderBook.caches;
import static io.tidewater.follow.OrderBook.lines;
import static io.tidewater.follow.OrderBook.rowsOf;
import static io.tidewater.follow.OrderBook.scans;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.tidewater.base.Position;
import io.tidewater.follow.OrderBook.Row;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.LongVector;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tenants' orders, invoices and lines, on nodes with any room. */
@Slow
class TenantJoinsTest {
    private static final long AMPLE = 1 << 28;
    private static final long SMALL = 7;
    /** Too little room for the large tenant's pages. */
    private static final long TINY = 100_000;

    private final OrderBook book = new OrderBook();

    @TempDir
    Path directory;

    /** A few orders change all the time, so that they leave a tenant and return, and lines change while they are away. */
    @Test
    void nodesWithAnyRoomAgreeWithTheModelWhileOrdersMoveBetweenTenants() throws IOException {
        var random = new Random(Long.getLong("firstSeed", 1));
        List<MirrorFollower> nodes = new ArrayList<>(List.of(
                book.node(AMPLE, AMPLE, null), book.node(700_000, AMPLE, directory), book.node(TINY / 10, TINY, null)));
        Set<String> ways = new TreeSet<>();
        book.keepStrays();
        for (int round = 1; round <= Integer.getInteger("rounds", 18); round++) {
            change(random, round <= 9);
            nodes.forEach(MirrorFollower::step);
            if (round % 4 == 0) {
                book.apply();
                for (int table = ORDERS + random.nextInt(2); table <= LINES; table++) {
                    book.written.cover(table, book.index(table).definition());
                }
            }
            if (round % 7 == 0) {
                MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
                nodes.set(0, book.node(AMPLE, AMPLE, null));
            }
            book.environment.sleep(Duration.ofSeconds(9));
            for (MirrorFollower node : nodes) {
                node.step();
                for (int i = 0; i < 4; i++) {
                    ways.addAll(check(node, random));
                }
            }
        }
        assertThat(ways)
                .contains("parents with the tail", "lines with the tail", "siblings with the tail", "lines alone");
    }

    @Test
    void tenantsThatOutgrowMemoryFollowWritesWithoutAskingTheStoreAgain() {
        book.keepStrays();
        MirrorFollower node = book.node(1_650_000, AMPLE, directory);
        for (int visit = 0; visit < 4; visit++) {
            book.written.begin();
            for (long tenant = 0; tenant < TENANTS; tenant++) {
                long id = FIRST_ORDERS + visit * (long) TENANTS + tenant;
                book.put(ORDERS, new Row(id, tenant, id));
                book.put(LINES, new Row(id, id, id));
            }
            book.written.publish(0);
            for (int round = 0; round < 3; round++) {
                book.environment.sleep(Duration.ofSeconds(30));
                node.step();
            }
            book.fetched.clear();
            assertThat(LongStream.range(0, TENANTS)
                            .map(tenant -> linesOf(node, ORDERS, tenant))
                            .sum())
                    .isEqualTo(book.rows(LINES).size());
        }
        assertThat(book.fetched).isEmpty();
    }

    @Test
    void theTailStandsInForFilesThatNoRunCoversYet() {
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        book.written.begin();
        book.put(ORDERS, new Row(FIRST_ORDERS, SMALL, 0));
        book.put(ORDERS, new Row(SMALL, SMALL + 1, 0));
        book.written.publish(0);
        node.step();
        LongFunction<Integer> orders = tenant ->
                Scans.rows(scans(node, rowsOf(ORDERS, tenant, 0)).getFirst()).size();
        assertThat(LongStream.of(SMALL, SMALL + 1).mapToObj(orders)).containsExactly(200, 201);
        book.apply();
        book.environment.sleep(Duration.ofSeconds(2));
        node.step();
        List<TargetFile> uncovered =
                book.index(ORDERS).uncovered(book.written.state().table(ORDERS));
        assertThat(node.latest(Database.LIVE)
                        .orElseThrow()
                        .target(ORDERS)
                        .orElseThrow()
                        .files()
                        .values())
                .containsAll(uncovered);

        uncovered.forEach(file -> book.written.store.delete(file.file().object()));
        caches(node).of(ORDERS).release();

        assertThat(uncovered).hasSize(2);
        assertThat(LongStream.of(SMALL, SMALL + 1).mapToObj(orders)).containsExactly(200, 201);
    }

    @ParameterizedTest(name = "from table {0}")
    @ValueSource(ints = {ORDERS, INVOICES})
    void linksAreSearchedOnlyForAParentThatHasJustComeFromAnotherTenant(int parents) {
        book.keepStrays();
        DataFile links = Iterables.getOnlyElement(
                book.index(LINES).runs().firstEntry().getValue().links());
        Predicate<Extent> ofLinks = range -> range.object().equals(links.object())
                && range.offset() < links.offset() + links.indexOffset()
                && range.offset() + range.length() > links.offset();
        book.written.begin();
        for (int table : List.of(ORDERS, INVOICES)) {
            book.put(table, new Row(SMALL, SMALL, 1));
            book.put(table, new Row(FIRST_ORDERS, SMALL, 0));
        }
        book.written.publish(0);
        book.written.begin();
        book.put(ORDERS, new Row(FIRST_ORDERS, SMALL, 1));
        book.written.publish(0);
        assertThat(linesOf(book.node(AMPLE, TINY / 10, null), parents, SMALL)).isEqualTo(600);
        assertThat(book.fetched).noneMatch(ofLinks);

        book.written.begin();
        book.put(ORDERS, new Row(SMALL + 40, SMALL, 0));
        book.put(INVOICES, new Row(SMALL + 40, SMALL, 0));
        book.written.publish(0);
        assertThat(linesOf(book.node(AMPLE, TINY / 10, null), parents, SMALL)).isEqualTo(600 + LINES_EACH);
        assertThat(book.fetched).anyMatch(ofLinks);
    }

    @Test
    void aRunThatIsLostDuringAScanGivesWayToItsFilesForTheRowsThatHaveNotCome() {
        MirrorFollower node = book.node(TINY, TINY, null);
        Scan.Cursor cursor = scans(node, rowsOf(ORDERS, LARGE, 0), lines(Filter.TRUE))
                .getLast()
                .open()
                .cursor();
        List<Long> ids = new ArrayList<>();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            ids.addAll(Longs.asList(((LongVector) batch.columns().getFirst()).values()));
            book.index(LINES).runs().values().stream()
                    .flatMap(IndexRun::objects)
                    .forEach(book.written.store::delete);
        }

        assertThat(ids.stream().sorted())
                .isEqualTo(book.rows(LINES).stream()
                        .filter(line -> line.owner() % 3 == 0)
                        .map(Row::id)
                        .sorted()
                        .toList());
        assertThat(caches(node).indexDemand().takeDue())
                .anyMatch(request -> request.kind() == IndexRequest.Kind.REPAIR);
    }

    @Test
    void aTableThatIsJoinedToItselfByAValueIsNotIndexedUnderItself() {
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        var sameTime = new ScanRequest(LINES, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(TIME, 1, TIME)));
        for (long tenant = 1; tenant < TENANTS; tenant++) {
            List<Scan> scans = scans(node, rowsOf(ORDERS, tenant, 0), lines(Filter.TRUE), sameTime);
            assertThat(Scans.rows(scans.getLast())).containsAll(Scans.rows(scans.get(1)));
        }
        assertThat(wantedAfterUpkeep(node)).noneMatch(request -> request.columnId() == TIME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatNamesItsTenantsIsIndexedUnderAParentOnlyIfManyDiffer(boolean many) {
        book.written.begin();
        LongStream.range(0, TENANTS)
                .filter(id -> many || id == TENANTS - 1)
                .forEach(id -> book.put(INVOICES, new Row(id, LARGE, id)));
        book.written.publish(0);
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        for (int query = 0; query < 5 * TENANTS; query++) {
            scans(node, rowsOf(ORDERS, query % TENANTS, 0), sibling(INVOICES));
        }
        assertThat(wantedAfterUpkeep(node).stream().anyMatch(request -> request.columnId() == ID))
                .isEqualTo(many);
    }

    @ParameterizedTest
    @ValueSource(longs = {AMPLE, TINY / 10})
    void aTableThatIsJoinedByItsKeyIsReadByItsOwnTenantUntilThatLacksAKey(long cacheBytes) {
        MirrorFollower node = book.node(cacheBytes, cacheBytes, null);
        LongStream.range(0, TENANTS)
                .filter(tenant -> tenant % 3 != 0)
                .forEach(tenant -> scans(node, rowsOf(ORDERS, tenant, 0), rowsOf(INVOICES, tenant, 0)));
        Supplier<Scan> invoices =
                () -> scans(node, rowsOf(ORDERS, LARGE, 0), sibling(INVOICES)).getLast();
        assertThat(invoices.get().counts().index()).get().asString().startsWith("covering index on tenant");
        assertThat(Scans.rows(invoices.get())).hasSize(4000);

        var moved = new Row(3, SMALL, 3);
        book.written.begin();
        book.put(INVOICES, moved);
        book.written.publish(0);
        node.step();

        assertThat(Scans.rows(invoices.get())).contains(moved.values());
    }

    @Test
    void aJoinOnTheTenantOfAnInvoiceThatHasLeftItsOrdersTenantFindsTheOtherTenant() {
        book.written.begin();
        book.put(INVOICES, new Row(SMALL, SMALL + 1, 0));
        book.written.publish(0);
        var billed = new ScanRequest(ORDERS, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(OWNER, 1, OWNER)));

        Scan scan = scans(book.node(AMPLE, AMPLE, null), rowsOf(ORDERS, SMALL, 0), sibling(INVOICES), billed)
                .getLast();

        assertThat(Scans.rows(scan)).hasSize(400);
    }

    @ParameterizedTest(name = "defined: {0}")
    @ValueSource(booleans = {false, true})
    void tenantsScansOfALongHistoryTakeTurnsFromWhenTheirIndexIsAskedFor(boolean defined) {
        TableIndex index = book.index(ORDERS);
        DataFile real = book.written
                .state()
                .table(ORDERS)
                .files()
                .firstEntry()
                .getValue()
                .file();
        var history = new DataFile(
                "history",
                0,
                1 << 30,
                true,
                0,
                0,
                100_000_000,
                0,
                real.keys(),
                COLUMNS.stream()
                        .map(id -> new ColumnStats(id, 0, 0, new Value.OfLong(0), new Value.OfLong(1000)))
                        .toList());
        long longAgo = -TimeUnit.DAYS.toMicros(1);
        var lineage = new Lineage(0, Segment.Kind.INSERTS, new Position(0), new Position(0), longAgo, longAgo);
        book.written.commit(List.of(
                defined
                        ? new Change.IndexRunRemoved(
                                ORDERS, index.id(), index.runs().firstKey())
                        : new Change.IndexDropped(ORDERS, index.id()),
                new Change.FileAdded(
                        ORDERS, new TargetFile(book.written.state().nextFileId(), history, Deletes.NONE, lineage))));
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        LongStream.range(0, 34).forEach(tenant -> scans(node, rowsOf(ORDERS, tenant, 0)));
        node.step();
        book.environment.sleep(Duration.ofSeconds(10));
        long start = book.environment.nanoTime();

        for (long tenant = TENANTS; tenant < TENANTS + 3; tenant++) {
            assertThat(scans(node, rowsOf(ORDERS, tenant, 0))).allMatch(Scan::awaitsIndex);
        }

        assertThat(Duration.ofNanos(book.environment.nanoTime() - start)).hasSeconds(16);
    }

    @Test
    void aTruncatedChildsNewRowsAreFoundBeforeAndAfterApply() {
        book.written.begin();
        book.truncate(LINES);
        book.put(LINES, new Row(0, 3, 0));
        book.written.publish(0);
        book.apply();
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        assertThat(Scans.rows(scans(node, rowsOf(ORDERS, LARGE, 0), lines(Filter.TRUE))
                        .getLast()))
                .hasSize(1);

        for (long tenant : List.of(1L, 2L, 4L, 5L)) {
            var line = new Row(tenant, tenant, 0);
            book.written.begin();
            book.put(LINES, line);
            book.written.publish(0);
            node.step();
            book.apply();
            for (int round = 0; round < 3 * (tenant % 2); round++) {
                book.environment.sleep(Duration.ofSeconds(30));
                node.step();
            }
            assertThat(Scans.rows(scans(node, rowsOf(ORDERS, tenant, 0), lines(Filter.TRUE))
                            .getLast()))
                    .containsExactly(line.values());
        }
    }

    @Test
    void theTailGoesOnThroughChangesToColumns() {
        MirrorFollower node = book.node(AMPLE, AMPLE, null);
        scans(node, rowsOf(ORDERS, SMALL, 0));
        List<Column> columns = book.written.state().table(ORDERS).schema().columns();
        Column renamed = new Column(TIME, "booked_at", columns.getLast().type(), false);
        Column added = new Column(4, "note", ColumnType.of(ColumnType.Kind.TEXT), true);

        int version = 1;
        for (List<Column> last :
                List.of(List.of(columns.getLast(), added), List.of(renamed, added), List.of(renamed))) {
            book.written.define(new TableSchema(
                    ORDERS,
                    ++version,
                    "public",
                    "t1",
                    Stream.concat(columns.subList(0, 2).stream(), last.stream()).toList(),
                    List.of(ID)));
            book.put(ORDERS, new Row(FIRST_ORDERS + version, SMALL, 0));
            book.written.publish(0);
            book.environment.sleep(Duration.ofSeconds(6));
            node.step();
            Scan scan = scans(node, rowsOf(ORDERS, SMALL, 0)).getFirst();
            assertThat(Scans.rows(scan)).hasSize(199 + version);
            assertThat(scan.counts().index()).get().asString().endsWith("with the tail");
        }
    }

    /** @param alike whether an order and its invoice change together */
    private void change(Random random, boolean alike) {
        book.written.begin();
        for (int i = 0; i < 60; i++) {
            int table = random.nextInt(ORDERS, LINES + 1);
            long order = random.nextBoolean() ? 997L * random.nextInt(14) : random.nextInt(FIRST_ORDERS + 500);
            long id = table == LINES ? Words.mix(LINES_EACH * order + random.nextInt(LINES_EACH + 2)) : order;
            var row = new Row(id, table == LINES ? order : tenant(random), random.nextInt(FIRST_ORDERS + 500));
            boolean deletes = random.nextInt(5) == 0;
            for (int changed :
                    table != LINES && (alike || random.nextInt(40) > 0) ? List.of(ORDERS, INVOICES) : List.of(table)) {
                if (deletes) {
                    book.delete(changed, id);
                } else {
                    book.put(changed, row);
                }
            }
        }
        book.written.publish(0);
    }

    private List<IndexRequest> wantedAfterUpkeep(MirrorFollower node) {
        caches(node)
                .searchedColumns()
                .noteDemand(
                        (MirrorSnapshot) node.latest(Database.LIVE).orElseThrow(),
                        caches(node).indexDemand());
        return caches(node).indexDemand().takeDue().stream()
                .filter(request -> request.kind() == IndexRequest.Kind.WANT)
                .toList();
    }

    private static int linesOf(MirrorFollower node, int parents, long tenant) {
        return Scans.rows(scans(node, rowsOf(parents, tenant, 0), lines(Filter.TRUE))
                        .getLast())
                .size();
    }

    private static ScanRequest sibling(int table) {
        return new ScanRequest(table, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(ID, 0, ID)));
    }

    private static long tenant(Random random) {
        return random.nextBoolean() ? LARGE : 1 + random.nextInt(2);
    }

    /** Returns how its scans were read. */
    private List<String> check(MirrorFollower node, Random random) {
        int table = random.nextInt(3) == 0 ? INVOICES : ORDERS;
        long tenant = tenant(random);
        long since = random.nextBoolean() ? 0 : random.nextInt(FIRST_ORDERS);
        long linesSince = random.nextBoolean() ? 0 : random.nextInt(FIRST_ORDERS);
        TopN topN = random.nextInt(3) == 0
                ? new TopN(random.nextBoolean() ? TIME : ID, random.nextBoolean(), true, 1 + random.nextInt(400))
                : null;
        List<Row> passing = book.rows(table).stream()
                .filter(row -> row.owner() == tenant && row.time() >= since)
                .toList();
        List<Row> parents = topN == null
                ? passing
                : passing.stream()
                        .sorted(Comparator.comparingLong(
                                row -> (topN.descending() ? -1 : 1) * (topN.columnId() == ID ? row.id() : row.time())))
                        .limit(topN.limit())
                        .toList();
        var first = new ScanRequest(
                table, false, COLUMNS, rowsOf(table, tenant, since).filter(), topN, List.of());
        if (random.nextInt(4) == 0) {
            return List.of("parents " + check(scans(node, first).getFirst(), parents, passing));
        }
        if (random.nextInt(3) == 0) {
            int other = ORDERS + INVOICES - table;
            Set<Long> ids = parents.stream().map(Row::id).collect(Collectors.toSet());
            List<Row> all = List.copyOf(book.rows(other));
            return List.of("siblings "
                    + check(
                            scans(node, first, sibling(other)).getLast(),
                            all.stream().filter(row -> ids.contains(row.id())).toList(),
                            all));
        }
        List<Scan> scans = scans(
                node,
                first,
                lines(linesSince == 0 ? Filter.TRUE : Filter.above(TIME, new Value.OfLong(linesSince), true)));
        Set<Long> orders = parents.stream().map(Row::id).collect(Collectors.toSet());
        List<Row> lines = book.rows(LINES).stream()
                .filter(line -> line.time() >= linesSince)
                .toList();
        return List.of(
                "parents " + check(scans.getFirst(), parents, passing),
                "lines "
                        + check(
                                scans.getLast(),
                                lines.stream()
                                        .filter(line -> orders.contains(line.owner()))
                                        .toList(),
                                lines));
    }

    private static String check(Scan scan, List<Row> required, List<Row> allowed) {
        List<Row> rows = Scans.rows(scan).stream()
                .map(values -> values.stream().mapToLong(ValueOrder::number).toArray())
                .map(row -> new Row(row[0], row[1], row[2]))
                .toList();
        Set<Row> distinct = new HashSet<>(rows);
        assertThat(distinct.size()).as("distinct rows").isEqualTo(rows.size());
        assertThat(Sets.difference(new HashSet<>(required), distinct))
                .as("missing")
                .isEmpty();
        assertThat(Sets.difference(distinct, new HashSet<>(allowed)))
                .as("wrong")
                .isEmpty();
        return scan.counts()
                .index()
                .map(index -> index.endsWith("with the tail") ? "with the tail" : "alone")
                .orElse("scanned");
    }
}
