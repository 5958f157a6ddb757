package io.tidewater.maintained;

/** A table was truncated, too many of its rows changed at once, or its feed has moved on. A fresh scan must take over. */
final class RebuildException extends RuntimeException {
    RebuildException() {
        super(null, null, false, false);
    }
}
