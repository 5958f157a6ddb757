package io.tidewater.table.vector;

/**
 * Gives numbers their first places in a hash table that probes one place after another. While they are spread evenly, the places
 * keep their order. Rows mostly come nearly in the order of their keys, and then never wait for memory.
 */
public final class KeySpacing {
    private static final long SCATTERING = 0x9e3779b97f4a7c15L;

    /** Keys that are spread evenly are displaced by half a place on average. */
    private static final int MOST_STEPS_PER_KEY = 3;

    private static final int FREE_STEPS = 256;

    /** Keys that lie further apart are random. */
    private static final long WIDEST = 1L << 56;

    private long multiplier = SCATTERING;
    private int shift;
    private long credit;
    private int mostSteps;

    /**
     * For a table that is empty again.
     *
     * @param places a power of two
     * @param span from the least key that it will have to the greatest. Unless it is positive, they are scattered.
     */
    public void reset(int places, long span) {
        shift = Long.numberOfLeadingZeros(places - 1L);
        // The last keys must not run over into the first ones' places.
        multiplier = span <= 0 || span > WIDEST ? SCATTERING : Long.divideUnsigned(-1, span + span / 64 + 2);
        credit = FREE_STEPS;
        mostSteps = 0;
    }

    public int home(long key) {
        long product = key * multiplier;
        return (int)
                ((multiplier == SCATTERING ? (product ^ (product >>> Integer.SIZE)) * SCATTERING : product) >>> shift);
    }

    /** No key lies further from its home. */
    public int mostSteps() {
        return mostSteps;
    }

    /** Says that a key has been put so far from its home. Returns false once keys crowd, and should be spaced anew. */
    public boolean note(int steps) {
        mostSteps = Math.max(mostSteps, steps);
        credit = Math.min(credit + MOST_STEPS_PER_KEY, (long) FREE_STEPS * FREE_STEPS) - steps;
        return multiplier == SCATTERING || (credit >= 0 && steps < FREE_STEPS);
    }
}
