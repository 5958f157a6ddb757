package io.tidewater.apply.changes;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Turns each round's batches into one span of large segments, which apply then adopts as target files. Rounds merge side
 * by side, as many as memory allows, and are published in order. It goes on while apply is paused, and then also merges
 * the spans that pile up.
 */
public final class ChangeCompactor {
    private static final Duration BUSY_POLL = Duration.ofMillis(50);
    /** Rounds that wait for an older one, or for query nodes, take little memory. */
    private static final int ROUNDS_PER_TASK = 4;

    private static final int PASSES_IN_RETRY = 6;
    private static final long SMALLEST_SPAN_ROWS = 1000;

    /**
     * What a round merges.
     *
     * @param lostTables have lost some of these changes, so no new copy goes on with their feeds
     * @param weight the heap that it may take
     */
    private record Work(
            List<Backlog.Batch> batches, Set<Integer> lostTables, List<Span> spans, Schemas schemas, long weight) {}

    /** A round that has started and is not published. */
    private record Round(Work work, int failures, Staging staging, CompletableFuture<Span> merged) {
        boolean lacksFile() {
            Throwable failure = merged.exceptionNow();
            return failure instanceof MissingFileException || failure instanceof CorruptDataException;
        }

        Stream<Change> changes() {
            return Stream.of(
                    new Change.Compacted(merged.resultNow()),
                    new Change.Condemn(work.batches().stream()
                            .flatMap(batch -> batch.objects().stream())
                            .toList()));
        }
    }

    private final Workbench bench;
    private final Limits limits;
    private final Committer committer;
    private final SegmentMerger merger;
    private final Backlog backlog;
    private final RoundSchedule schedule;
    private final LostChanges lostChanges;
    private final List<Round> rounds = new CopyOnWriteArrayList<>();

    public ChangeCompactor(
            Workbench bench, Committer committer, SegmentMerger merger, Chain metalog, Duration interval) {
        this.bench = bench;
        this.limits = bench.limits();
        this.committer = committer;
        this.merger = merger;
        backlog = new Backlog(bench, metalog, committer.state().compacted());
        schedule = new RoundSchedule(bench, backlog, interval);
        lostChanges = new LostChanges(bench, committer, metalog);
    }

    /** The newest batch known to be in the metalog. */
    public Progress captured() {
        return backlog.captured();
    }

    /** Whether a round has yet to be merged. Any thread may ask. */
    public boolean isMerging() {
        return rounds.stream().anyMatch(round -> round.merged().state() != Future.State.SUCCESS);
    }

    /** Starts the rounds that are due, publishes those that are ready, and returns how long to wait before the next step. */
    public Duration step() {
        schedule.poll();
        while (start(schedule.due())) {
            // A backlog makes several rounds due at once.
        }
        // Publishing comes first, so that a round that keeps failing does not hold back those before it.
        boolean published = publish();
        retryFailed();
        if (published) {
            if (committer.state().paused()) {
                mergePending();
            }
            return Duration.ZERO;
        }
        if (rounds.isEmpty()) {
            return schedule.pause();
        }
        CompletableFuture<Span> oldest = rounds.getFirst().merged();
        if (oldest.isDone()) {
            return BUSY_POLL;
        }
        bench.environment().await(oldest, schedule.pause());
        return Duration.ZERO;
    }

    private boolean start(List<Backlog.Batch> batches) {
        if (batches.isEmpty()) {
            return false;
        }
        Work work = work(rounds, batches, Set.of());
        if (!hasRoomFor(work.weight())) {
            return false;
        }
        schedule.started(batches);
        rounds.add(launch(work, 0));
        return true;
    }

    private Work work(List<Round> earlier, List<Backlog.Batch> batches, Set<Integer> lostTables) {
        MirrorState state = committer.state();
        List<Span> spans = batches.stream()
                .map(batch -> withoutHeirs(batch.span(), lostTables))
                .toList();
        Schemas schemas = Schemas.after(
                state,
                Iterables.concat(
                        state.pending().values(),
                        Iterables.concat(
                                Lists.transform(earlier, round -> round.work().spans())),
                        spans));
        long weight = schemas.stretchesOfFeeds(spans).stream()
                .mapToLong(SegmentMerger::weightWithOutput)
                .sum();
        return new Work(batches, lostTables, spans, schemas, weight);
    }

    private static Span withoutHeirs(Span span, Set<Integer> tableIds) {
        return new Span(
                span.firstBatch(),
                span.end(),
                span.schemaChanges().stream()
                        .filter(change -> !(change instanceof SchemaChange.Succession heir
                                && tableIds.contains(heir.predecessorId())))
                        .toList(),
                span.tables());
    }

    private Round launch(Work work, int failures) {
        // After an outage, a whole backlog waits for the round that it caught.
        long passBytes = limits.taskBytes() / (failures == 0 ? 1 : PASSES_IN_RETRY);
        Staging staging = committer.staging();
        return new Round(
                work,
                failures,
                staging,
                CompletableFuture.supplyAsync(
                        () -> join(
                                work.spans(),
                                work.schemas(),
                                stretches -> merger.rewriteAll(stretches, staging, passBytes)),
                        bench.environment().cpu()));
    }

    /** Starts failed rounds again, and throws the first failure. */
    private void retryFailed() {
        // A round that keeps failing holds the step up, so that its failure stays in the node's report.
        rounds.stream()
                .filter(round -> round.failures() > 1)
                .forEach(round -> bench.join(round.merged().handle((_, _) -> "")));
        List<Round> failed = rounds.stream()
                .filter(round -> round.merged().isCompletedExceptionally())
                .toList();
        failed.forEach(round -> Throwables.throwIfInstanceOf(round.merged().exceptionNow(), Error.class));
        Optional<LostChanges.End> endOfLoss = failed.stream()
                .findFirst()
                .filter(round -> round.equals(rounds.getFirst()) && round.lacksFile())
                .flatMap(round -> lostChanges.endOfLoss(
                        round.work().schemas().stretchesOfFeeds(round.work().spans())));
        if (endOfLoss.isPresent()) {
            joinRoundsThrough(endOfLoss.get());
            return;
        }
        for (Round round : failed) {
            round.staging().close();
            rounds.set(rounds.indexOf(round), launch(round.work(), round.failures() + 1));
        }
        failed.forEach(round -> bench.join(round.merged()));
    }

    /** Replaces all rounds by one that goes on to this batch at least. */
    private void joinRoundsThrough(LostChanges.End loss) {
        List<Backlog.Batch> more = backlog.through(loss.batch());
        rounds.forEach(round -> bench.join(round.merged().handle((_, _) -> "")));
        Work work = work(
                List.of(),
                Stream.concat(rounds.stream().flatMap(round -> round.work().batches().stream()), more.stream())
                        .toList(),
                Sets.union(rounds.getFirst().work().lostTables(), loss.tableIds())
                        .immutableCopy());
        rounds.forEach(round -> round.staging().close());
        rounds.clear();
        schedule.started(more);
        rounds.add(launch(work, 0));
    }

    /** A round that is too heavy to have company keeps within the limits by itself. A failed one keeps its room for the retry. */
    private boolean hasRoomFor(long weight) {
        long merging = rounds.stream()
                .filter(round -> round.merged().state() != Future.State.SUCCESS)
                .mapToLong(round -> round.work().weight())
                .sum();
        return rounds.isEmpty()
                || (rounds.size() < ROUNDS_PER_TASK * limits.parallelism() && merging + weight <= limits.mergeBytes());
    }

    private boolean publish() {
        List<Round> ready = rounds.stream()
                .takeWhile(round -> round.merged().state() == Future.State.SUCCESS
                        && backlog.isServed(round.merged().resultNow()))
                .toList();
        if (ready.isEmpty()) {
            return false;
        }
        lostChanges.noteMerged();
        committer.commit(_ -> ready.stream().flatMap(Round::changes).toList());
        ready.forEach(round -> round.staging().close());
        rounds.subList(0, ready.size()).clear();
        return true;
    }

    private void mergePending() {
        MirrorState state = committer.state();
        List<Span> pending = List.copyOf(state.pending().values());
        Optional<List<Span>> chosen = Tiers.stretches(pending, span -> span.rows() < limits.roundRows()).stream()
                .flatMap(small -> Tiers.ripe(small, Span::rows, SMALLEST_SPAN_ROWS, limits.fanIn()).stream())
                .findFirst()
                .map(spans -> spans.subList(0, Math.min(spans.size(), limits.fanIn() * limits.fanIn())))
                .map(spans -> Tiers.within(limits.roundRows() * limits.fanIn(), spans, Span::rows)
                        .getFirst());
        chosen.ifPresent(spans -> {
            try (Staging staging = committer.staging()) {
                Schemas schemas = Schemas.after(
                        state,
                        state.pending()
                                .headMap(spans.getLast().end().batch().value(), true)
                                .values());
                Span merged = join(spans, schemas, stretches -> merger.rewriteSmall(stretches, staging));
                committer.commit(now ->
                        now.pending().containsKey(spans.getFirst().end().batch().value())
                                ? List.of(new Change.Recompacted(merged))
                                : List.of());
            }
        });
    }

    /** One span for several that follow one another.  */
    private static Span join(
            List<Span> spans, Schemas schemas, Function<List<SegmentMerger.Stretch>, List<List<Step>>> merge) {
        List<SegmentMerger.Stretch> stretches = schemas.stretchesOfFeeds(spans);
        Iterator<List<Step>> merged = merge.apply(stretches).iterator();
        return new Span(
                spans.getFirst().firstBatch(),
                spans.getLast().end(),
                spans.stream().flatMap(span -> span.schemaChanges().stream()).toList(),
                Stream.concat(
                                stretches.stream()
                                        .map(stretch ->
                                                new TableSteps(stretch.table().id(), merged.next())),
                                schemas.endsOfDroppedFeeds(spans))
                        .sorted(Comparator.comparingInt(TableSteps::tableId))
                        .toList());
    }
}
