package io.tidewater.executor.kernel;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that repeat the operands of an earlier one, so that a function is computed once for all of them. */
final class Repeats {
    private static final int MIN_ROWS = 16;

    /** Each remembers the last row with its hash. */
    private static final int SLOTS = 1 << 11;

    /** If most of so many rows are new, the search is given up. */
    private static final int TRIAL_ROWS = 1 << 11;

    private final Operands distinct;
    private final int[] places;

    private Repeats(Operands distinct, int[] places) {
        this.distinct = distinct;
        this.places = places;
    }

    /** Finds most repeats. Null if there are few. */
    static @Nullable Repeats byValue(Operands in) {
        if (in.size() < MIN_ROWS) {
            return null;
        }
        List<Vector> varying = new ArrayList<>();
        for (int i = 0; i < in.count(); i++) {
            if (in.get(i).size() > 1) {
                varying.add(in.get(i));
            }
        }
        if (!varying.stream().allMatch(Repeats::printsAlikeIfEqual)) {
            return null;
        }
        long[] hashes = Arena.zeroLongs(in.size());
        varying.forEach(operand -> operand.hashInto(hashes));
        int[] numbers = Arena.zeroInts(Math.min(SLOTS, 2 * Integer.highestOneBit(in.size())));
        int[] firstRows = Arena.ints(in.size());
        int[] places = Arena.ints(in.size());
        int count = 0;
        for (int row = 0; row < places.length; row++) {
            int slot = (int) hashes[row] & (numbers.length - 1);
            if (numbers[slot] == 0 || !same(varying, firstRows[numbers[slot] - 1], row)) {
                if (row >= TRIAL_ROWS && count > row - row / 4) {
                    return null;
                }
                firstRows[count] = row;
                numbers[slot] = ++count;
            }
            places[row] = numbers[slot] - 1;
        }
        return count == in.size() ? null : new Repeats(in.take(Selections.first(firstRows, count)), places);
    }

    private static boolean printsAlikeIfEqual(Vector operand) {
        return operand instanceof LongValues longs
                ? longs.shownScales() == null && longs.representation() != Representation.FLOAT
                : operand instanceof ByteValues;
    }

    private static boolean same(List<Vector> operands, int row, int otherRow) {
        for (Vector operand : operands) {
            if (!operand.same(row, operand, otherRow)) {
                return false;
            }
        }
        return true;
    }

    Operands distinct() {
        return distinct;
    }

    /** The result for all rows, from that for the distinct ones. */
    Vector spread(Vector results) {
        return results.size() == 1 ? results : results.take(places);
    }
}
