package io.tidewater.executor.vector;

import io.tidewater.base.HeapShare;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lends long arrays until the end of a run, as an {@link Arena} does short ones until the end of a block. Held sides and tables of
 * groups would otherwise live just long enough for the collector to copy them. Outside {@link #during}, each array is new.
 *
 * <p>An array has at least the length that is asked for, and just that length if it is a power of two.
 */
public final class Loans implements AutoCloseable {
    /** Under test even short ones are lent, so that whoever counts on a length or on zeros gets a wrong answer. */
    private static final int SHORTEST = Loans.class.desiredAssertionStatus() ? 2 : 2048;

    /** A run that asks for more of one length does so for each block, and is better served by the collector. */
    private static final int MOST_ALIKE = 64;

    /** Of all arrays together, lent or not. */
    private static final long MOST_BYTES = HeapShare.LENT_ARRAYS.bytes();

    private static final ScopedValue<Loans> CURRENT = ScopedValue.newInstance();

    private enum Kind {
        LONGS(Long.BYTES, long[]::new),
        INTS(Integer.BYTES, int[]::new),
        BYTES(1, byte[]::new);

        final int elementBytes;

        @SuppressWarnings("ImmutableEnumChecker") // It only makes arrays.
        final IntFunction<Object> maker;

        Kind(int elementBytes, IntFunction<Object> maker) {
            this.elementBytes = elementBytes;
            this.maker = maker;
        }
    }

    private record Shelf(long arrayBytes, Deque<Object> idle) {}

    private record Loan(Shelf shelf, Object array) {}

    /** By the logarithm of the length, and then the kind. It is the lock for all that is static. */
    private static final List<Shelf> SHELVES = Stream.iterate(0, shift -> shift < Integer.SIZE, shift -> shift + 1)
            .flatMap(shift -> Stream.of(Kind.values())
                    .map(kind -> new Shelf((long) kind.elementBytes << shift, new ArrayDeque<>(0))))
            .toList();

    private static final int KINDS = Kind.values().length;
    private static long idleBytes;
    private static long lentBytes;

    private final List<Loan> lent = new ArrayList<>(0);
    private int[] lentOfShelves = {};

    /** Runs a task on this thread. Several threads may borrow at once. */
    public <T extends @Nullable Object> T during(Supplier<T> task) {
        return ScopedValue.where(CURRENT, this).call(task::get);
    }

    /** For another thread, which must have ended the task before this one's loans end. */
    public static Runnable shared(Runnable task) {
        Loans loans = CURRENT.isBound() ? CURRENT.get() : null;
        return loans == null ? task : () -> ScopedValue.where(CURRENT, loans).run(task);
    }

    /** The same values in a form that outlasts the loans. Not for use {@link #during} them. */
    public Vector kept(Vector values) {
        if (lent.isEmpty()) {
            return values;
        }
        var copy = Appender.sharingStrings(values.representation(), values.size());
        copy.addAll(values);
        return copy.vector();
    }

    @Override
    public void close() {
        if (lent.isEmpty()) {
            return;
        }
        lent.forEach(loan -> Arena.spoilUnderTest(loan.array));
        synchronized (SHELVES) {
            for (Loan loan : lent) {
                loan.shelf.idle.push(loan.array);
                lentBytes -= loan.shelf.arrayBytes;
                idleBytes += loan.shelf.arrayBytes;
            }
            lent.clear();
        }
    }

    /** It holds whatever its last user left in it, as do those of the next two. */
    public static long[] longs(int length) {
        return borrow(Kind.LONGS, length) instanceof long[] array ? array : new long[length];
    }

    public static int[] ints(int length) {
        return borrow(Kind.INTS, length) instanceof int[] array ? array : new int[length];
    }

    static byte[] bytes(int length) {
        return borrow(Kind.BYTES, length) instanceof byte[] array ? array : new byte[length];
    }

    public static long[] zeroLongs(int length) {
        return grown(new long[0], length);
    }

    public static int[] zeroInts(int length) {
        return grown(new int[0], length);
    }

    /** A copy that is filled up with zeros. */
    public static long[] grown(long[] values, int length) {
        if (!(borrow(Kind.LONGS, length) instanceof long[] array)) {
            return Arrays.copyOf(values, length);
        }
        Arrays.fill(array, copy(values, array), array.length, 0);
        return array;
    }

    public static int[] grown(int[] values, int length) {
        if (!(borrow(Kind.INTS, length) instanceof int[] array)) {
            return Arrays.copyOf(values, length);
        }
        Arrays.fill(array, copy(values, array), array.length, 0);
        return array;
    }

    private static int copy(Object from, Object to) {
        int count = Math.min(Array.getLength(from), Array.getLength(to));
        System.arraycopy(from, 0, to, 0, count);
        return count;
    }

    private static @Nullable Object borrow(Kind kind, int length) {
        if (length < SHORTEST || length > Integer.MAX_VALUE / 2 || !CURRENT.isBound()) {
            return null;
        }
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
        int place = KINDS * shift + kind.ordinal();
        Shelf shelf = SHELVES.get(place);
        Loans loans = CURRENT.get();
        Object array;
        synchronized (SHELVES) {
            if (loans.lentOfShelves.length == 0) {
                loans.lentOfShelves = new int[SHELVES.size()];
            }
            if (loans.lentOfShelves[place] == MOST_ALIKE) {
                return null;
            }
            loans.lentOfShelves[place]++;
            array = shelf.idle.poll();
            if (array != null) {
                idleBytes -= shelf.arrayBytes;
            } else if (!makeRoom(shelf.arrayBytes)) {
                return null;
            }
        }
        array = array != null ? array : kind.maker.apply(1 << shift);
        synchronized (SHELVES) {
            lentBytes += shelf.arrayBytes;
            loans.lent.add(new Loan(shelf, array));
        }
        return array;
    }

    /** Drops idle arrays from the shelves that hold most. */
    private static boolean makeRoom(long bytes) {
        if (lentBytes + bytes > MOST_BYTES) {
            return false;
        }
        while (idleBytes + lentBytes + bytes > MOST_BYTES) {
            Shelf fullest = SHELVES.getFirst();
            for (Shelf shelf : SHELVES) {
                fullest = shelf.arrayBytes * shelf.idle.size() > fullest.arrayBytes * fullest.idle.size()
                        ? shelf
                        : fullest;
            }
            fullest.idle.removeLast();
            idleBytes -= fullest.arrayBytes;
        }
        return true;
    }
}
