package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.OfDouble;
import io.tidewater.dialect.plan.PrimitiveBody.OfDoubles;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.plan.PrimitiveBody.OfLongs;
import io.tidewater.dialect.value.CMath;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Transcendentals;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;

/** Operators and functions on integers and floats. */
final class ArithmeticFunctions {
    private static final String INTEGERS = "int2 int4 int8";
    private static final String FLOATS = "float4 float8";
    private static final String ZERO_DIVISOR =
            "CASE WHEN $1 = 0 AND $0 IS NOT NULL THEN " + EngineErrors.raise(Numerics.divisionByZero());

    private ArithmeticFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("+(T)").over(INTEGERS + " numeric " + FLOATS).by(site -> site.at(0));
        integers(table);
        floats(table);
        mathematics(table);
    }

    /** Written as operators, they would let the engine move constants across a comparison, and so miss overflows. */
    private static void integers(FunctionTable table) {
        table.scalar("+(T, T) T").over(INTEGERS).fast("add($0, $1)").ofLongs(Math::addExact);
        table.scalar("-(T, T) T").over(INTEGERS).fast("subtract($0, $1)").ofLongs(Math::subtractExact);
        table.scalar("*(T, T) T").over(INTEGERS).fast("multiply($0, $1)").ofLongs(Math::multiplyExact);
        table.scalar("/(T, T) T")
                .over(INTEGERS)
                .fast(ZERO_DIVISOR + " ELSE $0 // $1 END")
                .ofLongs((a, b) -> Math.divideExact(a, divisor(b)));
        table.scalar("% mod(T, T) T")
                .over(INTEGERS)
                .fast(ZERO_DIVISOR + " WHEN $1 = -1 THEN $0 % 1 ELSE $0 % $1 END")
                .ofLongs((a, b) -> a % divisor(b));
        table.scalar("-(T) T").over(INTEGERS).fast("(- $0)").ofLong(Math::negateExact);
        table.scalar("abs @(T) T").over(INTEGERS).fast("abs($0)").ofLong(Math::absExact);
        table.scalar("&(T, T) T").over(INTEGERS).both("($0 & $1)", new OfLongs((a, b) -> a & b));
        table.scalar("|(T, T) T").over(INTEGERS).both("($0 | $1)", new OfLongs((a, b) -> a | b));
        table.scalar("#(T, T) T").over(INTEGERS).both("xor($0, $1)", new OfLongs((a, b) -> a ^ b));
        table.scalar("~(T) T").over(INTEGERS).both("(~ $0)", OfLong.of(a -> ~a));
        table.scalar("<<(int2, int4) int2").ofLongs((a, bits) -> (short) ((int) a << (int) bits));
        table.scalar(">>(int2, int4) int2").ofLongs((a, bits) -> (int) a >> (int) bits);
        table.scalar("<<(int4, int4) int4").ofLongs((a, bits) -> (int) a << (int) bits);
        table.scalar(">>(int4, int4) int4").ofLongs((a, bits) -> (int) a >> (int) bits);
        table.scalar("<<(int8, int4) int8").ofLongs((a, bits) -> a << (int) bits);
        table.scalar(">>(int8, int4) int8").ofLongs((a, bits) -> a >> (int) bits);
        table.scalar("lcm(T, T) T")
                .over("int4 int8")
                .ofLongs((a, b) -> a == 0 || b == 0
                        ? 0L
                        : Math.absExact(Math.multiplyExact(a / LongMath.gcd(Math.absExact(a), Math.absExact(b)), b)));
        table.scalar("gcd(T, T) T")
                .over("int4 int8")
                .ofLongs((a, b) ->
                        BigInteger.valueOf(a).gcd(BigInteger.valueOf(b)).longValueExact());
    }

    /** The engine's floats overflow and underflow in silence, so its result stands only where it is ordinary. */
    private static void floats(FunctionTable table) {
        for (String type : Splitter.on(' ').split(FLOATS)) {
            DoubleUnaryOperator round = type.equals("float4") ? value -> (float) value : value -> value;
            String overflow = EngineErrors.raise(outOfRange("overflow"));
            String guard = "CASE WHEN isinf($0 ? $1) AND isfinite($0) AND isfinite($1) THEN " + overflow;
            String underflow = " THEN " + EngineErrors.raise(outOfRange("underflow")) + " ELSE $0 ? $1 END";
            table.scalar("+(T, T) T")
                    .over(type)
                    .fast((guard + " ELSE $0 ? $1 END").replace('?', '+'))
                    .ofDoubles((a, b) -> checked(round.applyAsDouble(a + b), true, a, b));
            table.scalar("-(T, T) T")
                    .over(type)
                    .fast((guard + " ELSE $0 ? $1 END").replace('?', '-'))
                    .ofDoubles((a, b) -> checked(round.applyAsDouble(a - b), true, a, b));
            table.scalar("*(T, T) T")
                    .over(type)
                    .fast((guard + " WHEN $0 * $1 = 0 AND $0 <> 0 AND $1 <> 0" + underflow).replace('?', '*'))
                    .ofDoubles((a, b) -> checked(round.applyAsDouble(a * b), a == 0 || b == 0, a, b));
            table.scalar("/(T, T) T").over(type).ofDoubles((a, b) -> {
                if (b == 0 && !Double.isNaN(a)) {
                    throw Numerics.divisionByZero();
                }
                return checked(round.applyAsDouble(a / b), a == 0 || Double.isInfinite(b), a, b);
            });
        }
        for (String operator : List.of("+", "-", "*", "/")) {
            table.scalar(operator + "(float4, float8)").as("$1::float8 " + operator + " $2");
            table.scalar(operator + "(float8, float4)").as("$1 " + operator + " $2::float8");
        }
        table.scalar("-(T) T").over(FLOATS).fast("(- $0)").ofDouble(a -> -a);
        table.scalar("abs @(T) T").over(FLOATS).fast("abs($0)").ofDouble(Math::abs);
    }

    private static void mathematics(FunctionTable table) {
        table.scalar("round(float8)").as("\"#rint\"($1)");
        table.scalar("floor(float8) float8").fast("floor($0)").ofDouble(Math::floor);
        table.scalar("ceil ceiling(float8) float8").fast("ceil($0)").ofDouble(Math::ceil);
        table.scalar("trunc(float8) float8").both("trunc($0)", new OfDouble(a -> a < 0 ? Math.ceil(a) : Math.floor(a)));
        table.scalar("sign(float8) float8")
                .both("CAST(sign($0) AS DOUBLE)", new OfDouble(a -> a > 0 ? 1 : a < 0 ? -1 : 0));
        table.scalar("sqrt |/(float8) float8")
                .fast("sqrt(CASE WHEN $0 < 0 THEN " + EngineErrors.raise(Transcendentals.negativeRoot())
                        + " ELSE $0 END)")
                .ofDouble(a -> {
                    if (a < 0) {
                        throw Transcendentals.negativeRoot();
                    }
                    return Math.sqrt(a);
                });
        // Java checks the arguments, and then either executor calls the C library.
        table.scalar("exp(float8)").as("\"#exp\"(\"#exponent\"($1))");
        table.scalar("#exponent(float8) float8").ofDouble(a -> {
            var _ = checked(Math.exp(a), Double.isInfinite(a), a, a);
            return a;
        });
        table.scalar("ln(float8)").as("\"#ln\"(\"#positive\"($1))");
        table.scalar("log log10(float8)").as("\"#log10\"(\"#positive\"($1))");
        table.scalar("#positive(float8) float8").ofDouble(a -> positive(a));
        table.scalar("power pow ^(float8, float8)")
                .by(site -> site.call("#pow", site.call("#base", site.at(0), Choices.once(site.at(1))), site.at(1)));
        table.scalar("#base(float8, float8) float8").ofDoubles((a, b) -> {
            Transcendentals.checkPower(a, b, Double.isNaN(b) || Math.floor(b) == b);
            var _ = checked(Math.pow(a, b), a == 0 || Double.isInfinite(a) || Double.isInfinite(b), a, b);
            return a;
        });
        table.scalar("#pow(float8, float8) float8").both("pow($0, $1)", new OfDoubles(CMath.binary("pow")));
        for (String name : List.of("exp", "ln", "log10")) {
            table.scalar("#" + name + "(float8) float8")
                    .both(name + "($0)", new OfDouble(CMath.unary(name.equals("ln") ? "log" : name)));
        }
        table.scalar("degrees(float8)").as("$1 / (pi() / 180)");
        table.scalar("radians(float8)").as("$1 * (pi() / 180)");
        table.scalar("cot(float8) float8")
                .both(
                        "(1 / tan($0))",
                        new OfDouble(upTo(Double.MAX_VALUE, "tan").andThen(tangent -> 1 / tangent)));
        for (String name : List.of("sin", "cos", "tan")) {
            table.scalar(name + "(float8) float8").both(name + "($0)", new OfDouble(upTo(Double.MAX_VALUE, name)));
        }
        for (String name : List.of("cbrt", "atan", "sinh", "cosh", "tanh")) {
            table.scalar(name + "(float8) float8").both(name + "($0)", new OfDouble(CMath.unary(name)));
        }
        for (String name : List.of("asin", "acos")) {
            table.scalar(name + "(float8) float8")
                    .both(
                            name + "(CASE WHEN abs($0) > 1 AND NOT isnan($0) THEN "
                                    + EngineErrors.raise(outOfRange("input")) + " ELSE $0 END)",
                            new OfDouble(upTo(1, name)));
        }
        table.scalar("atan2(float8, float8) float8").both("atan2($0, $1)", new OfDoubles(CMath.binary("atan2")));
        table.scalar("pi() float8").both("pi()", _ -> Math.PI);
        table.scalar("random() float8")
                .both("random()", _ -> ThreadLocalRandom.current().nextDouble(), Trait.VOLATILE);
    }

    /** A function of the C library whose argument may lie no further from zero. */
    private static DoubleUnaryOperator upTo(double limit, String name) {
        return CMath.unary(name).compose(value -> {
            if (Math.abs(value) > limit) {
                throw outOfRange("input");
            }
            return value;
        });
    }

    /** The result, unless it overflowed from finite operands or underflowed to a zero that it cannot be. */
    static double checked(double result, boolean canBeZero, double left, double right) {
        if (Double.isInfinite(result) && !Double.isInfinite(left) && !Double.isInfinite(right)) {
            throw outOfRange("overflow");
        } else if (result == 0 && !canBeZero) {
            throw outOfRange("underflow");
        }
        return result;
    }

    private static PgException outOfRange(String how) {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: " + how);
    }

    private static long divisor(long value) {
        if (value == 0) {
            throw Numerics.divisionByZero();
        }
        return value;
    }

    private static double positive(double value) {
        Transcendentals.checkLogarithm(value);
        return value;
    }
}
