package io.tidewater.postgres.connection;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.OptionalLong;

/** PostgreSQL's clock, which may differ from capture's. It is read at most once a second. Not thread-safe. */
public final class SourceClock {
    private static final Duration READING_LIFE = Duration.ofSeconds(1);
    private static final Duration MOST_AHEAD = Duration.ofMillis(100);

    private final Environment environment;
    private OptionalLong readMicros = OptionalLong.empty();
    private long readNanos;

    public SourceClock(Environment environment) {
        this.environment = environment;
    }

    /** In microseconds since 1970. */
    public static long read(SourceConnection link) {
        return link.number("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint");
    }

    /** A reading counts from the question, which errs ahead of that clock, unless the answer was slow. */
    public long nowMicros(SourceConnection link) {
        long nanos = environment.nanoTime();
        if (readMicros.isEmpty() || nanos - readNanos > READING_LIFE.toNanos()) {
            readMicros = OptionalLong.of(read(link));
            readNanos = nanos + Math.max(0, environment.nanoTime() - nanos - MOST_AHEAD.toNanos());
        }
        return readMicros.getAsLong() + Math.max(0, nanos - readNanos) / 1000;
    }
}
