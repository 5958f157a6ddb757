package io.tidewater.simulation.world;

import io.tidewater.follow.agree.Note;
import io.tidewater.follow.agree.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Carries notes among query nodes. Each direction between two addresses can be cut, and any note can be slow. */
public final class PeerNetwork {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Listener(Host host, UnaryOperator<Note> answer) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Map<List<String>, Long> cutUntil = new HashMap<>();
    private boolean healed;

    public PeerNetwork(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    public void listen(String address, Host host, UnaryOperator<Note> answer) {
        listeners.put(address, new Listener(host, answer));
    }

    public void cut(String from, String to, Duration duration) {
        cutUntil.put(List.of(from, to), scheduler.nanos() + duration.toNanos());
    }

    public void heal() {
        healed = true;
    }

    public Peers connect(Host host) {
        return (to, request) -> {
            String from = request.from().host();
            var arrived = new CompletableFuture<Note>();
            Listener listener = listeners.get(to.host());
            if (listener != null && isOpen(from, to.host())) {
                scheduler.spawn(listener.host, () -> {
                    listener.host.delay(travel());
                    Note reply = listener.answer.apply(request);
                    listener.host.delay(travel());
                    if (isOpen(to.host(), from)) {
                        arrived.complete(reply);
                    }
                });
            }
            var result = new CompletableFuture<Note>();
            scheduler.spawn(host, () -> {
                if (host.await(arrived, PATIENCE)) {
                    result.complete(arrived.join());
                } else {
                    result.completeExceptionally(new IOException("No reply"));
                }
            });
            return result;
        };
    }

    private boolean isOpen(String from, String to) {
        return scheduler.nanos() >= cutUntil.getOrDefault(List.of(from, to), 0L);
    }

    private Duration travel() {
        return Duration.ofMillis(random.nextInt(!healed && random.nextInt(100) == 0 ? 1500 : 10));
    }
}
