package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.ColumnGroup.Access;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A select list. Like PostgreSQL, which flattens subqueries, it computes a value only for the rows that come to need it.
 * A volatile one is computed at once, so that all its readers see the same.
 */
final class Project implements Operator {
    private final Operator input;
    private final Slot[] passedFrom;
    private final Slot[] passed;
    private final Slot[] stable;
    private final List<Formula> stableValues;
    private final Slot[] varying;
    private final List<Formula> varyingValues;

    Project(Operator input, List<Plan.Projection> outputs, PlanCompiler compiler) {
        this.input = input;
        List<Plan.Projection> slots = new ArrayList<>();
        List<Plan.Projection> later = new ArrayList<>();
        List<Plan.Projection> now = new ArrayList<>();
        for (Plan.Projection output : outputs) {
            (output.value() instanceof Slot ? slots : compiler.facts().isVolatile(output.value()) ? now : later)
                    .add(output);
        }
        passedFrom = slots.stream().map(output -> (Slot) output.value()).toArray(Slot[]::new);
        passed = slotsOf(slots);
        stable = slotsOf(later);
        stableValues = compiler.formulas(Lists.transform(later, Plan.Projection::value));
        varying = slotsOf(now);
        varyingValues = compiler.formulas(Lists.transform(now, Plan.Projection::value));
    }

    static Slot[] slotsOf(List<Plan.Projection> outputs) {
        return outputs.stream().map(Plan.Projection::slot).toArray(Slot[]::new);
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        RowSet from = input.run(run, outer, prefix);
        if (from.isEmpty()) {
            return from;
        }
        RowSet rows = passed.length == 0 ? from.withoutColumns() : from.renamed(passedFrom, passed);
        if (stable.length > 0) {
            rows = rows.with(new ColumnGroup(stable, from.size(), Access.CHOSEN_ROWS, (chosen, _, _) -> {
                RowSet operands = chosen == null ? from : from.keep(chosen);
                run.examine(operands.size());
                return index -> stableValues.get(index).evaluate(operands, run);
            }));
        }
        return varying.length == 0
                ? rows
                : rows.with(varying, Formula.evaluate(varyingValues, from, run).toArray(Vector[]::new));
    }
}
