package io.tidewater.query.view;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What broad scans of one table have lately needed, and how far back in its history. New files within that reach are
 * prepared before any query meets them. A query that touches a few row groups is not counted: preparing those costs it
 * little, and preparing all for it would cost much.
 */
public final class Usage {
    private static final long PERIOD_NANOS = Duration.ofSeconds(15).toNanos();

    /** One scan may be a stray; this many within two periods are a habit. */
    private static final int HABIT = 3;

    public record Need(Kind kind, int columnId) {
        public static final Need MASKS = new Need(Kind.MASKS, 0);

        public enum Kind {
            VALUES,
            INDEX,
            MASKS
        }
    }

    private static final class Demand {
        int scans;
        long reach = Long.MAX_VALUE;
    }

    private static final Comparator<Need> ORDER =
            Comparator.comparing(Need::kind).thenComparingInt(Need::columnId);

    private final Environment environment;
    private Map<Need, Demand> current = new TreeMap<>(ORDER);
    private Map<Need, Demand> previous = new TreeMap<>(ORDER);
    private long periodStart;

    public Usage(Environment environment) {
        this.environment = environment;
        periodStart = environment.nanoTime();
    }

    /** @param recency that of the oldest part for which the scan has had these needs */
    public synchronized void note(Iterable<Need> needs, long recency, boolean firstOfScan) {
        turnPeriod();
        for (Need need : needs) {
            Demand demand = current.computeIfAbsent(need, _ -> new Demand());
            demand.scans += firstOfScan ? 1 : 0;
            demand.reach = Math.min(demand.reach, recency);
        }
    }

    /** For each habitual need, the recency of the oldest part that had it. */
    synchronized Map<Need, Long> habits() {
        turnPeriod();
        Map<Need, Long> habits = new TreeMap<>(ORDER);
        var none = new Demand();
        for (Map<Need, Demand> period : List.of(previous, current)) {
            for (Need need : period.keySet()) {
                Demand earlier = previous.getOrDefault(need, none);
                Demand later = current.getOrDefault(need, none);
                if (earlier.scans + later.scans >= HABIT) {
                    habits.put(need, Math.min(earlier.reach, later.reach));
                }
            }
        }
        return habits;
    }

    private void turnPeriod() {
        long elapsed = environment.nanoTime() - periodStart;
        if (elapsed > PERIOD_NANOS) {
            previous = elapsed > 2 * PERIOD_NANOS ? new TreeMap<>(ORDER) : current;
            current = new TreeMap<>(ORDER);
            periodStart += elapsed;
        }
    }
}
