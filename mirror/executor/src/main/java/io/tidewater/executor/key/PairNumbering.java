package io.tidewater.executor.key;

import io.tidewater.executor.vector.Loans;

/**
 * Numbers distinct pairs of numbers from 0, in the order in which they are added. While few pairs are possible, each is an array's
 * index. Otherwise one of the two mostly decides the other, as a key does a name, so its first pair needs no hash.
 */
final class PairNumbering {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final int FIRST_ROOM = 16;

    private final Density density;

    /** Each pair's first number above its second. */
    private long[] pairs = new long[FIRST_ROOM];

    private int count;

    /** One more than the number of each pair, or 0 at a free place. */
    private int[] places = {};

    /** The bits of an index that the second number has, or -1 if the pairs are hashed. */
    private int shift;

    /** If they are hashed, the same for the first pair with each number on the side that has more. */
    private int[] leaders = {};

    private boolean firstLeads;
    private int hashedCount;

    PairNumbering(Density density) {
        this.density = density;
    }

    int count() {
        return count;
    }

    /** Puts each pair's number in place of its first one. The bounds lie above all numbers so far. */
    void add(int[] firsts, int firstBound, int[] seconds, int secondBound, int size) {
        boolean due = density.isDueAfter(size);
        if (shift < 0 ? due : secondBound > 1L << shift || (long) firstBound << shift > places.length) {
            arrange(firstBound, secondBound);
        }
        if (shift >= 0) {
            addClose(firsts, seconds, size);
            return;
        }
        int bound = firstLeads ? firstBound : secondBound;
        if (bound > leaders.length) {
            leaders = Loans.grown(leaders, Math.max(bound, 2 * leaders.length));
        }
        for (int row = 0; row < size; row++) {
            long pair = pairOf(firsts[row], seconds[row]);
            int number = findHashed(pair);
            if (number < 0) {
                number = append(pair);
                hash(number);
            }
            firsts[row] = number;
        }
    }

    private void addClose(int[] firsts, int[] seconds, int size) {
        int[] known = places;
        int bits = shift;
        for (int row = 0; row < size; row++) {
            int place = firsts[row] << bits | seconds[row];
            int number = known[place];
            if (number == 0) {
                number = append(pairOf(firsts[row], seconds[row])) + 1;
                known[place] = number;
            }
            firsts[row] = number - 1;
        }
    }

    /** The same with -1 for a pair that was never added, or has a -1 itself. Threads may do it at once. */
    void find(int[] firsts, int[] seconds, int size) {
        for (int row = 0; row < size; row++) {
            if ((firsts[row] | seconds[row]) < 0) {
                firsts[row] = -1;
            } else {
                firsts[row] = shift < 0
                        ? findHashed(pairOf(firsts[row], seconds[row]))
                        : places[firsts[row] << shift | seconds[row]] - 1;
            }
        }
    }

    int first(int number) {
        return (int) (pairs[number] >>> Integer.SIZE);
    }

    int second(int number) {
        return (int) pairs[number];
    }

    private static long pairOf(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    private int append(long pair) {
        if (count == pairs.length) {
            pairs = Loans.grown(pairs, density.roomAfter(count));
        }
        pairs[count] = pair;
        return count++;
    }

    private int leading(long pair) {
        return (int) (firstLeads ? pair >>> Integer.SIZE : pair);
    }

    private int findHashed(long pair) {
        int leader = leaders[leading(pair)] - 1;
        return leader < 0 || pairs[leader] == pair ? leader : places[placeOf(pair)] - 1;
    }

    private int placeOf(long pair) {
        int mask = places.length - 1;
        long mixed = pair * MULTIPLIER;
        int place = (int) (((mixed ^ (mixed >>> 32)) * MULTIPLIER) >>> 32) & mask;
        while (places[place] != 0 && pairs[places[place] - 1] != pair) {
            place = (place + 1) & mask;
        }
        return place;
    }

    private void hash(int number) {
        int leading = leading(pairs[number]);
        if (leaders[leading] == 0) {
            leaders[leading] = number + 1;
            return;
        }
        places[placeOf(pairs[number])] = number + 1;
        if (2 * ++hashedCount > places.length) {
            int[] before = places;
            places = Loans.zeroInts(Math.multiplyExact(before.length, 4));
            for (int taken : before) {
                if (taken != 0) {
                    places[placeOf(pairs[taken - 1])] = taken;
                }
            }
        }
    }

    private void arrange(int firstBound, int secondBound) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(secondBound - 1, 0));
        if (density.allows((long) firstBound << bits, count)) {
            shift = bits;
            places = Loans.zeroInts((count == 0 ? firstBound : firstBound + firstBound / 2) << bits);
            leaders = new int[0];
            for (int number = 0; number < count; number++) {
                places[first(number) << bits | second(number)] = number + 1;
            }
        } else if (shift >= 0) {
            shift = -1;
            firstLeads = firstBound >= secondBound;
            leaders = Loans.zeroInts(Math.max(firstBound, secondBound));
            places = new int[FIRST_ROOM];
            hashedCount = 0;
            for (int number = 0; number < count; number++) {
                hash(number);
            }
        }
    }

    long retainedBytes() {
        return (long) Long.BYTES * pairs.length + Integer.BYTES * ((long) places.length + leaders.length);
    }
}
