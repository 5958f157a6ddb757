package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PrintedType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Which types PostgreSQL converts into which without being told to. */
public final class Coercion {
    private static final List<Kind> NUMBERS =
            List.of(Kind.INT2, Kind.INT4, Kind.INT8, Kind.NUMERIC, Kind.FLOAT4, Kind.FLOAT8);
    private static final List<Kind> MOMENTS = List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
    private static final List<Kind> JSON = List.of(Kind.JSON, Kind.JSONB);

    private Coercion() {}

    static boolean isImplicit(SqlType from, SqlType to) {
        Kind source = from.kind();
        Kind target = to.kind();
        if (source == Kind.ARRAY && target == Kind.ARRAY) {
            return isImplicit(from.element(), to.element());
        }
        return source == Kind.UNKNOWN
                || from.plain().equals(to.plain())
                || rises(NUMBERS, source, target)
                || rises(MOMENTS, source, target)
                || (source.isString() && target.isString() && (source != Kind.NAME || target == Kind.TEXT))
                || (source == Kind.CHAR && target == Kind.TEXT)
                || (from.identity() == PrintedType.CIDR && to.identity() == PrintedType.INET)
                || (source == Kind.TIME && target == Kind.INTERVAL)
                || (target.isObjectId() && (source.isInteger() || source.isObjectId()));
    }

    /** Whether PostgreSQL converts it in an assignment, as it does a function's result. */
    public static boolean isAssignable(SqlType from, SqlType to) {
        Kind source = from.kind();
        Kind target = to.kind();
        if (source == Kind.ARRAY && target == Kind.ARRAY) {
            return isAssignable(from.element(), to.element());
        }
        return isImplicit(from, to)
                || target.isString()
                || (source.isString() && (target == Kind.CHAR || to.isCitext()))
                || (source.isNumber() && target.isNumber())
                || (source.isObjectId() && target.isInteger())
                || (source.isDateTime() && target.isDateTime())
                || (target == Kind.TIME && (source.isDateTime() || source == Kind.INTERVAL))
                || (JSON.contains(source) && JSON.contains(target));
    }

    /** The kind that PostgreSQL prefers in this kind's category, which also names the category. */
    static Kind preferred(Kind kind) {
        if (kind.isNumber()) {
            return Kind.FLOAT8;
        }
        return kind.isString()
                ? Kind.TEXT
                : kind.isDateTime() || kind == Kind.TIME ? Kind.TIMESTAMPTZ : kind.isObjectId() ? Kind.OID : kind;
    }

    /** The type that all can be brought to, without modifiers; text if all are unknown. */
    static Optional<SqlType> findCommon(List<SqlType> types) {
        SqlType common = types.stream()
                .filter(type -> !type.is(Kind.UNKNOWN))
                .reduce((best, next) -> isImplicit(best, next) && !isImplicit(next, best) ? next : best)
                .orElse(SqlType.TEXT)
                .plain();
        return Optional.of(common)
                .filter(_ -> types.stream().allMatch(type -> isImplicit(type, common)))
                .map(found -> withStartOf(types, found));
    }

    /** A literal is read as a vector only beside vectors, and otherwise starts at 1. */
    private static SqlType withStartOf(List<SqlType> types, SqlType common) {
        if (!common.is(Kind.ARRAY)
                || (common.isVector()
                        && types.stream().allMatch(type -> type.equals(common) || type.is(Kind.UNKNOWN)))) {
            return common;
        }
        List<SqlType.Start> starts = types.stream()
                .map(type -> type.isVector() ? SqlType.Start.VECTOR : type.start())
                .distinct()
                .toList();
        boolean fromZero = starts.stream().allMatch(start -> start.rebuilt() == SqlType.Start.ZERO);
        return common.startingAt(
                starts.size() == 1 ? starts.getFirst() : fromZero ? SqlType.Start.ZERO : SqlType.Start.EITHER);
    }

    /**
     * The type that a construct such as CASE or UNION gives its values. Numerics of one scale stay fixed, and a length
     * that all values have is kept.
     */
    public static SqlType common(Functions functions, String construct, List<Expr> values) {
        List<SqlType> types = CitextOperands.besideText(
                values.stream().map(Expr::type).distinct().toList());
        SqlType common = findCommon(types)
                .orElseThrow(() ->
                        types.stream().allMatch(type -> type.scalar().is(Kind.RECORD) || type.is(Kind.UNKNOWN))
                                ? PgException.unsupported(construct + " of rows whose fields differ in name or type")
                                : new PgException(
                                        SqlState.DATATYPE_MISMATCH,
                                        types.stream()
                                                .filter(type -> !type.is(Kind.UNKNOWN))
                                                .map(type -> type.plain().toString())
                                                .collect(Collectors.joining(
                                                        " and ", construct + " types ", " cannot be matched"))));
        if (!common.is(Kind.NUMERIC)) {
            List<SqlType> present = values.stream()
                    .filter(value -> !value.isNull())
                    .map(Expr::type)
                    .toList();
            return present.isEmpty() ? common : withStartOf(present, common);
        }
        return Decimals.common(values.stream()
                .map(value -> Casts.explicit(functions, value, common))
                .toList());
    }

    /** The value in a place that requires a type, such as boolean in WHERE. */
    public static Expr require(Functions functions, Expr value, SqlType type, String place) {
        if (!isImplicit(value.type(), type)) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of " + place + " must be type " + type + ", not type "
                            + value.type().plain());
        }
        return Casts.explicit(functions, value, type);
    }

    private static boolean rises(List<Kind> ladder, Kind from, Kind to) {
        return ladder.contains(from) && ladder.indexOf(from) < ladder.indexOf(to);
    }
}
