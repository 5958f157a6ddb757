package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression. Two that are equal compute the same value.
 *
 * <p>In Java a value is a Boolean; a Long (integers, and microseconds for times, timestamps and dates); a Double; for
 * a numeric a BigDecimal, or a Double if it is not finite; an {@link Interval}; a List (arrays and records); or
 * PostgreSQL's text for it.
 */
public sealed interface Expr
        permits Expr.Constant,
                Expr.Parameter,
                Expr.Clock,
                Expr.Hosted,
                Expr.Element,
                Expr.Each,
                Expr.Subquery,
                Slot,
                Call,
                Aggregate {
    SqlType type();

    /** This expression with each child replaced. It does not enter the plan of a subquery. */
    default Expr map(UnaryOperator<Expr> change) {
        return this;
    }

    default List<Expr> children() {
        return List.of();
    }

    /** This expression and all below it, parents first. */
    default List<Expr> parts() {
        if (children().isEmpty()) {
            return List.of(this);
        }
        List<Expr> parts = new ArrayList<>();
        parts.add(this);
        for (int i = 0; i < parts.size(); i++) {
            List<Expr> children = parts.get(i).children();
            if (!children.isEmpty()) {
                parts.addAll(children);
            }
        }
        return parts;
    }

    /** The slots that it reads outside subqueries. */
    default List<Slot> slots() {
        return parts().stream()
                .filter(Slot.class::isInstance)
                .map(Slot.class::cast)
                .toList();
    }

    default boolean contains(Predicate<Expr> test) {
        if (test.test(this)) {
            return true;
        }
        List<Expr> children = children();
        for (int i = 0; i < children.size(); i++) {
            if (children.get(i).contains(test)) {
                return true;
            }
        }
        return false;
    }

    default boolean hasSubquery() {
        return contains(Subquery.class::isInstance);
    }

    /** Whether Java can compute it before the query runs. */
    default boolean isKnownEarly() {
        return false;
    }

    /** Whether computing it twice is as good as computing it once, and costs about as little. */
    default boolean isRepeatable() {
        return !contains(part -> part instanceof Subquery
                || (part instanceof Call call && call.operation().isVolatile()));
    }

    default boolean isCallOf(Operation operation) {
        return this instanceof Call call && call.operation().equals(operation);
    }

    /** The value of a constant; null for NULL and for any other expression. */
    default @Nullable Object constant() {
        return null;
    }

    default boolean isNull() {
        return this instanceof Constant && constant() == null;
    }

    static Expr text(String value) {
        return new Constant(value, SqlType.TEXT);
    }

    static Expr bool(boolean value) {
        return new Constant(value, SqlType.BOOL);
    }

    static Expr integer(long value) {
        return new Constant(value, SqlType.INT4);
    }

    static Expr nothing(SqlType type) {
        return new Constant(null, type);
    }

    record Constant(@Nullable Object constant, SqlType type) implements Expr {
        @Override
        public boolean isKnownEarly() {
            return true;
        }
    }

    /** The text of a client's parameter. Its type is text, or unknown until it is used. */
    record Parameter(int index, SqlType type) implements Expr {
        @Override
        public boolean isKnownEarly() {
            return true;
        }
    }

    /** The start of the statement, or else of the transaction. */
    record Clock(boolean ofStatement) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.TIMESTAMPTZ;
        }

        @Override
        public boolean isKnownEarly() {
            return true;
        }
    }

    /** The text that the server computes for a function of texts that are known early. */
    record Hosted(String function, List<Expr> arguments) implements Expr {
        public boolean sleeps() {
            return function.equals("pg_sleep");
        }

        @Override
        public SqlType type() {
            return SqlType.TEXT;
        }

        @Override
        public boolean isKnownEarly() {
            return true;
        }
    }

    /** The element at hand in the innermost {@link Each}. */
    record Element(SqlType type, Derivation derivation) implements Expr {
        public static Element of(Expr array) {
            return new Element(array.type().element(), Derivation.of(array));
        }
    }

    /** An array with {@code body} in place of each element. */
    record Each(Expr array, Expr body) implements Expr {
        public static Expr of(Expr array, UnaryOperator<Expr> change) {
            var element = Element.of(array);
            Expr body = change.apply(element);
            return body.equals(element) ? array : Evaluator.fold(new Each(array, body));
        }

        @Override
        public SqlType type() {
            return body.type().array();
        }

        @Override
        public Expr map(UnaryOperator<Expr> change) {
            return new Each(change.apply(array), change.apply(body));
        }

        @Override
        public List<Expr> children() {
            return List.of(array, body);
        }

        @Override
        public boolean isKnownEarly() {
            return array.isKnownEarly()
                    && !body.contains(part -> part instanceof Call call
                            ? !call.operation().canCompute()
                            : !(part instanceof Element) && !part.isKnownEarly());
        }
    }

    /**
     * A query inside an expression.
     *
     * @param operand for {@link Form#ANY}, what is compared with the query's column; otherwise unused
     */
    record Subquery(Form form, Plan.Select query, Expr operand, Comparison comparison) implements Expr {
        public enum Form {
            SCALAR,
            EXISTS,
            ANY
        }

        public static Subquery of(Form form, Plan.Select query) {
            return new Subquery(form, query, Core.TRUE, Comparison.EQUAL);
        }

        @Override
        public SqlType type() {
            return form == Form.SCALAR ? query.slots().getFirst().type() : SqlType.BOOL;
        }

        @Override
        public Expr map(UnaryOperator<Expr> change) {
            return new Subquery(form, query, change.apply(operand), comparison);
        }

        @Override
        public List<Expr> children() {
            return List.of(operand);
        }
    }
}
