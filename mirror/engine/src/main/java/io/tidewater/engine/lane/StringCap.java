package io.tidewater.engine.lane;

import io.tidewater.engine.Job;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;

/** The longest string that may enter one query while it runs in the node's own process. {@link StringCaps} derives it. */
public final class StringCap {
    /** The quick lane has no threads of its own, so DuckDB calls back on the thread that bound this. */
    public static final ScopedValue<StringCap> CURRENT = ScopedValue.newInstance();

    private static final int HUGE_BYTES = 2 << 20;

    private final int bytes;
    private volatile int excess;

    StringCap(int bytes) {
        this.bytes = bytes;
    }

    /** Whether a run has met a longer string, as the next probably would. */
    public boolean isExceeded() {
        return excess > 0;
    }

    /** Whether that string was so long that the query is no quick one. */
    public boolean hasMetHugeString() {
        return excess > HUGE_BYTES;
    }

    public boolean admits(Job.Call call) {
        // A char takes at most three bytes.
        return bytes > 0
                && !isExceeded()
                && call.parameters().stream()
                        .noneMatch(value -> value instanceof String text && 3L * text.length() > bytes);
    }

    static void check(int length) {
        if (CURRENT.isBound() && length > CURRENT.get().bytes) {
            CURRENT.get().excess = length;
            throw new IllegalStateException("A string is too long for the node's own process");
        }
    }

    static void check(Batch batch) {
        if (!CURRENT.isBound()) {
            return;
        }
        for (ColumnVector column : batch.columns()) {
            if (column instanceof BytesVector strings && strings.data().length > CURRENT.get().bytes) {
                check(longest(strings, batch.size()));
            }
        }
    }

    private static int longest(BytesVector strings, int rows) {
        int longest = 0;
        if (strings.entryCount() > rows) {
            for (int row = 0; row < rows; row++) {
                longest = Math.max(longest, strings.length(row));
            }
            return longest;
        }
        int[] offsets = strings.offsets();
        for (int entry = 1; entry < offsets.length; entry++) {
            longest = Math.max(longest, offsets[entry] - offsets[entry - 1]);
        }
        return longest;
    }
}
