package io.tidewater.follow;

import static io.tidewater.follow.OrderBook.FIRST_ORDERS;
import static io.tidewater.follow.OrderBook.ID;
import static io.tidewater.follow.OrderBook.LARGE;
import static io.tidewater.follow.OrderBook.LINES;
import static io.tidewater.follow.OrderBook.ORDERS;
import static io.tidewater.follow.OrderBook.OWNER;
import static io.tidewater.follow.OrderBook.caches;
import static io.tidewater.follow.OrderBook.rowsOf;
import static io.tidewater.follow.OrderBook.scans;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.follow.OrderBook.Row;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tenants that fill many pages of a run. */
class LargeTenantsTest {
    private static final long LARGER = 100;
    private static final long LARGEST = 101;
    private static final int MB = 1 << 20;

    private final OrderBook book = new OrderBook();

    @Test
    void aTenantWithoutASliceFetchesOnlyTheColumnsThatItReads() {
        addTenants();
        MirrorFollower node = book.node(MB / 8, 2 * MB, null);
        book.fetched.clear();
        var ids = ScanRequest.of(ORDERS, List.of(ID), Filter.equal(OWNER, new Value.OfLong(LARGER)));
        assertThat(Scans.rows(scans(node, ids).getFirst()).size()).isEqualTo(115_000);
        assertThat(book.fetched.stream().mapToLong(Extent::length).sum())
                .isLessThan(book.index(ORDERS).bytes() / 8);
    }

    @Test
    void onAFullDiskOnlyTheLargestSliceGoesAndItDoesNotReturnThroughTheHeap() {
        addTenants();
        MirrorFollower node = book.node(16 * MB, 17 * MB, null);
        List<Value> smallestFirst = tenants(node).listed(Cancellation.NONE);
        assertThat(smallestFirst)
                .endsWith(new Value.OfLong(LARGE), new Value.OfLong(LARGER), new Value.OfLong(LARGEST));
        smallestFirst.forEach(tenant -> tenants(node).load(tenant, Cancellation.NONE));
        assertThat(tenants(node).held()).hasSameElementsAs(smallestFirst);

        Storage storage = caches(node).storage();
        assertThat(storage.keep(new byte[(int) storage.disk().roomInShelter() - 1000]))
                .isPresent();
        book.environment.sleep(Duration.ofSeconds(6));
        node.step();
        for (int query = 0; query < 3; query++) {
            scans(node, rowsOf(ORDERS, LARGEST, 0));
        }
        assertThat(tenants(node).held()).hasSameElementsAs(smallestFirst.subList(0, smallestFirst.size() - 1));
    }

    @Test
    void noRoomIsSparedForSecondCopiesWhileAnIndexIsBeingBuilt() {
        MirrorFollower node = book.node(64 * MB, 64 * MB, null);
        assertThat(tenants(node).hasRoomToSpare()).isTrue();
        TableIndex index = book.index(LINES);
        book.written.commit(List.of(
                new Change.IndexRunRemoved(LINES, index.id(), index.runs().firstKey())));
        node.step();
        assertThat(tenants(node).hasRoomToSpare()).isFalse();
    }

    @Test
    void pagesAreNotFetchedAheadIntoADiskThatSlicesFill() {
        addTenants();
        MirrorFollower node = book.node(MB / 8, 4 * book.index(ORDERS).bytes(), null);
        Storage storage = caches(node).storage();
        assertThat(storage.keep(new byte[(int) storage.disk().roomInShelter() - 1000]))
                .isPresent();
        scans(node, ScanRequest.of(ORDERS, List.of(ID), Filter.TRUE));
        book.fetched.clear();
        book.environment.sleep(Duration.ofSeconds(6));
        node.step();
        assertThat(book.fetched.stream().mapToLong(Extent::length).sum())
                .isBetween(1L, book.index(ORDERS).bytes() / 2);
    }

    @Test
    void anOrderThatLeavesALargeTenantKeepsItsLines() {
        book.written.begin();
        for (long id = 0; id < 160_000; id++) {
            book.put(LINES, new Row(id + 1, id / 40 * 3, 0));
        }
        book.written.publish(0);
        book.apply();
        book.written.cover(LINES, book.index(LINES).definition());
        book.written.begin();
        book.put(ORDERS, new Row(6000, LARGER, 0));
        book.written.publish(0);
        MirrorFollower node = book.node(64 * MB, 64 * MB, null);
        assertThat(Scans.rows(scans(node, rowsOf(ORDERS, LARGER, 0), OrderBook.lines(Filter.TRUE))
                        .getLast()))
                .hasSize(40 + OrderBook.LINES_EACH);

        IndexReader reader = caches(node).indexReader();
        TableIndex lines = book.index(LINES);
        List<IndexRun> runs = List.copyOf(lines.runs().values());
        TableSchema schema = book.written.state().table(LINES).schema();
        var order = new Predicate.Within(
                schema.column(OWNER).orElseThrow(), ValueSet.of(ValueOrder.INTEGERS, List.of(new Value.OfLong(6000))));
        assertThat(reader.pagesOfChildren(runs, order, null).size())
                .isLessThan(reader.pagesOf(schema, lines.definition(), runs, new Value.OfLong(LARGE))
                                .size()
                        / 2);
    }

    /** Their times rise by random steps, and take nearly all of their bytes. */
    private void addTenants() {
        book.written.begin();
        for (long id = FIRST_ORDERS; id < FIRST_ORDERS + 240_000; id++) {
            book.put(
                    ORDERS,
                    new Row(id, id < FIRST_ORDERS + 125_000 ? LARGEST : LARGER, id << 44 | Words.mix(id) >>> 20));
        }
        book.written.publish(0);
        book.apply();
        book.written.cover(ORDERS, book.index(ORDERS).definition());
    }

    private static Tenants tenants(MirrorFollower node) {
        return node.latest(Database.LIVE).orElseThrow().tenants(ORDERS, OWNER);
    }
}
