package io.tidewater.dialect.collation;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Utf8Builder;
import io.tidewater.dialect.value.Utf8Spans;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The order of glibc's {@code strcoll}, which PostgreSQL uses. The keys of {@code strxfrm} will not do: in en_US they
 * put {@code -1B} before {@code 1-B}, and {@code strcoll} does the reverse.
 */
final class LibcOrder implements Order {
    private final LibcTables tables;
    private final LibcLevel[] levels;

    /** The characters of ASCII that are elements by themselves, unless a character beyond ASCII follows. */
    private final boolean[] alone = new boolean[LibcLevel.ASCII];

    /** For those, their {@link LibcLevel#forwardCode} on the first level. */
    private final byte[] letters = new byte[LibcLevel.ASCII];

    /** Whether a common beginning in ASCII has no bearing on the first level. */
    private final boolean asciiIsPlain;

    private LibcOrder(LibcTables tables) {
        this.tables = tables;
        int[] elements = new int[LibcLevel.ASCII];
        for (int c = 1; c < elements.length; c++) {
            var _ = tables.read(new byte[] {(byte) c}, 0, 1, elements, c);
            alone[c] = !tables.joinsAscii(c);
        }
        levels = new LibcLevel[tables.levels()];
        Arrays.setAll(levels, level -> new LibcLevel(tables, level, elements));
        for (int c = 1; c < letters.length; c++) {
            letters[c] = alone[c] && !tables.countsPositions(0, 0) ? levels[0].forwardCode(c) : 0;
        }
        asciiIsPlain =
                IntStream.range(1, LibcLevel.ASCII).allMatch(c -> alone[c] && !tables.isBackward(elements[c], 0));
    }

    /** The mirror holds UTF-8, whichever encoding the name has. */
    static Optional<Order> open(String locale) {
        return LibcTables.open(locale.replaceFirst("^([^.@]*)(\\.[^@]*)?", "$1.UTF-8"))
                .map(tables -> tables.levels() == 0 ? BYTES : new LibcOrder(tables));
    }

    @Override
    public String key(String text) {
        return Work.briefly(() -> Objects.requireNonNull(Utf8Spans.written(text, keys())));
    }

    @Override
    public Utf8Spans.Writer keys() {
        return new Utf8Spans.Writer() {
            private LibcLevel.Text text = new LibcLevel.Text(0);

            @Override
            public boolean write(byte[] bytes, int from, int to, Utf8Builder key) {
                if (text.elements.length < to - from) {
                    text = new LibcLevel.Text(to - from);
                }
                split(bytes, from, to, text);
                for (LibcLevel level : levels) {
                    level.append(text, key);
                }
                return true;
            }
        };
    }

    private void split(byte[] bytes, int from, int to, LibcLevel.Text text) {
        int[] elements = text.elements;
        text.isAscii = asciiIsPlain && Utf8Spans.isAscii(bytes, from, to);
        if (text.isAscii) {
            for (int i = 0; i < to - from; i++) {
                elements[i] = ~bytes[from + i];
            }
            text.count = to - from;
            return;
        }
        int count = 0;
        for (int at = from; at < to; count++) {
            if (isAmidAscii(bytes, at, to) && alone[bytes[at]]) {
                elements[count] = ~bytes[at++];
            } else {
                at = tables.read(bytes, at, to, elements, count);
            }
        }
        text.count = count;
    }

    private static boolean isAmidAscii(byte[] text, int at, int to) {
        return text[at] >= 0 && (at + 1 == to || text[at + 1] >= 0);
    }

    @Override
    public int compare(byte[] left, int leftFrom, int leftTo, byte[] right, int rightFrom, int rightTo) {
        int same = asciiIsPlain ? Arrays.mismatch(left, leftFrom, leftTo, right, rightFrom, rightTo) : 0;
        // The last of the common characters may join the one after it.
        int skipped = same > 1 && Utf8Spans.isAscii(left, leftFrom, leftFrom + same) ? same - 1 : 0;
        int i = leftFrom + skipped;
        int j = rightFrom + skipped;
        while (i < leftTo && j < rightTo && isAmidAscii(left, i, leftTo) && isAmidAscii(right, j, rightTo)) {
            int a = letters[left[i]];
            int b = letters[right[j]];
            if (a == 0 || b == 0) {
                break;
            } else if (a == b) {
                i++;
                j++;
            } else if (a == LibcLevel.WEIGHTLESS) {
                i++;
            } else if (b == LibcLevel.WEIGHTLESS) {
                j++;
            } else {
                return a - b;
            }
        }
        int found = compareFirstLevel(left, i, leftTo, right, j, rightTo);
        return found != 0 ? found : Order.super.compare(left, leftFrom, leftTo, right, rightFrom, rightTo);
    }

    /** Most texts differ early on that level. Whatever is less plain gives 0, and is left to the keys. */
    private int compareFirstLevel(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
        if (tables.countsPositions(0, 0)) {
            return 0;
        }
        int[] pair = new int[2];
        int i = aFrom;
        int j = bFrom;
        while (i < aTo && j < bTo) {
            int nextI = tables.read(a, i, aTo, pair, 0);
            int nextJ = tables.read(b, j, bTo, pair, 1);
            if (tables.isBackward(pair[0], 0) || tables.isBackward(pair[1], 0)) {
                return 0;
            }
            int found = tables.compareFirstWeights(pair[0], pair[1]);
            int leftLength = tables.firstWeightLength(pair[0]);
            int rightLength = tables.firstWeightLength(pair[1]);
            if (found != 0 || (leftLength != rightLength && leftLength > 0 && rightLength > 0)) {
                return found;
            }
            i = rightLength == 0 && leftLength > 0 ? i : nextI;
            j = leftLength == 0 && rightLength > 0 ? j : nextJ;
        }
        return Boolean.compare(weighs(a, i, aTo), weighs(b, j, bTo));
    }

    /** Whether the rest of a text plainly has a weight on the first level. */
    private boolean weighs(byte[] text, int from, int to) {
        int[] element = new int[1];
        for (int at = from; at < to; ) {
            at = tables.read(text, at, to, element, 0);
            if (tables.isBackward(element[0], 0)) {
                return false;
            } else if (tables.hasWeight(element[0], 0)) {
                return true;
            }
        }
        return false;
    }
}
