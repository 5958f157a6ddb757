package io.tidewater.scan;

import io.tidewater.table.filter.TopN;

/**
 * Lets one run of a scan leave out all rows beyond some value in an order, if that saves much. About so many rows are meant to stay,
 * but any number may. Whoever asks must then see whether they were enough.
 */
public final class FirstRows {
    /** Fewer rows are read in the time that a second run would take. */
    private static final int FEW_ROWS = 4096;

    private static final int LEAST_GAIN = 8;

    private final TopN order;
    private volatile boolean cut;

    public FirstRows(TopN order) {
        this.order = order;
    }

    public TopN order() {
        return order;
    }

    /** Whether a scan of about so many rows should try. */
    public boolean suits(long rows) {
        return !cut && rows > Math.max(FEW_ROWS, LEAST_GAIN * order.limit());
    }

    public void noteCut() {
        cut = true;
    }

    /** Whether the scan, once it is planned, lacks rows. */
    public boolean isCut() {
        return cut;
    }
}
