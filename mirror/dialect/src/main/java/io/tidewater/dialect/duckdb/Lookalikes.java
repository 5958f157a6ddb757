package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.codec.Interval;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The engine takes a month for 30 days, a day for 24 hours and -0 for 0. It computes only one of two expressions that
 * differ in such constants, and hands out the sort key of such a value in place of the value.
 */
final class Lookalikes {
    /** Stands for the span of an interval that is not known until the query runs. */
    private static final Object ANY_SPAN = new Object();

    private final Map<Expr, Integer> marks = new HashMap<>();
    private final Set<Object> spans = new HashSet<>();

    /** Whether two values of the type can be equal without being the same. */
    static boolean existIn(SqlType type) {
        return type.holds(kind -> kind.isFloat() || kind == Kind.INTERVAL);
    }

    /** Whether the engine keeps only the sort key of a value that it picks among rows, and so turns -0 into 0. */
    static boolean isRebuilt(SqlType type) {
        return type.holds(Kind::isFloat) && !type.is(Kind.FLOAT8);
    }

    /** Has a value picked in a form that the engine keeps whole. */
    static String picked(SqlType type, String value, UnaryOperator<String> pick) {
        String kept = Carriers.cast(value, type.is(Kind.FLOAT4) ? "DOUBLE" : "VARCHAR");
        return isRebuilt(type) ? Carriers.cast(pick.apply(kept), type.engineName()) : pick.apply(value);
    }

    /** Whether the engine could fold the expression into a constant that looks like another. */
    static boolean mayBeOne(Expr expression) {
        if (!expression.type().holds(Kind.INTERVAL::equals)) {
            return isNegativeZero(expression.constant());
        }
        return !expression.isNull()
                && !expression.contains(part -> part instanceof Slot
                        || part instanceof Aggregate
                        || part instanceof Expr.Subquery
                        || part instanceof Expr.Element
                        || part.isCallOf(Core.UNNEST));
    }

    /** The SQL of such a constant. If an earlier one may look like it, the engine is kept from seeing that it is one. */
    String keptApart(Expr constant, String sql) {
        int mark = marks.computeIfAbsent(constant, _ -> collides(constant) ? marks.size() + 1 : 0);
        return mark == 0 ? sql : "CASE WHEN random() > -%d THEN %s END".formatted(mark, sql);
    }

    /** A sort key that is not also the value. */
    static String asKey(Expr value, String sql) {
        return existIn(value.type()) && value.isRepeatable()
                ? "CASE WHEN %1$s IS NOT NULL THEN %1$s END".formatted(sql)
                : sql;
    }

    private boolean collides(Expr constant) {
        if (isNegativeZero(constant.constant())) {
            return true;
        }
        Object span = constant.constant() instanceof Interval(int months, int days, long micros)
                ? (months * (long) Intervals.DAYS_PER_MONTH + days) * Timestamps.DAY + micros
                : ANY_SPAN;
        boolean collides = span.equals(ANY_SPAN) ? !spans.isEmpty() : spans.contains(span) || spans.contains(ANY_SPAN);
        if (!collides) {
            spans.add(span);
        }
        return collides;
    }

    private static boolean isNegativeZero(@Nullable Object value) {
        return value instanceof List<?> elements
                ? elements.stream().anyMatch(Lookalikes::isNegativeZero)
                : Objects.equals(value, -0.0);
    }
}
