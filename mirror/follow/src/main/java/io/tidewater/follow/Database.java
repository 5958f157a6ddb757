package io.tidewater.follow;

public enum Database {
    /** Target tables united with their pending changes. */
    LIVE,
    /** Target tables alone. */
    APPLIED
}
