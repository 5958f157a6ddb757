package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
import io.tidewater.pgsql.PgException;
import java.util.List;

/**
 * The engine looks for the end of one kind of frame from a position that it never set, and may stop among peers. The same
 * rows are framed by its mirror image.
 */
final class Frames {
    private Frames() {}

    static Aggregate safe(Aggregate call) {
        Aggregate.Window window = call.clauses().window();
        if (window == null || !isUnsafe(window.frame()) || call.function().ignoresFrame()) {
            return call;
        }
        boolean hasOwnOrder = !call.clauses().order().isEmpty();
        AggregateFunction function = switch (call.function()) {
            case FIRST_VALUE -> hasOwnOrder ? call.function() : AggregateFunction.LAST_VALUE;
            case LAST_VALUE -> hasOwnOrder ? call.function() : AggregateFunction.FIRST_VALUE;
            case NTH_VALUE, LIST, STRING_AGG ->
                throw PgException.unsupported(
                        "this function over a RANGE from UNBOUNDED PRECEDING to an offset PRECEDING");
            default -> call.function();
        };
        List<SortKey> reversed = window.order().stream()
                .map(key -> new SortKey(key.value(), !key.descending(), !key.nullsFirst()))
                .toList();
        WindowFrame frame = window.frame();
        var mirrored = new WindowFrame(
                Unit.RANGE,
                new WindowFrame.Bound(Side.FOLLOWING, frame.end().offset()),
                WindowFrame.ALL_ROWS.end(),
                frame.exclusion());
        return call.calling(function, call.arguments())
                .over(new Aggregate.Window(window.partition(), reversed, mirrored));
    }

    private static boolean isUnsafe(WindowFrame frame) {
        return frame.unit() == Unit.RANGE
                && frame.start().side() == Side.UNBOUNDED_PRECEDING
                && frame.end().side() == Side.PRECEDING;
    }
}
