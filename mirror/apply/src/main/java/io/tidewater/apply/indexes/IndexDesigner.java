package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexDefinition.Origin;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says what the index for a want should hold, and in which order. One serves all queries on its column, so it only grows. */
record IndexDesigner(Workbench bench, IndexBudget budget, IndexPrices prices) {
    /**
     * Empty if an index that exists will do, or a new one would not pay or not fit. The result has no id yet.
     *
     * @param mayReorder whether the request's order is reason enough to replace an index
     */
    Optional<IndexDefinition> design(
            MirrorState state, IndexRequest request, Origin origin, boolean mayReorder, int mostColumns) {
        TableState table = state.table(request.tableId());
        TableSchema schema = table.schema();
        Column column = schema.column(request.columnId()).orElseThrow();
        Ancestry ancestry = Ancestry.of(state, column, request.ancestors()).orElse(null);
        if (ancestry == null || table.files().isEmpty()) {
            return Optional.empty();
        }
        List<IndexDefinition> existing = PlacedIndex.all(table)
                .filter(placed -> placed.answers(request)
                        && Ancestry.of(state, table, placed.definition())
                                .filter(ancestry::hasTenantsOf)
                                .isPresent())
                .map(PlacedIndex::definition)
                .toList();
        Optional<IndexDefinition> former =
                existing.reversed().stream().filter(index -> !index.commanded()).findFirst();
        boolean forPolicy = origin == Origin.POLICY
                || former.filter(index -> index.origin() == Origin.POLICY).isPresent();
        List<Ancestor> ancestors = former.filter(_ -> origin != Origin.POLICY)
                .map(IndexDefinition::ancestors)
                .orElse(request.ancestors());
        OptionalInt order =
                ancestors.isEmpty() ? order(schema, request, former, mayReorder) : OptionalInt.of(column.id());
        List<Integer> asked = held(schema, column.id(), request.heldColumnIds());
        if (origin == Origin.QUERIES
                && former.stream()
                        .allMatch(index -> !mayReorder
                                || request.orderColumnId().isEmpty()
                                || index.orderColumnId().equals(order))
                && existing.stream().anyMatch(index -> index.heldColumnIds().containsAll(asked))) {
            return Optional.empty();
        }

        IndexSample sample = IndexSample.take(bench, table, column);
        IndexSample.Variety variety = sample.variety(column);
        if (!forPolicy
                && !(ancestors.isEmpty()
                        ? variety.values() >= IndexSample.leastValues(bench.limits(), table.liveRows())
                        : namesTenants(ancestry.steps().getLast()))) {
            return Optional.empty();
        }
        List<Integer> needed = new ArrayList<>(asked);
        former.ifPresent(index -> needed.addAll(index.heldColumnIds()));
        order.ifPresent(needed::add);
        List<List<Integer>> choices = new ArrayList<>();
        // Columns that no query has read yet cost a small table less than a second build. A large one gets them once
        // queries have shown that they differ.
        boolean generous = !isLarge(table.liveRows())
                || former.filter(index -> !index.heldColumnIds().containsAll(asked))
                        .isPresent()
                || 2 * asked.size() > schema.columns().size();
        if (forPolicy || (generous && (variety.repeats() || !ancestors.isEmpty()))) {
            choices.add(Stream.concat(
                            needed.stream(),
                            schema.columns().stream().filter(sample::isNarrow).map(Column::id))
                    .toList());
        }
        choices.add(needed);
        if (existing.isEmpty() && ancestors.isEmpty()) {
            choices.add(List.of());
        }
        // An index for a policy pushes out those that queries asked for.
        long room = budget.room(
                state,
                other -> !(other.answers(request) && existing.contains(other.definition()))
                        && (!forPolicy || other.definition().origin() == Origin.POLICY));
        boolean byTenant = !ancestors.isEmpty()
                || (Labels.hasCodes(column.type())
                        && (forPolicy
                                || variety.repeats()
                                || former.filter(IndexDefinition::byTenant).isPresent()));
        if (byTenant && request.ofRanges()) {
            return Optional.empty();
        }
        return choices.stream()
                .map(columns -> held(schema, column.id(), columns))
                .filter(held -> held.size() <= mostColumns && sample.estimatedBytes(held) <= room)
                .findFirst()
                .filter(held -> origin == Origin.POLICY || prices.repays(table, request, sample.estimatedBytes(held)))
                .map(held -> new IndexDefinition(
                        0,
                        column.id(),
                        ancestors,
                        byTenant,
                        order.stream().filter(held::contains).findFirst(),
                        held,
                        forPolicy ? Origin.POLICY : Origin.QUERIES,
                        0));
    }

    /** Whether an index that is sorted by value would be sorted by tenant today, as those of format 4 are not. */
    boolean belongsByTenant(PlacedIndex placed) {
        IndexDefinition index = placed.definition();
        return placed.table()
                .schema()
                .column(index.columnId())
                .filter(column -> Labels.hasCodes(column.type())
                        && (index.origin() == Origin.POLICY
                                || IndexSample.take(bench, placed.table(), column)
                                        .variety(column)
                                        .repeats()))
                .isPresent();
    }

    boolean isLarge(long rows) {
        return IndexPrices.isLarge(bench.limits(), rows);
    }

    /** The result has no id yet. */
    static IndexDefinition commanded(TableSchema table, IndexRequest request) {
        OptionalInt order = request.orderColumnId().stream()
                .filter(times(table, request)::contains)
                .findFirst();
        List<Integer> included = Stream.concat(
                        request.heldColumnIds().stream(), order.stream().boxed())
                .toList();
        return new IndexDefinition(
                0, request.columnId(), List.of(), order, held(table, request.columnId(), included), Origin.COMMAND, 0);
    }

    /** Whether the table has grown so much beside the column's values that the index would be refused by far. */
    boolean isOutgrown(PlacedIndex placed) {
        TableState table = placed.table();
        return !placed.definition().isChild()
                && IndexSample.leastValues(bench.limits(), table.liveRows())
                        > IndexSample.leastValues(bench.limits(), 0)
                && table.schema()
                        .column(placed.definition().columnId())
                        .filter(column -> !isSelective(table, column, 2))
                        .isPresent();
    }

    private boolean isSelective(TableState table, Column column, int leniency) {
        return !table.files().isEmpty()
                && leniency
                                * IndexSample.take(bench, table, column)
                                        .variety(column)
                                        .values()
                        >= IndexSample.leastValues(bench.limits(), table.liveRows());
    }

    private boolean namesTenants(Ancestry.Step last) {
        IndexRequest own = IndexRequest.want(last.table().id(), last.next().id(), List.of());
        return PlacedIndex.all(last.table()).anyMatch(placed -> placed.answers(own))
                || isSelective(last.table(), last.next(), 1);
    }

    private static List<Integer> times(TableSchema table, IndexRequest request) {
        return table.columns().stream()
                .filter(EntryLayout::isTime)
                .map(Column::id)
                .filter(id -> id != request.columnId())
                .toList();
    }

    /** Until queries show their windows, the table's first time is the best guess: most often it is when a row was made. */
    private static OptionalInt order(
            TableSchema table, IndexRequest request, Optional<IndexDefinition> former, boolean mayReorder) {
        List<Integer> times = times(table, request);
        return Stream.of(
                        request.orderColumnId().stream().filter(_ -> mayReorder || former.isEmpty()),
                        former.stream().flatMapToInt(index -> index.orderColumnId().stream()),
                        times.stream().flatMapToInt(IntStream::of))
                .flatMapToInt(ids -> ids.filter(times::contains))
                .findFirst();
    }

    /** The indexed column, the key, and those of the others that the table has. */
    private static List<Integer> held(TableSchema table, int columnId, Collection<Integer> others) {
        return table.columns().stream()
                .map(Column::id)
                .filter(id -> id == columnId || table.keyColumnIds().contains(id) || others.contains(id))
                .toList();
    }
}
