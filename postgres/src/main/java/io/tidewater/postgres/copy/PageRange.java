package io.tidewater.postgres.copy;

import java.util.ArrayList;
import java.util.List;

/** The rows of a table or partition from one place up to another. */
record PageRange(Leaf leaf, Place first, Place end) {
    /** 4 MB, large values included. A worker holds about so much while the ranges before its own are being read. */
    private static final long MAX_PAGES = 512;

    /** Below this, a query costs more than sharing the work saves. */
    private static final long MIN_PAGES = 32;

    /** The places from {@code start} on, in order and cut so that even a small table keeps all workers busy. */
    static List<PageRange> from(Place start, List<Leaf> leaves, int workers) {
        List<PageRange> ranges = new ArrayList<>();
        for (Leaf leaf : leaves) {
            if (leaf.oid() < start.leaf()) {
                continue;
            }
            long size = Math.max(1, leaf.pages() + leaf.toastPages());
            long step =
                    Math.max(1, Math.clamp(Math.ceilDiv(size, workers), MIN_PAGES, MAX_PAGES) * leaf.pages() / size);
            for (Place first = leaf.oid() == start.leaf() ? start : leaf.place(0); first.page() < leaf.pages(); ) {
                Place end = leaf.place(Math.min(first.page() + step, leaf.pages()));
                ranges.add(new PageRange(leaf, first, end));
                first = end;
            }
        }
        return ranges;
    }

    /** The places before {@code end}, one range for each leaf. */
    static List<PageRange> before(Place end, List<Leaf> leaves) {
        return leaves.stream()
                .filter(leaf -> leaf.oid() <= end.leaf())
                .map(leaf ->
                        new PageRange(leaf, leaf.place(0), leaf.oid() == end.leaf() ? end : leaf.place(leaf.pages())))
                .toList();
    }

    /** What follows FROM in a query of these rows. */
    String sql() {
        return "ONLY %s WHERE ctid >= %s AND ctid < %s".formatted(leaf.relation(), first.tid(), end.tid());
    }
}
