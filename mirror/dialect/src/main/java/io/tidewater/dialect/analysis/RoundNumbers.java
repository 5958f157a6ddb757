package io.tidewater.dialect.analysis;

import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Numbers the rounds of a recursion that starts from an outer row. PostgreSQL yields its rows round by round. The engine
 * computes it for all outer rows at once, and forgets that order.
 */
final class RoundNumbers {
    private final Slot round = new Slot(SqlType.INT4);
    private final Plan.Select start;
    /** Where the recursive term finds the number of the round before. */
    private final List<Slot> before = new ArrayList<>();

    RoundNumbers(Plan.Select start) {
        this.start = numbered(start, Expr.integer(0));
    }

    /** The first round's rows, with the order that readers of the recursion get. */
    Input first(Input rows) {
        return new Input(start, rows.names(), List.of(), Sequence.by(List.of(SortKey.ascending(round))));
    }

    /** The rows that the recursive term reads, which are all of one round. */
    Input previous(Input rows) {
        before.add(rows.plan().slots().getLast());
        return new Input(rows.plan(), rows.names());
    }

    /** If a subquery or a grouping hides the round before, the later rounds all get one number. */
    Plan.Combination union(Functions functions, Plan.Select later) {
        Expr number = before.stream()
                .filter(later.from().slots()::contains)
                .findFirst()
                .map(slot -> functions.inline("$1 + 1", List.of(slot)))
                .orElse(Expr.integer(1));
        return new Plan.Combination(SetOperator.UNION, true, start, numbered(later, number));
    }

    private Plan.Select numbered(Plan.Select rows, Expr number) {
        return rows.projecting(Stream.concat(rows.outputs().stream(), Stream.of(new Projection(round, number)))
                .toList());
    }
}
