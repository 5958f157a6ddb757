package io.tidewater.bench.kestrel;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Thirty days of bookings, amendments and cancellations, of which any can be computed from the seed. The last fifteen
 * minutes are as dense as the peak, or hold half of a history that is too small for that.
 *
 * <p>Each shipment changes once at most. Changes are placed by <em>moment</em>: moment m lies between the bookings of
 * shipments m and m + 1. No two commits share a time, so no panel's order is left open by a tie.
 */
public final class LivedInHistory {
    /** Fixed, so that a history can be written once and used on any later day. */
    public static final long END = Micros.of(Instant.parse("2026-06-30T12:00:00Z"));

    public static final int NEVER = Integer.MAX_VALUE;

    private static final long PEAK_TIME = Micros.of(Duration.ofMinutes(15));
    private static final int PEAK_BOOKINGS_PER_SECOND = 16_250;
    private static final long SOON = Micros.of(Duration.ofMinutes(5));
    /** Of a thousand shipments, those that change soon after booking. */
    private static final int CHANGED_SOON = 340;
    /** Those that draw a moment in all history, which at its end gives the peak's rate of changes to old shipments. */
    private static final int CHANGED_LATE = 46;
    /** A shipment is found from its moment and its delay, so each delay has a microsecond of the moment to itself. */
    private static final int DELAYS = 32;
    /** A prime above any count of shipments, so that multiplying by it shuffles them. */
    private static final long SHUFFLE = 2_654_435_761L;

    private final long seed;
    private final int shipments;
    private final int peakStart;
    private final long peakGap;
    private final long quietGap;
    private final long peakDelay;
    private final long quietDelay;

    /** @param share of all bookings, which a model has */
    LivedInHistory(long seed, int shipments, double share) {
        this.seed = Facts.mix(seed);
        this.shipments = shipments;
        peakStart = shipments
                - (int) Math.min(
                        shipments / 2, Math.round(share * PEAK_BOOKINGS_PER_SECOND * PEAK_TIME / Micros.SECOND));
        peakGap = PEAK_TIME / (shipments - peakStart);
        quietGap = (Facts.HISTORY - PEAK_TIME) / peakStart;
        peakDelay = SOON / peakGap;
        quietDelay = SOON / quietGap;
    }

    public int shipments() {
        return shipments;
    }

    /** How many shipments are booked in this time at the end. */
    public int bookingsIn(Duration time) {
        return (int) Math.max(1, Micros.of(time) / peakGap);
    }

    public long bookedAt(int shipment) {
        return END
                - (shipments - Math.max(shipment, peakStart)) * peakGap
                - Math.max(0, peakStart - shipment) * quietGap;
    }

    /** The moment of the shipment's amendment or cancellation, or {@link #NEVER}. */
    public int changeMoment(int shipment) {
        int delay = delay(bits(shipment));
        if (delay > DELAYS) {
            return NEVER;
        }
        long moment = delay < DELAYS
                ? shipment + (shipment < peakStart ? quietDelay : peakDelay) * (delay + 1) / DELAYS
                : (shipment * SHUFFLE + (seed >>> 32)) % shipments;
        return moment >= shipment && moment < shipments ? (int) moment : NEVER;
    }

    public @Nullable Commit change(int shipment) {
        int moment = changeMoment(shipment);
        if (moment == NEVER) {
            return null;
        }
        long bits = bits(shipment);
        long details = Facts.mix(bits) >>> 1;
        boolean cancels = shipment >= Population.HOT && details % 35 < 2;
        return new Commit(
                cancels ? Commit.Kind.CANCEL : Commit.Kind.AMEND,
                shipment,
                bookedAt(moment) + 1 + delay(bits),
                Status.afterAmendment((int) (details / 35 % 100)),
                1 + (int) (details / 3500 % 499));
    }

    boolean isBookedAtPeak(int shipment) {
        return shipment >= peakStart;
    }

    /** Below {@link #DELAYS} for a change that comes soon, equal to it for a late one, and above it for none. */
    private static int delay(long bits) {
        long perMille = Math.unsignedMultiplyHigh(bits, 1000);
        if (perMille < CHANGED_SOON) {
            return (int) (bits & (DELAYS - 1));
        }
        return perMille < CHANGED_SOON + CHANGED_LATE ? DELAYS : DELAYS + 1;
    }

    private long bits(int shipment) {
        return Facts.mix(seed + shipment);
    }
}
