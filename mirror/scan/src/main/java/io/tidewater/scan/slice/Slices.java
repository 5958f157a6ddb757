package io.tidewater.scan.slice;

import com.google.common.collect.Comparators;
import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.base.Environment;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.Errands;
import io.tidewater.scan.cache.LocalBytes;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All slices of one loading of the logs, and their upkeep. */
public final class Slices {
    private static final Logger LOG = LoggerFactory.getLogger(Slices.class);

    /** How often {@link #keepUp} does its work. */
    private static final Duration ROUND = Duration.ofSeconds(5);
    /** How long overlays hold a change that has been compacted. By then its file has been applied and has its runs. */
    private static final Duration REACH = Duration.ofSeconds(20);
    /** Ten minutes. */
    static final int MOST_IDLE_ROUNDS = 120;

    /** They mostly wait for the store. */
    private static final int MOST_LOADS_AHEAD = 16;

    /** They end a round that is late, since the store keeps the overlays' segments only for so long. */
    private static final int THREADS_WHEN_LATE = 8;

    private static final int SHARE_OF_FREE_HEAP = 3;
    private static final int SHARE_OF_FREE_DISK = 8;

    private record Mark(long nanos, long batch, long position) {}

    private final TableCaches caches;
    private final Map<Integer, TableSlices> tables = new ConcurrentHashMap<>();
    private final AtomicLong overlayBytes = new AtomicLong();
    private final AtomicLong loads = new AtomicLong();
    private final Errands loadsAhead;
    private final SliceRoom heapRoom;
    private final SliceRoom diskRoom;
    /** What was served at each of the last rounds. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    public Slices(TableCaches caches) {
        this.caches = caches;
        loadsAhead = new Errands(caches.storage().environment().io(), MOST_LOADS_AHEAD, 16 * MOST_LOADS_AHEAD);
        heapRoom = new SliceRoom(caches.storage().memory(), SHARE_OF_FREE_HEAP, KeptSlice::heapBytes);
        diskRoom = new SliceRoom(caches.storage().disk(), SHARE_OF_FREE_DISK, KeptSlice::storedBytes);
    }

    SliceRoom heapRoom() {
        return heapRoom;
    }

    SliceRoom diskRoom() {
        return diskRoom;
    }

    /** It may not {@linkplain TableSlices#serves serve} a snapshot from before the table's columns last changed. */
    TableSlices of(TableAt table) {
        TableSlices known = tables.get(table.schema().id());
        return known != null && known.lastsUntil(table) ? known : replace(table);
    }

    /** Null if no slice can be made by the column. */
    @Nullable
    SearchedColumn searched(TablesAtBatch at, int tableId, int columnId) {
        if (!at.has(tableId)) {
            return null;
        }
        TableAt table = at.parts(tableId).table();
        return table.wholeBatch() && of(table).serves(table.schema(), ImmutableIntArray.of(columnId))
                ? of(table).by(columnId)
                : null;
    }

    public Tenants tenants(TablesAtBatch at, int tableId, int columnId) {
        SearchedColumn named = searched(at, tableId, columnId);
        return named == null ? Tenants.NONE : new TenantLoader(this, at, named);
    }

    void loadSoon(Runnable load) {
        loadsAhead.offer(load);
    }

    void noteLoaded() {
        loads.incrementAndGet();
    }

    /** How many slices have been read from runs or files. */
    public long loads() {
        return loads.get();
    }

    private synchronized TableSlices replace(TableAt table) {
        TableSlices known = tables.get(table.schema().id());
        if (known != null) {
            if (known.lastsUntil(table)) {
                return known;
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

                table.searchedColumns().forEach(column -> column.noteDemand(served, caches.indexDemand()));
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
        // While there is room, what is not compacted stays, since a scan would meet each of its many segments. No new
        // file
        // then has changes from both sides of an overlay's start.
        marks.add(
                crowded
                        ? new Mark(now, start.batch(), start.position().value())
                        : new Mark(
                                now,
                                start.compactedBatch(),
                                start.compactedPosition().value()));
        long reach =
                crowded ? 0 : Comparators.min(REACH, retention.dividedBy(2)).toNanos();
        Mark oldest = new Mark(now, 0, 0);
        while (marks.size() > 1 && now - marks.getFirst().nanos >= reach) {
            oldest = marks.removeFirst();
        }
        restoreReserves();
        Queue<KeptSlice> left = new ConcurrentLinkedQueue<>();
        for (TableSlices table : tables.values()) {
            for (SearchedColumn column : table.searchedColumns()) {
                column.noteRound();
                column.present().trim(oldest.batch);
                left.addAll(column.slices());
            }
        }
        keepUp(left, served, oldest.batch);
        caches.chunkStore().sweep();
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

    /** For whoever loads faster than rounds of upkeep make room. */
    void makeRoom() {
        if (diskRoom.isCrowded() || heapRoom.isCrowded()) {
            restoreReserves();
        }
    }

    private void restoreReserves() {
        List<KeptSlice> all = tables.values().stream()
                .flatMap(table -> table.searchedColumns().stream())
                .flatMap(column -> column.slices().stream())
                .flatMap(KeptSlice::family)
                .toList();
        diskRoom.restoreReserve(all);
        heapRoom.restoreReserve(all);
    }

    private void keepUp(Queue<KeptSlice> left, Supplier<? extends TablesAtBatch> served, long batch) {
        Environment environment = caches.storage().environment();
        long start = environment.nanoTime();
        while (!left.isEmpty() && environment.nanoTime() - start < ROUND.toNanos()) {
            keepUp(left.remove(), served.get(), batch);
        }
        environment.inParallel(Collections.nCopies(Math.min(left.size(), THREADS_WHEN_LATE), left), queue -> {
            for (KeptSlice slice; (slice = queue.poll()) != null; ) {
                keepUp(slice, served.get(), batch);
            }
            return queue;
        });
        Duration taken = Duration.ofNanos(environment.nanoTime() - start);
        if (taken.compareTo(REACH) > 0) {
            LOG.info("Bringing idle slices up to date took {} s", taken.toSeconds());
        }
    }

    private void keepUp(KeptSlice slice, TablesAtBatch served, long batch) {
        try {
            slice.keepUp(served, batch, new Reading(caches.storage(), Cancellation.NONE));
        } catch (MissingFileException | CorruptDataException | ReadException | LocalBytes.Lost _) {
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
