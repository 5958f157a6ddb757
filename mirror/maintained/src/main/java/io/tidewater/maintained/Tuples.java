package io.tidewater.maintained;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Several values as one key of a map. A lone value stands for itself, which saves an object for each row. */
final class Tuples {

    private Tuples() {}

    static @Nullable Object of(int size, IntFunction<@Nullable Object> values) {
        if (size == 1) {
            return values.apply(0);
        }
        @Nullable Object[] all = new Object[size];
        Arrays.setAll(all, values);
        return Arrays.asList(all);
    }

    /** Equal where SQL's {@code =} holds of each value, and null if it can hold of nothing. */
    static @Nullable Object toMatch(int size, IntFunction<@Nullable Object> values) {
        Object tuple = of(size, i -> {
            Object value = values.apply(i);
            return value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
        });
        return size != 1 && ((List<?>) Objects.requireNonNull(tuple)).contains(null) ? null : tuple;
    }

    static @Nullable Object get(@Nullable Object tuple, int size, int index) {
        return size == 1 ? tuple : ((List<?>) Objects.requireNonNull(tuple)).get(index);
    }
}
