package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.sql.Expression.Operator;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.function.LongBinaryOperator;

/** Addition, subtraction and multiplication, with PostgreSQL's result types and overflow errors. */
final class Arithmetic {
    private static final long FIRST_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long LAST_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final int MAX_NUMERIC_DIGITS = 131_072;

    private Arithmetic() {}

    static Operand of(Operator operator, Operand left, Operand right) {
        PgType a = left.type().base();
        PgType b = right.type().base();
        if (a.isInteger() && b.isInteger()) {
            PgType type = a.size() >= b.size() ? a : b;
            return onLongs(type, left, right, (x, y) -> integers(operator, x, y, type));
        }
        if (a.isNumber() && b.isNumber() && (a.isFloat() || b.isFloat())) {
            DataType type = DataType.of(a == PgType.FLOAT4 && b == PgType.FLOAT4 ? PgType.FLOAT4 : PgType.FLOAT8);
            return onLongs(type.base(), left.as(type), right.as(type), (x, y) -> floats(operator, x, y, type.base()));
        }
        if (a.isNumber() && b.isNumber()) {
            return new Operand(Types.NUMERIC, (Operand.DecimalEvaluator) run -> {
                BigDecimal x = left.decimal(run);
                BigDecimal y = right.decimal(run);
                return x == null || y == null ? null : decimals(operator, x, y);
            });
        }
        if (a == PgType.DATE && (b == PgType.INT2 || b == PgType.INT4) && operator != Operator.MULTIPLY) {
            return onLongs(a, left, right, (date, days) -> shift(date, operator == Operator.ADD ? days : -days));
        }
        String signature = a.sqlName() + " " + operator.symbol() + " " + b.sqlName();
        throw Types.isDated(a) || Types.isDated(b) || a == PgType.INTERVAL || b == PgType.INTERVAL
                ? PgException.unsupported("the operator " + signature)
                : new PgException(SqlState.UNDEFINED_FUNCTION, "operator does not exist: " + signature);
    }

    /** Times minus one, which unlike a subtraction from zero turns 0 into -0. */
    static Operand negate(Operand operand) {
        Operand minusOne = new Operand(DataType.of(PgType.INT2), _ -> new Value.OfLong(-1));
        return of(Operator.MULTIPLY, operand.type().base().isFloat() ? minusOne.as(operand.type()) : minusOne, operand);
    }

    private static Operand onLongs(PgType type, Operand left, Operand right, LongBinaryOperator operation) {
        return new Operand(DataType.of(type), run -> {
            Value x = left.value(run);
            Value y = right.value(run);
            return x instanceof Value.OfLong(long a) && y instanceof Value.OfLong(long b)
                    ? Operand.integer(operation.applyAsLong(a, b), type)
                    : null;
        });
    }

    private static long integers(Operator operator, long x, long y, PgType type) {
        try {
            return switch (operator) {
                case ADD -> Math.addExact(x, y);
                case SUBTRACT -> Math.subtractExact(x, y);
                case MULTIPLY -> Math.multiplyExact(x, y);
            };
        } catch (ArithmeticException overflow) {
            throw Operand.outOfRange(type);
        }
    }

    private static long floats(Operator operator, long xBits, long yBits, PgType type) {
        double x = Double.longBitsToDouble(xBits);
        double y = Double.longBitsToDouble(yBits);
        double exact = switch (operator) {
            case ADD -> x + y;
            case SUBTRACT -> x - y;
            case MULTIPLY -> x * y;
        };
        double result = type == PgType.FLOAT4 ? (float) exact : exact;
        if (Double.isInfinite(result) && Double.isFinite(x) && Double.isFinite(y)) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
        if (operator == Operator.MULTIPLY && result == 0 && x != 0 && y != 0) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
        }
        return Double.doubleToLongBits(result);
    }

    private static BigDecimal decimals(Operator operator, BigDecimal x, BigDecimal y) {
        BigDecimal result = switch (operator) {
            case ADD -> x.add(y);
            case SUBTRACT -> x.subtract(y);
            case MULTIPLY -> x.multiply(y);
        };
        if (result.precision() > MAX_NUMERIC_DIGITS || result.scale() > MAX_NUMERIC_DIGITS) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        }
        return result;
    }

    private static long shift(long date, long days) {
        if (Math.abs(date) == DateTimes.DATE_INFINITY) {
            return date;
        }
        if (date + days < FIRST_DATE || date + days > LAST_DATE) {
            throw new PgException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
        }
        return date + days;
    }
}
