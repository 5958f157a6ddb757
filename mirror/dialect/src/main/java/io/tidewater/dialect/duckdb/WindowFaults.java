package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node.Frame.Exclusion;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Steers the calls of window functions around DuckDB's faults. {@link Frames} has one more, which depends on their final order. */
final class WindowFaults {
    private WindowFaults() {}

    /** An expression with the answer that the call should have. */
    static Expr avoided(Functions functions, Aggregate given) {
        Aggregate.Window window =
                withRoom(Objects.requireNonNull(given.clauses().window()));
        Aggregate call = given.over(window);
        List<Expr> arguments = new ArrayList<>(call.arguments());
        boolean framed = !window.frame().isDefault();
        return switch (call.function()) {
            // Without an order it reads stray memory, which ends the process.
            case DENSE_RANK -> window.order().isEmpty() ? call.calling(AggregateFunction.RANK, arguments) : call;
            // Without an order it ignores the frame.
            case FIRST_VALUE ->
                window.order().isEmpty() && framed
                        ? call.calling(AggregateFunction.NTH_VALUE, List.of(arguments.getFirst(), Expr.integer(1)))
                        : call;
            case COUNT -> arguments.isEmpty() && framed ? rowCount(functions, call, window.frame()) : call;
            case NTILE, NTH_VALUE -> {
                // A bad count must fail only if there are rows.
                if (!(arguments.getLast() instanceof Expr.Constant)) {
                    arguments.add(functions.call("#in_each_row", arguments.removeLast()));
                }
                yield call.calling(call.function(), arguments);
            }
            case LAG, LEAD -> {
                // It forgets the type of a value that it finds to be always null, and casts the default to integer.
                if (arguments.size() == 3) {
                    arguments.set(0, Call.of(Core.CONVERT, call.type(), arguments.getFirst()));
                }
                yield call.calling(call.function(), arguments);
            }
            default -> call;
        };
    }

    /** In a frame that ends before it starts, count(*) is negative, or with EXCLUDE TIES finds rows. */
    private static Expr rowCount(Functions functions, Aggregate call, WindowFrame frame) {
        return frame.exclusion() == Exclusion.TIES
                ? call.calling(AggregateFunction.COUNT, List.of(Core.TRUE))
                : functions.inline("greatest($1, 0)", List.of(call));
    }

    /** DuckDB adds a RANGE's offset to the key, and would fail where PostgreSQL lets the frame reach the end. */
    private static Aggregate.Window withRoom(Aggregate.Window window) {
        List<Expr> offsets = window.frame().offsets();
        if (window.frame().unit() != Unit.RANGE || offsets.isEmpty()) {
            return window;
        }
        boolean near = offsets.stream().allMatch(size -> size.constant() instanceof Long n && n <= Integer.MAX_VALUE);
        List<SortKey> order = SortKey.map(
                window.order(),
                key -> !key.type().kind().isInteger() || (near && !key.type().is(Kind.INT8))
                        ? key
                        : Call.of(Core.CONVERT, SqlType.numeric(20, 0), key));
        return new Aggregate.Window(window.partition(), order, window.frame());
    }
}
