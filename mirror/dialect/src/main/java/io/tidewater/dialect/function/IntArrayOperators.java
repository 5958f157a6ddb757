package io.tidewater.dialect.function;

import com.google.common.collect.Lists;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The extension intarray has its own operators for {@code int[]}. They answer as the built-in ones do, but fail on a null element. */
public final class IntArrayOperators {
    private static final Set<String> SYMBOLS = Set.of("&&", "@>", "<@");

    private IntArrayOperators() {}

    /** @param result that of the built-in operator */
    public static Expr onPath(Functions functions, String symbol, List<Expr> operands, Expr result) {
        SqlType type = SqlType.INT4.array();
        if (!SYMBOLS.contains(symbol)
                || !operands.stream()
                        .allMatch(
                                each -> each.type().equals(type) || each.type().is(Kind.UNKNOWN))
                || functions
                        .catalog()
                        .sourceFunctions()
                        .filter(IntArrayOperators::areFound)
                        .isEmpty()) {
            return result;
        }
        List<Expr> arrays = Lists.transform(operands, each -> Casts.explicit(functions, Choices.once(each), type));
        return functions.inline("""
                CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL AND array_position($1 || $2, NULL) IS NOT NULL
                    THEN "#fail"('22004', 'array must not contain nulls' || left(cardinality($1 || $2)::text, 0)) = '' ELSE $3 END""", List.of(arrays.getFirst(), arrays.getLast(), result));
    }

    private static boolean areFound(FunctionCatalog all) {
        return all.named("_int_overlap").stream()
                .anyMatch(function -> function.extension().equals(Optional.of("intarray"))
                        && all.path().contains(function.namespace()));
    }
}
