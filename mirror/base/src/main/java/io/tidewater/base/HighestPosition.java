package io.tidewater.base;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest position that this node has seen published. It is kept in the node's folder, so it outlasts a restore of
 * both the bucket and PostgreSQL. It is noted afterwards and not synced, so it may be a little low, and never high.
 */
public final class HighestPosition {
    private static final Logger LOG = LoggerFactory.getLogger(HighestPosition.class);

    /** The position and its complement, since a damaged number could be any. */
    private static final int BYTES = 2 * Long.BYTES;

    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Environment environment;
    private final Path file;
    private volatile long value;
    private volatile boolean hasWarned;
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    public HighestPosition(NodeContext context) {
        this(context, "highest-position-");
    }

    /** The highest that it has seen applied. */
    public static HighestPosition applied(NodeContext context) {
        return new HighestPosition(context, "highest-applied-");
    }

    private HighestPosition(NodeContext context, String prefix) {
        environment = context.environment();
        file = context.self().dataDir().resolve(prefix + context.config().id());
        try {
            byte[] bytes = Files.readAllBytes(file);
            if (bytes.length == BYTES) {
                var stored = ByteBuffer.wrap(bytes);
                long position = stored.getLong();
                value = stored.getLong() == ~position ? position : 0;
            }
        } catch (NoSuchFileException _) {
            value = 0;
        } catch (IOException e) {
            warn(e);
        }
    }

    /** Reports it, for capture to ask. */
    public void register(Metrics metrics) {
        metrics.watch(
                Gauges.HIGHEST_POSITION,
                "The highest position that this node has ever seen in the bucket.",
                this::value);
    }

    /** A gauge is rounded, so this is a little lower. */
    public static long fromGauge(Number gauge) {
        return (long) Math.nextDown(gauge.doubleValue());
    }

    public long value() {
        return value;
    }

    /** A disk that hangs holds up one call for a second, and no later one. */
    public void note(long published) {
        raise(published).ifPresent(write -> environment.await(write, PATIENCE));
    }

    /** For a node that closes, since a caller of {@link #note} that was interrupted leaves its write behind. */
    public void awaitWrite() {
        var _ = environment.await(lastWrite(), PATIENCE);
    }

    private synchronized CompletableFuture<Void> lastWrite() {
        return writing;
    }

    /** Returns the write that it has begun. */
    private synchronized Optional<CompletableFuture<Void>> raise(long published) {
        if (published <= value) {
            return Optional.empty();
        }
        value = published;
        if (!writing.isDone()) {
            return Optional.empty();
        }
        writing = CompletableFuture.runAsync(() -> write(value), environment.io());
        return Optional.of(writing);
    }

    private void write(long position) {
        try {
            // In place, so that no crash leaves it empty.
            Files.write(
                    file,
                    ByteBuffer.allocate(BYTES)
                            .putLong(position)
                            .putLong(~position)
                            .array(),
                    CREATE,
                    WRITE);
        } catch (IOException e) {
            warn(e);
        }
    }

    private void warn(IOException failure) {
        if (!hasWarned) {
            hasWarned = true;
            LOG.warn("Cannot keep the highest position in {}: {}", file, failure.toString());
        }
    }
}
