package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Columns that come from one step, at the rows that later steps have chosen. Each is made when it is first read. */
final class ColumnGroup {
    /** Makes the step's columns. */
    interface Source {
        /**
         * @param rows as the {@link Access} allows, or null for all
         * @param count of those. Only for {@link Access#ANY_ROWS} may the array be longer.
         */
        IntFunction<Vector> at(int @Nullable [] rows, int count, boolean padded);

        /** The same object for all blocks, if its rows are held. */
        default @Nullable Object identity() {
            return null;
        }
    }

    /** For which rows a source may be asked. */
    enum Access {
        /** For any, in any order, and if they are padded for nulls at -1. */
        ANY_ROWS,
        /** For distinct rows in ascending order. It may fail on a row that no later step has chosen. */
        CHOSEN_ROWS,
        /** Likewise, but it fails on none, and costs least for all. */
        STORED_ROWS
    }

    private final Slot[] slots;
    private final Source source;
    private final Access access;
    private final int sourceSize;
    private final ColumnGroup root;
    private final @Nullable ColumnGroup parent;
    private final int size;

    /** Its rows among the parent's. This and the next may be longer than it is. */
    private final int @Nullable [] choice;

    private final boolean padded;
    /** Its rows among the source's. */
    private int @Nullable [] origins;

    private @Nullable Vector @Nullable [] vectors;
    private @Nullable IntFunction<Vector> maker;

    ColumnGroup(Slot[] slots, int size, Access access, Source source) {
        this.slots = slots;
        this.source = source;
        this.access = access;
        sourceSize = size;
        this.size = size;
        root = this;
        parent = null;
        choice = null;
        padded = false;
    }

    private ColumnGroup(ColumnGroup parent, int[] choice, int size, boolean pads) {
        this.size = size;
        slots = parent.slots;
        source = parent.source;
        access = parent.access;
        sourceSize = parent.sourceSize;
        root = parent.root;
        this.parent = parent;
        this.choice = choice;
        padded = pads || parent.padded;
    }

    static ColumnGroup of(Slot[] slots, int size, @Nullable Vector[] vectors) {
        var group = new ColumnGroup(slots, size, Access.STORED_ROWS, (_, _, _) -> {
            throw new IllegalStateException("All its columns are made");
        });
        group.vectors = vectors;
        return group;
    }

    /** Of one whose columns are all made. */
    ColumnGroup copy() {
        return of(slots, size, Objects.requireNonNull(vectors));
    }

    /** @param pads whether -1 may stand for a row of nulls */
    ColumnGroup take(int[] rows, int count, boolean pads) {
        return new ColumnGroup(this, rows, count, pads);
    }

    /** Null if it has no such column. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // A slot is equal only to itself.
    Vector column(Slot slot) {
        for (int index = 0; index < slots.length; index++) {
            if (slots[index] == slot) {
                return column(index);
            }
        }
        return null;
    }

    Slot[] slots() {
        return slots;
    }

    /** Whether its rows are just the source's. */
    boolean isWhole() {
        return parent == null;
    }

    /** Its origins, if the source's rows are held and no join has put nulls among them. */
    @Nullable
    Codes heldOrigins() {
        Object held = source.identity();
        return held == null || padded ? null : new Codes(held, sourceSize, origins(), null, size);
    }

    int sourceSize() {
        return sourceSize;
    }

    /** Whether it has all these columns, and no join has put nulls among its rows. */
    boolean isSoleSourceOf(List<Slot> wanted) {
        return !padded && Arrays.asList(slots).containsAll(wanted);
    }

    /** For each of its rows, the source's. The array may be longer. */
    int[] origins() {
        if (origins == null) {
            if (parent == null || choice == null) {
                origins = Selections.all(sourceSize);
            } else if (parent.parent == null) {
                origins = choice;
            } else {
                origins = padded
                        ? composePadded(parent.origins(), choice, size)
                        : Selections.compose(parent.origins(), choice, size);
            }
        }
        return origins;
    }

    private Vector column(int index) {
        Vector vector = made(index);
        if (vector == null) {
            vector = make(index);
            if (vectors == null) {
                vectors = new Vector[slots.length];
            }
            vectors[index] = vector;
        }
        return vector;
    }

    private @Nullable Vector made(int index) {
        return vectors == null ? null : vectors[index];
    }

    private Vector make(int index) {
        if (parent != null && choice != null) {
            boolean fromRoot = root.made(index) != null || (access == Access.STORED_ROWS && 4L * size >= sourceSize);
            if (fromRoot && parent.made(index) == null) {
                return pick(root.column(index), origins());
            }
            for (ColumnGroup earlier = parent; earlier != null; earlier = earlier.parent) {
                if (earlier.made(index) != null) {
                    return pick(parent.column(index), choice);
                }
            }
        }
        if (maker == null) {
            maker = parent == null
                    ? source.at(null, size, false)
                    : access == Access.ANY_ROWS
                            ? source.at(origins(), size, padded)
                            : makerAt(Selections.first(origins(), size));
        }
        return maker.apply(index);
    }

    private IntFunction<Vector> makerAt(int[] rows) {
        if (isAscending(rows)) {
            return source.at(rows, size, false);
        }
        long[] chosen = Bits.allocate(sourceSize);
        for (int row : rows) {
            if (row >= 0) {
                Bits.set(chosen, row);
            }
        }
        int[] distinct = Arena.ints(Bits.count(chosen));
        int[] before = new int[chosen.length];
        for (int word = 0, count = 0; word < chosen.length; word++) {
            before[word] = count;
            for (long bits = chosen[word]; bits != 0; bits &= bits - 1) {
                distinct[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        int[] places = Arena.ints(rows.length);
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i];
            places[i] =
                    row < 0 ? -1 : before[row / Long.SIZE] + Long.bitCount(chosen[row / Long.SIZE] & ((1L << row) - 1));
        }
        IntFunction<Vector> once = source.at(distinct, distinct.length, false);
        return index -> pick(once.apply(index), places);
    }

    private Vector pick(Vector vector, int[] rows) {
        return padded ? vector.takeOrNull(rows, size) : vector.take(rows, size);
    }

    private static boolean isAscending(int[] rows) {
        int last = -1;
        for (int row : rows) {
            if (row <= last) {
                return false;
            }
            last = row;
        }
        return true;
    }

    private static int[] composePadded(int[] first, int[] then, int count) {
        int[] rows = Arena.atLeastInts(count);
        for (int i = 0; i < count; i++) {
            rows[i] = then[i] < 0 ? -1 : first[then[i]];
        }
        return rows;
    }
}
