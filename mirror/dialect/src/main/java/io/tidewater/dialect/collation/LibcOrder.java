package io.tidewater.dialect.collation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * The order of glibc's {@code strcoll}, which PostgreSQL uses. The keys of {@code strxfrm} will not do: in en_US they
 * put {@code -1B} before {@code 1-B}, and {@code strcoll} does the reverse.
 */
final class LibcOrder implements Order {
    private static final int FIRST = END + 1;

    /** A gap is written as characters, which must stay below the surrogates. */
    private static final int LONG_GAP = 0xD000;

    private final LibcTables tables;

    private LibcOrder(LibcTables tables) {
        this.tables = tables;
    }

    /** The mirror holds UTF-8, whichever encoding the name has. */
    static Optional<Order> open(String locale) {
        return LibcTables.open(locale.replaceFirst("^([^.@]*)(\\.[^@]*)?", "$1.UTF-8"))
                .map(tables -> tables.levels() == 0 ? BYTES : new LibcOrder(tables));
    }

    @Override
    public String key(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        int[] elements = new int[bytes.length];
        int count = tables.split(bytes, elements);
        int[] compared = new int[count];
        var key = new StringBuilder(8 * count + tables.levels());
        for (int level = 0; level < tables.levels(); level++) {
            int length = arrange(elements, count, level, compared);
            if (length > 0 && tables.countsPositions(level == 0 ? 0 : elements[0], level)) {
                appendWithGaps(compared, length, level, key);
            } else {
                for (int i = 0; i < length; i++) {
                    tables.appendWeight(compared[i], level, FIRST, key);
                }
            }
            key.append(END);
        }
        return key.toString();
    }

    /** Most texts differ early on the first level. Whatever is less plain than that is left to the keys. */
    @Override
    public int compare(String left, String right) {
        if (left.equals(right)) {
            return 0;
        }
        byte[] a = left.getBytes(UTF_8);
        byte[] b = right.getBytes(UTF_8);
        int[] pair = new int[2];
        boolean plain = !tables.countsPositions(0, 0);
        for (int i = 0, j = 0; plain && i < a.length && j < b.length; ) {
            int nextI = tables.read(a, i, pair, 0);
            int nextJ = tables.read(b, j, pair, 1);
            if (tables.isBackward(pair[0], 0) || tables.isBackward(pair[1], 0)) {
                break;
            }
            int found = tables.compareFirstWeights(pair[0], pair[1]);
            if (found != 0) {
                return found;
            }
            int leftLength = tables.firstWeightLength(pair[0]);
            int rightLength = tables.firstWeightLength(pair[1]);
            plain = leftLength == rightLength || leftLength == 0 || rightLength == 0;
            i = rightLength == 0 && leftLength > 0 ? i : nextI;
            j = leftLength == 0 && rightLength > 0 ? j : nextJ;
            if (plain && (i == a.length ? j < b.length && weighs(b, j) : j == b.length && weighs(a, i))) {
                return i == a.length ? -1 : 1;
            }
        }
        return Order.super.compare(left, right);
    }

    /** Whether the element at a place comes next on the first level. */
    private boolean weighs(byte[] text, int at) {
        int[] element = new int[1];
        var _ = tables.read(text, at, element, 0);
        return tables.hasWeight(element[0], 0) && !tables.isBackward(element[0], 0);
    }

    /**
     * Lists the elements in the order in which a level compares them, and returns how many it does. A run of backward
     * elements should simply be reversed, but strcoll departs from that in two ways, and PostgreSQL with it.
     */
    private int arrange(int[] elements, int count, int level, int[] compared) {
        int length = 0;
        int bookmark = 0;
        for (int start = 0, end = 0; start < count; start = ++end) {
            while (end < count && tables.isBackward(elements[end], level)) {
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
                bookmark = end > start || tables.hasWeight(elements[end], level) ? end + 1 : bookmark;
            }
        }
        return length;
    }

    private void appendWithGaps(int[] compared, int length, int level, StringBuilder key) {
        int gap = 0;
        for (int i = 0; i < length; i++) {
            if (!tables.hasWeight(compared[i], level)) {
                gap++;
            } else {
                key.repeat(FIRST + LONG_GAP, gap / LONG_GAP).append((char) (FIRST + gap % LONG_GAP));
                tables.appendWeight(compared[i], level, FIRST, key);
                key.append(END);
                gap = 0;
            }
        }
    }
}
