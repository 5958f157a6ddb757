package io.tidewater.maintained;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.shape.Shape;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose rows a shape keeps, for all of one life.
 *
 * @param only as a {@link Question} has them; null for all
 */
record HeldKeys(@Nullable Set<Object> only) {
    static final HeldKeys ALL = new HeldKeys(null);

    boolean areAll() {
        return only == null;
    }

    /** A key that could not be computed may be any. */
    boolean include(Object key) {
        return only == null || only.contains(key) || Computed.isFailure(key);
    }

    boolean cover(Question question) {
        return only == null || only.containsAll(question.keys());
    }

    /** Conditions that every row of these keys meets, and perhaps some others. */
    List<Expr> conditions(List<Shape.Key> keys) {
        return only == null || only.isEmpty()
                ? List.of()
                : IntStream.range(0, keys.size())
                        .filter(place -> !keys.get(place).listed())
                        .mapToObj(place -> isAmong(only, keys, place))
                        .toList();
    }

    private static Expr isAmong(Set<Object> tuples, List<Shape.Key> keys, int place) {
        Shape.Key key = keys.get(place);
        return Core.or(tuples.stream()
                .map(tuple -> new Expr.Constant(
                        Tuples.get(tuple, keys.size(), place), key.operand().type()))
                .distinct()
                .map(value -> Comparison.EQUAL.apply(key.value(), value))
                .toList());
    }
}
