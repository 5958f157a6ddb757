package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import java.util.List;

/** A condition on slots that a scan can test, once the operands are computed. It holds of every row that matters. */
sealed interface Condition {

    record All(List<Condition> terms) implements Condition {
        static final Condition ALWAYS = new All(List.of());
    }

    record Any(List<Condition> terms) implements Condition {}

    /** Does not depend on the row. */
    record Given(Expr truth) implements Condition {}

    record Missing(Slot slot, boolean isNull) implements Condition {}

    /** The comparison holds of a value that lies within {@code drift} of the slot's. */
    record Compared(Slot slot, Drift drift, Comparison comparison, Expr operand) implements Condition {}

    record Among(Slot slot, boolean negated, Expr array) implements Condition {}

    record Prefixed(Slot slot, Expr prefix) implements Condition {}

    /** The slot, an integer or a UUID, is printed as the text. */
    record Printed(Slot slot, Expr text) implements Condition {}

    /** The query may never come to compute its operands, so it says nothing if one of them fails. */
    record Hint(Condition condition) implements Condition {}

    default long size() {
        return switch (this) {
            case Hint hint -> hint.condition.size();
            case All all -> all.terms.stream().mapToLong(Condition::size).sum();
            case Any any -> any.terms.stream().mapToLong(Condition::size).sum();
            case Given _, Missing _, Compared _, Among _, Prefixed _, Printed _ -> 1;
        };
    }

    /** Whether it can hold of a row of nulls without holding of all rows. An outer join makes such rows. */
    default boolean acceptsNulls() {
        return switch (this) {
            case All all -> all.terms.stream().anyMatch(Condition::acceptsNulls);
            case Any any -> any.terms.stream().anyMatch(Condition::acceptsNulls);
            case Missing missing -> missing.isNull;
            case Given _, Compared _, Among _, Prefixed _, Printed _ -> false;
            case Hint hint -> hint.condition.acceptsNulls();
        };
    }
}
