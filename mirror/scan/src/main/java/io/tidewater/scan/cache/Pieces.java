package io.tidewater.scan.cache;

import io.tidewater.base.Environment;
import io.tidewater.base.HeapShare;
import java.util.Arrays;

/** The cache of {@link Piece}s: a budget that evicts them, and the memory that they lie in. */
public final class Pieces {
    /** What a piece's owner and its slot keep on the heap, about. */
    private static final int HEAP_PER_PIECE = 768;

    /** A new piece takes its frames before it evicts others, and those are freed a moment later. */
    private static final int SLACK_SHARE = 32;

    private static final int[] NO_FRAMES = {};

    private final BoundedCache budget;
    private final Frames frames;

    /** No piece counts as less, which bounds their number, and so the heap that they take. */
    private final long leastWeight;

    public Pieces(long capacityBytes, Environment environment) {
        budget = BoundedCache.byWorth(capacityBytes, environment);
        frames = new Frames(capacityBytes + capacityBytes / SLACK_SHARE);
        leastWeight = capacityBytes / Math.max(1, HeapShare.PIECE_HANDLES.bytes() / HEAP_PER_PIECE);
    }

    public BoundedCache budget() {
        return budget;
    }

    /** What pieces hold outside the heap just now. */
    public long offHeapBytes() {
        return frames.usedBytes();
    }

    /** A copy of the first so many bytes. It must go into a slot of the {@link #budget}, which frees it. */
    public Piece copyOf(byte[] bytes, int length) {
        int count = Math.ceilDiv(length, Frames.BYTES);
        long weight = Math.max(leastWeight, (long) count * Frames.BYTES);
        // One that might evict itself stays on the heap, where its first reader can finish with it.
        int[] taken = weight > budget.capacityBytes() / 8 ? null : frames.take(count);
        if (taken == null) {
            return new Piece(frames, NO_FRAMES, Arrays.copyOf(bytes, length), length, weight);
        }
        frames.write(taken, bytes, length);
        return new Piece(frames, taken, null, length, weight);
    }
}
