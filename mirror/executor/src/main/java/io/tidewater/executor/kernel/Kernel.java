package io.tidewater.executor.kernel;

import io.tidewater.executor.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * A loop that computes a function on primitives. It may decline, by giving null or by failing in any way. The boxed body then
 * decides, so that every rare value and every error has one source.
 */
interface Kernel {
    Kernel NONE = _ -> null;

    /** A value for each row. */
    @Nullable
    Vector apply(Operands in);

    /** One that tries the other where this declines, or overflows. */
    default Kernel or(Kernel other) {
        return in -> {
            Vector result;
            try {
                result = apply(in);
            } catch (ArithmeticException _) {
                result = null;
            }
            return result != null ? result : other.apply(in);
        };
    }

    /** One whose result is a truth, which is unknown just where an operand of a strict function is null. */
    interface Test {
        /** The rows of which it is true, in ascending order. Where it is unknown, a row may be among them or not. */
        int @Nullable [] select(Operands in);
    }
}
