package io.tidewater.scan.cache;

import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import java.util.List;

/** A file's bytes. The defaults suit a file that is held in memory. */
@FunctionalInterface
public interface FileBytes extends ByteSource {
    /** Starts fetching the range in the background. */
    default void readAhead(int from, int length) {}

    /** Whether reading the range would not wait for the store. */
    default boolean holds(int from, int length) {
        return true;
    }

    /** The same bytes for one reader. It fetches these ranges now, and keeps them out of every cache. */
    default FileBytes passing(List<ByteRange> ranges) {
        return passing(ranges, 0);
    }

    /** The same in borrowed arrays, if there are readers that will each {@link #finish}. */
    default FileBytes passing(List<ByteRange> ranges, int readers) {
        return this;
    }

    /** One of those readers has done. After the last, the fetched ranges are gone. */
    default void finish() {}

    /** Drops what is cached. The file can still be read. */
    default void release() {}

    /** Some of them have failed their checksum. */
    default void suspect() {}
}
