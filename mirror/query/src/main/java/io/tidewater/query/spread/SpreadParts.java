package io.tidewater.query.spread;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.divide.Basis;
import io.tidewater.dialect.divide.HashShare;
import io.tidewater.dialect.pushdown.ScanUses;
import io.tidewater.engine.spread.Fragment;
import io.tidewater.engine.spread.KeyRanges;
import io.tidewater.executor.expression.EarlyCondition;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.filter.Filter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts into which one run of a query is divided, for so many nodes. */
record SpreadParts(BoundQuery query, DividedPlan plan, SpreadCost cost, int count, int nodes) {
    /** About a sixth of a short row. Merging more would take one node as long as a part does. */
    private static final int RESULT_BYTES_PER_ROW = 4;

    private static final long LEAST_RESULT_BYTES = 1 << 20;
    private static final long MOST_RESULT_BYTES = 64 << 20;

    /** Estimates are rough, so within this share the order of the divisions decides. */
    private static final double MARGIN = 0.1;

    private record Guide(Split split, List<Statistics> candidates, double shareOfTable) {}

    boolean isClearlyBetterThan(SpreadParts other) {
        return cost.saved(count, nodes) - other.cost.saved(other.count, nodes) > MARGIN * cost.unspread();
    }

    /** See {@link Fragments#run}. */
    int affinity() {
        return Objects.hash(plan.describe(), count);
    }

    String describe() {
        return "spread over %d query nodes in %d parts, %s".formatted(Math.min(nodes, count), count, plan.describe());
    }

    /** @param candidates see {@link SplitRunner#candidates} */
    List<Fragment> fragments(Function<Split, List<Statistics>> candidates) {
        return plan.basis() instanceof Basis.Hashes ? byHashes() : byRanges(candidates);
    }

    private List<Fragment> byHashes() {
        return IntStream.range(0, count)
                .mapToObj(index -> new HashShare(query.execution(), index, count))
                .map(share -> new BoundQuery(plan.part(), query.scope(), share, query.running()))
                .map(part -> fragment(part, _ -> Filter.TRUE))
                .toList();
    }

    private List<Fragment> byRanges(Function<Split, List<Statistics>> candidates) {
        BoundQuery part = query.with(plan.part());
        KeyRanges ranges = ranges(part, candidates);
        return IntStream.range(0, ranges.count())
                .mapToObj(range -> fragment(part, scan -> {
                    Integer column = plan.ranged().get(scan.index());
                    return column == null ? Filter.TRUE : ranges.filter(range, column);
                }))
                .toList();
    }

    /** They follow the largest divided scan, unless another's filter leaves that only a stretch of the keys. */
    private KeyRanges ranges(BoundQuery part, Function<Split, List<Statistics>> candidates) {
        Snapshot snapshot = query.scope().snapshot();
        List<ScanPlan> scans = plan.part().translation().scans();
        Map<Integer, Split> splits = scans.stream()
                .filter(plan::dividesFilesOf)
                .collect(Collectors.toMap(ScanPlan::index, scan -> snapshot.plan(request(part, scan, Filter.TRUE))));
        Map.Entry<Integer, Split> largest =
                Collections.max(splits.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(Split::rows)));
        Guide own = guide(largest.getValue(), candidates);
        Guide best = scans.get(largest.getKey()).semiJoins().stream()
                .flatMap(join -> Stream.ofNullable(splits.get(join.otherScan())))
                .map(other -> guide(other, candidates))
                .filter(other -> other.shareOfTable < (1 - MARGIN) * own.shareOfTable)
                .min(Comparator.comparingDouble(Guide::shareOfTable))
                .orElse(own);
        return KeyRanges.of(best.split, best.candidates, count);
    }

    private Guide guide(Split split, Function<Split, List<Statistics>> candidates) {
        List<Statistics> found = candidates.apply(split);
        long all = query.scope()
                .snapshot()
                .plan(ScanRequest.of(split.table().schema().id(), List.of(), Filter.TRUE))
                .rows();
        return new Guide(
                split, found, found.stream().mapToDouble(Statistics::rows).sum() / Math.max(1, all));
    }

    private Fragment fragment(BoundQuery part, Function<ScanPlan, Filter> share) {
        List<Fragment.Input> inputs = plan.part().translation().scans().stream()
                .map(scan -> input(part, scan, share.apply(scan)))
                .toList();
        long maxBytes = Math.clamp(
                (long) (RESULT_BYTES_PER_ROW * cost.divided() / count), LEAST_RESULT_BYTES, MOST_RESULT_BYTES);
        return new Fragment(
                part.job(false).call(),
                new Fragment.Terms(
                        new Fragment.ReadPoint(
                                query.scope().database(),
                                query.scope().snapshot().stamp()),
                        inputs,
                        query.running().tenant(),
                        cost.isLong(count, nodes),
                        maxBytes));
    }

    private Fragment.Input input(BoundQuery part, ScanPlan scan, Filter share) {
        ScanUses uses = plan.part().uses();
        return new Fragment.Input(
                request(part, scan, share).with(ScanRequest.Use.withoutTests(uses.readsAll())),
                uses.conditions(scan.step()).stream()
                        .filter(EarlyCondition::isCheap)
                        .flatMap(condition ->
                                EarlyCondition.portable(
                                        scan.step(), condition, part.binding().evaluator())
                                        .stream())
                        .toList());
    }

    /** It also leaves out the rows that only the rest of the query shows to be of no use. */
    private ScanRequest request(BoundQuery part, ScanPlan scan, Filter share) {
        ScanRequest own = part.requests().get(scan.index());
        Filter inWhole = query.plan()
                .scanLike(scan)
                .map(ofWhole -> query.requests().get(ofWhole.index()).filter())
                .orElse(Filter.TRUE);
        var all = new Filter.And(Stream.of(own.filter(), inWhole, share)
                .flatMap(SpreadParts::terms)
                .distinct()
                .toList());
        return new ScanRequest(own.tableId(), own.feed(), own.columnIds(), all, own.topN(), own.semiJoins());
    }

    private static Stream<Filter> terms(Filter filter) {
        return filter instanceof Filter.And(List<Filter> terms)
                ? terms.stream().flatMap(SpreadParts::terms)
                : Stream.of(filter);
    }
}
