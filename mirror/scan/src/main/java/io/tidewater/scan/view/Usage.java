package io.tidewater.scan.view;

import io.tidewater.base.Environment;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

    /** Enough for all stints of a few statements. */
    private static final int STRIPES_KEPT = 16;

    /**
     * How far one scan has had some needs.
     *
     * @param reach the recency of the oldest part
     * @param stripes its condition on the key, if it reads only this node's share
     */
    public record Scanned(long reach, int groups, Predicate.@Nullable Within stripes) {}

    /**
     * The furthest that any scan has had a need.
     *
     * @param shares the stripes of the last few scans, or none if they tend to read all keys
     */
    record Habit(long reach, int groups, List<Predicate.Within> shares) {
        boolean reaches(Statistics rows) {
            return rows.recency() >= reach
                    && (shares.isEmpty() || shares.stream().anyMatch(share -> share.verdict(rows) != Verdict.NONE));
        }
    }

    /** What the scans of one period have needed. */
    private static final class Period {
        int scans;
        int wholeScans;
        long reach = Long.MAX_VALUE;
        int groups;
    }

    /** The scans that had one need, in this period and the last. */
    private static final class Demand {
        long periodStart;
        long earlierNanos;
        Period current = new Period();
        Period earlier = new Period();
        final Deque<Predicate.Within> shares = new ArrayDeque<>();

        Demand(long now) {
            periodStart = now;
        }

        boolean isFrequent(long now) {
            return at(now).earlier.wholeScans >= SCANS_PER_PERIOD / 2
                    && earlierNanos <= FREQUENT_NANOS
                    && now - periodStart <= FREQUENT_NANOS;
        }

        Demand at(long now) {
            long elapsed = now - periodStart;
            if (elapsed > PERIOD_NANOS || current.scans >= SCANS_PER_PERIOD) {
                earlier = elapsed > 2 * PERIOD_NANOS ? new Period() : current;
                current = new Period();
                earlierNanos = elapsed;
                periodStart = now;
            }
            return this;
        }

        void count(Predicate.@Nullable Within stripes) {
            current.scans++;
            if (stripes == null) {
                current.wholeScans++;
            } else if (shares.add(stripes) && shares.size() > STRIPES_KEPT) {
                shares.remove();
            }
        }

        Habit habit() {
            return new Habit(
                    Math.min(current.reach, earlier.reach),
                    Math.max(current.groups, earlier.groups),
                    current.wholeScans + earlier.wholeScans >= HABIT ? List.of() : List.copyOf(shares));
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

    public synchronized void note(Iterable<Need> needs, Scanned scan, boolean firstOfScan) {
        long now = environment.nanoTime();
        for (Need need : needs) {
            Demand demand = demands.computeIfAbsent(need, _ -> new Demand(now)).at(now);
            if (firstOfScan) {
                demand.count(scan.stripes);
            }
            demand.current.reach = Math.min(demand.current.reach, scan.reach);
            demand.current.groups = Math.max(demand.current.groups, scan.groups);
        }
    }

    synchronized void noteLookup() {
        lookups.at(environment.nanoTime()).count(null);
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
            if (demand.at(now).current.scans + demand.earlier.scans >= HABIT) {
                habits.put(need, demand.habit());
            }
        });
        return habits;
    }
}
