package io.tidewater.scan.cache;

import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes outside the heap. Nobody pins them: a reader copies what it needs, such as one block of a column, and then sees
 * whether they were evicted meanwhile. So no reader can hold memory against the cache, or use bytes that have been freed.
 */
public final class Piece implements Block {
    private final Frames pool;
    private final int length;
    private final long weight;
    private final int[] frames;
    private final AtomicBoolean freed = new AtomicBoolean();

    /** In place of frames, if the pool had none. */
    private final byte @Nullable [] onHeap;

    Piece(Frames pool, int[] frames, byte @Nullable [] onHeap, int length, long weight) {
        this.pool = pool;
        this.frames = frames;
        this.onHeap = onHeap;
        this.length = length;
        this.weight = weight;
    }

    public int length() {
        return length;
    }

    /** After false, the target holds rubbish there. */
    @Override
    public boolean copyTo(int from, byte[] target, int at, int count) {
        Objects.checkFromIndexSize(from, count, length);
        if (onHeap != null) {
            System.arraycopy(onHeap, from, target, at, count);
            return true;
        }
        pool.read(frames, from, target, at, count);
        // The frames get their next owner only after the flag is set, so whoever has seen that owner's bytes sees it
        // too.
        VarHandle.loadLoadFence();
        return !freed.get();
    }

    @Override
    public long retainedBytes() {
        return weight;
    }

    @Override
    public void evicted() {
        if (!freed.getAndSet(true)) {
            pool.giveBack(frames);
        }
    }
}
