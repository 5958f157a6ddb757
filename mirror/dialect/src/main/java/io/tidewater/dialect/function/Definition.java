package io.tidewater.dialect.function;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import io.tidewater.dialect.function.Overload.Role;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.OfDouble;
import io.tidewater.dialect.plan.PrimitiveBody.OfDoubles;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.plan.PrimitiveBody.OfLongs;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A line of the function table. Its signature reads {@code name alias(type, type) result}, with the types of {@link
 * Formal#parse}, {@code ...} after a variadic one, and {@code T} for each of the types given to {@link #over}.
 *
 * <p>It is implemented by {@link #sql} in the engine, by {@link #java}, or by both, which must agree; or else it is
 * rewritten by {@link #as} or {@link #by}, and then needs no result in its signature.
 */
final class Definition {
    private static final Pattern SIGNATURE = Pattern.compile("([^(]+)\\((.*?)(\\.\\.\\.)?\\) ?(.*)");

    interface Of1<A> {
        @Nullable
        Object apply(A first);
    }

    interface Of2<A, B> {
        @Nullable
        Object apply(A first, B second);
    }

    interface Of3<A, B, C> {
        @Nullable
        Object apply(A first, B second, C third);
    }

    interface Of4<A, B, C, D> {
        @Nullable
        Object apply(A first, B second, C third, D fourth);
    }

    private final FunctionTable table;
    private final Role role;
    private final String signature;
    private List<String> types = List.of("");
    private @Nullable String template;
    private @Nullable Drift drift;

    Definition(FunctionTable table, Role role, String signature) {
        this.table = table;
        this.role = role;
        this.signature = signature;
    }

    Definition over(String typeNames) {
        types = Splitter.on(' ').splitToList(typeNames);
        return this;
    }

    /** The engine's SQL, as a template of {@link Operation#sql}, for a function that is also given in Java. */
    Definition fast(String sql) {
        template = sql;
        return this;
    }

    Definition drifting(long before, long after) {
        drift = new Drift(before, after);
        return this;
    }

    /** For a building block that only DuckDB meets. */
    void sql(String sql, Trait... traits) {
        template = sql;
        implement(operation -> operation.with(traits));
    }

    /** The engine never calls this body. It is for what Java computes by itself, such as a shape's rows. */
    <A, B> void sql(String sql, Of2<A, B> body) {
        template = sql;
        implement(operation -> operation.computedBy(a -> body.apply(typed(a.value(0)), typed(a.value(1)))));
    }

    /** DuckDB computes it by this SQL alone, and Java by the body. */
    void both(String sql, Operation.Body body, Trait... traits) {
        template = sql;
        implement(operation -> operation.computedBy(body).with(traits));
    }

    void ofLong(LongUnaryOperator body) {
        javaOfAll(OfLong.of(body));
    }

    void ofLongs(LongBinaryOperator body) {
        javaOfAll(new OfLongs(body));
    }

    void ofDouble(DoubleUnaryOperator body) {
        javaOfAll(new OfDouble(body));
    }

    void ofDoubles(DoubleBinaryOperator body) {
        javaOfAll(new OfDoubles(body));
    }

    <A> void java(Of1<A> body) {
        javaOfAll(a -> body.apply(typed(a.value(0))));
    }

    <A, B> void java(Of2<A, B> body) {
        javaOfAll(a -> body.apply(typed(a.value(0)), typed(a.value(1))));
    }

    <A, B, C> void java(Of3<A, B, C> body) {
        javaOfAll(a -> body.apply(typed(a.value(0)), typed(a.value(1)), typed(a.value(2))));
    }

    <A, B, C, D> void java(Of4<A, B, C, D> body) {
        javaOfAll(a -> body.apply(typed(a.value(0)), typed(a.value(1)), typed(a.value(2)), typed(a.value(3))));
    }

    void javaOfAll(Operation.Body body, Trait... traits) {
        implement(operation -> {
            boolean needed =
                    operation.syntax() == null || !operation.repeatedArguments().isEmpty();
            Operation whole = operation.computedBy(body).with(traits);
            return needed ? whole.with(Trait.EXPORTED) : whole;
        });
    }

    /** An expression in PostgreSQL's dialect over {@code $1}, {@code $2} and so on. */
    void as(String expression) {
        by(site -> site.inline(expression));
    }

    void by(Overload.Builder builder) {
        types.forEach(type -> add(parse(type), builder));
    }

    private void implement(UnaryOperator<Operation> finish) {
        for (String type : types) {
            MatchResult parts = parse(type);
            String name = table.engineName(names(parts).getFirst());
            Operation bare = template == null ? Operation.of(name, null) : Operation.sql(name, template);
            Operation operation = finish.apply(drift == null ? bare : bare.drifting(drift));
            String result = parts.group(4);
            if (operation.has(Trait.EXPORTED)) {
                table.export(
                        operation,
                        parameterNames(parts).stream().map(SqlType::parse).toList(),
                        SqlType.parse(result));
            }
            table.remember(names(parts).getFirst(), operation);
            SqlType declared = result.startsWith("E") ? SqlType.UNKNOWN : SqlType.parse(result);
            add(parts, site -> Call.of(operation, resultType(result, declared, site), site.arguments()));
        }
    }

    /** A wildcard result is taken from the first argument. */
    private static SqlType resultType(String name, SqlType declared, Site site) {
        if (!name.equals("E") && !name.equals("E[]")) {
            return declared;
        }
        SqlType first = site.at(0).type();
        SqlType element = first.is(Kind.ARRAY) ? first.element() : first;
        return name.equals("E") ? element : element.array();
    }

    private void add(MatchResult parts, Overload.Builder builder) {
        List<Formal> parameters =
                parameterNames(parts).stream().map(Formal::parse).toList();
        names(parts).forEach(name -> table.add(name, new Overload(role, parameters, parts.group(3) != null, builder)));
    }

    private MatchResult parse(String type) {
        Matcher parts = SIGNATURE.matcher(signature.replace("T", type));
        Preconditions.checkArgument(parts.matches(), "Bad signature: %s", signature);
        return parts;
    }

    private static List<String> names(MatchResult parts) {
        return Splitter.on(' ').splitToList(parts.group(1));
    }

    private static List<String> parameterNames(MatchResult parts) {
        return Splitter.on(", ").omitEmptyStrings().splitToList(parts.group(2));
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The signature says which class each value has.
    private static <T> T typed(Object value) {
        return (T) value;
    }
}
