package io.tidewater.bench.portal;

import io.tidewater.base.UserError;
import io.tidewater.bench.kestrel.Tenants;
import java.util.Collections;
import java.util.List;

/**
 * The portal's load on a cluster.
 *
 * @param steps all tenants' queries each second, in each step. A model gets its share of them.
 * @param stepMillis how long each step but the last goes on
 * @param warmUpMillis before the first step. Over its first half the tenants' rate rises from a tenth.
 * @param analyses the analysts' queries each second. A model gets all, since each reads only the model's rows.
 * @param seed decides which templates are popular
 */
public record PortalOptions(
        List<Integer> steps, long stepMillis, long warmUpMillis, double analyses, long seed, Tenants tenants) {
    /** With fewer, a table that the templates read is missing. */
    public static final int FEWEST_TABLES = 32;

    private static final int TRAINING_QUERIES = 200;
    /** With fewer, a model would take minutes to show the mirror what it is asked. */
    private static final int MODELS_TRAINING_QUERIES = 25;

    public PortalOptions {
        if (steps.isEmpty()
                || steps.stream().anyMatch(queries -> queries < 1 || queries > 1_000_000)
                || !(analyses >= 0 && analyses <= 1000)) {
            throw new UserError("The portal takes 1 to 1,000,000 queries a second, and 0 to 1,000 analyses.");
        }
    }

    /** One load for all tenants. */
    public PortalOptions(int queries, long warmUpMillis, double analyses, long seed) {
        this(List.of(queries), 1, warmUpMillis, analyses, seed, Tenants.ALL);
    }

    public PortalOptions forTraining() {
        int queries = tenants.isModel()
                ? Math.max(TRAINING_QUERIES, MODELS_TRAINING_QUERIES * tenants.every())
                : Math.min(steps.getFirst(), TRAINING_QUERIES);
        return new PortalOptions(List.of(queries), 1, 0, analyses, seed, tenants);
    }

    public PortalOptions shareOf(int machines) {
        return new PortalOptions(
                steps.stream().map(queries -> Math.ceilDiv(queries, machines)).toList(),
                stepMillis,
                warmUpMillis,
                analyses / machines,
                seed,
                tenants);
    }

    /** The tenants' queries that are sent each second, so long after the warm-up began. */
    double rateAt(double seconds) {
        double millis = 1000 * seconds;
        int step = Math.clamp((long) ((millis - warmUpMillis) / Math.max(1, stepMillis)), 0, steps.size() - 1);
        return Math.min(1, 0.1 + 1.8 * millis / Math.max(1, warmUpMillis)) * steps.get(step) / tenants.every();
    }

    double highestRate() {
        return Collections.max(steps) / (double) tenants.every();
    }
}
