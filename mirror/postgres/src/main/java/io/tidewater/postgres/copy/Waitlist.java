package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.copy.Surveyor.Size;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pending tables whose copies have not begun, smallest first. */
final class Waitlist {
    record Entry(int tableId, Size size) {
        long pages() {
            return size.pages();
        }
    }

    private final MirrorCatalog catalog;
    private final Surveyor surveyor;
    private final Copier.Requests requests;
    private final NavigableSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::pages).thenComparingInt(Entry::tableId));
    private List<MirroredTable> unmeasured = List.of();
    private @Nullable CompletableFuture<Map<Long, Size>> sizes;

    private final Set<Integer> listed = new HashSet<>();
    private long listedRevision = -1;

    /** By table id and {@link MirroredTable#lastRewritten}. */
    private final Map<List<Integer>, CompletableFuture<Long>> writersEnded = new HashMap<>();

    Waitlist(MirrorCatalog catalog, Surveyor surveyor, Copier.Requests requests) {
        this.requests = requests;
        this.catalog = catalog;
        this.surveyor = surveyor;
    }

    /** Measures new tables in the background, and returns whether some have joined the list. */
    boolean update() {
        if (sizes == null) {
            unmeasured = listedRevision == catalog.revision()
                    ? List.of()
                    : catalog.unfinished().values().stream()
                            .filter(table -> !listed.contains(table.id()))
                            .toList();
            listedRevision = catalog.revision();
            if (!unmeasured.isEmpty()) {
                sizes = surveyor.sizes(unmeasured.stream()
                        .flatMap(table -> table.source().leaves().stream())
                        .toList());
            }
            return false;
        }
        if (!sizes.isDone()) {
            return false;
        }
        CompletableFuture<Map<Long, Size>> done = sizes;
        sizes = null;
        if (done.isCompletedExceptionally()
                && done.exceptionNow() instanceof DatabaseException e
                && e.isLockFailure()) {
            listedRevision = -1;
            return false;
        }
        Map<Long, Size> found = PageSweep.resultOf(done);
        for (MirroredTable table : unmeasured) {
            entries.add(new Entry(
                    table.id(),
                    table.source().leaves().stream()
                            .filter(leaf -> table.lacking().isEmpty() || table.lacks(leaf))
                            .map(leaf -> found.getOrDefault(leaf, Size.EMPTY))
                            .reduce(Size.EMPTY, Size::plus)));
            listed.add(table.id());
        }
        return true;
    }

    /** The smallest of the tables that are still pending and are ready. */
    Optional<Entry> first(long streamedThrough, Predicate<MirroredTable> isReady) {
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            MirroredTable table = catalog.unfinished().get(entry.tableId());
            if (table == null) {
                each.remove();
                listed.remove(entry.tableId());
            } else if (isReady.test(table) && spellsAsNow(table, streamedThrough)) {
                return Optional.of(entry);
            }
        }
        return Optional.empty();
    }

    /**
     * Renaming an enum's label waits for no writer, and one that is open is decoded with the old label. So a copy heeds
     * the stream only once that has brought them all.
     */
    private boolean spellsAsNow(MirroredTable table, long streamedThrough) {
        if (table.source().spellings().isEmpty()) {
            return true;
        }
        CompletableFuture<Long> ended = writersEnded.computeIfAbsent(
                List.of(table.id(), table.lastRewritten()),
                _ -> surveyor.outlast(table.source()).whenComplete((_, _) -> requests.tick()));
        return ended.isDone() && PageSweep.resultOf(ended) <= streamedThrough;
    }
}
