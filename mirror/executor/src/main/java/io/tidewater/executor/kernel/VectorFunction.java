package io.tidewater.executor.kernel;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import java.time.DateTimeException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call, computed for whole columns: by its {@link Kernel} if that takes them, and otherwise {@link RowByRow}. */
public final class VectorFunction {
    private final Call call;
    private final boolean strict;
    private final boolean isVolatile;
    private final Kernel kernel;
    private final Kernel.@Nullable Test test;

    /** The function that gives the first argument, if the kernel does the work of both. */
    private final @Nullable VectorFunction fused;

    private VectorFunction(Call call, Kernel kernel, Kernel.@Nullable Test test, @Nullable VectorFunction fused) {
        this.call = call;
        this.kernel = kernel;
        this.test = test;
        this.fused = fused;
        strict = !call.operation().has(Trait.LENIENT);
        isVolatile = call.operation().isVolatile();
    }

    /** The call must have a body, and need all its arguments. */
    public static VectorFunction of(Call call) {
        if (!call.children().isEmpty()
                && call.argument(0) instanceof Call inner
                && !inner.isKnownEarly()
                && !inner.isAlwaysNull()) {
            Kernel both = Kernels.ofBoth(call, inner);
            if (both != null) {
                return new VectorFunction(call, both, null, alone(inner));
            }
        }
        return alone(call);
    }

    private static VectorFunction alone(Call call) {
        return new VectorFunction(call, Kernels.of(call), Kernels.testOf(call), null);
    }

    /** Whether the vector of the call's first argument is that of the call too. */
    public static boolean changesNothing(Call call) {
        return call.operation().body() instanceof Same
                && Conversions.isNeedless(call.argument(0).type(), call.type());
    }

    /** What {@link #apply} takes the values of. */
    public List<Expr> operands() {
        List<Expr> arguments = call.children();
        if (fused != null) {
            return Stream.concat(fused.operands().stream(), arguments.stream().skip(1))
                    .toList();
        }
        return call.operation().body() instanceof Same ? arguments.subList(0, 1) : arguments;
    }

    /** A value for each row, or one for all. */
    public Vector apply(Operands given) {
        Operands in = isVolatile ? given : given.narrowed();
        if (strict && in.hasUniformNull()) {
            return fused == null ? Vector.repeat(call.type(), null, 1) : withoutKernel(in);
        }
        int[] passed = tested(in);
        if (passed != null) {
            return Selections.truths(passed, in.size(), strict ? in.nulls() : null);
        }
        long held = Work.heldBytes();
        Work.charge((long) Long.BYTES * in.size());
        try {
            return compute(in);
        } finally {
            Work.backTo(held);
        }
    }

    /** The rows for which it is true, in ascending order. */
    public int[] select(Operands in) {
        int[] passed = (in.size() > 1 && in.areUniformExcept(-1)) || in.hasUniformNull() ? null : tested(in);
        if (passed == null) {
            return Selections.whereTrue(apply(in), in.size());
        }
        return strict ? Selections.without(passed, in.nulls()) : passed;
    }

    private int @Nullable [] tested(Operands in) {
        if (test == null) {
            return null;
        }
        Work.step(in.size());
        return test.select(in);
    }

    private Vector compute(Operands in) {
        Vector result;
        try {
            result = kernel.apply(in);
        } catch (ArithmeticException | DateTimeException | PgException _) {
            result = null;
        }
        return result != null ? result : withoutKernel(in);
    }

    private Vector withoutKernel(Operands in) {
        if (fused != null) {
            int count = fused.operands().size();
            return alone(call).apply(in.replacingFirst(count, fused.apply(in.first(count))));
        }
        Repeats repeats = isVolatile ? null : Repeats.byValue(in);
        return repeats == null
                ? RowByRow.compute(call, in)
                : repeats.spread(RowByRow.compute(call, repeats.distinct()));
    }
}
