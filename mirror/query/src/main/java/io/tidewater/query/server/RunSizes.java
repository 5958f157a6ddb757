package io.tidewater.query.server;

import io.tidewater.dialect.Binding;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * How large one plan's runs have proved, by the values that they search for and the lengths of their ranges. Finding that out can
 * cost as much as a scan, which a run that a shape or DuckDB will answer should not pay again. It only ever chooses a route.
 */
final class RunSizes {
    enum Size {
        /** A shape could save little. */
        SMALL,
        MIDDLING,
        /** Java has handed it over. */
        LARGE
    }

    private static final int MAX_KEYS = 512;
    /** Rows come and go, so after this many runs a large one is tried again. */
    private static final int RUNS_BETWEEN_TRIES = 64;

    private static final int RECENT_RUNS = 16;

    private record Known(Size size, AtomicInteger untried) {}

    private final Map<Integer, Known> notSmall = new ConcurrentHashMap<>();
    /** A bit for each of the last runs, which is set unless it was small. Updates may be lost. */
    private volatile int recent;

    /** Alike for the runs of one tenant whose time windows are of about the same length. */
    static int keyOf(Binding binding, long nowMicros) {
        int key = 0;
        for (Binding.ScanBounds scan : binding.scans()) {
            key = 31 * key + keyOf(scan.filter(), nowMicros);
        }
        return key;
    }

    private static int keyOf(Filter filter, long nowMicros) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) -> keyOf(terms, nowMicros);
            case Filter.Or(List<Filter> terms) -> keyOf(terms, nowMicros);
            case Filter.In in -> in.values().hashCode();
            case Filter.Range range ->
                Long.numberOfLeadingZeros(end(range.upper(), nowMicros) - end(range.lower(), 0)) / 2;
            case Filter.NotIn _, Filter.IsNull _ -> 0;
        };
    }

    private static int keyOf(List<Filter> terms, long nowMicros) {
        int key = 0;
        for (Filter term : terms) {
            key = 0x9e3779b1 * (key + keyOf(term, nowMicros));
        }
        return key;
    }

    private static long end(Filter.@Nullable Bound bound, long ifOpen) {
        return bound != null && bound.value() instanceof Value.OfLong(long value) ? value : ifOpen;
    }

    /** A key that is not known is taken to be as most recent runs were. */
    boolean isLikelySmall(int key) {
        return !notSmall.containsKey(key) && Integer.bitCount(recent) <= RECENT_RUNS / 2;
    }

    boolean isLarge(int key) {
        Known known = notSmall.get(key);
        return known != null && known.size == Size.LARGE && known.untried.get() < RUNS_BETWEEN_TRIES;
    }

    void noteUntried(int key) {
        Known known = notSmall.get(key);
        if (known != null) {
            known.untried.incrementAndGet();
        }
    }

    void note(int key, Size size) {
        int before = recent;
        int after = ((before << 1) | (size == Size.SMALL ? 0 : 1)) & ((1 << RECENT_RUNS) - 1);
        if (after != before) {
            recent = after;
        }
        if (size == Size.SMALL) {
            notSmall.remove(key);
            return;
        }
        if (notSmall.size() >= MAX_KEYS) {
            notSmall.clear();
        }
        notSmall.put(key, new Known(size, new AtomicInteger()));
    }
}
