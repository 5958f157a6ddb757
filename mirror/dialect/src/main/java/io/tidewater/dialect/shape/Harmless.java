package io.tidewater.dialect.shape;

import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import java.util.Set;

/** Expressions that PostgreSQL computes without an error for any row, so that nobody can tell if some rows skip them. */
public final class Harmless {
    private static final Set<Operation> LOGIC =
            Set.of(Core.CASE, Core.COALESCE, Core.IS_NULL, Core.NOT, Core.AND, Core.OR, Core.IN);
    private static final Set<String> FORMS = Set.of("#print", "#rescale", "#sort_key", "#numeric_key");

    private Harmless() {}

    public static boolean cannotFail(Expr value) {
        return !value.contains(part -> part instanceof Call call && !isHarmless(call));
    }

    /** Whether it asks the session for more than who is asking, which is like a parameter. */
    static boolean needsSession(Expr part) {
        return part instanceof Expr.Hosted call && !CatalogFunction.IDENTIFYING.contains(call.function());
    }

    /** Without the casts that change no value. */
    static Expr unwrapped(Expr value) {
        return value instanceof Call call && keepsValue(call) ? unwrapped(call.argument(0)) : value;
    }

    static boolean isHarmless(Call call) {
        return keepsValue(call)
                || (call.isCallOf(Core.CONVERT)
                        && call.type().isFree()
                        && call.argument(0).type().isFixed())
                || LOGIC.contains(call.operation())
                || Comparison.of(call).isPresent()
                || FORMS.contains(FunctionTable.nameOf(call.operation()));
    }

    private static boolean keepsValue(Call call) {
        return call.isCallOf(Core.RELABEL)
                || call.isCallOf(Core.WIDEN)
                || (call.isCallOf(Core.CONVERT)
                        && call.type().equals(call.argument(0).type()));
    }
}
