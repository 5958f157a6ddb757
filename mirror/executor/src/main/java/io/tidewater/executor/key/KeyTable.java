package io.tidewater.executor.key;

import io.tidewater.base.Work;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the keys of block after block from 0, in the order of their first rows. Keys that are not distinct share a number.
 *
 * <p>Each column's values are numbered by themselves. The number of a key's first columns and that of its next one are then numbered
 * as a pair, so that all but the first lookups are of small integers.
 */
public final class KeyTable {
    /** Gives rows the numbers of their keys, or -1. It serves one thread, and no keys may be added meanwhile. */
    public interface Finder {
        int[] find(List<Vector> keys);
    }

    private final int expectedKeys;
    private final long lookups;
    private final boolean isProbed;
    private ColumnNumbering[] columns = {};

    /** One for each column but the first. */
    private PairNumbering[] pairs = {};

    public KeyTable() {
        this(0, 0, false);
    }

    /** @param lookups about how many rows will only be looked for */
    KeyTable(int expectedKeys, long lookups) {
        this(expectedKeys, lookups, true);
    }

    private KeyTable(int expectedKeys, long lookups, boolean isProbed) {
        this.isProbed = isProbed;
        this.expectedKeys = expectedKeys;
        this.lookups = lookups;
    }

    /** The number of each row, in an array that may be longer. There is at least one column. */
    public int[] add(List<Vector> keys) {
        if (columns.length == 0) {
            columns = new ColumnNumbering[keys.size()];
            pairs = new PairNumbering[keys.size() - 1];
            int each = keys.size() == 1 ? expectedKeys : 0;
            Arrays.setAll(
                    columns,
                    i -> ColumnNumbering.of(keys.get(i).representation(), new Density(each, lookups), isProbed));
            Arrays.setAll(
                    pairs, i -> new PairNumbering(new Density(i == pairs.length - 1 ? expectedKeys : 0, lookups)));
        }
        int size = keys.getFirst().size();
        int[] numbers = Arena.atLeastInts(size);
        int[] next = pairs.length == 0 ? numbers : Arena.atLeastInts(size);
        for (int i = 0; i < columns.length; i++) {
            Work.step(size);
            columns[i].add(keys.get(i), i == 0 ? numbers : next);
            if (i > 0) {
                pairs[i - 1].add(numbers, countOfFirst(i), next, columns[i].count(), size);
            }
        }
        return numbers;
    }

    /** Keys must have been added, if only those of no rows. */
    public Finder finder() {
        var finders = new ColumnNumbering.Finder[columns.length];
        Arrays.setAll(finders, i -> columns[i].finder());
        return keys -> {
            int size = keys.getFirst().size();
            int[] numbers = Arena.atLeastInts(size);
            int[] next = pairs.length == 0 ? numbers : Arena.atLeastInts(size);
            for (int i = 0; i < finders.length; i++) {
                Work.step(size);
                finders[i].find(keys.get(i), i == 0 ? numbers : next);
                if (i > 0) {
                    pairs[i - 1].find(numbers, next, size);
                }
            }
            return numbers;
        };
    }

    public int count() {
        return columns.length == 0 ? 0 : countOfFirst(columns.length);
    }

    private int countOfFirst(int columnCount) {
        return columnCount == 1 ? columns[0].count() : pairs[columnCount - 2].count();
    }

    /** With a row for each number. Where equal values can look different, as 1.0 and 1.00 do, it has any of them. */
    public Vector column(int index) {
        Vector values = columns[index].values();
        if (pairs.length == 0) {
            return values;
        }
        int[] numbers = new int[count()];
        for (int key = 0; key < numbers.length; key++) {
            int number = key;
            for (int i = pairs.length - 1; i >= index; i--) {
                number = pairs[i].first(number);
            }
            numbers[key] = index == 0 ? number : pairs[index - 1].second(number);
        }
        return values.take(numbers);
    }

    public long retainedBytes() {
        long bytes = 0;
        for (int i = 0; i < columns.length; i++) {
            bytes += columns[i].retainedBytes() + (i == 0 ? 0 : pairs[i - 1].retainedBytes());
        }
        return bytes;
    }
}
