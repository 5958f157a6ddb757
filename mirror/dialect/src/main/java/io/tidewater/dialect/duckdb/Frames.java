package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.pgsql.PgException;
import java.util.List;
import java.util.Set;

/**
 * The engine looks for the end of one kind of frame from a position that it never set, and may stop among peers. The same
 * rows are framed by its mirror image.
 */
final class Frames {
    private static final String UNSAFE = "RANGE BETWEEN UNBOUNDED PRECEDING AND ? PRECEDING";
    private static final String MIRRORED = "RANGE BETWEEN ? FOLLOWING AND UNBOUNDED FOLLOWING";
    private static final Set<String> FRAMELESS =
            Set.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead");

    private Frames() {}

    static boolean isIgnoredBy(Aggregate call) {
        return FRAMELESS.contains(call.function());
    }

    static Aggregate safe(Aggregate call) {
        Aggregate.Window window = call.clauses().window();
        if (window == null || !window.frame().startsWith(UNSAFE) || isIgnoredBy(call)) {
            return call;
        }
        boolean hasOwnOrder = !call.clauses().order().isEmpty();
        String function = switch (call.function()) {
            case "first_value" -> hasOwnOrder ? "first_value" : "last_value";
            case "last_value" -> hasOwnOrder ? "last_value" : "first_value";
            case "nth_value", "list", "string_agg" ->
                throw PgException.unsupported(
                        "this function over a RANGE from UNBOUNDED PRECEDING to an offset PRECEDING");
            default -> call.function();
        };
        List<SortKey> reversed = window.order().stream()
                .map(key -> new SortKey(key.value(), !key.descending(), !key.nullsFirst()))
                .toList();
        return new Aggregate(function, call.type(), call.arguments(), call.clauses())
                .over(new Aggregate.Window(
                        window.partition(), reversed, window.frame().replace(UNSAFE, MIRRORED), window.offsets()));
    }
}
