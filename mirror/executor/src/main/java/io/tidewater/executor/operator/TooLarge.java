package io.tidewater.executor.operator;

/** Ends a run that has passed its limit of rows. */
public final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TooLarge() {
        super(null, null, false, false);
    }
}
