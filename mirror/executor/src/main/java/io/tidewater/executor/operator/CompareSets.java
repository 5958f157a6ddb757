package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** INTERSECT and EXCEPT, which keep rows of their left side. */
final class CompareSets implements Operator {
    private final Operator left;
    private final Operator right;
    private final Slot[] slots;
    private final boolean intersects;
    private final boolean all;

    CompareSets(Operator left, Operator right, Slot[] slots, boolean intersects, boolean all) {
        this.left = left;
        this.right = right;
        this.slots = slots;
        this.intersects = intersects;
        this.all = all;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        RowSet own = left.run(run, outer, null);
        RowSet both = Append.all(List.of(own, right.run(run, outer, null)), slots, outer);
        run.handle(both.size());
        List<Vector> keys = both.ownerKeys();
        Collections.addAll(keys, both.columns(slots));
        Groups groups = Groups.of(keys, both.size());
        int[] others = new int[groups.count()];
        for (int row = own.size(); row < both.size(); row++) {
            others[groups.ofRows()[row]]++;
        }
        int[] kept = new int[own.size()];
        int count = 0;
        for (int row = 0; row < own.size(); row++) {
            int group = groups.ofRows()[row];
            if ((all || groups.firstRows()[group] == row) && (others[group]-- > 0) == intersects) {
                kept[count++] = row;
            }
        }
        return both.keep(Selections.first(kept, count));
    }
}
