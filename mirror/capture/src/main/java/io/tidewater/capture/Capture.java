package io.tidewater.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.FurtherSourceSettings;
import io.tidewater.base.NodeReport;
import io.tidewater.base.SourceStatus;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.shard.UnitedTables;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.AppliedReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes its sources' commits in the metalog. It has no state of its own: it is either taking over or running a
 * {@link Pipeline}, and any failure of that takes it back to taking over. To take over with one source, it:
 *
 * <ol>
 *   <li>reads the head of the metalog;
 *   <li>asks a quorum whether it still leads, so that no successor can have written the head that it read;
 *   <li>has the source resume there, which a source with another history refuses before it can fence the right one.
 *       A deposed leader must not get this far: it would take its successor's commits for signs of an old disk;
 *   <li>creates the next entry under the next epoch. If another writer gets that slot, it starts again.
 * </ol>
 *
 * <p>Of several sources any may be down, so the store alone elects. The leader writes an entry each second, and a node that has seen
 * none for {@link #LEASE} creates the next one. Each source then resumes by itself, from that entry.
 */
public final class Capture {
    static final String NO_QUORUM = "Capture is waiting: no quorum confirms that this node leads the source.";

    private static final Logger LOG = LoggerFactory.getLogger(Capture.class);
    private static final Duration LEASE = Duration.ofSeconds(5);
    private static final Duration STANDBY_POLL = Duration.ofMillis(500);

    /** @param unlisted the problems of sources that the mirror has, and the settings do not name */
    private record Running(
            Pipeline pipeline,
            Optional<PendingRows> pendingRows,
            List<SourceReader> readers,
            List<String> unlisted,
            List<Departure> departures) {}

    private final Environment environment;
    private final ObjectStore store;
    private final UUID mirror;
    private final Chain metalog;
    private final ChangeSource source;
    private final SourceList further;
    private final CaptureOptions options;
    private final LongSupplier appliedRows;
    private final Trouble trouble;
    private final Map<Integer, ChangeSource> opened = new HashMap<>();

    /** By number, the end of each source's last reader. */
    private final Map<Integer, CompletableFuture<?>> readings = new TreeMap<>();

    private volatile @Nullable Running running;
    private volatile boolean standingBy;
    private LogSlot seenSlot = LogSlot.ZERO;
    private long seenNanos;

    /** @param appliedRows asks the store for the {@link MetalogEntry#totalRows} of the newest applied batch */
    public Capture(
            Environment environment,
            ObjectStore store,
            UUID mirror,
            ChangeSource source,
            CaptureOptions options,
            LongSupplier appliedRows) {
        this(environment, store, mirror, source, SourceList.NONE, options, appliedRows);
    }

    public Capture(
            Environment environment,
            ObjectStore store,
            UUID mirror,
            ChangeSource source,
            SourceList further,
            CaptureOptions options,
            LongSupplier appliedRows) {
        this.environment = environment;
        this.store = store;
        this.mirror = mirror;
        this.metalog = Metalog.chain(store, environment, mirror);
        this.source = source;
        this.further = further;
        this.options = options;
        this.appliedRows = appliedRows;
        trouble = new Trouble(environment, "");
        opened.put(0, source);
    }

    /** Does a little work or waits a little. A failure shows in the report, and the next step starts afresh. */
    public void step() {
        Running current = running;
        try {
            if (current == null) {
                takeOver();
            } else {
                current.pipeline.step();
                MetalogEntry published = current.pipeline.published();
                current.pendingRows.ifPresent(rows -> rows.update(published.totalRows(), published.through()));
                readings.values().stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
                if (current.departures.stream().anyMatch(Departure::hasEnded)) {
                    throw new ResumeRequest("a shard has left");
                }
                if (current.pipeline.hasPublished()) {
                    trouble.progressed();
                }
            }
        } catch (CancellationException e) {
            stop();
            throw e;
        } catch (ResumeRequest e) {
            LOG.info("Resuming from the metalog: {}", e.getMessage());
            stop();
        } catch (RuntimeException e) {
            stop();
            standingBy = false;
            trouble.failed(e, current != null);
        }
    }

    /** Any thread may ask. */
    public NodeReport report() {
        Running current = running;
        if (current == null) {
            return new NodeReport(false, false, trouble.problem().stream().toList());
        }
        List<String> problems = Streams.concat(
                        trouble.problem().stream(),
                        current.pipeline.problems().stream(),
                        current.readers.stream().flatMap(SourceReader::problems),
                        current.unlisted.stream())
                .distinct()
                .toList();
        return new NodeReport(true, true, problems);
    }

    /** Whether it has several sources, and waits for another node to fall silent. Any thread may ask. */
    public boolean isStandingBy() {
        return standingBy;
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
            current.pipeline.stop();
            current.readers.forEach(SourceReader::stop);
        }
    }

    private void takeOver() {
        Optional<Entry> head = metalog.head();
        MetalogEntry fence = head.map(entry -> MetalogEntry.decode(entry.payload()))
                .orElse(MetalogEntry.EMPTY)
                .repeated();
        if (!fence.head().sources().isEmpty()
                || !further.wanted().isEmpty()
                || !further.shards().isEmpty()) {
            takeOverSeveral(head, fence);
            return;
        }
        if (!source.stillLeads()) {
            trouble.waitFor(NO_QUORUM);
            return;
        }
        source.resume(fence.cursor());
        fence(head, fence).ifPresent(writer -> {
            fence.cursor().ifPresent(source::published);
            running = new Running(
                    new Pipeline(environment, store, ImmutableSortedMap.of(0, source), options, writer, fence),
                    Optional.of(new PendingRows(environment, source, appliedRows)),
                    List.of(),
                    List.of(),
                    List.of());
        });
    }

    private Optional<ChainWriter> fence(Optional<Entry> head, MetalogEntry entry) {
        Optional<ChainWriter> writer =
                metalog.takeOver(head, head.map(Entry::epoch).orElse(Epoch.ZERO).next(), entry.encode());
        writer.ifPresent(it -> {
            LOG.info(
                    "Capturing after position {} in epoch {}",
                    entry.through().value(),
                    it.epoch().value());
            trouble.started();
        });
        return writer;
    }

    private void takeOverSeveral(Optional<Entry> head, MetalogEntry last) {
        standingBy = head.isPresent()
                && further.hasRivals()
                && !hasStoodStill(head.get().slot());
        if (standingBy) {
            if (readings.isEmpty()) {
                source.release(); // It may have resumed as the only one.
            }
            environment.sleep(STANDBY_POLL);
            return;
        }
        Roster.requireSameKinds(last, further);
        Optional<ShardSink.Shared> shards = Optional.of(further)
                .filter(list -> !list.shards().isEmpty())
                .map(SourceList::storedShards)
                .map(stored -> new ShardSink.Shared(new UnitedTables(stored.catalog()), stored));
        MetalogEntry fence = Roster.amended(last, further, shards.map(ShardSink.Shared::tables));
        fence(head, fence).ifPresent(writer -> {
            running = startReaders(writer, fence, shards);
            last.head().sources().stream()
                    .map(SourceMark::source)
                    .filter(scope -> fence.source(scope.name()).isEmpty())
                    .forEach(further::forget);
        });
    }

    private boolean hasStoodStill(LogSlot head) {
        if (!head.equals(seenSlot)) {
            seenSlot = head;
            seenNanos = environment.nanoTime();
        }
        return environment.nanoTime() - seenNanos >= LEASE.toNanos();
    }

    private Running startReaders(ChainWriter writer, MetalogEntry fence, Optional<ShardSink.Shared> shards) {
        List<SourceScope> listed = new ArrayList<>();
        List<String> unlisted = new ArrayList<>();
        List<Departure> departures = new ArrayList<>();
        SortedMap<Integer, ChangeSource> sources = new TreeMap<>();
        for (SourceMark mark : fence.head().sources()) {
            SourceScope scope = mark.source();
            if (scope.isFirst() || further.wanted().contains(scope.name())) {
                listed.add(scope);
                sources.put(scope.number(), opened.computeIfAbsent(scope.number(), _ -> further.open(scope)));
            } else if (further.unwanted().contains(scope.name())) {
                listed.add(scope);
                departures.add(new Departure(
                        environment, mark, shards.orElseThrow().tables().tablesOf(scope)));
                sources.put(scope.number(), departures.getLast());
            } else {
                unlisted.add(SourceStatus.prefix(scope.name())
                        + "Its tables stand still, since this node's file lacks %s. Give it the URL, or no value to remove the source."
                                .formatted(FurtherSourceSettings.key(scope.name())));
            }
        }
        var pipeline = new Pipeline(environment, store, sources, options, writer, fence);
        List<SourceReader> readers = new ArrayList<>();
        var applied = new AppliedRows(environment, new AppliedReader(environment, store, mirror));
        for (SourceScope scope : listed) {
            var reader = new SourceReader(
                    environment,
                    scope,
                    requireNonNull(sources.get(scope.number())),
                    pipeline.stagesFor(listed.size(), shards),
                    () -> applied.of(scope));
            readers.add(reader);
            // The last epoch's reader may still be waiting for the database.
            CompletableFuture<?> earlier =
                    readings.getOrDefault(scope.number(), CompletableFuture.completedFuture(null));
            readings.put(
                    scope.number(),
                    earlier.handleAsync(
                            (_, _) -> {
                                reader.run();
                                return scope;
                            },
                            environment.io()));
        }
        return new Running(pipeline, Optional.empty(), readers, unlisted, departures);
    }
}
