package io.tidewater.capture;

import com.google.common.base.Throwables;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.log.FencedException;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why something that starts again after each failure is not running. One thread changes it, and any may ask. */
final class Trouble {
    private static final Logger LOG = LoggerFactory.getLogger(Capture.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    private final Environment environment;
    private final String prefix;
    private volatile Optional<String> problem = Optional.empty();

    /** Whether it has failed while running since it last got something published. */
    private boolean hasFaulted;

    /** Whether starting again shows that the problem is over. The next entry may be hours away, as during a new copy. */
    private boolean endsWithStart;

    /** @param prefix of each problem */
    Trouble(Environment environment, String prefix) {
        this.environment = environment;
        this.prefix = prefix;
    }

    Optional<String> problem() {
        return problem;
    }

    void started() {
        if (endsWithStart) {
            problem = Optional.empty();
        }
    }

    /** A fault in the data comes back after each start, so only progress shows that it is over. */
    void progressed() {
        problem = Optional.empty();
        hasFaulted = false;
    }

    /** Waits a little. */
    void failed(RuntimeException failure, boolean wasRunning) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        boolean recurs = wasRunning && hasFaulted;
        hasFaulted |= wasRunning;
        // From a task. It ends the process, as it would on this thread.
        Throwables.throwIfInstanceOf(cause, Error.class);
        boolean expected =
                cause instanceof UserError || cause instanceof StoreException || cause instanceof FencedException;
        String reason = switch (cause) {
            case UserError _ -> "Capture has stopped: " + cause.getMessage();
            case StoreException _ -> "Capture cannot reach the store: " + cause.getMessage();
            case FencedException _ -> "Another capture worker has taken over: " + cause.getMessage();
            default -> "Capture failed and is starting again: " + cause;
        };
        if (!expected && !problem.equals(Optional.of(prefix + reason))) {
            LOG.error("{}Capture failed", prefix, cause);
        }
        endsWithStart = expected && !recurs;
        waitFor(reason);
    }

    void waitFor(String reason) {
        if (!problem.equals(Optional.of(prefix + reason))) {
            LOG.warn("{}{}", prefix, reason);
        }
        problem = Optional.of(prefix + reason);
        environment.sleep(RETRY_PAUSE);
    }
}
