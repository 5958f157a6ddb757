package io.tidewater.bench.kestrel;

import io.tidewater.base.UserError;
import java.time.Duration;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The size and shape of a run.
 *
 * @param rate commits offered each second
 * @param startRows rows that are applied before traffic starts, of which a model has its tenants' share
 * @param patience how long a client waits for a silent node before it reconnects
 */
public record Workload(
        long seed,
        int rate,
        int analysts,
        long startRows,
        int tables,
        Set<Variant> variants,
        Duration patience,
        Tenants tenants) {
    /** A shipment, its invoice and 5 to 40 line items. */
    public static final double ROWS_PER_SHIPMENT = 24.5;

    public static final int FEWEST_TABLES = 5;

    static final double CANCEL_SHARE = 0.02;

    private static final int RECENT_SECONDS = 300;
    /** Shipments are numbered with integers. */
    private static final long MOST_START_ROWS = 40_000_000_000L;

    public enum Variant {
        /** Nine commits in ten are amendments. */
        AMENDMENTS,
        /** Shipments have random UUID keys. */
        UUID_KEYS,
        /** Amendments are spread evenly over all history. */
        SPREAD,
        /** The starting rows are a {@link LivedInHistory}, which the source computes and does not store. */
        LIVED_IN
    }

    public Workload {
        if (rate < 1 || rate > 500_000 || analysts < 0 || tables < FEWEST_TABLES) {
            throw new UserError(
                    "A run needs a rate between 1 and 500,000, at least 5 tables, and no negative number of analysts.");
        }
        if (startRows > MOST_START_ROWS) {
            throw new UserError("A run starts from 40B rows at most.");
        }
        if (variants.containsAll(Set.of(Variant.LIVED_IN, Variant.UUID_KEYS))) {
            throw new UserError("A lived-in history has ascending keys, so it does not go with uuid_keys.");
        }
    }

    public Workload(
            long seed, int rate, int analysts, long startRows, int tables, Set<Variant> variants, Duration patience) {
        this(seed, rate, analysts, startRows, tables, variants, patience, Tenants.ALL);
    }

    public boolean isLivedIn() {
        return variants.contains(Variant.LIVED_IN);
    }

    public Workload withSeed(long other) {
        return new Workload(other, rate, analysts, startRows, tables, variants, patience, tenants);
    }

    /** A shipment of the last five minutes, when so many have been booked. */
    public int recentShipment(int booked, RandomGenerator random) {
        int oldest = isLivedIn() ? 0 : startShipments() - Population.HOT;
        return random.nextInt(Math.max(oldest, booked - (int) (RECENT_SECONDS * bookShare() * rate) - 1), booked);
    }

    public int startShipments() {
        return Math.toIntExact(Math.max(2 * Population.HOT, (long) (startRows * tenants.share() / ROWS_PER_SHIPMENT)));
    }

    double bookShare() {
        return variants.contains(Variant.AMENDMENTS) ? 0.08 : 0.65;
    }

    int otherTables() {
        return tables - 4;
    }

    /**
     * Enough for commits of 100 ms, which the gate allows. Fewer would cap the rate that is offered, and the loop would not be open.
     * PostgreSQL gets half, since each is a process there.
     */
    int writers(boolean builtInSource) {
        return builtInSource ? Math.clamp(rate / 10, 8, 3000) : Math.clamp(rate / 20, 8, 1500);
    }
}
