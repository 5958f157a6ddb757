package io.tidewater.engine.spread;

/** The parts' results are so large that merging them would gain nothing, or would not fit in memory. */
public final class PartsTooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PartsTooLarge() {
        super(null, null, false, false);
    }
}
