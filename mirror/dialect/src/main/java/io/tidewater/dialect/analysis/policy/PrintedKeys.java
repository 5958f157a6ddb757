package io.tidewater.dialect.analysis.policy;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import java.util.List;
import java.util.Optional;

/**
 * Settings are texts, so many policies say {@code tenant::text = current_setting(...)}. This compares the column itself, with
 * the one value that prints so, which a scan can do.
 */
final class PrintedKeys {
    private static final String INTEGER = """
            CASE WHEN $1 ~ '^(0|-?[1-9][0-9]{0,18})$' THEN
              CASE WHEN $1::numeric BETWEEN -9223372036854775808 AND 9223372036854775807 THEN $1::int8 END END""";
    private static final String UUID = "CASE WHEN $1 ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' THEN $1::uuid END";

    private PrintedKeys() {}

    /** A condition that is true of the same rows. It may be unknown where this one is false. */
    static Expr compared(Functions functions, Expr test) {
        if (test.isCallOf(Core.AND) || test.isCallOf(Core.OR)) {
            return test.map(term -> compared(functions, term));
        }
        List<Expr> sides = test.children();
        if (test.isCallOf(Core.IN_ARRAY) && sides.getLast().isKnownEarly()) {
            return printed(sides.getFirst())
                    .map(key -> functions.inline(
                            "$1 = ANY ($2)",
                            List.of(key, Expr.Each.of(sides.getLast(), text -> value(functions, key, text)))))
                    .orElse(test);
        }
        return Comparison.of(test)
                .filter(Comparison.EQUAL::equals)
                .flatMap(_ -> equality(functions, sides).or(() -> equality(functions, sides.reversed())))
                .orElse(test);
    }

    private static Optional<Expr> equality(Functions functions, List<Expr> sides) {
        return printed(sides.getFirst())
                .filter(_ -> sides.getLast().isKnownEarly())
                .map(key -> functions.inline("$1 = $2", List.of(key, value(functions, key, sides.getLast()))));
    }

    private static Optional<Expr> printed(Expr text) {
        return text instanceof Call call
                        && FunctionTable.nameOf(call.operation()).equals("#print")
                        && call.argument(0) instanceof Slot key
                        && (key.type().kind().isInteger() || key.type().is(Kind.UUID))
                ? Optional.of(key)
                : Optional.empty();
    }

    private static Expr value(Functions functions, Expr key, Expr text) {
        return functions.inline(key.type().is(Kind.UUID) ? UUID : INTEGER, List.of(text));
    }
}
