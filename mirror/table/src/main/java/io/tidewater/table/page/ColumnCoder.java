package io.tidewater.table.page;

import com.google.common.primitives.Ints;
import io.tidewater.table.codec.Words;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Turns one column's strings into the codes of its dictionary, page by page, for one thread. A page gets codes if at most three in
 * four of its stretches bring a new string. So unique values and keys stay out, however often neighbours repeat them.
 */
final class ColumnCoder {
    /** After a page that got no codes, so many times its rows pass before new strings are counted again. */
    private static final int PATIENCE = 8;

    private static final int FEW_STRETCHES = 64;
    /** Marks a string that the page brings. */
    private static final int NEW = -1;

    private final StringTable dictionary;
    /** For the codes of each table that rows have come in, those of the dictionary plus one, or zero. */
    private final Map<StringTable, int[]> translations = new WeakHashMap<>();

    private int[] brought = {};
    private long rowsToSkip;

    ColumnCoder(StringTable dictionary) {
        this.dictionary = dictionary;
    }

    /** Decides for all rows together whether their new strings get codes. */
    void learn(ColumnBuffer column) {
        StringTable source = column.table();
        if (source != null && !source.equals(dictionary)) {
            var _ = admit(column, column.codes(), source, translationOf(source));
        }
    }

    private int[] translationOf(StringTable source) {
        int[] known = translations.get(source);
        if (known == null || known.length < source.size()) {
            known = Arrays.copyOf(known == null ? new int[0] : known, source.size() + source.size() / 8);
            translations.put(source, known);
        }
        return known;
    }

    /** Gives each row that is not NULL its code, or returns false. */
    boolean code(ColumnBuffer column, long[] codes) {
        StringTable source = column.table();
        if (dictionary.equals(source)) {
            int[] given = column.codes();
            for (int row = 0; row < column.size(); row++) {
                codes[row] = given[row];
            }
            return true;
        }
        if (source != null) {
            return translate(column, column.codes(), source, translationOf(source), codes);
        }
        if (rowsToSkip > 0) {
            rowsToSkip -= column.size();
            return false;
        }
        StringTable own = Dictionaries.newTable();
        int[] given = new int[column.size()];
        boolean coded = intern(column, own, given)
                && own.size() > 0
                && translate(column, given, own, new int[own.size()], codes);
        rowsToSkip = coded || own.size() < FEW_STRETCHES ? 0 : (long) PATIENCE * column.size();
        return coded;
    }

    /** Returns whether the dictionary has them all. */
    private static boolean translateKnown(int[] given, int rows, int[] known, long[] codes) {
        int signs = 0;
        for (int row = 0; row < rows; row++) {
            int code = known[given[row]] - 1;
            codes[row] = code;
            signs |= code;
        }
        return signs >= 0;
    }

    private static boolean intern(ColumnBuffer column, StringTable into, int[] codes) {
        byte[] data = column.data();
        for (int row = 0, last = -1; row < column.size(); row++) {
            if (!column.isNull(row)) {
                int start = column.start(row);
                int length = column.length(row);
                boolean repeats = last >= 0
                        && column.length(last) == length
                        && Words.equal(data, start, data, column.start(last), length);
                codes[row] = repeats ? codes[last] : into.intern(data, start, length);
                if (codes[row] == StringTable.NONE) {
                    return false;
                }
                last = row;
            }
        }
        return true;
    }

    private boolean translate(ColumnBuffer column, int[] given, StringTable source, int[] known, long[] codes) {
        if (translateKnown(given, column.size(), known, codes)) {
            return true;
        }
        boolean coded = admit(column, given, source, known);
        // Only NULL rows can be left without a code.
        var _ = coded && translateKnown(given, column.size(), known, codes);
        return coded;
    }

    /** Adds the rows' new strings to the dictionary and to the known ones, unless they are too many. */
    private boolean admit(ColumnBuffer column, int[] given, StringTable source, int[] known) {
        StringTable.Storage entries = source.storage();
        int[] offsets = entries.offsets();
        int stretches = 0;
        int count = 0;
        long broughtBytes = 0;
        for (int row = 0, last = -1; row < column.size(); row++) {
            int code = given[row];
            if (!column.isNull(row)) {
                stretches += code == last ? 0 : 1;
                last = code;
                if (known[code] == 0) {
                    int found = dictionary.find(entries.data(), offsets[code], offsets[code + 1] - offsets[code]);
                    known[code] = found == StringTable.NONE ? NEW : found + 1;
                    if (found == StringTable.NONE) {
                        brought = Ints.ensureCapacity(brought, count + 1, count);
                        brought[count++] = code;
                        broughtBytes += offsets[code + 1] - offsets[code];
                    }
                }
            }
        }
        boolean coded = stretches > 0 && 4L * count <= 3L * stretches && dictionary.hasRoom(count, broughtBytes);
        for (int i = 0; i < count; i++) {
            int code = brought[i];
            // Another thread may have taken the last room.
            known[code] =
                    coded ? 1 + dictionary.intern(entries.data(), offsets[code], offsets[code + 1] - offsets[code]) : 0;
            coded = known[code] != 0;
        }
        return coded;
    }
}
