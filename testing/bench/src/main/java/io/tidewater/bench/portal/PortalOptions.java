package io.tidewater.bench.portal;

import io.tidewater.base.UserError;
import java.nio.file.Path;

/**
 * The portal's load on a cluster.
 *
 * @param queries the tenants' queries each second
 * @param analyses the analysts' queries each second
 * @param seed decides which templates are popular
 * @param postgres the folder of PostgreSQL's programs, which check the answers
 */
public record PortalOptions(int queries, double analyses, long seed, Path postgres) {
    /** With fewer, a table that the templates read is missing. */
    public static final int FEWEST_TABLES = 32;

    public PortalOptions {
        if (queries < 1 || queries > 100_000 || !(analyses >= 0 && analyses <= 1000)) {
            throw new UserError("The portal takes 1 to 100,000 queries a second, and 0 to 1,000 analyses.");
        }
    }

    public PortalOptions atMost(int limit) {
        return new PortalOptions(Math.min(queries, limit), analyses, seed, postgres);
    }
}
