package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A value for each row of a block, of which each distinct one was computed once.
 *
 * @param values by the rows' numbers
 */
record Computed(Numbering rows, List<@Nullable Object> values) {
    /** In place of a value whose computation fails. A run that takes such a row must not use the shape. */
    static final Object FAILED = new Failure();

    /**
     * Only an error of this class follows from the row alone, and so recurs when the row is taken away. Any other, such as
     * a lack of stack or memory, ends the shape.
     */
    private static final String DATA_EXCEPTION = "22";

    private record Failure() {}

    static Computed of(Numbering rows, IntFunction<@Nullable Object> ofRow) {
        List<@Nullable Object> values = new ArrayList<>(rows.count());
        for (int id = 0; id < rows.count(); id++) {
            try {
                long heldBefore = Work.heldBytes();
                values.add(ofRow.apply(rows.firstRow(id)));
                Work.backTo(heldBefore);
                Work.charge(values.getLast() instanceof Boolean ? 1 : Footprint.of(values.getLast()));
            } catch (ArithmeticException _) {
                values.add(FAILED);
            } catch (PgException e) {
                if (!e.state().code().startsWith(DATA_EXCEPTION)) {
                    throw e;
                }
                values.add(FAILED);
            }
        }
        return new Computed(rows, values);
    }

    /** @param tuple makes one value of those of a row. It is not called if any of them has failed, or the row is marked so. */
    static Computed combined(
            int size,
            List<Computed> parts,
            long @Nullable [] failed,
            Function<IntFunction<@Nullable Object>, @Nullable Object> tuple) {
        Numbering rows = failed == null ? Numbering.alike(size) : Numbering.of(new LongVector(new long[size], failed));
        for (Computed part : parts) {
            rows = rows.and(part.rows);
        }
        return of(rows, row -> {
            boolean fails = failed != null && Bits.get(failed, row);
            for (Computed part : parts) {
                fails |= isFailure(part.at(row));
            }
            return fails ? FAILED : tuple.apply(i -> parts.get(i).at(row));
        });
    }

    static boolean isFailure(@Nullable Object value) {
        return value instanceof Failure;
    }

    @Nullable
    Object at(int row) {
        return values.get(rows.ids[row]);
    }

    /** With one number for all rows whose values are equal. */
    Computed merged() {
        Map<@Nullable Object, Integer> numbers = new LinkedHashMap<>();
        int[] merged = new int[values.size()];
        Arrays.setAll(merged, id -> numbers.computeIfAbsent(values.get(id), _ -> numbers.size()));
        return numbers.size() == merged.length
                ? this
                : new Computed(rows.mergedBy(merged), new ArrayList<>(numbers.keySet()));
    }

    /** A bit for each row whose value passes the test, or null if there is none. */
    long @Nullable [] where(Predicate<@Nullable Object> test) {
        boolean[] passes = new boolean[values.size()];
        boolean any = false;
        for (int id = 0; id < passes.length; id++) {
            passes[id] = test.test(values.get(id));
            any |= passes[id];
        }
        long[] bits = any ? Bits.allocate(rows.ids.length) : null;
        for (int row = 0; bits != null && row < rows.ids.length; row++) {
            bits[row >>> 6] |= (passes[rows.ids[row]] ? 1L : 0L) << row;
        }
        return bits;
    }
}
