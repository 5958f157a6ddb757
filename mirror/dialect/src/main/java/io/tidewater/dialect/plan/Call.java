package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** An operation applied to arguments. */
public final class Call implements Expr {
    /** Rewrites repeat arguments, so a short query could otherwise grow without bound. */
    private static final int MAX_SIZE = 500_000;

    private final Operation operation;
    private final List<Expr> arguments;
    private final SqlType type;
    private final int size;
    private final int hash;
    private final boolean knownEarly;

    private Call(Operation operation, SqlType type, List<Expr> arguments) {
        this.operation = operation;
        this.arguments = List.copyOf(arguments);
        this.type = type;
        this.size = (int) Math.min(
                MAX_SIZE + 1, 1 + arguments.stream().mapToLong(Call::size).sum());
        if (size > MAX_SIZE) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "an expression is too large");
        }
        this.hash = Objects.hash(operation.name(), arguments);
        this.knownEarly = operation.canCompute() && arguments.stream().allMatch(Expr::isKnownEarly);
    }

    /** The call, or its value if that is constant. */
    public static Expr of(Operation operation, SqlType type, List<Expr> arguments) {
        return Evaluator.fold(new Call(operation, type, arguments));
    }

    public static Expr of(Operation operation, SqlType type, Expr... arguments) {
        return of(operation, type, List.of(arguments));
    }

    /** How many nodes the expression has when it is written out. */
    public static long size(Expr expression) {
        return expression instanceof Call call
                ? call.size
                : 1 + expression.children().stream().mapToLong(Call::size).sum();
    }

    public Operation operation() {
        return operation;
    }

    /** Whether a constant null decides it. PostgreSQL then computes none of the other arguments. */
    public boolean isAlwaysNull() {
        return operation.canCompute()
                && !operation.has(Operation.Trait.LENIENT)
                && arguments.stream().anyMatch(Expr::isNull);
    }

    public Expr argument(int index) {
        return arguments.get(index);
    }

    @Override
    public SqlType type() {
        return type;
    }

    @Override
    public Expr map(UnaryOperator<Expr> change) {
        return new Call(operation, type, arguments.stream().map(change).toList());
    }

    @Override
    public List<Expr> children() {
        return arguments;
    }

    @Override
    public boolean isKnownEarly() {
        return knownEarly;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Call that
                && hash == that.hash
                && operation.equals(that.operation)
                && type.equals(that.type)
                && arguments.equals(that.arguments);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
