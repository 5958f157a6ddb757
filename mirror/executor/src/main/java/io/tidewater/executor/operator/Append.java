package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.ColumnGroup.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** UNION ALL: the rows of each arm in turn. */
final class Append implements Operator {
    private final List<Operator> arms;
    private final Slot[] slots;

    /** For each arm, the indexes of the scans that it reads. */
    private final List<Set<Integer>> scans;

    /** @param arms either all or none of them give their rows owners */
    Append(List<Operator> arms, Slot[] slots, List<Set<Integer>> scans) {
        this.scans = scans;
        this.arms = arms;
        this.slots = slots;
    }

    static RowSet all(List<RowSet> parts, Slot[] slots, RowSet outer) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        RowSet rows = RowSet.concat(parts, slots, Access.CHOSEN_ROWS);
        int[] owners = null;
        int at = 0;
        for (RowSet part : parts) {
            if (part.hasOwners()) {
                owners = owners == null ? new int[rows.size()] : owners;
                System.arraycopy(part.owners(), 0, owners, at, part.size());
            }
            at += part.size();
        }
        return owners == null ? rows : rows.ownedBy(outer, owners);
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        for (int arm = 0; arm < scans.size(); arm++) {
            if (run.streamsOneOf(scans.get(arm))) {
                return arms.get(arm).run(run, outer, prefix);
            }
        }
        List<RowSet> parts = new ArrayList<>(arms.size());
        long size = 0;
        for (Operator arm : arms) {
            if (prefix != null && (prefix.wasCut() || size >= prefix.rows())) {
                prefix.noteCut();
                break;
            }
            parts.add(arm.run(run, outer, prefix));
            size += parts.getLast().size();
        }
        run.handle(size);
        return all(parts, slots, outer);
    }
}
