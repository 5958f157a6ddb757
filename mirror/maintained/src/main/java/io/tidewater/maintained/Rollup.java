package io.tidewater.maintained;

import io.tidewater.dialect.shape.Shape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For a query with one {@code count(DISTINCT)}, whose value is kept as a further column of the groups: which of the
 * query's own groups each belongs to. A run then counts without looking at any value. It is only ever appended to.
 */
final class Rollup {
    /**
     * What readers get.
     *
     * @param codes for each kept group, twice the number of the query's group, plus one if the counted value is not null
     * @param tuples of the query's groups, of which there are {@code count}
     */
    record View(int[] codes, @Nullable Object[] tuples, int count) {
        int shown(int group) {
            return codes[group] >> 1;
        }

        boolean hasValue(int group) {
            return (codes[group] & 1) != 0;
        }
    }

    private final int columns;
    private final Groups shown = new Groups(null);
    private int[] codes = new int[2];
    private int size;

    private Rollup(int columns) {
        this.columns = columns;
    }

    static @Nullable Rollup of(Shape.Totals content) {
        return content.counted() == 1 ? new Rollup(content.groups().size()) : null;
    }

    Rollup emptied() {
        return new Rollup(columns);
    }

    /** Takes note of the next kept group. */
    void add(@Nullable Object tuple) {
        codes = size == codes.length ? Arrays.copyOf(codes, 2 * size) : codes;
        codes[size++] = Computed.isFailure(tuple)
                ? 0
                : 2 * shown.number(Tuples.of(columns - 1, i -> Tuples.get(tuple, columns, i)))
                        + (Tuples.get(tuple, columns, columns - 1) == null ? 0 : 1);
    }

    long bytes() {
        return shown.bytes() + (long) Integer.BYTES * codes.length;
    }

    View view() {
        return new View(codes, shown.tuples(), shown.size());
    }
}
