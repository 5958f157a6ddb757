package io.tidewater.scan.index;

import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Labels;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decoded columns of runs' pages, in the memory cache. It favours links, since loading any tenant's children meets many of their pages. */
final class DecodedPages {
    private record Name(Extent page, Column column) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Name name && page.equals(name.page) && Objects.equals(column, name.column);
        }

        /** A column's own hash costs more than the rest of a lookup. */
        @Override
        public int hashCode() {
            return 31 * page.hashCode() + column.id();
        }
    }

    private record Cached(DecodedColumn values, Runnable onEviction) implements BoundedCache.Weighed {
        @Override
        public long retainedBytes() {
            return BYTES_PER_COLUMN + values.retainedBytes();
        }

        @Override
        public void evicted() {
            onEviction.run();
        }
    }

    private static final int BYTES_PER_COLUMN = 160;

    private final BoundedCache memory;
    private final Map<Name, BoundedCache.Slot<Cached>> slots = new ConcurrentHashMap<>();

    DecodedPages(BoundedCache memory) {
        this.memory = memory;
    }

    @Nullable
    DecodedColumn get(Extent page, Column column) {
        BoundedCache.Slot<Cached> slot = slots.get(new Name(page, column));
        Cached cached = slot == null ? null : slot.getIfPresent();
        return cached == null ? null : cached.values;
    }

    void put(Extent page, Column column, DecodedColumn values) {
        var name = new Name(page, column);
        boolean link = Labels.LINK_COLUMNS.contains(column);
        BoundedCache.Slot<Cached> slot = memory.newSlot(() -> link);
        if (slots.putIfAbsent(name, slot) == null) {
            slot.put(new Cached(values, () -> slots.remove(name, slot)));
        }
    }

    /** Frees the pages of all other objects. */
    void retain(Set<String> objects) {
        slots.forEach((name, slot) -> {
            if (!objects.contains(name.page.object())) {
                slot.clear();
            }
        });
    }
}
