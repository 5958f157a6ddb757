package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** CASE, COALESCE and NULLIF. */
public final class Choices {
    private static final int MAX_REPEATED_SIZE = 12;

    private static final Operation IN_TURN =
            Operation.sql("in_turn", "CASE WHEN random() >= 0 THEN $0 END").computedBy(new Same());

    private Choices() {}

    /** CASE, with one more result than conditions. */
    public static Expr when(Functions functions, List<Expr> conditions, List<Expr> results) {
        Function<List<Expr>, Expr> choose = values -> {
            List<Expr> arguments = new ArrayList<>();
            for (int i = 0; i < conditions.size(); i++) {
                arguments.addAll(List.of(conditions.get(i), values.get(i)));
            }
            arguments.add(values.getLast());
            return Call.of(Core.CASE, values.getFirst().type(), arguments);
        };
        // PostgreSQL lets the ELSE result lead in choosing the type.
        SqlType type = Coercion.common(
                functions,
                "CASE",
                Stream.concat(Stream.of(results.getLast()), results.stream()).toList());
        return choose(functions, type, conditions, results, choose, Decimals::scale);
    }

    public static Expr coalesce(Functions functions, List<Expr> values) {
        Expr chosen = choose(
                functions,
                Coercion.common(functions, "COALESCE", values),
                values,
                values,
                Choices::firstPresent,
                each -> Core.ifPresent(Decimals.value(each), Decimals.scale(each)));
        return ArrayFunctions.firstOf(values, chosen);
    }

    /** The engine computes a call that occurs twice ahead of COALESCE, where it could fail for nothing, but not ahead of CASE. */
    private static Expr firstPresent(List<Expr> values) {
        Expr first = values.getFirst();
        boolean cheap = first.isRepeatable() && Call.size(first) <= MAX_REPEATED_SIZE;
        Stream<Expr> rest = values.stream()
                .skip(1)
                .map(value -> !(value instanceof Call || value instanceof Expr.Each)
                                || (first.isKnownEarly() && value.isKnownEarly())
                        ? value
                        : cheap
                                ? Core.when(Core.isNull(first), value, Expr.nothing(value.type()))
                                : Call.of(IN_TURN, value.type(), value));
        return Call.of(
                Core.COALESCE,
                first.type(),
                Stream.concat(Stream.of(first), rest).toList());
    }

    public static Expr nullIf(Functions functions, Expr value, Expr other) {
        SqlType compared = Comparisons.comparedAs("=", value.type(), other.type());
        boolean keepsType = value.type().kind().isInteger()
                ? compared.kind().isInteger()
                : value.type().is(Kind.FLOAT4)
                        || value.type().is(Kind.NAME)
                        || value.type().is(Kind.RECORD)
                        || value.type().kind().isDateTime();
        Expr result = keepsType ? value : Casts.explicit(functions, value, compared);
        Expr equal = Comparisons.compare(functions, Comparison.EQUAL, once(result), other);
        return Derivation.passOn(
                List.of(value, other), when(functions, List.of(equal), List.of(Expr.nothing(result.type()), result)));
    }

    public static boolean isVolatile(Expr value) {
        return value.contains(
                part -> part instanceof Call call && call.operation().isVolatile());
    }

    /** The value, which a rewrite is about to repeat. */
    public static Expr once(Expr value) {
        if (isVolatile(value)) {
            throw PgException.unsupported("a volatile function in this place");
        }
        return value;
    }

    /** Chooses among decimals of several scales twice: once for the value, and once for the scale that it shows. */
    private static Expr choose(
            Functions functions,
            SqlType type,
            List<Expr> deciding,
            List<Expr> results,
            Function<List<Expr>, Expr> choice,
            UnaryOperator<Expr> scale) {
        List<Expr> cast = results.stream()
                .map(each -> Casts.explicit(functions, each, type))
                .toList();
        Optional<SqlType> decimal = type.isFree() && deciding.stream().allMatch(Expr::isRepeatable)
                ? Decimals.holding(cast)
                : Optional.empty();
        if (decimal.isEmpty()) {
            return choice.apply(cast.stream()
                    .map(each -> type.isFree() ? Decimals.free(each) : each)
                    .toList());
        }
        return Decimals.rescaled(
                choice.apply(cast.stream()
                        .map(each -> Decimals.toFixed(each, decimal.get()))
                        .toList()),
                choice.apply(cast.stream().map(scale).toList()));
    }
}
