package io.tidewater.engine.admission;

/** Tells a queue that stays long from a burst that is being worked off, by samples of its length. */
final class StandingQueue {
    private static final int SAMPLES = 8;

    private long longNanos;
    private double meanLength;
    private int lastLength;
    private int peakLength;

    /** Lets time pass. Returns whether the queue has been too long for the whole patience, and still rises. */
    boolean stands(long nanos, int length, long patienceNanos) {
        longNanos += nanos;
        if (!isLong()) {
            longNanos = 0;
            peakLength = 0;
        }
        peakLength = Math.max(peakLength, length);
        boolean rises = length > lastLength && !Overload.hasShrunk(peakLength, length);
        lastLength = length;
        return longNanos >= patienceNanos && rises;
    }

    /** The same for the mean of the last few samples. Small queries move in waves, so their queue often dips for a moment. */
    boolean standsOnAverage(long nanos, int length, long patienceNanos) {
        meanLength = lastLength == 0 ? length : meanLength + (length - meanLength) / SAMPLES;
        return stands(nanos, (int) Math.ceil(meanLength), patienceNanos);
    }

    boolean isLong() {
        return lastLength > PoolOverload.MAX_WAITING;
    }
}
