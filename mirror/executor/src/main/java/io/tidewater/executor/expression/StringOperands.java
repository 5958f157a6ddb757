package io.tidewater.executor.expression;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.PrimitiveBody.CollatedKey;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.Representation;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the expressions whose value in a run depends on one column of strings alone. */
final class StringOperands {
    /** A rewrite may have repeated a part any number of times. */
    private final IdentityHashMap<Expr, @Nullable Slot> known = new IdentityHashMap<>();

    /** That column, or null. */
    @Nullable
    Slot soleOperand(Expr part) {
        if (part instanceof Slot slot) {
            return Representation.of(slot.type()).isBytes() ? slot : null;
        } else if (!known.containsKey(part)) {
            known.put(part, part instanceof Call call && goesByRow(call) ? sharedBy(call.children()) : null);
        }
        return known.get(part);
    }

    /** A test for null costs less than a look at the entry. */
    private static boolean goesByRow(Call call) {
        return !call.operation().isVolatile() && !CollatedKey.dependsOnOtherRows(call) && !call.isCallOf(Core.IS_NULL);
    }

    private @Nullable Slot sharedBy(List<Expr> arguments) {
        Slot shared = null;
        for (Expr argument : arguments) {
            if (!argument.isKnownEarly()) {
                Slot own = soleOperand(argument);
                if (own == null || (shared != null && !own.equals(shared))) {
                    return null;
                }
                shared = own;
            }
        }
        return shared;
    }
}
