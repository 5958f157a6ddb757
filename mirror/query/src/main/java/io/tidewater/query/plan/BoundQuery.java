package io.tidewater.query.plan;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.engine.Job;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.spread.GatheredRows;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.system.Mirrored;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.system.SystemScans;
import io.tidewater.scan.FirstRows;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan with its parameters' values, at one position. */
public final class BoundQuery {
    /** All that the scans' rows are computed from: the requests, and the contents of the table that each one reads. */
    private record Inputs(String database, List<Object> contents, List<ScanRequest> requests) implements Weighed {
        @Override
        public long retainedBytes() {
            return requests.stream()
                    .mapToLong(request -> bytes(request.filter()))
                    .sum();
        }

        private static long bytes(Filter filter) {
            return switch (filter) {
                case Filter.And and ->
                    and.terms().stream().mapToLong(Inputs::bytes).sum();
                case Filter.Or or ->
                    or.terms().stream().mapToLong(Inputs::bytes).sum();
                case Filter.In in -> bytes(in.values().stream());
                case Filter.NotIn notIn -> bytes(notIn.values().stream());
                case Filter.Range range ->
                    bytes(Stream.of(range.lower(), range.upper())
                            .filter(Objects::nonNull)
                            .map(Filter.Bound::value));
                case Filter.IsNull _ -> 0;
            };
        }

        private static long bytes(Stream<Value> values) {
            return values.mapToLong(value ->
                            VALUE_BYTES + (value instanceof Value.OfBytes(byte[] bytes) ? bytes.length : 0))
                    .sum();
        }
    }

    private static final long VALUE_BYTES = 48;

    private final QueryPlan plan;
    private final RunScope scope;
    private final RunningQuery running;
    private final Execution execution;
    private final Binding binding;
    private final List<ScanRequest> requests;
    private final Supplier<List<Scan>> scans = Suppliers.memoize(this::planScans);

    private final Map<Relation.Table, GatheredRows> gathered;
    private volatile boolean scansArePlanned;

    /** Whether this is one try at a list. */
    private final boolean isTry;

    private final @Nullable FirstRows firstRows;

    public BoundQuery(QueryPlan plan, RunScope scope, Execution execution, RunningQuery running) {
        this(plan, scope, execution, running, Map.of());
    }

    private BoundQuery(
            QueryPlan plan,
            RunScope scope,
            Execution execution,
            RunningQuery running,
            Map<Relation.Table, GatheredRows> gathered) {
        this.gathered = gathered;
        isTry = false;
        firstRows = null;
        this.plan = plan;
        this.scope = scope;
        this.running = running;
        this.execution = execution;
        try {
            binding = plan.translation().bind(execution);
        } catch (PgException e) {
            throw DataErrors.judgedEarly(e, plan);
        }
        requests = gathered.isEmpty() ? plan.requests(binding) : plan.requests(narrowedByParts());
    }

    private BoundQuery(BoundQuery whole, @Nullable FirstRows firstRows) {
        gathered = whole.gathered;
        plan = whole.plan;
        scope = whole.scope;
        running = whole.running;
        execution = whole.execution;
        binding = whole.binding;
        requests = whole.requests;
        isTry = true;
        this.firstRows = firstRows;
    }

    /** Null unless it is a list that may stop early, and has not tried to. */
    public Binding.@Nullable Listing listing() {
        int scan = isTry || !gathered.isEmpty() || scansArePlanned ? -1 : listedScan();
        return scan < 0 ? null : binding.scans().get(scan).listing();
    }

    private int listedScan() {
        for (int scan = 0; scan < binding.scans().size(); scan++) {
            if (binding.scans().get(scan).listing() != null && plan.requestIndex(scan) >= 0) {
                return scan;
            }
        }
        return -1;
    }

    /** The same run of a list, whose scan may stop after about so many rows. If it {@link #lacksRows}, no other route may take it. */
    public BoundQuery onFirstRows(long rows) {
        TopN order = Objects.requireNonNull(listing()).order();
        return new BoundQuery(
                this, new FirstRows(new TopN(order.columnId(), order.descending(), order.nullsFirst(), rows)));
    }

    public BoundQuery onAllRows() {
        return new BoundQuery(this, null);
    }

    public boolean lacksRows() {
        return firstRows != null && firstRows.isCut();
    }

    private List<ScanRequest> withUses() {
        List<ScanRequest> known = plan.withUses(requests, binding, running);
        if (firstRows == null) {
            return known;
        }
        List<ScanRequest> cut = new ArrayList<>(known);
        int listed = plan.requestIndex(listedScan());
        cut.set(listed, known.get(listed).with(known.get(listed).use().withFirst(firstRows)));
        return cut;
    }

    /** The parts' rows narrow the scans that are joined to them, as the parts' own scans would have. */
    private Binding narrowedByParts() {
        List<ScanPlan> all = plan.translation().scans();
        List<Binding.ScanBounds> bounds = new ArrayList<>(binding.scans());
        for (ScanPlan scan : all) {
            Mirrored table = plan.namespace().mirrored(scan.table());
            for (SemiJoin join : scan.semiJoins()) {
                GatheredRows rows = gathered.get(all.get(join.otherScan()).table());
                Binding.ScanBounds own = bounds.get(scan.index());
                if (table != null && rows != null && own.topN() == null) {
                    Filter partners = rows.partnersBy(
                            join.otherColumnId(),
                            table.schema().column(join.columnId()).orElseThrow());
                    bounds.set(scan.index(), new Binding.ScanBounds(Filter.and(own.filter(), partners), null));
                }
            }
        }
        return new Binding(binding.parameters(), bounds, binding.evaluator());
    }

    /** The same run, of a plan that was made from this one's. */
    public BoundQuery with(QueryPlan derived) {
        return with(derived, execution);
    }

    /** @param knowing its own, with more values */
    BoundQuery with(QueryPlan derived, Execution knowing) {
        return new BoundQuery(derived, scope, knowing, running);
    }

    /** The same for the rest of a spread query, which reads its parts' rows as a table. */
    public BoundQuery with(QueryPlan rest, Relation.Table table, GatheredRows rows) {
        var all = new HashMap<>(gathered);
        all.put(table, rows);
        return new BoundQuery(rest, scope, execution, running, all);
    }

    public QueryPlan plan() {
        return plan;
    }

    public boolean readsFeed() {
        return requests.stream().anyMatch(ScanRequest::feed);
    }

    public RunScope scope() {
        return scope;
    }

    public RunningQuery running() {
        return running;
    }

    public Execution execution() {
        return execution;
    }

    public Binding binding() {
        return binding;
    }

    /** See {@link RunSizes}. */
    public int sizeKey() {
        return RunSizes.keyOf(binding, execution.statementTime());
    }

    public List<Scan> scans() {
        return scans.get();
    }

    public Optional<List<Scan>> scansIfPlanned() {
        return scansArePlanned ? Optional.of(scans()) : Optional.empty();
    }

    public List<ScanRequest> requests() {
        return requests;
    }

    public Job job(boolean mayReuseAnswer) {
        Inputs inputs = mayReuseAnswer && plan.isRepeatable()
                ? new Inputs(
                        scope.database(),
                        requests.stream()
                                .map(request -> scope.snapshot().contents(request.tableId()))
                                .toList(),
                        requests)
                : null;
        return new Job(new Job.Call(plan.engineQuery(), binding.parameters()), scans, inputs);
    }

    private List<Scan> planScans() {
        List<Scan> mirrored = requests.isEmpty() ? List.of() : scope.snapshot().scan(withUses(), running);
        List<ScanPlan> all = plan.translation().scans();
        Map<Integer, SystemRows> system = mirrored.size() == all.size()
                ? Map.of()
                : SystemScans.rows(
                        all,
                        scan -> plan.requestIndex(scan.index()) < 0 && !gathered.containsKey(scan.table()),
                        binding,
                        scope::rowsOf);
        scansArePlanned = true;
        return all.stream().map(scan -> scanFor(scan, mirrored, system)).toList();
    }

    private Scan scanFor(ScanPlan scan, List<Scan> mirrored, Map<Integer, SystemRows> system) {
        GatheredRows ofParts = gathered.isEmpty() ? null : gathered.get(scan.table());
        if (ofParts != null) {
            return ofParts.scan(scan);
        }
        SystemRows rows = system.get(scan.index());
        return rows == null ? mirrored.get(plan.requestIndex(scan.index())) : rows.scan(scan);
    }
}
