package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.schema.Decimals;
import io.tidewater.source.sql.Comparison;
import io.tidewater.source.sql.Comparison.Operator;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a column with a value. Both are compared in the type that PostgreSQL would choose, but where it can
 * be, the value is restated in the column's own terms, so that it can bound a key.
 *
 * @param column in the type that the comparison is made in
 * @param inColumnTerms whether a {@link Test}'s value has the column's physical form
 */
record Condition(
        int position, Operator operator, Operand column, Operand operand, ColumnType order, boolean inColumnTerms) {
    /** The condition with its value known. */
    record Test(Condition condition, Operator operator, Value value) {
        boolean holds(Execution run) {
            Value actual = condition.column.value(run);
            return actual != null
                    && operator.holds(ValueOrder.of(condition.order).compare(actual, value));
        }
    }

    static Condition bind(Comparison comparison, Binder binder) {
        int position = binder.position(comparison.column());
        Operand column = binder.bind(comparison.column(), PgType.TEXT, Binder.Scope.ROW);
        PgType own = column.type().base();
        Operand operand =
                binder.bind(comparison.operand(), own == PgType.VARCHAR ? PgType.TEXT : own, Binder.Scope.NO_ROW);
        PgType common = commonType(own, operand.type().base(), comparison.operator());
        if (common == PgType.NUMERIC) {
            return new Condition(
                    position,
                    comparison.operator(),
                    column,
                    operand,
                    binder.column(position).type(),
                    true);
        }
        DataType type = DataType.of(common);
        return new Condition(
                position,
                comparison.operator(),
                column.as(type),
                operand.as(type),
                Types.forColumn(type),
                Operand.keepsValues(column.type(), type));
    }

    /** Null if no row can pass. */
    @Nullable
    Test resolve(Execution run) {
        if (column.type().base() == PgType.NUMERIC || operand.type().base() == PgType.NUMERIC) {
            BigDecimal decimal = operand.decimal(run);
            return decimal == null ? null : nearest(decimal);
        }
        Value value = operand.value(run);
        return value == null ? null : new Test(this, operator, value);
    }

    /** Compares with a value of the column's type that has no other between it and the decimal. */
    private @Nullable Test nearest(BigDecimal decimal) {
        BigDecimal scaled = decimal.movePointRight(order.scale());
        BigInteger limit = BigInteger.ONE.shiftLeft(order.isLong() ? 63 : 127);
        BigInteger near = scaled.setScale(0, RoundingMode.FLOOR)
                .toBigInteger()
                .max(limit.negate())
                .min(limit.subtract(BigInteger.ONE));
        int side = scaled.compareTo(new BigDecimal(near));
        Operator restated = side == 0
                ? operator
                : switch (operator) {
                    case EQUAL -> null;
                    case LESS, LESS_OR_EQUAL -> side > 0 ? Operator.LESS_OR_EQUAL : Operator.LESS;
                    case GREATER, GREATER_OR_EQUAL -> side > 0 ? Operator.GREATER : Operator.GREATER_OR_EQUAL;
                };
        return restated == null ? null : new Test(this, restated, Decimals.of(near, order.isLong()));
    }

    private static PgType commonType(PgType column, PgType operand, Operator operator) {
        if (column.isNumber() && operand.isNumber()) {
            if (column.isFloat() || operand.isFloat()) {
                return PgType.FLOAT8;
            }
            return column.isInteger() && operand.isInteger() ? PgType.INT8 : PgType.NUMERIC;
        }
        if (Operand.isText(column) && Operand.isText(operand)) {
            return PgType.TEXT;
        }
        if (column == operand && column != PgType.JSON) {
            return column;
        }
        if (Types.isDated(column) && Types.isDated(operand)) {
            return column == PgType.TIMESTAMPTZ || operand == PgType.TIMESTAMPTZ
                    ? PgType.TIMESTAMPTZ
                    : PgType.TIMESTAMP;
        }
        String signature = column.sqlName() + " " + operator.symbol() + " " + operand.sqlName();
        throw column.isString() && operand.isString()
                ? PgException.unsupported("the operator " + signature)
                : new PgException(SqlState.UNDEFINED_FUNCTION, "operator does not exist: " + signature);
    }
}
