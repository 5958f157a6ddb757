package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Node.Frame;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Interval;
import java.util.List;
import java.util.Set;

/** Analyzes an OVER clause. */
final class WindowAnalyzer {
    private static final Set<String> PICKING = Set.of("first_value", "last_value", "nth_value");
    private static final String SIZE = """
            CASE WHEN $1 >= $1 - $1 THEN $1
                WHEN $1 IS NULL THEN CASE WHEN "#fail"('22004', 'frame offset must not be null') = '' THEN $1 END
                WHEN "#fail"('22013', 'invalid preceding or following size in window function') = '' THEN $1 END""";
    private static final String FLOAT_SIZE = """
            CASE WHEN $1 = 'Infinity' THEN "#fail"('0A000', 'an infinite RANGE offset is not supported')::float8
                WHEN $1 = 'NaN' THEN "#fail"('22013', 'invalid preceding or following size in window function')::float8
                ELSE %s END""".formatted(SIZE);

    private static final String CALENDAR_SIZE = """
            CASE WHEN date_trunc('month', $1) >= '0' AND date_trunc('day', $1) BETWEEN date_trunc('month', $1) AND $1 THEN $1
            WHEN "#fail"('0A000', 'a RANGE offset with a negative part is not supported') = '' THEN $1 END""";

    private final ExpressionAnalyzer expressions;
    private final Functions functions;

    WindowAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.functions = expressions.functions;
    }

    Aggregate.Window analyze(String function, Node.Window written) {
        Node.Window window = expand(written, expressions.scope.windows().size());
        List<Expr> partition = window.partition().stream()
                .map(node -> Comparisons.equalityKey(functions, Choices.once(value(node))))
                .toList();
        List<SortKey> values = window.order().stream()
                .map(item -> expressions.sortKey(item, value(item.value())))
                .toList();
        List<SortKey> order = SortKey.map(values, value -> Comparisons.orderKey(functions, value));
        Frame frame = window.frame();
        if (frame != null && PICKING.contains(function) && excludesTiesFromAfar(frame)) {
            throw PgException.unsupported(function + " with EXCLUDE TIES over a frame that may lack the current row");
        }
        return frame == null
                ? new Aggregate.Window(partition, order)
                : new Aggregate.Window(
                        partition,
                        order,
                        new WindowFrame(
                                frame.unit(),
                                bound(frame, frame.start(), values),
                                bound(frame, frame.end(), values),
                                frame.exclusion()));
    }

    /** PostgreSQL then picks as if the frame held the current row, and the engine finds rows in an empty frame. */
    private static boolean excludesTiesFromAfar(Frame frame) {
        return frame.exclusion() == Frame.Exclusion.TIES
                && (frame.start().side() == Node.FrameBound.Side.FOLLOWING
                        || frame.end().side() == Node.FrameBound.Side.PRECEDING);
    }

    /** Fills in what the window takes from the named one that it starts from. */
    private Node.Window expand(Node.Window window, int depthLeft) {
        if (window.base() == null) {
            return window;
        }
        Node.Window named = expressions.scope.windows().get(window.base());
        if (named == null || depthLeft == 0) {
            throw new PgException(SqlState.UNDEFINED_OBJECT, "window \"" + window.base() + "\" does not exist");
        }
        Node.Window base = expand(named, depthLeft - 1);
        if (!window.partition().isEmpty()
                || (!window.order().isEmpty() && !base.order().isEmpty())
                || (window.copy() && base.frame() != null)) {
            throw new PgException(
                    SqlState.WINDOWING_ERROR, "cannot override a clause of window \"" + window.base() + "\"");
        }
        return new Node.Window(
                null,
                false,
                base.partition(),
                window.order().isEmpty() ? base.order() : window.order(),
                window.frame() == null ? base.frame() : window.frame());
    }

    private Expr value(Node node) {
        Expr value = expressions.analyze(node);
        ExpressionAnalyzer.refuseWindows(value, "window definitions");
        return value;
    }

    private WindowFrame.Bound bound(Frame frame, Node.FrameBound bound, List<SortKey> order) {
        if (frame.unit() == Frame.Unit.GROUPS && order.isEmpty()) {
            throw new PgException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        } else if (bound.offset() == null) {
            return new WindowFrame.Bound(bound.side(), null);
        }
        Expr offset = expressions.perRow(bound.offset(), "window frames");
        // Some frames can be computed only if their length is known.
        expressions.analysis.literals.pinAllIn(offset);
        if (offset.contains(Slot.class::isInstance)) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE, "argument of " + frame.unit() + " must not contain variables");
        }
        Expr size = frame.unit() == Frame.Unit.RANGE
                ? distance(offset, order)
                : Coercion.require(functions, offset, SqlType.INT8, frame.unit().name());
        Expr checked = functions.inline(size.type().kind().isFloat() ? FLOAT_SIZE : SIZE, List.of(size));
        return new WindowFrame.Bound(
                bound.side(),
                size.type().is(Kind.INTERVAL) && !hasOneLength(size, order.getFirst())
                        ? lengthAtEachRow(checked, bound.side(), order.getFirst())
                        : checked);
    }

    private boolean hasOneLength(Expr offset, SortKey key) {
        expressions.noteDeciding(offset);
        return offset.constant() instanceof Interval span
                && span.months() == 0
                && (!key.value().type().is(Kind.TIMESTAMPTZ) || functions.ignoresZone(offset));
    }

    /** See {@link WindowFrame.Bound#varies}. */
    private Expr lengthAtEachRow(Expr offset, Node.FrameBound.Side side, SortKey key) {
        Expr moment = key.value().type().is(Kind.DATE)
                ? Casts.explicit(functions, key.value(), SqlType.TIMESTAMP)
                : key.value();
        String length =
                (side == Node.FrameBound.Side.PRECEDING) != key.descending() ? "$1 - ($1 - $2)" : "($1 + $2) - $1";
        return functions.inline(
                "CASE WHEN isfinite($1) THEN " + length + " ELSE $2 - $2 END",
                List.of(Choices.once(moment), functions.inline(CALENDAR_SIZE, List.of(offset))));
    }

    private Expr distance(Expr offset, List<SortKey> order) {
        if (order.size() != 1) {
            throw new PgException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        SqlType type = order.getFirst().value().type();
        boolean supported =
                type.kind().isDateTime() || type.kind().isInteger() || type.is(Kind.FLOAT8) || type.isFixed();
        SqlType wanted =
                type.kind().isDateTime() ? SqlType.INTERVAL : type.kind().isInteger() ? SqlType.INT8 : type.plain();
        Expr distance = supported ? Coercion.require(functions, offset, wanted, "RANGE") : offset;
        if (!supported || distance.type().isFree()) {
            throw PgException.unsupported("RANGE with this offset on type " + type.plain());
        }
        return distance;
    }
}
