package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Frames whose offsets {@linkplain WindowFrame.Bound#varies vary}. DuckDB would let such a bound move backward. So a select below finds the
 * farthest moment that any row so far has reached, and the offset becomes the distance to that.
 */
final class VaryingFrames {
    private final Functions functions;
    private final Map<Expr, Plan.Projection> farthest = new LinkedHashMap<>();

    private VaryingFrames(Functions functions) {
        this.functions = functions;
    }

    static Plan.Select steadied(Functions functions, Plan.Select select) {
        var frames = new VaryingFrames(functions);
        Plan.Select rest = select.mapExpressions(value -> Aggregate.replaceIn(value, frames::steadiedCall));
        if (frames.farthest.isEmpty()) {
            return select;
        }
        Stream<Plan.Projection> passed = select.from().slots().stream().map(slot -> new Plan.Projection(slot, slot));
        return rest.filtered(List.of())
                .reading(Plan.Select.of(
                        select.from(),
                        select.where(),
                        Stream.concat(passed, frames.farthest.values().stream()).toList()));
    }

    private Expr steadiedCall(Aggregate call) {
        Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
        WindowFrame frame = window.frame();
        return call.over(new Aggregate.Window(
                window.partition(),
                window.order(),
                new WindowFrame(
                        frame.unit(),
                        steadiedBound(window, frame.start(), false),
                        steadiedBound(window, frame.end(), true),
                        frame.exclusion())));
    }

    private WindowFrame.Bound steadiedBound(Aggregate.Window window, WindowFrame.Bound bound, boolean isEnd) {
        if (!bound.varies()) {
            return bound;
        }
        SortKey order = window.order().getFirst();
        Expr key = Casts.explicit(functions, order.value(), SqlType.TIMESTAMP);
        boolean earlier = (bound.side() == Node.FrameBound.Side.PRECEDING) != order.descending();
        Expr own = functions.call(earlier ? "-" : "+", key, Objects.requireNonNull(bound.offset()));
        Expr soFar = farthest.computeIfAbsent(
                        new Aggregate(
                                        order.descending() ? AggregateFunction.MIN : AggregateFunction.MAX,
                                        own.type(),
                                        List.of(own),
                                        Aggregate.Clauses.NONE)
                                .over(new Aggregate.Window(window.partition(), window.order())),
                        Plan.Projection::of)
                .slot();
        Expr reached = isEnd
                ? functions.inline(
                        "CASE WHEN $1 <> $2 THEN \"#fail\"('0A000', $3)::timestamp ELSE $1 END",
                        List.of(soFar, own, Expr.text(WindowFrame.endMovesBack().getMessage())))
                : soFar;
        return new WindowFrame.Bound(
                bound.side(),
                functions.inline(
                        "CASE WHEN isfinite($1) THEN $1 - $2 ELSE '0' END",
                        earlier ? List.of(key, reached) : List.of(reached, key)));
    }
}
