package io.tidewater.apply.changes;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the small segments of the applied feeds, so that their number follows their bytes and not the mirror's age. */
public final class FeedCompactor {
    private static final int SMALLEST_BYTES = 4096;
    private static final int NEWEST_ITEMS = 256;

    private record Merge(TableState table, List<Map.Entry<Long, Feed.Item>> items) {
        SegmentMerger.Stretch stretch() {
            return new SegmentMerger.Stretch(
                    table.schema(),
                    items.stream().map(item -> item.getValue().step()).toList());
        }

        Stream<Change> change(MirrorState now, List<Step> steps) {
            TableState current = now.tables().get(table.id());
            // Meanwhile the table may have been dropped, or the oldest items may have expired.
            if (current == null
                    || !items.getFirst()
                            .getValue()
                            .equals(current.feed().items().get(items.getFirst().getKey()))
                    || steps.size() >= items.size()) {
                return Stream.empty();
            }
            long applied = items.getLast().getValue().appliedMillis();
            return Stream.of(new Change.FeedMerged(
                    table.id(),
                    items.getFirst().getKey(),
                    items.getLast().getKey(),
                    steps.stream().map(step -> new Feed.Item(step, applied)).toList()));
        }
    }

    private final Workbench bench;
    private final Limits limits;
    private final Committer committer;
    private final SegmentMerger merger;
    private final long longestMillis;

    public FeedCompactor(Workbench bench, Committer committer, SegmentMerger merger, Duration retention) {
        this.bench = bench;
        this.limits = bench.limits();
        this.committer = committer;
        this.merger = merger;
        // A merged segment expires with its newest row, and must not keep the oldest for much longer than asked.
        this.longestMillis = retention.toMillis() / 4;
    }

    public void step() {
        List<Merge> merges =
                committer.state().tables().values().stream().flatMap(this::plan).toList();
        try {
            merge(merges);
        } catch (MissingFileException | CorruptDataException _) {
            // Only its own feed waits for a file that is lost.
            merges.forEach(this::mergeIfReadable);
        }
    }

    private void mergeIfReadable(Merge merge) {
        try {
            merge(List.of(merge));
        } catch (MissingFileException | CorruptDataException e) {
            bench.report(e);
        }
    }

    private void merge(List<Merge> merges) {
        try (Staging staging = committer.staging()) {
            List<List<Step>> merged = merger.rewriteSmall(Lists.transform(merges, Merge::stretch), staging);
            committer.commit(now -> IntStream.range(0, merges.size())
                    .boxed()
                    .flatMap(i -> merges.get(i).change(now, merged.get(i)))
                    .toList());
        }
    }

    private Stream<Merge> plan(TableState table) {
        // Those of earlier copies are sorted by other keys.
        long own = table.feed().size() - table.feed().past().inheritedSteps();
        List<Map.Entry<Long, Feed.Item>> newest = Lists.newArrayList(Iterables.limit(
                        table.feed().items().descendingMap().entrySet(), Math.clamp(own, 0, NEWEST_ITEMS)))
                .reversed();
        long since = committer.clockMillis() - longestMillis;
        // Rounds and merges leave a pair of segments each, so twice as many make a tier.
        return Tiers.stretches(
                        newest,
                        item -> firstAppliedMillis(item.getValue()) >= since
                                && length(item) < limits.settledBytes()
                                && !strandsValues(item.getValue(), table))
                .stream()
                .flatMap(small -> Tiers.ripe(small, FeedCompactor::length, SMALLEST_BYTES, 2 * limits.fanIn()).stream())
                .map(items -> new Merge(table, items));
    }

    /** A merge would write nulls in their place. */
    private static boolean strandsValues(Feed.Item item, TableState table) {
        return item.step() instanceof Segment segment
                && table.schema().columns().stream().anyMatch(segment.file()::strands);
    }

    /** A merged item has the time of its newest row. The oldest was applied about as much earlier as it committed. */
    private static long firstAppliedMillis(Feed.Item item) {
        if (!(item.step() instanceof Segment segment)) {
            return item.appliedMillis();
        }
        Lineage rows = Lineage.of(segment);
        return item.appliedMillis()
                - TimeUnit.MICROSECONDS.toMillis(rows.lastCommitMicros() - rows.firstCommitMicros());
    }

    /** A truncation counts as large, since nothing merges across it. */
    private static long length(Map.Entry<Long, Feed.Item> item) {
        return item.getValue().step() instanceof Segment segment
                ? segment.file().length()
                : Long.MAX_VALUE;
    }
}
