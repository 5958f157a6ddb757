package io.tidewater.source.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.schema.Decimals;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** An expression with its type settled. Its values have the physical form that {@link DataType} describes. */
record Operand(DataType type, Evaluator evaluator) {
    interface Evaluator {
        @Nullable
        Value value(Execution run);
    }

    /** A numeric of any size, which can be had without the detour through its text. */
    interface DecimalEvaluator extends Evaluator {
        @Nullable
        BigDecimal decimal(Execution run);

        @Override
        default @Nullable Value value(Execution run) {
            BigDecimal decimal = decimal(run);
            return decimal == null
                    ? null
                    : new Value.OfBytes(decimal.toPlainString().getBytes(UTF_8));
        }
    }

    @Nullable
    Value value(Execution run) {
        return evaluator.value(run);
    }

    /** The value of an integer or a numeric. */
    @Nullable
    BigDecimal decimal(Execution run) {
        if (evaluator instanceof DecimalEvaluator decimals) {
            return decimals.decimal(run);
        }
        int scale = type.isFixedNumeric() ? type.scale() : 0;
        return switch (value(run)) {
            case null -> null;
            case Value.OfLong(long unscaled) -> BigDecimal.valueOf(unscaled, scale);
            case Value.OfBytes wide when type.isFixedNumeric() -> new BigDecimal(Decimals.unscaled(wide), scale);
            case Value.OfBytes(byte[] text) -> parseDecimal(new String(text, UTF_8));
        };
    }

    /** This value as PostgreSQL converts it to another type. The caller has checked that it may. */
    Operand as(DataType target) {
        if (keepsValues(type, target)) {
            return new Operand(target, evaluator);
        }
        if (target.base().isInteger() && type.base().isInteger()) {
            return new Operand(
                    target,
                    run -> value(run) instanceof Value.OfLong(long number) ? integer(number, target.base()) : null);
        }
        if (target.base() == PgType.NUMERIC && (type.base().isInteger() || type.base() == PgType.NUMERIC)) {
            if (!target.hasModifier() && (type.base().isInteger() || type.isFixedNumeric())) {
                return new Operand(target, (DecimalEvaluator) this::decimal);
            }
            if (target.isFixedNumeric()) {
                return new Operand(target, run -> fixed(decimal(run), target));
            }
        }
        return new Operand(target, run -> throughText(value(run), target, run));
    }

    /** Whether each value of one type is, bit for bit, the same value of the other. */
    static boolean keepsValues(DataType from, DataType to) {
        PgType source = from.base();
        return from.equals(to)
                || (source.isInteger()
                        && to.base().isInteger()
                        && source.size() <= to.base().size())
                || (source == PgType.FLOAT4 && to.base() == PgType.FLOAT8)
                || (isText(source) && isText(to.base()) && !to.hasModifier());
    }

    static boolean isText(PgType type) {
        return type == PgType.TEXT || type == PgType.VARCHAR;
    }

    static Value integer(long number, PgType type) {
        if ((type == PgType.INT2 && number != (short) number) || (type == PgType.INT4 && number != (int) number)) {
            throw outOfRange(type);
        }
        return new Value.OfLong(number);
    }

    static PgException outOfRange(PgType type) {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.sqlName() + " out of range");
    }

    private static @Nullable Value fixed(@Nullable BigDecimal decimal, DataType type) {
        if (decimal == null) {
            return null;
        }
        BigDecimal rounded = decimal.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                            .formatted(type.precision(), type.scale(), type.precision() - type.scale()));
        }
        return Decimals.of(rounded.unscaledValue(), type.isLong());
    }

    private @Nullable Value throughText(@Nullable Value value, DataType target, Execution run) {
        if (value == null) {
            return null;
        }
        run.load(value);
        Codecs.cast(Codecs.format(type, run.datum, run.zone), type.base(), target, run.zone, run.datum);
        return run.decoded(target);
    }

    private static BigDecimal parseDecimal(String text) {
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException notFinite) {
            throw PgException.unsupported("the numeric value " + text);
        }
    }
}
