package io.tidewater.scan.slice;

import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.index.Parents;
import io.tidewater.scan.run.AwaitedIndexes;
import io.tidewater.scan.run.Gathering;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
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

    /** How a slice holds its rows. Only in a tenant's own does a row's age say whether an earlier slice had it. */
    private record Rows(ChunkLayout layout, boolean dated) {
        Rows(ChunkLayout layout, SliceValues values) {
            this(layout, !(values instanceof SliceValues.OfParents));
        }
    }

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
    Slice load(ChunkLayout layout, SliceValues values, @Nullable Parents parents) {
        long all = values instanceof SliceValues.OfParents above ? above.rows() : 1;
        HashSieve present = all > 1 ? searched.present().unchangedSince(changes.after(), tables, all, reading) : null;
        List<ColumnVector> vectors = present != null && values instanceof SliceValues.OfParents above
                ? above.hashedAsIn(present)
                : values.vectors();
        var condition = new Predicate.Within(column, ValueSet.ofVectors(order, vectors));
        int count = condition.values().listed();
        var rows = new Rows(layout, values);
        List<Chunk> older = count == 0 ? List.of() : gather(condition, rows, indexFor(layout, count), parents);
        return older == null
                ? null
                : Slice.loaded(
                        layout, changed(older, values, rows, 0), values, all, tables, origin.map(String::intern));
    }

    /** The same for the rows in which the column is null. Runs lack them, but statistics rule out the row groups that have none. */
    @Nullable
    Slice loadNulls(ChunkLayout layout) {
        var values = new SliceValues.Null();
        var rows = new Rows(layout, values);
        var sought = Gathering.Sought.withoutIndex(new Predicate.IsNull(column), layout);
        var gathering = new Gathering(parts, caches, reading, sought, changes.afterPosition());
        List<Chunk> older = scansTooMuch(gathering.rest(), null) ? null : gathering.read(limit, rows.dated);
        return older == null ? null : Slice.loaded(layout, changed(older, values, rows, 0), values, 1, tables, origin);
    }

    /**
     * Null if it passes the limit.
     *
     * @param values those that it must hold now. The rows of new ones may be of any age, as when a parent comes from another tenant.
     */
    @Nullable
    Slice advance(Slice earlier, SliceValues values) {
        var rows = new Rows(earlier.layout(), values);
        List<Chunk> chunks = changed(earlier.chunks(), earlier.values(), rows, changes.groupsThrough(earlier.batch()));
        ColumnVector added = null;
        if (values instanceof SliceValues.OfParents now && earlier.values() instanceof SliceValues.OfParents before) {
            added = before.lacking(now.newSince(before, earlier.position()));
        }
        if (added == null) {
            return earlier.advanced(chunks, values, 0, tables);
        }
        var condition = new Predicate.Within(column, ValueSet.ofVectors(order, List.of(added)));
        List<Chunk> older = gather(
                condition, rows, areInRecentFiles(condition, rows) ? null : indexFor(rows.layout, added.size()), null);
        if (older == null) {
            return null;
        }
        // A parent may have been here before.
        SliceValues.Listed theirs = SliceValues.of(added, order);
        var sieve = new HashSieve(theirs.hashes());
        chunks.replaceAll(chunk -> sieve.placesIn(chunk.hashesOfValues(column)).length == 0
                ? chunk
                : chunk.without(column, condition.values()));
        chunks.addAll(changed(older, theirs, rows, 0));
        return earlier.advanced(chunks, values, added.size(), tables);
    }

    /** So it is for new keys that ascend. The caches hold those files, unlike the pages of runs. */
    private boolean areInRecentFiles(Predicate.Within keys, Rows rows) {
        TableView view = caches.view(parts.table());
        return column.id() == parts.table().schema().keyColumnIds().getFirst()
                && gathering(keys, rows, null, null).rest().slices().stream()
                        .allMatch(slice -> view.isRecent(slice.part()));
    }

    private @Nullable List<Chunk> gather(
            Predicate.Within condition, Rows rows, @Nullable TableIndex index, @Nullable Parents parents) {
        Gathering gathering = gathering(condition, rows, index, parents);
        if (scansTooMuch(gathering.rest(), index)) {
            return null;
        }
        origin = gathering.describe();
        List<Chunk> chunks = gathering.read(limit, rows.dated);
        return gathering.foundIndexDamaged() ? gather(condition, rows, null, null) : chunks;
    }

    private boolean scansTooMuch(Split rest, @Nullable TableIndex index) {
        long scanned = Math.min(rest.rows(), (long) Estimates.keysAskedFor(rest) * ParquetWriter.ROW_GROUP_ROWS);
        return scanned > Math.min(SCANNED_PER_GATHERED * limit.rows(), MOST_SCANNED)
                || (AwaitedIndexes.readsHistory(rest, parts, caches)
                        && (index != null || AwaitedIndexes.isComing(column.id(), true, parts, caches)));
    }

    private Gathering gathering(
            Predicate.Within condition, Rows rows, @Nullable TableIndex index, @Nullable Parents parents) {
        var sought =
                new Gathering.Sought(index, condition, parents, new Predicate.All(List.of(condition)), rows.layout);
        return new Gathering(parts, caches, reading, sought, changes.afterPosition());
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

    private List<Chunk> changed(List<Chunk> before, SliceValues values, Rows rows, int firstGroup) {
        List<Chunk> chunks = new ArrayList<>(before);
        if (firstGroup < endGroup) {
            chunks.replaceAll(chunk -> changes.hideChanged(chunk, firstGroup, endGroup));
            chunks.addAll(
                    changes.rows(column, values, new ChunkWriter(rows.layout, rows.dated), firstGroup, tables.batch()));
        }
        return chunks;
    }
}
