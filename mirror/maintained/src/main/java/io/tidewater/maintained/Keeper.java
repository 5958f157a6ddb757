package io.tidewater.maintained;

import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.scan.snapshot.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the states of one shape, each from the one before. It is for one thread, and of no use after it has thrown.
 * Rows whose window value is below the floor, which never falls, need not be kept.
 */
interface Keeper {
    /** A shape's rows for all keys at one position. It never changes, and any thread may read it. */
    interface State {
        /** What the shape's finishing needs for one run, or null if the state cannot tell. */
        @Nullable
        List<@Nullable Object[]> rows(Question question, Evaluator evaluator);
    }

    /** Takes in more of the rows, at the position that it stands at. A long build so never holds on to one snapshot. */
    void build(Snapshot at, long floor);

    boolean isBuilt();

    /**
     * Moves what it has taken in so far to a later position.
     *
     * @throws RebuildException if the changes cannot be followed
     */
    void advance(Tables from, Snapshot to, long floor);

    /** It answers for all rows only once the keeper is built. */
    State state();

    /** Adds some of what readers have missed, at the position that it stands at. False if they have missed nothing. */
    default boolean fill(Snapshot at) {
        return false;
    }
}
