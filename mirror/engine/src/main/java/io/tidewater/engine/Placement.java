package io.tidewater.engine;

import io.tidewater.engine.lane.StringCaps;

/** Where DuckDB starts a query. One that outgrows a quick lane moves to the heavy one. */
public enum Placement {
    /** Its input is small, and its text bounds its strings: see {@link StringCaps}. */
    NODE("in the node's quick lane"),
    WORKER("in the worker's quick lane"),
    HEAVY("in the worker's heavy lane");

    private final String description;

    Placement(String description) {
        this.description = description;
    }

    @Override
    public String toString() {
        return description;
    }
}
