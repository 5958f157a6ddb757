package io.tidewater.catalog;

import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.state.Extent;
import java.util.Arrays;

/** The bytes behind one of an Iceberg table's file names. */
sealed interface Content {
    int length();

    byte[] read(Environment environment, ObjectStore store, int offset, int count);

    /** Metadata and deletion vectors, which exist only here. */
    record Derived(byte[] bytes) implements Content {
        @Override
        public int length() {
            return bytes.length;
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            return Arrays.copyOfRange(bytes, offset, offset + count);
        }
    }

    /** A Parquet file in the bucket, which may be a range of a pack. */
    record Stored(Extent extent) implements Content {
        @Override
        public int length() {
            return extent.length();
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            return new Extent(extent.object(), extent.offset() + offset, count).read(environment, store);
        }
    }
}
