package io.tidewater.source.storage;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Which storage ids keep their rows in {@link Pack}s, and by how long a prefix. It is stored among the rows. Replicas need
 * not agree on it, since no reader can tell.
 */
record Packing(Map<Integer, Integer> prefixBytesByStorage) {
    static final Packing NONE = new Packing(Map.of());
    static final int UNPACKED = 0;

    private static final byte[] RECORD_PREFIX = {0, 0, 0, 0, 'p'};
    static final KeyRange RECORDS = KeyRange.prefixed(RECORD_PREFIX);

    /** Rows that share the first of several key columns, as the lines of an order do, tend to be used together. */
    static OptionalInt prefixBytesFor(TableSchema table) {
        OptionalInt first = KeyEncoding.fixedBytes(table.keyColumns().getFirst().type());
        return table.keyColumnIds().size() > 1 && first.isPresent()
                ? OptionalInt.of(Integer.BYTES + first.getAsInt())
                : OptionalInt.empty();
    }

    static byte[] recordKey(int storageId) {
        return Bytes.concat(RECORD_PREFIX, Ints.toByteArray(storageId));
    }

    Packing withRecord(byte[] key, byte[] value) {
        return new Packing(ImmutableMap.<Integer, Integer>builder()
                .putAll(prefixBytesByStorage)
                .put(ByteBuffer.wrap(key).getInt(RECORD_PREFIX.length), Ints.fromByteArray(value))
                .buildOrThrow());
    }

    Packing without(int storageId) {
        return new Packing(ImmutableMap.copyOf(Maps.filterKeys(prefixBytesByStorage, id -> id != storageId)));
    }

    int prefixBytes(int storageId) {
        return prefixBytesByStorage.getOrDefault(storageId, UNPACKED);
    }

    /** For a key, or the start of a range. */
    int prefixBytes(byte[] key) {
        return key.length < Integer.BYTES ? UNPACKED : prefixBytes(Ints.fromByteArray(key));
    }
}
