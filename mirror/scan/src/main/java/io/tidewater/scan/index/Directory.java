package io.tidewater.scan.index;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.DataFile;
import java.util.AbstractList;
import java.util.RandomAccess;

/** The pages of a part. Each is decoded when it is asked for, since it then takes seven times the memory, and a search meets few. */
final class Directory extends AbstractList<PageBounds> implements RandomAccess {
    private final DataFile part;
    private final byte[] bytes;
    private final int[] starts;

    Directory(DataFile part, byte[] bytes) {
        this.part = part;
        this.bytes = bytes;
        starts = IndexPages.starts(part, bytes);
    }

    int retainedBytes() {
        return 64 + bytes.length + Integer.BYTES * starts.length;
    }

    @Override
    public PageBounds get(int index) {
        return new PageBounds(IndexPages.page(part, bytes, starts[index]));
    }

    @Override
    public int size() {
        return starts.length;
    }
}
