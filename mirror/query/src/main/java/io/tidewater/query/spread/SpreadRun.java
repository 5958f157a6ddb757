package io.tidewater.query.spread;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.engine.Job;
import io.tidewater.engine.Spreading;
import io.tidewater.engine.spread.GatheredRows;
import io.tidewater.engine.spread.PartsTooLarge;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.spread.SpreadCost.ScanSize;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.run.AwaitedIndexes;
import io.tidewater.scan.snapshot.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses how to divide one run of a query, has the query nodes compute the parts, and does the same with the rest for as long as that
 * pays. If a part fails, the query runs whole, which alone shows whether it would ever have come to the failing row.
 */
public final class SpreadRun implements Spreading {
    private static final Logger LOG = LoggerFactory.getLogger(SpreadRun.class);

    /** A part's results have been too large so often, and the query runs whole. */
    private static final int MOST_MISTAKES = 2;

    /** Of a query that is spread whatever its size. */
    private static final int LEAST_FORCED_PARTS = 3;

    /** The classes of SQLSTATE that the whole query would meet too: a shutdown, the store and old snapshots. */
    private static final Set<String> FINAL_ERRORS = Set.of("57", "58", "72");

    private final SpreadQueries node;
    private final BoundQuery query;
    private final Supplier<Map<List<Slot>, ScanSize>> sizes = Suppliers.memoize(this::measure);

    public SpreadRun(SpreadQueries node, BoundQuery query) {
        this.node = node;
        this.query = query;
    }

    @Override
    public boolean isExpected() {
        return isForced() || node.knownSizes(query).isPresent();
    }

    @Override
    public Optional<Job> spread() {
        Optional<BoundQuery> rest = Optional.empty();
        for (int mistakes = 0; mistakes < MOST_MISTAKES; ) {
            BoundQuery left = rest.orElse(query);
            SpreadParts parts = choose(left.plan()).orElse(null);
            if (parts == null) {
                break;
            }
            DividedPlan plan = parts.plan();
            long before = query.running().nanosElsewhere();
            try {
                List<Batch> rows = node.fragments()
                        .run(
                                parts.fragments(split -> node.candidates(split, query.running())),
                                query.scope().snapshot(),
                                parts.affinity(),
                                query.scope().settings().getDuration("statement_timeout"),
                                query.running());
                // Its wait counts once already, and the other nodes have worked for about as long.
                query.running()
                        .noteWorkOfOwner(
                                (Math.min(parts.count(), node.fragments().nodes()) - 1)
                                        * (query.running().nanosElsewhere() - before),
                                false);
                rest = Optional.of(left.with(plan.rest(), plan.table(), new GatheredRows(plan.columns(), rows)));
            } catch (PartsTooLarge _) {
                node.noteTooLarge(plan, query);
                mistakes++;
            } catch (PgException e) {
                handOver(e);
                return Optional.empty();
            }
        }
        rest.ifPresent(_ -> node.noteSpread(query, sizes.get()));
        return rest.map(last -> last.job(false));
    }

    /** What EXPLAIN says, if the query would be spread. */
    public Optional<String> describe() {
        return choose(query.plan()).map(SpreadParts::describe);
    }

    private void handOver(PgException failure) {
        query.running().check();
        if (failure.state() == SqlState.INSUFFICIENT_RESOURCES
                || FINAL_ERRORS.contains(failure.state().code().substring(0, 2))) {
            throw failure;
        }
        if (failure.state() == SqlState.INTERNAL_ERROR) {
            LOG.warn("A part of a query has failed, so the query runs whole", failure);
        }
        node.noteHandover(query);
    }

    private boolean isForced() {
        return node.leastRows() == 0;
    }

    /** @param plan the query's, or what is left of it */
    private Optional<SpreadParts> choose(QueryPlan plan) {
        int nodes = node.fragments().nodes();
        if (!query.plan().isRepeatable() || (nodes == 1 && !isForced()) || awaitsIndex()) {
            return Optional.empty();
        }
        double whole = plan.translation().scans().stream()
                .filter(scan -> plan.requestIndex(scan.index()) >= 0)
                .mapToDouble(scan -> inWhole(scan).total())
                .sum();
        if (whole < node.leastRows()) {
            return Optional.empty();
        }
        return node.divisionsOf(plan, query).stream()
                .map(divided -> parts(divided, nodes))
                .filter(parts -> isForced() || parts.cost().pays(parts.count(), nodes, whole))
                .reduce((best, next) -> next.isClearlyBetterThan(best) ? next : best);
    }

    /** Its parts would take from the index's build the very links and store that such scans take turns for. */
    private boolean awaitsIndex() {
        Snapshot snapshot = query.scope().snapshot();
        return query.scansIfPlanned()
                .map(scans -> scans.stream().anyMatch(Scan::awaitsIndex))
                .orElseGet(() -> query.requests().stream()
                        .anyMatch(request ->
                                AwaitedIndexes.replace(snapshot.plan(request), snapshot.target(request.tableId()))));
    }

    private SpreadParts parts(DividedPlan divided, int nodes) {
        SpreadCost cost = SpreadCost.of(divided, this::inWhole, scan -> within(divided.part(), scan))
                .plusUndivided(growthOf(divided.rest()));
        int count = isForced() ? Math.max(nodes, LEAST_FORCED_PARTS) : cost.parts(nodes, node.leastRows());
        return new SpreadParts(query, divided, cost, count, nodes);
    }

    /** From the scans that a quick lane has planned, and otherwise from statistics. */
    private Map<List<Slot>, ScanSize> measure() {
        return node.knownSizes(query)
                .orElseGet(() -> query.plan().translation().scans().stream()
                        .collect(Collectors.toMap(
                                scan -> scan.step().slots(),
                                scan -> query.scansIfPlanned()
                                        .map(scans -> ScanSize.of(scans.get(scan.index())))
                                        .orElseGet(() -> byStatistics(scan)),
                                (first, _) -> first)));
    }

    private ScanSize byStatistics(ScanPlan ofWhole) {
        return ScanSize.of(query.scope().snapshot().plan(query.requests().get(ofWhole.index())));
    }

    private ScanSize inWhole(ScanPlan scan) {
        return sizes.get().getOrDefault(scan.step().slots(), new ScanSize(0, 0));
    }

    /** The size of a scan of the part, or of the rest. A table that has gone to the other no longer narrows it. */
    private ScanSize within(QueryPlan piece, ScanPlan scan) {
        return query.plan()
                .scanLike(scan)
                .filter(ofWhole -> ofWhole.semiJoins().stream()
                        .map(join -> query.plan().translation().scans().get(join.otherScan()))
                        .anyMatch(other -> piece.scanLike(other).isEmpty()))
                .map(this::byStatistics)
                .orElseGet(() -> inWhole(scan));
    }

    /** What the scans of the rest grow by, unless the parts' rows narrow them. */
    private double growthOf(QueryPlan rest) {
        return rest.translation().scans().stream()
                .filter(scan -> scan.semiJoins().stream().allMatch(join -> rest.requestIndex(join.otherScan()) >= 0))
                .mapToDouble(scan ->
                        Math.max(0, within(rest, scan).total() - inWhole(scan).total()))
                .sum();
    }
}
