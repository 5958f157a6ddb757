package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Has a table compared in full if a leaf gets a new file that no notice or truncation explains. That is mostly the work
 * of {@code VACUUM FULL}, but an {@code ALTER TABLE} that fired no event trigger looks the same.
 *
 * <p>Reads of the leaf fail until the comparison has ended, unless the source's catalog shows that its rows are the same:
 * it has kept its table for large values, which no {@code ALTER TABLE} that rewrites it does. Or it is no partition, and so
 * cannot have been unlogged, and no column's definition has been written.
 *
 * <p>That catalog is ahead of the stream, so the truncation that explains a file may come later. If it is not yet in sight,
 * the leaf is closed until it comes.
 */
public final class UnexplainedFiles {
    public record Replacement(long leaf, long former, long file) {}

    private final MirrorCatalog catalog;
    private final List<Replacement> describedAfterTruncation = new ArrayList<>();

    /** The leaves that the transaction in hand has truncated. */
    private final Set<Long> truncated = new HashSet<>();

    /** By leaf, the last file that was put down to a truncation. A notice after that may be the first to tell of it. */
    private final Map<Long, Long> madeByTruncation = new HashMap<>();

    /** The leaves that a truncation would open again. */
    private final Set<Long> maybeUnlogged = new HashSet<>();

    /** By a table's id, the leaves whose truncation would save its comparison. */
    private final Map<Integer, Set<Long>> maybeTruncated = new HashMap<>();

    UnexplainedFiles(MirrorCatalog catalog) {
        this.catalog = catalog;
    }

    /**
     * @param known the table as it was described while those leaves had their former files
     * @param files by leaf, the file that it has now
     * @param redefined whether a column's definition has been written since
     * @param coming picks the leaves that a later commit truncates, and may wait to learn that
     */
    public void found(
            MirroredTable table,
            Set<Long> leaves,
            SourceTable known,
            LogTies now,
            Map<Long, Long> files,
            boolean redefined,
            UnaryOperator<Set<Long>> coming) {
        Set<Long> suspect = suspects(leaves, known, now, redefined);
        Set<Long> unexplained = Sets.difference(leaves, truncated);
        if (suspect.isEmpty()) {
            if (!unexplained.isEmpty() && !catalog.isCopying(table)) {
                if (!catalog.isUnproven(table) || maybeTruncated.containsKey(table.id())) {
                    maybeTruncated
                            .computeIfAbsent(table.id(), _ -> new HashSet<>())
                            .addAll(unexplained);
                }
                catalog.doubt(table, Set.of());
            }
            return;
        }
        Set<Long> withoutEvidence = redefined ? Set.of() : Sets.filter(suspect, leaf -> !now.hasToast(leaf));
        Set<Long> explained = new HashSet<>(Sets.intersection(withoutEvidence, truncated));
        explained.addAll(Sets.filter(suspect, leaf -> wasPutDownToTruncation(leaf, files.getOrDefault(leaf, 0L))));
        explained.addAll(coming.apply(Set.copyOf(Sets.difference(withoutEvidence, explained))));
        explained.forEach(leaf -> madeByTruncation.put(leaf, Objects.requireNonNull(files.get(leaf))));
        Set<Long> closed = Set.copyOf(Sets.difference(suspect, explained));
        maybeUnlogged.removeAll(suspect);
        maybeUnlogged.addAll(Sets.intersection(closed, withoutEvidence));
        maybeTruncated.remove(table.id());
        catalog.doubt(table, closed);
    }

    public boolean wasPutDownToTruncation(long leaf, long file) {
        return Objects.equals(madeByTruncation.get(leaf), file);
    }

    /** No truncation explains these leaves' files, so they stay closed until the table has been compared or dropped. */
    public void foundRewritten(MirroredTable table, Set<Long> leaves) {
        if (!leaves.isEmpty()) {
            maybeUnlogged.removeAll(leaves);
            maybeTruncated.remove(table.id());
            catalog.doubt(table, leaves);
        }
    }

    /** Those of the leaves with new files whose rows may have changed. */
    public static Set<Long> suspects(Set<Long> leaves, SourceTable known, LogTies now, boolean redefined) {
        return leaves.stream()
                .filter(leaf -> (redefined || leaf != known.oid()) && !now.keepsToast(leaf, known.ties()))
                .collect(Collectors.toSet());
    }

    void truncated(Set<Long> leaves) {
        truncated.addAll(leaves);
        for (long leaf : leaves) {
            MirroredTable table = catalog.ownerOf(leaf);
            if (table == null) {
                continue;
            }
            Set<Long> awaited = maybeTruncated.get(table.id());
            if (maybeUnlogged.remove(leaf)) {
                catalog.open(table, Set.of(leaf));
            } else if (awaited != null && awaited.remove(leaf) && awaited.isEmpty()) {
                catalog.markProven(table);
            }
        }
    }

    /** Comes before the files that a description gives for these leaves are noted. */
    void described(Set<Long> replaced, Map<Long, Long> files) {
        Sets.intersection(replaced, truncated)
                .forEach(leaf -> describedAfterTruncation.add(
                        new Replacement(leaf, catalog.files().of(leaf), Objects.requireNonNull(files.get(leaf)))));
    }

    /** The new files that the transaction in hand has described, and that were put down to its truncations. */
    public List<Replacement> describedAfterTruncation() {
        return describedAfterTruncation;
    }

    boolean wereTruncated(Set<Long> leaves) {
        return truncated.containsAll(leaves);
    }

    /** Comes after the transaction's look at the source's catalog. */
    public void endTransaction() {
        truncated.clear();
        describedAfterTruncation.clear();
    }

    /** A truncation that explains a new file no longer spares its table the comparison. */
    void requireComparisons() {
        maybeTruncated.clear();
    }

    /** It has been compared, or is gone. */
    void forget(MirroredTable table) {
        maybeTruncated.remove(table.id());
        table.source().leaves().forEach(maybeUnlogged::remove);
        table.source().leaves().stream()
                .filter(leaf -> catalog.files().has(leaf, madeByTruncation.get(leaf)))
                .forEach(madeByTruncation::remove);
    }
}
