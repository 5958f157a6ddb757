package io.tidewater.table.vector;

/**
 * Gives numbers their places in a hash table. While they are spread evenly, the places keep their order. Otherwise at least
 * neighbouring keys get neighbouring places. Rows mostly come nearly in the order of their keys, and then seldom wait for memory.
 */
public final class KeySpacing {
    private static final long SCATTERING = 0x9e3779b97f4a7c15L;

    /** Keys that are spread evenly are displaced by half a place on average. */
    private static final int MOST_STEPS_PER_KEY = 3;

    private static final int NEIGHBOUR_BITS = 5;

    private static final int FREE_STEPS = 256;

    /** Keys that lie further apart are random. */
    private static final long WIDEST = 1L << 56;

    private long multiplier = SCATTERING;
    private int shift;
    private int mask;
    private long credit;
    private int mostSteps;

    /**
     * For a table that is empty again.
     *
     * @param places a power of two
     * @param span from the least key that it will have to the greatest. Unless it is positive, they are scattered.
     */
    public void reset(int places, long span) {
        mask = places - 1;
        shift = Long.numberOfLeadingZeros(places - 1L);
        // The last keys must not run over into the first ones' places.
        multiplier = span <= 0 || span > WIDEST ? SCATTERING : Long.divideUnsigned(-1, span + span / 64 + 2);
        credit = FREE_STEPS;
        mostSteps = 0;
    }

    /** Where a key belongs if it has found so many places taken. */
    public int place(long key, int steps) {
        if (multiplier != SCATTERING) {
            return ((int) ((key * multiplier) >>> shift) + steps) & mask;
        }
        // Neighbours all move on alike.
        long mixed = (key >>> NEIGHBOUR_BITS) * SCATTERING;
        mixed = (mixed ^ (mixed >>> Integer.SIZE)) * SCATTERING;
        return ((int) (mixed >>> Integer.SIZE) + (int) key + steps * ((int) (mixed >>> Byte.SIZE) | 1)) & mask;
    }

    /** No key has found more places taken. */
    public int mostSteps() {
        return mostSteps;
    }

    /** Says that a key has found so many places taken. Returns false once keys crowd, and should be spaced anew. */
    public boolean note(int steps) {
        mostSteps = Math.max(mostSteps, steps);
        credit = Math.min(credit + MOST_STEPS_PER_KEY, (long) FREE_STEPS * FREE_STEPS) - steps;
        return multiplier == SCATTERING || (credit >= 0 && steps < FREE_STEPS);
    }
}
