package io.tidewater.scan.slice;

import com.google.common.collect.Comparators;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All slices of one loading of the logs, and their upkeep. */
public final class Slices {
    /** How often {@link #keepUp} does its work. */
    private static final Duration ROUND = Duration.ofSeconds(5);
    /** How long overlays hold a change. By then its file has been applied and has its runs. */
    private static final Duration REACH = Duration.ofSeconds(30);
    /** Ten minutes. */
    private static final int MOST_IDLE_ROUNDS = 120;

    private record Mark(long nanos, long batch, long position) {}

    private final TableCaches caches;
    private final Map<Integer, TableSlices> tables = new ConcurrentHashMap<>();
    private final AtomicLong overlayBytes = new AtomicLong();
    /** What was served at each of the last rounds. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    public Slices(TableCaches caches) {
        this.caches = caches;
    }

    /** Null for a snapshot from before the table's columns last changed. */
    @Nullable
    TableSlices of(TableAt table) {
        TableSlices known = tables.get(table.schema().id());
        return known != null && known.fits(table.schema()) ? known : replace(table);
    }

    private synchronized @Nullable TableSlices replace(TableAt table) {
        TableSlices known = tables.get(table.schema().id());
        if (known != null) {
            if (known.fits(table.schema())) {
                return known;
            }
            if (table.batch() <= known.firstBatch()) {
                return null;
            }
            known.release();
        }
        var made = new TableSlices(table.schema(), table.batch(), caches, overlayBytes);
        tables.put(table.schema().id(), made);
        return made;
    }

    /** Extends the overlays, so that no query has to. It may wait for the store. */
    public void follow(TablesAtBatch head) {
        for (TableSlices table : tables.values()) {
            if (table.isOf(head)) {
                table.overlay().follow(head);
            }
        }
    }

    /** Notes which indexes the searches since the last call have used or lacked. */
    public void noteDemand(TablesAtBatch served) {
        for (TableSlices table : tables.values()) {
            if (table.isOf(served)) {
                TableParts parts = served.parts(table.schema().id());
                table.searchedColumns().forEach(column -> column.noteDemand(parts, caches.indexDemand()));
            }
        }
    }

    /**
     * Every few seconds, takes the oldest changes out of the overlays, after bringing forward the slices that still need them. It does so at once if they are short of room.
     * For one thread at a time. It may wait for the store.
     *
     * @param retention how long a segment stays in the store after it has been compacted
     */
    public void keepUp(Supplier<? extends TablesAtBatch> served, Duration retention) {
        long now = caches.storage().environment().nanoTime();
        boolean crowded = 2 * overlayBytes.get() > caches.storage().memory().capacityBytes() / Overlay.CACHE_SHARE;
        if (!crowded && !marks.isEmpty() && now - marks.getLast().nanos < ROUND.toNanos()) {
            return;
        }
        TablesAtBatch start = served.get();
        marks.add(new Mark(now, start.batch(), start.position().value()));
        long reach =
                crowded ? 0 : Comparators.min(REACH, retention.dividedBy(2)).toNanos();
        Mark oldest = new Mark(now, 0, 0);
        // While there is room, what is not compacted stays, since a scan would meet each of its many segments.
        long last = crowded ? Long.MAX_VALUE : start.compactedBatch();
        while (marks.size() > 1 && now - marks.getFirst().nanos >= reach && marks.getFirst().batch <= last) {
            oldest = marks.removeFirst();
        }
        for (TableSlices table : tables.values()) {
            for (SearchedColumn column : table.searchedColumns()) {
                for (KeptSlice slice : column.slices()) {
                    keepUp(slice, served.get(), oldest.batch);
                }
            }
        }
        for (TableSlices table : List.copyOf(tables.values())) {
            int idleRounds = table.idleRounds();
            if (idleRounds > MOST_IDLE_ROUNDS) {
                tables.remove(table.schema().id(), table);
                table.release();
            } else if (idleRounds > 0) {
                table.overlay().clear();
            } else {
                table.overlay().trim(oldest.batch, oldest.position);
            }
        }
    }

    private void keepUp(KeptSlice slice, TablesAtBatch served, long batch) {
        try {
            slice.keepUp(served, batch, MOST_IDLE_ROUNDS, new Reading(caches.storage(), Cancellation.NONE));
        } catch (MissingFileException | CorruptDataException | ReadException _) {
            // If that matters, the next query for this tenant will meet it and say so.
            slice.drop();
        }
    }

    /** The segments that the table's overlay needs, some of which the table itself no longer has. */
    public List<Part> partsInUse(int tableId) {
        TableSlices table = tables.get(tableId);
        return table == null ? List.of() : table.overlay().parts();
    }

    /** What all overlays take. */
    public long overlayBytes() {
        return overlayBytes.get();
    }

    public void release() {
        tables.values().forEach(TableSlices::release);
    }
}
