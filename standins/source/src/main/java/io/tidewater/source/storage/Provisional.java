package io.tidewater.source.storage;

import io.tidewater.source.storage.RowBatch.Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored value written by a transaction that was still open: the row before and after it, either of which may be
 * absent. Who may see which depends on that transaction's fate, so neither its commit nor its rollback has to touch its
 * rows. While it is open, the value is also its lock on the row.
 *
 * <p>A plain stored value is just a row, and no row starts with the byte that marks this form.
 */
public final class Provisional {
    private static final byte MARK = (byte) 0xFF;
    private static final int LENGTH_AT = 1 + Long.BYTES;
    private static final int HEADER_BYTES = LENGTH_AT + Integer.BYTES;

    private Provisional() {}

    public static boolean is(byte[] stored) {
        return stored[0] == MARK;
    }

    public static long writer(byte[] stored) {
        return ByteBuffer.wrap(stored).getLong(1);
    }

    public static byte @Nullable [] after(byte[] stored) {
        return slice(stored, HEADER_BYTES, endOfAfter(stored));
    }

    public static byte @Nullable [] before(byte[] stored) {
        return slice(stored, endOfAfter(stored), stored.length);
    }

    /** The value's parts. An empty span stands for an absent row. */
    static List<Span> of(long writer, Span after, Span before) {
        ByteBuffer header =
                ByteBuffer.allocate(HEADER_BYTES).put(MARK).putLong(writer).putInt(after.length());
        return List.of(Span.of(header.array()), after, before);
    }

    private static int endOfAfter(byte[] stored) {
        return HEADER_BYTES + ByteBuffer.wrap(stored).getInt(LENGTH_AT);
    }

    private static byte @Nullable [] slice(byte[] stored, int from, int to) {
        return from == to ? null : Arrays.copyOfRange(stored, from, to);
    }
}
