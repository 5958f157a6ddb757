package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.schema.SourceCursor;
import java.time.Duration;
import java.util.Optional;

/** A database as capture sees it: the built-in log, or PostgreSQL's logical decoding. */
public interface ChangeSource {
    /**
     * Starts reading just after what the metalog holds, or at the beginning if it holds no commit. Throws
     * {@link io.tidewater.base.UserError} if that is not part of this source's history, or the log after it is gone.
     * After a failure capture calls this again, with a new sink that knows nothing of open transactions.
     */
    void resume(Optional<SourceCursor> published);

    /**
     * Passes the next piece of durable log, a few megabytes at most, to the sink, waiting up to {@code patience} for it.
     *
     * @return whether the sink has now seen every commit that was acknowledged before this call
     */
    boolean read(ChangeSink sink, Duration patience);

    /** Whether a quorum, asked after this call began, still takes this node for the leader. Any thread may ask. */
    boolean stillLeads();

    /**
     * A position at or after every commit that was acknowledged before this call, or nothing if this node cannot vouch
     * for one. It may wait a little. Any thread may ask.
     */
    default Optional<Position> acknowledgedPosition() {
        return Optional.empty();
    }

    /** An entry is about to carry this cursor, so whatever it refers to must be stored now. Any thread may call it. */
    default void publishing(SourceCursor cursor) {}

    /** The metalog holds everything up to the cursor, so the source may drop that log. Any thread may call it. */
    void published(SourceCursor cursor);

    /** This node no longer leads, so it must let go of whatever another needs to resume the source. */
    default void release() {}

    /** How many of the rows up to a position apply has not reached. No call comes before that is known. */
    void pendingRows(long rows, Position through);
}
