package io.tidewater.executor.partial;

import io.tidewater.dialect.value.Footprint;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.run.ChunkRows;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A node's totals of earlier runs. Each keeps the chunks of its rows alive, so those count toward the budget, once for all that share them. */
public final class KeptTotals {
    /** @param likeness equal for runs that probably read much the same rows. It only decides what is saved, and never an answer. */
    public record Lookup(KeptTotals cache, int likeness) {}

    record Key(Object grouping, int likeness, List<@Nullable Object> parameters) {}

    /**
     * @param rows of each table, which the totals are of. Both lists are empty if nothing is kept.
     * @param failures how often in a row keeping totals has spared nothing
     * @param skips how many runs are to go the plain way before the next try
     */
    record Entry(List<ChunkRows> rows, List<GroupTotals> totals, int failures, int skips) {
        /** A run that comes only once should cost nothing. */
        static final Entry UNSEEN = new Entry(List.of(), List.of(), 0, 1);

        /** A slice may be loaded anew now and then, but one that does not fit the cache is for each run. */
        private static final int FAILURES_BEFORE_PAUSE = 2;

        private static final int MOST_FAILURES = 7;

        boolean hasTotals() {
            return !totals.isEmpty();
        }

        boolean isDue() {
            return skips == 0;
        }

        Entry skipped() {
            return new Entry(rows, totals, failures, skips - 1);
        }

        Entry paused() {
            return new Entry(List.of(), List.of(), Math.min(failures + 1, MOST_FAILURES), 2 << failures);
        }

        Entry next(List<ChunkRows> newRows, List<GroupTotals> newTotals, boolean hasSpared) {
            if (hasSpared || !hasTotals()) {
                return new Entry(newRows, newTotals, hasSpared ? 0 : failures, 0);
            }
            return failures < FAILURES_BEFORE_PAUSE ? new Entry(newRows, newTotals, failures + 1, 0) : paused();
        }
    }

    private static final int MAX_ENTRIES = 1 << 14;
    private static final int BYTES_PER_ENTRY = 256;

    private final long leastRows;
    private final long maxBytes;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    /** For each chunk's storage, how many entries keep it alive. */
    private final IdentityHashMap<Object, Integer> holders = new IdentityHashMap<>();

    private final LongAdder sparedRows = new LongAdder();
    private long bytes;

    /** @param leastRows a grouping of fewer keeps nothing */
    public KeptTotals(long maxBytes, long leastRows) {
        this.maxBytes = maxBytes;
        this.leastRows = leastRows;
    }

    public boolean areWorthKeeping(long rows) {
        return rows >= leastRows && maxBytes > 0;
    }

    public synchronized long bytes() {
        return bytes;
    }

    public long sparedRows() {
        return sparedRows.sum();
    }

    void noteSpared(long spared) {
        sparedRows.add(spared);
    }

    synchronized Entry get(Key key) {
        return entries.getOrDefault(key, Entry.UNSEEN);
    }

    synchronized void put(Key key, Entry entry) {
        count(key, entry, 1);
        Entry replaced = entries.put(key, entry);
        if (replaced != null) {
            count(key, replaced, -1);
        }
        Iterator<Map.Entry<Key, Entry>> oldestFirst = entries.entrySet().iterator();
        while (bytes > maxBytes || entries.size() > MAX_ENTRIES) {
            Map.Entry<Key, Entry> oldest = oldestFirst.next();
            count(oldest.getKey(), oldest.getValue(), -1);
            oldestFirst.remove();
        }
    }

    private void count(Key key, Entry entry, int sign) {
        long own = BYTES_PER_ENTRY
                + Footprint.of(key.parameters)
                + entry.totals.stream().mapToLong(GroupTotals::bytes).sum();
        for (ChunkRows table : entry.rows) {
            for (Chunk chunk : table.chunks()) {
                int before = holders.getOrDefault(chunk.storage(), 0);
                if (before + sign == 0) {
                    holders.remove(chunk.storage());
                } else {
                    holders.put(chunk.storage(), before + sign);
                }
                bytes += before == 0 || before + sign == 0 ? sign * chunk.retainedBytes() : 0;
                // Its mask, and the choice among its rows.
                own += 2L * chunk.rows() / Byte.SIZE;
            }
        }
        bytes += sign * own;
    }
}
