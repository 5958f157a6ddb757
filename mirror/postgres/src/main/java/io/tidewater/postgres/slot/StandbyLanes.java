package io.tidewater.postgres.slot;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens {@link Lanes} on a standby in the background, for when a catch-up has reached the end of the log. */
final class StandbyLanes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyLanes.class);

    static final Duration RETRY = Duration.ofMinutes(1);

    private final Thread opener;
    private @Nullable Lanes ready;
    private boolean closed;

    /** @param standby empty if the source's address names none that can decode */
    StandbyLanes(Optional<SourceDatabase> standby, Duration delay, Function<SourceDatabase, Lanes> open) {
        opener = Thread.ofVirtual()
                .name("postgres-standby-lanes")
                .start(() ->
                        standby.ifPresent(server -> keepTrying(server.environment(), () -> open.apply(server), delay)));
    }

    private void keepTrying(Environment environment, Supplier<Lanes> open, Duration delay) {
        try {
            for (Duration pause = delay; ; pause = RETRY) {
                environment.sleep(pause);
                try {
                    offer(open.get());
                    return;
                } catch (UserError e) {
                    LOG.info("No standby can decode the log for now. {}", e.getMessage());
                }
            }
        } catch (CancellationException _) {
            // Closed.
        }
    }

    private synchronized void offer(Lanes lanes) {
        if (closed) {
            lanes.close();
        } else {
            ready = lanes;
        }
    }

    /** The lanes, if they can go on from this place. They are closed with this object. */
    synchronized Optional<Lanes> from(long place) {
        return Optional.ofNullable(ready).filter(lanes -> lanes.start() <= place);
    }

    @Override
    public synchronized void close() {
        closed = true;
        opener.interrupt();
        Optional.ofNullable(ready).ifPresent(Lanes::close);
    }
}
