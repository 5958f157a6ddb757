package io.tidewater.maintained;

/** How often something ran, as of its last run. A pause does not lower it, and a few runs at once hardly raise it. */
public final class RunRate {
    private static final double MEMORY_SECONDS = 8;

    private boolean hasRun;
    private long lastNanos;
    private double perSecond;

    public synchronized void noteRun(long nanos) {
        if (hasRun) {
            perSecond =
                    perSecond * Math.exp(Math.min(0, lastNanos - nanos) / 1e9 / MEMORY_SECONDS) + 1 / MEMORY_SECONDS;
        }
        hasRun = true;
        lastNanos = nanos;
    }

    /** Zero until it has run twice. */
    public synchronized double perSecond() {
        return perSecond;
    }
}
