package io.tidewater.dialect.analysis;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An analyzed query whose columns are still expressions, so that its user can cast them or take them apart.
 *
 * @param select without outputs
 */
record Rows(Plan.Select select, List<NamedValue> columns) {
    static Rows of(Plan from, List<Expr> where, List<NamedValue> columns) {
        return new Rows(Plan.Select.of(from, where, List.of()), columns);
    }

    List<Expr> values() {
        return columns.stream().map(NamedValue::value).toList();
    }

    Rows known(Functions functions) {
        return new Rows(
                select,
                columns.stream()
                        .map(column -> column.with(Casts.known(functions, column.value())))
                        .toList());
    }

    Plan.Select project(List<Expr> values) {
        return select.projecting(values.stream().map(Projection::of).toList());
    }

    /** These rows as an item of a FROM clause. */
    Input asInput(Functions functions) {
        // Equal columns keep slots of their own: grouping sets tell them apart, and each call of random() counts.
        List<Projection> outputs = new ArrayList<>();
        UnaryOperator<Expr> output = value -> {
            outputs.add(Projection.of(value));
            return outputs.getLast().slot();
        };
        List<NamedValue> named = known(functions).columns.stream()
                .map(column -> column.with(
                        Decimals.isRescaled(column.value())
                                ? column.value().map(output)
                                : output.apply(column.value())))
                .toList();
        List<SortKey> order = SortKey.map(select.arrangement().order(), output);
        return new Input(select.projecting(List.copyOf(outputs)), Namespace.of("", named), order);
    }
}
