package io.tidewater.apply.indexes;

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
record IndexBudget(double factor) {
    /** Indexes may pass the budget by this factor before one is dropped, so that a low estimate does not build it over and over. */
    private static final double SLACK = 1.25;

    /** Rows in the order of their keys may compress to nearly nothing, which they do in no other. */
    private static final int LEAST_ROW_BYTES = 12;

    /** What is left beside the indexes that count, once they are built. */
    long room(MirrorState state, Predicate<PlacedIndex> counts) {
        return bytes(state)
                - chosen(state)
                        .filter(counts)
                        .mapToLong(IndexBudget::bytesWhenBuilt)
                        .sum();
    }

    /** The index to drop if they take too much. One that does so alone goes first, since dropping others cannot help. */
    Optional<PlacedIndex> excess(MirrorState state) {
        long taken = chosen(state)
                .filter(placed -> placed.successors().findAny().isEmpty())
                .mapToLong(PlacedIndex::liveBytes)
                .sum();
        return taken == 0 || taken <= SLACK * bytes(state)
                ? Optional.empty()
                : chosen(state)
                        .min(Comparator.comparing((PlacedIndex placed) -> !overruns(state, placed))
                                .thenComparing(placed -> placed.definition().origin() == Origin.POLICY)
                                .thenComparingLong(placed -> placed.definition().usedMillis()));
    }

    boolean overruns(MirrorState state, PlacedIndex placed) {
        return placed.liveBytes() > SLACK * bytes(state);
    }

    private long bytes(MirrorState state) {
        return (long) (factor
                * state.tables().values().stream()
                        .mapToLong(table -> Math.max(storedBytes(table), LEAST_ROW_BYTES * table.liveRows()))
                        .sum());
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
