package io.tidewater.dialect.function;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody.Extreme;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ArrayValues;
import io.tidewater.dialect.value.RowKeys;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PrintedType;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Equality and order for every type, by way of keys that the engine compares as PostgreSQL compares the values. */
public final class Comparisons {
    private static final Operation EXTREME_HIGH = extreme("greatest", 1);
    private static final Operation EXTREME_LOW = extreme("least", -1);
    private static final Operation SOME = Operation.sql(
                    "some", "CASE WHEN list_bool_or($0) THEN true WHEN list_count($0) = len($0) THEN false END")
            .computedBy(a -> ArrayValues.anyTrue(a.list(0)))
            .with(Operation.Trait.LATE);

    /** The engine would merge two comparisons into a BETWEEN, which it does not have for arrays. */
    private static final Operation APART =
            Operation.sql("apart", Casts.unseen("$0")).computedBy(new Same());

    private static final Operation ROW_KEY = Operation.sql("row_key", "create_sort_key($0, 'ASC NULLS LAST')")
            .computedBy(a -> RowKeys.of(a.value(0)))
            .with(Operation.Trait.LATE);

    /** A "char" over 127 is held as an octal escape, so the longer text is the greater byte. */
    private static final Operation CHAR_KEY = Operation.sql("char_key", "(CAST(length($0) AS VARCHAR) || $0)")
            .computedBy(a -> a.value(0).toString().length() + a.value(0).toString());

    private Comparisons() {}

    /** The key by which values group. It is the value itself wherever the engine agrees with PostgreSQL. */
    public static Expr equalityKey(Functions functions, Expr value) {
        return key(functions, value, false, CollatedFunctions.ofKey(value));
    }

    public static Expr orderKey(Functions functions, Expr value) {
        return key(functions, value, true, CollatedFunctions.ofKey(value));
    }

    /** @param collation of all the values that are compared with each other */
    static Expr key(Functions functions, Expr value, boolean ordered, Derivation collation) {
        SqlType type = value.type();

        return switch (type.kind()) {
            case UNKNOWN, BPCHAR -> key(functions, Casts.explicit(functions, value, SqlType.TEXT), ordered, collation);
            case TEXT, VARCHAR, NAME -> CollatedFunctions.key(functions, value, ordered, collation);
            case CHAR -> ordered ? Call.of(CHAR_KEY, SqlType.TEXT, value) : value;
            case NUMERIC ->
                Decimals.value(value).type().isFixed() ? Decimals.value(value) : functions.call("#numeric_key", value);

            case INTERVAL -> functions.call("#span", value);
            case JSONB ->
                ordered ? CollatedFunctions.jsonbOrder(functions, value) : functions.call("#jsonb_key", value);
            case ENUM -> ordered ? EnumFunctions.rank(functions, value) : value;
            case OPAQUE ->
                type.isCitext()
                        ? CollatedFunctions.citextKey(functions, value, ordered, collation)
                        : OpaqueFunctions.key(functions, value, ordered);
            case JSON ->
                throw new PgException(
                        SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type json");
            case ARRAY ->
                ordered && type.identity() == PrintedType.OIDVECTOR
                        ? functions.inline(
                                "CASE WHEN $1 IS NOT NULL THEN cardinality($1)::oid || $2 END",
                                List.of(value, Core.relabel(value, SqlType.OID.array())))
                        : Expr.Each.of(
                                ArrayFunctions.withKnownStart(
                                        functions, ArrayFunctions.withKnownDimension(functions, value)),
                                element -> key(functions, element, ordered, collation));
            case RECORD -> {
                List<Expr> keys = Core.fields(value).stream()
                        .map(field -> key(functions, field, ordered, Derivation.of(field)))
                        .toList();
                yield keys.equals(Core.fields(value)) ? value : Core.row(Collections.nCopies(keys.size(), ""), keys);
            }
            default -> value;
        };
    }

    public static Expr compare(Functions functions, Comparison comparison, Expr left, Expr right) {
        Optional<Expr> direct = CollatedFunctions.compareDirectly(functions, comparison, left, right);
        if (direct.isPresent()) {
            return direct.get();
        }
        List<Expr> keys = PaddedKeys.asStored(functions, comparison, keys(functions, comparison, left, right));
        Expr holds = comparison.apply(keys.getFirst(), keys.getLast());
        return comparison.needsOrder() && keys.getFirst().type().is(Kind.ARRAY)
                ? Call.of(APART, SqlType.BOOL, holds)
                : holds;
    }

    public static Expr isDistinct(Functions functions, Expr left, Expr right) {
        if (left.isNull() || right.isNull()) {
            return Core.not(Core.isNull(Casts.known(functions, left.isNull() ? right : left)));
        }
        return Call.of(Core.IS_DISTINCT, SqlType.BOOL, keys(functions, Comparison.EQUAL, left, right));
    }

    /** Two expressions, each of one of the values alone, on which the engine's comparison gives PostgreSQL's answer. */
    public static List<Expr> keys(Functions functions, Comparison comparison, Expr left, Expr right) {
        SqlType type = comparedAs(comparison.symbol(), left.type(), right.type());
        if (type.is(Kind.RECORD)) {
            return rowKeys(functions, comparison, left, right);
        }
        List<Expr> both = Stream.of(left, right)
                .map(each -> Casts.explicit(functions, each, type))
                .toList();
        return type.is(Kind.NUMERIC)
                ? Decimals.comparable(functions, comparison, both.getFirst(), both.getLast())
                : both.stream()
                        .map(each -> key(functions, each, comparison.needsOrder(), Derivation.of(both)))
                        .toList();
    }

    /** Unlike row constructors, whole rows take null for equal to null, and for greater than any value. */
    private static List<Expr> rowKeys(Functions functions, Comparison comparison, Expr left, Expr right) {
        if (!left.type().is(Kind.RECORD) || !right.type().is(Kind.RECORD)) {
            throw PgException.unsupported("comparing a whole row with a literal");
        }
        List<Expr> first = Core.fields(Choices.once(left));
        List<Expr> second = Core.fields(Choices.once(right));
        List<List<Expr>> pairs = IntStream.range(0, first.size())
                .mapToObj(i -> keys(
                        functions,
                        comparison.needsOrder() ? Comparison.LESS : comparison,
                        free(functions, first.get(i)),
                        free(functions, second.get(i))))
                .toList();
        List<String> names = Collections.nCopies(pairs.size(), "");
        return List.of(
                Core.ifPresent(
                        left,
                        Call.of(
                                ROW_KEY,
                                SqlType.of(Kind.BYTEA),
                                Core.row(names, Lists.transform(pairs, List::getFirst)))),
                Core.ifPresent(
                        right,
                        Call.of(
                                ROW_KEY,
                                SqlType.of(Kind.BYTEA),
                                Core.row(names, Lists.transform(pairs, List::getLast)))));
    }

    private static Expr free(Functions functions, Expr value) {
        return Casts.toExactly(functions, value, value.type().plain());
    }

    /** The type that the operator which PostgreSQL chooses for the two takes. */
    static SqlType comparedAs(String symbol, SqlType left, SqlType right) {
        List<SqlType> both = List.of(left, right);
        Resolution.requireLikeArrays(symbol, both);
        Set<Kind> kinds = EnumSet.of(left.kind(), right.kind());
        kinds.remove(Kind.UNKNOWN);
        if (kinds.equals(EnumSet.of(Kind.NAME))) {
            return SqlType.of(Kind.NAME);
        } else if (kinds.stream().allMatch(kind -> kind.isString() || (kind == Kind.CHAR && kinds.size() > 1))) {
            return kinds.contains(Kind.BPCHAR) && !kinds.contains(Kind.TEXT) && !kinds.contains(Kind.NAME)
                    ? SqlType.of(Kind.BPCHAR)
                    : SqlType.TEXT;
        } else if (left.is(Kind.RECORD)
                && right.is(Kind.RECORD)
                && fieldTypes(left).equals(fieldTypes(right))) {
            return left;
        }
        SqlType common = Coercion.findCommon(both).orElseThrow(() -> Resolution.missing(symbol, true, both));
        if (common.identity() == PrintedType.CIDR) {
            return SqlType.opaque(PrintedType.INET);
        }

        return common.is(Kind.FLOAT4) && kinds.size() > 1 ? SqlType.FLOAT8 : common;
    }

    private static List<SqlType> fieldTypes(SqlType row) {
        return row.members().stream().map(field -> field.type().plain()).toList();
    }

    /** {@code value IN (list)}. As in PostgreSQL, several candidates that use no column are first brought to one type. */
    public static Expr among(Functions functions, Expr value, List<Expr> list, UnaryOperator<Expr> planned) {
        Map<Boolean, List<Expr>> byColumns =
                list.stream().collect(Collectors.partitioningBy(each -> each.contains(Slot.class::isInstance)));
        List<Expr> plain = Objects.requireNonNull(byColumns.get(false));
        Optional<SqlType> common = Coercion.findCommon(
                Stream.concat(Stream.of(value), plain.stream()).map(Expr::type).toList());
        if (plain.size() < 2 || common.isEmpty()) {
            return anyEqual(functions, value, list);
        }
        Expr typed = value.type().is(Kind.UNKNOWN) ? Casts.explicit(functions, value, common.get()) : value;
        // They share one collation too.
        Derivation collation =
                Derivation.of(Stream.concat(Stream.of(value), plain.stream()).toList());
        Expr listed = amongTyped(
                functions,
                typed.type().isCollatable() ? collation.mark(typed) : typed,
                plain.stream()
                        .map(each -> planned.apply(Casts.explicit(functions, each, common.get())))
                        .toList());
        List<Expr> others = Objects.requireNonNull(byColumns.get(true));
        return others.isEmpty() ? listed : Core.or(List.of(listed, anyEqual(functions, typed, others)));
    }

    private static Expr amongTyped(Functions functions, Expr value, List<Expr> list) {
        List<List<Expr>> pairs = list.stream()
                .map(each -> keys(functions, Comparison.EQUAL, value, each))
                .toList();
        if (pairs.stream().map(List::getFirst).distinct().count() > 1) {
            return anyEqual(functions, value, list);
        }
        return Call.of(
                Core.IN,
                SqlType.BOOL,
                Stream.concat(
                                Stream.of(pairs.getFirst().getFirst()),
                                pairs.stream().map(List::getLast))
                        .toList());
    }

    private static Expr anyEqual(Functions functions, Expr value, List<Expr> list) {
        return Core.or(list.stream()
                .map(each -> compare(functions, Comparison.EQUAL, value, each))
                .toList());
    }

    /** {@code value = ANY(array)}. */
    public static Expr inArray(Functions functions, Expr value, Expr array) {
        if (array.constant() instanceof List<?> elements && !elements.isEmpty()) {
            SqlType type = array.type().element();
            return amongTyped(
                    functions,
                    value,
                    elements.stream()
                            .map(each -> Decimals.tighten(new Expr.Constant(each, type)))
                            .toList());
        }
        List<Expr> keys = keys(functions, Comparison.EQUAL, value, Expr.Element.of(array));
        return Call.of(Core.IN_ARRAY, SqlType.BOOL, keys.getFirst(), Expr.Each.of(array, _ -> keys.getLast()));
    }

    /** Whether the test is true of some element of the array, or else unknown for some. */
    public static Expr some(Expr array, UnaryOperator<Expr> test) {
        return Call.of(SOME, SqlType.BOOL, Expr.Each.of(array, test));
    }

    /** GREATEST or LEAST, which pass over nulls. */
    public static Expr extreme(Functions functions, boolean greatest, List<Expr> values) {
        SqlType type = Coercion.common(functions, greatest ? "GREATEST" : "LEAST", values);
        List<Expr> typed = values.stream()
                .map(each -> Casts.explicit(functions, each, type))
                .toList();
        Derivation collation = Derivation.of(typed);
        List<Expr> cast = typed.stream()
                .map(each -> type.isCollatable() ? collation.mark(each) : each)
                .toList();

        // The engine's own functions turn -0 into 0.
        if (!type.isFree()
                && !type.scalar().kind().isFloat()
                && !type.is(Kind.RECORD)
                && cast.stream().allMatch(each -> orderKey(functions, each).equals(each))) {
            return Call.of(greatest ? EXTREME_HIGH : EXTREME_LOW, type, cast);
        }
        return cast.stream()
                .reduce((best, next) -> {
                    Expr holds = compare(
                            functions,
                            greatest ? Comparison.AT_LEAST : Comparison.AT_MOST,
                            Choices.once(best),
                            Choices.once(next));
                    return Choices.when(
                            functions,
                            List.of(Core.or(List.of(holds, Core.isNull(Decimals.value(next))))),
                            List.of(best, next));
                })
                .orElseThrow();
    }

    private static Operation extreme(String name, int sign) {
        return Operation.sql(name, name + "($*)").computedBy(new Extreme(sign)).with(Operation.Trait.LENIENT);
    }
}
