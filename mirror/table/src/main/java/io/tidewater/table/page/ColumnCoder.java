package io.tidewater.table.page;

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

    private long rowsToSkip;

    ColumnCoder(StringTable dictionary) {
        this.dictionary = dictionary;
    }

    /** Decides for all rows together whether their new strings get codes. */
    void learn(ColumnBuffer column) {
        StringTable source = column.table();
        if (source != null && !source.equals(dictionary) && bringsAny(column, translationOf(source))) {
            var _ = code(column, new long[column.size()]);
        }
    }

    private static boolean bringsAny(ColumnBuffer column, int[] known) {
        int[] codes = column.codes();
        for (int row = 0; row < column.size(); row++) {
            if (known[codes[row]] == 0 && !column.isNull(row)) {
                return true;
            }
        }
        return false;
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
        if (source != null) {
            int[] given = column.codes();
            if (!source.equals(dictionary) && translateKnown(given, column.size(), translationOf(source), codes)) {
                return true;
            }
            for (int row = 0; row < column.size(); row++) {
                codes[row] = given[row];
            }
            if (source.equals(dictionary)) {
                return true;
            }
            return translate(column, source, translationOf(source), codes);
        }
        if (rowsToSkip > 0) {
            rowsToSkip -= column.size();
            return false;
        }
        StringTable own = Dictionaries.newTable();
        boolean coded = intern(column, own, codes) && translate(column, own, new int[own.size()], codes);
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

    private static boolean intern(ColumnBuffer column, StringTable into, long[] codes) {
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

    private boolean translate(ColumnBuffer column, StringTable source, int[] known, long[] codes) {
        StringTable.Storage entries = source.storage();
        int stretches = 0;
        int brought = 0;
        long broughtBytes = 0;
        for (int row = 0, last = -1; row < column.size(); row++) {
            int code = (int) codes[row];
            if (code != last && !column.isNull(row)) {
                last = code;
                stretches++;
                if (known[code] == 0) {
                    int length = entries.offsets()[code + 1] - entries.offsets()[code];
                    int found = dictionary.find(entries.data(), entries.offsets()[code], length);
                    known[code] = found == StringTable.NONE ? NEW : found + 1;
                    brought += found == StringTable.NONE ? 1 : 0;
                    broughtBytes += found == StringTable.NONE ? length : 0;
                }
            }
        }
        boolean coded = stretches > 0 && 4L * brought <= 3L * stretches && dictionary.hasRoom(brought, broughtBytes);
        for (int row = 0; row < column.size(); row++) {
            int code = (int) codes[row];
            if (!column.isNull(row)) {
                if (known[code] == NEW) {
                    int start = entries.offsets()[code];
                    // Another thread may have taken the last room.
                    known[code] = coded
                            ? 1 + dictionary.intern(entries.data(), start, entries.offsets()[code + 1] - start)
                            : 0;
                    coded = known[code] != 0;
                }
                codes[row] = known[code] - 1L;
            }
        }
        return coded;
    }
}
