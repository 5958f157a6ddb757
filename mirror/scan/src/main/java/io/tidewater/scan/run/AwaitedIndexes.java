package io.tidewater.scan.run;

import io.tidewater.scan.ReadException;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Makes large scans take turns while an index is being built that will replace them, so that they leave the node and the store to the build. */
public final class AwaitedIndexes {
    /** A key's rows may be in any of the files of scattered updates, so a search for it meets about so many row groups. */
    private static final int GROUPS_PER_KEY = 16;

    /** Queries come for many tenants at once, so even a scan of so many rows of history is too much for each. */
    private static final long MOST_ROWS_OF_HISTORY = 4_000_000;

    private static final int MOST_KEYS = 2;

    private AwaitedIndexes() {}

    /** Whether the split is large only because an index for its search has yet to cover its files. */
    public static boolean replace(Split split, Optional<TableState> version) {
        TableState table = version.orElse(null);
        return table != null
                && split.rows() > IndexChoice.RECENT_WINDOW
                && Estimates.keysAskedFor(split) > KeyPrefetcher.MAX_KEYS
                && split.filter() instanceof Predicate.All(List<Predicate> terms)
                && table.indexes().values().stream()
                                .filter(index -> terms.stream()
                                        .anyMatch(term -> term instanceof Predicate.Within within
                                                && serves(index.definition(), within)))
                                .mapToLong(index -> table.liveRows() - index.liveRows(table))
                                .min()
                                .orElse(0)
                        > IndexChoice.RECENT_WINDOW;
    }

    /** For a scan that will run in the heavy lane, which admits few. */
    static void delay(SplitScan scan, TableParts parts, TableCaches caches) {
        if (replace(scan.split(), parts.version())) {
            scan.startAt(caches.indexDemand().turnOfScan(cost(scan.split())));
        }
    }

    /** Whether a tenant's search would read much of a large table's older files, which the caches do not hold. */
    public static boolean readsHistory(Split split, TableParts parts, TableCaches caches) {
        if (split.rows() <= MOST_ROWS_OF_HISTORY
                || Estimates.keysAskedFor(split) <= MOST_KEYS
                || parts.settled().rows() <= IndexChoice.RECENT_WINDOW) {
            return false;
        }
        TableView view = caches.view(parts.table());
        return split.slices().stream()
                        .filter(slice -> !view.isRecent(slice.part()))
                        .mapToLong(Split.Slice::rows)
                        .sum()
                > MOST_ROWS_OF_HISTORY;
    }

    /** @param ifAskedFor whether one counts that this node has only just asked for, and that apply may yet refuse */
    public static boolean isComing(int columnId, boolean ifAskedFor, TableParts parts, TableCaches caches) {
        return parts.version()
                .filter(table -> {
                    OptionalLong covered = table.indexes().values().stream()
                            .filter(index -> index.definition().columnId() == columnId)
                            .mapToLong(index -> index.liveRows(table))
                            .max();
                    return covered.isPresent()
                            ? covered.getAsLong() < table.liveRows() / 8 * 7
                            : ifAskedFor && caches.indexDemand().isNewlyWanted(table.id(), columnId);
                })
                .isPresent();
    }

    /** For a tenant's scan. It waits while its statement is planned, so that no route starts any number of them. */
    static void awaitTurn(Split split, TableParts parts, TableCaches caches, Reading reading) {
        if (reading.needsTurn() && !caches.indexDemand().awaitTurn(cost(split), reading)) {
            throw new ReadException(
                    ReadException.Reason.BUSY,
                    "too many queries are waiting to scan table \"%s\" while its index is being built. Try again later."
                            .formatted(parts.table().schema().name()));
        }
    }

    private static long cost(Split split) {
        return Math.min(
                split.rows(), (long) Estimates.keysAskedFor(split) * GROUPS_PER_KEY * ParquetWriter.ROW_GROUP_ROWS);
    }

    private static boolean serves(IndexDefinition index, Predicate.Within condition) {
        return condition.column().id() == index.columnId()
                && (index.isChild() ? condition.values().listed() > 0 : IndexChoice.isSearch(condition));
    }
}
