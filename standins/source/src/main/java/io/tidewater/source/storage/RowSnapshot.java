package io.tidewater.source.storage;

import com.google.common.primitives.Ints;
import io.tidewater.source.storage.RowBatch.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The stored values at one moment, over the base rows if there are any. Any number of threads may read it. */
public final class RowSnapshot implements AutoCloseable {
    private final RocksSnapshot rocks;
    private final BaseLayer base;
    private final Packing packing;
    private final Function<RocksDBException, StorageException> failure;
    private final Runnable onClose;

    RowSnapshot(
            RocksSnapshot rocks,
            BaseLayer base,
            Packing packing,
            Function<RocksDBException, StorageException> failure,
            Runnable onClose) {
        this.rocks = rocks;
        this.base = base;
        this.packing = packing;
        this.failure = failure;
        this.onClose = onClose;
    }

    public byte @Nullable [] get(byte[] key, ValueReader values) {
        try {
            byte[] stored = stored(key, values);
            return stored == null ? base.get(key) : stored.length == 0 ? null : stored;
        } catch (RocksDBException e) {
            throw failure.apply(e);
        }
    }

    private byte @Nullable [] stored(byte[] key, ValueReader values) throws RocksDBException {
        int prefixBytes = packing.prefixBytes(key);
        if (prefixBytes != Packing.UNPACKED) {
            byte[] prefix = Arrays.copyOf(key, prefixBytes);
            byte[] pack = rocks.get(prefix, values);
            if (pack == null || !Pack.isLoose(pack)) {
                return pack == null ? null : new Pack(prefix, pack).find(Span.of(key));
            }
        }
        return rocks.get(key, values);
    }

    /** Reads a range in key order. */
    public Cursor scan(KeyRange range, ValueReader values) {
        return new Cursor(range, true, base.scan(range), values);
    }

    /** The same for a long range, without pushing hot blocks out of the cache. */
    public Cursor scanOnce(KeyRange range, ValueReader values) {
        return new Cursor(range, false, base.scan(range), values);
    }

    /** The same without the base rows. */
    Cursor scanStored(KeyRange range) {
        return new Cursor(range, false, null, ValueReader.unbounded());
    }

    /** No row in this range of one table has a greater key. */
    public Optional<byte[]> lastKey(KeyRange range) {
        return Stream.concat(lastStoredKey(range).stream(), base.highestKey(Ints.fromByteArray(range.from())).stream())
                .max(Arrays::compareUnsigned);
    }

    private Optional<byte[]> lastStoredKey(KeyRange range) {
        try (RocksSnapshot.Iterator iterator = rocks.iterate(range, options -> options)) {
            return Optional.ofNullable(iterator.last())
                    .map(key -> key.length == packing.prefixBytes(key) ? KeyRange.afterAllWith(key) : key);
        } catch (RocksDBException e) {
            throw failure.apply(e);
        }
    }

    /** Whether it is cheap to show that the range holds nothing. */
    public boolean isSurelyEmpty(KeyRange range) {
        return storesNothing(range) && base.scan(range) == null;
    }

    /** The same without the base rows. It gives up rather than wade through deleted keys. */
    boolean storesNothing(KeyRange range) {
        try {
            int prefixBytes = packing.prefixBytes(range.from());
            if (prefixBytes != Packing.UNPACKED && range.from().length > prefixBytes) {
                byte[] prefix = Arrays.copyOf(range.from(), prefixBytes);
                byte[] pack = rocks.get(prefix, ValueReader.unbounded());
                if (pack != null && new Pack(prefix, pack).skipTo(Span.of(range.from()))) {
                    return false;
                }
                if (range.hasOnePrefix(prefixBytes) && (pack == null || !Pack.isLoose(pack))) {
                    return true;
                }
            }
            try (RocksSnapshot.Iterator iterator =
                    rocks.iterate(range, options -> options.setMaxSkippableInternalKeys(100))) {
                return iterator.first() == null;
            }
        } catch (RocksDBException gaveUp) {
            return false;
        }
    }

    /** The keys at which files begin, in order. They cut the data into parts of similar size. */
    public List<byte[]> fileStarts() {
        return rocks.fileStarts();
    }

    @Override
    public void close() {
        rocks.close();
        onClose.run();
    }

    /** Stands before the first key until {@link #next} is called. */
    public final class Cursor implements AutoCloseable {
        private final StoredCursor stored;
        private boolean started;
        /** Each of these two stands at its least key that has not been passed, and is null at its end. */
        private BaseLayer.@Nullable Cursor baseRows;

        private byte @Nullable [] storedKey;
        /** How the stored key compares with the base row's: the lesser is the current one. */
        private int order;

        private byte @Nullable [] storedValue;

        private Cursor(KeyRange range, boolean cache, BaseLayer.@Nullable Cursor baseRows, ValueReader values) {
            this.baseRows = baseRows;
            stored = new StoredCursor(rocks, range, packing.prefixBytes(range.from()), cache, values);
        }

        public boolean next() {
            try {
                do {
                    step();
                    if (storedKey == null && baseRows == null) {
                        return false;
                    }
                    order = baseRows == null
                            ? -1
                            : storedKey == null ? 1 : Arrays.compareUnsigned(storedKey, baseRows.key());
                    storedValue = order <= 0 ? stored.value() : null;
                } while (storedValue != null && storedValue.length == 0);
                return true;
            } catch (RocksDBException e) {
                throw failure.apply(e);
            }
        }

        public byte[] key() {
            return order <= 0
                    ? Objects.requireNonNull(storedKey)
                    : Objects.requireNonNull(baseRows).key();
        }

        public byte[] value() {
            return storedValue != null
                    ? storedValue
                    : Objects.requireNonNull(baseRows).value();
        }

        private void step() throws RocksDBException {
            if (!started) {
                started = true;
                storedKey = stored.next();
                return;
            }
            if (order >= 0 && baseRows != null) {
                baseRows = baseRows.next();
            }
            if (order <= 0 && storedKey != null) {
                storedKey = stored.next();
            }
        }

        @Override
        public void close() {
            stored.close();
        }
    }
}
