package io.tidewater.scan.index;

import io.tidewater.base.Environment;
import io.tidewater.scan.Cancellation;
import io.tidewater.table.index.IndexRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** What this node's queries want of indexes. It asks for what recurs, and asks again now and then for as long as it does. */
public final class IndexDemand {
    private static final int RECURRING = 3;
    private static final long WINDOW_NANOS = Duration.ofHours(1).toNanos();
    private static final long REPEAT_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MOST_TRACKED = 1000;
    private static final double COLUMNS_PER_SCAN = 4;
    private static final long LARGE_TABLE_ROWS = 64_000_000;

    /** Four times what a scan of history takes. */
    private static final long PAUSE_NANOS_PER_ROW = 80;

    private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MOST_WAITING_SCANS = 8;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private static final class Tally {
        int count;
        boolean fresh;
        long notedNanos;
        long dueNanos;
        long firstNanos;
        /** Since the request was last sent. */
        double sparedScans;
    }

    private final Environment environment;
    private final Map<IndexRequest, Tally> tallies = new LinkedHashMap<>();
    private long nextScanNanos;
    private long nextPlannedNanos;
    private final Semaphore placesToWait = new Semaphore(MOST_WAITING_SCANS);

    public IndexDemand(Environment environment) {
        this.environment = environment;
        nextScanNanos = environment.nanoTime();
        nextPlannedNanos = nextScanNanos;
    }

    /**
     * A statement without a tenant would have been spared so many of the table's rows by this index. A tenant's other filters
     * look the same until the node has seen many tenants, so in a large table only those searches count that go on for a minute.
     */
    public void note(IndexRequest want, long sparedRows, long tableRows) {
        add(want, 1, leastAgeNanos(tableRows), Math.min(1, (double) sparedRows / Math.max(1, tableRows)));
    }

    /** The same for a statement that can have no tenant. A scan of many columns counts as several. */
    public void noteForSure(IndexRequest want, long sparedRows, int columns, long tableRows) {
        add(
                want,
                tableRows > LARGE_TABLE_ROWS ? RECURRING : 1,
                0,
                Math.min(1, (double) sparedRows / Math.max(1, tableRows)) * Math.max(1, columns / COLUMNS_PER_SCAN));
    }

    /** This is worth asking for even if it does not recur: a use, a repair, or the index of a column that names many tenants. */
    public void insist(IndexRequest request) {
        add(request, RECURRING, 0, request.kind() == IndexRequest.Kind.WANT ? IndexRequest.AMPLE_SCANS : 0);
    }

    /** Searches for only a few values recur. What their scans cost is {@link #note noted} by those. */
    public void noteForFewValues(IndexRequest request, long tableRows, boolean hasRecurred) {
        add(request, hasRecurred ? RECURRING : 1, leastAgeNanos(tableRows), 0);
    }

    private static long leastAgeNanos(long tableRows) {
        return tableRows > LARGE_TABLE_ROWS ? REPEAT_NANOS : 0;
    }

    private synchronized void add(IndexRequest request, int weight, long leastAgeNanos, double sparedScans) {
        long now = environment.nanoTime();
        Tally tally = tallies.get(request);
        if (tally == null) {
            if (tallies.size() == MOST_TRACKED) {
                return;
            }
            tally = new Tally();
            tally.dueNanos = now;
            tally.firstNanos = now;
            tallies.put(request, tally);
        }
        tally.count = Math.min(RECURRING, tally.count + weight);
        if (now - tally.firstNanos >= leastAgeNanos) {
            tally.fresh = true;
            tally.sparedScans = Math.min(IndexRequest.AMPLE_SCANS, tally.sparedScans + sparedScans);
        }
        tally.notedNanos = now;
    }

    /**
     * When a scan of so many rows may start, if an index that will replace it is being built. One starts at once, and those
     * that follow it closely wait, so that a stream of them leaves the node and the store to the build and the dashboards.
     */
    public synchronized long turnOfScan(long rows) {
        long now = environment.nanoTime();
        if (now - nextScanNanos < 0) {
            return nextScanNanos;
        }
        nextScanNanos = now + PAUSE_NANOS_PER_ROW * rows;
        return now;
    }

    /** Waits for a turn that no other scan has. Returns false at once if so many wait that this one could only time out. */
    public boolean awaitTurn(long rows, Cancellation cancellation) {
        if (takeTurn(rows)) {
            return true;
        } else if (!placesToWait.tryAcquire()) {
            return false;
        }
        try {
            cancellation.waitFor(() -> {
                while (!takeTurn(rows)) {
                    cancellation.check();
                    environment.sleep(CHECK_INTERVAL);
                }
            });
        } finally {
            placesToWait.release();
        }
        return true;
    }

    private synchronized boolean takeTurn(long rows) {
        long now = environment.nanoTime();
        boolean free = now - nextPlannedNanos >= 0;
        if (free) {
            nextPlannedNanos = now + Math.min(PAUSE_NANOS_PER_ROW * rows, LONGEST_TURN_NANOS);
        }
        return free;
    }

    /** Whether an index on the column was first wanted within the last minute. */
    public synchronized boolean isNewlyWanted(int tableId, int columnId) {
        long now = environment.nanoTime();
        return tallies.entrySet().stream()
                        .filter(entry -> entry.getKey().kind() == IndexRequest.Kind.WANT
                                && entry.getKey().tableId() == tableId
                                && entry.getKey().columnId() == columnId)
                        .mapToLong(entry -> now - entry.getValue().firstNanos)
                        .max()
                        .orElse(Long.MAX_VALUE)
                < REPEAT_NANOS;
    }

    /** The requests to send now. */
    public synchronized List<IndexRequest> takeDue() {
        long now = environment.nanoTime();
        tallies.values().removeIf(tally -> now - tally.notedNanos > WINDOW_NANOS);
        List<IndexRequest> due = new ArrayList<>();
        tallies.forEach((request, tally) -> {
            if (tally.count == RECURRING && tally.fresh && now - tally.dueNanos >= 0) {
                tally.fresh = false;
                tally.dueNanos = now + REPEAT_NANOS;
                due.add(request.sparing(tally.sparedScans));
                tally.sparedScans = 0;
            }
        });
        return due;
    }
}
