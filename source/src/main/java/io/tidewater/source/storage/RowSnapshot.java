package io.tidewater.source.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The stored values at one moment. Any number of threads may read it. */
public final class RowSnapshot implements AutoCloseable {
    private final RocksDB db;
    private final Function<RocksDBException, StorageException> failure;
    private final Runnable onClose;
    private final Snapshot snapshot;
    private final ReadOptions options;

    RowSnapshot(RocksDB db, Function<RocksDBException, StorageException> failure, Runnable onClose) {
        this.failure = failure;
        this.db = db;
        this.onClose = onClose;
        snapshot = db.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot);
    }

    public byte @Nullable [] get(byte[] key) {
        try {
            return db.get(options, key);
        } catch (RocksDBException e) {
            throw failure.apply(e);
        }
    }

    /** Reads a range in key order. */
    public Cursor scan(KeyRange range) {
        return new Cursor(range, true);
    }

    /** The same for a long range, without pushing hot blocks out of the cache. */
    public Cursor scanOnce(KeyRange range) {
        return new Cursor(range, false);
    }

    public Optional<byte[]> lastKey(KeyRange range) {
        try (Slice start = new Slice(range.from());
                Slice end = new Slice(range.to());
                ReadOptions bounded = optionsFor(range, end).setIterateLowerBound(start);
                RocksIterator iterator = db.newIterator(bounded)) {
            iterator.seekToLast();
            iterator.status();
            return iterator.isValid() ? Optional.of(iterator.key()) : Optional.empty();
        } catch (RocksDBException e) {
            throw failure.apply(e);
        }
    }

    /** Whether one seek shows that the range holds nothing. It gives up rather than wade through deleted keys. */
    public boolean isSurelyEmpty(KeyRange range) {
        try (Slice end = new Slice(range.to());
                ReadOptions bounded = optionsFor(range, end).setMaxSkippableInternalKeys(100);
                RocksIterator iterator = db.newIterator(bounded)) {
            iterator.seek(range.from());
            iterator.status();
            return !iterator.isValid();
        } catch (RocksDBException gaveUp) {
            return false;
        }
    }

    /** The keys at which files begin, in order. They cut the data into parts of similar size. */
    public List<byte[]> fileStarts() {
        return db.getLiveFilesMetaData().stream()
                .map(LiveFileMetaData::smallestKey)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    @Override
    public void close() {
        options.close();
        db.releaseSnapshot(snapshot);
        onClose.run();
    }

    /** A range within one prefix lets the bloom filters skip the files that lack it. */
    private ReadOptions optionsFor(KeyRange range, Slice end) {
        return new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateUpperBound(end)
                .setTotalOrderSeek(!range.hasOnePrefix(RowStore.PREFIX_BYTES));
    }

    /** Stands before the first key until {@link #next} is called. */
    public final class Cursor implements AutoCloseable {
        private final Slice end;
        private final ReadOptions bounded;
        private final RocksIterator iterator;
        private byte @Nullable [] start;

        private Cursor(KeyRange range, boolean cache) {
            start = range.from();
            end = new Slice(range.to());
            bounded = optionsFor(range, end).setFillCache(cache);
            iterator = db.newIterator(bounded);
        }

        public boolean next() {
            if (start == null) {
                iterator.next();
            } else {
                iterator.seek(start);
                start = null;
            }
            if (iterator.isValid()) {
                return true;
            }
            try {
                // A damaged block ends the iteration too, and must not pass for the end of the range.
                iterator.status();
                return false;
            } catch (RocksDBException e) {
                throw failure.apply(e);
            }
        }

        public byte[] key() {
            return iterator.key();
        }

        public byte[] value() {
            return iterator.value();
        }

        @Override
        public void close() {
            iterator.close();
            bounded.close();
            end.close();
        }
    }
}
