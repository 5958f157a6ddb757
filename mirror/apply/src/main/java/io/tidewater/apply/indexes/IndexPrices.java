package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * When a large table gets an index that queries want: once the scans that it would have spared have cost as much as it will, and
 * no other is being built. Both are counted in scans of the whole table. A new committer starts counting again.
 */
final class IndexPrices {
    /** Up to so many slices of a million rows, a build takes less time than waiting to see whether it pays. */
    private static final long CHEAP_SLICES = 64;

    /** Reading, sorting and writing an entry costs as much as scanning so many rows, and one more for each few of its bytes. */
    private static final int ROWS_PER_ENTRY = 4;

    private static final int BYTES_PER_ROW = 4;

    /** So a trickle of searches, which would not repay an index's upkeep, never adds up to its price. */
    private static final Duration HALF_LIFE = Duration.ofHours(6);

    /** An index that leaves files out is never finished, and must not keep others waiting. */
    private static final Duration STALL = Duration.ofMinutes(10);

    private record Subject(int tableId, int columnId, boolean byParent) {
        static Subject of(IndexRequest want) {
            return new Subject(
                    want.tableId(), want.columnId(), !want.ancestors().isEmpty());
        }
    }

    private record Credit(double scans, long millis) {
        double at(long now) {
            return scans * Math.pow(0.5, (double) (now - millis) / HALF_LIFE.toMillis());
        }
    }

    private record Name(int tableId, long indexId) {}

    /** The fewest rows that an unfinished index has lacked, and since when. */
    private record Build(long lackedRows, long sinceMillis) {}

    private final Limits limits;
    private final LongSupplier clockMillis;
    private final Map<Subject, Credit> credits = new HashMap<>();
    private Map<Name, Build> builds = Map.of();

    IndexPrices(Limits limits, LongSupplier clockMillis) {
        this.limits = limits;
        this.clockMillis = clockMillis;
    }

    static boolean isLarge(Limits limits, long rows) {
        return rows > CHEAP_SLICES * limits.sliceRows();
    }

    /**
     * Counts the want, and says whether its index may be designed now. Scans prove nothing while another index is being built,
     * since that may spare them too.
     */
    boolean admits(MirrorState state, IndexRequest want) {
        TableState table = state.table(want.tableId());
        if (!isLarge(limits, table.liveRows())) {
            return true;
        }
        long now = clockMillis.getAsLong();
        credits.values().removeIf(credit -> credit.at(now) < 0.01);
        if (beingBuilt(state, now).stream()
                .anyMatch(other -> other.table().id() == table.id() && !other.answers(want))) {
            credits.remove(Subject.of(want));
            return false;
        }
        return credits.merge(
                                Subject.of(want),
                                new Credit(want.sparedScans(), now),
                                (old, more) -> new Credit(old.at(now) + more.scans, now))
                        .scans
                >= ROWS_PER_ENTRY;
    }

    /** Whether an admitted want has earned an index of this size. */
    boolean repays(TableState table, IndexRequest want, long bytes) {
        double price = ROWS_PER_ENTRY + (double) bytes / BYTES_PER_ROW / Math.max(1, table.liveRows());
        return !isLarge(limits, table.liveRows())
                || credits.getOrDefault(Subject.of(want), new Credit(0, 0)).scans
                        >= Math.min(price, IndexRequest.AMPLE_SCANS);
    }

    /** A wider index must earn its price anew. */
    void spend(IndexRequest want) {
        credits.remove(Subject.of(want));
    }

    private List<PlacedIndex> beingBuilt(MirrorState state, long now) {
        List<PlacedIndex> unfinished = PlacedIndex.all(state)
                .filter(placed -> isLarge(limits, placed.table().liveRows())
                        && !placed.isSuperseded()
                        && (placed.index().isBeingMerged()
                                || 8 * lackedRows(placed) > placed.table().liveRows()))
                .toList();
        Map<Name, Build> known = new HashMap<>();
        for (PlacedIndex placed : unfinished) {
            Build before = builds.get(name(placed));
            long lacked = lackedRows(placed);
            known.put(name(placed), before != null && before.lackedRows <= lacked ? before : new Build(lacked, now));
        }
        builds = known;
        return unfinished.stream()
                .filter(placed ->
                        now - known.getOrDefault(name(placed), new Build(0, now)).sinceMillis < STALL.toMillis())
                .toList();
    }

    private static long lackedRows(PlacedIndex placed) {
        return placed.table().liveRows() - placed.coveredRows();
    }

    private static Name name(PlacedIndex placed) {
        return new Name(placed.table().id(), placed.index().id());
    }
}
