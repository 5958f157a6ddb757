package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.operator.ColumnGroup.Access;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All the rows of a step. Choosing among them copies no values. */
final class RowSet {
    /** It has every column. */
    static final RowSet EMPTY = new RowSet(0, new ColumnGroup[0], null);

    static final RowSet ONE_ROW = new RowSet(1, new ColumnGroup[0], null);

    private static final int MANY_ROWS = 64;

    private final int size;
    private final ColumnGroup[] groups;
    /** The columns of each row's owner, if the step is correlated. */
    private final @Nullable ColumnGroup outer;

    private final @Nullable SharedRows shared;

    private RowSet(int size, ColumnGroup[] groups, @Nullable ColumnGroup outer) {
        this(size, groups, outer, null);
    }

    private RowSet(int size, ColumnGroup[] groups, @Nullable ColumnGroup outer, @Nullable SharedRows shared) {
        this.shared = shared;
        this.size = size;
        this.groups = groups;
        this.outer = outer;
    }

    static RowSet of(int size, ColumnGroup columns) {
        return new RowSet(size, new ColumnGroup[] {columns}, null);
    }

    static RowSet of(int size, Slot[] slots, Vector[] vectors) {
        return of(size, ColumnGroup.of(slots, size, vectors));
    }

    /** Its held rows for one thread, with their columns from there. */
    RowSet view(SharedRows held, ColumnGroup columns) {
        return new RowSet(size, new ColumnGroup[] {columns}, outer == null ? null : outer.copy(), held);
    }

    /** The rows for which a correlated step runs. */
    static RowSet ofOwners(int size, Slot[] slots, Vector[] vectors) {
        return new RowSet(size, EMPTY.groups, ColumnGroup.of(slots, size, vectors));
    }

    /** The rows of each part in turn, without their owners. */
    static RowSet concat(List<RowSet> parts, Slot[] slots, Access access) {
        int size = 0;
        for (RowSet part : parts) {
            size += part.size;
        }
        return of(size, new ColumnGroup(slots, size, access, (rows, _, _) -> {
            List<RowSet> chosen = rows == null ? parts : split(parts, rows);
            return index -> {
                List<Vector> pieces = new ArrayList<>(chosen.size());
                for (RowSet part : chosen) {
                    if (part.size > 0) {
                        pieces.add(part.column(slots[index]));
                    }
                }
                return Vector.concat(slots[index].type(), pieces);
            };
        }));
    }

    private static List<RowSet> split(List<RowSet> parts, int[] ascending) {
        List<RowSet> chosen = new ArrayList<>();
        int from = 0;
        int offset = 0;
        for (RowSet part : parts) {
            int found = Arrays.binarySearch(ascending, from, ascending.length, offset + part.size);
            int[] own = new int[(found < 0 ? -found - 1 : found) - from];
            for (int i = 0; i < own.length; i++) {
                own[i] = ascending[from++] - offset;
            }
            chosen.add(part.keep(own));
            offset += part.size;
        }
        return chosen;
    }

    static Vector integers(int[] numbers) {
        return integers(numbers, numbers.length);
    }

    private static Vector integers(int[] numbers, int count) {
        long[] values = Arena.longs(count);
        for (int i = 0; i < count; i++) {
            values[i] = numbers[i];
        }
        return new LongValues(Representation.INTEGER, count, values, null);
    }

    /** The reverse. */
    static int[] numbers(LongValues integers) {
        int[] numbers = Arena.ints(integers.size());
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = (int) integers.values()[i];
        }
        return numbers;
    }

    int size() {
        return size;
    }

    /** The held rows that these are, unless they are others or only some of those. */
    @Nullable
    SharedRows shared() {
        return shared;
    }

    /** Of its own columns. */
    Slot[] slots() {
        return Arrays.stream(groups)
                .flatMap(group -> Arrays.stream(group.slots()))
                .toArray(Slot[]::new);
    }

    boolean isEmpty() {
        return size == 0;
    }

    Vector column(Slot slot) {
        if (size == 0) {
            return Vector.of(slot.type(), List.of());
        }
        for (ColumnGroup group : groups) {
            Vector found = group.column(slot);
            if (found != null) {
                return found;
            }
        }
        return Objects.requireNonNull(outer == null ? null : outer.column(slot), "No step gives a slot that is read");
    }

    Vector[] columns(Slot[] slots) {
        Vector[] columns = new Vector[slots.length];
        for (int i = 0; i < columns.length; i++) {
            Work.charge((long) Long.BYTES * size);
            columns[i] = column(slots[i]);
        }
        return columns;
    }

    /** The rows in which these slots come from one row of one input. Null unless there are many, and a join has repeated most. */
    @Nullable
    Groups copiesOf(List<Slot> slots) {
        if (size < MANY_ROWS || slots.isEmpty()) {
            return null;
        }
        for (ColumnGroup group : groups) {
            if (!group.isWhole() && group.isSoleSourceOf(slots)) {
                return group.sourceSize() <= size / 3
                        ? Groups.ofCodes(group.origins(), size, group.sourceSize())
                        : Groups.ofStretches(group.origins(), size, size / 4);
            }
        }
        return null;
    }

    /** Which held row each row has these slots from. Null unless they all come from one such. */
    @Nullable
    Codes heldOriginsOf(List<Slot> slots) {
        for (ColumnGroup group : groups) {
            if (group.isSoleSourceOf(slots)) {
                return group.heldOrigins();
            }
        }
        return null;
    }

    /** For each row, the one that it has among some held rows, which must have been joined to these. The array may be longer. */
    int[] originsIn(SharedRows held) {
        for (ColumnGroup group : groups) {
            Codes origins = group.heldOrigins();
            if (origins != null && origins.dictionary().equals(held)) {
                return origins.codes();
            }
        }
        throw new IllegalArgumentException("They have not been joined");
    }

    /** As {@link #owners}, in an array that may be longer. */
    int[] atLeastOwners() {
        return outer == null ? Arena.atLeastZeroInts(size) : outer.origins();
    }

    boolean hasOwners() {
        return outer != null;
    }

    /** For each row, its place among the outer rows. All rows of an uncorrelated step belong to the first. */
    int[] owners() {
        return outer == null ? Arena.zeroInts(size) : Selections.first(outer.origins(), size);
    }

    /** The keys that tell the rows of different owners apart, for more to be added. */
    List<Vector> ownerKeys() {
        List<Vector> keys = new ArrayList<>();
        if (outer != null) {
            keys.add(integers(outer.origins(), size));
        }
        return keys;
    }

    /** @param owners for each row, its place among the outer rows */
    RowSet ownedBy(RowSet outerRows, int[] owners) {
        return new RowSet(size, groups, Objects.requireNonNull(outerRows.outer).take(owners, owners.length, false));
    }

    RowSet withoutOwners() {
        return new RowSet(size, groups, null);
    }

    RowSet withoutColumns() {
        return new RowSet(size, EMPTY.groups, outer);
    }

    /** These rows, in this order. */
    RowSet take(int[] rows) {
        return take(rows, rows.length, false);
    }

    /**
     * The first so many of them.
     *
     * @param pads whether -1 stands for a row of nulls. That takes at least one row to choose from. */
    RowSet take(int[] rows, int count, boolean pads) {
        if (count == 0) {
            return EMPTY;
        }
        ColumnGroup[] taken = new ColumnGroup[groups.length];
        for (int i = 0; i < taken.length; i++) {
            taken[i] = groups[i].take(rows, count, pads);
        }
        return new RowSet(count, taken, outer == null ? null : outer.take(rows, count, pads));
    }

    /** As {@link #take}, for distinct rows in ascending order. */
    RowSet keep(int[] rows) {
        return rows.length == size ? this : take(rows);
    }

    /** With the columns of as many other rows. At most one side has owners. */
    RowSet beside(RowSet other) {
        ColumnGroup[] both = Arrays.copyOf(groups, groups.length + other.groups.length);
        System.arraycopy(other.groups, 0, both, groups.length, other.groups.length);
        return new RowSet(size, both, outer != null ? outer : other.outer);
    }

    RowSet with(ColumnGroup more) {
        ColumnGroup[] all = Arrays.copyOf(groups, groups.length + 1);
        all[groups.length] = more;
        return new RowSet(size, all, outer);
    }

    RowSet with(Slot[] slots, Vector[] vectors) {
        return with(ColumnGroup.of(slots, size, vectors));
    }

    /** With a column that rises from row to row. */
    RowSet numbered(Slot number) {
        return with(new Slot[] {number}, new Vector[] {integers(Selections.all(size))});
    }

    /** Only these columns, under other slots. */
    RowSet renamed(Slot[] from, Slot[] to) {
        return withoutColumns().with(new ColumnGroup(to, size, Access.ANY_ROWS, (rows, count, padded) -> {
            RowSet chosen = rows == null ? this : take(rows, count, padded);
            return index -> chosen.column(from[index]);
        }));
    }
}
