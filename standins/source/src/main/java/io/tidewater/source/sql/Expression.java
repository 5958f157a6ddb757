package io.tidewater.source.sql;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import org.jspecify.annotations.Nullable;

/** A value in a statement, before names and types are resolved. */
public sealed interface Expression {
    default boolean namesColumn() {
        return switch (this) {
            case ColumnName _ -> true;
            case Cast cast -> cast.operand().namesColumn();
            case Negation negation -> negation.operand().namesColumn();
            case Arithmetic arithmetic ->
                arithmetic.left().namesColumn() || arithmetic.right().namesColumn();
            default -> false;
        };
    }

    /** A quoted string and NULL have the type unknown. */
    record Literal(@Nullable String text, PgType type) implements Expression {}

    /** Counted from 0. */
    record Parameter(int index) implements Expression {}

    record ColumnName(@Nullable String qualifier, String name) implements Expression {}

    record Cast(Expression operand, DataType type) implements Expression {}

    record Arithmetic(Operator operator, Expression left, Expression right) implements Expression {}

    record Negation(Expression operand) implements Expression {}

    /** The time at which the transaction began. */
    record Now() implements Expression {}

    /** The keyword DEFAULT. */
    record Default() implements Expression {}

    /** In a select list, {@code *}. */
    record AllColumns() implements Expression {}

    /** In a select list, {@code count(*)}. */
    record CountAll() implements Expression {}

    enum Operator {
        ADD("+"),
        SUBTRACT("-"),
        MULTIPLY("*");

        private final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        public String symbol() {
            return symbol;
        }
    }
}
