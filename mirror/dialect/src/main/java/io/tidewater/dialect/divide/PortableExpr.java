package io.tidewater.dialect.divide;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.dialect.function.OperationNames;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An expression over a table's columns as plain data, which another node of the same release can make an {@link Expr} of again. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface PortableExpr {
    /** A built-in type, or an array of one. */
    record Type(Kind kind, int precision, int scale, boolean array) {
        static Type of(SqlType type) {
            SqlType scalar = type.scalar();
            return new Type(scalar.kind(), scalar.precision(), scalar.scale(), type.is(Kind.ARRAY));
        }

        SqlType toSqlType() {
            SqlType scalar = kind == Kind.NUMERIC ? SqlType.numeric(precision, scale) : SqlType.sized(kind, precision);
            return array ? scalar.list() : scalar;
        }
    }

    record OfColumn(int id, Type type) implements PortableExpr {}

    /** @param text PostgreSQL's, in UTC */
    record OfConstant(@Nullable String text, Type type) implements PortableExpr {}

    record OfCall(String operation, List<PortableExpr> arguments, Type type) implements PortableExpr {}

    /** Empty unless it has only the scan's columns, constants and named operations, all of built-in types. */
    static Optional<PortableExpr> of(Expr value, Plan.Scan scan) {
        Type type = Type.of(value.type());
        if (!type.toSqlType().equals(value.type())) {
            return Optional.empty();
        }
        return switch (value) {
            case Slot slot -> Optional.of(new OfColumn(scan.column(slot).id(), type));
            case Expr.Constant constant -> ofConstant(constant, type);
            case Call call -> {
                List<PortableExpr> arguments = call.children().stream()
                        .flatMap(argument -> of(argument, scan).stream())
                        .toList();
                yield OperationNames.of(call.operation())
                        .filter(_ -> arguments.size() == call.children().size())
                        .map(name -> new OfCall(name, arguments, type));
            }
            default -> Optional.empty();
        };
    }

    /** Only if its text reads as the very same value. */
    private static Optional<PortableExpr> ofConstant(Expr.Constant constant, Type type) {
        Object value = constant.constant();
        try {
            String text = value == null ? null : ValueText.print(value, constant.type(), ZoneOffset.UTC);
            return Optional.<PortableExpr>of(new OfConstant(text, type))
                    .filter(portable -> portable.toExpr(new HashMap<>()).equals(constant));
        } catch (PgException _) {
            return Optional.empty();
        }
    }

    /** @param slots gets one for each column that it reads, by the column's id */
    default Expr toExpr(Map<Integer, Slot> slots) {
        return switch (this) {
            case OfColumn(int id, Type type) -> slots.computeIfAbsent(id, _ -> new Slot(type.toSqlType()));
            case OfConstant constant -> {
                SqlType type = constant.type.toSqlType();
                yield new Expr.Constant(
                        constant.text == null ? null : ValueText.parse(constant.text, type, ZoneOffset.UTC), type);
            }
            case OfCall(String operation, List<PortableExpr> arguments, Type type) ->
                Call.of(
                        OperationNames.named(operation),
                        type.toSqlType(),
                        arguments.stream()
                                .map(argument -> argument.toExpr(slots))
                                .toList());
        };
    }
}
