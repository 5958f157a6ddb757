package io.tidewater.pgsql.codec;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A zone's offset for each stretch of six days in which it does not change, which spares most rows the zone's rules. */
final class SteadyOffsets {
    static final int UNSTEADY = Integer.MIN_VALUE;

    private static final long FIRST_SECOND =
            Instant.parse("1998-01-01T00:00:00Z").getEpochSecond();

    private static final int STRETCH_BITS = 19;
    private static final int STRETCHES = 4096;
    private static final int WIDEST_OFFSET = ZoneOffset.MAX.getTotalSeconds();
    private static final Map<ZoneId, int[]> TABLES = new ConcurrentHashMap<>();

    private SteadyOffsets() {}

    /** The offset in seconds, or {@link #UNSTEADY}. It is the same whether the seconds are an instant or a local time. */
    static int near(long seconds, ZoneId zone) {
        return zone instanceof ZoneOffset fixed ? fixed.getTotalSeconds() : near(seconds, of(zone));
    }

    static int near(long seconds, int[] table) {
        long stretch = table.length == 1 ? 0 : (seconds - FIRST_SECOND) >> STRETCH_BITS;
        return stretch < 0 || stretch >= STRETCHES ? UNSTEADY : table[(int) stretch];
    }

    /** Whether all stretches between two that are steady are so too. */
    static boolean isSteady(long fromSeconds, long toSeconds, int[] table) {
        for (long at = fromSeconds; table.length > 1 && at < toSeconds; at += 1 << STRETCH_BITS) {
            if (near(at, table) == UNSTEADY) {
                return false;
            }
        }
        return true;
    }

    static int[] of(ZoneId zone) {
        int[] known = zone instanceof ZoneOffset fixed ? new int[] {fixed.getTotalSeconds()} : TABLES.get(zone);
        return known != null ? known : TABLES.computeIfAbsent(zone, SteadyOffsets::tabulate);
    }

    /** A zone that never changes has one stretch. */
    private static int[] tabulate(ZoneId zone) {
        ZoneRules rules = zone.getRules();
        int[] table = new int[rules.isFixedOffset() ? 1 : STRETCHES];
        for (int stretch = 0; stretch < table.length; stretch++) {
            long start = FIRST_SECOND + ((long) stretch << STRETCH_BITS);
            Instant before = Instant.ofEpochSecond(start - WIDEST_OFFSET);
            ZoneOffsetTransition change = rules.nextTransition(before);
            boolean steady = change == null || change.toEpochSecond() > start + (1 << STRETCH_BITS) + WIDEST_OFFSET;
            table[stretch] = steady ? rules.getOffset(before).getTotalSeconds() : UNSTEADY;
        }
        return table;
    }
}
