package io.tidewater.scan.slice;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slices and the overlay of one table, for as long as the columns that they hold stay as they are. */
final class TableSlices {
    private record Size(long batch, long rows) {}

    private final TableCaches caches;
    private final Overlay overlay;
    private final boolean hashesKeys;
    private final Map<Integer, SearchedColumn> searched = new ConcurrentHashMap<>();
    /** The newest that it has met. */
    private volatile TableSchema schema;

    private volatile long schemaBatch;

    private volatile Size size = new Size(-1, 0);
    private volatile boolean released;
    /** Rounds of upkeep since it was searched or had a slice. A lost update only shifts when it is dropped. */
    private int idleRounds;

    TableSlices(TableSchema schema, long firstBatch, TableCaches caches, AtomicLong overlayBytes) {
        this.schema = schema;
        schemaBatch = firstBatch;
        this.caches = caches;

        overlay = new Overlay(schema, caches, overlayBytes);
        hashesKeys = isHashed(schema.keyColumns().getFirst());
    }

    /** The two zeros of a float are equal, and their hashes are not. */
    private static boolean isHashed(Column column) {
        return ValueOrder.of(column.type()) != ValueOrder.FLOATS;
    }

    TableSchema schema() {
        return schema;
    }

    TableCaches caches() {
        return caches;
    }

    Overlay overlay() {
        return overlay;
    }

    /** False if by then a column that its slices hold has changed or gone. Otherwise it takes a newer schema for its own. */
    @SuppressWarnings("ReferenceEquality") // Snapshots share a schema until it changes.
    boolean lastsUntil(TableAt table) {
        return table.schema() == schema || table.batch() < schemaBatch || adopt(table);
    }

    private synchronized boolean adopt(TableAt table) {
        if (table.batch() < schemaBatch) {
            return true;
        }
        boolean lasts = serves(table.schema(), ImmutableIntArray.of())
                && searched.values().stream().allMatch(column -> serves(table.schema(), column.used()));
        if (lasts) {
            schema = table.schema();
            schemaBatch = table.batch();
        }
        return lasts;
    }

    /** Whether the key and these columns are the same in the other schema, whatever their names. */
    @SuppressWarnings("ReferenceEquality") // Snapshots share a schema until it changes.
    boolean serves(TableSchema other, ImmutableIntArray columnIds) {
        TableSchema own = schema;
        return other == own
                || (other.keyColumnIds().equals(own.keyColumnIds())
                        && Stream.concat(own.keyColumnIds().stream(), columnIds.asList().stream())
                                .allMatch(id -> own.column(id).isPresent()
                                        && own.column(id)
                                                .map(TableSlices::nameless)
                                                .equals(other.column(id).map(TableSlices::nameless))));
    }

    private static Column nameless(Column column) {
        return new Column(column.id(), "", column.type(), true, column.initialDefault(), column.attributes());
    }

    boolean isOf(TablesAtBatch tables) {
        if (released || !tables.has(schema.id())) {
            return false;
        }
        TableAt table = tables.parts(schema.id()).table();
        return lastsUntil(table) && serves(table.schema(), ImmutableIntArray.of());
    }

    /** Null if no slice can be made by the column. */
    @Nullable
    SearchedColumn by(int columnId) {
        SearchedColumn known = searched.get(columnId);
        return known != null || !hashesKeys ? known : add(columnId);
    }

    private synchronized @Nullable SearchedColumn add(int columnId) {
        return schema.column(columnId)
                .filter(TableSlices::isHashed)
                .map(column -> searched.computeIfAbsent(columnId, _ -> new SearchedColumn(this, column)))
                .orElse(null);
    }

    List<SearchedColumn> searchedColumns() {
        return List.copyOf(searched.values());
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
