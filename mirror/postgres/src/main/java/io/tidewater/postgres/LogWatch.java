package io.tidewater.postgres;

import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.postgres.slot.RestartPoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * Adds the log that PostgreSQL holds for the mirror to the report of a node that leads. That figure matters most while
 * capture is down, so another role has to ask for it.
 */
public final class LogWatch implements Node {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(400);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final long BYTES_BETWEEN_MARKS = 32 << 20;
    private static final double WARNING_SHARE = 0.75;

    private final NodeContext context;
    private final Node node;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("postgres-log-watch").unstarted(this::keepWatching);
    private volatile Optional<LogBound> latest = Optional.empty();

    private long markedBacklog;
    private boolean hasMarked;

    private LogWatch(NodeContext context, Node node) {
        this.context = context;
        this.node = node;
        Metrics metrics = context.metrics();
        Supplier<Optional<LogBound>> guarded = () -> latest.filter(LogBound::guarded);
        metrics.watch(
                Gauges.SOURCE_BACKLOG_BYTES, "Log that the source holds for capture.", () -> latest, LogBound::backlog);
        metrics.watch(
                "source_log_bytes_per_second",
                "How fast PostgreSQL writes WAL.",
                () -> latest,
                LogBound::bytesPerSecond);
        metrics.watch("source_guard_room_bytes", "WAL left until PostgreSQL refuses writes.", guarded, LogBound::room);
        metrics.watch(
                "source_guard_used_ratio",
                "The used share of the bound. At 1, writes are refused.",
                guarded,
                LogBound::usedShare);
    }

    public static Node around(NodeContext context, Node node) {
        var watch = new LogWatch(context, node);
        watch.thread.start();
        return watch;
    }

    private void keepWatching() {
        try {
            while (true) {
                hasMarked = false;
                latest = node.report().leader() ? look() : Optional.empty();
                context.environment().sleep(hasMarked ? BUSY_INTERVAL : INTERVAL);
            }
        } catch (CancellationException _) {
            // Closed.
        }
    }

    /** A lasting connection would stand in the way of dropping or restoring the database while capture is stopped. */
    private Optional<LogBound> look() {
        return Primaries.askLastFollowed(context.config(), PATIENCE, link -> {
                    Optional<LogBound> bound = LogBound.measure(link);
                    bound.ifPresent(it -> markRestartPoint(link, it.backlog()));
                    return bound;
                })
                .flatMap(bound -> bound);
    }

    /** Capture does this while it runs. Without such points, a backlog is decoded in few and huge stretches. */
    private void markRestartPoint(SourceConnection link, long backlog) {
        markedBacklog = Math.min(markedBacklog, backlog);
        hasMarked = backlog - markedBacklog > BYTES_BETWEEN_MARKS;
        if (hasMarked) {
            markedBacklog = backlog;
            new RestartPoints(link).markNow();
        }
    }

    @Override
    public NodeReport report() {
        NodeReport own = node.report();
        List<String> problems = new ArrayList<>(own.problems());
        // Capture warns of source.max_backlog.
        latest.filter(bound -> bound.guarded() && bound.setByServer() && bound.usedShare() > WARNING_SHARE)
                .ifPresent(bound -> problems.add(String.join(" ", bound.describe())));
        return new NodeReport(own.serving(), own.leader(), problems);
    }

    @Override
    public void close() {
        thread.interrupt();
        node.close();
    }
}
