package io.tidewater.dialect.shape;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A query in a form whose answers can be kept for all values of its parameters at once.
 *
 * @param tables the first gives the rows, and each of the others at most one partner for each
 * @param where the conditions on a joined row that no table's filter tests
 * @param switches conditions that are known early, and each of which can turn off another by OR
 * @param pinned what else rows depend on that is known early. Each list of its values needs a shape of its own.
 */
public record Shape(
        Plan.Select query,
        List<Table> tables,
        List<Expr> where,
        List<Key> keys,
        Optional<Window> window,
        Content content,
        LastSteps lastSteps,
        List<Expr> switches,
        List<Expr> pinned) {
    /**
     * @param used the slots that anything but its filter reads
     * @param filter conditions that a scan tests exactly
     * @param keyFrom for a partner, the slots of earlier tables that equal its primary key, in that key's order
     * @param outer for a partner that may be missing, what else it must satisfy
     */
    public record Table(
            Plan.Scan scan, List<Slot> used, List<Expr> filter, List<Slot> keyFrom, Optional<List<Expr>> outer) {}

    /**
     * The query takes the rows whose value equals the operand, which is known early.
     *
     * @param listed whether the operand is an array, any element of which will do
     */
    public record Key(Expr value, Expr operand, boolean listed) {}

    /** The query takes the rows whose value, a time or an integer, is within bounds, of which one is a lower one. */
    public record Window(Expr value, List<Bound> bounds) {}

    public record Bound(Comparison comparison, Expr operand) {}

    /** What is kept for each key, and given to the {@link LastSteps}. */
    public sealed interface Content {}

    /**
     * A row for each group: its values, and then its totals.
     *
     * @param groups the first {@code deciding} of these are what the query groups by. It takes the others from any row.
     */
    public record Totals(List<Expr> groups, int deciding, List<Total> totals) implements Content {}

    /** @param argument a constant for {@code count(*)} */
    public record Total(Slot slot, Fold fold, Expr argument, Expr filter) {}

    public enum Fold {
        COUNT,
        SUM,
        FLOAT_SUM,
        FLOAT_AVG,
        MIN,
        MAX;

        public boolean addsFloats() {
            return this == FLOAT_SUM || this == FLOAT_AVG;
        }
    }

    /** The first rows by a slot, each with the used slots of the one table. */
    public record Best(SortKey order) implements Content {}

    /** @throws NoShapeException if the query has none */
    @CanIgnoreReturnValue
    public static Shape of(Plan.Select query) {
        return new ShapeReader(query, null, null).read();
    }

    /** For runs in which just these of its {@link #switches} are true. A condition that is on may then be a key. */
    public Shape switchedTo(List<Boolean> switched) {
        return new ShapeReader(query, switched, null).read();
    }

    /** The same, with constants in place of what is then {@link #pinned}. */
    public Shape pinnedTo(List<Boolean> switched, List<@Nullable Object> values) {
        return new ShapeReader(query, switched, values).read();
    }

    /** Whether two values are equal just if their Java objects are. */
    static boolean isComparedAsIs(SqlType type) {
        return switch (type.kind()) {
            case BOOL, INT2, INT4, INT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            case TEXT, VARCHAR, BPCHAR, ENUM, UUID, BYTEA -> true;
            default -> type.isFixed();
        };
    }
}
