package io.tidewater.postgres.read;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a snapshot of the source that is just behind the stream, so that values which have been replaced since can still
 * be read by their keys. Two connections take turns: the older snapshot is renewed once the stream has passed the newer.
 *
 * <p>A snapshot delays pruning in the whole database. So there are none unless they were asked for lately, and none
 * waits long for a stream that has fallen behind.
 */
public final class TrailingSnapshots implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TrailingSnapshots.class);
    private static final Duration TURN = Duration.ofMillis(200);
    private static final Duration MAX_AGE = Duration.ofSeconds(15);
    private static final Duration LINGERING = Duration.ofMinutes(1);
    private static final Duration SILENCE = Duration.ofSeconds(30);

    /** @param name under which other connections can take it */
    public record Trailing(String name, long endOfLog, long takenNanos) {}

    private record Held(Trailing snapshot, SourceConnection holder) {}

    private final Environment environment;
    private final SourceConnections links;
    private final Runnable tick;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-trailing").factory());

    /** The oldest first. */
    private final Deque<Held> held = new ArrayDeque<>();

    private boolean isKeeping;
    private long askedNanos;
    private volatile long streamed;

    public TrailingSnapshots(SourceDatabase database, Runnable tick) {
        this.environment = database.environment();
        this.links = new SourceConnections(database);
        this.tick = tick;
    }

    /** The stream has brought all commits that start before this place, and no later one is worked on yet. */
    public void streamedUpTo(long startOfCommit) {
        streamed = startOfCommit;
    }

    /** Has snapshots kept for a while, and does the work with one that sees only commits which the stream has brought. */
    public synchronized <T> Optional<T> use(Function<Trailing, Optional<T>> work) {
        askedNanos = environment.nanoTime();
        if (!isKeeping) {
            isKeeping = true;
            thread.execute(this::keep);
        }
        return held.reversed().stream()
                .map(Held::snapshot)
                .filter(snapshot -> snapshot.endOfLog() <= streamed)
                .findFirst()
                .flatMap(work);
    }

    private void keep() {
        try (SourceConnection first = links.connect(SILENCE);
                SourceConnection second = links.connect(SILENCE)) {
            for (SourceConnection link : List.of(first, second)) {
                link.run("SET idle_in_transaction_session_timeout = " + 2 * MAX_AGE.toMillis());
            }
            while (takeTurn(List.of(first, second))) {
                environment.sleep(TURN);
            }
        } catch (UserError e) {
            LOG.info("No snapshot is kept for replaced values. {}", e.getMessage());
            stop();
        } catch (CancellationException _) {
            // Closed.
        }
    }

    private synchronized boolean takeTurn(List<SourceConnection> holders) {
        long now = environment.nanoTime();
        if (now - askedNanos > LINGERING.toNanos()) {
            stop();
            return false;
        }
        if (held.size() == holders.size()
                && (held.getLast().snapshot().endOfLog() <= streamed
                        || now - held.getFirst().snapshot().takenNanos() > MAX_AGE.toNanos())) {
            held.removeFirst().holder().run("ROLLBACK");
        }
        if (held.size() < holders.size()) {
            SourceConnection free =
                    holders.get(!held.isEmpty() && held.getFirst().holder().equals(holders.getFirst()) ? 1 : 0);
            free.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            long endOfLog = VisibleTransactions.of(free).endOfLog();
            held.add(new Held(new Trailing(VisibleTransactions.export(free), endOfLog, now), free));
            tick.run();
        }
        return true;
    }

    private synchronized void stop() {
        held.clear();
        isKeeping = false;
    }

    @Override
    public void close() {
        thread.shutdownNow();
        links.close();
    }
}
