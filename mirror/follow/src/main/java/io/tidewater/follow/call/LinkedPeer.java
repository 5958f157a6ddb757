package io.tidewater.follow.call;

import io.tidewater.base.Environment;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** A peer, for as long as both connections to it last. */
final class LinkedPeer implements QueryPeer {
    /** After so long a new connection is quicker than the next attempt of TCP's. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

    private final CallingEnd brief;
    private final CallingEnd bulk;
    private final Environment environment;
    private final LongSupplier patienceNanos;
    private final Probes probes;
    private volatile Standing standing;
    private volatile boolean ended;

    LinkedPeer(CallingEnd brief, CallingEnd bulk, Environment environment, LongSupplier patienceNanos) {
        this.brief = brief;
        this.bulk = bulk;
        this.environment = environment;
        this.patienceNanos = patienceNanos;
        probes = new Probes(environment.nanoTime());
        standing = brief.peer().standing();
    }

    @Override
    public String name() {
        return brief.peer().self().name();
    }

    @Override
    public Health health() {
        long now = environment.nanoTime();
        if (probes.begin(now)) {
            brief.probe();
        }
        return ended ? Health.SILENT : probes.health(now, patienceNanos.getAsLong());
    }

    @Override
    public Standing standing() {
        return standing;
    }

    @Override
    public Duration roundTrip() {
        return Duration.ofNanos(probes.roundTrip());
    }

    @Override
    public CompletableFuture<byte[]> call(CallKind kind, byte[] request) {
        return switch (kind.traffic()) {
            case BRIEF -> brief.call(kind.code(), request);
            case BULK -> bulk.call(kind.code(), request);
        };
    }

    /** Returns once either connection has ended. */
    void readReplies() {
        Thread.ofPlatform().name("read-bulk-from-" + name()).daemon().start(() -> readReplies(bulk));
        readReplies(brief);
    }

    private void readReplies(CallingEnd connection) {
        connection.readReplies(said -> {
            standing = said;
            probes.answered(environment.nanoTime());
        });
        hangUp();
    }

    void hangUpIfLongSilent() {
        if (health() == Health.SILENT && probes.silentFor(environment.nanoTime()) > LONGEST_SILENCE_NANOS) {
            hangUp();
        }
    }

    void hangUp() {
        ended = true;
        brief.close();
        bulk.close();
    }

    @Override
    public String toString() {
        return name();
    }
}
