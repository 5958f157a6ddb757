package io.tidewater.executor.vector;

import io.tidewater.table.vector.Bits;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a number for each entry of a dictionary that a row has held, from block to block until another dictionary comes. Its
 * cost goes by those entries, however many others the dictionary has. Null counts as one more entry.
 */
public final class EntryMap {
    private static final int FIRST_PLACES = 64;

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
        int from = values.nulls() == null ? mapKnown(codes, 0, values.size(), numbers) : 0;
        if (from == values.size()) {
            return;
        }
        int[] fresh = values.nulls() == null && hasPlaceForEach()
                ? mapClose(codes, from, values.size(), numbers)
                : mapAny(values, codes, from, numbers);
        if (fresh.length == 0) {
            return;
        }
        // If that fails, entries have places but no numbers.
        forget();
        int[] given = numbersOf.apply(fresh);
        dictionary = values.dictionary();
        for (int i = 0; i < fresh.length; i++) {
            if (values.isNull(fresh[i])) {
                numberOfNull = given[i];
            } else {
                places[placeOf(codes[fresh[i]])] = placeFor(codes[fresh[i]], given[i]);
            }
        }
        for (int row = fresh[0]; row < values.size(); row++) {
            int isNew = (numbers[row] + 1) >> 31;
            numbers[row] = (given[(numbers[row] - NEW) & isNew] & isNew) | (numbers[row] & ~isNew);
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

    /** Gives each new entry a place, and returns the first row of each. Half of the rows may be such, so it has no branch. */
    private int[] mapClose(int[] codes, int from, int to, int[] numbers) {
        int[] fresh = Arena.atLeastInts(to);
        int count = 0;
        long[] known = places;
        for (int row = from; row < to; row++) {
            int code = codes[row];
            long isNew = ((known[code] >>> Integer.SIZE) - firstTag) >> 63;
            long place = (placeFor(code, NEW + count) & isNew) | (known[code] & ~isNew);
            known[code] = place;
            numbers[row] = (int) place;
            fresh[count] = row;
            count -= (int) isNew;
        }
        used += count;
        return Selections.first(fresh, count);
    }

    /** The same among nulls and displaced entries. */
    private int[] mapAny(Codes values, int[] codes, int from, int[] numbers) {
        int size = values.size();
        int[] fresh = Arena.atLeastInts(size);
        int count = 0;
        for (int row = from; row < size; row++) {
            int end = values.nulls() == null ? size : Bits.nextSet(values.nulls(), row, size);
            for (; (row = mapKnown(codes, row, end, numbers)) < end; row++) {
                int at = placeOf(codes[row]);
                if (isTaken(places[at])) {
                    numbers[row] = (int) places[at];
                    continue;
                }
                numbers[row] = NEW + count;
                places[at] = placeFor(codes[row], NEW + count);
                fresh[count++] = row;
                used++;
                growIfCrowded();
            }
            if (row < size) {
                if (!knowsNull) {
                    knowsNull = true;
                    numberOfNull = NEW + count;
                    fresh[count++] = row;
                }
                numbers[row] = numberOfNull;
            }
        }
        return Selections.first(fresh, count);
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
        places = new long[before.length * (2L * before.length < endTag - firstTag ? 4 : 2)];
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
