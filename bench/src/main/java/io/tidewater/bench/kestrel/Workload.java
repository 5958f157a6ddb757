package io.tidewater.bench.kestrel;

import io.tidewater.base.UserError;
import java.time.Duration;
import java.util.Set;

/**
 * The size and shape of a run.
 *
 * @param rate commits offered each second
 * @param startRows rows that are applied before traffic starts
 * @param patience how long a client waits for a silent node before it reconnects
 */
public record Workload(
        long seed, int rate, int analysts, long startRows, int tables, Set<Variant> variants, Duration patience) {
    /** A shipment, its invoice and 5 to 40 line items. */
    public static final double ROWS_PER_SHIPMENT = 24.5;

    static final double CANCEL_SHARE = 0.02;

    public enum Variant {
        /** Nine commits in ten are amendments. */
        AMENDMENTS,
        /** Shipments have random UUID keys. */
        UUID_KEYS,
        /** Amendments are spread evenly over all history. */
        SPREAD
    }

    public Workload {
        if (rate < 1 || rate > 500_000 || analysts < 1 || tables < 5) {
            throw new UserError("A run needs a rate between 1 and 500,000, at least 1 analyst, and at least 5 tables.");
        }
    }

    public int startShipments() {
        return Math.toIntExact(Math.max(2 * Population.HOT, (long) (startRows / ROWS_PER_SHIPMENT)));
    }

    double bookShare() {
        return variants.contains(Variant.AMENDMENTS) ? 0.08 : 0.65;
    }

    int otherTables() {
        return tables - 4;
    }

    /** Enough for commits of 50 ms. Fewer would cap the rate that is offered, and the loop would not be open. */
    int writers() {
        return Math.clamp(rate / 20, 8, 1500);
    }
}
