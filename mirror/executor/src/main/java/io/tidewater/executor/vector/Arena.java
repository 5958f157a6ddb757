package io.tidewater.executor.vector;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends arrays to the code that computes one block of rows, and takes them all back for the next. So they stay in the processor's
 * cache, and are no garbage. A lent array holds whatever its last user left in it. Outside {@link #lendTo}, each array is new, or one of the {@link Loans}.
 *
 * <p>The entries of strings are never lent, and nor are the bits of nulls.
 */
public final class Arena {
    /** A dozen columns of so many rows fit a core's own cache. */
    public static final int BLOCK_ROWS = 2048;

    /** A join can multiply a block's rows. */
    private static final int LONGEST = 32 * BLOCK_ROWS;

    private static final long MOST_BYTES = 4 << 20;

    private static final long MOST_IDLE = Math.min(
            2L * Runtime.getRuntime().availableProcessors(),
            Runtime.getRuntime().maxMemory() / 64 / MOST_BYTES);

    /** Under test, arrays are spoilt as they come back, so that whoever has kept one gets a wrong answer. */
    private static final boolean SPOILS = Arena.class.desiredAssertionStatus();

    private static final int SPOILT = -0x5b01175b;

    private static final ScopedValue<Arena> CURRENT = ScopedValue.newInstance();
    private static final Deque<Arena> IDLE = new ArrayDeque<>();

    /** Arrays of one length, of which the first are lent. */
    private static final class Shelf {
        Object[] arrays = new Object[2];
        int count;
        int lent;

        @Nullable
        Shelf lentBefore;
    }

    /** By the logarithm of their length. */
    private final @Nullable Shelf[] longShelves = new Shelf[Integer.SIZE];

    private final @Nullable Shelf[] intShelves = new Shelf[Integer.SIZE];

    /** By their length. */
    private final @Nullable Shelf[] exactShelves = new Shelf[BLOCK_ROWS + 1];

    private @Nullable Shelf lastLent;
    private long bytes;
    private boolean lends;

    private Arena() {}

    /** Runs a task that has an arena for itself. */
    public static void open(Consumer<Arena> task) {
        Arena idle;
        synchronized (IDLE) {
            idle = IDLE.poll();
        }
        Arena arena = idle == null ? new Arena() : idle;
        ScopedValue.where(CURRENT, arena).run(() -> task.accept(arena));
        synchronized (IDLE) {
            if (IDLE.size() < MOST_IDLE) {
                IDLE.push(arena);
            }
        }
    }

    /** Nothing that the task computes may be used after it, unless that is copied or made {@link #forKeeping}. */
    public void lendTo(Runnable block) {
        lends = true;
        try {
            block.run();
        } finally {
            lends = false;
            takeBack();
        }
    }

    /** Computes something that outlasts the block at hand. */
    public static <T> T forKeeping(Supplier<T> task) {
        Arena arena = lending();
        if (arena == null) {
            return task.get();
        }
        arena.lends = false;
        try {
            return task.get();
        } finally {
            arena.lends = true;
        }
    }

    /** With at least so many elements. */
    public static long[] longs(int length) {
        Arena arena = length == 0 || length > LONGEST ? null : lending();
        if (arena == null) {
            return Loans.longs(length);
        }
        int shift = shiftFor(length);
        return (long[]) arena.lend(arena.longShelves, shift, 1 << shift, Long.BYTES, long[]::new);
    }

    /** With zeros in at least so many elements. */
    public static long[] zeroLongs(int length) {
        long[] zeros = longs(length);
        Arrays.fill(zeros, 0, length, 0);
        return zeros;
    }

    /** With at least so many elements. */
    public static int[] atLeastInts(int length) {
        Arena arena = length == 0 || length > LONGEST ? null : lending();
        if (arena == null) {
            return Loans.ints(length);
        }
        int shift = shiftFor(length);
        return (int[]) arena.lend(arena.intShelves, shift, 1 << shift, Integer.BYTES, int[]::new);
    }

    /** With zeros in at least so many elements. */
    public static int[] atLeastZeroInts(int length) {
        int[] zeros = atLeastInts(length);
        Arrays.fill(zeros, 0, length, 0);
        return zeros;
    }

    private static int shiftFor(int length) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
    }

    /** With exactly so many elements, as a selection has. Of the many lengths, fewer are at hand and in the processor's cache. */
    public static int[] ints(int length) {
        Arena arena = length > BLOCK_ROWS ? null : lending();
        return arena == null
                ? new int[length]
                : (int[]) arena.lend(arena.exactShelves, length, length, Integer.BYTES, int[]::new);
    }

    /** With exactly so many zeros. */
    public static int[] zeroInts(int length) {
        int[] zeros = ints(length);
        Arrays.fill(zeros, 0);
        return zeros;
    }

    private static @Nullable Arena lending() {
        Arena arena = CURRENT.isBound() ? CURRENT.get() : null;
        return arena != null && arena.lends ? arena : null;
    }

    private Object lend(@Nullable Shelf[] shelves, int place, int length, int elementBytes, IntFunction<Object> maker) {
        Shelf shelf = shelves[place];
        if (shelf == null || shelf.lent == shelf.count) {
            if (bytes > MOST_BYTES) {
                return maker.apply(length);
            } else if (shelf == null) {
                shelf = new Shelf();
                shelves[place] = shelf;
            } else if (shelf.count == shelf.arrays.length) {
                shelf.arrays = Arrays.copyOf(shelf.arrays, 2 * shelf.count);
            }
            shelf.arrays[shelf.count] = maker.apply(length);
            shelf.count++;
            bytes += (long) elementBytes * length;
        }
        if (shelf.lent == 0) {
            shelf.lentBefore = lastLent;
            lastLent = shelf;
        }
        return shelf.arrays[shelf.lent++];
    }

    /** A full arena starts anew, since it may be full of lengths that are no longer asked for. */
    private void takeBack() {
        for (Shelf shelf = lastLent; shelf != null; shelf = shelf.lentBefore) {
            for (int i = 0; SPOILS && i < shelf.lent; i++) {
                spoilUnderTest(shelf.arrays[i]);
            }
            shelf.lent = 0;
        }
        lastLent = null;
        if (bytes > MOST_BYTES) {
            Arrays.fill(longShelves, null);
            Arrays.fill(intShelves, null);
            Arrays.fill(exactShelves, null);
            bytes = 0;
        }
    }

    static void spoilUnderTest(Object array) {
        if (SPOILS) {
            switch (array) {
                case long[] longs -> Arrays.fill(longs, SPOILT);
                case int[] ints -> Arrays.fill(ints, SPOILT);
                default -> Arrays.fill((byte[]) array, (byte) SPOILT);
            }
        }
    }
}
