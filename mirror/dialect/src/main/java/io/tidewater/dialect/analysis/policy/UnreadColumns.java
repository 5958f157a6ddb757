package io.tidewater.dialect.analysis.policy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tidewater.dialect.analysis.inline.Attempts;
import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.analysis.inline.DefinerArguments;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Both executors drop a column that nothing reads, where PostgreSQL may compute it and so come to a helper's {@code RAISE}. In a
 * policy, such a column is either computed by one of the {@link Checks}, or must be read.
 */
public final class UnreadColumns {
    private final PolicyAnalyzer policies;
    private Set<Slot> raising = new HashSet<>();

    UnreadColumns(PolicyAnalyzer policies) {
        this.policies = policies;
    }

    /**
     * PostgreSQL always computes a function in FROM.
     *
     * @param before the items to its left. What depends on their rows cannot be computed in front of them.
     */
    public Input ofFunction(Input rows, FromNamespace before) {
        if (!policies.areOpen()) {
            return rows;
        }
        List<Expr> checks = valuesOfOneRow(rows.plan()).stream()
                .filter(DefinerArguments::canFail)
                .map(value -> Checks.ofSet(Checks.computing(value)))
                .toList();
        if (checks.isEmpty()) {
            return rows;
        }
        Set<Slot> left = Plan.slotsReadBy(
                before.columns().stream().map(NamedValue::value).toList());
        return Collections.disjoint(Plan.slotsReadBy(checks), left) ? rows.beside(checks, List.of()) : noted(rows);
    }

    private static List<Expr> valuesOfOneRow(Plan rows) {
        if (!(rows instanceof Plan.Select select)
                || !select.where().isEmpty()
                || !select.with().isEmpty()
                || select.arrangement().isCut()) {
            return List.of();
        } else if (!select.from().equals(Plan.Values.ONE_ROW)) {
            return valuesOfOneRow(select.from());
        }
        return select.outputs().stream()
                .map(Plan.Projection::value)
                .filter(value -> !value.contains(part -> Core.returnsSet(part)
                        || part.isCallOf(Core.ORDINALS)
                        || part instanceof Aggregate
                        || Sequence.isPlace(part)))
                .toList();
    }

    /** The same rows, whose columns that can raise must now be read. */
    public Input noted(Input rows) {
        if (!policies.areOpen()) {
            return rows;
        }
        for (Plan step : Traverser.<Plan>forTree(Plan::inputs).depthFirstPreOrder(rows.plan())) {
            if (step instanceof Plan.Select select) {
                select.outputs().forEach(output -> note(output.slot(), output.value()));
            } else if (step instanceof Plan.Values values) {
                values.rows().forEach(row -> Streams.forEachPair(values.slots().stream(), row.stream(), this::note));
            }
        }
        return rows;
    }

    private void note(Slot column, Expr value) {
        if (!value.isCallOf(Core.ORDINALS) && Attempts.canRaise(value)) {
            raising.add(column);
        }
    }

    /** For a second analysis of a query, whose first one answers for its errors. */
    public Expr unnoted(Supplier<Expr> again) {
        Set<Slot> noted = raising;
        raising = new HashSet<>();
        try {
            return again.get();
        } finally {
            raising = noted;
        }
    }

    void requireReadBy(Expr condition) {
        if (raising.isEmpty()) {
            return;
        }
        List<Plan> steps = new ArrayList<>();
        Plan.Select.of(Plan.Values.ONE_ROW, List.of(condition), List.of()).walk(steps::add);
        Set<Slot> columns = new HashSet<>();
        Set<Slot> read = new HashSet<>();
        Multimap<Slot, Slot> madeFrom = HashMultimap.create();
        for (Plan step : steps) {
            columns.addAll(step.slots());
            List<Expr> used = step.expressions();
            used.stream().flatMap(value -> value.parts().stream()).forEach(part -> {
                if (part instanceof Expr.Subquery subquery) {
                    read.addAll(subquery.query().slots());
                }
            });
            if (step instanceof Plan.Select select) {
                select.outputs()
                        .forEach(output ->
                                madeFrom.putAll(output.slot(), output.value().slots()));
                used = select.projecting(List.of()).expressions();
            } else if (step instanceof Plan.Reference(var table, var slots)) {
                Streams.forEachPair(slots.stream(), table.plan().slots().stream(), madeFrom::put);
            }
            used.forEach(value -> read.addAll(value.slots()));
        }
        Set<Slot> unread = Sets.difference(
                columns, Sets.newHashSet(Traverser.<Slot>forGraph(madeFrom::get).breadthFirst(read)));
        if (!Collections.disjoint(unread, raising)) {
            throw PgException.unsupported(
                            "a policy that leaves unread a column whose function in PL/pgSQL can raise an error")
                    .withHint("Call the function in FROM, or assign its value to a variable.");
        }
    }
}
