package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexDefinition.Origin;
import io.tidewater.table.state.MirrorState;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The storage for the indexes that no user asked for.
 *
 * @param factor of the tables' bytes
 */
record IndexBudget(Workbench bench, double factor) {
    /** Indexes may pass the budget by this factor before one is dropped, so that a low estimate does not build it over and over. */
    private static final double SLACK = 1.25;

    /** What is left beside the indexes that count, once they are built. */
    long room(MirrorState state, Predicate<PlacedIndex> counts) {
        return bytes(state)
                - chosen(state).filter(counts).mapToLong(this::bytesWhenBuilt).sum();
    }

    /** The index to drop if they take too much. */
    Optional<PlacedIndex> excess(MirrorState state) {
        long taken = chosen(state)
                .filter(placed -> placed.successors().findAny().isEmpty())
                .mapToLong(PlacedIndex::liveBytes)
                .sum();
        return taken == 0 || taken <= SLACK * bytes(state)
                ? Optional.empty()
                : chosen(state)
                        .min(Comparator.comparing((PlacedIndex placed) ->
                                        placed.definition().origin() == Origin.POLICY)
                                .thenComparingLong(placed -> placed.definition().usedMillis()));
    }

    /** Tables count as one full file at least. Small ones may compress to nearly nothing, and their indexes cost as little. */
    private long bytes(MirrorState state) {
        long tables = state.tables().values().stream()
                .flatMap(table -> table.files().values().stream())
                .mapToLong(file -> file.file().length())
                .sum();
        return (long) (factor * Math.max(tables, bench.limits().fileBytes()));
    }

    private long bytesWhenBuilt(PlacedIndex placed) {
        long covered = placed.coveredRows();
        if (covered > 0) {
            return (long) ((double) placed.liveBytes() * placed.table().liveRows() / covered);
        }
        IndexDefinition index = placed.definition();
        return placed.table()
                .schema()
                .column(index.columnId())
                .filter(_ -> !placed.table().files().isEmpty())
                .map(column -> IndexSample.take(bench, placed.table(), column).estimatedBytes(index.heldColumnIds()))
                .orElse(0L);
    }

    private static Stream<PlacedIndex> chosen(MirrorState state) {
        return PlacedIndex.all(state).filter(placed -> !placed.definition().commanded());
    }
}
