package io.tidewater.postgres.read;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the {@link Standby} that copies and audits read, if the source's address names one. After a failure they read the
 * primary for a pause, which grows while failures follow each other. Thread-safe.
 */
public final class StandbyChoice implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyChoice.class);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

    private final SourceDatabase primary;
    private final Environment environment;
    private final LongAdder reads = new LongAdder();
    private @Nullable CompletableFuture<?> firstSearch;
    private @Nullable Standby found;
    private boolean isSearching;
    private boolean closed;
    private Duration pause = Duration.ZERO;
    private long failedNanos;

    public StandbyChoice(SourceDatabase primary) {
        this.primary = primary;
        this.environment = primary.environment();
    }

    /** Like {@link #atHand}, but it waits for the first search, so that the primary is not read for want of asking. */
    public Optional<Standby> await() {
        CompletableFuture<?> first;
        synchronized (this) {
            searchIfDue();
            first = firstSearch;
        }
        if (first != null) {
            first.join();
        }
        return atHand();
    }

    public synchronized Optional<Standby> atHand() {
        searchIfDue();
        return Optional.ofNullable(found);
    }

    /** How many pieces and samples standbys have given. */
    public long reads() {
        return reads.sum();
    }

    private void searchIfDue() {
        if (found == null
                && !isSearching
                && !closed
                && primary.url().hosts().contains(",")
                && (firstSearch == null || environment.nanoTime() - failedNanos >= pause.toNanos())) {
            isSearching = true;
            CompletableFuture<?> search = CompletableFuture.runAsync(this::search, environment.io());
            firstSearch = firstSearch == null ? search : firstSearch;
        }
    }

    private void search() {
        try {
            offer(Standby.open(primary, reads, this::lose));
        } catch (UserError | Standby.Unusable e) {
            rest(String.valueOf(e.getMessage()));
        }
    }

    private synchronized void offer(Standby standby) {
        isSearching = false;
        if (closed) {
            standby.close();
        } else {
            LOG.info("Copies and audits read the standby {}", standby);
            found = standby;
        }
    }

    private synchronized void lose(Standby standby, String reason) {
        if (standby.equals(found)) {
            found = null;
            standby.close();
            rest(reason);
        }
    }

    private synchronized void rest(String reason) {
        LOG.info("Copies and audits read the primary for now, since no standby serves. {}", reason);
        boolean isSeries = environment.nanoTime() - failedNanos < 2 * LONGEST_PAUSE.toNanos();
        pause = isSeries && pause.isPositive() ? Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE) : FIRST_PAUSE;
        failedNanos = environment.nanoTime();
        isSearching = false;
    }

    @Override
    public synchronized void close() {
        closed = true;
        Optional.ofNullable(found).ifPresent(Standby::close);
        found = null;
    }
}
