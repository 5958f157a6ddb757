package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.type.UserType;
import java.util.List;

/**
 * PostgreSQL finds citext's operators, {@code min} and {@code max} by the search path, and failing that takes those of text.
 * Sorting, grouping and the functions of arrays go by the type alone.
 */
public final class CitextOperands {
    private CitextOperands() {}

    /** The value as the operator that the session finds takes it. */
    public static Expr onPath(Functions functions, Expr value) {
        return isOffPath(functions, value.type()) ? asText(functions, value) : value;
    }

    /** The same for each element of the array after {@code ANY} or {@code ALL}. */
    public static Expr eachOnPath(Functions functions, Expr array) {
        return isOffPath(functions, array.type().scalar()) ? eachAsText(functions, array) : array;
    }

    /** The value as an operator of {@code pg_catalog} takes it. */
    public static Expr asText(Functions functions, Expr value) {
        return value.type().isCitext() ? Casts.explicit(functions, value, SqlType.TEXT) : value;
    }

    public static Expr eachAsText(Functions functions, Expr array) {
        return array.type().scalar().isCitext() ? Casts.explicit(functions, array, SqlType.TEXT.array()) : array;
    }

    /** The value as a comparison with the other takes it. No implicit cast leads to citext. */
    public static Expr beside(Functions functions, Expr value, Expr other) {
        return other.type().is(Kind.TEXT) || other.type().is(Kind.VARCHAR) ? asText(functions, value) : value;
    }

    /** The types from which a construct such as COALESCE chooses. Citext gives way to the first that it can be cast to unasked. */
    static List<SqlType> besideText(List<SqlType> types) {
        return types.stream()
                .filter(type -> type.scalar().is(Kind.TEXT) || type.scalar().is(Kind.VARCHAR))
                .findFirst()
                .map(text -> types.stream()
                        .map(type ->
                                type.scalar().isCitext() && type.is(Kind.ARRAY) == text.is(Kind.ARRAY) ? text : type)
                        .toList())
                .orElse(types);
    }

    /** A view keeps the operator that its author's path found, and for some constructs the source does not print which. */
    public static Expr unlessCitext(Expr value, String construct) {
        if (value.type().isCitext()) {
            throw PgException.unsupported("comparing citext by " + construct);
        }
        return value;
    }

    private static boolean isOffPath(Functions functions, SqlType type) {
        if (!type.isCitext()) {
            return false;
        }
        List<String> path = functions.catalog().searchedSchemas();
        if (path.equals(List.of(Convention.UNKNOWN))) {
            throw Convention.SEARCH_PATH.refusal(Convention.UNKNOWN);
        }
        return !(type.identity() instanceof UserType user
                && (user.schema().equals("pg_catalog") || functions.catalog().findsOperatorsOf(user.schema())));
    }
}
