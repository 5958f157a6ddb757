package io.tidewater.engine.admission;

import io.tidewater.base.Delay;
import io.tidewater.base.Processes;
import java.lang.management.GarbageCollectorMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** How one run's time on one node is divided among its causes. */
public final class Delays {
    private static final Delay[] CAUSES = Delay.values();
    public static final Delays NONE = of(_ -> 0);

    /** Times a run on its own thread. Asking the kernel takes about 10 µs, so only a sample of runs has one. */
    public static final class Watch {
        private static final List<GarbageCollectorMXBean> COLLECTORS = Processes.pausingCollectors();

        private final long pausedBefore = pausedNanos();
        private final long withoutCoreBefore = Processes.nanosWithoutCore();

        /** A pause falls within other waits, so each cause gets no more than the earlier ones leave. */
        public Delays end(RunningQuery query, long totalNanos, long workedNanos) {
            long[] nanos = new long[CAUSES.length];
            long left = totalNanos;
            for (Delay cause : CAUSES) {
                long measured = query.nanosWaited(cause)
                        + switch (cause) {
                            case POSITION, CATCHING_UP, ADMISSION, OWNER, STORE -> 0;
                            case COMPUTING -> workedNanos;
                            case PAUSE -> pausedNanos() - pausedBefore;
                            case CORE -> Processes.nanosWithoutCore() - withoutCoreBefore;
                            case DISK_OR_LOCK -> left;
                        };
                nanos[cause.ordinal()] = Math.clamp(measured, 0, left);
                left -= nanos[cause.ordinal()];
            }
            return new Delays(nanos);
        }

        private static long pausedNanos() {
            long millis = 0;
            for (GarbageCollectorMXBean collector : COLLECTORS) {
                millis += collector.getCollectionTime();
            }
            return TimeUnit.MILLISECONDS.toNanos(millis);
        }
    }

    private final long[] nanos;

    private Delays(long[] nanos) {
        this.nanos = nanos;
    }

    /** Asks for each cause in their order. */
    public static Delays of(ToLongFunction<Delay> nanos) {
        long[] all = new long[CAUSES.length];
        for (Delay cause : CAUSES) {
            all[cause.ordinal()] = nanos.applyAsLong(cause);
        }
        return new Delays(all);
    }

    public long nanos(Delay cause) {
        return nanos[cause.ordinal()];
    }

    public long totalNanos() {
        return Arrays.stream(nanos).sum();
    }
}
