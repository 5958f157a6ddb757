package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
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
        for (String name : List.of("row_number", "rank", "dense_rank")) {
            table.window(name + "()").by(site -> site.aggregate(name, SqlType.INT8));
        }
        for (String name : List.of("percent_rank", "cume_dist")) {
            table.window(name + "()").by(site -> site.aggregate(name, SqlType.FLOAT8));
        }
        table.window("ntile(int4)").by(site -> {
            if (site.at(0).contains(Slot.class::isInstance)) {
                throw PgException.unsupported("ntile with a count that differs by row");
            }
            Expr count = positive(site, site.at(0), "22014", "ntile");
            return site.cast(site.aggregate("ntile", SqlType.INT8, count), SqlType.INT4);
        });
        for (String name : List.of("first_value", "last_value", "lag", "lead")) {
            table.window(name + "(any)")
                    .by(site -> site.aggregate(name, site.at(0).type(), site.at(0)));
        }
        table.window("nth_value(any, int4)").by(site -> {
            Expr nth = positive(site, site.at(1), "22016", "nth_value");
            return site.aggregate("nth_value", site.at(0).type(), site.at(0), nth);
        });
        for (String name : List.of("lag", "lead")) {
            table.window(name + "(any, int4)")
                    .by(site -> site.aggregate(name, site.at(0).type(), site.at(0), site.at(1)));
            table.window(name + "(T, int4, T)")
                    .over("E E[]")
                    // The engine forgets the type of a value that it finds to be always null, and casts the default to
                    // integer.
                    .by(site -> {
                        // Two arrays may start at different subscripts.
                        SqlType type = site.at(0).type().is(Kind.ARRAY)
                                ? Coercion.common(site.functions(), name, List.of(site.at(0), site.at(2)))
                                : site.at(0).type();
                        return site.aggregate(
                                name, type, Call.of(Core.CONVERT, type, site.at(0)), site.at(1), site.at(2));
                    });
        }
    }

    /** A count, which is only checked if there are rows. */
    private static Expr positive(Site site, Expr count, String state, String function) {
        Expr checked = site.inline(
                "CASE WHEN $1 < 1 THEN \"#fail\"($2, $3)::int4 ELSE $1 END",
                count,
                Expr.text(state),
                Expr.text("argument of " + function + " must be greater than zero"));
        return checked instanceof Expr.Constant ? checked : site.call("#in_each_row", checked);
    }
}
