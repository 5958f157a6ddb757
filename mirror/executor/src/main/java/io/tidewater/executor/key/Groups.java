package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose keys are not distinct. The groups are numbered in the order of their first rows.
 *
 * @param ofRows the group of each row
 */
@SuppressWarnings("ArrayRecordComponent") // For speed.
public record Groups(int[] ofRows, int[] firstRows) {
    public static Groups of(List<Vector> keys, int size) {
        if (size <= 1 || keys.isEmpty()) {
            return new Groups(Arena.zeroInts(size), new int[Math.min(size, 1)]);
        }
        var table = new KeyTable();
        int[] ofRows = Selections.first(table.add(keys), size);
        return new Groups(ofRows, firstRows(ofRows, 0, table.count()));
    }

    /** The first row with each of a range of numbers, which have been given in the order of the rows. */
    public static int[] firstRows(int[] numbers, int from, int to) {
        int[] rows = Arena.ints(to - from);
        for (int row = 0, next = from; next < to; row++) {
            rows[next - from] = row;
            next += numbers[row] == next ? 1 : 0;
        }
        return rows;
    }

    /** Its array of the rows' groups may be longer.
     *
     * @param codes for each row, one below the bound */
    public static Groups ofCodes(int[] codes, int size, int bound) {
        int[] numbers = Arena.atLeastZeroInts(bound);
        int[] firstRows = Arena.atLeastInts(Math.min(size, bound));
        int[] groups = Arena.atLeastInts(size);
        int count = 0;
        for (int row = 0; row < size; row++) {
            int code = codes[row];
            if (numbers[code] == 0) {
                firstRows[count] = row;
                numbers[code] = ++count;
            }
            groups[row] = numbers[code] - 1;
        }
        return new Groups(groups, Selections.first(firstRows, count));
    }

    /** A group for each stretch of equal codes, though a later stretch may have the same. Null if they are more than so many. Its array of the rows' groups may be longer. */
    public static @Nullable Groups ofStretches(int[] codes, int size, int most) {
        int count = 1;
        for (int row = 1; row < size; row++) {
            int change = codes[row] ^ codes[row - 1];
            count += (change | -change) >>> 31;
        }
        if (count > most) {
            return null;
        }
        int[] groups = Arena.atLeastInts(size);
        int[] firstRows = Arena.ints(count);
        for (int row = size - 1, group = count - 1; row > 0; row--) {
            groups[row] = group;
            firstRows[group] = row;
            int change = codes[row] ^ codes[row - 1];
            group -= (change | -change) >>> 31;
        }
        groups[0] = 0;
        firstRows[0] = 0;
        return new Groups(groups, firstRows);
    }

    /** The rows that hold the very same object, as those do to which a join or a subquery has given one array. */
    public static Groups ofCopies(Vector boxed) {
        var codes = new IdentityHashMap<@Nullable Object, Integer>();
        int[] ofRows = new int[boxed.size()];
        Arrays.setAll(ofRows, row -> codes.computeIfAbsent(boxed.get(row), _ -> codes.size()));
        Groups groups = ofCodes(ofRows, ofRows.length, codes.size());
        return new Groups(Selections.first(groups.ofRows, ofRows.length), groups.firstRows);
    }

    public int count() {
        return firstRows.length;
    }
}
