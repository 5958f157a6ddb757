package io.tidewater.executor.vector;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a number for each entry of a dictionary that a row has held, from block to block until another dictionary comes. Its
 * cost goes by those entries, however many others the dictionary has. Null counts as one more entry.
 */
public final class EntryMap {
    private static final int FIRST_PLACES = Long.SIZE;

    /** An entry is looked for at its own code first, so few are displaced while most places are free. */
    private static final int PLACES_PER_ENTRY = 4;

    private static final int MULTIPLIER = 0x9e3779b1;

    /** Until it has a number, a new entry has this and its place among the new ones. */
    private static final int NEW = Integer.MIN_VALUE;

    /** Each has an entry's tag above its number. A place whose tag is below {@link #firstTag} is free. */
    private long[] places = new long[FIRST_PLACES];

    private @Nullable Object dictionary;

    /** That of the dictionary's first entry. Each dictionary has tags of its own, so that nothing need be cleared for it. */
    private long firstTag = 1;

    private long endTag = 1;
    private int used;
    private boolean knowsNull;
    private int numberOfNull;

    /** Whether it remembers the entries of these values' dictionary. */
    @SuppressWarnings("ReferenceEquality") // A dictionary is known by its identity.
    public boolean isOf(Codes values) {
        return dictionary == values.dictionary();
    }

    public void forget() {
        dictionary = null;
    }

    /**
     * Gives each row its entry's number.
     *
     * @param numbersOf gives the numbers of the ascending rows that are the first to hold their entries, from -1 up. It is called at most once.
     */
    public void map(Codes values, int[] numbers, UnaryOperator<int[]> numbersOf) {
        enter(values);
        int[] codes = values.codes();
        if (used == 0 && values.nulls() == null && values.entryCount() <= FIRST_PLACES) {
            numberFew(values, numbersOf);
        }
        int from = values.nulls() == null ? mapKnown(codes, 0, values.size(), numbers) : 0;
        if (from == values.size()) {
            return;
        }
        int[] open = Arena.atLeastInts(values.size() - from);
        int[] fresh = Arena.atLeastInts(values.size() - from);
        int openCount = 0;
        int freshCount = 0;
        for (int i = 0, missed = mapRest(values, from, numbers, open); i < missed; i++) {
            int row = open[i];
            long place = places[codes[row] & (places.length - 1)];
            numbers[row] = values.isNull(row)
                    ? ofNull(NEW + freshCount)
                    : place >>> Integer.SIZE == firstTag + codes[row]
                            ? (int) place
                            : ofEntry(codes[row], NEW + freshCount);
            fresh[freshCount] = row;
            freshCount += numbers[row] == NEW + freshCount ? 1 : 0;
            open[openCount] = row;
            openCount += (numbers[row] + 1) >>> 31;
        }
        if (freshCount == 0) {
            return;
        }
        // If that fails, entries have places but no numbers.
        forget();
        int[] given = numbersOf.apply(Selections.first(fresh, freshCount));
        dictionary = values.dictionary();
        for (int i = 0; i < freshCount; i++) {
            if (values.isNull(fresh[i])) {
                numberOfNull = given[i];
            } else {
                places[placeOf(codes[fresh[i]])] = placeFor(codes[fresh[i]], given[i]);
            }
        }
        for (int i = 0; i < openCount; i++) {
            numbers[open[i]] = given[numbers[open[i]] - NEW];
        }
    }

    /** For a small new dictionary, such as a CASE makes for each block. All its rows would be missed. */
    private void numberFew(Codes values, UnaryOperator<int[]> numbersOf) {
        int[] codes = values.codes();
        int[] fresh = Arena.atLeastInts(values.entryCount());
        long met = 0;
        for (int row = 0; row < values.size() && used < values.entryCount(); row++) {
            if ((met >>> codes[row] & 1) == 0) {
                met |= 1L << codes[row];
                fresh[used++] = row;
            }
        }
        forget();
        int[] given = used == 0 ? fresh : numbersOf.apply(Selections.first(fresh, used));
        dictionary = values.dictionary();
        for (int i = 0; i < used; i++) {
            places[codes[fresh[i]]] = placeFor(codes[fresh[i]], given[i]);
        }
    }

    private void enter(Codes values) {
        if (!isOf(values) || firstTag + values.entryCount() > Integer.MAX_VALUE) {
            dictionary = values.dictionary();
            firstTag = endTag;
            used = 0;
            knowsNull = false;
            if (firstTag + values.entryCount() > Integer.MAX_VALUE) {
                places = new long[places.length];
                firstTag = 1;
                endTag = 1;
            }
        }
        endTag = Math.max(endTag, firstTag + values.entryCount());
        growIfCrowded();
    }

    /** Stops at the first row whose entry is not at its own place. */
    private int mapKnown(int[] codes, int from, int to, int[] numbers) {
        long[] known = places;
        int mask = known.length - 1;
        int first = (int) firstTag;
        for (int row = from; row < to; row++) {
            int code = codes[row];
            long place = known[code & mask];
            if ((int) (place >>> Integer.SIZE) != first + code) {
                return row;
            }
            numbers[row] = (int) place;
        }
        return to;
    }

    /** The same for all further rows, of which it lists and counts those that it has missed. Many may be, so it has no branch. */
    private int mapRest(Codes values, int from, int[] numbers, int[] missed) {
        int[] codes = values.codes();
        long[] nulls = values.nulls();
        long[] known = places;
        int mask = known.length - 1;
        int first = (int) firstTag;
        int count = 0;
        for (int row = from, size = values.size(); row < size; row++) {
            int code = codes[row];
            long place = known[code & mask];
            int off = ((int) (place >>> Integer.SIZE) ^ (first + code))
                    | (nulls == null ? 0 : (int) (nulls[row >>> 6] >>> row) & 1);
            numbers[row] = (int) place;
            missed[count] = row;
            count += (off | -off) >>> 31;
        }
        return count;
    }

    private int ofNull(int ifNew) {
        numberOfNull = knowsNull ? numberOfNull : ifNew;
        knowsNull = true;
        return numberOfNull;
    }

    private int ofEntry(int code, int ifNew) {
        int at = placeOf(code);
        if (isTaken(places[at])) {
            return (int) places[at];
        }
        places[at] = placeFor(code, ifNew);
        used++;
        growIfCrowded();
        return ifNew;
    }

    private long placeFor(int code, int number) {
        return (firstTag + code) << Integer.SIZE | Integer.toUnsignedLong(number);
    }

    /** Then none is ever displaced. */
    private boolean hasPlaceForEach() {
        return places.length >= endTag - firstTag;
    }

    private boolean isTaken(long place) {
        return place >>> Integer.SIZE >= firstTag;
    }

    private int placeOf(int code) {
        int mask = places.length - 1;
        int at = code & mask;
        while (isTaken(places[at]) && places[at] >>> Integer.SIZE != firstTag + code) {
            at = (at + (((code * MULTIPLIER) >>> Byte.SIZE) | 1)) & mask;
        }
        return at;
    }

    private void growIfCrowded() {
        if (used <= places.length / PLACES_PER_ENTRY || hasPlaceForEach()) {
            return;
        }
        long[] before = places;
        places = Loans.zeroLongs(before.length * (2L * before.length < endTag - firstTag ? 4 : 2));
        for (long place : before) {
            if (isTaken(place)) {
                places[placeOf((int) ((place >>> Integer.SIZE) - firstTag))] = place;
            }
        }
    }

    public long retainedBytes() {
        return (long) Long.BYTES * places.length;
    }
}
