package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.state.IndexDefinition.Origin;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The storage for the indexes that no user asked for.
 *
 * @param factor of the tables' bytes
 */
record IndexBudget(Limits limits, double factor) {
    /** Indexes may pass the budget by this factor before one is dropped, so that a low estimate does not build it over and over. */
    private static final double SLACK = 1.25;

    /** What is left beside the indexes that count, once they are built. */
    long room(MirrorState state, Predicate<PlacedIndex> counts) {
        return bytes(state)
                - chosen(state)
                        .filter(counts)
                        .mapToLong(IndexBudget::bytesWhenBuilt)
                        .sum();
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
                .mapToLong(IndexBudget::storedBytes)
                .sum();
        return (long) (factor * Math.max(tables, limits.fileBytes()));
    }

    private static long bytesWhenBuilt(PlacedIndex placed) {
        long covered = placed.coveredRows();
        if (covered > 0) {
            return (long) ((double) placed.liveBytes() * placed.table().liveRows() / covered);
        }
        return storedBytes(placed.table())
                * placed.definition().heldColumnIds().size()
                / placed.table().schema().columns().size();
    }

    private static long storedBytes(TableState table) {
        return table.files().values().stream()
                .mapToLong(file -> file.file().length())
                .sum();
    }

    private static Stream<PlacedIndex> chosen(MirrorState state) {
        return PlacedIndex.all(state).filter(placed -> !placed.definition().commanded());
    }
}
