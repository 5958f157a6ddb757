package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Row numbers, with each group's together and in their order. */
public final class GroupedRows {
    public final int[] rows;
    private final int[] starts;

    /** @param nulls {@link Bits} of the rows to leave out */
    public GroupedRows(int[] groupOfRow, int groups, long @Nullable [] nulls) {
        Work.charge(Integer.BYTES * ((long) groups + groupOfRow.length));
        // Each count is two places ahead, so that filling a group leaves the start of the next where that belongs.
        starts = new int[groups + 2];
        for (int row = 0; row < groupOfRow.length; row++) {
            starts[groupOfRow[row] + 2] += nulls != null && Bits.get(nulls, row) ? 0 : 1;
        }
        for (int at = 2; at < starts.length; at++) {
            starts[at] += starts[at - 1];
        }
        rows = new int[starts[groups + 1]];
        for (int row = 0; row < groupOfRow.length; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                rows[starts[groupOfRow[row] + 1]++] = row;
            }
        }
    }

    /** For {@link Vector#takeOrNull}. */
    static int[] noRowForEach(int groups) {
        Work.charge((long) Integer.BYTES * groups);
        int[] rows = new int[groups];
        Arrays.fill(rows, -1);
        return rows;
    }

    /** Parts each group by a key. */
    static Groups byValue(int[] groupOfRow, int groups, Vector keys) {
        return Groups.of(groups == 1 ? List.of(keys) : List.of(asKey(groupOfRow), keys), groupOfRow.length);
    }

    /** Of each group in turn, the first row with each value of a key. */
    int[] firstOfEach(Vector key) {
        Groups values = Groups.of(List.of(key), key.size());
        int[] valueOfRow = values.ofRows();
        // One more than the last group that had each value.
        int[] seenIn = new int[values.count()];
        int[] firsts = new int[rows.length];
        int count = 0;
        for (int group = 0, at = 0; at < rows.length; group++) {
            for (int end = end(group); at < end; at++) {
                int value = valueOfRow[rows[at]];
                firsts[count] = rows[at];
                count += seenIn[value] == group + 1 ? 0 : 1;
                seenIn[value] = group + 1;
            }
        }
        return Selections.first(firsts, count);
    }

    static Vector asKey(int[] groups) {
        long[] values = Arena.longs(groups.length);
        for (int row = 0; row < groups.length; row++) {
            values[row] = groups[row];
        }
        return new LongValues(Representation.INTEGER, groups.length, values, null);
    }

    /** The same rows, with each group's sorted by keys. */
    public int[] sorted(int[] groupOfRow, List<Vector> keys, List<SortKey> order) {
        if (order.isEmpty()) {
            return rows;
        }
        // The groups are in order already, so as the first key they cost no sort.
        List<SortKey> directions = new ArrayList<>(order);
        directions.addFirst(SortKey.ascending(Core.TRUE));
        var within = new RowOrder(
                directions,
                key -> key == 0
                        ? asKey(Selections.compose(groupOfRow, rows))
                        : keys.get(key - 1).take(rows));
        return Selections.compose(rows, within.sorted(rows.length));
    }

    public int start(int group) {
        return starts[group];
    }

    public int end(int group) {
        return starts[group + 1];
    }
}
