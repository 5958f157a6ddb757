package io.tidewater.pgsql.codec;

import java.time.ZoneId;

/** Converts between instants and one zone's local times, for a caller that has many of them. Both are in microseconds. */
public final class WallClock {
    /** No offset takes a time that is this near to 1970 out of range. */
    private static final long SAFE_MICROS = 1L << 56;

    private final ZoneId zone;
    private final int[] offsets;

    public WallClock(ZoneId zone) {
        this.zone = zone;
        offsets = SteadyOffsets.of(zone);
    }

    public long toLocal(long instant) {
        int offset = steadyOffset(instant);
        return offset == SteadyOffsets.UNSTEADY
                ? DateTimes.toLocal(instant, zone)
                : instant + offset * DateTimes.MICROS_PER_SECOND;
    }

    public long toInstant(long local) {
        int offset = steadyOffset(local);
        return offset == SteadyOffsets.UNSTEADY
                ? DateTimes.toInstant(local, zone)
                : local - offset * DateTimes.MICROS_PER_SECOND;
    }

    /** Whether it is known that the offset does not change between two instants, nor within most of a day of them. */
    public boolean isSteady(long from, long to) {
        return steadyOffset(from) != SteadyOffsets.UNSTEADY
                && steadyOffset(to) != SteadyOffsets.UNSTEADY
                && SteadyOffsets.isSteady(
                        Math.floorDiv(from, DateTimes.MICROS_PER_SECOND),
                        Math.floorDiv(to, DateTimes.MICROS_PER_SECOND),
                        offsets);
    }

    private int steadyOffset(long micros) {
        return micros > -SAFE_MICROS && micros < SAFE_MICROS
                ? SteadyOffsets.near(Math.floorDiv(micros, DateTimes.MICROS_PER_SECOND), offsets)
                : SteadyOffsets.UNSTEADY;
    }
}
