package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a tenant's scans cost: which objects they fetch, which rows they meet, and what they keep. */
class TenantCostTest {
    private static final int ORDERS = 1;
    private static final int LINES = 2;
    private static final int MEMBERS = 3;
    private static final int ID = 1;
    /** An order's or a member's tenant, and a line's order. */
    private static final int OWNER = 2;

    private static final int TIME = 3;
    private static final List<Integer> COLUMNS = List.of(ID, OWNER, TIME);
    private static final List<Ancestor> UNDER_ORDERS = List.of(new Ancestor(ORDERS, ID, OWNER));
    private static final int ROWS = 60_000;
    /** It has a third of all orders. Each of the others has 200. */
    private static final long LARGE = 0;

    private static final long SMALL = 7;

    /** So that the node fetches no pages ahead. */
    private static final long NO_ROOM = 1000;

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final Queue<String> fetched = new ConcurrentLinkedQueue<>();
    private volatile Consumer<String> onFetch = _ -> {};

    private final ObjectStore watched = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
        if (method.getName().equals("get") && arguments.length == 3) {
            fetched.add((String) arguments[0]);
            onFetch.accept((String) arguments[0]);
        }
        return method.invoke(written.store, arguments);
    });

    @BeforeEach
    void fill() {
        for (int table = ORDERS; table <= MEMBERS; table++) {
            written.define(new TableSchema(
                    table,
                    1,
                    "public",
                    "t" + table,
                    List.of(
                            new Column(ID, "id", ColumnType.of(ColumnType.Kind.BIGINT), false),
                            new Column(OWNER, "owner", ColumnType.of(ColumnType.Kind.BIGINT), false),
                            new Column(TIME, "time", ColumnType.of(ColumnType.Kind.TIMESTAMPTZ), false)),
                    List.of(ID)));
        }
        written.begin();
        for (long id = 0; id < ROWS; id++) {
            put(ORDERS, "insert", id, id % 3 == 0 ? LARGE : id % 300);
            put(LINES, "insert", id, id);
        }
        put(MEMBERS, "insert", 1, SMALL);
        written.publish(0);
        written.compact();
        written.apply();
    }

    @Test
    void aTenantFollowsWritesAndCompactionWithoutReadingTheTable() {
        MirrorFollower node = indexedNode(environment, 1 << 28);
        assertThat(rows(node, ordersOf(SMALL), lines())).containsExactly(200L, 200L);

        for (long id = ROWS; id < ROWS + 12; id++) {
            written.begin();
            put(LINES, "insert", id, SMALL);
            written.publish(0);
            environment.sleep(Duration.ofSeconds(6));
            node.step();
            written.compact();
            written.apply();
        }
        written.state().tables().values().forEach(written::rewrite);
        for (TableState table : written.state().tables().values()) {
            table.indexes().values().forEach(index -> written.cover(table.id(), index.definition()));
        }
        environment.sleep(Duration.ofSeconds(6));
        node.step();
        fetched.clear();

        assertThat(scans(node, ordersOf(SMALL), lines()))
                .allMatch(scan -> scan.counts().index().orElseThrow().startsWith("covering index on owner"))
                .map(scan -> Scans.rows(scan).size())
                .containsExactly(200, 212);
        assertThat(fetched).allMatch(key -> key.startsWith("index/"));
    }

    @Test
    void queriesShareMasksOnlyAtOnePosition() {
        MirrorFollower node = indexedNode(environment, 1 << 28);
        List<Snapshot> snapshots = new ArrayList<>();
        for (int moved = 0; moved < 6; moved++) {
            snapshots.add(node.latest(Database.LIVE).orElseThrow());
            for (int at = 0; at <= moved; at++) {
                // The first query wants only half of the rows that it masks for the second.
                for (int from : List.of(ROWS / 2, 0)) {
                    Filter window = Filter.above(ID, new Value.OfLong(from), true);
                    assertThat(snapshots
                                    .get(at)
                                    .scan(
                                            List.of(ordersOf(SMALL).narrowed(ScanRequest.Kind.ROWS, window), lines()),
                                            Cancellation.NONE))
                            .map(scan -> Scans.rows(scan).size())
                            .containsOnly(from == 0 ? 200 - at : 100);
                }
            }
            written.begin();
            put(ORDERS, "update", SMALL + 300L * moved, SMALL + 1);
            written.publish(0);
            node.step();
            if (moved % 2 == 1) {
                written.compact();
                written.apply();
                environment.sleep(Duration.ofSeconds(6));
                node.step();
            }
        }
    }

    @Test
    void aPreparedNodesFirstTenantFetchesNothingButPages() {
        written.begin();
        put(ORDERS, "update", SMALL, SMALL + 1);
        put(LINES, "update", SMALL + 300, SMALL + 300);
        written.publish(0);
        written.compact();
        written.apply();
        written.state().tables().values().forEach(written::storeDeletes);
        written.begin();
        put(LINES, "insert", ROWS, SMALL + 600);
        written.publish(0);
        MirrorFollower node = indexedNode(environment, 1 << 28);
        assertThat(caches(node).tails().bytes()).isZero();

        node.prepareForTenants();

        assertThat(node.isPreparedForTenants()).isTrue();
        assertThat(caches(node).tails().bytes()).isPositive();
        fetched.clear();
        assertThat(rows(node, ordersOf(SMALL), lines())).containsExactly(199L, 200L);
        assertThat(fetched).allMatch(key -> key.startsWith("index/"));
    }

    @Test
    void rowsThatAllTenantsAskForBesideTheirOwnAreFoundOnceForEachPosition() {
        MirrorFollower node = indexedNode(environment, 1 << 28);
        Filter shared = Filter.or(
                Filter.equal(TIME, new Value.OfLong(SMALL)), Filter.above(TIME, new Value.OfLong(ROWS - 3), true));
        List<Long> read = new ArrayList<>();
        for (long tenant : List.of(1L, 2L, SMALL)) {
            Scan scan = scans(
                            node,
                            ScanRequest.of(
                                    ORDERS, COLUMNS, Filter.or(ordersOf(tenant).filter(), shared)))
                    .getFirst();
            assertThat(Scans.rows(scan)).hasSize(tenant == SMALL ? 203 : 204);
            read.add(scan.counts().rows() - scan.counts().rowsSkipped());
        }
        assertThat(read.getFirst()).isGreaterThan(ROWS / 4);
        assertThat(read.subList(1, 3)).allMatch(rows -> rows < ROWS / 10);
    }

    @Test
    void aColdTenantsPagesOfParentAndChildAreRequestedTogether() {
        MirrorFollower node = indexedNode(Environment.SYSTEM, NO_ROOM);
        var childRequested = new CompletableFuture<Boolean>();
        onFetch = key -> {
            if (key.startsWith("index/" + LINES)) {
                childRequested.complete(true);
            } else if (key.startsWith("index/" + ORDERS)) {
                childRequested.completeOnTimeout(false, 2, TimeUnit.MINUTES).join();
            }
        };

        assertThat(rows(node, ordersOf(SMALL), lines())).containsExactly(200L, 200L);
        assertThat(childRequested).isCompletedWithValue(true);
        assertThat(fetched).allMatch(key -> key.startsWith("index/"));
    }

    @Test
    void aLargeTenantsWindowsAndNewestRowsSkipItsOtherPages() {
        MirrorFollower node = indexedNode(environment, 1 << 28);
        ScanRequest lately = ScanRequest.of(
                ORDERS,
                COLUMNS,
                Filter.and(ordersOf(LARGE).filter(), Filter.above(TIME, new Value.OfLong(ROWS - 300), true)));
        var newest = new ScanRequest(
                ORDERS, false, COLUMNS, ordersOf(LARGE).filter(), new TopN(TIME, true, true, 5), List.of());

        assertThat(rows(node, lately, lines())).containsExactly(100L, 100L);
        assertThat(rows(node, newest, lines())).containsExactly(5L, 5L);
        for (ScanRequest orders : List.of(lately, newest)) {
            assertThat(scans(node, orders, lines()))
                    .map(Scan::counts)
                    .allMatch(counts -> counts.rows() - counts.rowsSkipped() <= 8192);
        }
    }

    @Test
    void aTenantThatAJoinNamesIsReadFromItsPagesWithItsChildren() {
        MirrorFollower node = indexedNode(environment, 1 << 28);
        ScanRequest member = ScanRequest.of(MEMBERS, COLUMNS, Filter.equal(ID, new Value.OfLong(1)));
        var orders = new ScanRequest(ORDERS, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(OWNER, 2, OWNER)));
        assertThat(rows(node, member)).containsExactly(1L);
        fetched.clear();

        assertThat(rows(node, orders, lines(), member)).containsExactly(200L, 200L, 1L);
        assertThat(fetched).allMatch(key -> key.startsWith("index/"));
    }

    /** Pages have no bounds for a text. */
    @Test
    void whetherATenantIsKeptCanBeToldWhenItsChildrenJoinOnAText() {
        int parcels = MEMBERS + 1;
        int labels = MEMBERS + 2;
        var id = new Column(ID, "id", ColumnType.of(ColumnType.Kind.TEXT), false);
        for (int table : List.of(parcels, labels)) {
            var owner = new Column(
                    OWNER, "owner", table == labels ? id.type() : ColumnType.of(ColumnType.Kind.BIGINT), false);
            written.define(new TableSchema(table, 1, "public", "t" + table, List.of(id, owner), List.of(ID)));
        }
        written.begin();
        for (int row = 0; row < ROWS; row++) {
            var key = new Value.OfBytes(Integer.toString(row).getBytes(UTF_8));
            written.change(parcels, "insert", Map.of(ID, key, OWNER, new Value.OfLong(row % 2)));
            written.change(labels, "insert", Map.of(ID, key, OWNER, key));
        }
        written.publish(0);
        written.compact();
        written.apply();
        List<Integer> columns = List.of(ID, OWNER);
        written.index(
                parcels,
                index -> new IndexDefinition(
                                index,
                                OWNER,
                                List.of(),
                                OptionalInt.empty(),
                                columns,
                                IndexDefinition.Origin.QUERIES,
                                0)
                        .sortedByTenant());
        written.index(
                labels,
                index -> new IndexDefinition(
                        index,
                        OWNER,
                        List.of(new Ancestor(parcels, ID, OWNER)),
                        OptionalInt.empty(),
                        columns,
                        IndexDefinition.Origin.QUERIES,
                        0));
        MirrorFollower node = node(environment, 1 << 28);
        ScanRequest parents = ScanRequest.of(parcels, columns, ordersOf(LARGE).filter());
        var children = new ScanRequest(labels, false, columns, Filter.TRUE, null, List.of(new SemiJoin(OWNER, 0, ID)));
        assertThat(rows(node, parents, children)).containsExactly(ROWS / 2L, ROWS / 2L);

        assertThat(node.latest(Database.LIVE)
                        .orElseThrow()
                        .sizes(List.of(parents, children), Cancellation.NONE)
                        .orElseThrow()
                        .isTenantKept())
                .isTrue();
    }

    @Test
    void aTailStaysWithinItsShareOfTheCacheAndServesAgainOnceApplyHasCaughtUp() {
        int cacheBytes = 2 << 20;
        MirrorFollower node = indexedNode(environment, cacheBytes);
        long next = ROWS;
        long expected = 200;
        List<Boolean> served = new ArrayList<>();
        for (int size : List.of(5000, 5000, 100_000, 10, 0, 10)) {
            written.begin();
            for (int i = 0; i < size; i++) {
                put(ORDERS, "insert", next++, i == 0 ? SMALL : next);
            }
            written.publish(0);
            if (size == 0) {
                written.compact();
                written.apply();
                environment.sleep(Duration.ofSeconds(6));
            }
            node.step();
            expected += Math.min(size, 1);
            Scan scan = scans(node, ordersOf(SMALL)).getFirst();
            assertThat(Scans.rows(scan)).hasSize((int) expected);
            assertThat(caches(node).tails().bytes()).isLessThanOrEqualTo(cacheBytes / 2L);
            served.add(scan.counts().index().orElseThrow().endsWith("with the tail"));
        }
        assertThat(served).containsExactly(true, true, false, false, true, true);
        assertThat(caches(node).tails().bytes()).isPositive();

        for (int seconds = 0; seconds < 660; seconds += 5) {
            environment.sleep(Duration.ofSeconds(5));
            node.step();
        }
        assertThat(caches(node).tails().bytes()).isZero();
    }

    @Test
    void recurringSearchesAskForRunsWithTheirOrderAndAncestors() {
        MirrorFollower node = node(environment, 1 << 28);
        for (long tenant = 1; tenant < 60; tenant++) {
            Filter window = Filter.and(ordersOf(tenant).filter(), Filter.above(TIME, new Value.OfLong(0), true));
            assertThat(scans(node, ScanRequest.of(ORDERS, List.of(ID), window), lines()))
                    .hasSize(2);
        }
        node.step();

        assertThat(written.store.keys().stream()
                        .filter(key -> key.startsWith(IndexRequests.PREFIX))
                        .map(key -> IndexRequest.decode(written.store.get(key).orElseThrow())))
                .containsExactlyInAnyOrder(
                        IndexRequest.want(ORDERS, OWNER, COLUMNS)
                                .orderedBy(TIME)
                                .sparing(IndexRequest.AMPLE_SCANS),
                        IndexRequest.want(LINES, OWNER, COLUMNS)
                                .under(UNDER_ORDERS)
                                .sparing(IndexRequest.AMPLE_SCANS));
    }

    private void put(int table, String operation, long id, long owner) {
        written.change(
                table,
                operation,
                Map.of(ID, new Value.OfLong(id), OWNER, new Value.OfLong(owner), TIME, new Value.OfLong(id)));
    }

    private MirrorFollower indexedNode(Environment nodeEnvironment, long cacheBytes) {
        written.index(
                ORDERS,
                id -> new IndexDefinition(
                                id, OWNER, List.of(), OptionalInt.of(TIME), COLUMNS, IndexDefinition.Origin.QUERIES, 0)
                        .sortedByTenant());
        written.index(
                LINES,
                id -> new IndexDefinition(
                        id, OWNER, UNDER_ORDERS, OptionalInt.of(OWNER), COLUMNS, IndexDefinition.Origin.QUERIES, 0));
        return node(nodeEnvironment, cacheBytes);
    }

    private MirrorFollower node(Environment nodeEnvironment, long cacheBytes) {
        var node = new MirrorFollower(
                nodeEnvironment, watched, written.id, FollowerOptions.inMemory(cacheBytes, Duration.ofDays(1)));
        node.step();
        return node;
    }

    private static TableCaches caches(MirrorFollower node) {
        return node.caches().orElseThrow();
    }

    private static ScanRequest ordersOf(long tenant) {
        return ScanRequest.of(ORDERS, COLUMNS, Filter.equal(OWNER, new Value.OfLong(tenant)));
    }

    private static ScanRequest lines() {
        return new ScanRequest(LINES, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(OWNER, 0, ID)));
    }

    private static List<Scan> scans(MirrorFollower node, ScanRequest... requests) {
        return node.latest(Database.LIVE).orElseThrow().scan(List.of(requests), Cancellation.NONE);
    }

    private static List<Long> rows(MirrorFollower node, ScanRequest... requests) {
        return scans(node, requests).stream()
                .map(scan -> (long) Scans.rows(scan).size())
                .toList();
    }
}
