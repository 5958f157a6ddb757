package io.tidewater.base;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The outcomes of work that a node does again and again, and that no client waits for. Any thread may use it. */
public final class RepeatedJob {
    private record Failures(long firstNanos, long lastNanos, String cause) {}

    private final Environment environment;
    private final String purpose;
    private final long patienceNanos;
    private long succeededNanos;
    private @Nullable Failures failures;

    /**
     * @param purpose completes "Cannot"
     * @param patience how long it may keep failing before that is a problem
     */
    public RepeatedJob(Environment environment, String purpose, Duration patience) {
        this.environment = environment;
        this.purpose = purpose;
        patienceNanos = patience.toNanos();
        succeededNanos = environment.nanoTime();
    }

    public synchronized void succeeded() {
        succeededNanos = environment.nanoTime();
        failures = null;
    }

    public synchronized void failed(Exception cause) {
        long now = environment.nanoTime();
        failures = new Failures(
                recent().map(Failures::firstNanos).orElse(now),
                now,
                Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    /** Or since this was made, if it has never succeeded. */
    public synchronized double secondsSinceSuccess() {
        return (environment.nanoTime() - succeededNanos) / 1e9;
    }

    /** For its node's report. */
    public synchronized Optional<String> problem() {
        return recent().filter(all -> all.lastNanos - all.firstNanos >= patienceNanos)
                .map(all ->
                        "Cannot %s, and has not for %.0f s: %s".formatted(purpose, secondsSinceSuccess(), all.cause));
    }

    /** A job that is no longer tried no longer fails. */
    private Optional<Failures> recent() {
        return Optional.ofNullable(failures).filter(all -> environment.nanoTime() - all.lastNanos < 4 * patienceNanos);
    }
}
