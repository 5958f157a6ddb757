package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.UserType;

/** PostgreSQL's casts. */
public final class Casts {
    /** Up to here a decimal's digits and its power of ten are both exact as doubles, and so is their quotient. */
    private static final int DOUBLE_DIGITS = 15;

    private static final int JSON_NULL_CASTS_SINCE = 18;

    private static final Operation MIDNIGHT = Operation.sql("midnight", unseen("CAST($0 AS TIMESTAMP)"))
            .computedBy(new Same())
            .drifting(Drift.NONE);

    private Casts() {}

    /**
     * The same value, of which the engine cannot see how it is computed. It would rewrite comparisons with cast or truncated
     * times, and get nulls and infinities wrong.
     */
    static String unseen(String sql) {
        return "greatest(" + sql + ")";
    }

    /** A cast to numeric without modifiers keeps a fixed numeric as it is. */
    public static Expr explicit(Functions functions, Expr value, SqlType to) {
        SqlType from = value.type();
        if (from.equals(to)) {
            return value;
        }
        Expr plain =
                from.is(Kind.UNKNOWN) ? unknown(functions, value, to.plain()) : convert(functions, value, to.plain());
        if (to.precision() == 0) {
            return Decimals.tighten(plain);
        }
        if (to.is(Kind.NUMERIC)) {
            return Decimals.toFixed(plain, to);
        }
        Expr length = Expr.integer(to.precision());
        return Core.relabel(
                functions.call(to.is(Kind.BPCHAR) ? "rpad" : "left", Core.relabel(plain, SqlType.TEXT), length), to);
    }

    /** The value in the very type given, as a column or an array must hold all its values. */
    public static Expr toExactly(Functions functions, Expr value, SqlType to) {
        Expr cast = explicit(functions, value, to);
        return to.isFree() ? Decimals.free(cast) : cast;
    }

    /** The value, as text if nothing has given it a type. */
    public static Expr known(Functions functions, Expr value) {
        return value.type().is(Kind.UNKNOWN) ? explicit(functions, value, SqlType.TEXT) : value;
    }

    private static Expr unknown(Functions functions, Expr value, SqlType to) {
        if (Derivation.isMarked(value)) {
            Expr typed = unknown(functions, value.children().getFirst(), to);
            return to.isCollatable() ? Derivation.of(value).mark(typed) : typed;
        } else if (value instanceof Expr.Parameter parameter) {
            return functions.parameters().use(functions, parameter.index(), to);
        }
        if (!(value.constant() instanceof String text)) {
            return Expr.nothing(to);
        }
        return EncodingRules.affects(functions.catalog().sourceEncoding(), text, to)
                ? Derivation.of(to).mark(TextForms.read(functions, Expr.text(text), to))
                : TextForms.literal(functions, text, to);
    }

    private static Expr convert(Functions functions, Expr value, SqlType to) {
        SqlType from = value.type();
        Kind source = from.kind();
        Kind target = to.kind();
        if (source == target && source != Kind.ARRAY && from.plain().equals(to)) {
            return source == Kind.NUMERIC ? value : Core.relabel(value, to);
        } else if (source == Kind.ARRAY && target == Kind.ARRAY) {
            Expr elements = Expr.Each.of(
                    to.start() == SqlType.Start.ZERO && !to.isVector()
                            ? ArrayFunctions.forgettingDimension(functions, value)
                            : value,
                    element -> toExactly(functions, element, to.element()));
            return to.start() == SqlType.Start.ONE
                    ? ArrayFunctions.castFrom(value, elements)
                    : Core.relabel(elements, to);
        } else if (target.isString() || target == Kind.CHAR) {
            return toText(functions, value, to);
        } else if (source == Kind.BPCHAR && to.isCitext()) {
            return convert(functions, toText(functions, value, SqlType.TEXT), to);
        } else if (source.isString()) {
            return TextForms.read(functions, Core.relabel(value, SqlType.TEXT), to);
        } else if (source.isNumber() && target.isNumber()) {
            return number(functions, value, to);
        } else if (source.isObjectId() && target.isObjectId()) {
            return Core.relabel(value, to);
        } else if ((source.isObjectId() || source.isInteger()) && (target.isObjectId() || target.isInteger())) {
            return target == Kind.INT4
                    ? functions.call("#signed_oid", value)
                    : target.isInteger()
                            ? Call.of(Core.CONVERT, to, value)
                            : Core.relabel(
                                    functions.call(
                                            "#oid",
                                            source == Kind.INT2 ? explicit(functions, value, SqlType.INT4) : value),
                                    to);
        } else if (source.isDateTime() && (target.isDateTime() || (target == Kind.TIME && source != Kind.DATE))) {
            return moment(functions, value, to);
        } else if (source == Kind.JSONB && (target.isNumber() || target == Kind.BOOL)) {
            Expr json = functions.catalog().sourceVersion() >= JSON_NULL_CASTS_SINCE
                    ? functions.call("#unless_json_null", value)
                    : value;
            Expr scalar = functions.call("#json_scalar", json, Expr.text(target == Kind.BOOL ? "boolean" : "number"));
            return explicit(
                    functions, TextForms.read(functions, scalar, target == Kind.BOOL ? to : SqlType.NUMERIC), to);
        }
        String name = "#" + from.identity().typeName() + "_to_" + to.identity().typeName();
        if (!(from.identity() instanceof UserType || to.identity() instanceof UserType)
                && !FunctionTable.overloads(name).isEmpty()) {
            return functions.call(name, value);
        }
        throw source == Kind.OPAQUE || target == Kind.OPAQUE || source == Kind.RECORD
                ? PgException.unsupported("a cast from " + from + " to " + to)
                : new PgException(SqlState.CANNOT_COERCE, "cannot cast type " + from.plain() + " to " + to);
    }

    private static Expr toText(Functions functions, Expr value, SqlType to) {
        Expr text = switch (value.type().kind()) {
            case BOOL ->
                to.is(Kind.NAME)
                        ? TextForms.print(functions, value)
                        : Call.of(FunctionTable.operation("#bool_to_text"), SqlType.TEXT, value);
            case BPCHAR -> functions.call("rtrim", Core.relabel(value, SqlType.TEXT));
            case OPAQUE ->
                to.is(Kind.NAME) ? TextForms.print(functions, value) : OpaqueFunctions.toText(functions, value);
            default -> TextForms.print(functions, value);
        };
        if (to.is(Kind.CHAR) && value.type().kind().isNumber()) {
            throw PgException.unsupported("a cast from a number to \"char\"");
        }
        Expr read = TextForms.read(functions, Core.relabel(text, SqlType.TEXT), to);
        // The text on the way must not lend a name its collation.
        return to.is(Kind.NAME) && !value.type().isCollatable()
                ? Derivation.of(to).mark(read)
                : read;
    }

    private static Expr number(Functions functions, Expr value, SqlType to) {
        Kind source = value.type().kind();
        if (source.isInteger()) {
            if (to.is(Kind.NUMERIC)) {
                return Call.of(
                        Core.WIDEN, SqlType.numeric(source == Kind.INT2 ? 5 : source == Kind.INT4 ? 10 : 19, 0), value);
            }
            return Call.of(
                    to.kind().isInteger() && to.kind().compareTo(source) > 0 ? Core.WIDEN : Core.CONVERT, to, value);
        }
        if (source.isFloat()) {
            return switch (to.kind()) {
                case NUMERIC -> functions.call("#float_to_numeric", value);
                case FLOAT4 -> functions.call("#float4", value);
                case FLOAT8 -> Call.of(Core.WIDEN, to, value);
                default -> Call.of(Core.CONVERT, to, functions.call("#rint", value));
            };
        }
        Expr decimal = Decimals.value(value);
        if (to.kind().isInteger()) {
            return Call.of(
                    Core.CONVERT, to, decimal.type().isFixed() ? decimal : functions.call("#numeric_to_int8", decimal));
        }
        if (to.is(Kind.FLOAT8) && decimal.type().isFixed()) {
            boolean small = decimal.type().precision() <= DOUBLE_DIGITS;
            return small ? Call.of(Core.CONVERT, to, decimal) : functions.call("#decimal_to_float8", decimal);
        }
        return TextForms.read(functions, TextForms.print(functions, decimal), to);
    }

    private static Expr moment(Functions functions, Expr value, SqlType to) {
        Expr local = switch (value.type().kind()) {
            case TIMESTAMPTZ -> TimeOperators.toLocal(functions, value, functions.zone());
            case DATE -> Call.of(MIDNIGHT, SqlType.TIMESTAMP, value);
            default -> value;
        };
        return switch (to.kind()) {
            case TIMESTAMPTZ -> TimeOperators.toInstant(functions, local, functions.zone());
            case DATE -> functions.call("#date", local);
            case TIME -> functions.call("#time", local);
            default -> local;
        };
    }
}
