package io.tidewater.query.access;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Tells when capture has given no sign for too long, so that a revocation at the source may be missing. A sign is a new
 * position of {@code live}, which capture's ticks bring each second, or a new bulletin on the history that is served.
 * Any thread may call.
 */
public final class CaptureSilence {
    private final Mirror mirror;
    private final AccessBulletins bulletins;
    private final Environment environment;
    private final Duration timeout;
    private volatile long trustedUntilNanos;
    private long listenedNanos;
    private long position = -1;
    private long bulletin;

    public CaptureSilence(Mirror mirror, AccessBulletins bulletins, Environment environment, Duration timeout) {
        this.mirror = mirror;
        this.bulletins = bulletins;
        this.environment = environment;
        this.timeout = timeout;
        trustedUntilNanos = environment.nanoTime();
        listenedNanos = trustedUntilNanos - timeout.toNanos();
    }

    public boolean hasLasted() {
        if (environment.nanoTime() - trustedUntilNanos < 0) {
            return false;
        }
        listen();
        return environment.nanoTime() - trustedUntilNanos >= 0;
    }

    /** Called about once a second. */
    synchronized void listen() {
        mirror.latest(Database.LIVE).ifPresent(live -> {
            if (live.position().value() != position) {
                position = live.position().value();
                live.commitTime().ifPresent(this::heard);
            }
            Optional<Bulletin> posted = bulletins.current().filter(it -> it.number() != bulletin);
            posted.filter(it -> it.supersedes(live.database()))
                    .ifPresent(it -> heard(Instant.ofEpochMilli(it.postedMillis())));
            bulletin = posted.map(Bulletin::number).orElse(bulletin);
            listenedNanos = environment.nanoTime();
        });
    }

    /** Other machines' clocks only place a sign between this call and the last, which matters after a start or a pause. */
    private void heard(Instant givenAt) {
        long now = environment.nanoTime();
        Duration age =
                Comparators.min(Duration.between(givenAt, environment.now()), Duration.ofNanos(now - listenedNanos));
        long until = now + timeout.minus(Comparators.max(age, Duration.ZERO)).toNanos();
        if (until - trustedUntilNanos > 0) {
            trustedUntilNanos = until;
        }
    }
}
