package io.tidewater.query.access;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.tidewater.base.Environment;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.source.SourceMark;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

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
    /** By the number of each source, of which the first is always there. */
    private final Map<Integer, Long> trustedUntilNanos = new ConcurrentHashMap<>();

    private long listenedNanos;
    private final Map<Integer, Long> positions = new HashMap<>();
    private long bulletin;

    public CaptureSilence(Mirror mirror, AccessBulletins bulletins, Environment environment, Duration timeout) {
        this.mirror = mirror;
        this.bulletins = bulletins;
        this.environment = environment;
        this.timeout = timeout;
        trustedUntilNanos.put(0, environment.nanoTime());
        listenedNanos = environment.nanoTime() - timeout.toNanos();
    }

    /** For the first source. */
    public boolean hasLasted() {
        return silentSources().contains(0);
    }

    /** The numbers of those for which it has lasted. */
    Set<Integer> silentSources() {
        if (untrusted().isEmpty()) {
            return Set.of();
        }
        listen();
        return untrusted();
    }

    private Set<Integer> untrusted() {
        long now = environment.nanoTime();
        return Set.copyOf(
                Maps.filterValues(trustedUntilNanos, until -> now - until >= 0).keySet());
    }

    /** Called about once a second. */
    synchronized void listen() {
        mirror.latest(Database.LIVE).ifPresent(live -> {
            if (live.sources().isEmpty()) {
                note(0, live.position().value(), live.commitTime());
            }
            live.sources()
                    .forEach(mark -> note(
                            mark.source().number(),
                            mark.position(),
                            Optional.of(mark.freshAsOf()).filter(_ -> mark.position() > 0)));
            trustedUntilNanos
                    .keySet()
                    .removeIf(source -> source != 0
                            && SourceMark.among(live.sources(), source).isEmpty());
            Optional<Bulletin> posted = bulletins.current().filter(it -> it.number() != bulletin);
            posted.filter(it -> it.supersedes(live.database()))
                    .ifPresent(it -> heard(0, Instant.ofEpochMilli(it.postedMillis())));
            bulletin = posted.map(Bulletin::number).orElse(bulletin);
            listenedNanos = environment.nanoTime();
        });
    }

    private void note(int source, long position, Optional<Instant> time) {
        if (!Objects.equals(positions.put(source, position), position)) {
            time.ifPresent(givenAt -> heard(source, givenAt));
        }
    }

    /** Other machines' clocks only place a sign between this call and the last, which matters after a start or a pause. */
    private void heard(int source, Instant givenAt) {
        long now = environment.nanoTime();
        Duration age =
                Comparators.min(Duration.between(givenAt, environment.now()), Duration.ofNanos(now - listenedNanos));
        long until = now + timeout.minus(Comparators.max(age, Duration.ZERO)).toNanos();
        trustedUntilNanos.merge(source, until, (old, next) -> next - old > 0 ? next : old);
    }
}
