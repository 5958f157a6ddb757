package io.tidewater.dialect.plan;

import com.google.common.collect.Maps;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueOrder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** The six comparisons, on values whose order in the engine is PostgreSQL's. */
public enum Comparison {
    EQUAL("=", order -> order == 0),
    NOT_EQUAL("<>", order -> order != 0),
    LESS("<", order -> order < 0),
    AT_MOST("<=", order -> order <= 0),
    GREATER(">", order -> order > 0),
    AT_LEAST(">=", order -> order >= 0);

    private static final Map<String, Comparison> BY_SYMBOL = Maps.uniqueIndex(List.of(values()), Comparison::symbol);

    private final String symbol;

    @SuppressWarnings("ImmutableEnumChecker") // An operation never changes.
    private final Operation operation;

    @SuppressWarnings("ImmutableEnumChecker") // It has no state.
    private final IntPredicate holds;

    Comparison(String symbol, IntPredicate holds) {
        this.symbol = symbol;
        this.holds = holds;
        this.operation = Operation.sql(symbol, "($0 " + symbol + " $1)")
                .computedBy(a -> holds.test(ValueOrder.compare(a.value(0), a.value(1))));
    }

    public static Optional<Comparison> of(String symbol) {
        return Optional.ofNullable(BY_SYMBOL.get(symbol));
    }

    /** The comparison that an expression makes at its top. */
    public static Optional<Comparison> of(Expr expression) {
        return expression instanceof Call call
                ? of(call.operation().name()).filter(found -> call.isCallOf(found.operation))
                : Optional.empty();
    }

    public Operation operation() {
        return operation;
    }

    public String symbol() {
        return symbol;
    }

    public Expr apply(Expr left, Expr right) {
        return Call.of(operation, SqlType.BOOL, left, right);
    }

    /** @param order negative if the left operand is the lesser */
    public boolean holds(int order) {
        return holds.test(order);
    }

    public boolean needsOrder() {
        return this != EQUAL && this != NOT_EQUAL;
    }

    /** The comparison that holds with the operands swapped. */
    public Comparison mirrored() {
        return switch (this) {
            case LESS -> GREATER;
            case AT_MOST -> AT_LEAST;
            case GREATER -> LESS;
            case AT_LEAST -> AT_MOST;
            case EQUAL, NOT_EQUAL -> this;
        };
    }

    public Comparison negated() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> AT_LEAST;
            case AT_MOST -> GREATER;
            case GREATER -> AT_MOST;
            case AT_LEAST -> LESS;
        };
    }
}
