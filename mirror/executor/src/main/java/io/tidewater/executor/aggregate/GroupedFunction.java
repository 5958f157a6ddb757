package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.stream.Stream;

/** An aggregate, for rows to which its FILTER, DISTINCT and ORDER BY have been applied. Any number of runs may share it. */
public interface GroupedFunction {
    /**
     * A value for each group. A group may have no rows.
     *
     * @param inputs the values of {@link #inputsOf}
     * @param groupOfRow exactly as long as there are rows
     */
    Vector compute(List<Vector> inputs, int[] groupOfRow, int groups);

    static GroupedFunction of(Aggregate call) {
        if (call.takesFloatsInTurn()) {
            return new FloatsInTurn(call);
        } else if (Totals.canKeep(call)) {
            return (inputs, groupOfRow, groups) -> {
                Totals totals = Totals.of(call, groups);
                totals.add(inputs, groupOfRow);
                return totals.results();
            };
        } else if (call.function().addsFloats()) {
            return new FloatStatistic(call);
        }
        return switch (call.function()) {
            case MIN, ARG_MIN, BOOL_AND -> new Extreme(call, false);
            case MAX, ARG_MAX, BOOL_OR -> new Extreme(call, true);
            case BIT_AND -> new BitFold(-1, (a, b) -> a & b);
            case BIT_OR -> new BitFold(0, (a, b) -> a | b);
            case BIT_XOR -> new BitFold(0, (a, b) -> a ^ b);
            case ANY_VALUE -> new AnyValue();
            case LIST -> CollectedValues::arrays;
            case STRING_AGG -> CollectedValues::joinedTexts;
            case PERCENTILE_CONT, PERCENTILE_DISC -> new Percentile(call);
            case MODE -> new Mode(call.order().getFirst().descending());
            default -> throw new IllegalArgumentException("No aggregate of rows: " + call.function());
        };
    }

    /** The call's arguments and, if it {@link #findsItsOrder}, then its sort key. */
    static List<Expr> inputsOf(Aggregate call) {
        return findsItsOrder(call)
                ? Stream.concat(
                                call.arguments().stream(),
                                Stream.of(call.order().getFirst().value()))
                        .toList()
                : Extreme.inputsOf(call);
    }

    /** Whether it needs so little of its order that the rows are better left unsorted. */
    static boolean findsItsOrder(Aggregate call) {
        return switch (call.function()) {
            case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> true;
            default -> false;
        };
    }
}
