package io.tidewater.scan.snapshot;

/**
 * Names a snapshot to another node. Those of one database that have the same stamp have the same schemas and rows.
 *
 * @param batch tells apart those at one position, as while a table is copied from an idle source
 * @param commitTimeMicros tells apart the histories before and after a restore, in which the other two come again
 */
public record Stamp(long batch, long position, long commitTimeMicros) {
    public boolean hasReached(Stamp other) {
        return batch > other.batch || (batch == other.batch && position >= other.position);
    }
}
