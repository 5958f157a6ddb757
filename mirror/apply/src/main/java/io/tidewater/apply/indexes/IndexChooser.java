package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexDefinition.Origin;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which indexes exist, from the source's policies and the requests of query nodes and users. It alone defines and drops them. */
public final class IndexChooser {
    private static final Logger LOG = LoggerFactory.getLogger(IndexChooser.class);
    private static final int REQUESTS_AT_ONCE = 100;

    /** Each is an entry of the log. */
    private static final int POLICIES_AT_ONCE = 8;

    private static final Duration KEPT_UNUSED = Duration.ofDays(7);
    private static final Duration USE_PRECISION = Duration.ofHours(1);
    private static final double GROWTH_TO_JUDGE = 1.5;

    /** Queries that disagree about an index's order must not have it built over and over. */
    private static final Duration ORDER_KEPT = Duration.ofDays(1);

    /** How long a policy waits once its index has not fitted the budget. */
    private static final Duration POLICY_PAUSE = Duration.ofHours(1);

    private static final Duration OVERRUN_KEPT = Duration.ofDays(1);

    /** A smaller table is one page of an index anyway. */
    private static final int LEAST_POLICY_ROWS = 256;

    private record Subject(int tableId, int columnId) {}

    /** An index with so many columns has proved larger than the whole budget, whatever its estimate. */
    private record Overrun(int columns, long untilMillis) {}

    private record Policies(Attributes database, List<TableSchema> tables, List<IndexRequest> wants) {}

    private final Workbench bench;
    private final Committer committer;
    private final IndexBudget budget;
    private final IndexPrices prices;
    private final IndexDesigner designer;
    private final long startMillis;

    /** Until when, by the log's clock. A new committer forgets these. */
    private final Map<Subject, Long> ordersKept = new HashMap<>();

    private final Map<Subject, Long> policiesPaused = new HashMap<>();
    private final Map<Subject, Overrun> overruns = new HashMap<>();

    /** By table, its rows when its indexes were last judged. */
    private final Map<Integer, Long> judgedRows = new HashMap<>();

    /** The ids of the indexes by value that were found to be rightly so. */
    private final Set<Long> judgedOrders = new HashSet<>();

    private Policies policies = new Policies(Attributes.NONE, List.of(), List.of());

    /** @param budgetFactor of the tables' bytes, for the indexes that no user asked for */
    public IndexChooser(Workbench bench, Committer committer, double budgetFactor) {
        this.bench = bench;
        this.committer = committer;
        budget = new IndexBudget(budgetFactor);
        prices = new IndexPrices(bench.limits(), committer::clockMillis);
        designer = new IndexDesigner(bench, budget, prices);
        startMillis = committer.clockMillis();
    }

    public void step() {
        ordersKept.values().removeIf(until -> until <= committer.clockMillis());
        policiesPaused.values().removeIf(until -> until <= committer.clockMillis());
        overruns.values().removeIf(overrun -> overrun.untilMillis <= committer.clockMillis());
        takeUpRequests();
        followPolicies();
        dropOutgrown();
        sortByTenant();
        committer.commit(CommandedIndexes::followColumns);
        committer.commit(now -> PlacedIndex.all(now)
                .filter(placed -> isUseless(now, placed))
                .map(PlacedIndex::drop)
                .toList());
        budget.excess(committer.state()).ifPresent(excess -> {
            var subject = new Subject(excess.table().id(), excess.definition().columnId());
            policiesPaused.put(subject, committer.clockMillis() + POLICY_PAUSE.toMillis());
            if (budget.overruns(committer.state(), excess)) {
                overruns.put(
                        subject,
                        new Overrun(
                                excess.definition().heldColumnIds().size(),
                                committer.clockMillis() + OVERRUN_KEPT.toMillis()));
            }
            drop(excess);
        });
    }

    private int mostColumns(IndexRequest request) {
        Overrun last = overruns.get(new Subject(request.tableId(), request.columnId()));
        return last == null ? Integer.MAX_VALUE : last.columns - 1;
    }

    private void takeUpRequests() {
        List<String> keys = bench.list(IndexRequests.PREFIX, "", REQUESTS_AT_ONCE);
        List<Optional<byte[]>> requests = bench.request(keys, bench::get);
        for (int i = 0; i < keys.size(); i++) {
            try {
                requests.get(i).map(IndexRequest::decode).ifPresent(this::takeUp);
            } catch (CorruptDataException e) {
                LOG.warn("Ignoring {}: {}", keys.get(i), e.getMessage());
            }
        }
        bench.delete(keys);
    }

    private void takeUp(IndexRequest request) {
        MirrorState state = committer.state();
        TableState table = state.tables().get(request.tableId());
        if (table == null || table.schema().column(request.columnId()).isEmpty()) {
            return;
        }
        var subject = new Subject(table.id(), request.columnId());
        long clock = committer.clockMillis();
        switch (request.kind()) {
            case WANT -> takeUpWant(state, belowMemberships(state, request), subject);
            case USE ->
                edit(
                        subject,
                        placed -> Stream.of(placed.define(placed.definition().origin(), clock))
                                .filter(_ -> clock - placed.definition().usedMillis() >= USE_PRECISION.toMillis()));
            case CREATE -> define(table, IndexDesigner.commanded(table.schema(), request));
            case DROP -> edit(subject, placed -> Stream.of(placed.drop()));
            case REPAIR ->
                edit(
                        subject,
                        placed -> placed.index().runs().values().stream()
                                .filter(run -> run.objects().anyMatch(request.damagedObject()::equals))
                                .map(run -> new Change.IndexRunRemoved(
                                        table.id(), placed.index().id(), run.id())));
        }
    }

    private void takeUpWant(MirrorState state, IndexRequest want, Subject subject) {
        if (!prices.admits(state, want)) {
            return;
        }
        TableState table = state.table(want.tableId());
        designer.design(state, want, Origin.QUERIES, mayReorder(table, subject), mostColumns(want))
                .ifPresent(index -> {
                    define(table, index);
                    prices.spend(want);
                });
        if (want.orderColumnId().isPresent()) {
            ordersKept.putIfAbsent(subject, committer.clockMillis() + ORDER_KEPT.toMillis());
        }
    }

    /** A node that has just started may ask for any order, and a new committer does not know when the last one changed it. */
    private boolean mayReorder(TableState table, Subject subject) {
        boolean isDear = PlacedIndex.all(table)
                .anyMatch(placed ->
                        placed.definition().columnId() == subject.columnId && designer.isLarge(placed.coveredRows()));
        return !ordersKept.containsKey(subject)
                && (!isDear || committer.clockMillis() - startMillis >= ORDER_KEPT.toMillis());
    }

    private void dropOutgrown() {
        MirrorState state = committer.state();
        judgedRows.keySet().retainAll(state.tables().keySet());
        for (TableState table : state.tables().values()) {
            if (table.liveRows() > GROWTH_TO_JUDGE * judgedRows.getOrDefault(table.id(), 0L)) {
                judgedRows.put(table.id(), table.liveRows());
                PlacedIndex.all(table)
                        .filter(placed -> placed.definition().origin() == Origin.QUERIES && designer.isOutgrown(placed))
                        .forEach(this::drop);
            }
        }
    }

    /** The index by value serves until its successor covers as much. */
    private void sortByTenant() {
        List<PlacedIndex> byValue = PlacedIndex.all(committer.state())
                .filter(placed -> !placed.definition().byTenant()
                        && !placed.definition().commanded()
                        && !placed.isSuperseded()
                        && !placed.table().files().isEmpty())
                .toList();
        judgedOrders.retainAll(
                byValue.stream().map(placed -> placed.index().id()).collect(Collectors.toSet()));
        byValue.stream()
                .filter(placed -> !judgedOrders.contains(placed.index().id()))
                .limit(POLICIES_AT_ONCE)
                .toList()
                .forEach(placed -> {
                    if (designer.belongsByTenant(placed)) {
                        define(placed.table(), placed.definition().sortedByTenant());
                    }
                    judgedOrders.add(placed.index().id());
                });
    }

    private void drop(PlacedIndex index) {
        committer.commit(now -> PlacedIndex.all(now)
                .map(PlacedIndex::drop)
                .filter(index.drop()::equals)
                .toList());
    }

    /** An index whose policy has gone stays for as long as queries use it. */
    private void followPolicies() {
        MirrorState state = committer.state();
        List<TableSchema> tables =
                state.tables().values().stream().map(TableState::schema).toList();
        if (!policies.database.equals(state.database()) || !policies.tables.equals(tables)) {
            policies = new Policies(state.database(), tables, Tenancy.of(SourceAccess.of(state.database()), tables));
        }
        committer.commit(now -> PlacedIndex.all(now)
                .filter(placed -> placed.definition().origin() == Origin.POLICY
                        && policies.wants.stream().noneMatch(want -> isFor(want, placed)))
                .map(placed -> placed.define(Origin.QUERIES, committer.clockMillis()))
                .toList());
        for (IndexRequest want : policies.wants.stream()
                .filter(it -> isDue(state, it))
                .limit(POLICIES_AT_ONCE)
                .toList()) {
            designer.design(state, withoutMemberships(state, want), Origin.POLICY, false, mostColumns(want))
                    .ifPresentOrElse(
                            index -> define(state.table(want.tableId()), index),
                            () -> policiesPaused.put(
                                    new Subject(want.tableId(), want.columnId()),
                                    committer.clockMillis() + POLICY_PAUSE.toMillis()));
        }
    }

    private boolean isDue(MirrorState state, IndexRequest want) {
        TableState table = state.table(want.tableId());
        return table.liveRows() >= LEAST_POLICY_ROWS
                && !table.copying()
                && want.ancestors().stream()
                        .noneMatch(ancestor -> state.table(ancestor.tableId()).copying())
                && PlacedIndex.all(table)
                        .noneMatch(placed -> placed.definition().origin() == Origin.POLICY && isFor(want, placed))
                && !policiesPaused.containsKey(new Subject(table.id(), want.columnId()));
    }

    private static boolean isFor(IndexRequest want, PlacedIndex placed) {
        IndexDefinition index = placed.definition();
        return placed.table().id() == want.tableId()
                && index.columnId() == want.columnId()
                && want.ancestors().stream()
                        .limit(index.ancestors().size())
                        .toList()
                        .equals(index.ancestors());
    }

    /** A parent has one row for each value. A sample shows few of a large table's repeats, so even those count. */
    private boolean listsMembers(Ancestry.Step step) {
        return !step.joinsKey()
                && !step.table().files().isEmpty()
                && IndexSample.take(bench, step.table(), step.join())
                        .variety(step.join())
                        .repeats();
    }

    /** Queries that begin at a user's memberships would have a table stored by user. Those that look its rows up by their key may. */
    private IndexRequest belowMemberships(MirrorState state, IndexRequest want) {
        TableSchema table = state.table(want.tableId()).schema();
        List<Ancestor> way = want.ancestors();
        if (way.isEmpty() || table.sourceKeyIds().equals(List.of(want.columnId()))) {
            return want;
        }
        return Ancestry.of(state, table.column(want.columnId()).orElseThrow(), way)
                .filter(ancestry -> listsMembers(ancestry.steps().getLast()))
                .map(_ -> want.under(way.subList(0, way.size() - 1)))
                .orElse(want);
    }

    /** A policy's way ends before a table that lists a tenant's members, as it does before one that cannot be joined. */
    private IndexRequest withoutMemberships(MirrorState state, IndexRequest want) {
        long parents = Ancestry.of(
                        state,
                        state.table(want.tableId())
                                .schema()
                                .column(want.columnId())
                                .orElseThrow(),
                        want.ancestors())
                .stream()
                .flatMap(ancestry -> ancestry.steps().stream())
                .takeWhile(step -> !listsMembers(step))
                .count();
        return want.under(want.ancestors().stream().limit(parents).toList());
    }

    private void define(TableState table, IndexDefinition index) {
        committer.commit(now -> Stream.ofNullable(now.tables().get(table.id()))
                .<Change>map(current -> new Change.IndexDefined(
                        table.id(),
                        index.with(index.origin(), committer.clockMillis())
                                .withId(PlacedIndex.all(current)
                                        .map(PlacedIndex::definition)
                                        .filter(same -> same.storesLike(index)
                                                && (index.commanded()
                                                        ? same.origin() != Origin.POLICY
                                                        : !same.commanded()))
                                        .map(IndexDefinition::id)
                                        .findFirst()
                                        .orElse(now.version().next().value()))))
                .toList());
        LOG.info(
                "Indexing column {} of {}, with the values of columns {}",
                index.columnId(),
                table.schema().name(),
                index.heldColumnIds());
    }

    private boolean isUseless(MirrorState state, PlacedIndex placed) {
        IndexDefinition index = placed.definition();
        if (Ancestry.of(state, placed.table(), index).isEmpty()) {
            return !CommandedIndexes.stays(index, placed.table().schema());
        }
        return (index.origin() == Origin.QUERIES
                        && committer.clockMillis() - index.usedMillis() > KEPT_UNUSED.toMillis())
                || (!index.commanded()
                        && placed.successors().anyMatch(newer -> newer.coveredRows() >= placed.coveredRows()));
    }

    /** Changes each index on the column. */
    private void edit(Subject subject, Function<PlacedIndex, Stream<Change>> changes) {
        committer.commit(now -> Stream.ofNullable(now.tables().get(subject.tableId))
                .flatMap(PlacedIndex::all)
                .filter(placed -> placed.definition().columnId() == subject.columnId)
                .flatMap(changes)
                .toList());
    }
}
