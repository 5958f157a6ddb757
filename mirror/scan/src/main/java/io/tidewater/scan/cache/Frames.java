package io.tidewater.scan.cache;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap, in frames of one size, so that it cannot fragment. It is taken from the system as it is first needed, and
 * given back only once nothing can reach this pool. So a late reader of a frame meets other bytes, and never unmapped memory.
 */
final class Frames {
    static final int BYTES = 2048;

    private static final int SLAB_SHIFT = 14;
    private static final int SLAB_FRAMES = 1 << SLAB_SHIFT;
    private static final Cleaner CLEANER = Cleaner.create();

    private final int mostFrames;

    /** An entry is written before any of its frames is handed out. */
    private final MemorySegment[] slabs;

    private @Nullable Arena arena;
    private int madeFrames;
    private int[] free = {};
    private int freeCount;

    Frames(long mostBytes) {
        mostFrames = Math.clamp(mostBytes / BYTES, 0, 1 << 30);
        slabs = new MemorySegment[Math.ceilDiv(mostFrames, SLAB_FRAMES)];
    }

    /** Null if too few are left. */
    synchronized int @Nullable [] take(int count) {
        boolean mayGrow = true;
        while (freeCount < count && madeFrames < mostFrames && mayGrow) {
            mayGrow = addSlab();
        }
        if (freeCount < count) {
            return null;
        }
        freeCount -= count;
        return Arrays.copyOfRange(free, freeCount, freeCount + count);
    }

    synchronized void giveBack(int[] frames) {
        System.arraycopy(frames, 0, free, freeCount, frames.length);
        freeCount += frames.length;
    }

    synchronized long usedBytes() {
        return (long) BYTES * (madeFrames - freeCount);
    }

    void write(int[] frames, byte[] source, int length) {
        try {
            for (int i = 0, at = 0; at < length; i++, at += BYTES) {
                MemorySegment.copy(
                        source,
                        at,
                        slab(frames[i]),
                        ValueLayout.JAVA_BYTE,
                        start(frames[i]),
                        Math.min(BYTES, length - at));
            }
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Copies some of the bytes that the frames hold end to end. */
    void read(int[] frames, int from, byte[] target, int at, int length) {
        try {
            for (int done = 0, count; done < length; done += count) {
                int next = (from + done) / BYTES;
                int frame = frames[next++];
                int skipped = (from + done) % BYTES;
                count = BYTES - skipped;
                while (count < length - done && frames[next] == frames[next - 1] + 1 && start(frames[next]) > 0) {
                    next++;
                    count += BYTES;
                }
                count = Math.min(count, length - done);
                MemorySegment.copy(
                        slab(frame), ValueLayout.JAVA_BYTE, start(frame) + skipped, target, at + done, count);
            }
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private MemorySegment slab(int frame) {
        return slabs[frame >>> SLAB_SHIFT];
    }

    private static long start(int frame) {
        return (long) (frame & (SLAB_FRAMES - 1)) * BYTES;
    }

    /** Returns false if the system has no memory for it. */
    private boolean addSlab() {
        if (arena == null) {
            arena = Arena.ofShared();
            CLEANER.register(this, arena::close);
        }
        int count = Math.min(SLAB_FRAMES, mostFrames - madeFrames);
        MemorySegment slab = NativeMemory.allocate((long) count * BYTES, arena);
        if (slab == null) {
            return false;
        }
        slabs[madeFrames >>> SLAB_SHIFT] = slab;
        if (free.length < madeFrames + count) {
            free = Arrays.copyOf(free, Math.min(mostFrames, 2 * madeFrames + count));
        }
        for (int i = 0; i < count; i++) {
            free[freeCount++] = madeFrames++;
        }
        return true;
    }
}
