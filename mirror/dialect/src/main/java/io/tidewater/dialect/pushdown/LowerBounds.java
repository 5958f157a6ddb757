package io.tidewater.dialect.pushdown;

import com.google.common.collect.Range;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Finds the lower bounds of chosen columns that no scan is told of: those that come from other rows, those of another
 * type, those of an expression, and those above a step such as a window. Each gets a query for its least value. One that comes from the chosen columns' own tables is no bound.
 */
public final class LowerBounds {
    private static final Operation FLOOR = Operation.sql("floor_bound", "TRY_CAST(floor($0) AS BIGINT)");
    private static final Operation CEILING = Operation.sql("ceiling_bound", "TRY_CAST(ceil($0) AS BIGINT)");
    private static final Operation DECIMAL = Operation.sql("decimal_bound", "TRY_CAST($0 AS DECIMAL(38, 9))");

    private static final Operation LEAST_ELEMENT = Operation.sql("least_element", "list_min($0)");

    /**
     * @param plain whether it compares the column itself with a value that is known before the run
     * @param least gives at most one row, with an integer or a timestamp
     */
    public record Bound(Plan.Scan scan, int columnId, boolean inclusive, boolean plain, Plan.Select least) {}

    private final ChosenColumns chosen;
    private final boolean wantsPlain;
    private final List<Plan> steps = new ArrayList<>();

    /** What the slots of correlated steps stand for. */
    private final Map<Slot, Expr> definitions = new HashMap<>();

    private final List<Bound> found = new ArrayList<>();

    /** Conditions that may hold from some value of a chosen column on, though they do not compare the column itself. */
    private final List<Expr> indirect = new ArrayList<>();

    /** The values that have a bound of their own. */
    private final List<Expr> bounded = new ArrayList<>();

    private LowerBounds(
            Plan.Select query, BiPredicate<Relation.Table, Relation.Attribute> isChosen, boolean wantsPlain) {
        this.wantsPlain = wantsPlain;
        chosen = new ChosenColumns(query, isChosen);
        query.walk(steps::add);
        steps.stream()
                .filter(Plan::isCorrelated)
                .flatMap(LowerBounds::outputs)
                .filter(output -> !output.slot().equals(output.value()))
                .forEach(output -> definitions.put(output.slot(), output.value()));
    }

    /**
     * @param watched an expression cannot be solved for its column, so its bound is found only within these ranges, as their upper end
     * @param wantsPlain whether to find the plain bounds too, since a scan may not have been told of them
     * @throws PgException if the least value of one cannot be computed by itself
     */
    public static List<Bound> in(
            Plan.Select query,
            BiPredicate<Relation.Table, Relation.Attribute> isChosen,
            BiFunction<Relation.Table, Relation.Attribute, List<Range<Long>>> watched,
            boolean wantsPlain) {
        var bounds = new LowerBounds(query, isChosen, wantsPlain);
        bounds.steps.stream()
                .flatMap(step -> Stream.concat(conditions(step), outputs(step).flatMap(it -> filters(it.value()))))
                .distinct()
                .forEach(each -> bounds.search(each, false));
        var formulas = new ColumnFormulas(bounds.steps, bounds.chosen);
        List<Plan.Scan> begun = bounds.bounded.stream()
                .flatMap(formulas::of)
                .map(ColumnFormulas.Formula::scan)
                .toList();
        bounds.indirect.stream()
                .flatMap(formulas::of)
                .filter(test -> !begun.contains(test.scan()))
                .forEach(
                        test -> bounds.noteTurns(test, watched.apply(test.scan().table(), test.column())));
        return bounds.found;
    }

    private void search(Expr condition, boolean negated) {
        List<Expr> parts = condition.children();
        if (condition.isCallOf(Core.AND) || condition.isCallOf(Core.OR) || condition.isCallOf(Core.NOT)) {
            parts.forEach(term -> search(term, negated != condition.isCallOf(Core.NOT)));
        } else if (condition instanceof Expr.Subquery(var form, Plan.Select rows, Expr operand, Comparison comparison)
                && form == Expr.Subquery.Form.ANY) {
            search(
                    comparison.apply(
                            operand, negated ? greatestOf(rows) : rows.slots().getFirst()),
                    negated);
        } else if (condition.isCallOf(Core.IN)) {
            parts.stream().skip(1).forEach(each -> search(Comparison.EQUAL.apply(parts.getFirst(), each), negated));
        } else if (condition.isCallOf(Core.IN_ARRAY)) {
            Expr least = Call.of(LEAST_ELEMENT, parts.getLast().type().scalar(), parts.getLast());
            search(Comparison.EQUAL.apply(parts.getFirst(), least), negated);
        } else {
            Comparison.of(condition)
                    .ifPresentOrElse(
                            it -> compare(parts.getFirst(), negated ? it.negated() : it, parts.getLast()),
                            () -> indirect.add(negated ? Core.not(condition) : condition));
        }
    }

    private void compare(Expr left, Comparison comparison, Expr right) {
        if (!columnsOf(left).isEmpty() || !columnsOf(right).isEmpty()) {
            note(left, comparison, right);
            note(right, comparison.mirrored(), left);
        } else if (comparison == Comparison.EQUAL) {
            indirect.add(Comparison.AT_LEAST.apply(left, right));
            indirect.add(Comparison.AT_MOST.apply(left, right));
        } else if (comparison.needsOrder()) {
            indirect.add(comparison.apply(left, right));
        }
    }

    private Set<ChosenColumns.Column> columnsOf(Expr side) {
        boolean isCast = hasFractions(side)
                && side.children().size() == 1
                && side.children().getFirst().type().is(Kind.INT8);
        return chosen.of(isCast ? side.children().getFirst() : side);
    }

    private void note(Expr side, Comparison comparison, Expr operand) {
        Set<ChosenColumns.Column> columns = columnsOf(side);
        boolean inclusive = comparison == Comparison.AT_LEAST || comparison == Comparison.EQUAL;
        boolean plain = chosen.has(side) && operand.isKnownEarly();
        if (columns.isEmpty() || !(inclusive || comparison == Comparison.GREATER)) {
            return;
        } else if (plain && !wantsPlain) {
            bounded.add(side);
            return;
        }
        least(uncorrelated(operand), inclusive).ifPresent(least -> {
            bounded.add(side);
            columns.forEach(column ->
                    found.add(new Bound(column.scan(), column.attribute().id(), inclusive, plain, least)));
        });
    }

    /** A test begins to hold within a range if it holds at the upper end, and not at the lower. */
    private void noteTurns(ColumnFormulas.Formula test, List<Range<Long>> ranges) {
        for (Range<Long> range : ranges) {
            Expr failsBelow = Call.of(Core.IS_DISTINCT, SqlType.BOOL, test.at(range.lowerEndpoint()), Core.TRUE);
            Expr start = Core.when(
                    Core.and(List.of(failsBelow, test.at(range.upperEndpoint()))),
                    new Expr.Constant(range.upperEndpoint(), SqlType.INT8),
                    Expr.nothing(SqlType.INT8));
            least(uncorrelated(start), true)
                    .ifPresent(least ->
                            found.add(new Bound(test.scan(), test.column().id(), true, false, least)));
        }
    }

    private static Expr greatestOf(Plan.Select rows) {
        Slot value = rows.slots().getFirst();
        return Expr.Subquery.of(
                Expr.Subquery.Form.SCALAR,
                Plan.Select.of(rows, List.of(), List.of(Plan.Projection.of(value)))
                        .arranged(firstBy(new SortKey(value, true, true))));
    }

    private static Plan.Arrangement firstBy(SortKey key) {
        return new Plan.Arrangement(
                List.of(), List.of(key), new Expr.Constant(1L, SqlType.INT8), Plan.Arrangement.NONE.offset());
    }

    /** The value for any row that a correlated subquery may pick. An aggregate counts as one of the values that it takes. */
    private Expr uncorrelated(Expr value) {
        return switch (value) {
            case Slot slot ->
                Optional.ofNullable(definitions.get(slot))
                        .map(this::uncorrelated)
                        .orElse(slot);
            case Expr.Subquery subquery
            when subquery.form() == Expr.Subquery.Form.SCALAR
                    && subquery.query().isCorrelated() ->
                uncorrelated(subquery.query().slots().getFirst());
            case Aggregate call
            when call.arguments().size() == 1
                    && call.arguments().getFirst().type().is(call.type().kind()) ->
                uncorrelated(call.arguments().getFirst());
            default -> value.map(this::uncorrelated);
        };
    }

    private Optional<Plan.Select> least(Expr value, boolean inclusive) {
        Set<Slot> read = Plan.slotsReadBy(List.of(value));
        if (readsChosen(Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()))
                || read.stream().anyMatch(slot -> readsChosen(innermostWith(Set.of(slot))))) {
            return Optional.empty();
        }
        Plan rows = read.isEmpty() ? Plan.Values.ONE_ROW : innermostWith(read);
        List<Expr> conditions = steps.stream()
                .filter(step -> takesRowsOf(step, rows))
                .flatMap(LowerBounds::conditions)
                .filter(condition -> rows.slots().containsAll(Plan.slotsReadBy(List.of(condition))))
                .filter(_ -> !read.isEmpty())
                .toList();
        Expr number = value.type().is(Kind.NUMERIC) ? Call.of(DECIMAL, SqlType.FLOAT8, value) : value;
        Expr whole = hasFractions(value) ? Call.of(inclusive ? CEILING : FLOOR, SqlType.INT8, number) : value;
        Plan.Select all = Plan.Select.of(rows, conditions, List.of(Plan.Projection.of(whole)));
        if (all.isCorrelated() || value.contains(Aggregate.class::isInstance)) {
            throw unchecked();
        }
        Plan.Arrangement first = firstBy(SortKey.ascending(whole));
        return Optional.of(new Plan.Select(all.commonTables(), rows, conditions, all.outputs(), first));
    }

    private Plan innermostWith(Set<Slot> slots) {
        Plan rows = steps.reversed().stream()
                .filter(step -> step.slots().containsAll(slots))
                .findFirst()
                .orElseThrow(LowerBounds::unchecked);
        // A policy's barrier and a union pass their inputs' slots on, and are part of what those stand for.
        return steps.stream()
                .filter(step -> (step instanceof Plan.Select || step instanceof Plan.Combination)
                        && step.slots().containsAll(slots))
                .filter(step -> step instanceof Plan.Combination || !readsChosen(step))
                .filter(step -> !step.isCorrelated())
                .findFirst()
                .orElse(rows);
    }

    private boolean readsChosen(Plan plan) {
        List<Plan> within = new ArrayList<>();
        plan.walk(within::add);
        plan.commonTables().forEach(table -> table.plan().walk(within::add));
        return within.stream().flatMap(step -> step.slots().stream()).anyMatch(chosen::has);
    }

    private static boolean takesRowsOf(Plan step, Plan rows) {
        return step.inputs().stream().anyMatch(input -> input.equals(rows) || takesRowsOf(input, rows));
    }

    private static boolean hasFractions(Expr value) {
        return value.type().kind().isFloat() || value.type().is(Kind.NUMERIC);
    }

    private static Stream<Expr> conditions(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.where().stream();
            case Plan.Grouping grouping -> grouping.where().stream();
            case Plan.Join join -> join.on().stream();
            default -> Stream.empty();
        };
    }

    private static Stream<Expr> filters(Expr value) {
        return value instanceof Aggregate call
                ? Stream.of(call.clauses().filter())
                : value.children().stream().flatMap(LowerBounds::filters);
    }

    private static Stream<Plan.Projection> outputs(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.outputs().stream();
            case Plan.Grouping grouping -> Stream.concat(grouping.keys().stream(), grouping.aggregates().stream());
            default -> Stream.empty();
        };
    }

    private static PgException unchecked() {
        return PgException.unsupported("a bound of a change feed whose least value cannot be computed first")
                .withHint("Give the position as a parameter, or by a subquery of its own.");
    }
}
