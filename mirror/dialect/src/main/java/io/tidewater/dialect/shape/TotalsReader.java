package io.tidewater.dialect.shape;

import static io.tidewater.dialect.shape.NoShapeException.unless;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads what a shape must keep for a grouping, and how the grouping's rows follow from that. */
final class TotalsReader {
    private final UnaryOperator<Expr> ofRow;
    private final List<Expr> groups = new ArrayList<>();
    private final List<Slot> groupSlots = new ArrayList<>();
    private final Map<Aggregate, Shape.Total> totals = new LinkedHashMap<>();

    /** For each slot of the grouping, its value in terms of the {@link #layout}. */
    private final List<Plan.Projection> outputs = new ArrayList<>();

    private final Plan.Grouping grouping;

    /** @param ofRow turns an expression over the grouping's input into one that the shape computes for each row */
    TotalsReader(Plan.Grouping grouping, UnaryOperator<Expr> ofRow) {
        this.grouping = grouping;
        this.ofRow = ofRow;
        unless(grouping.sets().size() == 1, "it has grouping sets");
        grouping.keys().forEach(key -> addGroup(key.slot(), key.value()));
        for (Plan.Projection output : grouping.aggregates()) {
            var aggregate = (Aggregate) output.value();

            if (aggregate.function() == AggregateFunction.ANY_VALUE
                    && aggregate.clauses().equals(Aggregate.Clauses.NONE)) {
                addGroup(output.slot(), aggregate.arguments().getFirst());

            } else if (aggregate.function() == AggregateFunction.NUMERIC_SUM
                    && !aggregate.clauses().distinct()) {
                outputs.add(new Plan.Projection(
                        output.slot(),
                        Aggregate.replaceIn(
                                FreeSums.inParts(aggregate),
                                part -> totals.computeIfAbsent(part, _ -> total(new Slot(part.type()), part))
                                        .slot())));
            } else {
                totals.put(aggregate, total(output.slot(), aggregate));
                keep(output.slot());
            }
        }
    }

    Shape.Totals totals() {
        return new Shape.Totals(List.copyOf(groups), grouping.keys().size(), List.copyOf(totals.values()));
    }

    /** The slots that the values of a group's row stand for. */
    List<Slot> layout() {
        return Stream.concat(groupSlots.stream(), totals.values().stream().map(Shape.Total::slot))
                .toList();
    }

    /** The step from there to the grouping's slots, if they are not all among those. */
    Optional<Plan.Select> step() {
        return outputs.stream().allMatch(output -> output.value().equals(output.slot()))
                ? Optional.empty()
                : Optional.of(Plan.Select.of(grouping, List.of(), outputs));
    }

    private void addGroup(Slot slot, Expr value) {
        groups.add(group(value));
        groupSlots.add(slot);
        keep(slot);
    }

    private void keep(Slot slot) {
        outputs.add(new Plan.Projection(slot, slot));
    }

    private Expr group(Expr value) {
        SqlType type = value.type();
        unless(
                Shape.isComparedAsIs(type) || type.isFree() || type.kind().isFloat(),
                "it groups by a value of type " + type);
        return ofRow.apply(value);
    }

    private Shape.Total total(Slot slot, Aggregate aggregate) {
        Shape.Fold fold = switch (aggregate.function()) {
            case COUNT -> Shape.Fold.COUNT;
            case SUM -> Shape.Fold.SUM;
            case FLOAT_SUM -> Shape.Fold.FLOAT_SUM;
            case FLOAT_AVG -> Shape.Fold.FLOAT_AVG;
            case MIN, BOOL_AND -> Shape.Fold.MIN;
            case MAX, BOOL_OR -> Shape.Fold.MAX;
            default ->
                throw new NoShapeException(
                        "it has an aggregate other than count, sum and avg of numbers, and min and max of numbers and times");
        };
        unless(!aggregate.clauses().distinct(), "it has an aggregate with DISTINCT");
        unless(!aggregate.takesFloatsInTurn(), "it adds floats in a given order");
        unless(aggregate.arguments().size() <= 1, "it has a statistical aggregate");
        Expr argument = aggregate.arguments().isEmpty()
                ? Core.TRUE
                : aggregate.arguments().getFirst();
        SqlType type = argument.type();
        unless(
                fold == Shape.Fold.COUNT
                        || type.kind().isInteger()
                        || (type.isFixed() && type.scale() == slot.type().scale())
                        || type.kind().isDateTime()
                        || type.is(Kind.BOOL)
                        || type.kind().isFloat(),
                "it aggregates values of type " + type);
        return new Shape.Total(
                slot,
                fold,
                ofRow.apply(argument),
                ofRow.apply(aggregate.clauses().filter()));
    }
}
