package io.tidewater.engine;

import java.util.Optional;

/** May have several query nodes do the bulk of a query that is too large for the quick lanes. */
public interface Spreading {
    Spreading NONE = Optional::empty;

    /** Does that work, and gives the job that makes the answer of its results. Empty if the query is to run whole. */
    Optional<Job> spread();

    /** Whether runs like it have been spread, so that trying a quick lane would only cost time. */
    default boolean isExpected() {
        return false;
    }
}
