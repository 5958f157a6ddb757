package io.tidewater.executor.kernel;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparisons, GREATEST and LEAST. They fail for no value, on which row security relies. */
final class OrderKernels {
    private OrderKernels() {}

    static Kernel.Test test(Comparison comparison) {
        return in -> {
            Vector left = toScaleOf(in.get(1), in.get(0));
            Vector right = toScaleOf(left, in.get(1));
            if (left instanceof LongValues first
                    && right instanceof LongValues second
                    && first.scale() == second.scale()) {
                if (second.size() == 1) {
                    return byLimit(comparison, first.ranks(), second.ranks()[0], in.size());
                }
                return first.size() == 1
                        ? byLimit(comparison.mirrored(), second.ranks(), first.ranks()[0], in.size())
                        : ofLongs(comparison, first.ranks(), second.ranks(), in.size());
            } else if (left instanceof ByteValues texts && right.size() == 1) {
                return ofBytes(comparison, texts, (ByteValues) right);
            } else if (right instanceof ByteValues texts && left.size() == 1) {
                return ofBytes(comparison.mirrored(), texts, (ByteValues) left);
            }
            long[] nulls = in.nulls();
            int leftMask = Operands.mask(left);
            int rightMask = Operands.mask(right);
            return Selections.where(
                    row -> (nulls == null || !Bits.get(nulls, row))
                            && (comparison.needsOrder()
                                    ? comparison.holds(left.compare(row & leftMask, right, row & rightMask))
                                    : left.equal(row & leftMask, right, row & rightMask) == comparison.holds(0)),
                    in.size());
        };
    }

    /** The same values at the other's scale, if that is greater and they fit it. */
    private static Vector toScaleOf(Vector other, Vector values) {
        try {
            return values instanceof LongValues own && other instanceof LongValues finer && finer.scale() > own.scale()
                    ? DecimalKernels.round(own, finer.scale(), RoundingMode.UNNECESSARY)
                    : values;
        } catch (ArithmeticException _) {
            return values;
        }
    }

    private static int[] ofLongs(Comparison comparison, long[] lefts, long[] rights, int size) {
        boolean ofEqual = comparison.holds(0);
        boolean lessDiffers = comparison.holds(-1) != ofEqual;
        boolean greaterDiffers = comparison.holds(1) != ofEqual;
        int[] rows = Arena.atLeastInts(size);
        int count = 0;
        for (int row = 0; row < size; row += Long.SIZE) {
            int some = Math.min(Long.SIZE, size - row);
            long bits = (ofEqual ? -1L >>> -some : 0)
                    ^ (lessDiffers ? BulkLoops.best().less(lefts, rights, row, some) : 0)
                    ^ (greaterDiffers ? BulkLoops.best().less(/* lefts= */ rights, /* rights= */ lefts, row, some) : 0);
            count = BulkLoops.best().rowsOf(bits, row, rows, count);
        }
        return Selections.first(rows, count);
    }

    /** Each comparison with one value holds within a range, if that may wrap around. */
    private static int[] byLimit(Comparison comparison, long[] values, long limit, int size) {
        boolean below = comparison.holds(-1);
        boolean above = comparison.holds(1);
        long strict = comparison.holds(0) ? 0 : 1;
        if (strict == 1 && below != above && limit == (below ? Long.MIN_VALUE : Long.MAX_VALUE)) {
            return Selections.none();
        }
        long first = below && !above ? Long.MIN_VALUE : limit + strict;
        long last = above && !below ? Long.MAX_VALUE : limit - strict;
        return Selections.whereWithin(values, size, first, last);
    }

    private static int[] ofBytes(Comparison comparison, ByteValues texts, ByteValues uniform) {
        byte[] other = uniform.data();
        int start = uniform.start(0);
        int end = uniform.end(0);
        boolean equal = comparison == Comparison.EQUAL;
        return TextKernels.select(
                texts,
                comparison.needsOrder()
                        ? (data, from, to) ->
                                comparison.holds(Arrays.compareUnsigned(data, from, to, other, start, end)) ? 1 : 0
                        : (data, from, to) -> Arrays.equals(data, from, to, other, start, end) == equal ? 1 : 0);
    }

    static int[] distinct(Operands in) {
        Vector left = in.get(0);
        Vector right = in.get(1);
        return Selections.where(
                row -> !left.same(row & Operands.mask(left), right, row & Operands.mask(right)), in.size());
    }

    static @Nullable Vector extreme(Operands in, int sign) {
        long[] best = Arena.longs(in.size());
        long[] nulls = Bits.allSet(in.size());
        Arrays.fill(best, 0, in.size(), sign > 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
        if (!(in.get(0) instanceof LongValues first)) {
            return null;
        }
        for (int i = 0; i < in.count(); i++) {
            if (!(in.get(i) instanceof LongValues next) || next.scale() != first.scale()) {
                return null;
            }
            long[] values = Conversions.asBoxed(next).values();
            int mask = Operands.mask(next);
            for (int row = 0; row < in.size(); row++) {
                if (!next.isNull(row & mask)) {
                    best[row] = sign > 0
                            ? Math.max(best[row], values[row & mask])
                            : Math.min(best[row], values[row & mask]);
                    nulls[row >>> 6] &= ~(1L << row);
                }
            }
        }
        long[] absent = Bits.count(nulls) == 0 ? null : nulls;
        return first.representation() == Representation.DECIMAL
                ? LongValues.decimals(in.size(), best, absent, first.scale(), null)
                : new LongValues(Representation.INTEGER, in.size(), best, absent);
    }
}
