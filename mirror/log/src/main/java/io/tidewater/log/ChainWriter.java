package io.tidewater.log;

import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.Optional;

/**
 * The one writer of a chain, from {@link Chain#takeOver} until it is fenced. It never tries a slot before it knows the
 * one before, and never offers two different entries for one slot. One thread at a time appends.
 */
public final class ChainWriter {
    /** About the slowest twentieth of S3's small PUTs are sent twice. */
    static final Duration PATIENCE = Duration.ofMillis(150);

    private static final RetryPolicy RETRY = RetryPolicy.every(Duration.ofMillis(200));

    private final Chain chain;
    private final Environment environment;
    private volatile Entry last;
    private volatile Optional<String> trouble = Optional.empty();
    private boolean stopped;

    ChainWriter(Chain chain, Environment environment, Entry fence) {
        this.chain = chain;
        this.environment = environment;
        this.last = fence;
    }

    /**
     * Returns once the entry is in the chain, waiting out an unreachable store for as long as it takes. After any
     * exception this writer is finished.
     *
     * @throws FencedException if another writer has taken over
     */
    public Entry append(byte[] payload) {
        var entry = new Entry(last.slot().next(), environment.newId(), last.id(), last.epoch(), last.mirror(), payload);
        boolean mayWrite = !stopped;
        stopped = true;
        if (!mayWrite || !settle(entry)) {
            throw new FencedException("Epoch %d has lost %s at slot %d."
                    .formatted(entry.epoch().value(), chain.name(), entry.slot().value()));
        }
        stopped = false;
        last = entry;
        return entry;
    }

    public Entry last() {
        return last;
    }

    public Epoch epoch() {
        return last.epoch();
    }

    /** Why the append in progress is waiting, if it is. */
    public Optional<String> trouble() {
        return trouble;
    }

    private boolean settle(Entry entry) {
        boolean created = RETRY.call(environment, () -> chain.create(entry, true), StoreException.class, e -> {
            trouble = Optional.of("Cannot write %s: %s".formatted(chain.name(), e.getMessage()));
            return true;
        });
        trouble = Optional.empty();
        return created;
    }
}
