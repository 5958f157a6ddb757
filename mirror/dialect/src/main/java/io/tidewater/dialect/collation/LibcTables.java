package io.tidewater.dialect.collation;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The collation tables of one of this machine's glibc locales. A text is a series of elements, each one or more
 * characters, and each element has a weight on every level.
 */
final class LibcTables {
    private static final int LC_COLLATE = 3;
    private static final int BACKWARD = 2;
    private static final int POSITION = 4;
    private static final int SECTION_SHIFT = 24;

    /** A locale is mapped once and never freed. */
    private static final Map<String, Optional<LibcTables>> OPENED = new ConcurrentHashMap<>();

    /** The first items of {@code nl_langinfo} for LC_COLLATE, in order. */
    private enum Item {
        LEVELS,
        DIRECTIONS,
        BY_FIRST_BYTE,
        WEIGHTS,
        SEQUENCES,
        BY_RANGE
    }

    private final int levels;
    private final MemorySegment directions;
    private final MemorySegment byFirstByte;
    private final MemorySegment weights;
    private final MemorySegment sequences;
    private final MemorySegment byRange;

    private LibcTables(MemorySegment locale) {
        levels = (int) item(locale, Item.LEVELS).address();
        directions = item(locale, Item.DIRECTIONS);
        byFirstByte = item(locale, Item.BY_FIRST_BYTE);
        weights = item(locale, Item.WEIGHTS);
        sequences = item(locale, Item.SEQUENCES);
        byRange = item(locale, Item.BY_RANGE);
    }

    /** Empty if the locale is not installed, or the C library is not glibc. */
    static Optional<LibcTables> open(String name) {
        return OPENED.computeIfAbsent(name, _ -> {
            if (Linker.nativeLinker()
                    .defaultLookup()
                    .find("gnu_get_libc_version")
                    .isEmpty()) {
                return Optional.empty();
            }
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment locale = call(
                        "newlocale",
                        FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS, ADDRESS),
                        1 << LC_COLLATE,
                        arena.allocateFrom(name),
                        MemorySegment.NULL);
                return locale.address() == 0 ? Optional.empty() : Optional.of(new LibcTables(locale));
            }
        });
    }

    /** None if the locale orders by bytes. */
    int levels() {
        return levels;
    }

    /** Whether a run of such elements is compared from its end on this level. */
    boolean isBackward(int element, int level) {
        return (direction(element, level) & BACKWARD) != 0;
    }

    /** Whether it matters on this level how many weightless elements come before each of the others. */
    boolean countsPositions(int element, int level) {
        return (direction(element, level) & POSITION) != 0;
    }

    boolean hasWeight(int element, int level) {
        return unsigned(weights, place(element, level)) > 0;
    }

    /** The numbers that make up the element's weight. The tables spell each as UTF-8 would a character. */
    int[] weight(int element, int level) {
        long at = place(element, level);
        int[] numbers = new int[unsigned(weights, at)];
        int count = 0;
        for (long end = at + numbers.length; at < end; count++) {
            int first = unsigned(weights, ++at);
            int length = Integer.numberOfLeadingZeros(~(first << 24));
            numbers[count] = first & (0x7f >> length);
            for (int i = 1; i < length; i++) {
                numbers[count] = numbers[count] << 6 | (unsigned(weights, ++at) & 0x3f);
            }
        }
        return Arrays.copyOf(numbers, count);
    }

    /** Whether this character of ASCII can form one element with another such that follows it, as in Czech's "ch". */
    boolean joinsAscii(int character) {
        for (long entry = -byFirstByte.getAtIndex(JAVA_INT, character); entry > 0; entry = entryAfter(entry)) {
            if (unsigned(sequences, entry + Integer.BYTES) == 0) {
                return false;
            } else if (unsigned(sequences, entry + Integer.BYTES + 1) <= Byte.MAX_VALUE) {
                return true;
            }
        }
        return false;
    }

    /** Stores the element that starts at a place, and returns where it ends. */
    int read(byte[] text, int at, int end, int[] elements, int index) {
        int found = byFirstByte.getAtIndex(JAVA_INT, Byte.toUnsignedInt(text[at]));
        elements[index] = found;
        return at + 1 + (found >= 0 ? 0 : findSequence(-found, text, at + 1, end, elements, index));
    }

    /** Compares the first level's weights of two elements, as far as both go. */
    int compareFirstWeights(int left, int right) {
        long a = place(left, 0);
        long b = place(right, 0);
        int length = Math.min(unsigned(weights, a), unsigned(weights, b));
        int found = 0;
        for (int i = 1; i <= length && found == 0; i++) {
            found = unsigned(weights, a + i) - unsigned(weights, b + i);
        }
        return found;
    }

    int firstWeightLength(int element) {
        return unsigned(weights, place(element, 0));
    }

    /**
     * Walks the entries that share a first byte. Each is an element and the bytes that must follow, or else a negated
     * place in {@link #byRange} and the least and greatest bytes that may. The last entry asks for none.
     *
     * @return how many more bytes the element takes
     */
    private int findSequence(long entry, byte[] text, int at, int end, int[] elements, int index) {
        while (true) {
            int value = sequences.get(JAVA_INT, entry);
            int length = unsigned(sequences, entry + Integer.BYTES);
            long least = entry + Integer.BYTES + 1;
            long greatest = value >= 0 ? least : least + length;
            if (at + length <= end) {
                long beyond = distance(least, text, at, length);
                if (beyond == 0 || (value < 0 && beyond > 0 && distance(greatest, text, at, length) <= 0)) {
                    elements[index] = value >= 0 ? value : byRange.getAtIndex(JAVA_INT, beyond - value);
                    return length;
                }
            }
            entry = entryAfter(entry);
        }
    }

    private long entryAfter(long entry) {
        int bytes = unsigned(sequences, entry + Integer.BYTES) * (sequences.get(JAVA_INT, entry) >= 0 ? 1 : 2);
        return (entry + 2 * Integer.BYTES + bytes) & -Integer.BYTES;
    }

    /** How far the text's bytes lie after an entry's, as numbers. Of a far distance only the sign is right. */
    private long distance(long bytes, byte[] text, int at, int length) {
        long distance = 0;
        for (int i = 0; i < length && Math.abs(distance) < Integer.MAX_VALUE; i++) {
            distance = (distance << Byte.SIZE) + Byte.toUnsignedInt(text[at + i]) - unsigned(sequences, bytes + i);
        }
        return distance;
    }

    /** The place of the weight's length, which its bytes follow. */
    private long place(int element, int level) {
        long at = element & ((1 << SECTION_SHIFT) - 1);
        for (int i = 0; i < level; i++) {
            at += 1 + unsigned(weights, at);
        }
        return at;
    }

    private int direction(int element, int level) {
        return unsigned(directions, (long) (element >> SECTION_SHIFT) * levels + level);
    }

    private static int unsigned(MemorySegment table, long at) {
        return Byte.toUnsignedInt(table.get(JAVA_BYTE, at));
    }

    @SuppressWarnings({"restricted", "EnumOrdinal"})
    private static MemorySegment item(MemorySegment locale, Item item) {
        return call(
                        "nl_langinfo_l",
                        FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS),
                        LC_COLLATE << Short.SIZE | item.ordinal(),
                        locale)
                .reinterpret(Integer.MAX_VALUE);
    }

    @SuppressWarnings("restricted")
    private static MemorySegment call(String function, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
        try {
            return (MemorySegment) handle.invokeWithArguments(arguments);
        } catch (Throwable t) {
            throw new IllegalStateException("Could not call " + function, t);
        }
    }
}
