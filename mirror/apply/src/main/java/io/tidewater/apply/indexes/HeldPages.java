package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.EncodedPage;
import io.tidewater.table.page.PartEncoder;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The entries of a run that is being written, packed in memory as batches that are each sorted. Large tenants' pages are kept
 * apart, so that they can be stored early, a part at a time. Many threads may use it at once.
 */
final class HeldPages {
    /** The pages of one value, from many batches. */
    record Chain(Value value, List<EncodedPage> pages) {}

    /** Larger arrays would each take whole regions of the heap. */
    private static final int HELD_PART_BYTES = 256 << 10;

    /** What a page takes beside its bytes, also while it is merged. */
    private static final int PAGE_OVERHEAD_BYTES = 400;

    /** While room is short, a value leaves with this share of a full part. Smaller parts would swell the state. */
    private static final int LEAST_PART_SHARE = 16;

    private static final class Growing {
        private final List<EncodedPage> pages = new ArrayList<>();
        private long bytes;
    }

    private final Limits limits;
    private final EntryLayout layout;
    private final Dictionaries dictionaries;
    private final boolean byTenant;
    private final List<List<RunPage.Held>> batches = new ArrayList<>();
    private final Map<Value, Growing> chains;
    private final Set<Value> left;
    private long bytes;

    HeldPages(Limits limits, EntryLayout layout, Dictionaries dictionaries) {
        this.limits = limits;
        this.layout = layout;
        this.dictionaries = dictionaries;
        byTenant = layout.sortColumn().equals(Labels.LABEL);
        chains = new TreeMap<>(layout.valueOrder());
        left = new TreeSet<>(layout.valueOrder());
    }

    /** Packs batches on one thread. Each is a short stretch of time, and so needs no more pages than hold it. */
    final class Packer {
        private final PageWriter writer = new PageWriter(limits, layout, dictionaries, 1, this::keep);
        private final List<EncodedPage> shared = new ArrayList<>();
        private final List<Chain> own = new ArrayList<>();

        void add(EntryBuffer batch) {
            writer.learn(batch);
            batch.sort();
            writer.add(batch, 0, batch.size());
            writer.endPage();
            hold(partsOf(shared), weight(shared), own);
            shared.clear();
            own.clear();
        }

        private void keep(EncodedPage page, Optional<Value> owner) {
            // Only labels have exact bounds, by which early parts find their places.
            if (byTenant && owner.isPresent()) {
                own.add(new Chain(owner.get(), List.of(page)));
            } else {
                shared.add(page);
            }
        }
    }

    private synchronized void hold(List<RunPage.Held> shared, long sharedBytes, List<Chain> own) {
        batches.add(shared);
        bytes += sharedBytes;
        for (Chain more : own) {
            Growing chain = chains.computeIfAbsent(more.value, _ -> new Growing());
            chain.pages.addAll(more.pages);
            chain.bytes += weight(more.pages);
            bytes += weight(more.pages);
        }
    }

    synchronized long bytes() {
        return bytes;
    }

    synchronized boolean isEmpty() {
        return batches.isEmpty();
    }

    /** The largest value's pages, if they fill a part, or if room is short and they are not too few. The caller stores them. */
    synchronized Optional<Chain> takeLeaving(long room) {
        long least = 4 * bytes > 3 * room ? limits.partBytes() / LEAST_PART_SHARE : limits.partBytes() * 7L / 8;
        Optional<Value> largest = chains.entrySet().stream()
                .max(Comparator.comparingLong(chain -> chain.getValue().bytes))
                .filter(chain -> chain.getValue().bytes >= least)
                .map(Map.Entry::getKey);
        return largest.map(value -> {
            Growing chain = requireNonNull(chains.remove(value));
            bytes -= chain.bytes;
            left.add(value);
            return new Chain(value, chain.pages);
        });
    }

    /** The values of which some pages have left, ascending. */
    synchronized List<Value> left() {
        return List.copyOf(left);
    }

    /** All that has not left. It is asked once, when no thread adds any more. */
    synchronized List<PageMerger.Input> takeAll() {
        List<PageMerger.Input> inputs = new ArrayList<>();
        List<RunPage.Held> own = new ArrayList<>();
        for (Growing chain : chains.values()) {
            own.addAll(partsOf(chain.pages));
            chain.pages.clear();
        }
        inputs.add(input(own));
        batches.forEach(parts -> inputs.add(input(parts)));
        return inputs;
    }

    PageMerger.Input inputOf(List<EncodedPage> pages) {
        return input(partsOf(pages));
    }

    private PageMerger.Input input(List<RunPage.Held> parts) {
        return new PageMerger.Input(
                parts.stream()
                        .flatMap(part -> part.pages(layout.sortColumn()).stream())
                        .toList(),
                PageMerger.Adoption.ALL);
    }

    private List<RunPage.Held> partsOf(List<EncodedPage> pages) {
        return Tiers.within(HELD_PART_BYTES, pages, page -> page.bytes().length).stream()
                .map(some -> {
                    var part = new PartEncoder(layout.page());
                    some.forEach(part::add);
                    return RunPage.Held.of(part.finish(), dictionaries);
                })
                .toList();
    }

    private static long weight(List<EncodedPage> pages) {
        return pages.stream()
                .mapToLong(page -> page.bytes().length + PAGE_OVERHEAD_BYTES)
                .sum();
    }
}
