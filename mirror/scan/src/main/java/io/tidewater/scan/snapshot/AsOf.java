package io.tidewater.scan.snapshot;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Watermark;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** A place in the mirror's past that a read asks for. */
public sealed interface AsOf {
    /** Whether the commit came later. */
    boolean excludes(Commit commit);

    default boolean excludes(Watermark end) {
        return excludes(new Commit(end.position(), end.commitTimeMicros()));
    }

    default boolean excludes(Snapshot snapshot) {
        return excludes(new Commit(snapshot.position(), snapshot.stamp().commitTimeMicros()));
    }

    record AtPosition(Position position) implements AsOf {
        @Override
        public boolean excludes(Commit commit) {
            return commit.position().isAfter(position);
        }

        @Override
        public String toString() {
            return "position " + position.value();
        }
    }

    /** @param micros since 1970, by the source's clock */
    record AtTime(long micros) implements AsOf {
        public Instant time() {
            return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
        }

        @Override
        public boolean excludes(Commit commit) {
            return commit.timeMicros() > micros;
        }

        @Override
        public String toString() {
            return "the time " + time();
        }
    }
}
