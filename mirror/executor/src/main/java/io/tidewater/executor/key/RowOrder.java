package io.tidewater.executor.key;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Contenders;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The order of some rows. Rows that tie stay as they came, and a key is computed only if those before it leave a tie. */
public final class RowOrder {
    private static final int SHORT_STRETCH = 12;
    private static final SortKey ASCENDING = SortKey.ascending(Core.TRUE);

    private final List<SortKey> directions;
    private final IntFunction<Vector> source;
    private final @Nullable Vector[] keys;

    /** @param source gives the values of each of the keys */
    public RowOrder(List<SortKey> directions, IntFunction<Vector> source) {
        this.directions = directions;
        this.source = source;
        keys = new Vector[directions.size()];
    }

    /** With nulls last. */
    public static RowOrder ascending(List<Vector> keys) {
        return new RowOrder(Collections.nCopies(keys.size(), ASCENDING), keys::get);
    }

    public int compare(int row, int other) {
        int order = 0;
        for (int index = 0; order == 0 && index < keys.length; index++) {
            order = compare(key(index), directions.get(index), row, other);
        }
        return order;
    }

    public int[] sorted(int size) {
        int[] rows = Selections.all(size);
        sort(rows, 0, size, 0);
        return rows;
    }

    /** In ascending order, the rows that the first key does not rule out of the first so many, of which there is at least one. */
    public int[] contenders(int size, int wanted) {
        Vector key = key(0);
        SortKey direction = directions.getFirst();
        return Contenders.among(size, wanted, (row, other) -> compare(key, direction, row, other));
    }

    private static int compare(Vector key, SortKey direction, int row, int other) {
        if (key instanceof LongValues longs && longs.nulls() == null) {
            int order = Long.compare(longs.rank(row), longs.rank(other));
            return direction.descending() ? -order : order;
        }
        return key.compare(row, key, other, direction.descending(), direction.nullsFirst());
    }

    private Vector key(int index) {
        Vector key = keys[index];
        if (key == null) {
            key = source.apply(index);
            key = key instanceof ByteValues bytes && bytes.codes() != null && bytes.entryCount() <= bytes.size() / 2
                    ? ranked(bytes)
                    : key;
            keys[index] = key;
        }
        return key;
    }

    /** Sorts each distinct string once. */
    private static Vector ranked(ByteValues key) {
        Groups groups = Groups.of(List.of(key), key.size());
        int[] firsts = groups.firstRows().clone();
        mergeSort(firsts, 0, firsts.length, key, ASCENDING);
        int[] rankOfGroup = new int[firsts.length];
        for (int rank = 0; rank < firsts.length; rank++) {
            rankOfGroup[groups.ofRows()[firsts[rank]]] = rank;
        }
        long[] ranks = new long[key.size()];
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = rankOfGroup[groups.ofRows()[row]];
        }
        return new LongValues(Representation.INTEGER, ranks.length, ranks, key.nulls());
    }

    private void sort(int[] rows, int from, int to, int index) {
        if (to - from < 2 || index == keys.length) {
            return;
        }
        Vector key = key(index);
        SortKey direction = directions.get(index);
        if (key instanceof LongValues longs && to - from > SHORT_STRETCH) {
            int nulls = key.nulls() == null ? 0 : moveNulls(rows, from, to, key, direction.nullsFirst());
            int start = direction.nullsFirst() ? from + nulls : from;
            sortLongs(rows, start, start + (to - from - nulls), longs, direction.descending());
        } else {
            mergeSort(rows, from, to, key, direction);
        }
        for (int start = from, end = from + 1; index + 1 < keys.length && end <= to; end++) {
            if (end == to || compare(key, direction, rows[start], rows[end]) != 0) {
                sort(rows, start, end, index + 1);
                start = end;
            }
        }
    }

    /** Returns how many there are. */
    private static int moveNulls(int[] rows, int from, int to, Vector key, boolean toFront) {
        int[] later = new int[to - from];
        int front = 0;
        int back = 0;
        for (int i = from; i < to; i++) {
            if (key.isNull(rows[i]) == toFront) {
                rows[from + front++] = rows[i];
            } else {
                later[back++] = rows[i];
            }
        }
        System.arraycopy(later, 0, rows, from + front, back);
        return toFront ? front : back;
    }

    /** Packs each row's place under as many leading bits of its value as fit, and sorts again where those tie. */
    private static void sortLongs(int[] rows, int from, int to, LongValues key, boolean descending) {
        int size = to - from;
        if (size < 2) {
            return;
        }
        Work.step(size);
        long[] packed = new long[size];
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        boolean inOrder = true;
        for (int i = 0; i < size; i++) {
            long rank = descending ? ~key.rank(rows[from + i]) : key.rank(rows[from + i]);
            inOrder &= rank >= greatest;
            least = Math.min(least, rank);
            greatest = Math.max(greatest, rank);
            packed[i] = rank;
        }
        if (inOrder) {
            return;
        }
        int placeBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        int dropped = Math.max(0, placeBits + 1 - Long.numberOfLeadingZeros(greatest - least));
        for (int i = 0; i < size; i++) {
            packed[i] = (((packed[i] - least) >>> dropped) << placeBits) | i;
        }
        Arrays.sort(packed);
        int[] before = Arrays.copyOfRange(rows, from, to);
        for (int i = 0; i < size; i++) {
            rows[from + i] = before[(int) (packed[i] & ((1L << placeBits) - 1))];
        }
        for (int start = 0, end = 1; dropped > 0 && end <= size; end++) {
            if (end == size || packed[start] >>> placeBits != packed[end] >>> placeBits) {
                sortLongs(rows, from + start, from + end, key, descending);
                start = end;
            }
        }
    }

    private static void mergeSort(int[] rows, int from, int to, Vector key, SortKey direction) {
        if (to - from <= SHORT_STRETCH) {
            for (int i = from + 1; i < to; i++) {
                int row = rows[i];
                int place = i;
                for (; place > from && compare(key, direction, rows[place - 1], row) > 0; place--) {
                    rows[place] = rows[place - 1];
                }
                rows[place] = row;
            }
            return;
        }
        int middle = (from + to) >>> 1;
        mergeSort(rows, from, middle, key, direction);
        mergeSort(rows, middle, to, key, direction);
        if (compare(key, direction, rows[middle - 1], rows[middle]) <= 0) {
            return;
        }
        Work.step(to - from);
        int[] left = Arrays.copyOfRange(rows, from, middle);
        for (int taken = 0, right = middle, place = from; taken < left.length; place++) {
            rows[place] =
                    right < to && compare(key, direction, rows[right], left[taken]) < 0 ? rows[right++] : left[taken++];
        }
    }
}
