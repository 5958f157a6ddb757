package io.tidewater.scan.view;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.FeedPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The pages of one feed that queries have read, held in the memory cache like any column. */
final class CachedPages {
    private static final int READS_AT_ONCE = 64;

    /** With the statistics that queries go on to decode. */
    private static final int HEAP_FOR_EACH_STORED_BYTE = 4;

    private record Loaded(PartTree parts, long retainedBytes) implements BoundedCache.Weighed {}

    private final Storage storage;
    private final Map<Extent, BoundedCache.Slot<Loaded>> slots = new ConcurrentHashMap<>();

    CachedPages(Storage storage) {
        this.storage = storage;
    }

    /** The statement is charged for them, since it holds them even if the cache lets them go. */
    List<PartTree> read(List<FeedPage> pages) {
        Work.charge(pages.stream().mapToLong(CachedPages::heapBytes).sum());
        List<PartTree> trees = new ArrayList<>();
        for (List<FeedPage> wave : Lists.partition(pages, READS_AT_ONCE)) {
            trees.addAll(
                    wave.stream().allMatch(page -> slot(page).peek() != null)
                            ? Lists.transform(wave, this::read)
                            : Waits.forStore(() -> storage.environment().inParallel(wave, this::read)));
        }
        return trees;
    }

    /** Forgets the pages that the cache has evicted, or all of them. */
    void sweep(boolean all) {
        if (all) {
            slots.values().forEach(BoundedCache.Slot::clear);
        }
        slots.values().removeIf(slot -> !slot.isClaimed());
    }

    private static long heapBytes(FeedPage page) {
        return (long) HEAP_FOR_EACH_STORED_BYTE * page.extent().length();
    }

    private BoundedCache.Slot<Loaded> slot(FeedPage page) {
        return slots.computeIfAbsent(page.extent(), _ -> storage.memory().newSlot());
    }

    private PartTree read(FeedPage page) {
        Extent extent = page.extent();
        return slot(page)
                .get(() -> new Loaded(
                        PartTree.EMPTY.next(storage.decode(extent, page::decode).stream()
                                .<Part>map(Part.Feed::of)
                                .toList()),
                        heapBytes(page)))
                .parts();
    }
}
