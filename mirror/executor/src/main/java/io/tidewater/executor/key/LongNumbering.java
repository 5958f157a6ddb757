package io.tidewater.executor.key;

import io.tidewater.executor.vector.Loans;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.KeySpacing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct longs from 0, in the order in which they are added. While they lie close together, each is an array's index.
 * If only those of some stretches do, as in the row groups that one thread gets, each such stretch has a page of that array. */
final class LongNumbering {
    private static final int LEAST_ROOM = 32;
    private static final int PAGE_BITS = 8;
    private static final int PAGE = 1 << PAGE_BITS;

    private final Density density;
    private final KeySpacing spacing = new KeySpacing();

    /** One more than the number of each key, or 0 at a free place. */
    private int[] places = {};

    /** The key of the first place, unless they are hashed. */
    private long base;

    /** Where each stretch of keys has its places, or 0, where a page stays free. Null unless there are pages. */
    private int @Nullable [] pages;

    private int endOfPages;

    /** Pages have proved mostly free, and are not tried again. */
    private boolean isSparse;

    /** By their numbers. Null unless they are hashed. */
    private long @Nullable [] hashedKeys;

    private int count;
    private int numberOfNull = -1;

    LongNumbering(Density density) {
        this.density = density;
    }

    int count() {
        return count;
    }

    /** Or -1. */
    int numberOfNull() {
        return numberOfNull;
    }

    void add(long[] values, long @Nullable [] nulls, int size, int[] numbers) {
        if (density.isDueAfter(size) && hashedKeys != null) {
            arrange(values, 0, nulls == null ? size : Bits.nextSet(nulls, 0, size));
        }
        for (int row = 0; row < size; row++) {
            int end = nulls == null ? size : Bits.nextSet(nulls, row, size);
            while ((row = addWhileRoom(values, row, end, numbers)) < end) {
                arrange(values, row, end);
            }
            if (row < size) {
                numberOfNull = numberOfNull < 0 ? count++ : numberOfNull;
                numbers[row] = numberOfNull;
            }
        }
    }

    private int addWhileRoom(long[] values, int from, int to, int[] numbers) {
        if (pages != null) {
            return addPaged(pages, values, from, to, numbers);
        }
        return hashedKeys == null
                ? addClose(values, from, to, numbers)
                : addHashed(hashedKeys, values, from, to, numbers);
    }

    private int addPaged(int[] starts, long[] values, int from, int to, int[] numbers) {
        for (int row = from; row < to; row++) {
            int place = pagedPlace(starts, values[row]);
            if (place < PAGE && (place = openPage(starts, values[row])) < 0) {
                return row;
            }
            int number = places[place];
            count += (number - 1) >>> 31;
            number = number == 0 ? count : number;
            places[place] = number;
            numbers[row] = number - 1;
        }
        return to;
    }

    /** One on the free page if the key has none. */
    private int pagedPlace(int[] starts, long key) {
        long page = (key - base) >>> PAGE_BITS;
        return page < starts.length ? starts[(int) page] + ((int) (key - base) & (PAGE - 1)) : 0;
    }

    /** Gives the key's place, or -1 if it needs another form. */
    private int openPage(int[] starts, long key) {
        long page = (key - base) >>> PAGE_BITS;
        isSparse |= !Density.allowsPaged(endOfPages, count);
        if (isSparse || page >= starts.length) {
            return -1;
        }
        if (endOfPages + PAGE > places.length) {
            places = Loans.grown(places, 2 * places.length);
        }
        starts[(int) page] = endOfPages;
        endOfPages += PAGE;
        return pagedPlace(starts, key);
    }

    private int addClose(long[] values, int from, int to, int[] numbers) {
        int[] known = places;
        long first = base;
        for (int row = from; row < to; row++) {
            long place = values[row] - first;
            if (place < 0 || place >= known.length) {
                return row;
            }
            int number = known[(int) place];
            if (number == 0) {
                number = ++count;
                known[(int) place] = number;
            }
            numbers[row] = number - 1;
        }
        return to;
    }

    private int addHashed(long[] keys, long[] values, int from, int to, int[] numbers) {
        for (int row = from; row < to; ) {
            long value = values[row];
            int number = numberOf(value, keys);
            if (number < 0) {
                if (count >= keys.length) {
                    return row;
                }
                number = count++;
                keys[number] = value;
                if (!place(number, keys)) {
                    hash(keys, 0);
                }
            }
            do {
                numbers[row++] = number;
            } while (row < to && values[row] == value);
        }
        return to;
    }

    /** With -1 for each value that was never added. It changes nothing, so threads may do it at once. */
    void find(long[] values, long @Nullable [] nulls, int size, int[] numbers) {
        if (pages != null) {
            for (int row = 0; row < size; row++) {
                numbers[row] = places[pagedPlace(pages, values[row])] - 1;
            }
        } else if (hashedKeys == null) {
            findClose(values, size, numbers);
        } else {
            findHashed(hashedKeys, values, size, numbers);
        }
        for (int row = 0; nulls != null && (row = Bits.nextSet(nulls, row, size)) < size; row++) {
            numbers[row] = numberOfNull;
        }
    }

    private void findClose(long[] values, int size, int[] numbers) {
        int[] known = places;
        long first = base;
        for (int row = 0; row < size; row++) {
            long place = values[row] - first;
            numbers[row] = place >= 0 && place < known.length ? known[(int) place] - 1 : -1;
        }
    }

    /** Children mostly come in stretches, in the order of their parents, and then need no hash. */
    private void findHashed(long[] keys, long[] values, int size, int[] numbers) {
        for (int row = 0, next = 0; row < size; ) {
            long value = values[row];
            int number = next < count && next != numberOfNull && keys[next] == value ? next : numberOf(value, keys);
            next = number + 1;
            do {
                numbers[row++] = number;
            } while (row < size && values[row] == value);
        }
    }

    private int numberOf(long key, long[] keys) {
        for (int step = 0, number;
                step <= spacing.mostSteps() && (number = places[spacing.place(key, step)] - 1) >= 0;
                step++) {
            if (keys[number] == key) {
                return number;
            }
        }
        return -1;
    }

    /** Returns false if the keys now crowd. */
    private boolean place(int number, long[] keys) {
        int step = 0;
        while (places[spacing.place(keys[number], step)] != 0) {
            step++;
        }
        places[spacing.place(keys[number], step)] = number + 1;
        return spacing.note(step);
    }

    /** By their numbers, in an array that may be longer. */
    long[] keys() {
        if (hashedKeys != null && count <= hashedKeys.length) {
            return hashedKeys;
        } else if (hashedKeys != null) {
            return Arrays.copyOf(hashedKeys, count);
        }
        long[] keys = Loans.zeroLongs(count + 1);
        if (pages == null) {
            listKeys(0, places.length, base, keys);
        }
        for (int page = 0; pages != null && page < pages.length; page++) {
            if (pages[page] != 0) {
                listKeys(pages[page], pages[page] + PAGE, base + (long) PAGE * page, keys);
            }
        }
        return keys;
    }

    /** Free places write to the one after the last key, which saves a branch. */
    private void listKeys(int from, int to, long first, long[] keys) {
        for (int place = from; place < to; place++) {
            int number = places[place] - 1;
            keys[(number & ~(number >> 31)) | (count & (number >> 31))] = first + place - from;
        }
    }

    /** Chooses its form anew, with room for the first of some values that are to come, and for all if they lie close. */
    private void arrange(long[] coming, int from, int to) {
        long[] keys = keys();
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = from; row < to; row++) {
            least = Math.min(least, coming[row]);
            greatest = Math.max(greatest, coming[row]);
        }
        for (int number = 0; number < count; number++) {
            if (number != numberOfNull) {
                least = Math.min(least, keys[number]);
                greatest = Math.max(greatest, keys[number]);
            }
        }
        long span = greatest - least;
        pages = null;
        if (least <= greatest && span >= 0 && density.allows(span, count)) {
            // Places wrap around with the longs, so room beyond their ends does no harm.
            int spare = count == 0 ? 0 : (int) span / 2;
            base = least - spare;
            places = Loans.zeroInts((int) span + 1 + 2 * spare);
            hashedKeys = null;
            for (int number = 0; number < count; number++) {
                if (number != numberOfNull) {
                    places[(int) (keys[number] - base)] = number + 1;
                }
            }
        } else if (least <= greatest
                && span >= 0
                && !isSparse
                && density.allowsPages(span >>> PAGE_BITS)
                && tryPages(keys, least, span)) {
            hashedKeys = null;
        } else if (hashedKeys == null || count >= hashedKeys.length) {
            long[] roomy = Loans.grown(keys, density.roomAfter(Math.max(count, LEAST_ROOM)));
            double share = Math.min(1, ((double) count + to - from) / roomy.length);
            hash(roomy, least < greatest ? (long) (span / share) : 0);
        }
    }

    /** If it fails, it leaves a hash table as it was. */
    private boolean tryPages(long[] keys, long least, long span) {
        int[] before = places;
        int[] starts = Loans.zeroInts((int) (span >>> (PAGE_BITS - 1)) + 2);
        base = least - span / 2;
        places = new int[4 * PAGE];
        endOfPages = PAGE;
        for (int number = 0; number < count; number++) {
            if (number == numberOfNull) {
                continue;
            }
            int place = pagedPlace(starts, keys[number]);
            if (place < PAGE && (place = openPage(starts, keys[number])) < 0) {
                places = before;
                return false;
            }
            places[place] = number + 1;
        }
        pages = starts;
        return true;
    }

    /** @param span see {@link KeySpacing#reset} */
    private void hash(long[] keys, long span) {
        hashedKeys = keys;
        places = Loans.zeroInts(Density.hashPlaces(keys.length));
        spacing.reset(places.length, span);
        for (int number = 0; number < count; number++) {
            if (number != numberOfNull && !place(number, keys)) {
                hash(keys, 0);
                return;
            }
        }
    }

    long retainedBytes() {
        return Integer.BYTES * ((long) places.length + (pages == null ? 0 : pages.length))
                + (hashedKeys == null ? 0 : (long) Long.BYTES * hashedKeys.length);
    }
}
