package io.tidewater.table.metalog;

/**
 * A position at the end of a batch. Times are microseconds since 1970, by the source's clock.
 *
 * @param commitTimeMicros of the commit at this position
 * @param freshAsOfMicros every commit that the source acknowledged before this time is at or before the position
 */
public record Watermark(long position, long commitTimeMicros, long freshAsOfMicros) {
    /** Before the first commit. */
    public static final Watermark START = new Watermark(0, 0, 0);
}
