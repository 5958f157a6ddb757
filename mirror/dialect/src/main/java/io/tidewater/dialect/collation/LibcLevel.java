package io.tidewater.dialect.collation;

import com.google.common.primitives.Booleans;
import io.tidewater.dialect.value.Utf8Builder;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Spells one level of a key in ASCII. Each number that the weights of printable ASCII begin with has a code of one byte. Any other
 * is spelled as the code before it, a mark that sorts after all else, and how far beyond that code it lies.
 *
 * <p>An element that is one character of ASCII may be given as that character's complement.
 */
final class LibcLevel {
    static final int ASCII = 128;

    private static final int LEAST = Order.END + 1;

    // These sort after all codes. Where positions count, the first stands for each weightless element, and the second
    // joins one element's numbers.
    private static final char GAP = 125;
    private static final char AND = 126;
    private static final char BEYOND = 127;

    static final byte WEIGHTLESS = -1;

    private static final int RADIX = ASCII - LEAST;

    private final LibcTables tables;
    private final int level;
    private final int[] asciiElements;

    /** The numbers that have codes, ascending. */
    private final int[] coded;

    /** For each character whose weight is one such number, its code. Otherwise {@link #WEIGHTLESS} or 0. */
    private final byte[] codes = new byte[ASCII];

    private final boolean[] backward = new boolean[ASCII];
    private final boolean asciiIsForward;

    LibcLevel(LibcTables tables, int level, int[] asciiElements) {
        this.tables = tables;
        this.level = level;
        this.asciiElements = asciiElements;
        coded = IntStream.concat(
                        IntStream.of(0),
                        IntStream.rangeClosed(' ', '~')
                                .flatMap(c -> Arrays.stream(tables.weight(asciiElements[c], level))
                                        .limit(1)))
                .distinct()
                .sorted()
                .toArray();
        for (int c = 1; c < ASCII; c++) {
            int[] weight = tables.weight(asciiElements[c], level);
            int found = weight.length == 1 ? Arrays.binarySearch(coded, weight[0]) : -1;
            codes[c] = (byte) (weight.length == 0 ? WEIGHTLESS : found < 0 ? 0 : LEAST + found);
            backward[c] = tables.isBackward(asciiElements[c], level);
        }
        asciiIsForward = !Booleans.contains(backward, true);
    }

    /** One text's elements, and room to work on as many. */
    static final class Text {
        final int[] elements;
        private final int[] arranged;
        private final byte[] codes;
        int count;

        /** Whether all are given as complements. */
        boolean isAscii;

        Text(int capacity) {
            elements = new int[capacity];
            arranged = new int[capacity];
            codes = new byte[capacity];
        }
    }

    void append(Text text, Utf8Builder key) {
        boolean forward = text.isAscii && asciiIsForward;
        int length = forward ? text.count : arrange(text.elements, text.count, text.arranged);
        int[] compared = forward ? text.elements : text.arranged;
        boolean positions = length > 0 && tables.countsPositions(level == 0 ? 0 : whole(text.elements[0]), level);
        int count = text.isAscii ? translate(compared, length, text.codes) : -1;
        if (count == length || (count >= 0 && !positions)) {
            key.append(text.codes, 0, count);
        } else {
            appendEach(compared, length, positions, key);
        }
        key.append(Order.END);
    }

    /** Writes the codes of characters and returns their number, or -1 if one lacks a code. No branch depends on the text. */
    private int translate(int[] complements, int length, byte[] out) {
        int count = 0;
        int lacking = 0;
        for (int i = 0; i < length; i++) {
            byte code = codes[~complements[i]];
            out[count] = code;
            count += ~code >>> 31;
            lacking |= Byte.toUnsignedInt(code) - 1;
        }
        return lacking < 0 ? -1 : count;
    }

    private void appendEach(int[] elements, int length, boolean positions, Utf8Builder key) {
        int gap = 0;
        for (int i = 0; i < length; i++) {
            int element = elements[i];
            int code = element < 0 ? codes[~element] : 0;
            if (code > 0 && gap == 0) {
                key.append((char) code);
            } else if (hasWeight(element)) {
                key.repeat((byte) GAP, gap);
                gap = 0;
                appendWeight(tables.weight(whole(element), level), positions, key);
            } else if (positions) {
                gap++;
            }
        }
    }

    private void appendWeight(int[] weight, boolean positions, Utf8Builder key) {
        for (int i = 0; i < weight.length; i++) {
            if (positions && i > 0) {
                key.append(AND);
            }
            int found = Arrays.binarySearch(coded, weight[i]);
            int before = found < 0 ? -found - 2 : found;
            key.append((char) (LEAST + before));
            if (found < 0) {
                int distance = Objects.checkIndex(weight[i] - coded[before], RADIX * RADIX * RADIX);
                key.append(BEYOND);
                key.append((char) (LEAST + distance / RADIX / RADIX));
                key.append((char) (LEAST + distance / RADIX % RADIX));
                key.append((char) (LEAST + distance % RADIX));
            }
        }
    }

    private int whole(int element) {
        return element < 0 ? asciiElements[~element] : element;
    }

    private boolean isBackward(int element) {
        return element < 0 ? backward[~element] : tables.isBackward(element, level);
    }

    private boolean hasWeight(int element) {
        return element < 0 ? codes[~element] != WEIGHTLESS : tables.hasWeight(element, level);
    }

    /** The code of a character that is compared forward, or {@link #WEIGHTLESS}. Otherwise 0. */
    byte forwardCode(int character) {
        return backward[character] ? 0 : codes[character];
    }

    /**
     * Lists the elements in the order in which a level compares them, and returns how many it does. A run of backward
     * elements should simply be reversed, but strcoll departs from that in two ways, and PostgreSQL with it.
     */
    private int arrange(int[] elements, int count, int[] compared) {
        int length = 0;
        int bookmark = 0;
        for (int start = 0, end = 0; start < count; start = ++end) {
            while (end < count && isBackward(elements[end])) {
                end++;
            }
            if (end > start) {
                compared[length++] = elements[end - 1];
                // It passes over the last element but one unless the run ends the text. And it reads the others from
                // its bookmark, which weightless elements just before the run have not moved.
                for (int i = end - start - (end == count ? 2 : 3); i >= 0; i--) {
                    compared[length++] = elements[bookmark + i];
                }
            }
            if (end < count) {
                compared[length++] = elements[end];
                bookmark = end > start || hasWeight(elements[end]) ? end + 1 : bookmark;
            }
        }
        return length;
    }
}
