package io.tidewater.scan.index;

import io.tidewater.base.HeapShare;
import io.tidewater.scan.cache.Recent;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import org.jspecify.annotations.Nullable;

/** What queries have just read of pages. A dashboard's panels want the same ones, and each read of a file is a call of the system. */
final class SharedChunks implements PageReader.Shared {
    private static final long MOST_BYTES = Math.min(16 << 20, HeapShare.RECENT_READS.bytes() * 2 / 3);

    private record Range(Directory part, int offset, int length) {}

    private final Recent<Range, byte[]> recent = new Recent<>(MOST_BYTES);

    @Override
    public byte @Nullable [] get(Directory part, int offset, int length) {
        return recent.get(new Range(part, offset, length));
    }

    @Override
    public void put(Directory part, int offset, int length, byte[] bytes) {
        recent.put(new Range(part, offset, length), bytes, bytes.length);
    }
}
