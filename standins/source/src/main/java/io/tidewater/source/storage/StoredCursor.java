package io.tidewater.source.storage;

import io.tidewater.source.storage.RowBatch.Span;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The stored values in a range of one table, in key order, whether they are in {@link Pack}s or not. */
final class StoredCursor implements AutoCloseable {
    private final RocksSnapshot snapshot;
    private final KeyRange range;
    private final int prefixBytes;
    private final boolean cache;
    private final ValueReader values;
    private boolean started;
    /** Where the iterator is to begin, if it is needed and has not. */
    private byte @Nullable [] seekTo;

    private RocksSnapshot.@Nullable Iterator iterator;
    private @Nullable Pack pack;

    StoredCursor(RocksSnapshot snapshot, KeyRange range, int prefixBytes, boolean cache, ValueReader values) {
        this.snapshot = snapshot;
        this.range = range;
        this.prefixBytes = prefixBytes;
        this.cache = cache;
        this.values = values;
    }

    /** Moves on and returns the key, or null at the end. Then it must not be called again. */
    byte @Nullable [] next() throws RocksDBException {
        boolean inPack = started ? pack != null && pack.next() : start();
        while (!inPack) {
            pack = null;
            byte[] key = nextInRocks();
            if (key == null || key.length != prefixBytes) {
                return key;
            }
            pack = new Pack(key, value());
            inPack = pack.next();
        }
        byte[] key = Objects.requireNonNull(pack).key();
        return Arrays.compareUnsigned(key, range.to()) < 0 ? key : null;
    }

    byte[] value() throws RocksDBException {
        return pack != null ? pack.value() : Objects.requireNonNull(iterator).value(values);
    }

    /** The pack in which the range begins is looked up, which is far cheaper than a seek and often all that it takes. */
    private boolean start() throws RocksDBException {
        started = true;
        seekTo = range.from();
        if (prefixBytes == Packing.UNPACKED || range.from().length < prefixBytes) {
            return false;
        }
        byte[] prefix = Arrays.copyOf(range.from(), prefixBytes);
        byte[] stored = snapshot.get(prefix, values);
        if (stored != null && Pack.isLoose(stored)) {
            return false;
        }
        seekTo = range.hasOnePrefix(prefixBytes) ? null : KeyRange.afterAllWith(prefix);
        pack = stored == null ? null : new Pack(prefix, stored);
        return pack != null && pack.skipTo(Span.of(range.from()));
    }

    private byte @Nullable [] nextInRocks() throws RocksDBException {
        if (iterator != null) {
            return iterator.next();
        }
        if (seekTo == null) {
            return null;
        }
        iterator = snapshot.iterate(new KeyRange(seekTo, range.to()), options -> options.setFillCache(cache));
        return iterator.first();
    }

    @Override
    public void close() {
        if (iterator != null) {
            iterator.close();
        }
    }
}
