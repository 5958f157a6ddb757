package io.tidewater.dialect.plan;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.plan.Operation.Arguments;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.dialect.value.ValueOrder;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A body that is stated on primitives, or by its kind. Its boxed form follows from that here, and an executor derives its loop
 * over whole columns from the same statement.
 */
public sealed interface PrimitiveBody extends Operation.Body {
    /** The first argument, in the type of the call. The others only describe it. */
    record Same() implements PrimitiveBody {
        @Override
        public @Nullable Object apply(Arguments arguments) {
            return arguments.get(0);
        }
    }

    /**
     * A function of one integer or time.
     *
     * @param subject which argument that is
     * @param given makes the function from the other arguments, which are mostly the same for all rows
     * @param partial whether it gives {@link #NONE} for null
     */
    record OfLong(int subject, Function<Arguments, LongUnaryOperator> given, boolean partial) implements PrimitiveBody {
        public static final long NONE = Long.MIN_VALUE;

        public static OfLong of(LongUnaryOperator function) {
            return new OfLong(0, _ -> function, false);
        }

        public static OfLong orNull(LongUnaryOperator function) {
            return new OfLong(0, _ -> function, true);
        }

        public static OfLong from(Function<Arguments, LongUnaryOperator> given) {
            return new OfLong(0, given, false);
        }

        @Override
        public @Nullable Object apply(Arguments arguments) {
            long result = given.apply(arguments).applyAsLong((Long) arguments.value(subject));
            return partial && result == NONE ? null : result;
        }
    }

    record OfLongs(LongBinaryOperator function) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return function.applyAsLong((Long) arguments.value(0), (Long) arguments.value(1));
        }
    }

    /** For a real, the function must round its result itself. */
    record OfDouble(DoubleUnaryOperator function) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return function.applyAsDouble((Double) arguments.value(0));
        }
    }

    record OfDoubles(DoubleBinaryOperator function) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return function.applyAsDouble((Double) arguments.value(0), (Double) arguments.value(1));
        }
    }

    /**
     * An integer or a truth that is read from the first argument's bytes, and fails for none.
     *
     * @param isTest whether 1 and 0 stand for true and false
     */
    record TextMeasure(Function<Arguments, Utf8Spans.Reader> given, boolean isTest) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            byte[] text = arguments.bytes(0);
            long result = given.apply(arguments).read(text, 0, text.length);
            return isTest ? (Object) (result != 0) : (Object) result;
        }
    }

    /** A part of the first argument, which the reader gives as a {@linkplain Utf8Spans#span span}. */
    record TextPart(Function<Arguments, Utf8Spans.Reader> given) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return Utf8Spans.part(arguments.text(0), given.apply(arguments));
        }
    }

    /** A truth, as 1 or 0, that is read from the first argument's bytes. Unlike a {@link TextMeasure}, it may fail. */
    record TextTest(Function<Arguments, Utf8Spans.Reader> given) implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return new TextMeasure(given, true).apply(arguments);
        }
    }

    /** A text that is made from the first argument's bytes. */
    record TextRewrite(Function<Arguments, Utf8Spans.Writer> given) implements PrimitiveBody {
        @Override
        public @Nullable Object apply(Arguments arguments) {
            return Utf8Spans.written(arguments.text(0), given.apply(arguments));
        }
    }

    /** A text in one case, by the collation whose fingerprint is the second argument. */
    record Casing(boolean upper) implements PrimitiveBody {
        public Collation collation(Arguments arguments) {
            return Collation.find(arguments.text(1)).orElseThrow();
        }

        @Override
        public Object apply(Arguments arguments) {
            String text = arguments.text(0);
            return upper
                    ? collation(arguments).upper(text)
                    : collation(arguments).lower(text);
        }
    }

    /** How two texts compare, as -1, 0 or 1, by the collation whose fingerprint is the third argument. */
    record TextOrder() implements PrimitiveBody {
        public Collation collation(Arguments arguments) {
            return Collation.find(arguments.text(2)).orElseThrow();
        }

        @Override
        public Object apply(Arguments arguments) {
            byte[] left = arguments.bytes(0);
            byte[] right = arguments.bytes(1);
            return (long) collation(arguments).compare(left, 0, left.length, right, 0, right.length);
        }
    }

    /**
     * A text's sort key, by the collation whose fingerprint is the second argument. A third argument says that only so many first
     * rows are wanted, or last ones if it is negative. A row that so many others beat may then get any key that sorts behind theirs.
     * Three more arguments follow for each key that is compared earlier: its value, whether it descends, and whether nulls come first.
     */
    record CollatedKey() implements PrimitiveBody {
        /** Whether it is such a key with a third argument. */
        public static boolean dependsOnOtherRows(Expr value) {
            return value instanceof Call call
                    && call.operation().hasBody()
                    && call.operation().body() instanceof CollatedKey
                    && call.children().size() > 2;
        }

        public Collation collation(Arguments arguments) {
            return Collation.find(arguments.text(1)).orElseThrow();
        }

        @Override
        public @Nullable Object apply(Arguments arguments) {
            return arguments.get(0) instanceof String text
                    ? collation(arguments).key(text)
                    : null;
        }
    }

    /** The texts that are not null, one after the other. */
    record Concatenation() implements PrimitiveBody {
        @Override
        public Object apply(Arguments arguments) {
            return String.join(
                    "",
                    arguments.all().stream()
                            .filter(Objects::nonNull)
                            .map(String.class::cast)
                            .toList());
        }
    }

    /** The greatest argument that is not null, or for a negative sign the least. */
    record Extreme(int sign) implements PrimitiveBody {
        @Override
        public @Nullable Object apply(Arguments arguments) {
            return arguments.all().stream()
                    .filter(Objects::nonNull)
                    .max((x, y) -> sign * ValueOrder.compare(x, y))
                    .orElse(null);
        }
    }

    /** A numeric at another scale. The scale and the mode may come from the arguments after the first. */
    record Rounding(ToLongFunction<Arguments> scale, Function<Arguments, RoundingMode> mode) implements PrimitiveBody {
        public static Rounding toWhole(RoundingMode mode) {
            return new Rounding(_ -> 0, _ -> mode);
        }

        public static Rounding toGivenScale(RoundingMode mode) {
            return new Rounding(a -> a.whole(1), _ -> mode);
        }

        @Override
        public Object apply(Arguments arguments) {
            return Numerics.round((Number) arguments.value(0), scale.applyAsLong(arguments), mode.apply(arguments));
        }
    }

    /** A number in another form. The boxed body decides all that is rare, such as errors and values that are not finite. */
    record NumericConversion(Form form, Operation.Body boxed) implements PrimitiveBody {
        public enum Form {
            /** {@link Numerics#print}. */
            TEXT,
            /** {@link Numerics#key}. */
            KEY,
            /** The same value, in the type of the call. */
            FINITE,
            /** {@link Numerics#fixed}, by the other arguments. */
            FITTED,
            /** {@link Numerics#bound}, by the other arguments. */
            BOUND,
            /** {@link Numerics#ofFloat}. */
            FROM_FLOAT,
            /** What a text spells, in the type of the call. */
            FROM_TEXT;

            public NumericConversion by(Operation.Body boxed) {
                return new NumericConversion(this, boxed);
            }
        }

        @Override
        public @Nullable Object apply(Arguments arguments) {
            return boxed.apply(arguments);
        }
    }

    enum NumericOperator implements PrimitiveBody {
        ADD,
        SUBTRACT,
        MULTIPLY,
        DIVIDE,
        REMAINDER,
        NEGATE,
        ABS,
        /** The same number, shown with as many decimals as the second argument says. */
        RESCALE;

        @Override
        public Object apply(Arguments arguments) {
            var first = (Number) arguments.value(0);
            return switch (this) {
                case ADD -> Numerics.add(first, (Number) arguments.value(1));
                case SUBTRACT -> Numerics.subtract(first, (Number) arguments.value(1));
                case MULTIPLY -> Numerics.multiply(first, (Number) arguments.value(1));
                case DIVIDE -> Numerics.divide(first, (Number) arguments.value(1));
                case REMAINDER -> Numerics.remainder(first, (Number) arguments.value(1));
                case NEGATE -> Numerics.negate(first);
                case ABS -> Numerics.abs(first);
                case RESCALE -> Numerics.round(first, arguments.whole(1), RoundingMode.UNNECESSARY);
            };
        }
    }
}
