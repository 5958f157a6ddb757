package io.tidewater.executor.operator;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows as expressions see them, with a column for each {@link Operand} of the whole plan. */
final class OperandRows implements Rows {
    private final RowSet rows;
    private final QueryRun run;
    private final @Nullable OperandRows parent;
    private final int @Nullable [] choice;
    /** An expression may repeat a subquery, as {@code nullif} does. */
    private @Nullable Map<Operand, Vector> subqueries;

    OperandRows(RowSet rows, QueryRun run) {
        this(rows, run, null, null);
    }

    private OperandRows(RowSet rows, QueryRun run, @Nullable OperandRows parent, int @Nullable [] choice) {
        this.rows = rows;
        this.run = run;
        this.parent = parent;
        this.choice = choice;
    }

    @Override
    public int size() {
        return rows.size();
    }

    @Override
    public Vector column(int index) {
        Vector values = columnOrUniform(index);
        return values.size() == size() ? values : values.repeat(0, size());
    }

    @Override
    public Vector columnOrUniform(int index) {
        Operand operand = run.operand(index);
        if (!(operand instanceof SubqueryValue)) {
            return operand.read(rows, run);
        }
        Vector values = computed(operand);
        if (values == null) {
            values = operand.read(rows, run);
            subqueries = subqueries == null ? new HashMap<>() : subqueries;
            subqueries.put(operand, values);
        }
        return values;
    }

    private @Nullable Vector computed(Operand subquery) {
        Vector own = subqueries == null ? null : subqueries.get(subquery);
        if (own != null || parent == null || choice == null) {
            return own;
        }
        Vector earlier = parent.computed(subquery);
        return earlier == null || (earlier.size() == 1 && choice.length > 0) ? earlier : earlier.take(choice);
    }

    @Override
    public Rows take(int[] chosen) {
        return new OperandRows(rows.take(chosen), run, this, chosen);
    }
}
