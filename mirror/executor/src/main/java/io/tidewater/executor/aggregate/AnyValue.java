package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Vector;

/** Picks a group's first value that is not null. */
record AnyValue() implements Picking {
    @Override
    public boolean replaces(Vector keys, int row, Vector earlierKeys, int earlier) {
        return false;
    }
}
