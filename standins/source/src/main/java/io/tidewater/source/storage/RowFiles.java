package io.tidewater.source.storage;

import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks a copy of a {@link RowStore} without changing it. Each check throws a {@link StorageException}. */
public final class RowFiles {
    /** With a limit, RocksDB opens only a few tables at its start. */
    private static final int OPEN_FILES = 20;

    static {
        RocksDB.loadLibrary();
    }

    private RowFiles() {}

    /** RocksDB never changes a table file, but it may append to the others. */
    public static boolean isTable(Path file) {
        return file.toString().endsWith(".sst");
    }

    /** Reads every block. */
    public static void verifyTable(Path file) {
        try (Options options = options();
                SstFileReader table = new SstFileReader(options)) {
            table.open(file.toString());
            table.verifyChecksum();
        } catch (RocksDBException e) {
            throw new StorageException(e);
        }
    }

    /** Reads the list of tables. */
    public static void verifyManifest(Path directory) {
        try (Options options = options().setMaxOpenFiles(OPEN_FILES).setSkipStatsUpdateOnDbOpen(true)) {
            RocksDB.openReadOnly(options, directory.toString()).close();
        } catch (RocksDBException e) {
            throw new StorageException(e);
        }
    }

    private static Options options() {
        return new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
    }
}
