package io.tidewater.capture.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.MergeOperator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WriteOptions;

/** A sorted map in a folder of capture's disk, opened at its first use. Thread-safe. */
public final class LocalStore implements AutoCloseable {
    private static final int FILTER_BITS_PER_KEY = 10;

    /** Values of this size are stored apart, so that sorting the keys does not rewrite them. */
    private static final int LARGE_VALUE_BYTES = 4096;

    /** After each deletion of a range, the next read sorts all those that the write buffer holds. */
    private static final int RANGES_PER_BUFFER = 1000;

    public interface Action<T> {
        T run(RocksDB map, WriteOptions writes) throws RocksDBException;
    }

    private record Open(RocksDB map, WriteOptions writes, List<AbstractNativeReference> parts) {}

    private final Path folder;
    private final boolean lasts;

    /** A use after closing would crash the process. */
    private final ReadWriteLock uses = new ReentrantReadWriteLock();

    private volatile @Nullable Open open;
    private volatile boolean damaged;
    private boolean closed;

    private LocalStore(Path folder, boolean lasts) {
        this.folder = folder;
        this.lasts = lasts;
    }

    /** It starts empty, and is deleted when closed. A merge appends to a key's value. */
    public static LocalStore temporary(Path folder) {
        return new LocalStore(folder, false);
    }

    /**
     * A crash keeps its writes up to some point: without a power cut, at least to the last {@code flushWal}. A merge adds
     * little-endian longs.
     */
    static LocalStore lasting(Path folder) {
        return new LocalStore(folder, true);
    }

    /** Of temporary stores in this folder, which a crash has left. */
    static void deleteLeftovers(Path parent) {
        try {
            MoreFiles.deleteDirectoryContents(Files.createDirectories(parent), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw failed(parent, e);
        }
    }

    boolean exists() {
        return Files.exists(folder);
    }

    @CanIgnoreReturnValue
    public <T> T use(Action<T> action) {
        uses.readLock().lock();
        try {
            if (closed) {
                throw new CancellationException();
            }
            Open current = open;
            current = current == null ? open() : current;
            return action.run(current.map(), current.writes());
        } catch (RocksDBException e) {
            // Damage has many codes: a file that is gone or cannot be read is a plain I/O error.
            if (e.getStatus() == null || e.getStatus().getSubCode() != Status.SubCode.NoSpace) {
                damaged = true;
            }
            throw failed(folder, e);
        } catch (IOException e) {
            throw failed(folder, e);
        } finally {
            uses.readLock().unlock();
        }
    }

    private synchronized Open open() throws IOException, RocksDBException {
        Open current = open;
        if (current == null) {
            if (!lasts) {
                wipe();
            }
            Files.createDirectories(folder);
            RocksDB.loadLibrary();
            MergeOperator merge = lasts ? new UInt64AddOperator() : new StringAppendOperator("");
            var filter = new BloomFilter(FILTER_BITS_PER_KEY);
            Options options = new Options()
                    .setCreateIfMissing(true)
                    .setAvoidFlushDuringShutdown(true)
                    .setMergeOperator(merge)
                    .setManualWalFlush(true)
                    // Otherwise threads that write at once spend most of their time waiting for each other.
                    .setUnorderedWrite(!lasts)
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setMaxWriteBufferNumber(3)
                    .setMemtableMaxRangeDeletions(RANGES_PER_BUFFER)
                    .setEnableBlobFiles(true)
                    .setMinBlobSize(LARGE_VALUE_BYTES)
                    .setMaxBackgroundJobs(4)
                    .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
            WriteOptions writes = new WriteOptions().setDisableWAL(!lasts);
            current =
                    new Open(RocksDB.open(options, folder.toString()), writes, List.of(writes, options, filter, merge));
            open = current;
        }
        return current;
    }

    private void wipe() throws IOException {
        if (exists()) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public void close() {
        uses.writeLock().lock();
        try {
            closed = true;
            Open current = open;
            open = null;
            if (current != null) {
                current.map().close();
                current.parts().forEach(AbstractNativeReference::close);
            }
            // Only now, so that nobody goes on with a map that has lost its contents.
            if (damaged || (current != null && !lasts)) {
                damaged = false;
                wipe();
            }
        } catch (IOException e) {
            throw failed(folder, e);
        } finally {
            uses.writeLock().unlock();
        }
    }

    private static UserError failed(Path folder, Exception cause) {
        return new UserError(
                "Cannot use the folder %s, which is only a cache and may be deleted: %s"
                        .formatted(folder, cause.getMessage()),
                cause);
    }
}
