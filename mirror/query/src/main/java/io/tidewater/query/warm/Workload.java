package io.tidewater.query.warm;

import com.google.common.collect.EvictingQueue;
import io.tidewater.base.Environment;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import java.time.Duration;
import java.util.List;
import java.util.Queue;

/** A sample of the short queries that this node has lately answered. It is held in memory alone. */
public final class Workload {
    private static final int MAX_SAMPLES = 500;
    private static final int MAX_CHARACTERS = 16 << 10;
    private static final long MIN_GAP_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_RUN_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    private record Taken(Sample sample, long atNanos) {}

    private final Environment environment;
    private final Queue<Taken> samples = EvictingQueue.create(MAX_SAMPLES);
    private volatile long takenNanos;

    public Workload(Environment environment) {
        this.environment = environment;
        takenNanos = environment.nanoTime();
    }

    /** For a query that has just been answered, Most calls only read the clock. */
    public void note(Client client, String sql, Values parameters, long startNanos) {
        long now = environment.nanoTime();
        if (now - takenNanos < MIN_GAP_NANOS || now - startNanos > MAX_RUN_NANOS || isRehearsal(client)) {
            return;
        }
        takenNanos = now;
        try {
            Sample sample = Sample.of(client, sql, parameters, now - startNanos);
            if (sample.characters() <= MAX_CHARACTERS) {
                add(new Taken(sample, now));
            }
        } catch (PgException _) {
            // A parameter that the query never read may be malformed.
        }
    }

    public static boolean isRehearsal(Client client) {
        return client instanceof Rehearser;
    }

    synchronized List<Sample> recent() {
        long now = environment.nanoTime();
        return samples.stream()
                .filter(taken -> now - taken.atNanos < MAX_AGE_NANOS)
                .map(Taken::sample)
                .toList();
    }

    private synchronized void add(Taken taken) {
        samples.add(taken);
    }
}
