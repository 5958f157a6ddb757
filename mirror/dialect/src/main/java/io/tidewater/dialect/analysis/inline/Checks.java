package io.tidewater.dialect.analysis.inline;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.rewrite.Leakproof;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Conditions that are true unless they fail. Only in a {@code CASE} is one sure to be computed: as a filter it sees just the rows
 * that there are, and that other filters leave. So that of a function which returns a set moves in front of the subquery that reads the set.
 */
public final class Checks extends PlanMapper {
    private static final Operation OF_SET = Operation.sql("check_of_set", "$0");

    private Checks() {}

    public static Expr computing(Expr value) {
        return Core.or(List.of(Core.isNull(value), Core.not(Core.isNull(value))));
    }

    /** Of every column of every row. */
    public static Expr computing(Input rows) {
        Expr all = Core.and(rows.names().columns().stream()
                .map(column -> computing(column.value()))
                .toList());
        return Core.not(Expr.Subquery.of(
                Expr.Subquery.Form.EXISTS,
                Plan.Select.of(Barrier.around(rows.plan(), List.of()), List.of(Core.not(all)), List.of())));
    }

    public static Expr after(Functions functions, Expr check, Expr value) {
        return value.equals(Core.TRUE)
                ? check
                : Choices.when(functions, List.of(check), List.of(value, Expr.nothing(value.type())));
    }

    /** Whether no executor can have the whole without computing the part. */
    public static boolean surelyComputes(Expr whole, Expr part) {
        if (whole.equals(part)) {
            return true;
        }
        if (!(whole instanceof Call call)) {
            return false;
        }
        if (Leakproof.branches(call)) {
            return surelyComputes(call.argument(0), part);
        }
        List<Expr> open = call.children().stream()
                .filter(child -> !(child instanceof Slot) && child.constant() == null)
                .toList();
        return (!call.operation().has(Operation.Trait.LENIENT)
                        || Stream.of(Core.IS_NULL, Core.IS_DISTINCT).anyMatch(call::isCallOf))
                && open.size() == 1
                && surelyComputes(open.getFirst(), part);
    }

    /** Those in its subqueries too. */
    public static Stream<Expr> allParts(Expr value) {
        List<Expr> values = new ArrayList<>();
        Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()).walk(step -> values.addAll(step.expressions()));
        return values.stream().flatMap(each -> each.parts().stream());
    }

    /** A filter for a function's rows, which {@link #inFrontOfSets} takes away. */
    public static Expr ofSet(Expr check) {
        return check.equals(Core.TRUE) ? check : Call.of(OF_SET, SqlType.BOOL, check);
    }

    public static Expr inFrontOfSets(Expr value) {
        return hasMarks(Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()))
                ? new Checks().one(value)
                : value;
    }

    /** @param taken gets the checks of the sets that the rows are made from */
    public static Plan takenFrom(Plan rows, Consumer<Expr> taken) {
        ofSetsIn(rows).forEach(taken);
        return hasMarks(rows) ? new Checks().rewrite(rows) : rows;
    }

    /** A policy's condition with each check in its place. */
    public static Expr placed(Expr condition) {
        return beside(inFrontOfSets(condition));
    }

    /** Outside any branch, what is known early is computed before the query runs. So its check need not hide the rest from the scans. */
    private static Expr beside(Expr condition) {
        List<Expr> parts = condition.children();
        if (condition.isCallOf(Core.AND) || condition.isCallOf(Core.OR)) {
            return condition.map(Checks::beside);
        }
        return condition.isCallOf(Core.CASE)
                        && !condition.isKnownEarly()
                        && parts.getFirst().isKnownEarly()
                        && isComputing(parts.getFirst())
                ? Core.and(List.of(parts.getFirst(), beside(parts.get(1))))
                : condition;
    }

    private static boolean isComputing(Expr test) {
        return test.isCallOf(Core.OR)
                && test.children().getFirst() instanceof Call first
                && first.isCallOf(Core.IS_NULL)
                && test.equals(computing(first.argument(0)));
    }

    private static boolean hasMarks(Plan rows) {
        List<Plan> steps = new ArrayList<>();
        rows.walk(steps::add);
        return steps.stream().flatMap(step -> step.expressions().stream()).anyMatch(test -> test.isCallOf(OF_SET));
    }

    /** Those outside its subqueries. */
    private static List<Expr> ofSetsIn(Plan rows) {
        List<Expr> checks = Streams.stream(Traverser.<Plan>forTree(Plan::inputs).depthFirstPostOrder(rows))
                .flatMap(step -> step.expressions().stream())
                .filter(test -> test.isCallOf(OF_SET))
                .flatMap(mark -> inTurn(mark.children().getFirst()))
                .toList();
        if (!checks.isEmpty() && !rows.outerSlots().containsAll(Plan.slotsReadBy(checks))) {
            throw PgException.unsupported(
                    "a LATERAL call of a function in PL/pgSQL that returns a set, and can fail for some arguments,");
        }
        return checks;
    }

    /** The checks that {@link #after} has made one of. */
    private static Stream<Expr> inTurn(Expr check) {
        List<Expr> parts = check.children();
        return check.isCallOf(Core.CASE) && isComputing(parts.getFirst())
                ? Stream.concat(Stream.of(parts.getFirst()), inTurn(parts.get(1)))
                : Stream.of(check);
    }

    @Override
    protected Plan replace(Plan step) {
        return within(
                step instanceof Plan.Select select
                        ? select.filtered(select.where().stream()
                                .filter(test -> !test.isCallOf(OF_SET))
                                .toList())
                        : step);
    }

    @Override
    protected Expr one(Expr value) {
        Expr checked = super.one(value);
        if (value instanceof Expr.Subquery subquery) {
            for (Expr check : ofSetsIn(subquery.query()).reversed()) {
                checked = Core.when(check, checked, Expr.nothing(checked.type()));
            }
        }
        return checked;
    }
}
