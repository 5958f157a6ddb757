package io.tidewater.scan.view;

import com.google.common.collect.Comparators;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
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

    /** The least and the greatest value of that column in each group. Empty unless all are known, and rise. */
    private final List<Value> bounds = new ArrayList<>();

    private final AtomicReferenceArray<@Nullable Slot<CachedGroup>> slots;

    /** @param key the first column of the table's key */
    FileGroups(CachedFile file, ByteSource source, Column key) {
        this.file = file;
        this.key = key;
        index = new FileIndex.Packed(file.description(), source, group -> {
            ColumnStats stats = group.stats(key);
            Stream.of(stats.min(), stats.max()).filter(Objects::nonNull).forEach(bounds::add);
        });
        ValueOrder order = ValueOrder.of(key.type());
        if (bounds.size() < 2 * index.size() || order == ValueOrder.FLOATS || !Comparators.isInOrder(bounds, order)) {
            bounds.clear();
        }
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
    List<Integer> sift(Predicate filter) {
        List<ValueSet> sets = new ArrayList<>(2);
        for (Predicate term : filter instanceof Predicate.All all ? all.terms() : List.of(filter)) {
            if (term instanceof Predicate.Within(Column column, ValueSet values)
                    && column.id() == key.id()
                    && column.type().equals(key.type())
                    && !bounds.isEmpty()) {
                sets.add(values);
            }
        }
        List<Integer> places = new ArrayList<>();
        sift(sets, 0, size(), places);
        return places;
    }

    private void sift(List<ValueSet> sets, int from, int to, List<Integer> places) {
        for (ValueSet set : sets) {
            if (set.covers(bounds.get(2 * from), bounds.get(2 * to - 1)) == Verdict.NONE) {
                return;
            }
        }
        if (to - from == 1) {
            places.add(from);
        } else {
            sift(sets, from, (from + to) >>> 1, places);
            sift(sets, (from + to) >>> 1, to, places);
        }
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
