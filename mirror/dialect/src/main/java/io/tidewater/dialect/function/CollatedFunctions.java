package io.tidewater.dialect.function;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Casing;
import io.tidewater.dialect.plan.PrimitiveBody.CollatedKey;
import io.tidewater.dialect.plan.PrimitiveBody.TextOrder;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.JsonValue;
import io.tidewater.dialect.value.Regex;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** What depends on a collation. A scan sees only the calls around a column, and so never prunes by such an order. */
public final class CollatedFunctions {
    /** PostgreSQL 15 refuses these under a nondeterministic collation, and later releases search by comparing. */
    private static final Set<String> SEARCHES =
            Set.of("~~", "~~*", "strpos", "position", "replace", "split_part", "starts_with", "^@", "string_to_array");

    private static final String CHOOSE = "Use the COLLATE clause to set the collation explicitly.";

    private CollatedFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#sort_key(text, text) text").javaOfAll(new CollatedKey());
        table.scalar("#leading_key(text, text, int8) text").javaOfAll(new CollatedKey(), Trait.LENIENT);
        table.scalar("#compare_texts(text, text, text) int8").javaOfAll(new TextOrder());
        table.scalar("#jsonb_order(jsonb, text) text")
                .java((String json, String collation) -> JsonValue.parse(json).orderKey(find(collation)::key));
        table.scalar("#lower(text, text) text").javaOfAll(new Casing(false));
        table.scalar("#upper(text, text) text").javaOfAll(new Casing(true));
        table.scalar("#initcap(text, text) text").javaOfAll(new TextRewrite(a -> {
            Collation collation = find(a.text(1));
            Utf8Spans.Writer ofAny = Utf8Spans.byString(collation::initcap);
            return collation.capitalizesAsciiPlainly() ? Utf8Spans.casing(true, false, ofAny) : ofAny;
        }));
        table.scalar("#engine_lower(text) text")
                .fast("lower($0)")
                .java((String text) -> Collation.BUILT_IN.lower(text));
        table.scalar("lower(text)").by(site -> lower(site.functions(), site.at(0), collation(site)));
        for (String name : List.of("upper", "initcap")) {
            table.scalar(name + "(text)").by(site -> site.call("#" + name, site.at(0), named(collation(site))));
        }
    }

    static Collation collation(Site site) {
        return collation(site.functions(), Derivation.of(site.arguments()));
    }

    /** A conflict in what rows are sorted or grouped by has an error of its own. */
    static Derivation ofKey(Expr value) {
        Derivation derivation = Derivation.of(value);
        if (derivation.strength() == Derivation.Strength.CONFLICT) {
            throw new PgException(SqlState.COLLATION_MISMATCH, "collation mismatch between implicit collations")
                    .withHint(CHOOSE);
        }
        return derivation;
    }

    /** The key of a text, which is the text itself wherever bytes decide. */
    static Expr key(Functions functions, Expr text, boolean ordered, Derivation derivation) {
        Collation collation = collation(functions, derivation);
        return (ordered ? collation.ordersByBytes() : collation.isDeterministic())
                ? text
                : functions.call("#sort_key", text, named(collation));
    }

    /** A comparison with one value, which unlike a key can stop at the first letter that differs. Empty where bytes decide. */
    static Optional<Expr> compareDirectly(Functions functions, Comparison comparison, Expr left, Expr right) {
        if (!comparison.needsOrder()
                || left.isKnownEarly() == right.isKnownEarly()
                || !Comparisons.comparedAs(comparison.symbol(), left.type(), right.type())
                        .kind()
                        .isString()) {
            return Optional.empty();
        }
        SqlType type = Comparisons.comparedAs(comparison.symbol(), left.type(), right.type());
        UnaryOperator<Expr> text =
                value -> Casts.explicit(functions, Casts.explicit(functions, value, type), SqlType.TEXT);
        return Optional.of(collation(functions, Derivation.of(List.of(text.apply(left), text.apply(right)))))
                .filter(collation -> !collation.ordersByBytes())
                .map(collation -> comparison.apply(
                        functions.call("#compare_texts", text.apply(left), text.apply(right), named(collation)),
                        new Expr.Constant(0L, SqlType.INT8)));
    }

    /** Whether it is the key of a text. Its arguments are that text, and the collation's fingerprint. */
    public static boolean isKey(Expr value) {
        return value.isCallOf(FunctionTable.operation("#sort_key"));
    }

    /** A comparison of two keys that makes neither. It suits all but a join, which makes each key once for many pairs. */
    public static Optional<Expr> withoutKeys(Call call) {
        if (call.children().size() != 2 || !call.children().stream().allMatch(CollatedFunctions::isKey)) {
            return Optional.empty();
        }
        List<Expr> left = call.argument(0).children();
        Expr right = call.argument(1).children().getFirst();
        Expr order = Call.of(
                FunctionTable.operation("#compare_texts"), SqlType.INT8, left.getFirst(), right, left.getLast());
        return Comparison.of(call)
                .filter(Comparison::needsOrder)
                .map(comparison -> comparison.apply(order, new Expr.Constant(0L, SqlType.INT8)));
    }

    /** The strings in a jsonb always have the database's collation. */
    static Expr jsonbOrder(Functions functions, Expr json) {
        return functions.call("#jsonb_order", json, named(functions.collations().get(Collations.DEFAULT)));
    }

    /** A citext is lowered as the database would, and only then ordered by its own collation. */
    static Expr citextKey(Functions functions, Expr value, boolean ordered, Derivation derivation) {
        Expr lowered = lower(
                functions,
                Core.relabel(value, SqlType.TEXT),
                functions.collations().get(Collations.DEFAULT));
        return ordered ? key(functions, lowered, true, derivation) : lowered;
    }

    static Expr lower(Functions functions, Expr text, Collation collation) {
        return collation.equals(Collation.BUILT_IN)
                ? functions.call("#engine_lower", text)
                : functions.call("#lower", text, named(collation));
    }

    /** The arguments of any function. A regular expression's pattern gets to say which collation it is under. */
    static List<Expr> arguments(Functions functions, String name, List<Expr> arguments) {
        boolean regex = name.startsWith("regexp_") || name.startsWith("#regexp_");
        if (!regex && !SEARCHES.contains(name)) {
            return arguments;
        }
        Derivation derivation = Derivation.of(arguments);
        Collation collation = regex
                ? collation(functions, derivation)
                : functions.collations().get(derivation.collation());
        if (!collation.isDeterministic()) {
            throw PgException.unsupported("searching in text under the nondeterministic " + collation)
                    .withHint("COLLATE \"default\" searches for the very characters.");
        } else if (!regex || collation.equals(Collation.BUILT_IN)) {
            return arguments;
        }
        List<Expr> directed = new ArrayList<>(arguments);
        directed.set(1, functions.call("||", Expr.text(Regex.director(collation)), arguments.get(1)));
        return directed;
    }

    private static Collation collation(Functions functions, Derivation derivation) {
        if (derivation.strength() == Derivation.Strength.CONFLICT) {
            throw new PgException(SqlState.INDETERMINATE_COLLATION, "could not determine which collation to use")
                    .withHint(CHOOSE);
        }
        return functions.collations().get(derivation.collation());
    }

    private static Expr named(Collation collation) {
        return Expr.text(collation.fingerprint());
    }

    private static Collation find(String fingerprint) {
        return Collation.find(fingerprint).orElseThrow();
    }
}
