package io.tidewater.dialect;

import io.tidewater.dialect.plan.Plan;

/**
 * A query's call of {@code pg_cancel_backend} or {@code pg_terminate_backend} for each of its rows. The server first runs
 * {@code pids} and sends the signals. The query itself then only looks up how each went, in {@link #REACHED}.
 *
 * @param pids the call's argument as text, for just the rows that come to the call. It is not rewritten yet.
 */
public record RowSignal(boolean terminates, Plan.Select pids) {
    /** The hosted function that gives the array of the pids which had a session. */
    public static final String REACHED = "reached pids";
}
