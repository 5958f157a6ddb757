package io.tidewater.postgres.rows;

import com.google.common.math.LongMath;
import io.tidewater.base.Environment;
import java.time.Duration;

/**
 * Bounds the time that the stream loses to indexing one table after another, over many commits and resumes. While it is
 * spent, such tables are held instead. Only capture's thread uses it.
 */
public final class IndexingBudget {
    /** In times the patience for one commit. A hold closes a table, so a few tables in a row get none. */
    private static final int SIZE = 8;

    /** It takes so many times as long to earn a loss back. */
    private static final int REPAYMENT = 4;

    private final Environment environment;
    private final long sizeNanos;
    private long lostNanos;
    private long countedNanos;
    private boolean isLosing;

    public IndexingBudget(Environment environment, Duration patience) {
        this.environment = environment;
        this.sizeNanos = LongMath.saturatedMultiply(SIZE, patience.toNanos());
        this.countedNanos = environment.nanoTime();
    }

    boolean isSpent() {
        count(environment.nanoTime());
        return lostNanos > sizeNanos;
    }

    /** The stream has stood still since then, until it {@link #goesOn}. */
    void standsSince(long nanos) {
        count(Math.max(nanos, countedNanos));
        isLosing = true;
    }

    public void goesOn() {
        if (isLosing) {
            count(environment.nanoTime());
            isLosing = false;
        }
    }

    private void count(long now) {
        long elapsed = now - countedNanos;
        countedNanos = now;
        lostNanos = Math.clamp(
                lostNanos + (isLosing ? elapsed : -elapsed / REPAYMENT), 0, LongMath.saturatedMultiply(2, sizeNanos));
    }
}
