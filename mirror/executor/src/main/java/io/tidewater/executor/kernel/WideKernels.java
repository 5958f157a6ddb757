package io.tidewater.executor.kernel;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody;
import io.tidewater.dialect.plan.PrimitiveBody.NumericConversion;
import io.tidewater.dialect.plan.PrimitiveBody.NumericOperator;
import io.tidewater.dialect.plan.PrimitiveBody.Rounding;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Decimal128;
import io.tidewater.executor.vector.DecimalText;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.NumericTexts;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.executor.vector.Vector;
import io.tidewater.executor.vector.WideAppender;
import io.tidewater.table.vector.Bits;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions of numerics in 128 bits, for what {@link DecimalKernels} decline. Only a row that needs more goes to the boxed body. */
final class WideKernels {

    /** Leaves a row's result in the register, or gives false. */
    private interface Step {
        boolean compute(int row, Decimal128 result);
    }

    private WideKernels() {}

    static Kernel of(PrimitiveBody body, Call call) {
        return switch (body) {
            case NumericOperator operator -> in -> results(call, in, step(operator, in));
            case Rounding(var scale, var mode) ->
                Kernels.withUniformRest(in -> {
                    long wanted = scale.applyAsLong(in.row(0));
                    RoundingMode way = mode.apply(in.row(0));
                    return results(call, in, (row, value) -> value.load(in.get(0), row) && value.round(wanted, way));
                });
            case Same _
            when call.argument(0).type().is(Kind.NUMERIC) ->
                in -> results(call, in, (row, value) -> value.load(in.get(0), row));
            case NumericConversion conversion -> Kernels.withUniformRest(in -> converted(conversion.form(), call, in));
            default -> Kernel.NONE;
        };
    }

    private static Step step(NumericOperator operator, Operands in) {
        Vector lefts = in.get(0);
        Vector rights = in.get(in.count() - 1);
        var right = new Decimal128();
        return (row, left) -> left.load(lefts, row & Operands.mask(lefts))
                && right.load(rights, row & Operands.mask(rights))
                && switch (operator) {
                    case ADD -> left.add(right);
                    case SUBTRACT -> {
                        right.negate();
                        yield left.add(right);
                    }
                    case MULTIPLY -> left.multiply(right);
                    case DIVIDE -> left.divide(right);
                    case REMAINDER -> left.takeRemainder(right);
                    case NEGATE -> {
                        left.negate();
                        yield true;
                    }
                    case ABS -> {
                        left.dropSign();
                        yield true;
                    }
                    case RESCALE -> left.round(right.signedLow(), RoundingMode.UNNECESSARY);
                };
    }

    private static @Nullable Vector converted(NumericConversion.Form form, Call call, Operands in) {
        Vector values = in.get(0);
        return switch (form) {
            case TEXT -> NumericTexts.printed(values);
            case KEY -> NumericTexts.keys(values);
            case FINITE -> results(call, in, (row, value) -> value.load(values, row));
            case FITTED, BOUND -> {
                long precision = in.row(0).whole(1);
                long scale = in.row(0).whole(2);
                RoundingMode mode = form == NumericConversion.Form.BOUND
                        ? RoundingMode.valueOf(in.row(0).text(3))
                        : RoundingMode.HALF_UP;
                yield results(
                        call,
                        in,
                        (row, value) ->
                                value.load(values, row) && value.round(scale, mode) && value.fit(precision, scale));
            }
            case FROM_FLOAT -> {
                int digits = call.argument(0).type().is(Kind.FLOAT4) ? Numerics.FLOAT4_DIGITS : Numerics.FLOAT8_DIGITS;
                yield results(call, in, (row, value) -> value.loadFloat(((LongValues) values).getDouble(row), digits));
            }
            case FROM_TEXT -> {
                var texts = (ByteValues) values;
                boolean whole = call.type().kind().isInteger();
                boolean zeroHasSign = call.type().kind().isFloat();
                yield results(
                        call,
                        in,
                        (row, value) -> DecimalText.read(texts.data(), texts.start(row), texts.end(row), value)
                                && !(whole && value.shownScale() > 0)
                                && !(zeroHasSign && value.signum() == 0 && texts.data()[texts.start(row)] == '-'));
            }
        };
    }

    private static @Nullable Vector results(Call call, Operands in, Step step) {
        return switch (call.type().kind()) {
            case NUMERIC -> numerics(call, in, step);
            case INT2, INT4, INT8, FLOAT8 -> Conversions.fit(longs(call, in, step), call.type());
            default -> null;
        };
    }

    private static Vector numerics(Call call, Operands in, Step step) {
        SqlType type = call.type();
        boolean free = type.isFree();
        long[] nulls = in.nulls();
        var value = new Decimal128();
        var results = new WideAppender(in.size());
        for (int row = 0; row < in.size(); row++) {
            if (nulls != null && Bits.get(nulls, row)) {
                results.add(null);
            } else if (step.compute(row, value) && (free || value.fit(type.precision(), type.scale()))) {
                results.addDecimal(value);
            } else {
                results.add(boxed(call, in, row));
            }
        }
        return results.narrowest();
    }

    private static LongValues longs(Call call, Operands in, Step step) {
        var representation = Representation.of(call.type());
        boolean floats = representation == Representation.FLOAT;
        long[] nulls = in.nulls();
        var value = new Decimal128();
        long[] results = new long[in.size()];
        for (int row = 0; row < results.length; row++) {
            if (nulls != null && Bits.get(nulls, row)) {
                continue;
            }
            if (!step.compute(row, value)
                    || !(floats ? isExactInDoubles(value) : value.round(0, RoundingMode.HALF_UP) && value.fitsLong())) {
                results[row] = representation.toLong(boxed(call, in, row));
            } else if (floats) {
                results[row] = Double.doubleToRawLongBits(
                        (double) value.signedLow() / (double) Unscaled.powerOfTen(value.scale()));
            } else {
                results[row] = value.signedLow();
            }
        }
        return new LongValues(representation, results.length, results, nulls);
    }

    private static boolean isExactInDoubles(Decimal128 value) {
        return value.fitsLong()
                && Math.abs(value.signedLow()) < Conversions.EXACT_AS_DOUBLE
                && value.scale() <= LongValues.MAX_SCALE;
    }

    private static Object boxed(Call call, Operands in, int row) {
        List<@Nullable Object> values = in.row(row).all();
        return Objects.requireNonNull(
                Evaluator.run(call.operation(), new Operation.Arguments(values.size(), values::get), call.type()));
    }
}
