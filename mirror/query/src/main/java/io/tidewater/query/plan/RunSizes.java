package io.tidewater.query.plan;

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
public final class RunSizes {
    public enum Size {
        /** A shape could save little. */
        SMALL,
        /** Its few rows took long. Once, that may be down to cold code or caches. */
        SLOW,
        MIDDLING,
        /** Java has handed it over. */
        LARGE
    }

    private static final int MAX_KEYS = 512;
    /** Rows come and go, so after this many runs a large one is tried again. */
    private static final int RUNS_BETWEEN_TRIES = 64;

    private static final int RECENT_RUNS = 16;
    private static final int ALL_RECENT = (1 << RECENT_RUNS) - 1;

    /** Where new keys have not been small, one is tried now and then. The gap doubles from the first of these to the second. */
    private static final int FIRST_GAP = 8;

    private static final int LONGEST_GAP = 1024;

    private record Known(Size size, AtomicInteger untried) {}

    private final Map<Integer, Known> notSmall = new ConcurrentHashMap<>();
    /** A bit for each of the last runs of new keys, which is set unless it was small. Updates may be lost. */
    private volatile int recent;
    /** The bits that stand for a run. */
    private volatile int noted;

    private final AtomicInteger skipped = new AtomicInteger();
    private volatile int gap = FIRST_GAP;

    private volatile boolean hasRun;

    /** True once, so that a statement which never recurs costs nothing more. */
    public boolean isFirstRun() {
        boolean first = !hasRun;
        if (first) {
            hasRun = true;
        }
        return first;
    }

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
            case Filter.NotIn _, Filter.Ranges _, Filter.IsNull _ -> 0;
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

    /** A new key is taken to be as most recent ones were. */
    public boolean isLikelySmall(int key) {
        return isNew(key) && isMostlySmall(recent);
    }

    /**
     * Also true of a few runs that are not likely small, and then for as long as they prove so. Otherwise a shape that was built
     * while the node was cold would keep all runs for good.
     */
    public boolean triesAsSmall(int key) {
        if (!isNew(key)) {
            return false;
        } else if (isMostlySmall(recent) || (recent & 1) == 0) {
            return true;
        }
        int due = gap;
        if (skipped.incrementAndGet() < due) {
            return false;
        }
        skipped.set(0);
        gap = Math.min(2 * due, LONGEST_GAP);
        return true;
    }

    /** Whether enough runs have shown it. */
    public boolean areMostKeysSmall() {
        return noted == ALL_RECENT && isMostlySmall(recent);
    }

    /** Small keys are not remembered, and so stay new. */
    private boolean isNew(int key) {
        Known known = notSmall.get(key);
        return known == null || known.size == Size.SLOW;
    }

    private static boolean isMostlySmall(int runs) {
        return Integer.bitCount(runs) <= RECENT_RUNS / 2;
    }

    public boolean isLarge(int key) {
        Known known = notSmall.get(key);
        return known != null && known.size == Size.LARGE && known.untried.get() < RUNS_BETWEEN_TRIES;
    }

    public void noteUntried(int key) {
        Known known = notSmall.get(key);
        if (known != null) {
            known.untried.incrementAndGet();
        }
    }

    public void note(int key, Size size) {
        if (isNew(key)) {
            noteNewKey(size == Size.SMALL);
        }
        if (size == Size.SMALL) {
            notSmall.remove(key);
            return;
        }
        if (notSmall.size() >= MAX_KEYS) {
            notSmall.clear();
        }
        Size proved = size == Size.SLOW && notSmall.containsKey(key) ? Size.MIDDLING : size;
        notSmall.put(key, new Known(proved, new AtomicInteger()));
    }

    /** A small run has had to wait, as for the store. That is no reason for a shape, but none to leave one either. */
    public void noteLate(int key) {
        note(key, isLikelySmall(key) ? Size.SMALL : Size.SLOW);
    }

    /** Once most have not been small, it takes half as many small ones in a row to turn that around. */
    private void noteNewKey(boolean small) {
        int before = recent;
        int after = ((before << 1) | (small ? 0 : 1)) & ALL_RECENT;
        if (after != before) {
            recent = small || isMostlySmall(after) ? after : ALL_RECENT;
            if (isMostlySmall(after)) {
                gap = FIRST_GAP;
            }
        }
        int runs = noted;
        if (runs != ALL_RECENT) {
            noted = (runs << 1) | 1;
        }
    }
}
