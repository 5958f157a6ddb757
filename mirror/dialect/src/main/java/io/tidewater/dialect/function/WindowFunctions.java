package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.List;

/** The functions that exist only over windows. */
final class WindowFunctions {
    private WindowFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#in_each_row(E) E").sql("CASE WHEN random() >= 0 THEN $0 END", Operation.Trait.CONDITIONAL);
        for (AggregateFunction function :
                List.of(AggregateFunction.ROW_NUMBER, AggregateFunction.RANK, AggregateFunction.DENSE_RANK)) {
            table.window(function.sqlName() + "()").by(site -> site.aggregate(function, SqlType.INT8));
        }
        for (AggregateFunction function : List.of(AggregateFunction.PERCENT_RANK, AggregateFunction.CUME_DIST)) {
            table.window(function.sqlName() + "()").by(site -> site.aggregate(function, SqlType.FLOAT8));
        }
        table.window("ntile(int4)").by(site -> {
            if (site.at(0).contains(Slot.class::isInstance)) {
                throw PgException.unsupported("ntile with a count that differs by row");
            }
            Expr count = positive(site, site.at(0), "22014", "ntile");
            return site.cast(site.aggregate(AggregateFunction.NTILE, SqlType.INT8, count), SqlType.INT4);
        });
        for (AggregateFunction function : List.of(
                AggregateFunction.FIRST_VALUE,
                AggregateFunction.LAST_VALUE,
                AggregateFunction.LAG,
                AggregateFunction.LEAD)) {
            table.window(function.sqlName() + "(any)")
                    .by(site -> site.aggregate(function, site.at(0).type(), site.at(0)));
        }
        table.window("nth_value(any, int4)").by(site -> {
            Expr nth = positive(site, site.at(1), "22016", "nth_value");
            return site.aggregate(AggregateFunction.NTH_VALUE, site.at(0).type(), site.at(0), nth);
        });
        for (AggregateFunction function : List.of(AggregateFunction.LAG, AggregateFunction.LEAD)) {
            table.window(function.sqlName() + "(any, int4)")
                    .by(site -> site.aggregate(function, site.at(0).type(), site.at(0), site.at(1)));
            table.window(function.sqlName() + "(T, int4, T)").over("E E[]").by(site -> {
                // Two arrays may start at different subscripts.
                SqlType type = site.at(0).type().is(Kind.ARRAY)
                        ? Coercion.common(site.functions(), function.sqlName(), List.of(site.at(0), site.at(2)))
                        : site.at(0).type();
                return site.aggregate(function, type, site.at(0), site.at(1), site.at(2));
            });
        }
    }

    /** A count, which is only checked if there are rows. */
    private static Expr positive(Site site, Expr count, String state, String function) {
        return site.inline(
                "CASE WHEN $1 < 1 THEN \"#fail\"($2, $3)::int4 ELSE $1 END",
                count,
                Expr.text(state),
                Expr.text("argument of " + function + " must be greater than zero"));
    }
}
