package io.tidewater.scan.chunk;

import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.vector.Bits;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the rows that later changes replace, among rows in any order. */
public final class ReplacedRows {
    private ReplacedRows() {}

    /** @param replacing given the rows' keys in order, gives sorted runs of keys that may replace them */
    public static void mark(Keys keys, Function<Keys, List<Keys>> replacing, long[] bits) {
        int[] order = orderOf(keys);
        Keys sorted = order == null ? keys : keys.take(order);
        for (Keys probes : replacing.apply(sorted)) {
            KeyIntersection.forEachMatch(sorted, probes, (row, _) -> Bits.set(bits, order == null ? row : order[row]));
        }
    }

    /** Null if they are in order. */
    static int @Nullable [] orderOf(Keys keys) {
        for (int row = 1; row < keys.size(); row++) {
            if (keys.compare(row - 1, keys, row) > 0) {
                return KeyOrder.sort(keys);
            }
        }
        return null;
    }
}
