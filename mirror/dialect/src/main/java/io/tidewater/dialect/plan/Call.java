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
    private final boolean hasSubquery;

    private Call(Operation operation, SqlType type, List<Expr> arguments) {
        this.operation = operation;
        this.arguments = List.copyOf(arguments);
        this.type = type;
        long nodes = 1;
        boolean early = operation.canCompute();
        boolean nested = false;
        for (Expr argument : this.arguments) {
            nodes += size(argument);
            early = early && argument.isKnownEarly();
            nested = nested || argument.hasSubquery();
        }
        this.size = (int) Math.min(MAX_SIZE + 1, nodes);
        if (size > MAX_SIZE) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "an expression is too large");
        }
        this.hash = Objects.hash(operation.name(), arguments);
        this.knownEarly = early;
        this.hasSubquery = nested;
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
        if (expression instanceof Call call) {
            return call.size;
        }
        long nodes = 1;
        for (Expr child : expression.children()) {
            nodes += size(child);
        }
        return nodes;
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
        Expr[] changed = new Expr[arguments.size()];
        for (int i = 0; i < changed.length; i++) {
            changed[i] = change.apply(arguments.get(i));
        }
        return new Call(operation, type, List.of(changed));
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
    public boolean hasSubquery() {
        return hasSubquery;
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
