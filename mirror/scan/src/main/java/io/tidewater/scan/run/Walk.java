package io.tidewater.scan.run;

import io.tidewater.scan.view.Group;
import org.jspecify.annotations.Nullable;

/** Hands out a scan's row groups, each to one thread, and fetches ahead of those who read them. */
interface Walk {
    @Nullable
    Group next();

    /** Some of the group's rows have passed the filter, so it needs its mask. */
    void notePassed(Group group);

    /** Some of those are left, so it needs its other columns. */
    void noteFound(Group group);

    /** What it has fetched ahead and no cache holds. */
    default long heldBytes() {
        return 0;
    }
}
