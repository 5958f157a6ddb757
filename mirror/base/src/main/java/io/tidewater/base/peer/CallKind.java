package io.tidewater.base.peer;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What a call between query nodes is for.
 *
 * @param code takes a new value whenever the form or meaning of its messages changes, so that other releases fail such calls
 */
public record CallKind(int code, Traffic traffic) {
    /** Each has a connection of its own, so that no small message waits behind a large one. */
    public enum Traffic {
        /** Messages of up to about a megabyte. */
        BRIEF,
        BULK
    }

    public CallKind {
        checkArgument(code >= 0 && code <= 0xff, "A code of %s", code);
    }
}
