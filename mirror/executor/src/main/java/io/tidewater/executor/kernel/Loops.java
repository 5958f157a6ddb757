package io.tidewater.executor.kernel;

import com.google.common.io.Resources;
import io.tidewater.dialect.value.TimeSteps;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.table.vector.Bits;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The loops that apply a function to each row which is not null. Floats come and go as their bits. An array of results may be
 * longer than its rows.
 *
 * <p>The JVM inlines a call only where it has met one or two classes. So each function that meets many rows gets a copy of the
 * loops' code for itself.
 */
interface Loops {
    int MIN_ROWS_FOR_COPY = 256;

    /** Their bounds would cost more than they save. */
    int FEW_TIMES = 16;

    Loops SHARED = new PlainLoops();

    ClassValue<Loops> COPIES = new ClassValue<>() {
        @Override
        protected Loops computeValue(Class<?> function) {
            try {
                byte[] code = Resources.toByteArray(Resources.getResource(PlainLoops.class, "PlainLoops.class"));
                Class<?> copy =
                        MethodHandles.lookup().defineHiddenClass(code, true).lookupClass();
                return copy.asSubclass(Loops.class).getDeclaredConstructor().newInstance();
            } catch (IOException | ReflectiveOperationException e) {
                throw new LinkageError("The loops could not be copied", e);
            }
        }
    };

    void mapLongs(LongUnaryOperator function, long[] in, long @Nullable [] nulls, long[] out, int size);

    void mapDoubles(DoubleUnaryOperator function, long[] in, long @Nullable [] nulls, long[] out, int size);

    void zipLongs(
            LongBinaryOperator function,
            LongValues left,
            LongValues right,
            long @Nullable [] nulls,
            long[] out,
            int size);

    void zipDoubles(
            DoubleBinaryOperator function,
            LongValues left,
            LongValues right,
            long @Nullable [] nulls,
            long[] out,
            int size);

    static Loops of(Object function, int rows) {
        return rows < MIN_ROWS_FOR_COPY ? SHARED : COPIES.get(function.getClass());
    }

    static long[] map(LongValues in, LongUnaryOperator general) {
        LongUnaryOperator function = forValues(general, in);
        long[] out = Arena.longs(in.size());
        of(function, in.size()).mapLongs(function, in.values(), in.nulls(), out, in.size());
        return out;
    }

    private static LongUnaryOperator forValues(LongUnaryOperator function, LongValues subject) {
        if (!(function instanceof TimeSteps steps) || subject.size() < FEW_TIMES) {
            return function;
        }
        long[] values = subject.values();
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        long[] nulls = subject.nulls();
        for (int row = 0, size = subject.size(); row < size; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
        }
        return least > greatest ? function : steps.between(least, greatest);
    }

    /** Either operand may be uniform. */
    static long[] zip(LongValues left, LongValues right, long @Nullable [] nulls, LongBinaryOperator function) {
        int size = Math.max(left.size(), right.size());
        long[] out = Arena.longs(size);
        of(function, size).zipLongs(function, left, right, nulls, out, size);
        return out;
    }
}
