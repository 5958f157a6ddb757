package io.tidewater.dialect.plan;

import io.tidewater.dialect.plan.Operation.Arguments;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.plan.PrimitiveBody.TextMeasure;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.dialect.value.ValueOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operations behind SQL's own syntax, which apply to any type and which later stages look for. */
public final class Core {
    public static final Expr TRUE = new Expr.Constant(true, SqlType.BOOL);

    public static final Operation AND = junction("AND", false);
    public static final Operation OR = junction("OR", true);
    public static final Operation NOT = Operation.sql("not", "(NOT $0)").computedBy(a -> !(Boolean) a.value(0));

    /** Not written plainly, because the engine takes {@code a = b OR a IS NULL AND b IS NULL} for never unknown. */
    public static final Operation IS_NULL = Operation.sql("isnull", "(NOT ($0 IS NOT NULL))")
            .computedBy(a -> a.get(0) == null)
            .with(Trait.LENIENT);

    public static final Operation IS_DISTINCT = Operation.sql("distinct", "($0 IS DISTINCT FROM $1)")
            .computedBy(a -> ValueOrder.compare(a.get(0), a.get(1)) != 0)
            .with(Trait.LENIENT);

    /** Whether the first argument equals one of the others. */
    public static final Operation IN = Operation.of(
                    "in",
                    (call, argument) ->
                            "(" + argument.apply(0) + " IN (" + Operation.join(call, argument, 1, ", ") + "))")
            .computedBy(a -> isIn(a.get(0), a.all().subList(1, a.size())))
            .with(Trait.LENIENT);

    public static final Operation IN_ARRAY = Operation.sql(
                    "in_array",
                    "CASE WHEN list_contains($1, $0) THEN true WHEN len($1) = 0 THEN false"
                            + " WHEN $0 IS NOT NULL AND list_count($1) = len($1) THEN false END")
            .computedBy(a -> a.get(1) instanceof List<?> elements ? isIn(a.get(0), elements) : null)
            .with(Trait.LENIENT);

    /** True if the first argument is; otherwise unknown if the second is true; otherwise false. */
    public static final Operation TRUE_OR_UNKNOWN = Operation.sql(
                    "true_or_unknown", "CASE WHEN $0 THEN true WHEN $1 THEN NULL ELSE false END")
            .computedBy(a -> Objects.equals(a.get(0), true)
                    ? Boolean.valueOf(true)
                    : Objects.equals(a.get(1), true) ? null : Boolean.valueOf(false))
            .with(Trait.LENIENT, Trait.LATE);

    public static final Operation STARTS_WITH = Operation.sql("starts_with", "starts_with($0, $1)")
            .computedBy(new TextMeasure(a -> Utf8Spans.startsWith(a.bytes(1)), true));

    /** Pairs of a condition and a result, and then the result if none holds. */
    public static final Operation CASE =
            Operation.of("case", Core::writeCase).computedBy(Core::choose).with(Trait.LENIENT, Trait.CONDITIONAL);

    public static final Operation COALESCE = Operation.sql("coalesce", "COALESCE($*)")
            .computedBy(a -> IntStream.range(0, a.size())
                    .mapToObj(a::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null))
            .with(Trait.LENIENT, Trait.CONDITIONAL);

    /** The same value in the same engine type, under another type's name. */
    public static final Operation RELABEL =
            Operation.sql("relabel", "$0").computedBy(new Same()).drifting(Drift.NONE);

    /** A value that is known early, and is computed before the query runs even if it stands in a branch. */
    public static final Operation UP_FRONT = Operation.sql("up_front", "$0").computedBy(new Same());

    /** The engine's cast, where that gives PostgreSQL's value or fails. */
    public static final Operation CONVERT =
            Operation.of("convert", Core::writeCast).computedBy(new Same());

    /** The engine's cast, where that cannot change the value. */
    public static final Operation WIDEN = CONVERT.drifting(Drift.NONE);

    public static final Operation ARRAY = Operation.sql("array", "CAST([$*] AS $T)")
            .computedBy(Arguments::all)
            .with(Trait.LENIENT);
    public static final Operation ROW = Operation.of(
                    "row",
                    (call, argument) -> IntStream.range(0, call.children().size())
                            .mapToObj(i -> "f" + i + " := " + argument.apply(i))
                            .collect(Collectors.joining(", ", "struct_pack(", ")")))
            .computedBy(Arguments::all)
            .with(Trait.LENIENT, Trait.LATE);
    static final Operation FIELD = Operation.of(
                    "field",
                    (call, argument) -> "struct_extract(" + argument.apply(0) + ", 'f"
                            + call.argument(1).constant() + "')")
            .computedBy(a -> a.list(0).get((int) a.whole(1)))
            .with(Trait.LATE);

    /** A row for each element of an array. Several in one select list advance together. */
    public static final Operation UNNEST = Operation.sql("unnest", "unnest($0)");

    /** The numbers up to a count, advancing with {@link #UNNEST}s that make as many rows. Unused, it can be left out. */
    public static final Operation ORDINALS = Operation.sql("ordinals", "unnest(generate_series(1, $0))");

    private Core() {}

    public static Expr and(List<Expr> terms) {
        List<Expr> kept = terms.stream().filter(term -> !term.equals(TRUE)).toList();
        return kept.isEmpty() ? TRUE : kept.size() == 1 ? kept.getFirst() : Call.of(AND, SqlType.BOOL, kept);
    }

    public static Expr or(List<Expr> terms) {
        return terms.size() == 1 ? terms.getFirst() : Call.of(OR, SqlType.BOOL, terms);
    }

    public static Expr not(Expr term) {
        return Call.of(NOT, SqlType.BOOL, term);
    }

    public static Expr isNull(Expr value) {
        return Call.of(IS_NULL, SqlType.BOOL, value);
    }

    public static Expr when(Expr condition, Expr then, Expr otherwise) {
        return Call.of(CASE, then.type(), condition, then, otherwise);
    }

    /** The result, or null where {@code value} is null. */
    public static Expr ifPresent(Expr value, Expr result) {
        return when(not(isNull(value)), result, Expr.nothing(result.type()));
    }

    /** A result that only the type of {@code value} decides. That may still fail, aggregate the query or multiply its rows. */
    public static Expr after(Expr value, Expr result) {
        return value instanceof Expr.Constant || value instanceof Expr.Parameter
                ? result
                : when(isNull(value), result, result);
    }

    public static Expr relabel(Expr value, SqlType type) {
        return value.type().equals(type) ? value : Call.of(RELABEL, type, value);
    }

    public static Expr array(SqlType element, List<Expr> elements) {
        return Call.of(ARRAY, element.array(), elements);
    }

    public static Expr row(List<String> names, List<Expr> values) {

        List<SqlType.Field> fields = IntStream.range(0, names.size())
                .mapToObj(i -> new SqlType.Field(names.get(i), values.get(i).type()))
                .toList();
        return Call.of(ROW, SqlType.record(fields), values);
    }

    /** The fields of a record. */
    public static List<Expr> fields(Expr row) {
        List<SqlType.Field> fields = row.type().members();
        return row.isCallOf(ROW)
                ? row.children()
                : IntStream.range(0, fields.size())
                        .mapToObj(i -> Call.of(FIELD, fields.get(i).type(), row, Expr.integer(i)))
                        .toList();
    }

    public static Expr unnest(Expr array) {
        return Call.of(UNNEST, array.type().element(), array);
    }

    public static boolean returnsSet(Expr value) {
        return value.contains(part -> part.isCallOf(UNNEST));
    }

    /** The terms that must all be true of a row for the condition to keep it. */
    public static List<Expr> conjuncts(Expr condition) {
        if (condition.isCallOf(TRUE_OR_UNKNOWN)) {
            return conjuncts(condition.children().getFirst());
        }
        if (condition.isCallOf(AND)) {
            return condition.children().stream()
                    .flatMap(term -> conjuncts(term).stream())
                    .toList();
        }
        return condition.equals(TRUE) ? List.of() : List.of(condition);
    }

    private static Operation junction(String word, boolean decisive) {
        return Operation.of(word, (call, argument) -> "(" + Operation.join(call, argument, 0, " " + word + " ") + ")")
                .computedBy(a -> {
                    Boolean result = !decisive;
                    for (int i = 0; i < a.size(); i++) {
                        Object term = a.get(i);
                        if (term == null) {
                            result = null;
                        } else if (term.equals(decisive)) {
                            return decisive;
                        }
                    }
                    return result;
                })
                .with(Trait.LENIENT);
    }

    private static @Nullable Boolean isIn(@Nullable Object value, List<? extends @Nullable Object> candidates) {
        Boolean result = false;
        for (Object candidate : candidates) {
            if (value == null || candidate == null) {
                result = null;
            } else if (ValueOrder.compare(value, candidate) == 0) {
                return true;
            }
        }
        return result;
    }

    /** The engine would drop a bare cast from a comparison, and so miss a value that is out of range. */
    private static String writeCast(Call call, IntFunction<String> argument) {
        String cast = "CAST(" + argument.apply(0) + " AS " + call.type().engineName() + ")";
        SqlType from = call.argument(0).type();
        boolean mayOverflow = wholeDigits(call.type()) > -1
                && (wholeDigits(from) > wholeDigits(call.type())
                        || (wholeDigits(from) == wholeDigits(call.type())
                                && from.isFixed()
                                && (!call.type().isFixed()
                                        || from.scale() > call.type().scale())));
        return mayOverflow ? "greatest(" + cast + ")" : cast;
    }

    /** How many digits an integer or a decimal may have before its point; -1 for other types. */
    private static int wholeDigits(SqlType type) {
        return switch (type.kind()) {
            case INT2 -> 5;
            case INT4 -> 10;
            case INT8 -> 19;
            default -> type.isFixed() ? type.precision() - type.scale() : -1;
        };
    }

    private static String writeCase(Call call, IntFunction<String> argument) {
        int last = call.children().size() - 1;
        var sql = new StringBuilder("CASE");
        for (int i = 0; i < last; i += 2) {
            sql.append(" WHEN ").append(argument.apply(i)).append(" THEN ").append(argument.apply(i + 1));
        }
        return sql + " ELSE " + argument.apply(last) + " END";
    }

    private static @Nullable Object choose(Arguments arguments) {
        int last = arguments.size() - 1;
        for (int i = 0; i < last; i += 2) {
            if (Objects.equals(arguments.get(i), true)) {
                return arguments.get(i + 1);
            }
        }
        return arguments.get(last);
    }
}
