package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Vector;
import io.tidewater.executor.window.Windows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the values of window functions to rows. In a correlated step, no partition holds rows of two owners. */
final class AddWindows implements Operator {
    private final Operator input;
    private final Slot[] owner;
    private final Slot[] slots;
    private final Windows windows;

    AddWindows(Operator input, boolean correlated, List<Plan.Projection> calls, PlanCompiler compiler) {
        this.input = input;
        owner = correlated ? new Slot[] {new Slot(SqlType.INT8)} : new Slot[0];
        slots = Project.slotsOf(calls);
        windows = Windows.compile(
                calls.stream()
                        .map(call -> partitioned((Aggregate) call.value(), owner))
                        .toList(),
                compiler::expression);
    }

    private static Aggregate partitioned(Aggregate call, Slot[] first) {
        Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
        List<Expr> partition =
                Stream.concat(Arrays.stream(first), window.partition().stream()).toList();
        return call.over(new Aggregate.Window(partition, window.order(), window.frame()));
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        RowSet rows = input.run(run, outer, null);
        if (rows.isEmpty()) {
            return rows;
        }
        run.examine((long) slots.length * rows.size());
        RowSet operands = rows.with(owner, rows.ownerKeys().toArray(Vector[]::new));
        Windows.Result result = windows.compute(new OperandRows(operands, run), run);
        rows = rows.with(slots, result.values().toArray(Vector[]::new));
        int[] order = result.order();
        return order == null ? rows : rows.take(order);
    }
}
