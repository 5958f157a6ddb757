package io.tidewater.base;

import java.util.concurrent.atomic.AtomicInteger;

/** Allows a burst of second requests, as one failed server calls for, and then one for ten, so that overload does not feed itself. */
public final class HedgeBudget {
    private static final int REQUESTS_PER_HEDGE = 10;

    private final int most;
    private final AtomicInteger credit;

    public HedgeBudget(int burst) {
        most = burst * REQUESTS_PER_HEDGE;
        credit = new AtomicInteger(most);
    }

    public void noteRequest() {
        credit.updateAndGet(now -> Math.min(most, now + 1));
    }

    public boolean tryHedge() {
        return credit.getAndUpdate(now -> now < REQUESTS_PER_HEDGE ? now : now - REQUESTS_PER_HEDGE)
                >= REQUESTS_PER_HEDGE;
    }
}
