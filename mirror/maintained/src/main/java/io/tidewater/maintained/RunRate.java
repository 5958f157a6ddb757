package io.tidewater.maintained;

/** How often something ran, as of its last run. A pause does not lower it, and a few runs at once hardly raise it. For one thread at a time. */
final class RunRate {
    private static final double MEMORY_SECONDS = 8;

    private long lastNanos;
    private double perSecond;

    void noteRun(long nanos) {
        perSecond = perSecond * Math.exp(Math.min(0, lastNanos - nanos) / 1e9 / MEMORY_SECONDS) + 1 / MEMORY_SECONDS;
        lastNanos = nanos;
    }

    double perSecond() {
        return perSecond;
    }
}
