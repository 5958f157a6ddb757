package io.tidewater.scan.slice;

import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.run.Gathering;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the slices by one column at one batch: from an earlier slice and the changes since, or from the files. */
final class SliceMaker {
    /** Gathering a row costs about as much as scanning this many. */
    private static final int SCANNED_PER_GATHERED = 256;

    private static final long MOST_SCANNED = 64_000_000;

    private final TablesAtBatch tables;
    private final TableParts parts;
    private final TableCaches caches;
    private final Reading reading;
    private final SearchedColumn searched;
    private final Column column;
    private final ValueOrder order;
    private final Changes changes;
    private final int endGroup;
    private final Gathering.Limit limit;
    private Optional<String> origin = Optional.empty();

    SliceMaker(SearchedColumn searched, TablesAtBatch tables, Reading reading, Gathering.Limit limit) {
        this.tables = tables;
        this.reading = reading;
        this.searched = searched;
        column = searched.column();
        TableSlices table = searched.table();
        this.limit = limit;
        caches = table.caches();
        parts = tables.parts(table.schema().id());
        order = ValueOrder.of(column.type());
        changes = table.overlay().reaching(tables, column);
        endGroup = changes.groupsThrough(tables.batch());
    }

    boolean canAdvance(Slice slice) {
        return changes.after() <= slice.batch() && slice.batch() <= tables.batch();
    }

    /** Null if it passes the limit. */
    @Nullable
    Slice load(ChunkLayout layout, @Nullable ColumnVector values, @Nullable Slice parent) {
        SliceValues held = values == null ? SliceValues.NONE : SliceValues.NONE.plus(values, order);
        List<Chunk> chunks = values == null ? List.of() : rowsOf(values, held, layout);
        return chunks == null
                ? null
                : Slice.loaded(layout, chunks, held, tables.batch(), parent, origin.map(String::intern));
    }

    /**
     * Null if it passes the limit.
     *
     * @param candidates values that it must hold from now on. Their rows may be of any age, as when a parent comes from another tenant.
     */
    @Nullable
    Slice advance(Slice earlier, @Nullable ColumnVector candidates, @Nullable Slice parent) {
        int firstGroup = changes.groupsThrough(earlier.batch());
        List<Chunk> chunks = changed(earlier.chunks(), earlier.values(), earlier.layout(), firstGroup);
        ColumnVector added = candidates == null ? null : earlier.values().lacking(candidates, order);
        if (added == null || added.size() == 0) {
            return earlier.advanced(chunks, earlier.values(), tables.batch(), parent);
        }
        List<Chunk> theirs = rowsOf(added, SliceValues.NONE.plus(added, order), earlier.layout());
        if (theirs == null) {
            return null;
        }
        chunks.addAll(theirs);
        return earlier.advanced(chunks, earlier.values().plus(added, order), tables.batch(), parent);
    }

    /** The files give the rows from before the changes, and the changes all others. */
    private @Nullable List<Chunk> rowsOf(ColumnVector values, SliceValues same, ChunkLayout layout) {
        var condition = new Predicate.Within(column, ValueSet.ofVectors(order, List.of(values)));
        List<Chunk> older = gather(condition, layout, indexFor(layout, values.size()));
        return older == null ? null : changed(older, same, layout, 0);
    }

    private @Nullable List<Chunk> gather(Predicate.Within condition, ChunkLayout layout, @Nullable TableIndex index) {
        var gathering = new Gathering(
                parts,
                caches,
                reading,
                index,
                condition,
                new Predicate.All(List.of(condition)),
                layout,
                changes.afterPosition());
        Split rest = gathering.rest();
        long scanned = Math.min(rest.rows(), (long) Estimates.keysAskedFor(rest) * ParquetWriter.ROW_GROUP_ROWS);
        if (scanned > Math.min(SCANNED_PER_GATHERED * limit.rows(), MOST_SCANNED)) {
            return null;
        }
        origin = gathering.describe();
        List<Chunk> chunks = gathering.read(limit);
        return gathering.foundIndexDamaged() ? gather(condition, layout, null) : chunks;
    }

    /** Files are sorted by key, so an index helps a search by key only if it brings the rows of many together. */
    private @Nullable TableIndex indexFor(ChunkLayout layout, int values) {
        TableIndex index = searched.index(parts, layout.ids());
        return index != null
                        && column.id() == parts.table().schema().keyColumnIds().getFirst()
                        && ((values == 1 && !index.definition().isChild())
                                || !index.definition()
                                        .heldColumnIds()
                                        .containsAll(layout.ids().asList()))
                ? null
                : index;
    }

    private List<Chunk> changed(List<Chunk> before, SliceValues values, ChunkLayout layout, int firstGroup) {
        List<Chunk> chunks = new ArrayList<>(before);
        if (firstGroup < endGroup) {
            chunks.replaceAll(chunk -> changes.hideChanged(chunk, firstGroup, endGroup));
            chunks.addAll(changes.rows(column, values, layout, firstGroup, tables.batch()));
        }
        return chunks;
    }
}
