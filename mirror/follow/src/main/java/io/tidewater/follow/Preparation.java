package io.tidewater.follow;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.scan.index.PageKeeper;
import io.tidewater.scan.snapshot.History;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.CachedFile;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.scan.view.Warmer;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Warms the tables in use for what {@code live} is about to serve: batches ahead of its position, and new versions. */
final class Preparation {
    private static final Duration BATCH_LIMIT = Duration.ofSeconds(2);
    /** For so long it goes on fetching pages before it looks at the version and its buckets again. */
    private static final Duration PAGES_LIMIT = Duration.ofSeconds(2);

    private static final Duration TENANTS_LIMIT = Duration.ofSeconds(30);
    private static final int TABLES_AT_ONCE = 4;

    private final Timeline timeline;
    private final TableCaches caches;
    private volatile CompletableFuture<Void> nextFetch = new CompletableFuture<>();
    private volatile long fetchedBatch;
    private volatile boolean isPreparedForTenants;
    private long tailsBatch;
    private long warmedBatch;
    private Set<Integer> warmedTables = Set.of();

    Preparation(Timeline timeline) {
        this.timeline = timeline;
        caches = timeline.caches();
        warmedBatch = timeline.history().servedBatch();
        fetchedBatch = warmedBatch;
    }

    /**
     * Does what every tenant's query would otherwise wait for, so nothing slower shares its thread. For one thread at a time.
     * Returns false if there was nothing to do.
     */
    boolean fetchBatches() {
        History history = timeline.history();
        if (fetchedBatch >= history.headBatch()) {
            return false;
        }
        MirrorSnapshot head = history.at(caches, history.headBatch());
        try {
            List<TableParts> tables =
                    caches.inUse(head::has).stream().map(head::parts).toList();
            new Warmer(caches, BATCH_LIMIT).fetch(files(tables, pendingAfter(fetchedBatch, tables)));
        } finally {
            fetchedBatch = history.headBatch();
            CompletableFuture<Void> awaited = nextFetch;
            nextFetch = new CompletableFuture<>();
            awaited.complete(null);
        }
        return true;
    }

    /** Adds what has been fetched to the tails, while the next batches are being fetched. Otherwise as {@link #fetchBatches}. */
    boolean extendTails() {
        long through = fetchedBatch;
        History history = timeline.history();
        if (tailsBatch >= through) {
            return false;
        }
        tailsBatch = through;
        caches.tails().follow(history.at(caches, Math.max(through, history.servedBatch())));
        return true;
    }

    CompletableFuture<Void> nextFetch() {
        return nextFetch;
    }

    /** Decodes and masks what has been fetched, as scans have lately needed it. Otherwise as {@link #fetchBatches}. */
    boolean warmBatches() {
        long through = fetchedBatch;
        History history = timeline.history();
        long after = warmedBatch;
        warmedBatch = through;
        if (after >= through) {
            return false;
        }
        var warmer = new Warmer(caches, BATCH_LIMIT);
        MirrorSnapshot head = history.at(caches, Math.max(through, history.servedBatch()));
        List<TableParts> tables =
                caches.inUse(head::has).stream().map(head::parts).toList();
        decode(warmer, tables, pendingAfter(after, tables));
        mask(warmer, history, Math.max(after + 1, history.servedBatch()), through);
        return true;
    }

    private static List<List<Part>> pendingAfter(long batch, List<TableParts> tables) {
        return tables.stream()
                .map(table -> table.pending().stream()
                        .filter(part -> part instanceof Part.Pending pending && pending.through() > batch)
                        .map(Part.class::cast)
                        .toList())
                .toList();
    }

    /**
     * Fetches the pending segments of tables that have just come into use. Every mask needs their keys, and a query would
     * ask for them one after another. For one thread at a time.
     */
    void warmNewTables(Duration limit) {
        MirrorSnapshot live = timeline.history().served(caches);
        List<Integer> inUse = caches.inUse(live::has);
        List<Map.Entry<Part, CachedFile>> pending = new ArrayList<>();
        for (int tableId : inUse) {
            if (!warmedTables.contains(tableId)) {
                TableParts table = live.parts(tableId);
                TableView view = caches.view(table.table());
                table.pending().forEach(part -> pending.add(Map.entry(part, view.file(part))));
            }
        }
        warmedTables = Set.copyOf(inUse);
        pending.sort(
                Map.Entry.comparingByKey(Comparator.comparingLong(Part::recency).reversed()));
        new Warmer(caches, limit).fetch(Lists.transform(pending, Map.Entry::getValue));
    }

    /** Whether {@link #prepareForTenants} has ended, however well. */
    boolean isPreparedForTenants() {
        return isPreparedForTenants;
    }

    /**
     * Does once what the first tenants' queries would all wait for, without waiting for any to come: it loads the deletes and sieves of the
     * tables with an index by tenant, and builds their tails. For one thread at a time.
     */
    void prepareForTenants() {
        if (isPreparedForTenants) {
            return;
        }
        Environment environment = caches.storage().environment();
        try {
            Queue<Integer> tableIds = new ConcurrentLinkedQueue<>(noteTenantsIndexes());
            var _ = environment.inParallel(
                    Collections.nCopies(Math.min(tableIds.size(), TABLES_AT_ONCE), tableIds), shared -> {
                        for (Integer id; (id = shared.poll()) != null; ) {
                            prepareTable(id);
                        }
                        return shared;
                    });
        } finally {
            isPreparedForTenants = true;
        }
    }

    /** Has them count as read, so that each version is prepared for them from now on. Returns their tables' ids. */
    private List<Integer> noteTenantsIndexes() {
        Set<Integer> tableIds = new TreeSet<>();
        for (TableState table : timeline.history().version().tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                if (index.definition().byTenant()) {
                    caches.of(table.id()).readIndexIds().add(index.definition().id());
                    tableIds.add(table.id());
                }
            }
        }
        return List.copyOf(tableIds);
    }

    /** The tail is built while the deletes are fetched. A last round makes their sieves, and adds what has been committed meanwhile. */
    private void prepareTable(int tableId) {
        var warmer = new Warmer(caches, TENANTS_LIMIT);
        MirrorSnapshot first = timeline.history().served(caches);
        if (!first.has(tableId)) {
            return;
        }
        TableParts table = first.parts(tableId);
        List<Runnable> jobs = List.of(
                () -> {
                    warmer.fetch(files(List.of(table), List.of(List.copyOf(table.pending()))));
                    prepareIndexesNow(tableId);
                },
                () -> warmer.fetchDeletes(table));
        var _ = caches.storage().environment().inParallel(jobs, job -> {
            job.run();
            return job;
        });
        prepareIndexesNow(tableId);
    }

    private void prepareIndexesNow(int tableId) {
        MirrorSnapshot live = timeline.history().served(caches);
        if (live.has(tableId)) {
            caches.indexedTables().of(live, tableId).prepare();
        }
    }

    /** See {@link PageKeeper#step}. */
    boolean keepPages(BucketRanks ranks) {
        MirrorSnapshot live = timeline.history().served(caches);
        return caches.runPages()
                .keeper()
                .step(live.state().tables(), ranks, Set.copyOf(caches.inUse(live::has)), PAGES_LIMIT);
    }

    void warmRecentFiles(Duration limit) {
        MirrorSnapshot live = timeline.history().served(caches);
        List<TableParts> tables = Lists.transform(caches.inUse(live::has), live::parts);
        var warmer = new Warmer(caches, limit);
        tables.forEach(warmer::fetchDeletes);
        prepareIndexes(live);
        warmer.fetchRecent(tables);
    }

    /**
     * Warms the files that the version brings, for at most the limit. It must be one that can be adopted.
     *
     * @param indexesLimit for the pages and deletes that come first. Every tenant would wait for those, while the old version serves all.
     */
    void warmVersion(MirrorState version, Duration indexesLimit, Duration limit) {
        var ofIndexes = new Warmer(caches, indexesLimit);
        var warmer = new Warmer(caches, limit);
        History history = timeline.history();
        if (!history.canAdopt(version)) {
            return;
        }
        MirrorSnapshot before = history.served(caches);
        // Once the version is adopted, the batches that it has compacted can no longer be told apart.
        caches.tails().follow(history.at(caches, version.compacted().batch().value()));
        MirrorSnapshot after = history.adopt(version).served(caches);
        List<TableParts> tables = new ArrayList<>();
        List<List<Part>> added = new ArrayList<>();
        for (int tableId : caches.inUse(after::has)) {
            Set<Part.Identity> known = new HashSet<>();
            before.parts(tableId).all().forEach(part -> known.add(part.identity()));
            tables.add(after.parts(tableId));
            added.add(after.parts(tableId).all().reversed().stream()
                    .filter(part -> !known.contains(part.identity()))
                    .toList());
        }
        caches.runPages()
                .keeper()
                .prepare(
                        history.version().tables(),
                        version.tables(),
                        Set.copyOf(caches.inUse(after::has)),
                        indexesLimit);
        tables.forEach(ofIndexes::fetchDeletes);
        prepareIndexes(after);
        List<List<Part>> whole = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            TableParts table = tables.get(i);
            whole.add(added.get(i).stream()
                    .filter(part -> warmer.fetchesWhole(table, part))
                    .toList());
        }
        warmer.fetch(files(tables, whole));
        decode(warmer, tables, added);

        // The first pass takes long enough for further batches to arrive.
        for (int pass = 0; pass < 2 && timeline.history().canAdopt(version); pass++) {
            History adopted = timeline.history().adopt(version);
            mask(warmer, adopted, adopted.servedBatch(), adopted.headBatch());
        }
    }

    private void prepareIndexes(MirrorSnapshot snapshot) {
        caches.inUse(snapshot::has)
                .forEach(id -> caches.indexedTables().of(snapshot, id).prepare());
    }

    private List<CachedFile> files(List<TableParts> tables, List<List<Part>> added) {
        List<CachedFile> files = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            files.addAll(Lists.transform(added.get(i), caches.view(tables.get(i).table())::file));
        }
        return files;
    }

    private static void decode(Warmer warmer, List<TableParts> tables, List<List<Part>> added) {
        for (int i = 0; i < tables.size(); i++) {
            warmer.decode(tables.get(i).table(), added.get(i));
        }
    }

    private void mask(Warmer warmer, History history, long firstBatch, long through) {
        long lastBatch = Math.min(through, history.servedBatch() + TableView.MASKS_AHEAD);
        for (long batch = firstBatch; batch <= lastBatch; batch++) {
            MirrorSnapshot snapshot = history.at(caches, batch);
            caches.inUse(snapshot::has).forEach(tableId -> warmer.mask(snapshot.parts(tableId)));
        }
    }
}
