package io.tidewater.table.vector;

import io.tidewater.base.HeapShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lends arrays until it is closed, so that a scan makes no garbage for each row. They hold whatever their last user left in them.
 * It serves one thread at a time, and can be used again after closing. If it is never closed, the collector takes its arrays.
 */
public final class Scratch implements AutoCloseable {
    /** A vector's size is its array's length, so only arrays for a full row group are kept. */
    public static final int ROWS = 16_384;

    /** Gives new arrays of just the length asked for, which may be kept for good. */
    public static final Scratch NONE = new Scratch(null);

    private static final int FEWEST_BYTES_SHIFT = 11;
    private static final int MOST_BYTES_SHIFT = 22;
    private static final long POOL_BYTES = Math.min(HeapShare.SCRATCH_ARRAYS.bytes(), 32 << 20);

    private static final Pool<long[]> VALUES = new Pool<>(long[]::new, ROWS, Long.BYTES);
    private static final Pool<int[]> CODES = new Pool<>(int[]::new, ROWS, Integer.BYTES);
    private static final Pool<int[]> OFFSETS = new Pool<>(int[]::new, ROWS + 1, Integer.BYTES);
    private static final List<Pool<byte[]>> BYTES = IntStream.rangeClosed(FEWEST_BYTES_SHIFT, MOST_BYTES_SHIFT)
            .mapToObj(shift -> new Pool<>(byte[]::new, 1 << shift, Byte.BYTES))
            .toList();

    /** Free arrays of one length. The last to come back goes out first, since the processor may still have it cached. */
    private static final class Pool<T> {
        private final Deque<T> free = new ArrayDeque<>();
        private final IntFunction<T> maker;
        private final int length;
        private final long capacity;

        Pool(IntFunction<T> maker, int length, int elementBytes) {
            this.maker = maker;
            this.length = length;
            capacity = POOL_BYTES / elementBytes / length;
        }

        T take() {
            T array;
            synchronized (this) {
                array = free.poll();
            }
            return array == null ? maker.apply(length) : array;
        }

        synchronized void giveBack(T array) {
            if (free.size() < capacity) {
                free.push(array);
            }
        }
    }

    private final @Nullable List<Runnable> returns;

    public Scratch() {
        this(new ArrayList<>());
    }

    private Scratch(@Nullable List<Runnable> returns) {
        this.returns = returns;
    }

    public long[] longs(int length) {
        return returns != null && length == ROWS ? borrow(VALUES, returns) : new long[length];
    }

    public int[] ints(int length) {
        return returns != null && (length == ROWS || length == ROWS + 1)
                ? borrow(length == ROWS ? CODES : OFFSETS, returns)
                : new int[length];
    }

    public byte[] atLeastBytes(int length) {
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
        return returns != null && shift >= FEWEST_BYTES_SHIFT && shift <= MOST_BYTES_SHIFT && 1L << shift <= POOL_BYTES
                ? borrow(BYTES.get(shift - FEWEST_BYTES_SHIFT), returns)
                : new byte[length];
    }

    private static <T> T borrow(Pool<T> pool, List<Runnable> returns) {
        T array = pool.take();
        returns.add(() -> pool.giveBack(array));
        return array;
    }

    @Override
    public void close() {
        if (returns != null) {
            returns.forEach(Runnable::run);
            returns.clear();
        }
    }
}
