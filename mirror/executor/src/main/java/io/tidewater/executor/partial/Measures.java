package io.tidewater.executor.partial;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.aggregate.GroupedFunction;
import io.tidewater.executor.aggregate.Totals;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.partial.GroupTotals.Layout;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A grouping's keys and aggregates in a form from which rows can be subtracted. The first layout has its groups, with the counts and sums.
 * A call that goes only by which values a group has, such as {@code max}, has a layout of its own, with its arguments as further keys.
 */
final class Measures {
    /** @param layout 0 for a sum, whose {@code place} is then that among the sums */
    private record Call(GroupedFunction function, int layout, int place) {}

    private final List<Layout> layouts = new ArrayList<>();
    private final List<Call> calls = new ArrayList<>();

    Measures(List<Expr> keys, List<Aggregate> aggregates, Function<Expr, CompiledExpression> compiler) {
        List<GroupTotals.Sum> sums = new ArrayList<>();
        layouts.add(layout(null, keys, sums, compiler));
        for (Aggregate call : aggregates) {
            Expr condition = call.clauses().filter();
            CompiledExpression filter = condition.equals(Core.TRUE) ? null : compiler.apply(condition);
            calls.add(new Call(GroupedFunction.of(call), isSum(call) ? 0 : layouts.size(), sums.size()));
            if (isSum(call)) {
                sums.add(new GroupTotals.Sum(
                        call, filter, call.arguments().stream().map(compiler).toList()));
            } else {
                layouts.add(layout(
                        filter,
                        Stream.concat(keys.stream(), call.arguments().stream()).toList(),
                        List.of(),
                        compiler));
            }
        }
    }

    private static Layout layout(
            @Nullable CompiledExpression filter,
            List<Expr> keys,
            List<GroupTotals.Sum> sums,
            Function<Expr, CompiledExpression> compiler) {
        return new Layout(
                filter,
                keys.stream().map(Expr::type).toList(),
                keys.stream().map(compiler).toList(),
                sums);
    }

    static boolean canKeep(List<Expr> keys, List<Aggregate> aggregates) {
        return keys.stream().allMatch(Measures::hasOneSpelling)
                && aggregates.stream().allMatch(call -> call.order().isEmpty() && (isSum(call) || goesByValues(call)));
    }

    private static boolean isSum(Aggregate call) {
        return Totals.canKeep(call) && !call.clauses().distinct();
    }

    private static boolean goesByValues(Aggregate call) {
        return call.arguments().stream().allMatch(Measures::hasOneSpelling)
                && switch (call.function()) {
                    case MIN, MAX, ARG_MIN, ARG_MAX, BOOL_AND, BOOL_OR, ANY_VALUE -> true;
                    default -> Totals.canKeep(call);
                };
    }

    /** Otherwise a group could go on showing 1.0 when only rows with 1.00 are left. */
    private static boolean hasOneSpelling(Expr value) {
        return switch (Representation.of(value.type())) {
            case INTEGER, BOOLEAN, DATE, TEXT, UUID, BYTEA -> true;
            case DECIMAL -> value.type().isFixed();
            case FLOAT, BOXED -> false;
        };
    }

    /** One for each layout, as in all such lists. */
    List<GroupTotals> of(Rows rows, Evaluation run, int sign) {
        return layouts.stream()
                .map(layout -> GroupTotals.of(layout, rows, run, sign))
                .toList();
    }

    List<GroupTotals> merged(List<List<GroupTotals>> parts) {
        return IntStream.range(0, layouts.size())
                .mapToObj(at -> GroupTotals.merged(
                        layouts.get(at),
                        parts.stream().map(part -> part.get(at)).toList()))
                .toList();
    }

    /** The keys, and then the aggregates. Without keys there is always one group. */
    PartialGrouping.Result results(List<GroupTotals> merged) {
        GroupTotals groups = merged.getFirst();
        List<SqlType> types = layouts.getFirst().types();
        int size = types.isEmpty() ? 1 : groups.size();
        List<Vector> columns = new ArrayList<>(groups.keys);
        for (Call call : calls) {
            if (call.layout == 0) {
                columns.add(groups.sums.get(call.place).results().take(Selections.all(size)));
            } else {
                GroupTotals values = merged.get(call.layout);
                int both = groups.size() + values.size();
                int[] numbers = Groups.of(GroupTotals.keysOf(types, List.of(groups, values)), both)
                        .ofRows();
                columns.add(call.function.compute(
                        values.keys.subList(types.size(), values.keys.size()),
                        Arrays.copyOfRange(numbers, groups.size(), both),
                        size));
            }
        }
        return new PartialGrouping.Result(size, columns);
    }
}
