package io.tidewater.source.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** RocksDB's own keys and values at one moment. */
final class RocksSnapshot implements AutoCloseable {
    private final RocksDB db;
    private final Snapshot snapshot;
    private final ReadOptions options;

    RocksSnapshot(RocksDB db) {
        this.db = db;
        snapshot = db.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot);
    }

    byte @Nullable [] get(byte[] key, ValueReader values) throws RocksDBException {
        return values.read(target -> db.get(options, key, target));
    }

    Iterator iterate(KeyRange range, UnaryOperator<ReadOptions> adjust) {
        return new Iterator(range, adjust);
    }

    List<byte[]> fileStarts() {
        return db.getLiveFilesMetaData().stream()
                .map(LiveFileMetaData::smallestKey)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    @Override
    public void close() {
        options.close();
        db.releaseSnapshot(snapshot);
    }

    /** Each move returns the key that it reaches, or null at the end. */
    final class Iterator implements AutoCloseable {
        private final byte[] from;
        private final Slice start;
        private final Slice end;
        private final ReadOptions bounded;
        private final RocksIterator iterator;

        private Iterator(KeyRange range, UnaryOperator<ReadOptions> adjust) {
            from = range.from();
            start = new Slice(from);
            end = new Slice(range.to());
            // A range within one prefix lets the bloom filters skip the files that lack it.
            bounded = adjust.apply(new ReadOptions()
                    .setSnapshot(snapshot)
                    .setIterateLowerBound(start)
                    .setIterateUpperBound(end)
                    .setTotalOrderSeek(!range.hasOnePrefix(RowStore.PREFIX_BYTES)));
            iterator = db.newIterator(bounded);
        }

        byte @Nullable [] first() throws RocksDBException {
            iterator.seek(from);
            return key();
        }

        byte @Nullable [] last() throws RocksDBException {
            iterator.seekToLast();
            return key();
        }

        byte @Nullable [] next() throws RocksDBException {
            iterator.next();
            return key();
        }

        byte[] value(ValueReader values) throws RocksDBException {
            return Objects.requireNonNull(values.read(iterator::value));
        }

        private byte @Nullable [] key() throws RocksDBException {
            if (iterator.isValid()) {
                return iterator.key();
            }
            // A damaged block ends the iteration too, and must not pass for the end of the range.
            iterator.status();
            return null;
        }

        @Override
        public void close() {
            iterator.close();
            bounded.close();
            start.close();
            end.close();
        }
    }
}
