package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.filter.Filter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns conditions into filters, by computing their operands. */
final class FilterBuilder {
    private final Evaluator evaluator;
    private boolean exact = true;

    FilterBuilder(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    /** Whether every filter built so far says all that its condition does. */
    boolean isExact() {
        return exact;
    }

    Filter build(Condition condition, Function<Slot, Relation.Attribute> columns) {
        return switch (condition) {
            case Condition.All(var terms) ->
                all(terms.stream().map(term -> build(term, columns)).toList());
            case Condition.Any(var terms) ->
                any(terms.stream().map(term -> build(term, columns)).toList());
            case Condition.Given(var truth) ->
                Objects.equals(evaluator.value(truth), true) ? Filter.TRUE : Filter.FALSE;
            case Condition.Missing(var slot, var isNull) -> {
                int id = columns.apply(slot).id();
                yield isNull ? new Filter.IsNull(id) : Filter.notNull(id);
            }
            case Condition.Compared(var slot, var drift, var comparison, var operand) ->
                test(columns.apply(slot), operand, (column, value) -> column.compare(comparison, value, drift));
            case Condition.Among(var slot, var negated, var array) ->
                test(columns.apply(slot), array, (column, values) -> column.among((List<?>) values, negated));
            case Condition.Prefixed(var slot, var prefix) ->
                test(columns.apply(slot), prefix, (column, text) -> column.startingWith((String) text));
            case Condition.Printed(var slot, var printed) ->
                test(columns.apply(slot), printed, (column, text) -> column.printedAs((String) text));
            case Condition.Hint(var hinted) -> hint(hinted, columns);
        };
    }

    private Filter hint(Condition condition, Function<Slot, Relation.Attribute> columns) {
        try {
            return build(condition, columns);
        } catch (PgException _) {
            exact = false;
            return Filter.TRUE;
        }
    }

    private Filter test(Relation.Attribute column, Expr operand, BiFunction<ColumnFilters, Object, Filter> test) {
        if (!ColumnFilters.canFilter(column.type())) {
            exact = false;
            return Filter.TRUE;
        }
        Object value = evaluator.value(operand);
        return value == null ? Filter.FALSE : test.apply(new ColumnFilters(column.id(), column.type()), value);
    }

    static Filter all(List<Filter> terms) {
        Set<Filter> kept = new LinkedHashSet<>();
        for (Filter term : terms) {
            if (term instanceof Filter.And and) {
                kept.addAll(and.terms());
            } else {
                kept.add(term);
            }
        }
        return kept.contains(Filter.FALSE)
                ? Filter.FALSE
                : kept.size() == 1 ? kept.iterator().next() : new Filter.And(List.copyOf(kept));
    }

    private static Filter any(List<Filter> terms) {
        List<Filter> kept =
                terms.stream().filter(term -> !term.equals(Filter.FALSE)).toList();
        return kept.contains(Filter.TRUE) ? Filter.TRUE : kept.size() == 1 ? kept.getFirst() : withCommonLists(kept);
    }

    /** If each choice lists the values of some column, the union of those lists stands beside them, where a scan looks for it. */
    private static Filter withCommonLists(List<Filter> choices) {
        if (choices.isEmpty()) {
            return Filter.FALSE;
        }
        List<Filter> terms = new ArrayList<>();
        for (Filter.In first : lists(choices.getFirst()).toList()) {
            List<Filter.In> same = choices.stream()
                    .flatMap(choice -> lists(choice)
                            .filter(list -> list.columnId() == first.columnId())
                            .limit(1))
                    .toList();
            if (same.size() == choices.size()) {
                terms.add(new Filter.In(
                        first.columnId(),
                        same.stream()
                                .flatMap(list -> list.values().stream())
                                .distinct()
                                .toList()));
            }
        }
        if (terms.isEmpty() || !choices.stream().allMatch(Filter.In.class::isInstance)) {
            terms.add(new Filter.Or(choices));
        }
        return all(terms);
    }

    private static Stream<Filter.In> lists(Filter filter) {
        return (filter instanceof Filter.And and ? and.terms().stream() : Stream.of(filter))
                .filter(Filter.In.class::isInstance)
                .map(Filter.In.class::cast);
    }
}
