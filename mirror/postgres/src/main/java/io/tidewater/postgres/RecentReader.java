package io.tidewater.postgres;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the mirror at the stream's last commit, on capture's thread. Opening a reader takes about a second of requests, so one
 * serves a burst of lookups. It is not kept for longer, since the files that it knows get replaced.
 */
final class RecentReader {
    private static final Duration LIFE = Duration.ofSeconds(5);

    private final Environment environment;
    private final Supplier<ExactReader> readers;
    private @Nullable ExactReader reader;
    private long openedNanos;
    private Optional<Snapshot> last = Optional.empty();
    private @Nullable Snapshot lastWithCopies;

    RecentReader(Environment environment, Supplier<ExactReader> readers) {
        this.environment = environment;
        this.readers = readers;
    }

    /** Empty if it has not been published. Positions must not fall from one call to the next. */
    Optional<Snapshot> at(Position position) {
        ExactReader open = reader();
        if (last.filter(snapshot -> snapshot.sourcePosition() == position.value())
                .isEmpty()) {
            last = open.withUnverifiedAt(position, Duration.ZERO);
        }
        return last;
    }

    /** What {@link #at} last returned, unless that is too old. */
    Optional<Snapshot> last() {
        expire();
        return last;
    }

    /** At a published position, where closed tables can be read too. */
    Snapshot withPartialCopiesAt(Position position) {
        ExactReader open = reader();
        if (lastWithCopies == null || lastWithCopies.sourcePosition() != position.value()) {
            lastWithCopies = open.withPartialCopiesAt(position);
        }
        return lastWithCopies;
    }

    private ExactReader reader() {
        expire();
        if (reader == null) {
            reader = readers.get();
            openedNanos = environment.nanoTime();
        }
        return reader;
    }

    /** Frees the reader's caches once it is too old. */
    void expire() {
        if (reader != null && environment.nanoTime() - openedNanos > LIFE.toNanos()) {
            reader = null;
            last = Optional.empty();
            lastWithCopies = null;
        }
    }
}
