package io.tidewater.dialect.analysis.inline;

import com.google.common.base.Splitter;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries a value that is known early before the query runs, and keeps its error as data. So the error can be raised later, by just
 * the rows that come to that value, or be caught.
 */
public final class Attempts {
    /** Errors of these classes are about the node. Another try might end otherwise, so they end the query at once. */
    private static final List<String> OF_THE_NODE = List.of("40", "5", "7", "X");

    /** The mirror's refusals, where PostgreSQL would have had a value, and what {@code WHEN OTHERS} passes by. */
    private static final List<String> NEVER_CAUGHT = List.of("0", "P0004");

    private static final Operation VALUE = attempt("attempted_value", value -> value, _ -> null);
    private static final Operation CODE = attempt("attempted_code", _ -> null, PgException::code);
    private static final Operation MESSAGE = attempt("attempted_message", _ -> null, PgException::getMessage);

    private static final Operation CAUGHT = Operation.of("caught", null)
            .computedBy(arguments -> arguments.get(0) instanceof String code
                    && canBeCaught(code)
                    && Splitter.on(',').splitToStream(arguments.text(1)).anyMatch(code::startsWith))
            .with(Operation.Trait.LENIENT);

    /** Gives a failing call a type. Unless it looks volatile, DuckDB computes it while it plans, if it is in a CASE's condition. */
    private static final Operation FAILURE = Operation.sql("failure", "CASE WHEN random() >= 0 THEN CAST($0 AS $T) END")
            .computedBy(arguments -> arguments.get(0));

    /** An error, as two texts that are known early. */
    public record Fault(Expr code, Expr message) {
        public static Fault of(SqlState state, String message) {
            return new Fault(Expr.text(state.code()), Expr.text(message));
        }

        public Expr occurs() {
            return upFront(Core.not(Core.isNull(code)));
        }

        /** @param codes SQLSTATEs, or their first characters */
        public Expr isCaughtBy(Set<String> codes) {
            return upFront(Call.of(CAUGHT, SqlType.BOOL, code, Expr.text(String.join(",", new TreeSet<>(codes)))));
        }

        /** For an error that PostgreSQL may never come to, so that it is not known whether one of these handlers would run. */
        public Fault refusedIfCaughtBy(Set<String> codes) {
            if (codes.isEmpty()) {
                return this;
            }
            Fault refusal = of(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "catching an error of an expression that reads rows, such as that of a missing or malformed"
                            + " setting, is not supported in a policy's function");
            return new Fault(
                    upFront(Core.when(isCaughtBy(codes), refusal.code, code)),
                    upFront(Core.when(isCaughtBy(codes), refusal.message, message)));
        }

        public Expr raised(Functions functions, SqlType type) {
            return Call.of(FAILURE, type, functions.call("#fail", code, message));
        }
    }

    private Attempts() {}

    /** Its code is null if the value does not fail. */
    public static Fault faultOf(Expr early) {
        return new Fault(upFront(Call.of(CODE, SqlType.TEXT, early)), upFront(Call.of(MESSAGE, SqlType.TEXT, early)));
    }

    /** The value, or null if it fails. */
    public static Expr orNull(Expr early) {
        return Carriers.canCarry(early.type())
                ? upFront(Call.of(VALUE, early.type(), early))
                : Core.when(faultOf(early).occurs(), Expr.nothing(early.type()), early.map(Attempts::carriedParts));
    }

    /** The engine computes the rest again, once Java has. */
    private static Expr carriedParts(Expr value) {
        return value.isKnownEarly() && Carriers.canCarry(value.type())
                ? orNull(value)
                : value.map(Attempts::carriedParts);
    }

    /** Whether it is the outcome of a try, which never fails. */
    public static boolean isOutcome(Expr value) {
        return Stream.of(VALUE, CODE, MESSAGE, CAUGHT).anyMatch(value::isCallOf);
    }

    /** Whether it holds an error that a body in PL/pgSQL raises, also in a subquery. */
    public static boolean canRaise(Expr value) {
        return Checks.allParts(value).anyMatch(part -> part.isCallOf(FAILURE));
    }

    public static boolean canBeCaught(String code) {
        return Stream.concat(OF_THE_NODE.stream(), NEVER_CAUGHT.stream()).noneMatch(code::startsWith);
    }

    private static Expr upFront(Expr value) {
        return Call.of(Core.UP_FRONT, value.type(), value);
    }

    private static Operation attempt(
            String name,
            Function<@Nullable Object, @Nullable Object> ofValue,
            Function<PgException, @Nullable Object> ofError) {
        return Operation.of(name, null)
                .computedBy(arguments -> {
                    try {
                        return ofValue.apply(arguments.get(0));
                    } catch (PgException e) {
                        if (OF_THE_NODE.stream().anyMatch(e.code()::startsWith)) {
                            throw e;
                        }
                        return ofError.apply(e);
                    }
                })
                .with(Operation.Trait.LENIENT);
    }
}
