package io.tidewater.executor.aggregate;

import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Moments;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statistic of floats in no given order. It takes a small group's rows in ascending order, and a large one's by fine sums. */
final class FloatStatistic implements GroupedFunction {
    private final FloatsInTurn steps;
    private final boolean pairs;

    FloatStatistic(Aggregate call) {
        steps = new FloatsInTurn(call);
        pairs = call.arguments().size() == 2;
    }

    FineSums newSums() {
        return new FineSums(pairs);
    }

    /** Of a large group. */
    @Nullable
    Double result(FineSums sums) {
        return steps.result(sums.moments());
    }

    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        var y = (LongValues) inputs.getFirst();
        var x = (LongValues) inputs.getLast();
        var grouped = new GroupedRows(groupOfRow, groups, incomplete(y, x));

        var results = Appender.of(SqlType.FLOAT8, groups);
        for (int group = 0; group < groups; group++) {
            int[] rows = Arrays.copyOfRange(grouped.rows, grouped.start(group), grouped.end(group));
            Moments state = Moments.NONE;
            if (rows.length > FloatAggregates.SMALL_GROUP) {
                FineSums sums = newSums();
                for (int row : rows) {
                    sums.add(y.getDouble(row), x.getDouble(row));
                }
                state = sums.moments();
            } else {
                List<Vector> own = SharedInputs.take(inputs, rows);
                for (int row : RowOrder.ascending(own).sorted(rows.length)) {
                    state = steps.plus(state, own, row);
                }
            }
            results.add(steps.result(state));
        }
        return results.vector();
    }

    private static long @Nullable [] incomplete(Vector y, Vector x) {
        long[] first = y.nulls();
        long[] second = x.nulls();
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        long[] either = Bits.allocate(y.size());
        Arrays.setAll(either, word -> first[word] | second[word]);
        return either;
    }
}
