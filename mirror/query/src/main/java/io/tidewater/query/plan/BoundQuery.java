package io.tidewater.query.plan;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.engine.Job;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.Helpers;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.owner.OwnerCalls;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.system.SystemScans;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Dealt;
import io.tidewater.scan.FirstRows;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
                case Filter.Ranges ranges -> bytes(ranges.edges().stream());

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

    private static final Executor HELPERS = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("grouping-", 0)
            .daemon()
            .stackSize(QueryEngine.STACK_BYTES)
            .factory());

    private static final Scan CLOSED = new Scan() {
        @Override
        public Pass open() {
            throw new IllegalStateException("Another node has this scan");
        }

        @Override
        public long estimatedRows() {
            return 0;
        }

        @Override
        public ScanCounts counts() {
            return ScanCounts.NONE;
        }
    };

    private final QueryPlan plan;
    private final RunScope scope;
    private final RunningQuery running;
    private final Execution execution;
    private final Binding binding;
    private final List<ScanRequest> requests;
    private final Supplier<List<Scan>> scans = Suppliers.memoize(this::planScans);

    private OwnerCalls.@Nullable Request forPeers;
    private @Nullable RunReport report;
    private volatile boolean scansArePlanned;

    /** Whether this is one try at a list. */
    private final boolean isTry;

    private final @Nullable FirstRows firstRows;

    public BoundQuery(QueryPlan plan, RunScope scope, Execution execution, RunningQuery running) {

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
        requests = plan.requests(binding);
    }

    private BoundQuery(BoundQuery whole, @Nullable FirstRows firstRows) {
        forPeers = whole.forPeers;
        report = whole.report;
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
        int scan = isTry || scansArePlanned ? -1 : listedScan();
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

    /** The same run, of a plan that was made from this one's. */
    public BoundQuery with(QueryPlan derived) {
        return with(derived, execution);
    }

    /** @param knowing its own, with more values */
    BoundQuery with(QueryPlan derived, Execution knowing) {
        var bound = new BoundQuery(derived, scope, knowing, running);
        bound.forPeers = forPeers;
        bound.report = report;
        return bound;
    }

    /** The same run, for work that takes a place of its own. */
    public BoundQuery as(RunningQuery part) {
        var bound = new BoundQuery(plan, scope, execution, part);
        bound.report = report;
        return bound;
    }

    /** From now on it notes what it does. */
    public void reportTo(RunReport given) {
        report = given;
    }

    public Optional<RunReport> report() {
        return Optional.ofNullable(report);
    }

    /** Empty if Java cannot run it. */
    public Optional<CompiledQuery> compiled() {
        return report == null ? plan.compiled() : report.compiled(plan);
    }

    /** Says how another node can be told of this run. */
    public void offerToPeers(OwnerCalls.Request request) {
        forPeers = request;
    }

    public Optional<OwnerCalls.Request> forPeers() {
        return Optional.ofNullable(forPeers);
    }

    /** The threads that may work beside its own. */
    public Helpers helpers(Dealt dealt) {
        var threads = new Cancellation() {
            @Override
            public void check() {}

            @Override
            public int freeThreads() {
                return running.threadsForBlocks();
            }
        };
        return new Helpers(
                running.helpedBy(HELPERS),
                threads.and(running).and(dealt),
                block -> running.onCore(block::getAsBoolean));
    }

    public QueryPlan plan() {
        return plan;
    }

    public boolean readsFeed() {
        return plan.readsFeed();
    }

    /** Whether a shape or another node could answer it. They know no own table, and no position that only the tables' histories reach. */
    public boolean isRepeatableElsewhere() {
        Snapshot read = scope.snapshotIfRead();
        return plan.isRepeatable()
                && !plan.readsOwnTable()
                && (read == null || read.rebuiltFrom().isEmpty());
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

    /**
     * Opens some of its scans anew, which only each other then narrow. The others cannot be read. All must be of mirrored tables.
     *
     * @param more a further filter for some of them
     */
    public List<Scan> openOnly(BitSet wanted, Map<Integer, Filter> more, Cancellation reader) {
        List<Integer> places = wanted.stream().boxed().toList();
        List<ScanRequest> all = plan.withUses(requests, binding, running);
        List<ScanRequest> some = places.stream()
                .map(place -> {
                    ScanRequest request = all.get(place);
                    return new ScanRequest(
                            request.tableId(),
                            request.kind(),
                            request.columnIds(),
                            more.containsKey(place) ? Filter.and(request.filter(), more.get(place)) : request.filter(),
                            request.topN(),
                            request.semiJoins().stream()
                                    .filter(join -> wanted.get(join.otherScan()))
                                    .map(join -> new SemiJoin(
                                            join.columnId(), places.indexOf(join.otherScan()), join.otherColumnId()))
                                    .toList(),
                            request.use());
                })
                .toList();
        List<Scan> opened = some.isEmpty() ? List.of() : scope.snapshot().scan(some, reader);
        return IntStream.range(0, all.size())
                .mapToObj(place -> wanted.get(place) ? opened.get(places.indexOf(place)) : CLOSED)
                .toList();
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
                : SystemScans.rows(all, scan -> plan.requestIndex(scan.index()) < 0, binding, scope::rowsOf);
        scansArePlanned = true;
        return system.isEmpty()
                ? mirrored
                : all.stream().map(scan -> scanFor(scan, mirrored, system)).toList();
    }

    private Scan scanFor(ScanPlan scan, List<Scan> mirrored, Map<Integer, SystemRows> system) {

        SystemRows rows = system.get(scan.index());
        return rows == null ? mirrored.get(plan.requestIndex(scan.index())) : rows.scan(scan);
    }
}
