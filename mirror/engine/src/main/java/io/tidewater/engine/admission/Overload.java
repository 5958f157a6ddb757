package io.tidewater.engine.admission;

import java.time.Duration;

/**
 * Tells a burst at one {@link Gate} from an overload, and refuses the excess of an overload.
 *
 * <pre>
 * coping     -waits are over the limit for 2 s, and the queue does not shrink-> overloaded
 * overloaded -nobody has had to be refused for 2 s->                            coping
 * </pre>
 *
 * Time here is the processor time that the node has used, for each core. So nobody is refused because the store is slow.
 * The gate lets cheap queries pass costly ones, so those are the first to reach the limit.
 */
final class Overload {
    static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A refusal costs as much as a small query. If clients try again at once, unlimited refusals would take all cores. */
    private static final long NANOS_PER_REFUSAL = Duration.ofMillis(3).toNanos();

    private final Gate gate;
    private final long limitNanos;
    private final int cores;
    private boolean overloaded;
    /** For how long the signs have been those of the other state. */
    private long doubtNanos;

    private int lengthAtDoubt;

    Overload(Gate gate, Duration limit, int cores) {
        this.cores = cores;
        this.gate = gate;
        limitNanos = limit.toNanos();
    }

    static boolean hasShrunk(int earlierLength, int length) {
        return length < earlierLength * 0.9;
    }

    /** Lets time pass, and returns how many queries it has refused. */
    int advance(long nanos) {
        boolean tooLong = gate.advance(nanos) > limitNanos;
        if (doubtNanos == 0) {
            lengthAtDoubt = gate.queueLength();
        }
        doubtNanos = tooLong == overloaded ? 0 : doubtNanos + nanos;
        if (doubtNanos >= PATIENCE_NANOS) {
            doubtNanos = 0;
            overloaded = tooLong && !hasShrunk(lengthAtDoubt, gate.queueLength());
        }
        return overloaded ? gate.refuseAfter(limitNanos, Math.ceilDiv(nanos * cores, NANOS_PER_REFUSAL)) : 0;
    }
}
