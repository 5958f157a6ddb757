package io.tidewater.executor.kernel;

import io.tidewater.executor.vector.LongValues;
import io.tidewater.table.vector.Bits;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The code of {@link Loops}. Its class file is loaded many times, so it can have no state, lambda or nested class. */
final class PlainLoops implements Loops {
    @Override
    public void mapLongs(LongUnaryOperator function, long[] in, long @Nullable [] nulls, long[] out, int size) {
        for (int row = 0; row < size; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                out[row] = function.applyAsLong(in[row]);
            }
        }
    }

    @Override
    public void mapDoubles(DoubleUnaryOperator function, long[] in, long @Nullable [] nulls, long[] out, int size) {
        for (int row = 0; row < size; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                out[row] = Double.doubleToRawLongBits(function.applyAsDouble(Double.longBitsToDouble(in[row])));
            }
        }
    }

    @Override
    public void zipLongs(
            LongBinaryOperator function,
            LongValues left,
            LongValues right,
            long @Nullable [] nulls,
            long[] out,
            int size) {
        long[] lefts = left.values();
        long[] rights = right.values();
        if (nulls == null && left.size() == right.size()) {
            for (int row = 0; row < size; row++) {
                out[row] = function.applyAsLong(lefts[row], rights[row]);
            }
            return;
        }
        int leftMask = Operands.mask(left);
        int rightMask = Operands.mask(right);
        for (int row = 0; row < size; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                out[row] = function.applyAsLong(lefts[row & leftMask], rights[row & rightMask]);
            }
        }
    }

    @Override
    public void zipDoubles(
            DoubleBinaryOperator function,
            LongValues left,
            LongValues right,
            long @Nullable [] nulls,
            long[] out,
            int size) {
        long[] lefts = left.values();
        long[] rights = right.values();
        int leftMask = Operands.mask(left);
        int rightMask = Operands.mask(right);
        for (int row = 0; row < size; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                out[row] = Double.doubleToRawLongBits(function.applyAsDouble(
                        Double.longBitsToDouble(lefts[row & leftMask]),
                        Double.longBitsToDouble(rights[row & rightMask])));
            }
        }
    }
}
