package io.tidewater.engine.spread;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.Work;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.engine.Failures;
import io.tidewater.engine.Job;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.spread.Fragment.ReadPoint;
import io.tidewater.engine.worker.FragmentCodec;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceZones;
import io.tidewater.table.vector.ColumnVector;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the fragments of this node's queries on all query nodes, and those of its peers' queries here. */
public final class Fragments {
    private static final Crew.Calls<Fragment, List<Batch>> CALLS = new Crew.Calls<>(
            new CallKind(17, CallKind.Traffic.BULK),
            FragmentCodec::encode,
            reply -> FragmentCodec.decodeRows(reply).orElseThrow(PartsTooLarge::new));

    /** Asks a node to keep a snapshot for a long query, whose parts may come when it has long moved on. */
    private static final CallKind HOLD = new CallKind(18, CallKind.Traffic.BRIEF);

    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);
    private static final int MOST_HELD = 256;

    /** A result is on the heap as batches, in a buffer that doubles, and as a message. */
    private static final int COPIES_WHILE_SENT = 4;

    private final NodeContext context;
    private final QueryEngine engine;
    private final QueryPeers peers;
    private final BiFunction<ReadPoint, Cancellation, Optional<Snapshot>> snapshots;
    private final Counter runs;

    private final Cache<ReadPoint, Snapshot> held;

    /** @param snapshots gives this node's at a position, if it has that */
    public Fragments(
            NodeContext context,
            QueryEngine engine,
            QueryPeers peers,
            BiFunction<ReadPoint, Cancellation, Optional<Snapshot>> snapshots) {
        this.context = context;
        this.engine = engine;
        this.peers = peers;
        this.snapshots = snapshots;
        runs = context.metrics().counter("spread_parts");
        held = Caffeine.newBuilder()
                .executor(Runnable::run)
                .scheduler(Scheduler.systemScheduler())
                .softValues()
                .maximumSize(MOST_HELD)
                .expireAfterWrite(context.get(Settings.TABLES_RETENTION))
                .build();
        Crew.answer(peers, CALLS.kind(), this::answer);
        Crew.answer(peers, HOLD, this::hold);
    }

    /** How many take parts now, with this one. */
    public int nodes() {
        return 1 + Crew.working(peers).size();
    }

    /**
     * The rows of all fragments, which stay charged to the calling thread's work.
     *
     * @param affinity equal for queries whose parts are best run by the same nodes
     * @param timeout the statement's, or zero. It is refused if a part waits here for a quarter of that, so that those which start can end.
     * @throws PartsTooLarge if one has too many, or there is no memory for all
     */
    public List<Batch> run(
            List<Fragment> fragments, Snapshot snapshot, int affinity, Duration timeout, RunningQuery query) {
        Duration patience = timeout.isZero()
                ? ChronoUnit.FOREVER.getDuration()
                : Comparators.max(LEAST_PATIENCE, timeout.dividedBy(4));
        PartRunner<Fragment, List<Batch>> local = (fragment, unwanted) ->
                QueryEngine.work(unwanted, () -> runHere(fragment, snapshot, patience, unwanted));
        Supplier<@Nullable List<Batch>> all = () -> new Scatter<>(
                        fragments,
                        Crew.of(context, local, peers, CALLS),
                        affinity,
                        Scatter.Takeover.ONCE_OVERDUE,
                        context.environment())
                .run(1, query, rows -> Work.charge(bytes(rows))).stream()
                        .flatMap(List::stream)
                        .toList();
        Fragment.Terms terms = fragments.getFirst().terms();
        List<CompletableFuture<byte[]>> holds = Crew.working(peers).stream()
                .filter(_ -> terms.isLong())
                .map(peer -> peer.call(HOLD, Json.bytes(terms.at())))
                .toList();
        try {
            return engine.whileSpread(query, terms.isLong(), () -> Work.ifAffordable(all))
                    .orElseThrow(PartsTooLarge::new);
        } finally {
            holds.forEach(hold -> hold.cancel(false));
        }
    }

    private byte[] answer(byte[] request, Cancellation unwanted) {
        return QueryEngine.work(unwanted, () -> {
            Fragment fragment = FragmentCodec.decode(request);
            Snapshot snapshot = snapshotAt(fragment.terms().at(), unwanted);
            // The SQL names the source's zones by their digest.
            var _ = SourceZones.of(snapshot.database());
            try {
                List<Batch> rows = runHere(fragment, snapshot, ChronoUnit.FOREVER.getDuration(), unwanted);
                Work.charge((COPIES_WHILE_SENT - 1) * bytes(rows));
                return FragmentCodec.encodeRows(Optional.of(rows));
            } catch (PartsTooLarge _) {
                return FragmentCodec.encodeRows(Optional.empty());
            }
        });
    }

    private byte[] hold(byte[] request, Cancellation unwanted) {
        ReadPoint point = Json.parse(request, ReadPoint.class);
        held.put(point, snapshotAt(point, unwanted));
        return new byte[0];
    }

    private Snapshot snapshotAt(ReadPoint point, Cancellation unwanted) {
        return Optional.ofNullable(held.getIfPresent(point))
                .or(() -> snapshots.apply(point, unwanted))
                .orElseThrow(() -> new IllegalStateException("This node has no snapshot at " + point));
    }

    private List<Batch> runHere(Fragment fragment, Snapshot snapshot, Duration patience, Cancellation unwanted) {
        Fragment.Terms terms = fragment.terms();
        var waiting = Stopwatch.createStarted();
        var started = new AtomicBoolean();
        var part = new RunningQuery(terms.tenant(), unwanted.and(() -> {
            if (!started.get() && waiting.elapsed().compareTo(patience) > 0) {
                throw Failures.heavyLaneBehind();
            }
        }));
        List<ScanRequest> requests =
                terms.inputs().stream().map(input -> input.withTests(part)).toList();
        var job = new Job(
                fragment.call(),
                () -> {
                    started.set(true);
                    return snapshot.scan(requests, part);
                },
                null);
        List<Batch> rows = new ArrayList<>();
        try (Answer answer = engine.runPart(job, part, terms.isLong())) {
            long room = terms.maxBytes();
            for (Batch batch; (batch = answer.next()) != null; ) {
                long bytes = bytes(List.of(batch));
                room -= bytes;
                if (room < 0) {
                    throw new PartsTooLarge();
                }
                Work.charge(bytes);
                rows.add(batch);
            }
        }
        runs.increment();
        return rows;
    }

    private static long bytes(List<Batch> rows) {
        return rows.stream()
                .flatMap(batch -> batch.columns().stream())
                .mapToLong(ColumnVector::retainedBytes)
                .sum();
    }
}
