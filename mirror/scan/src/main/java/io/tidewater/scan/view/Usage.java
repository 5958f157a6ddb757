package io.tidewater.scan.view;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * What broad scans of one table have lately needed, and how far back in its history. New files within that reach are
 * prepared before any query meets them. A query that touches a few row groups is not counted: preparing those costs it
 * little, and preparing all for it would cost much.
 */
public final class Usage {
    private static final long PERIOD_NANOS = Duration.ofSeconds(15).toNanos();

    /** A period also ends after this many scans, so that the reach of frequent ones follows their moving window. */
    private static final int SCANS_PER_PERIOD = 48;

    /** One scan may be a stray; this many within two periods are a habit. */
    private static final int HABIT = 3;

    /** Scans that fill a period within this time come more often than batches do. */
    private static final long FREQUENT_NANOS = Duration.ofSeconds(5).toNanos();

    public record Need(Kind kind, int columnId) {
        public static final Need MASKS = new Need(Kind.MASKS, 0);

        public enum Kind {
            VALUES,
            INDEX,
            MASKS
        }
    }

    /**
     * @param reach the recency of the oldest part for which a scan had the need
     * @param groups about the most row groups for which one scan had it
     */
    record Habit(long reach, int groups) {
        private static final Habit NONE = new Habit(Long.MAX_VALUE, 0);

        private Habit widenedTo(Habit other) {
            return new Habit(Math.min(reach, other.reach), Math.max(groups, other.groups));
        }
    }

    /** The scans that had one need, in this period and the last. */
    private static final class Demand {
        long periodStart;
        int scans;
        int earlierScans;
        long earlierNanos;
        Habit habit = Habit.NONE;
        Habit earlierHabit = Habit.NONE;

        Demand(long now) {
            periodStart = now;
        }

        boolean isFrequent(long now) {
            return at(now).earlierScans >= SCANS_PER_PERIOD
                    && earlierNanos <= FREQUENT_NANOS
                    && now - periodStart <= FREQUENT_NANOS;
        }

        Demand at(long now) {
            long elapsed = now - periodStart;
            if (elapsed > PERIOD_NANOS || scans >= SCANS_PER_PERIOD) {
                boolean forgotten = elapsed > 2 * PERIOD_NANOS;
                earlierScans = forgotten ? 0 : scans;
                earlierNanos = elapsed;
                earlierHabit = forgotten ? Habit.NONE : habit;
                scans = 0;
                habit = Habit.NONE;
                periodStart = now;
            }
            return this;
        }
    }

    private static final Comparator<Need> ORDER =
            Comparator.comparing(Need::kind).thenComparingInt(Need::columnId);

    private final Environment environment;
    private final Demand lookups;
    private final Map<Need, Demand> demands = new TreeMap<>(ORDER);

    public Usage(Environment environment) {
        this.environment = environment;
        lookups = new Demand(environment.nanoTime());
    }

    /** @param recency that of the oldest of the groups for which the scan has had these needs so far */
    public synchronized void note(Iterable<Need> needs, long recency, int groups, boolean firstOfScan) {
        long now = environment.nanoTime();
        for (Need need : needs) {
            Demand demand = demands.computeIfAbsent(need, _ -> new Demand(now)).at(now);
            demand.scans += firstOfScan ? 1 : 0;
            demand.habit = demand.habit.widenedTo(new Habit(recency, groups));
        }
    }

    synchronized void noteLookup() {
        lookups.at(environment.nanoTime()).scans++;
    }

    synchronized boolean hasFrequentLookups() {
        return lookups.isFrequent(environment.nanoTime());
    }

    synchronized boolean isFrequent(Need need) {
        Demand demand = demands.get(need);
        return demand != null && demand.isFrequent(environment.nanoTime());
    }

    synchronized Map<Need, Habit> habits() {
        long now = environment.nanoTime();
        Map<Need, Habit> habits = new TreeMap<>(ORDER);
        demands.forEach((need, demand) -> {
            if (demand.at(now).scans + demand.earlierScans >= HABIT) {
                habits.put(need, demand.habit.widenedTo(demand.earlierHabit));
            }
        });
        return habits;
    }
}
