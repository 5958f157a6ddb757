package io.tidewater.postgres.rows;

import io.tidewater.capture.disk.JournaledMap;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The ids that a table's rows had when the {@link RowIndex} of version 0.5.0 was taken over. That may also hold rows
 * which were never committed. They are kept among the table's entries, a bit for each.
 */
final class InheritedIds {
    private static final int IDS_PER_ENTRY = 8192;

    private final Map<Long, BitSet> entries = new HashMap<>();

    void add(long id) {
        entries.computeIfAbsent(id / IDS_PER_ENTRY, _ -> new BitSet()).set((int) (id % IDS_PER_ENTRY));
    }

    void save(JournaledMap map, int tableId) {
        entries.forEach((number, ids) -> map.restore(key(tableId, number), ids.toByteArray()));
    }

    static boolean contains(JournaledMap map, int tableId, long id) {
        return map.get(key(tableId, id / IDS_PER_ENTRY))
                .filter(ids -> BitSet.valueOf(ids).get((int) (id % IDS_PER_ENTRY)))
                .isPresent();
    }

    private static byte[] key(int tableId, long number) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(tableId)
                .putLong(number)
                .array();
    }
}
