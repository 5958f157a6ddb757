package io.tidewater.executor.aggregate;

import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Moments;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An aggregate of floats by PostgreSQL's very steps, which round after each row. */
public final class FloatsInTurn implements GroupedFunction {
    private final SqlType type;
    private final boolean sums;
    private final String statistic;

    FloatsInTurn(Aggregate call) {
        type = call.type();
        sums = call.function() == AggregateFunction.FLOAT_SUM;
        statistic = FloatAggregates.nameInMoments(call);
    }

    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        var grouped = new GroupedRows(groupOfRow, groups, null);
        var results = Appender.of(type, groups);
        for (int group = 0; group < groups; group++) {
            Moments state = Moments.NONE;
            for (int at = grouped.start(group); at < grouped.end(group); at++) {
                state = plus(state, inputs, grouped.rows[at]);
            }
            results.add(result(state));
        }
        return results.vector();
    }

    public Moments plus(Moments state, List<Vector> inputs, int row) {
        var y = (LongValues) inputs.getFirst();
        var x = (LongValues) inputs.getLast();
        if (y.isNull(row) || x.isNull(row)) {
            return state;
        }
        return sums
                ? state.plusTerm(y.getDouble(row), type.is(Kind.FLOAT4))
                : state.plus(y.getDouble(row), x.getDouble(row), inputs.size() == 2);
    }

    public @Nullable Double result(Moments state) {
        return sums ? state.total() : state.statistic(statistic);
    }
}
