package io.tidewater.query.spread;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.engine.spread.Fragments;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.spread.SpreadCost.ScanSize;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** What a node knows of the queries that it spreads over the query nodes. A {@link SpreadRun} spreads one. */
public final class SpreadQueries {
    /** An index or a change of the data may soon make a query small. */
    private static final Duration SIZES_LAST = Duration.ofMinutes(2);

    private static final Duration MISTAKES_LAST = Duration.ofMinutes(10);
    private static final int MOST_REMEMBERED = 4096;

    /** The runs of one plan that have about the same size. It keeps no plan alive, and a mix-up costs only time. */
    private record Runs(int plan, int sizeKey) {
        Runs(QueryPlan plan, BoundQuery query) {
            this(System.identityHashCode(plan), query.sizeKey());
        }
    }

    private final Fragments fragments;
    private final Supplier<Optional<SplitRunner>> runner;
    private final long leastRows;
    private final Counter spread;
    private final Counter handedOver;

    private final LoadingCache<QueryPlan, List<DividedPlan>> divisions = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build(DividedPlan::allOf);

    private final Cache<Runs, Map<List<Slot>, ScanSize>> sizes = recent(SIZES_LAST);
    private final Cache<Runs, Boolean> tooLarge = recent(MISTAKES_LAST);

    public SpreadQueries(NodeContext context, Fragments fragments, Supplier<Optional<SplitRunner>> runner) {
        this.runner = runner;
        this.fragments = fragments;
        leastRows = context.get(Settings.QUERY_SPREAD_ROWS);
        spread = context.metrics().counter("spread_queries");
        handedOver = context.metrics().counter("spread_handovers");
    }

    private static <T> Cache<Runs, T> recent(Duration lifetime) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MOST_REMEMBERED)
                .expireAfterWrite(lifetime)
                .build();
    }

    public Fragments fragments() {
        return fragments;
    }

    /** None while the node loads the mirror's logs again, and the query then has a single part. */
    List<Statistics> candidates(Split split, Cancellation cancellation) {
        return runner.get()
                .map(loaded -> loaded.candidates(split, cancellation))
                .orElse(List.of());
    }

    public long leastRows() {
        return leastRows;
    }

    List<DividedPlan> divisionsOf(QueryPlan plan, BoundQuery query) {
        return divisions.get(plan).stream()
                .filter(divided -> tooLarge.getIfPresent(new Runs(divided.part(), query)) == null)
                .toList();
    }

    /** Those of a like run that was spread, by each scan's slots. */
    Optional<Map<List<Slot>, ScanSize>> knownSizes(BoundQuery query) {
        return Optional.ofNullable(sizes.getIfPresent(new Runs(query.plan(), query)));
    }

    void noteSpread(BoundQuery query, Map<List<Slot>, ScanSize> found) {
        spread.increment();
        sizes.asMap().putIfAbsent(new Runs(query.plan(), query), found);
    }

    void noteTooLarge(DividedPlan divided, BoundQuery query) {
        tooLarge.put(new Runs(divided.part(), query), true);
        noteHandover(query);
    }

    void noteHandover(BoundQuery query) {
        handedOver.increment();
        sizes.invalidate(new Runs(query.plan(), query));
    }
}
