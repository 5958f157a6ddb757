package io.tidewater.history;

import io.tidewater.apply.work.Limits;
import io.tidewater.bench.kestrel.LivedInHistory;
import io.tidewater.table.metalog.Segment.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * A run of target files, sorted by key: the rows that were inserted, or those that were rewritten, from one of the
 * history's moments up to another.
 */
record PlannedRun(ShipmentTable table, Kind kind, int from, int to) {
    private static final Duration APPLY_ROUND = Duration.ofSeconds(10);
    private static final int BOOKINGS_PER_AMENDMENT = 3;

    /**
     * The runs that compaction leaves, oldest first. Back from the end there is a merge's worth of each size, beginning
     * with one round of apply. Inserts stop growing at a file's size, as their keys do not overlap. Rewrites do overlap,
     * and merge until they are too large to merge again.
     */
    static List<PlannedRun> layOut(LivedInHistory history, Limits limits) {
        List<PlannedRun> runs = new ArrayList<>();
        for (ShipmentTable table : ShipmentTable.values()) {
            for (Kind kind : Kind.values()) {
                long length = history.bookingsIn(APPLY_ROUND);
                for (int to = history.shipments(), alike = 1; to > 0; alike++) {
                    var run = new PlannedRun(table, kind, (int) Math.max(0, to - length), to);
                    runs.add(run);
                    to = run.from();
                    if (alike % limits.fanIn() == 0 && run.merges(limits)) {
                        length *= limits.fanIn();
                    }
                }
            }
        }
        runs.sort(Comparator.comparingInt(PlannedRun::to));
        return runs;
    }

    long estimatedBytes() {
        return (long) (to - from) * table.bytesPerShipment / (kind == Kind.INSERTS ? 1 : BOOKINGS_PER_AMENDMENT);
    }

    String name() {
        return "%s/%s-%d-%d".formatted(table.sqlName(), kind.name().toLowerCase(Locale.ROOT), from, to);
    }

    private boolean merges(Limits limits) {
        // Compaction goes by live bytes, and many of the inserted rows have been replaced.
        return kind == Kind.INSERTS
                ? estimatedBytes() / 2 < limits.settledBytes()
                : estimatedBytes() < limits.largestRunBytes();
    }
}
