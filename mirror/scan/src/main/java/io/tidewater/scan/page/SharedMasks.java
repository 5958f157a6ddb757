package io.tidewater.scan.page;

import io.tidewater.base.HeapShare;
import io.tidewater.scan.cache.Recent;
import io.tidewater.table.page.Directory;
import org.jspecify.annotations.Nullable;

/** The masks that queries have just made, each of some neighbouring rows of a page. One holds only for the view that it was made in. */
public final class SharedMasks {
    private static final long MOST_BYTES = Math.min(8 << 20, HeapShare.RECENT_READS.bytes() / 3);

    /** @param view see {@link IndexView#identity} */
    record Range(Object view, long runId, Directory directory, int page, int first, int end) {}

    private final Recent<Range, HiddenRows> recent = new Recent<>(MOST_BYTES);

    @Nullable
    HiddenRows get(Range rows) {
        return recent.get(rows);
    }

    void put(Range rows, HiddenRows hidden) {
        recent.put(rows, hidden, HiddenRows.BYTES);
    }
}
