package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.BulkLoops;
import io.tidewater.table.vector.KeyRanks;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of one side of a join by their keys. It never changes, so any number of threads may probe it. */
public final class JoinIndex {
    /** Integers that span fewer places for each row are an array's indexes. */
    private static final int PLACES_PER_ROW = 3;

    /** Each gives a row the number of its key, or -1. */
    private final Supplier<KeyTable.Finder> finders;

    /** Null if no two rows have the same key, whose number is then its row. */
    private final Partners.@Nullable Stretches stretches;

    private final long keyBytes;

    /** @param lookups about how many rows will probe it */
    public JoinIndex(List<Vector> keys, long lookups) {
        int size = keys.getFirst().size();
        int[] numbers;
        int count;
        KeyRanks ranks = keys.size() == 1 ? ranksOf(keys.getFirst()) : null;
        if (ranks == null) {
            var table = new KeyTable(keys.size() == 1 ? mostKeys(keys.getFirst()) : size, lookups);
            numbers = table.add(keys);
            count = table.count();
            finders = table::finder;
            keyBytes = table.retainedBytes();
        } else {
            count = ranks.size();
            int[] rowOfRank = count == size ? rowsByRank(ranks, (LongValues) keys.getFirst()) : null;
            KeyTable.Finder finder = others -> find(ranks, rowOfRank, (LongValues) others.getFirst());
            numbers = count == size ? Selections.none() : finder.find(keys);
            finders = () -> finder;
            keyBytes = ranks.retainedBytes() + (long) Integer.BYTES * count;
        }
        stretches = count == size ? null : Partners.Stretches.of(numbers, size, count);
    }

    private static @Nullable KeyRanks ranksOf(Vector key) {
        return key.representation() == Representation.INTEGER && key.nulls() == null
                ? KeyRanks.of(((LongValues) key).values(), key.size(), (long) PLACES_PER_ROW * mostKeys(key))
                : null;
    }

    private static int[] rowsByRank(KeyRanks ranks, LongValues key) {
        int[] rankOfRow = find(ranks, null, key);
        int[] rows = Arena.atLeastInts(key.size());
        for (int row = 0, size = key.size(); row < size; row++) {
            rows[rankOfRow[row]] = row;
        }
        return rows;
    }

    private static int[] find(KeyRanks ranks, int @Nullable [] numberOfRank, LongValues key) {
        int size = key.size();
        int[] starts = key.stretches();
        int count = starts == null ? size : starts.length;
        int[] numbers = Arena.atLeastInts(size);
        ranks.find(starts == null ? key.values() : ((LongValues) key.take(starts)).values(), count, numbers);
        for (int i = 0; numberOfRank != null && i < count; i++) {
            numbers[i] = numberOfRank[Math.max(numbers[i], 0)] | (numbers[i] >> 31);
        }
        if (starts != null) {
            Selections.spread(numbers, starts, size);
        }
        for (int row : key.nulls() == null ? Selections.none() : Selections.whereNull(key, size)) {
            numbers[row] = -1;
        }
        return numbers;
    }

    /** Children mostly come in stretches of one key. */
    private static int mostKeys(Vector key) {
        if (!(key instanceof LongValues longs)) {
            return key.size();
        }
        long[] values = longs.values();
        int stretches = 1;
        for (int row = 1; row < key.size(); row += Long.SIZE) {
            stretches += Long.bitCount(BulkLoops.best().breaks(values, row, Math.min(Long.SIZE, key.size() - row), 0));
        }
        return stretches;
    }

    /**
     * Finds the rows whose keys are not distinct from some others, which have the same representations. The partners of a row are in
     * their order. It serves one thread.
     */
    public Function<List<Vector>, Partners> prober() {
        KeyTable.Finder finder = finders.get();
        return keys -> new Partners(finder.find(keys), keys.getFirst().size(), stretches);
    }

    public long retainedBytes() {
        return keyBytes + (stretches == null ? 0 : stretches.retainedBytes());
    }
}
