package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.Collection;

/** A step that reads the rows of an enclosing query. It runs once, for all the distinct values that it reads of them. */
final class Correlated {
    /**
     * @param rows each has one of so many {@code owners}
     * @param ownerOfRows for each row of the enclosing query, the owner that stands for it
     */
    @SuppressWarnings("ArrayRecordComponent") // For speed.
    record Owned(RowSet rows, int owners, int[] ownerOfRows) {
        Partners partners() {
            return Partners.inGroups(ownerOfRows, rows.owners(), owners);
        }
    }

    private final Operator step;
    private final Slot[] slots;
    private final boolean sharesEqualValues;

    /** @param mayShare whether rows with the same values may have the same result, and that saves work */
    Correlated(Operator step, Collection<Slot> slots, boolean mayShare) {
        this.step = step;
        this.slots = slots.toArray(Slot[]::new);
        sharesEqualValues = mayShare && slots.stream().allMatch(slot -> isSameIfEqual(slot.type()));
    }

    /** Unlike 1.0 and 1.00, the two zeros of a float, or a month and 30 days. */
    private static boolean isSameIfEqual(SqlType type) {
        return type.isFixed() || !type.holds(kind -> kind.isFloat() || kind == Kind.NUMERIC || kind == Kind.INTERVAL);
    }

    /** For at least one row. */
    Owned run(QueryRun run, RowSet outer) {
        Vector[] values = outer.columns(slots);
        int size = outer.size();
        run.handle(size);
        int owners = size;
        int[] ownerOfRows;
        if (sharesEqualValues) {
            Groups groups = Groups.of(Arrays.asList(values), size);
            owners = groups.count();
            ownerOfRows = groups.ofRows();
            for (int i = 0; owners < size && i < values.length; i++) {
                values[i] = values[i].take(groups.firstRows());
            }
        } else {
            ownerOfRows = Selections.all(size);
        }
        return new Owned(step.run(run, RowSet.ofOwners(owners, slots, values), null), owners, ownerOfRows);
    }
}
