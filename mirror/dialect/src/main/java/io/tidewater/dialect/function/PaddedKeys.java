package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * A {@code char(n)} compares without its trailing spaces. But all values of one column have the same length, so for equality
 * it can stay as it is stored, which lets scans test it and join by it.
 */
public final class PaddedKeys {
    /** No trimmed value is a text with a space at its end, so that becomes too long for the column. */
    private static final String PADDED =
            "CASE WHEN length($1) > $2 OR length(rtrim($1)) < length($1) THEN $1 || repeat(' ', $2) ELSE rpad($1, $2) END";

    private PaddedKeys() {}

    /** Two {@linkplain Comparisons#keys keys} that compare as these do. */
    public static List<Expr> asStored(Functions functions, Comparison comparison, List<Expr> keys) {
        return comparison.needsOrder()
                ? keys
                : byFirst(functions, keys)
                        .or(() -> byFirst(functions, keys.reversed()).map(List::reversed))
                        .orElse(keys);
    }

    private static Optional<List<Expr>> byFirst(Functions functions, List<Expr> keys) {
        Expr other = keys.getLast();
        return trimmed(keys.getFirst()).flatMap(column -> {
            Optional<Expr> padded = other.isKnownEarly() && other.type().is(Kind.TEXT)
                    ? Optional.of(functions.inline(
                            PADDED, List.of(other, Expr.integer(column.type().precision()))))
                    : trimmed(other).filter(slot -> slot.type().equals(column.type()));
            return padded.map(value -> List.of(Core.relabel(column, SqlType.TEXT), Core.relabel(value, SqlType.TEXT)));
        });
    }

    private static Optional<Expr> trimmed(Expr key) {
        return key instanceof Call call
                        && FunctionTable.nameOf(call.operation()).equals("rtrim")
                        && call.children().size() == 1
                        && unlabelled(call.argument(0)) instanceof Slot slot
                        && slot.type().is(Kind.BPCHAR)
                        && slot.type().precision() > 0
                ? Optional.of(slot)
                : Optional.empty();
    }

    private static Expr unlabelled(Expr value) {
        return value.isCallOf(Core.RELABEL) ? unlabelled(value.children().getFirst()) : value;
    }
}
