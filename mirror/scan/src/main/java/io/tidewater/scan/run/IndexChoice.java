package io.tidewater.scan.run;

import io.tidewater.base.Work;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether a split is read through an index, and notes the indexes that it would gain from. */
final class IndexChoice {
    /** A split that an index has narrowed, and what {@code EXPLAIN} says of it. */
    record Indexed(Split split, String description) {}

    /** A scan of fewer rows costs less than one request to the store. */
    private static final long WORTH_AN_INDEX = 1_000_000;

    /** A scan that time or a top-N keeps within this many rows reads recent files, which the caches hold. */
    private static final long RECENT_WINDOW = 64_000_000;

    private static final int MOST_LISTED = 64;
    private static final Set<Kind> TIMES = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private IndexChoice() {}

    /** Whether the split is large only because an index for its search has yet to cover its files. */
    static boolean awaitsIndex(Split split, TableState table) {
        return split.rows() > RECENT_WINDOW
                && Estimates.keysAskedFor(split) == Integer.MAX_VALUE
                && split.filter() instanceof Predicate.All(List<Predicate> terms)
                && table.indexes().values().stream()
                                .filter(index -> terms.stream()
                                        .anyMatch(term -> term instanceof Predicate.Within within
                                                && within.column().id()
                                                        == index.definition().columnId()
                                                && isSearch(within)))
                                .mapToLong(index -> table.liveRows() - index.liveRows(table))
                                .min()
                                .orElse(0)
                        > RECENT_WINDOW;
    }

    private static boolean isSearch(Predicate.Within condition) {
        return condition.values().listed() > 0 && condition.values().listed() <= MOST_LISTED;
    }

    /** @param table the version that the split's target files are from */
    static Optional<Indexed> narrow(Split split, TableState table, boolean topN, TableView view, TableCaches caches) {
        long rows = split.rows();
        if ((table.indexes().isEmpty() && rows < WORTH_AN_INDEX)
                || !(split.filter() instanceof Predicate.All(List<Predicate> terms))
                || Estimates.keysAskedFor(split) < Integer.MAX_VALUE) {
            return Optional.empty();
        }
        List<Predicate.Within> conditions = terms.stream()
                .filter(Predicate.Within.class::isInstance)
                .map(Predicate.Within.class::cast)
                .toList();
        boolean bounded = topN
                || conditions.stream()
                        .anyMatch(term -> term.values().listed() < 0
                                && TIMES.contains(term.column().type().kind()));
        if (bounded
                && rows <= RECENT_WINDOW
                && table.indexes().values().stream()
                        .noneMatch(index -> index.definition().commanded())) {
            return Optional.empty();
        }
        List<Integer> needed = Stream.of(
                        split.columns().stream(),
                        split.filter().conditions().map(Predicate.OnColumn::column),
                        split.table().schema().keyColumns().stream())
                .flatMap(columns -> columns.map(Column::id))
                .distinct()
                .sorted()
                .toList();
        List<IndexLookup> lookups = conditions.stream()
                .flatMap(condition -> table.indexes().values().stream()
                        .filter(index -> index.definition().columnId()
                                == condition.column().id())
                        .filter(index -> !index.definition().isChild())
                        .filter(index -> index.definition().commanded() || !bounded || rows > RECENT_WINDOW)
                        .map(index -> new IndexLookup(split, table, index, condition, needed)))
                .filter(lookup -> lookup.coveredRows() > 0)
                .sorted(Comparator.comparingDouble(IndexLookup::promise).reversed())
                .toList();
        IndexDemand demand = caches.indexDemand();
        for (IndexLookup lookup : lookups) {
            try {
                Optional<Split> narrowed = Work.ifAffordable(
                        () -> lookup.run(caches.indexReader(), view).orElse(null));
                if (narrowed.isPresent()) {
                    demand.insist(IndexRequest.use(table.id(), lookup.column().id()));
                    if (!lookup.isCovering() && rows > WORTH_AN_INDEX) {
                        demand.note(
                                IndexRequest.want(table.id(), lookup.column().id(), needed));
                    }
                    return Optional.of(new Indexed(narrowed.get(), lookup.describe()));
                }
            } catch (IndexReader.Damaged e) {
                demand.insist(IndexRequest.repair(table.id(), lookup.column().id(), e.object()));
            }
        }
        if (rows > (bounded ? RECENT_WINDOW : WORTH_AN_INDEX)) {
            conditions.stream()
                    .filter(IndexChoice::isSearch)
                    .filter(condition ->
                            lookups.stream().noneMatch(lookup -> lookup.column().equals(condition.column())))
                    .forEach(condition -> demand.note(
                            IndexRequest.want(table.id(), condition.column().id(), needed)));
        }
        return Optional.empty();
    }
}
