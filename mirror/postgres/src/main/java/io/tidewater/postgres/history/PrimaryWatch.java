package io.tidewater.postgres.history;

import io.tidewater.base.Environment;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * Keeps asking where each host of the URL leads. A deposed primary that still runs serves its open connections as
 * before, so nothing else would show that it was replaced.
 */
public final class PrimaryWatch implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration NOTABLE_REFUSAL = Duration.ofSeconds(10);

    private final Environment environment;
    private final SourceDatabase database;
    private final Server followed;
    private final Timelines lineage;
    private final Consumer<ResumeRequest> onDoubt;
    private final long begunNanos;
    private final List<Thread> threads = new ArrayList<>();

    /** By host. */
    private final Map<String, String> problems = new ConcurrentSkipListMap<>();

    /** @param onDoubt runs on any thread, once another server may be the primary */
    public PrimaryWatch(SourceDatabase database, Server followed, Timelines lineage, Consumer<ResumeRequest> onDoubt) {
        this.environment = database.environment();
        this.database = database;
        this.followed = followed;
        this.lineage = lineage;
        this.onDoubt = onDoubt;
        this.begunNanos = environment.nanoTime();
    }

    /** Each host has a thread, so that one which hangs hides no other. */
    public void start() {
        for (String host : database.url().eachHost()) {
            threads.add(Thread.ofPlatform().daemon().name("postgres-primary").start(() -> keepAsking(host)));
        }
    }

    private void keepAsking(String host) {
        long answeredNanos = environment.nanoTime();
        var leftSlot = new LeftSlot(database, followed, host);
        var syncedSlot = new SyncedSlot(database, followed.host(), host);
        var lanes = new AbandonedLanes(database.only(host), begunNanos);
        try {
            while (true) {
                environment.sleep(INTERVAL);
                try {
                    Optional<Server> primary = Server.at(database, host);
                    judge(host, primary, leftSlot, syncedSlot);
                    if (primary.isEmpty()) {
                        lanes.endIfDue();
                    }
                    answeredNanos = environment.nanoTime();
                } catch (DatabaseException e) {
                    leftSlot.forget();
                    noteSilence(host, Duration.ofNanos(environment.nanoTime() - answeredNanos), e);
                }
            }
        } catch (ResumeRequest doubt) {
            onDoubt.accept(doubt);
        } catch (CancellationException _) {
            // Closed.
        }
    }

    private void judge(String host, Optional<Server> primary, LeftSlot leftSlot, SyncedSlot syncedSlot) {
        Optional<Server> other = primary.filter(server -> !server.run().equals(followed.run()));
        if (host.equals(followed.host()) && (primary.isEmpty() || other.isPresent())) {
            throw new ResumeRequest("%s now leads to another server".formatted(host));
        }
        if (primary.isEmpty()) {
            leftSlot.dropIfDue()
                    .or(syncedSlot::moveIfDue)
                    .ifPresentOrElse(problem -> problems.put(host, problem), () -> problems.remove(host));
        } else if (host.equals(followed.host())) {
            leftSlot.seenFromPrimary()
                    .ifPresentOrElse(problem -> problems.put(host, problem), () -> problems.remove(host));
        } else if (other.filter(server -> Primaries.takesWrites(database, server))
                .isEmpty()) {
            problems.remove(host);
        } else if (lineage.hasLeft(other.get())) {
            problems.put(
                    host,
                    "The former primary at %s takes writes again. The mirror follows %s, and lacks whatever is written to the other. Stop it, or make it a standby."
                            .formatted(host, followed.host()));
        } else {
            throw new ResumeRequest("%s takes writes too".formatted(host));
        }
    }

    private void noteSilence(String host, Duration silence, DatabaseException failure) {
        if (host.equals(followed.host()) && silence.compareTo(NOTABLE_REFUSAL) > 0) {
            problems.put(
                    host,
                    "%s takes no new connection, so capture cannot tell whether it still leads to the server that is mirrored. %s"
                            .formatted(host, failure.getMessage()));
        } else {
            problems.remove(host);
        }
    }

    /** Any thread may ask. */
    public List<String> problems() {
        return List.copyOf(problems.values());
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
