package io.tidewater.executor.operator;

import com.google.common.math.LongMath;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param bounds the first value, the last and the step, which are known early */
record IntegerSeries(Slot slot, List<Expr> bounds) implements Operator {
    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        Evaluator evaluator = run.evaluator();
        if (!(evaluator.value(bounds.get(0)) instanceof Long first
                && evaluator.value(bounds.get(1)) instanceof Long last
                && evaluator.value(bounds.get(2)) instanceof Long step)) {
            return RowSet.EMPTY;
        } else if (step == 0) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        } else if (step > 0 ? first > last : first < last) {
            return RowSet.EMPTY;
        } else {
            long steps = step > 0 ? Long.divideUnsigned(last - first, step) : Long.divideUnsigned(first - last, -step);
            return values(first, step, steps < 0 ? Long.MAX_VALUE : LongMath.saturatedAdd(steps, 1), run, prefix);
        }
    }

    private RowSet values(long first, long step, long count, QueryRun run, @Nullable Prefix prefix) {
        if (prefix != null && count > prefix.rows()) {
            prefix.noteCut();
            count = prefix.rows();
        }
        run.handle(count);
        long[] values = new long[(int) count];
        for (int i = 0; i < values.length; i++) {
            values[i] = first + i * step;
        }
        return RowSet.of(values.length, new Slot[] {slot}, new Vector[] {
            new LongValues(Representation.INTEGER, values.length, values, null)
        });
    }
}
