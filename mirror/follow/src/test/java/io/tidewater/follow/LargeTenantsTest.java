package io.tidewater.follow;

import static io.tidewater.follow.OrderBook.FIRST_ORDERS;
import static io.tidewater.follow.OrderBook.ID;
import static io.tidewater.follow.OrderBook.LINES;
import static io.tidewater.follow.OrderBook.ORDERS;
import static io.tidewater.follow.OrderBook.OWNER;
import static io.tidewater.follow.OrderBook.rowsOf;
import static io.tidewater.follow.OrderBook.scans;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.follow.OrderBook.Row;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Extent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tenants that fill many pages of a run. */
class LargeTenantsTest {
    private static final long LARGER = 100;
    private static final long LARGEST = 101;
    private static final int MB = 1 << 20;

    private final OrderBook book = new OrderBook();

    @Test
    void aTenantThatFitsNoCacheFetchesOnlyTheColumnsThatItReads() {
        addTenants();
        MirrorFollower node = book.node(MB / 8, 2 * MB, null);
        book.fetched.clear();
        var ids = ScanRequest.of(ORDERS, List.of(ID), Filter.equal(OWNER, new Value.OfLong(LARGER)));
        assertThat(Scans.rows(scans(node, ids).getFirst()).size()).isEqualTo(115_000);
        assertThat(book.fetched.stream().mapToLong(Extent::length).sum())
                .isLessThan(book.index(ORDERS).bytes() / 8);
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
        Scan lines = scans(node, rowsOf(ORDERS, LARGER, 0), OrderBook.lines(Filter.TRUE))
                .getLast();

        assertThat(Scans.rows(lines)).hasSize(40 + OrderBook.LINES_EACH);
        assertThat(lines.counts().rows() - lines.counts().rowsSkipped())
                .as("the entries that it reads, of the former tenant's 172,000")
                .isLessThan(172_000 / 2);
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
}
