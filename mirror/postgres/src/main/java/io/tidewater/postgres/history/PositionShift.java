package io.tidewater.postgres.history;

import io.tidewater.base.HighestPosition;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceClock;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.SkippedPositions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * What is added to a place in the log to make a position. It never falls, since readers hold positions that a restored
 * bucket has forgotten. The bucket and the database each keep it, so it outlasts a restore of either.
 */
public final class PositionShift {
    /** Far more log than the {@link HighestPosition} can have missed in a crash, or while its node stood by. */
    private static final long MARGIN = 1L << 36;

    /** So that no wrong clock uses up the positions. */
    private static final long MAX_MICROSECONDS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(3650));

    private PositionShift() {}

    /**
     * For a new copy that begins at a place in the log.
     *
     * @param highest see {@link HighestPosition}
     * @param mayBeRestored whether bucket and database may both have gone back, so that perhaps only the clock tells how
     *     far positions can have come
     */
    public static long from(
            long place, SourceConnection link, Optional<Bookmark> published, long highest, boolean mayBeRestored) {
        long kept = inDatabase(link);
        long start = published
                .map(last -> Math.max(
                        place + Math.max(kept, last.positionShift()),
                        last.position() + (mayBeRestored ? mostLogSince(last.commitTime(), link) : 0)))
                .orElseGet(() -> place + kept + (mayBeRestored ? mostLogSince(earlierStart(link), link) : 0));
        return lifted((start < highest ? highest + MARGIN : start) - place);
    }

    /**
     * For going on from the last published commit. If everything went back to one moment, that looks like a restart, so the
     * positions that a lost history could have reached are skipped either way.
     */
    public static long after(Bookmark last, SourceConnection link, boolean mayBeRestored) {
        long skipping = last.positionShift() + (mayBeRestored ? mostLogSince(last.commitTime(), link) : 0);
        long shift = Math.max(inDatabase(link), skipping);
        return shift == last.positionShift() ? shift : lifted(shift);
    }

    /**
     * Many clients keep numbers as doubles, so the operator must agree to the first shift that leaves no room below 2^53.
     *
     * @throws UserError until {@link #allowWide} has been called
     */
    public static void requireAllowed(long shift, SourceConnection link, Optional<Bookmark> published) {
        long earlier = Math.max(
                inDatabase(link), published.map(Bookmark::positionShift).orElse(0L));
        if (shift < SkippedPositions.WIDE
                || earlier >= SkippedPositions.WIDE
                || link.test("SELECT @mirror@.wide_positions() = '\"allowed\"'")) {
            return;
        }
        link.update("SELECT @mirror@.keep('wide_positions', '\"refused\"')");
        throw new UserError(
                "After so long a gap, positions must skip past 2^53, where doubles round them. Make sure that the readers of feeds and positions keep them as 64-bit integers or text, and then run `tidewater postgres install`.");
    }

    /** The operator's word. Returns false if capture has not asked for it. */
    public static boolean allowWide(SourceConnection link) {
        return !link.query(
                        "SELECT @mirror@.keep('wide_positions', '\"allowed\"') WHERE @mirror@.wide_positions() = '\"refused\"'",
                        _ -> true)
                .isEmpty();
    }

    private static long lifted(long shift) {
        return shift > 0 && shift < SkippedPositions.LEAST_SHIFT ? SkippedPositions.LEAST_SHIFT + shift : shift;
    }

    /** When the server that capture last read had started, which was before any backup of its trace. Zero if it is this one. */
    private static long earlierStart(SourceConnection link) {
        return link.number("""
                SELECT coalesce(extract(epoch FROM nullif((@mirror@.history() ->> 'server_start')::timestamptz,
                  pg_postmaster_start_time())) * 1e6, 0)::bigint""");
    }

    /** @param micros zero if there is no such time */
    private static long mostLogSince(long micros, SourceConnection link) {
        long now = SourceClock.read(link);
        return micros == 0 ? 0 : SkippedPositions.MOST_PER_MICROSECOND * Math.clamp(now - micros, 0, MAX_MICROSECONDS);
    }

    /** Whether a later history than this commit's has been read from the database. */
    public static boolean hasRisenSince(Bookmark last, SourceConnection link) {
        return inDatabase(link) > last.positionShift() && Trace.find(link).history() != last.history();
    }

    private static long inDatabase(SourceConnection link) {
        return link.number("SELECT coalesce((@mirror@.history() ->> 'position_shift')::bigint, 0)");
    }
}
