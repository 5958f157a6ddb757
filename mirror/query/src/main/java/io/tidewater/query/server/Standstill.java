package io.tidewater.query.server;

import io.tidewater.base.Environment;
import io.tidewater.query.follow.Database;
import io.tidewater.query.follow.Mirror;
import java.time.Duration;

/** Tells a store that is away for everybody from one that only this node cannot reach. */
final class Standstill {
    private final Mirror mirror;
    private final Environment environment;
    private long position = -1;
    private long sinceNanos;

    Standstill(Mirror mirror, Environment environment) {
        this.mirror = mirror;
        this.environment = environment;
    }

    /** Whether the node agrees with its peers, none of them has heard of more, and the position has not moved for so long. */
    synchronized boolean hasLasted(Duration duration) {
        long latest = mirror.latest(Database.LIVE)
                .map(snapshot -> snapshot.position().value())
                .orElse(0L);
        if (latest != position) {
            position = latest;
            sinceNanos = environment.nanoTime();
        }
        return environment.nanoTime() - sinceNanos >= duration.toNanos()
                && mirror.report().serving();
    }
}
