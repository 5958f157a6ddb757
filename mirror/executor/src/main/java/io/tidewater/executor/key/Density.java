package io.tidewater.executor.key;

/** Says when one table of keys is better an array with a place for each possible key than a hash table. */
final class Density {
    /** So many places stay in a core's own cache, however few are taken. */
    private static final int CACHED_PLACES = 1 << 16;

    private static final int FREE_PLACES = 256;
    private static final int MOST_PLACES = 1 << 27;
    private static final int PLACES_PER_ROW = 4;
    private static final int PLACES_PER_KEY = 10;
    private static final int PAGED_PLACES_PER_KEY = 16;
    private static final int ROWS_FOR_PAGES = 1 << 14;
    private static final int MOST_PAGES = 1 << 22;

    private final int expectedKeys;
    private long rows;
    private long dueRows;

    /**
     * @param expectedKeys 0 if that is not known
     * @param lookups the rows that will only be looked for
     */
    Density(int expectedKeys, long lookups) {
        this.expectedKeys = expectedKeys;
        rows = lookups / PLACES_PER_ROW;
    }

    /** Counts rows that are about to be added. True whenever they have doubled, and so may repay an array that they did not before. */
    boolean isDueAfter(int more) {
        rows += more;
        boolean due = rows > dueRows;
        dueRows = due ? 2 * rows : dueRows;
        return due;
    }

    /** Whether the rows so far repay clearing so many places, and those are not mostly free. */
    boolean allows(long places, int keys) {
        return places <= Math.min(FREE_PLACES + PLACES_PER_ROW * rows, MOST_PLACES)
                && places <= Math.max(CACHED_PLACES, (long) PLACES_PER_KEY * Math.max(keys, expectedKeys));
    }

    /** Whether they repay a list of so many pages. */
    boolean allowsPages(long pages) {
        return rows >= ROWS_FOR_PAGES && pages <= Math.min(PLACES_PER_ROW * rows, MOST_PAGES);
    }

    /** Whether pages with so many places are not mostly free. */
    static boolean allowsPaged(int places, int keys) {
        return places <= Math.min(CACHED_PLACES + (long) PAGED_PLACES_PER_KEY * keys, MOST_PLACES);
    }

    /** For how many keys a table makes room that is full with so many. */
    int roomAfter(int keys) {
        return keys < expectedKeys ? expectedKeys : Math.multiplyExact(keys, keys < CACHED_PLACES ? 4 : 2);
    }

    /** A power of two, of which so many keys take at most half. */
    static int hashPlaces(int keys) {
        return Math.multiplyExact(Integer.highestOneBit(keys - 1), 4);
    }
}
