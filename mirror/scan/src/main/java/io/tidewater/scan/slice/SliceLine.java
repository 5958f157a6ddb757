package io.tidewater.scan.slice;

/**
 * Stands for a line of slices, each of which was advanced from the one before. Only within one line does a row's batch say which
 * earlier slices had it, since two slices of one batch may differ in the rows of parents that have left.
 */
final class SliceLine {
    private long lastBatch;

    SliceLine(long batch) {
        lastBatch = batch;
    }

    /** That of a slice which is advanced from one of this line's. Unless that was its last, a new line begins. */
    synchronized SliceLine advance(long fromBatch, long toBatch) {
        if (fromBatch != lastBatch) {
            return new SliceLine(toBatch);
        }
        lastBatch = toBatch;
        return this;
    }
}
