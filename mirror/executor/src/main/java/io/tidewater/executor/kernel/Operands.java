package io.tidewater.executor.kernel;

import io.tidewater.dialect.plan.Operation.Arguments;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The operands of a function for some rows. Each has a value for each row, or is <em>uniform</em>: it has one for all. */
public final class Operands {
    private final int size;
    private final Vector[] vectors;

    public Operands(int size, Vector... vectors) {
        this.size = size;
        this.vectors = vectors;
    }

    int size() {
        return size;
    }

    int count() {
        return vectors.length;
    }

    Vector get(int index) {
        return vectors[index];
    }

    /** What a row's number is masked by, to give the place of its value in the vector. */
    static int mask(Vector operand) {
        return operand.size() == 1 ? 0 : -1;
    }

    boolean areUniformExcept(int index) {
        for (int i = 0; i < vectors.length; i++) {
            if (i != index && vectors[i].size() > 1) {
                return false;
            }
        }
        return true;
    }

    /** The same with one row, if all are uniform. */
    Operands narrowed() {
        return size > 1 && areUniformExcept(-1) ? new Operands(1, vectors) : this;
    }

    boolean hasUniformNull() {
        for (Vector operand : vectors) {
            if (operand.size() == 1 && operand.isNull(0)) {
                return true;
            }
        }
        return false;
    }

    /** The rows in which any is null, given that no uniform one is. */
    long @Nullable [] nulls() {
        long[] union = null;
        for (Vector operand : vectors) {
            long[] own = operand.size() != size ? null : operand.nulls();
            if (union == null) {
                union = own;
            } else if (own != null) {
                long[] earlier = union;
                union = Bits.allocate(size);
                for (int word = 0; word < union.length; word++) {
                    union[word] = earlier[word] | own[word];
                }
            }
        }
        return union;
    }

    /** One row's values, which are boxed when they are asked for. */
    Arguments row(int row) {
        return new Arguments(vectors.length, i -> vectors[i].get(row & mask(vectors[i])));
    }

    Operands take(int[] rows) {
        Vector[] taken = new Vector[vectors.length];
        for (int i = 0; i < taken.length; i++) {
            taken[i] = vectors[i].size() == 1 ? vectors[i] : vectors[i].take(rows);
        }
        return new Operands(rows.length, taken);
    }

    Operands first(int count) {
        return new Operands(size, Arrays.copyOf(vectors, count));
    }

    /** With one vector in place of the first so many. */
    Operands replacingFirst(int count, Vector by) {
        Vector[] rest = Arrays.copyOfRange(vectors, count - 1, vectors.length);
        rest[0] = by;
        return new Operands(size, rest);
    }
}
