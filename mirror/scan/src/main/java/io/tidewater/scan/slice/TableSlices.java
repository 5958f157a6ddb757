package io.tidewater.scan.slice;

import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The slices and the overlay of one table, for as long as its columns stay as they are. */
final class TableSlices {
    private record Size(long batch, long rows) {}

    private final TableSchema schema;
    private final long firstBatch;
    private final TableCaches caches;
    private final Overlay overlay;
    private final boolean hashesKeys;
    private final AtomicReferenceArray<@Nullable SearchedColumn> searched;
    /** The last schema that was found to have the same columns. */
    private volatile TableSchema alike;

    private volatile Size size = new Size(-1, 0);
    private volatile boolean released;
    /** Rounds of upkeep since it was searched or had a slice. A lost update only shifts when it is dropped. */
    private int idleRounds;

    TableSlices(TableSchema schema, long firstBatch, TableCaches caches, AtomicLong overlayBytes) {
        this.schema = schema;
        this.firstBatch = firstBatch;
        this.caches = caches;
        alike = schema;
        overlay = new Overlay(schema, caches, overlayBytes);
        hashesKeys = isHashed(schema.keyColumns().getFirst());
        searched = new AtomicReferenceArray<>(schema.columns().size());
    }

    /** The two zeros of a float are equal, and their hashes are not. */
    private static boolean isHashed(Column column) {
        return ValueOrder.of(column.type()) != ValueOrder.FLOATS;
    }

    TableSchema schema() {
        return schema;
    }

    long firstBatch() {
        return firstBatch;
    }

    TableCaches caches() {
        return caches;
    }

    Overlay overlay() {
        return overlay;
    }

    @SuppressWarnings("ReferenceEquality") // Snapshots share a schema until it changes.
    boolean fits(TableSchema other) {
        if (other == alike) {
            return true;
        }
        boolean same =
                other.columns().equals(schema.columns()) && other.keyColumnIds().equals(schema.keyColumnIds());
        if (same) {
            alike = other;
        }
        return same;
    }

    boolean isOf(TablesAtBatch tables) {
        return !released
                && tables.has(schema.id())
                && fits(tables.parts(schema.id()).table().schema());
    }

    /** Null if no slice can be made by the column. */
    @Nullable
    SearchedColumn by(int columnId) {
        int place = schema.indexOf(columnId);
        SearchedColumn known = searched.get(place);
        if (known == null && hashesKeys && isHashed(schema.columns().get(place))) {
            searched.compareAndSet(
                    place, null, new SearchedColumn(this, schema.columns().get(place)));
            return searched.get(place);
        }
        return known;
    }

    List<SearchedColumn> searchedColumns() {
        return IntStream.range(0, searched.length())
                .mapToObj(searched::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** About how many rows the table has. */
    long rows(TableParts parts) {
        Size known = size;
        if (known.batch != parts.table().batch()) {
            known = new Size(parts.table().batch(), parts.allSkipped().rows());
            size = known;
        }
        return known.rows;
    }

    void noteInUse() {
        if (idleRounds != 0) {
            idleRounds = 0;
        }
    }

    /** Counts a round of upkeep, and returns how many have passed since it was in use. */
    int idleRounds() {
        return idleRounds++;
    }

    void release() {
        released = true;
        overlay.release();
        searchedColumns().forEach(column -> column.slices().forEach(KeptSlice::drop));
    }
}
