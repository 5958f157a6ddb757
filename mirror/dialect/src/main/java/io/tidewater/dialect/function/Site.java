package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import java.util.List;

/** One call, with its arguments cast to the types of the chosen overload. */
public record Site(Functions functions, List<Expr> arguments, Aggregate.Clauses clauses) {
    public Expr at(int index) {
        return arguments.get(index);
    }

    public Expr call(String name, Expr... others) {
        return functions.call(name, others);
    }

    public Expr cast(Expr value, SqlType type) {
        return Casts.explicit(functions, value, type);
    }

    /** An expression in PostgreSQL's dialect over this call's arguments. */
    public Expr inline(String sql) {
        return functions.inline(sql, arguments);
    }

    public Expr inline(String sql, Expr... others) {
        return functions.inline(sql, List.of(others));
    }

    /** An aggregate or window function of the plan, under this call's clauses. */
    public Aggregate aggregate(AggregateFunction function, SqlType type, Expr... others) {
        return new Aggregate(function, type, List.of(others), clauses);
    }

    /** Another of PostgreSQL's aggregates, under this call's clauses. */
    public Expr gather(String name, Expr... others) {
        return functions.resolve(name, List.of(others)).build(clauses);
    }

    public Site under(Aggregate.Clauses others) {
        return new Site(functions, arguments, others);
    }

    /** The same call, on only the rows that meet a further condition. */
    public Site where(Expr condition) {
        Expr filter = Core.and(List.of(clauses.filter(), condition));
        return under(new Aggregate.Clauses(clauses.distinct(), clauses.order(), filter, clauses.window()));
    }

    /** The value where the call's FILTER holds. The engine computes arguments for the other rows too. */
    Expr filtered(Expr value) {
        return clauses.filter().equals(Core.TRUE)
                ? value
                : Core.when(Choices.once(clauses.filter()), value, Expr.nothing(value.type()));
    }
}
