package io.tidewater.executor.kernel;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody;
import io.tidewater.dialect.plan.PrimitiveBody.Casing;
import io.tidewater.dialect.plan.PrimitiveBody.CollatedKey;
import io.tidewater.dialect.plan.PrimitiveBody.Concatenation;
import io.tidewater.dialect.plan.PrimitiveBody.Extreme;
import io.tidewater.dialect.plan.PrimitiveBody.NumericConversion;
import io.tidewater.dialect.plan.PrimitiveBody.NumericOperator;
import io.tidewater.dialect.plan.PrimitiveBody.OfDouble;
import io.tidewater.dialect.plan.PrimitiveBody.OfDoubles;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.plan.PrimitiveBody.OfLongs;
import io.tidewater.dialect.plan.PrimitiveBody.Rounding;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.plan.PrimitiveBody.TextMeasure;
import io.tidewater.dialect.plan.PrimitiveBody.TextOrder;
import io.tidewater.dialect.plan.PrimitiveBody.TextPart;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.plan.PrimitiveBody.TextTest;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the loop for a call. */
final class Kernels {

    private Kernels() {}

    static Kernel of(Call call) {
        SqlType type = call.type();
        if (call.operation().body() instanceof PrimitiveBody body) {
            Kernel unchecked = of(body, call);
            Kernel checked = body instanceof Same
                            || body instanceof TextTest
                            || Representation.of(type).isBytes()
                    ? unchecked
                    : in -> unchecked.apply(in) instanceof LongValues result ? Conversions.fit(result, type) : null;
            return checked.or(WideKernels.of(body, call));
        } else if (call.isCallOf(Core.NOT)) {
            return in -> booleans(Loops.map((LongValues) in.get(0), truth -> truth ^ 1), in);
        } else if (call.isCallOf(Core.IN_ARRAY)) {
            return in -> ListSearch.inArrays(in, call.argument(0).type());
        } else if (FunctionTable.nameOf(call.operation()).equals("width_bucket")
                && call.argument(0).type().is(Kind.NUMERIC)) {
            return DecimalKernels::buckets;
        } else if (FunctionTable.nameOf(call.operation()).equals("#engine_lower")) {
            return in -> TextKernels.asciiCase((ByteValues) in.get(0), false);
        }
        return Kernel.NONE;
    }

    private static Kernel of(PrimitiveBody body, Call call) {
        return switch (body) {
            case Same _ ->
                in -> in.get(0) instanceof LongValues values ? Conversions.convert(values, call.type()) : null;
            case OfLong function -> in -> ofLong(function, in);
            case OfLongs(var function) ->
                in -> {
                    long[] nulls = in.nulls();
                    long[] out =
                            Loops.zip(Conversions.asBoxed(in.get(0)), Conversions.asBoxed(in.get(1)), nulls, function);
                    return new LongValues(Representation.INTEGER, in.size(), out, nulls);
                };
            case OfDouble(var function) ->
                in -> {
                    long[] out = Arena.longs(in.size());
                    Loops.of(function, in.size())
                            .mapDoubles(function, ((LongValues) in.get(0)).values(), in.nulls(), out, in.size());
                    return new LongValues(Representation.FLOAT, in.size(), out, in.nulls());
                };
            case OfDoubles(var function) ->
                in -> {
                    long[] nulls = in.nulls();
                    long[] out = Arena.longs(in.size());
                    Loops.of(function, in.size())
                            .zipDoubles(
                                    function, (LongValues) in.get(0), (LongValues) in.get(1), nulls, out, in.size());
                    return new LongValues(Representation.FLOAT, in.size(), out, nulls);
                };
            case TextMeasure(var given, boolean isTest) ->
                isTest
                        ? Kernel.NONE
                        : withUniformRest(in -> TextKernels.measure((ByteValues) in.get(0), given.apply(in.row(0))));
            case TextTest(var given) ->
                withUniformRest(in -> booleans(
                        TextKernels.measure((ByteValues) in.get(0), given.apply(in.row(0)))
                                .values(),
                        in));
            case TextRewrite(var given) ->
                withUniformRest(in -> TextKernels.rewrite((ByteValues) in.get(0), given.apply(in.row(0))));
            case TextPart(var given) ->
                withUniformRest(in -> TextKernels.parts((ByteValues) in.get(0), given.apply(in.row(0))));
            case Casing casing ->
                withUniformRest(
                        in -> TextKernels.inCase((ByteValues) in.get(0), casing.collation(in.row(0)), casing.upper()));
            case TextOrder order -> in -> CollatedKernels.compare(in, order.collation(in.row(0)));
            case CollatedKey key -> in -> CollatedKernels.keys(in, key.collation(in.row(0)));
            case Concatenation _ ->
                in -> TextKernels.concatenate(in, call.operation().has(Trait.LENIENT) ? null : in.nulls());
            case Extreme(int sign) -> in -> OrderKernels.extreme(in, sign);
            case Rounding(var scale, var mode) ->
                withUniformRest(in -> in.get(0) instanceof LongValues values
                        ? DecimalKernels.round(values, scale.applyAsLong(in.row(0)), mode.apply(in.row(0)))
                        : null);
            case NumericOperator operator -> in -> DecimalKernels.apply(operator, in);
            case NumericConversion _ -> Kernel.NONE;
        };
    }

    static Kernel.@Nullable Test testOf(Call call) {
        Optional<Comparison> comparison = Comparison.of(call);
        if (comparison.isPresent()) {
            return OrderKernels.test(comparison.get());
        } else if (call.isCallOf(Core.IS_NULL)) {
            return in -> Selections.whereNull(in.get(0), in.size());
        } else if (call.isCallOf(Core.IS_DISTINCT)) {
            return OrderKernels::distinct;
        } else if (call.operation().body() instanceof TextMeasure(var given, boolean isTest) && isTest) {
            return in ->
                    in.areUniformExcept(0) ? TextKernels.select((ByteValues) in.get(0), given.apply(in.row(0))) : null;
        }
        return null;
    }

    /**
     * A loop for a call and the one that is its first argument, where the value between them would cost more than both. It takes
     * the inner call's arguments, and then the outer one's others.
     */
    static @Nullable Kernel ofBoth(Call outer, Call inner) {
        String name = FunctionTable.nameOf(outer.operation());
        String innerName = FunctionTable.nameOf(inner.operation());
        if (innerName.equals("#divide") && outer.operation().body() instanceof Rounding(var scale, var mode)) {
            return in -> {
                Operands rest = in.replacingFirst(2, in.get(0));
                return rest.areUniformExcept(0)
                        ? DecimalKernels.roundedQuotient(
                                in.first(2), scale.applyAsLong(rest.row(0)), mode.apply(rest.row(0)))
                        : null;
            };
        } else if (innerName.equals("-")
                && inner.type().is(Kind.INTERVAL)
                && inner.argument(0).type().kind().isDateTime()
                && (name.equals("#span") || name.equals("#epoch"))) {
            return of(new OfLongs(Timestamps::elapsed), outer);
        } else if (innerName.equals("#print")
                && inner.argument(0).type().is(Kind.NUMERIC)
                && name.equals("#read_float8")) {
            return of(new Same(), outer);
        }
        return null;
    }

    static Kernel withUniformRest(Kernel kernel) {
        return in -> in.areUniformExcept(0) ? kernel.apply(in) : null;
    }

    private static Vector booleans(long[] truths, Operands in) {
        return new LongValues(Representation.BOOLEAN, in.size(), truths, in.nulls());
    }

    private static @Nullable Vector ofLong(OfLong function, Operands in) {
        LongValues subject = Conversions.asBoxed(in.get(function.subject()));
        long[] nulls = in.nulls();
        long[] out;
        if (in.areUniformExcept(function.subject())) {
            out = Loops.map(subject, function.given().apply(in.row(0)));
        } else {
            out = Arena.longs(in.size());
            for (int row = 0; row < in.size(); row++) {
                if (nulls == null || !Bits.get(nulls, row)) {
                    out[row] = function.given()
                            .apply(in.row(row))
                            .applyAsLong(subject.values()[row & Operands.mask(subject)]);
                }
            }
        }
        return function.partial() && hasNone(out, in.size())
                ? null
                : new LongValues(Representation.INTEGER, in.size(), out, nulls);
    }

    /** A null row may seem to, which only costs time. */
    private static boolean hasNone(long[] results, int size) {
        long least = Long.MAX_VALUE;
        for (int row = 0; row < size; row++) {
            least = Math.min(least, results[row]);
        }
        return least == OfLong.NONE;
    }
}
