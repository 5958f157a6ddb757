package io.tidewater.apply.changes;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Draft;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Turns each interval's batches into one span of large segments, which apply then adopts as target files. It goes on
 * while apply is paused, and then also merges the spans that pile up.
 */
public final class ChangeCompactor {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final long SMALLEST_SPAN_ROWS = 1000;

    private final Limits limits;
    private final Committer committer;
    private final SegmentMerger merger;
    private final Backlog backlog;
    private final Pace rounds;

    public ChangeCompactor(
            Workbench bench, Committer committer, SegmentMerger merger, Chain metalog, Duration interval) {
        this.limits = bench.limits();
        this.committer = committer;
        this.merger = merger;
        backlog = new Backlog(bench, metalog, committer.state().compacted());
        rounds = new Pace(bench.environment(), interval);
    }

    /** The newest batch known to be in the metalog. */
    public Progress captured() {
        return backlog.captured();
    }

    /** Does at most one round, and returns how long to wait before the next step. */
    public Duration step() {
        boolean behind = backlog.fill();
        List<Backlog.Batch> round = backlog.round();
        if (round.isEmpty()) {
            return POLL.dividedBy(5);
        }
        if (!behind && !rounds.isDue()) {
            return Comparators.min(POLL, rounds.remaining());
        }
        if (!behind) {
            rounds.restart();
        }
        compact(round);
        if (committer.state().paused()) {
            mergePending();
        }
        return Duration.ZERO;
    }

    private void compact(List<Backlog.Batch> round) {
        try (Draft draft = committer.draft()) {
            Span span = join(
                    Lists.transform(round, Backlog.Batch::span),
                    committer.state(),
                    stretches -> merger.rewriteAll(stretches, draft));
            List<String> consumed =
                    round.stream().flatMap(batch -> batch.objects().stream()).toList();
            committer.commit(_ -> List.of(new Change.Compacted(span), new Change.Condemn(consumed)));
            backlog.drop(round);
        }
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
            try (Draft draft = committer.draft()) {
                Span merged = join(spans, state, stretches -> merger.rewriteSmall(stretches, draft));
                committer.commit(
                        now -> now.pending().containsKey(spans.getFirst().end().batch())
                                ? List.of(new Change.Recompacted(merged))
                                : List.of());
            }
        });
    }

    /** One span for several that follow one another. The steps of tables that it drops are left out. */
    private static Span join(
            List<Span> spans, MirrorState state, Function<List<SegmentMerger.Stretch>, List<List<Step>>> merge) {
        long firstBatch = spans.getFirst().firstBatch();
        Schemas schemas = Schemas.after(
                state,
                Iterables.concat(state.pending().headMap(firstBatch, false).values(), spans));
        List<SegmentMerger.Stretch> stretches = schemas.stretches(spans);
        Iterator<List<Step>> merged = merge.apply(stretches).iterator();
        return new Span(
                firstBatch,
                spans.getLast().end(),
                spans.stream().flatMap(span -> span.schemaChanges().stream()).toList(),
                stretches.stream()
                        .map(stretch -> new TableSteps(stretch.table().id(), merged.next()))
                        .toList());
    }
}
