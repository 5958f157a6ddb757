package io.tidewater.scan.view;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Usage.Habit;
import io.tidewater.scan.view.Usage.Need;
import io.tidewater.table.schema.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Prepares views before they are served, for a limited time. It only does early what a query would do on first touch,
 * so no answer depends on it.
 */
public final class Warmer {
    private static final int PARALLEL_FETCHES = 12;
    /** A large table has thousands of files with deletes, which mostly take a few dozen kilobytes. */
    private static final int PARALLEL_SMALL_FETCHES = 32;

    /** Small files this close together in a pack are fetched in one request. */
    private static final int MAX_GAP_BYTES = 64 << 10;

    /** The share of either cache that one round may fill. */
    private static final int CACHE_SHARE = 4;

    /** About what a decoded value, with its share of an index, takes. */
    private static final int BYTES_PER_VALUE = 4;

    /** Masks are kept current for at most this many of a table's newest row groups. */
    private static final int MAX_MASKED_GROUPS = 4096;

    private static final int FEW_MASKED_GROUPS = 32;

    private final TableCaches caches;
    private final Storage storage;
    private final Environment environment;
    private final long deadlineNanos;

    public Warmer(TableCaches caches, Duration limit) {
        this.caches = caches;
        storage = caches.storage();
        environment = storage.environment();
        deadlineNanos = environment.nanoTime() + limit.toNanos();
    }

    /** Brings the files' bytes into the cache. */
    public void fetch(List<CachedFile> files) {
        List<Runnable> requests = new ArrayList<>();
        Map<String, List<CachedBytes>> packed = new TreeMap<>();
        long budget = storage.disk().roomBytes() / CACHE_SHARE;
        for (CachedFile file : files) {
            if (!file.isHeldWhole() && file.bytes() instanceof CachedBytes bytes && bytes.size() <= budget) {
                budget -= bytes.size();
                if (bytes.size() <= CachedBytes.BLOCK_BYTES) {
                    packed.computeIfAbsent(bytes.key(), _ -> new ArrayList<>()).add(bytes);
                } else {
                    requests.addAll(bytes.blockLoads());
                }
            }
        }
        packed.values().forEach(pack -> addRanges(pack, requests));
        run(requests, PARALLEL_FETCHES);
    }

    /**
     * Fetches recent files that came before this node or its first query did, newest first, as far as the disk cache has room.
     * Lookups by key would otherwise meet each of their chunks cold.
     */
    public void fetchRecent(List<TableParts> tables) {
        List<Map.Entry<Long, CachedFile>> missing = new ArrayList<>();
        for (TableParts table : tables) {
            TableCache cache = caches.of(table.table().schema().id());
            for (Part part : table.matching(rows -> cache.isRecent(rows.recency()))) {
                if (part instanceof Part.Target
                        && fetchesWhole(table, part)
                        && part.file().length() > CachedBytes.BLOCK_BYTES) {
                    missing.add(Map.entry(
                            part.recency(), cache.file(part, table.table().schema())));
                }
            }
        }
        missing.removeIf(entry -> entry.getValue().isHeldWhole());
        missing.sort(Map.Entry.<Long, CachedFile>comparingByKey().reversed());
        List<CachedFile> fitting = new ArrayList<>();
        long room = storage.disk().roomForRecents();
        for (Map.Entry<Long, CachedFile> entry : missing) {
            room -= entry.getValue().description().length();
            if (room >= 0) {
                fitting.add(entry.getValue());
            }
        }
        // A disk that keeps nothing would have the same files fetched for ever.
        if (storage.diskProblem().isEmpty()) {
            fetch(fitting);
        }
    }

    /** Tenants read their indexes, and scans only some columns. So such a table's large files are wanted whole only by lookups. */
    public boolean fetchesWhole(TableParts table, Part part) {
        return !(part instanceof Part.Target)
                || part.file().length() <= CachedBytes.BLOCK_BYTES
                || table.version().stream()
                        .flatMap(version -> version.indexes().values().stream())
                        .noneMatch(index -> index.definition().byTenant())
                || caches.view(table.table()).usage().hasFrequentLookups();
    }

    /** Loads the stored deletes of the target files that queries have opened. A run may lead to any file, so with an index it loads all that fit. */
    public void fetchDeletes(TableParts table) {
        TableView view = caches.view(table.table());
        CachedDeletes deletes = caches.of(table.table().schema().id()).deletes();
        List<Runnable> requests = new ArrayList<>();
        boolean indexed =
                table.version().filter(version -> !version.indexes().isEmpty()).isPresent();
        for (Part part : table.all().reversed()) {
            if (part instanceof Part.Target target && !deletes.vectors().isAtHand(target.deletes())) {
                boolean open = view.file(target).isOpen();
                if (open || (indexed && deletes.vectors().hasRoom())) {
                    requests.add(() -> {
                        if (open || deletes.vectors().hasRoom()) {
                            deletes.stored(target);
                        }
                    });
                }
            }
        }
        run(requests, PARALLEL_SMALL_FETCHES);
    }

    /** Opens new parts of the view, and decodes and indexes the columns that its scans habitually need. */
    public void decode(TableAt table, List<? extends Part> parts) {
        TableView view = caches.view(table);
        Map<Need, Habit> habits = view.usage().habits();
        long budget = storage.pieces().budget().capacityBytes() / CACHE_SHARE;
        parts.forEach(view::readIndexAhead);
        for (Part part : parts) {
            if (budget < 0 || isOverdue()) {
                return;
            }
            List<Group> groups = List.copyOf(view.groups(part));
            if (part instanceof Part.Pending && caches.of(table.schema().id()).hasLookups()) {
                view.makeKeyBloom(part);
            }
            Map<Column, List<Group>> needed = new LinkedHashMap<>();
            for (Column column : table.schema().columns()) {
                needed.put(column, reached(habits.get(new Need(Need.Kind.VALUES, column.id())), groups));
            }
            needed.forEach((column, some) -> view.readAhead(some, List.of(column)));
            for (Map.Entry<Column, List<Group>> entry : needed.entrySet()) {
                Column column = entry.getKey();
                Habit indexes = habits.get(new Need(Need.Kind.INDEX, column.id()));
                for (Group group : isOverdue() ? List.<Group>of() : entry.getValue()) {
                    budget -= (long) BYTES_PER_VALUE * group.rows();
                    prepare(group, column, indexes != null && indexes.reaches(group));
                }
            }
        }
    }

    /**
     * Brings the masks that the view's scans habitually need up to its position. One step over many batches costs less than a step for
     * each, so only scans that come more often get many, and a node's shares get none. One that picks a few groups from a long history
     * gets about as many of the newest.
     */
    public void mask(TableParts table) {
        TableView view = caches.view(table.table());
        Habit habit = view.usage().habits().get(Need.MASKS);
        if (habit == null || !habit.shares().isEmpty()) {
            return;
        }
        int budget = Math.min(
                2 * habit.groups(), view.usage().isFrequent(Need.MASKS) ? MAX_MASKED_GROUPS : FEW_MASKED_GROUPS);
        for (Part part : table.matching(rows -> rows.recency() >= habit.reach()).reversed()) {
            if (view.file(part).isOpen()) {
                for (Group group : view.groups(part)) {
                    if (budget-- == 0 || isOverdue()) {
                        return;
                    }
                    view.maskAhead(group);
                }
            }
        }
    }

    private static List<Group> reached(@Nullable Habit habit, List<Group> groups) {
        return habit == null
                ? List.of()
                : groups.stream().filter(habit::reaches).toList();
    }

    private static void prepare(Group group, Column column, boolean indexed) {
        group.column(column);
        if (indexed) {
            group.cached().buildIndex(column);
        }
    }

    private void addRanges(List<CachedBytes> files, List<Runnable> requests) {
        files.sort(Comparator.comparingLong(CachedBytes::offset));
        for (int first = 0, next = 1; first < files.size(); first = next++) {
            long start = files.get(first).offset();
            while (next < files.size()
                    && files.get(next).offset() - end(files.get(next - 1)) <= MAX_GAP_BYTES
                    && end(files.get(next)) - start <= CachedBytes.BLOCK_BYTES) {
                next++;
            }
            List<CachedBytes> run = files.subList(first, next);
            requests.add(() -> {
                byte[] range = storage.fetch(run.getFirst().key(), start, Math.toIntExact(end(run.getLast()) - start));
                run.forEach(file -> file.fillFrom(range, start));
            });
        }
    }

    private static long end(CachedBytes file) {
        return file.offset() + file.size();
    }

    private void run(List<Runnable> requests, int threads) {
        Queue<Runnable> queue = new ConcurrentLinkedQueue<>(requests);
        environment.inParallel(Collections.nCopies(Math.min(requests.size(), threads), queue), shared -> {
            for (Runnable request; !isOverdue() && (request = shared.poll()) != null; ) {
                request.run();
            }
            return shared;
        });
    }

    private boolean isOverdue() {
        return environment.nanoTime() - deadlineNanos > 0;
    }
}
