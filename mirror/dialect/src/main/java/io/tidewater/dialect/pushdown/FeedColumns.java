package io.tidewater.dialect.pushdown;

import com.google.common.collect.Comparators;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.ConditionReader.Origin;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Follows the position and the commit time of a feed's entries through a query. It solves no condition: it knows the few uses
 * that cannot pick entries by those columns, and takes every other for a condition.
 */
public final class FeedColumns {
    /** What a value has of the columns. Each may do less than the one before. */
    private enum Share {
        NONE,

        /** A column, its least or greatest value, or a rounded time. It may also order, group and be aggregated. */
        PLAIN,

        /** It may only be shown, since arithmetic can stand in for a comparison. */
        COMPUTED
    }

    private final Plan.Select query;
    private final Set<Slot> columns;
    private final List<Plan> steps = new ArrayList<>();
    private final Map<Slot, Share> shares = new HashMap<>();
    private boolean hasGrown;
    private boolean hasUpperBound;
    private boolean hasOtherCondition;

    /** @param columns slots of the query's scans */
    public FeedColumns(Plan.Select query, Collection<Slot> columns) {
        this.query = query;
        this.columns = Set.copyOf(columns);
        query.walk(steps::add);
        query.commonTables().forEach(table -> table.plan().walk(steps::add));
        columns.forEach(column -> give(column, Share.PLAIN));
        // Each round follows the columns through at least one more level of the query.
        while (hasGrown) {
            hasGrown = false;
            steps.reversed().forEach(this::follow);
        }
    }

    /** One that is known before the run, as a term of the scan's own WHERE. */
    public boolean hasUpperBound() {
        return hasUpperBound;
    }

    public boolean hasOtherCondition() {
        return hasOtherCondition;
    }

    /** All that the columns are compared with, as far as it is known before the run. */
    public Stream<Expr> knownBounds() {
        return steps.stream()
                .flatMap(step -> step.expressions().stream())
                .flatMap(value -> value.parts().stream())
                .filter(this::comparesColumn)
                .flatMap(test -> test.children().stream())
                .filter(Expr::isKnownEarly);
    }

    /**
     * The query with constants in place of the uncorrelated subqueries that the columns are compared with, if it has any.
     *
     * @param compute gives the constant of a query with one row, and one integer or timestamp; or nothing to leave it in place
     */
    public Optional<Plan.Select> withKnownBounds(Function<Plan.Select, Optional<Expr>> compute) {
        Map<Expr, Optional<Expr>> values = new HashMap<>();
        Plan.Select settled = new PlanMapper() {
            @Override
            protected Plan replace(Plan step) {
                return within(step);
            }

            @Override
            protected Expr one(Expr value) {
                return comparesColumn(value) ? value.map(this::settled) : super.one(value);
            }

            private Expr settled(Expr side) {
                return alone(side)
                        .flatMap(rows -> values.computeIfAbsent(side, _ -> compute.apply(rows)))
                        .orElseGet(() -> side instanceof Expr.Subquery ? super.one(side) : side.map(this::settled));
            }
        }.rewrite(query);
        return Optional.of(settled).filter(_ -> values.values().stream().anyMatch(Optional::isPresent));
    }

    /** A query for a value that needs a subquery, if it is the same for all rows. */
    private static Optional<Plan.Select> alone(Expr value) {
        if (!(value.type().kind().isInteger() || value.type().is(Kind.TIMESTAMPTZ))
                || !value.contains(Expr.Subquery.class::isInstance)
                || value.contains(Aggregate.class::isInstance)
                || Core.returnsSet(value)) {
            return Optional.empty();
        }
        Plan.Select bare = Plan.Select.of(Plan.Values.ONE_ROW, List.of(), List.of(Plan.Projection.of(value)));
        return Optional.of(new Plan.Select(
                        bare.commonTables(), bare.from(), bare.where(), bare.outputs(), bare.arrangement()))
                .filter(rows -> !rows.isCorrelated() && !rows.isVolatile())
                .filter(rows -> rows.with().stream().noneMatch(table -> table.isRecursive()));
    }

    private boolean comparesColumn(Expr test) {
        return Comparison.of(test).isPresent()
                && test.children().stream()
                        .flatMap(side -> Origin.of(side).stream())
                        .anyMatch(origin -> shares.get(origin.slot()) == Share.PLAIN);
    }

    private void follow(Plan step) {
        switch (step) {
            case Plan.Select select -> {
                select.where().forEach(term -> filter(select.from(), term));
                select.outputs().forEach(output -> give(output.slot(), shareOf(output.value())));
                arrange(select.arrangement());
            }
            case Plan.Grouping grouping -> {
                grouping.where().forEach(term -> filter(grouping.from(), term));
                grouping.keys().forEach(key -> give(key.slot(), allow(Share.PLAIN, key.value())));
                grouping.aggregates().forEach(total -> give(total.slot(), shareOf(total.value())));
            }
            case Plan.Values(List<Slot> slots, List<List<Expr>> rows) -> rows.forEach(row -> giveEach(slots, row));
            case Plan.Reference reference ->
                giveEach(reference.slots(), reference.table().plan().slots());
            case Plan.Combination both -> {
                Share most = both.operator() != Query.SetOperator.UNION
                        ? Share.NONE
                        : both.all() ? Share.COMPUTED : Share.PLAIN;
                both.slots().forEach(slot -> allow(most, slot));
            }
            case Plan.Join _, Plan.Series _, Plan.Scan _ ->
                step.expressions().forEach(value -> allow(Share.NONE, value));
        }
    }

    private void filter(Plan from, Expr term) {
        if (isUpperBound(from, term)) {
            hasUpperBound = true;
        } else {
            allow(Share.NONE, term);
        }
    }

    private boolean isUpperBound(Plan from, Expr term) {
        return Comparison.of(term)
                .filter(Comparison::needsOrder)
                .map(order -> order == Comparison.LESS || order == Comparison.AT_MOST
                        ? term.children()
                        : term.children().reversed())
                .filter(sides -> sides.getLast().isKnownEarly())
                .flatMap(sides -> Origin.exactly(sides.getFirst()))
                .filter(slot -> columns.contains(slot) && scans(from, slot))
                .isPresent();
    }

    private static boolean scans(Plan item, Slot slot) {
        return item instanceof Plan.Join
                ? item.inputs().stream().anyMatch(side -> scans(side, slot))
                : item instanceof Plan.Scan && item.slots().contains(slot);
    }

    private void arrange(Plan.Arrangement arrangement) {
        boolean picksRows = arrangement.isCut() || !arrangement.distinctOn().isEmpty();
        arrangement.order().stream()
                .map(SortKey::value)
                .forEach(key -> allow(picksRows ? Share.PLAIN : Share.COMPUTED, key));
        arrangement.distinctOn().forEach(key -> allow(Share.PLAIN, key));
        allow(Share.NONE, arrangement.limit());
        allow(Share.NONE, arrangement.offset());
    }

    private Share shareOf(Expr value) {
        return switch (value) {
            case Slot slot -> shares.getOrDefault(slot, Share.NONE);
            case Aggregate call -> shareOf(call);
            case Expr.Subquery subquery ->
                switch (subquery.form()) {
                    case SCALAR -> shareOf(subquery.query().slots().getFirst());
                    case EXISTS -> Share.NONE;
                    case ANY -> {
                        allow(Share.NONE, subquery.operand());
                        yield allow(Share.NONE, subquery.query().slots().getFirst());
                    }
                };
            default -> shareOfOperation(value);
        };
    }

    private Share shareOfOperation(Expr value) {
        Share given = greatest(value.children());
        if (given == Share.NONE || (given == Share.PLAIN && value.isCallOf(Core.IS_NULL))) {
            return Share.NONE;
        }
        hasOtherCondition |= isTest(value)
                || value.isCallOf(Core.UNNEST)
                || value.isCallOf(Core.ORDINALS)
                || (value instanceof Expr.Each each && each.body().contains(FeedColumns::isTest));
        return Origin.of(value).isPresent() ? given : Share.COMPUTED;
    }

    /** The translations of many functions look for nulls in their arguments. */
    private static boolean isTest(Expr value) {
        return value.type().is(Kind.BOOL)
                && !value.children().isEmpty()
                && Stream.of(Core.IS_NULL, Core.NOT, Core.AND, Core.OR).noneMatch(value::isCallOf);
    }

    private Share shareOf(Aggregate call) {
        AggregateFunction function = call.function();
        allow(Share.NONE, call.clauses().filter());
        call.children().forEach(part -> allow(function.collects() ? Share.COMPUTED : Share.PLAIN, part));
        Share given = greatest(call.arguments());
        if (given == Share.NONE || function == AggregateFunction.COUNT) {
            return Share.NONE;
        }
        return function == AggregateFunction.MIN || function == AggregateFunction.MAX ? given : Share.COMPUTED;
    }

    private Share greatest(List<Expr> values) {
        return values.stream().map(this::shareOf).reduce(Share.NONE, Comparators::max);
    }

    private Share allow(Share most, Expr value) {
        Share share = shareOf(value);
        hasOtherCondition |= share.compareTo(most) > 0;
        return share;
    }

    private void giveEach(List<Slot> slots, List<? extends Expr> values) {
        for (int i = 0; i < slots.size(); i++) {
            give(slots.get(i), shareOf(values.get(i)));
        }
    }

    /** The arms of a union fill the same slots. */
    private void give(Slot slot, Share share) {
        if (share.compareTo(shareOf(slot)) > 0) {
            shares.put(slot, share);
            hasGrown = true;
        }
    }
}
