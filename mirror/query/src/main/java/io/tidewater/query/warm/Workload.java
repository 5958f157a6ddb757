package io.tidewater.query.warm;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.EvictingQueue;
import io.tidewater.base.Environment;
import io.tidewater.engine.QueryEngine;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** A sample of the short queries that this node has lately answered: the newest, and two of each form that recurs. */
public final class Workload {
    /** A node that has taken fewer is not busy. */
    static final int MIN_SAMPLES = 100;

    private static final int MAX_SAMPLES = 500;
    private static final int MAX_CHARACTERS = 16 << 10;
    private static final long MIN_GAP_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_RUN_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int MAX_FORMS = 1000;
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private record Form(String user, long statement) {}

    private record Taken(Sample sample, long atNanos) {}

    private final Environment environment;
    private final Queue<Taken> samples = EvictingQueue.create(MAX_SAMPLES);
    /** With two, a node learns which literals vary. */
    private final Cache<Form, List<Taken>> byForm =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FORMS).build();

    private volatile long takenNanos;

    public Workload(Environment environment) {
        this.environment = environment;
        takenNanos = environment.nanoTime();
    }

    /** For a query that has just been answered. Most calls only read the clock. */
    public void note(Client client, long form, String sql, Values parameters, long startNanos) {
        long now = environment.nanoTime();
        if (now - takenNanos < MIN_GAP_NANOS || now - startNanos > MAX_RUN_NANOS || isRehearsal(client)) {
            return;
        }
        takenNanos = now;
        try {
            Sample sample = QueryEngine.work(
                    client::checkCancelled, () -> Sample.of(client, sql, parameters, now - startNanos));
            if (sample.characters() <= MAX_CHARACTERS) {
                add(new Form(client.user(), form), new Taken(sample, now));
            }
        } catch (PgException _) {
            // A parameter that the query never read may be malformed, or huge.
        }
    }

    public static boolean isRehearsal(Client client) {
        return client instanceof Rehearser;
    }

    /** For a peer. None unless this node is busy. */
    List<Sample> recent() {
        return ifBusyWithin(MAX_AGE_NANOS);
    }

    /** For this node's next start. */
    List<Sample> remembered() {
        return ifBusyWithin(MEMORY.toNanos());
    }

    private synchronized List<Sample> ifBusyWithin(long nanos) {
        long now = environment.nanoTime();
        List<Taken> newest =
                samples.stream().filter(taken -> now - taken.atNanos < nanos).toList();
        Stream<Taken> recurring = byForm.asMap().values().stream()
                .filter(pair -> pair.size() == 2 && now - pair.getFirst().atNanos < MEMORY.toNanos())
                .flatMap(List::stream);
        return newest.size() < MIN_SAMPLES
                ? List.of()
                : Stream.concat(newest.stream(), recurring)
                        .distinct()
                        .map(Taken::sample)
                        .toList();
    }

    private synchronized void add(Form form, Taken taken) {
        samples.add(taken);
        byForm.asMap().merge(form, List.of(taken), (earlier, _) -> List.of(earlier.getLast(), taken));
    }
}
