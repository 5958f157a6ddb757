package io.tidewater.scan.slice;

import com.google.common.primitives.ImmutableLongArray;
import io.tidewater.base.Work;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.Group;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All changes to one table in some consecutive batches, as row groups of their segments, in order. They can be searched by the
 * first key column, and by each column that slices are made by. The rows themselves stay in the ordinary caches.
 *
 * @param after the batch before the first
 * @param afterPosition where that batch ends
 * @param indexes the first is on the first key column
 */
record Changes(
        TableSchema table,
        long after,
        long afterPosition,
        long through,
        List<Group> groups,
        ImmutableLongArray batches,
        List<GroupIndex> indexes) {
    static Changes none(TableSchema table, long batch, long position, List<Column> searched) {
        return new Changes(
                table,
                batch,
                position,
                batch,
                List.of(),
                ImmutableLongArray.of(),
                searched.stream().map(GroupIndex::empty).toList());
    }

    @Nullable
    GroupIndex indexOn(Column column) {
        for (GroupIndex index : indexes) {
            if (index.column().id() == column.id()) {
                return index;
            }
        }
        return null;
    }

    /** The number of groups in this batch and those before it. */
    int groupsThrough(long batch) {
        int low = 0;
        int high = batches.length();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (batches.get(middle) <= batch) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Hides the rows whose keys have any change in a range of the groups. It goes by keys alone, since a delete names no tenant, and
     * an update that moves a row names only the new one.
     */
    Chunk hideChanged(Chunk chunk, int firstGroup, int endGroup) {
        List<Keys> meeting = keysMeeting(chunk.firstKeyHashes(), firstGroup, endGroup);
        return meeting.isEmpty() ? chunk : chunk.without(_ -> meeting);
    }

    /** The rows that the groups from one on leave behind at a batch, as far as the column has one of the values. */
    List<Chunk> rows(Column column, SliceValues values, ChunkWriter out, int firstGroup, long batch) {
        int endGroup = groupsThrough(batch);
        var meeting = new BitSet();
        Predicate sought = values.search(this, column, firstGroup, endGroup, meeting);
        if (sought == null) {
            return List.of();
        }

        for (int i = meeting.nextSetBit(0); i >= 0; i = meeting.nextSetBit(i + 1)) {
            if (!groups.get(i).isDecoded(out.layout().columns())) {
                groups.get(i).readAhead(out.layout().columns());
            }
        }
        for (int i = meeting.nextSetBit(0); i >= 0; i = meeting.nextSetBit(i + 1)) {
            Group group = groups.get(i);
            Work.step(group.rows());
            Selection selection = Selection.all(group.rows());
            sought.retain(group, selection);
            out.add(group, lastOfTheirKeys(i, selection.rows(), endGroup), _ -> group.recency());
        }
        return out.take();
    }

    /** Those rows of a group that are no deletes, and that no later row replaces, whether or not that one is wanted. */
    private int[] lastOfTheirKeys(int index, int[] rows, int endGroup) {
        if (rows.length == 0) {
            return rows;
        }
        Group group = groups.get(index);
        long[] dead = Bits.allocate(rows.length);
        if (((Part.Pending) group.part()).segment().deadRows() > 0) {
            Keys all = group.keys(table);
            var operations = (BytesVector) group.column(ChangeColumns.OPERATION).take(rows);
            for (int i = 0; i < rows.length; i++) {
                if (ChangeColumns.operation(operations, i) == Operation.DELETE
                        || (rows[i] + 1 < all.size() && all.compare(rows[i], all, rows[i] + 1) == 0)) {
                    Bits.set(dead, i);
                }
            }
        }
        Column first = indexes.getFirst().column();
        int[] hashes = DecodedColumn.forOneUse(group.column(first).take(rows), ValueOrder.of(first.type()))
                .hashesOfRuns();
        List<Keys> later = keysMeeting(hashes, index + 1, endGroup);
        if (!later.isEmpty()) {
            Keys keys = group.keys(table).take(rows);
            later.forEach(probes -> KeyIntersection.forEachMatch(keys, probes, (row, _) -> Bits.set(dead, row)));
        }
        int[] kept = Bits.clearBits(dead, rows.length);
        Arrays.setAll(kept, i -> rows[kept[i]]);
        return kept;
    }

    private List<Keys> keysMeeting(int[] firstKeyHashes, int firstGroup, int endGroup) {
        if (firstGroup >= endGroup) {
            return List.of();
        }
        var meeting = new BitSet(0);
        var _ = indexes.getFirst().search(firstKeyHashes, firstGroup, endGroup, meeting);
        if (meeting.isEmpty()) {
            return List.of();
        }
        List<Keys> keys = new ArrayList<>();
        for (int i = meeting.nextSetBit(0); i >= 0; i = meeting.nextSetBit(i + 1)) {
            keys.add(groups.get(i).keys(table));
        }
        return keys;
    }
}
