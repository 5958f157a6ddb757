package io.tidewater.scan.view;

import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of an open file. Each is unpacked when it is first asked for, and cached by itself. A node reads only its stripes of a
 * large table, or the groups that a join's keys lead to, and all of that table's would fill its heap.
 */
final class FileGroups implements Weighed {
    private static final int BYTES_PER_GROUP = 64;

    private final CachedFile file;
    private final FileIndex.Packed index;
    private final Column key;

    /** The least and the greatest value of that column in each group. */
    private final List<@Nullable Value> bounds = new ArrayList<>();

    private final AtomicReferenceArray<@Nullable Slot<CachedGroup>> slots;

    /** @param key the first column of the table's key */
    FileGroups(CachedFile file, ByteSource source, Column key) {
        this.file = file;
        this.key = key;
        index = new FileIndex.Packed(file.description(), source, group -> {
            ColumnStats stats = group.stats(key);
            bounds.add(stats.min());
            bounds.add(stats.max());
        });
        slots = new AtomicReferenceArray<>(index.size());
    }

    int size() {
        return index.size();
    }

    CachedGroup get(int place) {
        Slot<CachedGroup> slot;
        while ((slot = slots.get(place)) == null) {
            slots.compareAndSet(place, null, file.newSlot());
        }
        CachedGroup cached = slot.getIfPresent();
        return cached != null ? cached : slot.get(() -> new CachedGroup(file, index.rowGroup(place), false));
    }

    /** It is not cached unless it was before. */
    CachedGroup peek(int place) {
        Slot<CachedGroup> slot = slots.get(place);
        CachedGroup cached = slot == null ? null : slot.peek();
        return cached != null ? cached : new CachedGroup(file, index.rowGroup(place), false);
    }

    /** The places of at least those in which the filter's conditions on the key can hold. */
    int[] sift(Predicate filter) {
        int[] kept = IntStream.range(0, size()).toArray();
        int count = kept.length;
        for (Predicate term : filter instanceof Predicate.All all ? all.terms() : List.of(filter)) {
            if (term instanceof Predicate.Within within
                    && within.column().id() == key.id()
                    && within.column().type().equals(key.type())
                    && ValueOrder.of(key.type()) != ValueOrder.FLOATS) {
                count = sift(within, kept, count);
            }
        }
        return Arrays.copyOf(kept, count);
    }

    private int sift(Predicate.Within term, int[] places, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            Value min = bounds.get(2 * places[i]);
            Value max = bounds.get(2 * places[i] + 1);
            if (min == null || max == null || term.values().covers(min, max) != Verdict.NONE) {
                places[kept++] = places[i];
            }
        }
        return kept;
    }

    @Override
    public long retainedBytes() {
        return index.retainedBytes() + (long) BYTES_PER_GROUP * size();
    }

    @Override
    public void evicted() {
        for (int place = 0; place < size(); place++) {
            Slot<CachedGroup> slot = slots.get(place);
            if (slot != null) {
                slot.clear();
            }
        }
    }
}
