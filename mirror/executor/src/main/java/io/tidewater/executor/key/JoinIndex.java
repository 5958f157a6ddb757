package io.tidewater.executor.key;

import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.BulkLoops;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of one side of a join by their keys. It never changes, so any number of threads may probe it. */
public final class JoinIndex {
    private final KeyTable table;

    /** Null if no two rows have the same key, whose number is then its row. */
    private final Partners.@Nullable Stretches stretches;

    /** @param lookups about how many rows will probe it */
    public JoinIndex(List<Vector> keys, long lookups) {
        int size = keys.getFirst().size();
        table = new KeyTable(keys.size() == 1 ? mostKeys(keys.getFirst()) : size, lookups);
        int[] numbers = table.add(keys);
        stretches =
                table.count() == size ? null : Partners.Stretches.of(Selections.first(numbers, size), table.count());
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
        KeyTable.Finder finder = table.finder();
        return keys -> new Partners(finder.find(keys), keys.getFirst().size(), stretches);
    }

    public long retainedBytes() {
        return table.retainedBytes() + (stretches == null ? 0 : stretches.retainedBytes());
    }
}
