package io.tidewater.dialect.plan;

import io.tidewater.dialect.value.ValueOrder;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An expression that the engine orders as PostgreSQL orders the one that it stands for.
 *
 * @param usual whether an aggregate or window has it only to meet its rows as PostgreSQL does, so that more which is known of
 *     that order may come before it
 */
public record SortKey(Expr value, boolean descending, boolean nullsFirst, boolean usual) {
    public SortKey(Expr value, boolean descending, boolean nullsFirst) {
        this(value, descending, nullsFirst, false);
    }

    public static SortKey ascending(Expr value) {
        return new SortKey(value, false, false);
    }

    public SortKey with(Expr other) {
        return new SortKey(other, descending, nullsFirst, usual);
    }

    public SortKey asUsual() {
        return new SortKey(value, descending, nullsFirst, true);
    }

    /** Negative if the left of two of its Java values comes first. */
    public int compare(@Nullable Object left, @Nullable Object right) {
        boolean reversed = (left == null || right == null) ? nullsFirst : descending;
        return (reversed ? -1 : 1) * ValueOrder.compare(left, right);
    }

    public static List<SortKey> map(List<SortKey> keys, UnaryOperator<Expr> change) {
        return keys.stream().map(key -> key.with(change.apply(key.value))).toList();
    }
}
