package io.tidewater.maintained;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.shape.NoShapeException;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.value.Timestamps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The rows that one run of a shape's query takes.
 *
 * @param keys all different
 * @param from the least value of the window, as {@code to} is the greatest
 */
record Question(Collection<Object> keys, long from, long to) {
    private static final Question NO_ROWS = new Question(List.of(), Long.MAX_VALUE, Long.MAX_VALUE);

    private static final int MAX_KEYS = 1024;

    private static final long DAY = Timestamps.DAY;
    private static final long LAST_DAY = Long.MAX_VALUE - 2 * DAY;

    /** Whether its window takes each stretch of this length, counted from 1970, whole or not at all. */
    boolean isAlignedTo(long grain) {
        return keys.isEmpty() || (from % grain == 0 && (to == Long.MAX_VALUE || (to + 1) % grain == 0));
    }

    static Question of(Shape shape, Evaluator evaluator) {
        long from = Long.MIN_VALUE;
        long to = Long.MAX_VALUE;
        for (Shape.Bound bound : shape.window().map(Shape.Window::bounds).orElse(List.of())) {
            Comparison comparison = bound.comparison();
            if (!(evaluator.value(bound.operand()) instanceof Long value)
                    || (comparison == Comparison.GREATER && value == Long.MAX_VALUE)
                    || (comparison == Comparison.LESS && value == Long.MIN_VALUE)) {
                return NO_ROWS;
            }
            switch (comparison) {
                case GREATER -> from = Math.max(from, value + 1);
                case AT_LEAST -> from = Math.max(from, value);
                case LESS -> to = Math.min(to, value - 1);
                case AT_MOST -> to = Math.min(to, value);
                case EQUAL, NOT_EQUAL -> throw new IllegalArgumentException("Not a bound: " + comparison);
            }
        }
        if (shape.window().filter(window -> window.value().type().is(Kind.DATE)).isPresent()) {
            // A date stands for its whole day.
            from = from > -LAST_DAY && from < LAST_DAY ? Math.ceilDiv(from, DAY) * DAY : from;
            to = to > -LAST_DAY && to < LAST_DAY ? Math.floorDiv(to, DAY) * DAY + DAY - 1 : to;
        }
        List<List<Object>> choices = new ArrayList<>(shape.keys().size());
        for (Shape.Key key : shape.keys()) {
            Object operand = evaluator.value(key.operand());
            if (operand == null) {
                return NO_ROWS;
            }
            choices.add(
                    key.listed()
                            ? ((List<?>) operand)
                                    .stream()
                                            .<Object>flatMap(Stream::ofNullable)
                                            .toList()
                            : List.of(operand));
        }
        List<List<Object>> combinations = Lists.cartesianProduct(choices);
        if (combinations.size() > MAX_KEYS) {
            throw new NoShapeException("it lists over %d values".formatted(MAX_KEYS));
        }
        Collection<Object> keys = combinations.size() == 1 ? new ArrayList<>(1) : new HashSet<>();
        for (List<Object> values : combinations) {
            keys.add(Objects.requireNonNull(Tuples.toMatch(values.size(), values::get)));
        }
        return keys.isEmpty() ? NO_ROWS : new Question(keys, from, to);
    }
}
