package io.tidewater.query.engine;

import io.tidewater.query.duckdb.DuckConnection;
import io.tidewater.query.scan.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The handle by which other threads watch and stop one execution. */
public final class RunningQuery implements Cancellation {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long NO_TRIAL = Long.MAX_VALUE;

    public enum Stage {
        /** Waiting for its position, or sending rows that are already computed. */
        READING,
        QUEUED,
        QUICK,
        HEAVY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The query has used up its time in the quick lane. */
    static final class TrialOver extends RuntimeException {
        private static final long serialVersionUID = 1;

        TrialOver() {
            super(null, null, false, false);
        }
    }

    private final Cancellation client;
    private final long thread = Thread.currentThread().threadId();
    private volatile Stage stage = Stage.READING;
    private volatile boolean trialOver;
    private volatile boolean evicted;
    private long trialEndsAtCpuNanos = NO_TRIAL;
    private @Nullable DuckConnection connection;

    /** Must be made on the platform thread that will run the query. */
    public RunningQuery(Cancellation client) {
        this.client = client;
    }

    public Stage stage() {
        return stage;
    }

    @Override
    public void check() {
        client.check();
        if (evicted) {
            throw QueryEngine.outOfRoom();
        }
        if (trialOver) {
            throw new TrialOver();
        }
    }

    /** Makes the query fail, to free its memory. */
    void evict() {
        evicted = true;
    }

    void enter(Stage next) {
        stage = next;
    }

    /** The budget is processor time, so that neither a cold cache nor a busy machine makes a query look heavy. */
    synchronized void beginTrial(Duration budget) {
        trialEndsAtCpuNanos = THREADS.getThreadCpuTime(thread) + budget.toNanos();
    }

    synchronized void endTrial() {
        trialEndsAtCpuNanos = NO_TRIAL;
        trialOver = false;
    }

    /** Names the connection to interrupt, or with null makes sure that no more interrupts reach it. */
    synchronized void useConnection(@Nullable DuckConnection current) {
        connection = current;
    }

    /** Ends a trial whose time is up, and interrupts DuckDB if the query should stop. Called often, from the watchdog's thread. */
    synchronized void enforce() {
        trialOver = trialEndsAtCpuNanos != NO_TRIAL && THREADS.getThreadCpuTime(thread) > trialEndsAtCpuNanos;
        interruptIfUnwanted();
    }

    synchronized void interruptIfUnwanted() {
        try {
            check();
        } catch (RuntimeException reasonToStop) {
            if (connection != null) {
                connection.interrupt();
            }
        }
    }
}
