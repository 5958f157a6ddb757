package io.tidewater.bench.portal;

import io.tidewater.base.UserError;

/**
 * The portal's load on a cluster.
 *
 * @param queries the tenants' queries each second
 * @param analyses the analysts' queries each second
 * @param seed decides which templates are popular
 * @param riseMillis how long the tenants' rate takes to rise from a tenth
 */
public record PortalOptions(int queries, double analyses, long seed, long riseMillis) {
    /** With fewer, a table that the templates read is missing. */
    public static final int FEWEST_TABLES = 32;

    private static final int TRAINING_QUERIES = 200;

    public PortalOptions {
        if (queries < 1 || queries > 100_000 || !(analyses >= 0 && analyses <= 1000)) {
            throw new UserError("The portal takes 1 to 100,000 queries a second, and 0 to 1,000 analyses.");
        }
    }

    public PortalOptions forTraining() {
        return new PortalOptions(Math.min(queries, TRAINING_QUERIES), analyses, seed, 0);
    }

    public PortalOptions shareOf(int machines) {
        return new PortalOptions(Math.ceilDiv(queries, machines), analyses / machines, seed, riseMillis);
    }
}
