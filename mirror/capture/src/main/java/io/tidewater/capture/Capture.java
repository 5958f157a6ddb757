package io.tidewater.capture;

import com.google.common.base.Throwables;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeReport;
import io.tidewater.base.UserError;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.FencedException;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes one source's commits in the metalog. It has no state of its own: it is either taking over or running a
 * {@link Pipeline}, and any failure of that takes it back to taking over. To take over, it:
 *
 * <ol>
 *   <li>reads the head of the metalog;
 *   <li>asks a quorum whether it still leads, so that no successor can have written the head that it read;
 *   <li>has the source resume there, which a source with another history refuses before it can fence the right one.
 *       A deposed leader must not get this far: it would take its successor's commits for signs of an old disk;
 *   <li>creates the next entry under the next epoch. If another writer gets that slot, it starts again.
 * </ol>
 */
public final class Capture {
    static final String NO_QUORUM = "Capture is waiting: no quorum confirms that this node leads the source.";

    private static final Logger LOG = LoggerFactory.getLogger(Capture.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    private record Running(Pipeline pipeline, PendingRows pendingRows) {}

    private final Environment environment;
    private final ObjectStore store;
    private final Chain metalog;
    private final ChangeSource source;
    private final CaptureOptions options;
    private final LongSupplier appliedRows;
    private volatile @Nullable Running running;
    private volatile Optional<String> problem = Optional.empty();

    /** Whether a pipeline has failed since the last new entry. */
    private boolean hasFaulted;

    /** Whether taking over shows that the problem is over. The next entry may be hours away, as during a new copy. */
    private boolean endsWithTakeOver;

    /** @param appliedRows asks the store for the {@link MetalogEntry#totalRows} of the newest applied batch */
    public Capture(
            Environment environment,
            ObjectStore store,
            UUID mirror,
            ChangeSource source,
            CaptureOptions options,
            LongSupplier appliedRows) {
        this.environment = environment;
        this.store = store;
        this.metalog = Metalog.chain(store, environment, mirror);
        this.source = source;
        this.options = options;
        this.appliedRows = appliedRows;
    }

    /** Does a little work or waits a little. A failure shows in the report, and the next step starts afresh. */
    public void step() {
        try {
            Running current = running;
            if (current == null) {
                takeOver();
            } else {
                current.pipeline().step();
                current.pendingRows().update(current.pipeline().published());
                // A fault in the data comes back after each restart, so only a new entry shows that it is over.
                if (current.pipeline().hasPublished()) {
                    problem = Optional.empty();
                    hasFaulted = false;
                }
            }
        } catch (CancellationException e) {
            stop();
            throw e;
        } catch (ResumeRequest e) {
            LOG.info("Resuming from the metalog: {}", e.getMessage());
            stop();
        } catch (RuntimeException e) {
            failed(e instanceof CompletionException && e.getCause() != null ? e.getCause() : e);
        }
    }

    /** Any thread may ask. */
    public NodeReport report() {
        Running current = running;
        if (current == null) {
            return new NodeReport(false, false, problem.stream().toList());
        }
        List<String> problems = Stream.concat(problem.stream(), current.pipeline().problems().stream())
                .distinct()
                .toList();
        return new NodeReport(true, true, problems);
    }

    /** The newest entry, while this one is the writer. Any thread may ask. */
    public Optional<MetalogEntry> published() {
        return Optional.ofNullable(running).map(current -> current.pipeline().published());
    }

    /** Drops the work in hand. Requests under way may still land, which does no harm. */
    public void stop() {
        Running current = running;
        running = null;
        if (current != null) {
            current.pipeline().stop();
        }
    }

    private void takeOver() {
        Optional<Entry> head = metalog.head();
        MetalogEntry fence = head.map(entry -> MetalogEntry.decode(entry.payload()))
                .orElse(MetalogEntry.EMPTY)
                .repeated();
        if (!source.stillLeads()) {
            waitFor(NO_QUORUM);
            return;
        }
        source.resume(fence.cursor());
        Optional<ChainWriter> writer =
                metalog.takeOver(head, head.map(Entry::epoch).orElse(Epoch.ZERO).next(), fence.encode());
        if (writer.isPresent()) {
            LOG.info(
                    "Capturing after position {} in epoch {}",
                    fence.through().value(),
                    writer.get().epoch().value());
            fence.cursor().ifPresent(source::published);
            if (endsWithTakeOver) {
                problem = Optional.empty();
            }
            running = new Running(
                    new Pipeline(environment, store, source, options, writer.get(), fence),
                    new PendingRows(environment, source, appliedRows));
        }
    }

    private void failed(Throwable cause) {
        boolean recurs = running != null && hasFaulted;
        hasFaulted |= running != null;
        stop();
        Throwables.throwIfInstanceOf(
                cause, Error.class); // From a task. It ends the process, as it would on this thread.
        boolean expected =
                cause instanceof UserError || cause instanceof StoreException || cause instanceof FencedException;
        String reason = switch (cause) {
            case UserError _ -> "Capture has stopped: " + cause.getMessage();
            case StoreException _ -> "Capture cannot reach the store: " + cause.getMessage();
            case FencedException _ -> "Another capture worker has taken over: " + cause.getMessage();
            default -> "Capture failed and is starting again: " + cause;
        };
        if (!expected && !problem.equals(Optional.of(reason))) {
            LOG.error("Capture failed", cause);
        }
        endsWithTakeOver = expected && !recurs;
        waitFor(reason);
    }

    private void waitFor(String reason) {
        if (!problem.equals(Optional.of(reason))) {
            LOG.warn("{}", reason);
        }
        problem = Optional.of(reason);
        environment.sleep(RETRY_PAUSE);
    }
}
