package io.tidewater.query.snapshot;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.query.view.CachedFile;
import io.tidewater.query.view.Part;
import io.tidewater.query.view.TableView;
import io.tidewater.query.view.Warmer;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Warms the tables in use for what {@code live} is about to serve: batches ahead of its position, and new versions. */
final class Preparation {
    private static final Duration BATCH_LIMIT = Duration.ofSeconds(2);

    private final Timeline timeline;
    private final TableCaches caches;
    private long warmedBatch;
    private Set<Integer> warmedTables = Set.of();

    Preparation(Timeline timeline) {
        this.timeline = timeline;
        caches = timeline.caches();
        warmedBatch = timeline.history().servedBatch();
    }

    /** For one thread at a time. Returns false if there was nothing to do. */
    boolean warmBatches() {
        History history = timeline.history();
        long after = warmedBatch;
        if (after >= history.headBatch()) {
            return false;
        }
        warmedBatch = history.headBatch();
        var warmer = new Warmer(caches.storage(), BATCH_LIMIT);
        MirrorSnapshot head = history.at(caches, history.headBatch());
        List<TableView> views = caches.inUse(head).stream().map(head::view).toList();
        prepare(
                warmer,
                views,
                Lists.transform(
                        views,
                        view -> view.pending().stream()
                                .filter(part -> part instanceof Part.Pending pending && pending.through() > after)
                                .map(Part.class::cast)
                                .toList()));
        mask(warmer, history, Math.max(after + 1, history.servedBatch()));
        return true;
    }

    /**
     * Fetches the pending segments of tables that have just come into use. Every mask needs their keys, and a query would
     * ask for them one after another. For one thread at a time.
     */
    void warmNewTables(Duration limit) {
        MirrorSnapshot live = timeline.history().served(caches);
        List<Integer> inUse = caches.inUse(live);
        List<Part> pending = new ArrayList<>();
        for (int tableId : inUse) {
            if (!warmedTables.contains(tableId)) {
                pending.addAll(live.view(tableId).pending());
            }
        }
        warmedTables = Set.copyOf(inUse);
        pending.sort(Comparator.comparingLong(Part::recency).reversed());
        new Warmer(caches.storage(), limit).fetch(pending);
    }

    /** Warms the files that the version brings, for at most the limit. It must be one that can be adopted. */
    void warmVersion(MirrorState version, Duration limit) {
        var warmer = new Warmer(caches.storage(), limit);
        History history = timeline.history();
        if (!history.canAdopt(version)) {
            return;
        }
        MirrorSnapshot before = history.served(caches);
        MirrorSnapshot after = history.adopt(version).served(caches);
        List<TableView> views = new ArrayList<>();
        List<List<Part>> added = new ArrayList<>();
        for (int tableId : caches.inUse(after)) {
            Set<CachedFile> known = Sets.newIdentityHashSet();
            before.view(tableId).parts().forEach(part -> known.add(part.file()));
            views.add(after.view(tableId));
            added.add(after.view(tableId).parts().reversed().stream()
                    .filter(part -> !known.contains(part.file()))
                    .toList());
        }
        prepare(warmer, views, added);
        views.forEach(warmer::fetchDeletes);
        // The first pass takes long enough for further batches to arrive.
        for (int pass = 0; pass < 2 && timeline.history().canAdopt(version); pass++) {
            History adopted = timeline.history().adopt(version);
            mask(warmer, adopted, adopted.servedBatch());
        }
    }

    private static void prepare(Warmer warmer, List<TableView> views, List<List<Part>> added) {
        warmer.fetch(added.stream().flatMap(List::stream).toList());
        for (int i = 0; i < views.size(); i++) {
            warmer.decode(views.get(i), added.get(i));
        }
    }

    private void mask(Warmer warmer, History history, long firstBatch) {
        long lastBatch = Math.min(history.headBatch(), history.servedBatch() + TableView.MASKS_AHEAD);
        for (long batch = firstBatch; batch <= lastBatch; batch++) {
            MirrorSnapshot snapshot = history.at(caches, batch);
            caches.inUse(snapshot).forEach(tableId -> warmer.mask(snapshot.view(tableId)));
        }
    }
}
