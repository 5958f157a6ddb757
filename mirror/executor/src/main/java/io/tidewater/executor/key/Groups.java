package io.tidewater.executor.key;

import io.tidewater.base.Work;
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
            return new Groups(new int[size], new int[Math.min(size, 1)]);
        }
        KeyCodes all = KeyCodes.of(keys.getFirst());
        int[] earlierRows = null;
        for (int i = 1; i < keys.size(); i++) {
            Work.step(size);
            earlierRows = earlierRows == null && all.areMany() ? all.earlierRows() : earlierRows;
            if (earlierRows == null || partsAny(keys.get(i), earlierRows)) {
                all = all.and(KeyCodes.of(keys.get(i)));
            }
        }
        return ofCodes(all.codes(), all.bound());
    }

    private static boolean partsAny(Vector key, int[] earlierRows) {
        for (int row = 0; row < earlierRows.length; row++) {
            if (earlierRows[row] >= 0 && !key.same(earlierRows[row], key, row)) {
                return true;
            }
        }
        return false;
    }

    /** @param groups for each row a code below the bound, which it overwrites with the row's group */
    public static Groups ofCodes(int[] groups, int bound) {
        int size = groups.length;
        int[] numbers = new int[bound];
        int[] firstRows = new int[Math.min(size, bound)];
        int count = 0;
        for (int row = 0; row < size; row++) {
            int code = groups[row];
            if (numbers[code] == 0) {
                firstRows[count] = row;
                numbers[code] = ++count;
            }
            groups[row] = numbers[code] - 1;
        }
        return new Groups(groups, Selections.first(firstRows, count));
    }

    /** The rows that hold the very same object, as those do to which a join or a subquery has given one array. */
    public static Groups ofCopies(Vector boxed) {
        var codes = new IdentityHashMap<@Nullable Object, Integer>();
        int[] ofRows = new int[boxed.size()];
        Arrays.setAll(ofRows, row -> codes.computeIfAbsent(boxed.get(row), _ -> codes.size()));
        return ofCodes(ofRows, codes.size());
    }

    public int count() {
        return firstRows.length;
    }
}
