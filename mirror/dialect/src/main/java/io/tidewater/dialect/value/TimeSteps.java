package io.tidewater.dialect.value;

import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.WallClock;
import java.util.function.LongUnaryOperator;

/** A function of times that takes far less for times which lie close together, as those of a block of rows mostly do. */
public sealed interface TimeSteps extends LongUnaryOperator {
    /** One that gives the same for all times within these bounds. It may be this one. */
    LongUnaryOperator between(long least, long greatest);

    record ToLocal(WallClock clock) implements TimeSteps {
        @Override
        public long applyAsLong(long instant) {
            return clock.toLocal(instant);
        }

        @Override
        public LongUnaryOperator between(long least, long greatest) {
            if (!clock.isSteady(least, greatest)) {
                return this;
            }
            long offset = clock.toLocal(least) - least;
            return instant -> instant + offset;
        }
    }

    record Day() implements TimeSteps {
        @Override
        public long applyAsLong(long micros) {
            return Timestamps.day(micros);
        }

        @Override
        public LongUnaryOperator between(long least, long greatest) {
            long day = applyAsLong(least);
            return day == applyAsLong(greatest) ? _ -> day : Timestamps::day;
        }
    }

    record Truncation(TimeField unit, WallClock clock) implements TimeSteps {
        @Override
        public long applyAsLong(long instant) {
            return unit.truncate(instant, clock);
        }

        @Override
        public LongUnaryOperator between(long least, long greatest) {
            long first = applyAsLong(least);
            return clock.isSteady(first, greatest) ? inUnits(this, unit, first, greatest) : this;
        }
    }

    record LocalTruncation(TimeField unit) implements TimeSteps {
        @Override
        public long applyAsLong(long micros) {
            return unit.truncate(micros);
        }

        @Override
        public LongUnaryOperator between(long least, long greatest) {
            long first = applyAsLong(least);
            return Timestamps.isFinite(least)
                            && Timestamps.isFinite(greatest)
                            && first <= least
                            && greatest - first >= 0
                    ? inUnits(this, unit, first, greatest)
                    : this;
        }
    }

    record Binning(Interval stride, long origin) implements TimeSteps {
        @Override
        public long applyAsLong(long micros) {
            return Timestamps.bin(stride, micros, origin);
        }

        @Override
        public LongUnaryOperator between(long least, long greatest) {
            long first = applyAsLong(least);
            long last = applyAsLong(greatest);
            boolean plain = Timestamps.isFinite(least) && Timestamps.isFinite(greatest);
            return plain && first <= least && last <= greatest && greatest - first >= 0
                    ? buckets(first, Intervals.span(stride))
                    : this;
        }
    }

    /** @param first the start of the first unit. The clock is not changed from then on. */
    private static LongUnaryOperator inUnits(TimeSteps truncation, TimeField unit, long first, long greatest) {
        if (truncation.applyAsLong(greatest) == first) {
            return _ -> first;
        }
        return unit.fixedLength() > 0 ? buckets(first, unit.fixedLength()) : truncation;
    }

    /** For times from the first bucket's start on. A product in place of the quotient is at most one too small. */
    private static LongUnaryOperator buckets(long first, long width) {
        long inverse = Long.divideUnsigned(-1, width);
        return micros -> {
            long distance = micros - first;
            long rest = distance - Math.unsignedMultiplyHigh(distance, inverse) * width;
            return micros - (rest >= width ? rest - width : rest);
        };
    }
}
