package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.SourceConnection;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A look that may read a large catalog whole. So it is taken only after {@link CatalogChanges}, rests in between, and
 * once it has been slow runs beside the ticks, which prove the mirror's freshness. Until it ends, the former result holds.
 */
public final class CatalogPoll<T> {
    private static final int REST_PER_WORK = 20;
    private static final Duration SLOW = Duration.ofMillis(50);

    private record Look<T>(T found, long version, long startNanos, long workNanos) {}

    private final CatalogChanges changes;
    private final Function<SourceConnection, T> query;
    private @Nullable Look<T> last;
    private @Nullable CompletableFuture<Look<T>> underWay;

    public CatalogPoll(CatalogChanges changes, Function<SourceConnection, T> query) {
        this.changes = changes;
        this.query = query;
    }

    /** The next read looks afresh, and waits for that. */
    void hurry() {
        last = null;
        underWay = null;
    }

    public T read(SourceConnection link) {
        if (underWay != null && underWay.isDone()) {
            // After a failure the caller's connection tries, and meets the same if it lasts.
            last = underWay.isCompletedExceptionally() ? null : underWay.join();
            underWay = null;
        }
        if (last == null) {
            last = look(link);
        } else if (underWay == null && last.version() != changes.version() && isRested(link)) {
            if (changes.isLarge() && last.workNanos() > SLOW.toNanos()) {
                underWay = changes.aside(this::look);
            } else {
                last = look(link);
            }
        }
        return last.found();
    }

    /** Empty unless a look has ended since the last read. */
    @SuppressWarnings("ReferenceEquality")
    public Optional<T> readNew(SourceConnection link) {
        Look<T> before = last;
        T found = read(link);
        return last == before ? Optional.empty() : Optional.of(found);
    }

    boolean isRested(SourceConnection link) {
        return last == null || link.environment().nanoTime() - last.startNanos() >= REST_PER_WORK * last.workNanos();
    }

    private Look<T> look(SourceConnection link) {
        long version = changes.version();
        long start = link.environment().nanoTime();
        T found = query.apply(link);
        return new Look<>(found, version, start, link.environment().nanoTime() - start);
    }
}
