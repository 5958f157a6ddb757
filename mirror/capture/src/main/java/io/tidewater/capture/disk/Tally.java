package io.tidewater.capture.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Shows whether a lasting store has lost writes that others followed. RocksDB takes some damage to its manifest for the
 * end of a crash, and then drops a file without a word. So each write adds its own amount to one key, and only an
 * unbroken series of them adds up to a count with that count's hash. Thread-safe.
 */
final class Tally {
    private final byte[] key;

    /** It may wrap around. */
    private int count;

    Tally(byte[] key) {
        this.key = key.clone();
    }

    /** Goes on from the store's count. Returns false if the store has a gap. */
    synchronized boolean load(RocksDB map) throws RocksDBException {
        byte[] stored = map.get(key);
        long sum = stored == null ? 0 : Long.reverseBytes(Longs.fromByteArray(stored));
        count = (int) sum;
        return sum == sumOf(count);
    }

    synchronized void write(RocksDB map, WriteOptions writes, WriteBatch batch) throws RocksDBException {
        batch.merge(key, littleEndian(sumOf(count + 1) - sumOf(count)));
        map.write(writes, batch);
        count++;
    }

    /** Deletes the keys before the given one, which must include its own, and counts from zero. */
    synchronized void clear(RocksDB map, WriteOptions writes, byte[] end) throws RocksDBException {
        map.deleteRange(writes, new byte[0], end);
        count = 0;
    }

    private static long sumOf(int count) {
        long hash = count == 0 ? 0 : Hashing.murmur3_32_fixed().hashInt(count).asInt();
        return hash << Integer.SIZE | Integer.toUnsignedLong(count);
    }

    private static byte[] littleEndian(long value) {
        return Longs.toByteArray(Long.reverseBytes(value));
    }
}
