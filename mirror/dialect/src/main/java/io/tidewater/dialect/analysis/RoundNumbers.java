package io.tidewater.dialect.analysis;

import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.pgsql.codec.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Numbers the rounds of a recursion. PostgreSQL yields its rows round by round, and DuckDB forgets that order in a join or
 * a correlated subquery.
 *
 * <p>An ordinary number would keep a UNION from seeing that a row has come before. So round n is the interval of 30n days
 * less n months, and all of those are equal.
 */
final class RoundNumbers {
    private static final Operation FIRST = Operation.sql("first_round", "INTERVAL '0 days'")
            .computedBy(_ -> new Interval(0, 0, 0))
            .with(Trait.LATE);
    private static final Operation NEXT = Operation.sql("next_round", "($0 + INTERVAL '-1 month 30 days')")
            .computedBy(a -> Intervals.add((Interval) a.value(0), new Interval(-1, 30, 0)))
            .with(Trait.LATE);
    private static final Operation DAYS = Operation.sql("round_days", "day($0)")
            .computedBy(a -> ((Interval) a.value(0)).days())
            .with(Trait.LATE);

    private final Slot round = new Slot(SqlType.INTERVAL);
    private final Plan.Select start;

    /** Where the recursive term finds the round before. */
    private final List<Slot> before = new ArrayList<>();

    /** Rows that have the round before in a slot. */
    private record Carrier(Plan rows, Slot round) {}

    RoundNumbers(Plan.Select start) {
        this.start = adding(start, new Projection(round, Call.of(FIRST, SqlType.INTERVAL)));
    }

    /** The first round's rows, with the order that readers of the recursion get. A sort could wait in vain for an uncorrelated one. */
    Input first(Input rows) {
        List<SortKey> order = List.of(SortKey.ascending(Call.of(DAYS, SqlType.INT8, round)));
        return new Input(start, rows.names(), List.of(), new Sequence(List.of(), order, start.isCorrelated()));
    }

    /** The rows that the recursive term reads, which are all of one round. */
    Input previous(Input rows) {
        before.add(rows.plan().slots().getLast());
        return new Input(rows.plan(), rows.names());
    }

    Plan.Combination union(CommonTable recursion, boolean all, Plan.Select later) {
        Optional<Carrier> from = carrier(later.from());
        Expr previous = from.<Expr>map(Carrier::round).orElseGet(() -> lookUp(recursion));
        return new Plan.Combination(
                SetOperator.UNION,
                all,
                start,
                adding(
                        later.reading(from.map(Carrier::rows).orElse(later.from())),
                        new Projection(round, Call.of(NEXT, SqlType.INTERVAL, previous))));
    }

    /** For a term that reads the recursion through a set operation or a WITH query, whose rows cannot carry the round. */
    private static Expr lookUp(CommonTable recursion) {
        Plan.Reference rows = recursion.referAgain();
        var any =
                new Projection(new Slot(SqlType.INTERVAL), anyValue(rows.slots().getLast()));
        var whole = new Plan.Grouping(rows, List.of(), List.of(), List.of(List.of()), List.of(any));
        return Expr.Subquery.of(
                Expr.Subquery.Form.SCALAR,
                Plan.Select.of(whole, List.of(), List.of(new Projection(new Slot(SqlType.INTERVAL), any.slot()))));
    }

    private Optional<Carrier> carrier(Plan rows) {
        var passed = new Slot(SqlType.INTERVAL);
        return switch (rows) {
            case Plan.Join(var type, Plan left, Plan right, var on) ->
                carrier(left)
                        .map(it -> new Carrier(new Plan.Join(type, it.rows, right, on), it.round))
                        .or(() -> carrier(right)
                                .map(it -> new Carrier(new Plan.Join(type, left, it.rows, on), it.round)));
            case Plan.Select select ->
                carrier(select.from())
                        .map(it ->
                                new Carrier(adding(select.reading(it.rows), new Projection(passed, it.round)), passed));
            case Plan.Grouping(Plan from, var where, var keys, var sets, var aggregates) ->
                carrier(from)
                        .map(it -> new Carrier(
                                new Plan.Grouping(
                                        it.rows,
                                        where,
                                        keys,
                                        sets,
                                        plus(aggregates, new Projection(passed, anyValue(it.round)))),
                                passed));
            default ->
                before.stream().filter(rows.slots()::contains).findFirst().map(slot -> new Carrier(rows, slot));
        };
    }

    private static Expr anyValue(Slot value) {
        return new Aggregate(AggregateFunction.ANY_VALUE, value.type(), List.of(value), Aggregate.Clauses.NONE);
    }

    private static Plan.Select adding(Plan.Select rows, Projection output) {
        return rows.projecting(plus(rows.outputs(), output));
    }

    private static List<Projection> plus(List<Projection> outputs, Projection another) {
        return Stream.concat(outputs.stream(), Stream.of(another)).toList();
    }
}
