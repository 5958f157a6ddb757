package io.tidewater.query.access;

import io.tidewater.base.Environment;
import io.tidewater.follow.Mirror;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Tells a store that is away for everybody from one that only this node cannot reach. */
final class Standstill {
    /** The users are read about once a second, so the store's last entries may follow its last answer. */
    private static final Duration SLACK = Duration.ofSeconds(5);

    private final Mirror mirror;
    private final Supplier<Duration> silenceAtWriters;
    private final Environment environment;
    private final AtomicLong answeredNanos;

    Standstill(Mirror mirror, Supplier<Duration> silenceAtWriters, Environment environment) {
        this.silenceAtWriters = silenceAtWriters;
        this.mirror = mirror;
        this.environment = environment;
        answeredNanos = new AtomicLong(environment.nanoTime());
    }

    /** The store has answered a request for the users that was sent at this time. */
    void noteAnswer(long askedNanos) {
        answeredNanos.updateAndGet(known -> askedNanos - known > 0 ? askedNanos : known);
    }

    /** How long ago the last request was sent that the store has answered. */
    Duration unanswered() {
        return Duration.ofNanos(environment.nanoTime() - answeredNanos.get());
    }

    /**
     * Whether the node agrees with its peers, and the log has stood still for so long and ever since the store last answered.
     * If the log went on after that, the store was taking changes that this node has missed. All query nodes may be cut off
     * together, so the nodes that write must have lost the store too.
     */
    boolean hasLasted(Duration duration) {
        Duration still = mirror.sinceNewEntry();
        return still.compareTo(duration) >= 0
                && unanswered().minus(still).compareTo(SLACK) <= 0
                && mirror.report().serving()
                && writersLostItToo();
    }

    private boolean writersLostItToo() {
        Duration own = unanswered();
        Duration theirs = silenceAtWriters.get();
        // Their reports are some seconds old.
        return theirs.isPositive() && own.minus(theirs).compareTo(SLACK.multipliedBy(2)) <= 0;
    }
}
