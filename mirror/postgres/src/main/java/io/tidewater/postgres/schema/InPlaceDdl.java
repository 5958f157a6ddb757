package io.tidewater.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.tidewater.postgres.rows.StoredRows;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows routine DDL without a new copy. A partition that is dropped, detached or truncated becomes deletes of its
 * rows, and a mirrored table that is attached becomes inserts. A renamed label becomes updates. All are read from the
 * mirror as it was before the transaction. That holds only for rows that the transaction has left alone so far; in any
 * doubt the table or its column is read from the source again.
 */
public final class InPlaceDdl {
    private final MirrorCatalog catalog;
    private final StoredRows stored;
    private final Respellings respellings = new Respellings();
    private final Overlaps overlaps;
    private final LateExclusions lateExclusions;

    /** By id, the tables that this transaction has altered, as it found them. */
    private final Map<Integer, MirroredTable> asFound = new HashMap<>();

    private final Set<Long> writtenLeaves = new HashSet<>();
    private final Set<Long> emptiedLeaves = new HashSet<>();

    private long lastWritten;

    /** One statement drops many, and their table may be among them. */
    private final Set<Long> droppedPartitions = new LinkedHashSet<>();

    /**
     * By oid, the tables that have lost their key. The next statement may well give it back, on another index, so the
     * catalog has the rest of their descriptions and still the old key.
     */
    private final Map<Long, Notice.Described> keyless = new LinkedHashMap<>();

    /** By oid, the names of the columns that a rewrite has computed, until their table is described. */
    private final Map<Long, Set<String>> recomputed = new HashMap<>();

    /** By oid, the stamps that this transaction's DDL has left on materialized views. */
    private final Map<Long, Long> leftStamps = new HashMap<>();

    /** The oids of the tables that this transaction may have taken out of the publication itself, as for one statement. */
    private final Set<Long> setAside = new HashSet<>();

    /** @param announceView asks for a fresh description of the view with an oid */
    public InPlaceDdl(
            MirrorCatalog catalog, StoredRows stored, LateExclusions lateExclusions, LongConsumer announceView) {
        this.lateExclusions = lateExclusions;
        this.catalog = catalog;
        this.stored = stored;
        this.overlaps = new Overlaps(catalog, respellings, announceView);
    }

    /** Comes before the catalog is asked where a row of this table or partition belongs. */
    public void writing(long leaf) {
        settle();
        if (leaf != lastWritten) {
            lastWritten = leaf;
            writtenLeaves.add(leaf);
        }
    }

    /** Brings the catalog up to date with what was put off. */
    public void settle() {
        settleDescriptions();
        if (!recomputed.isEmpty()) {
            recomputed.keySet().forEach(oid -> catalog.rowsChanged(oid, "it was rewritten, and not described"));
            recomputed.clear();
        }
    }

    public void rewritten(Notice.Rewritten notice) {
        settle();
        catalog.rowsChanged(notice.oid(), "its rows changed without row events");
        long root =
                catalog.find(notice.oid()).map(table -> table.source().oid()).orElse(notice.oid());
        if (!notice.wasUnwatched()) {
            setAside.add(root);
        } else if (!setAside.contains(root)) {
            catalog.wasUnwatched(notice.oid());
        }
    }

    public void recomputed(Notice.Recomputed notice) {
        settleDescriptions();
        catalog.find(notice.oid())
                .ifPresent(table -> recomputed
                        .computeIfAbsent(table.source().oid(), _ -> new HashSet<>())
                        .addAll(notice.columns()));
    }

    public void restamped(Notice.Restamped notice) {
        catalog.find(notice.oid())
                .filter(view -> !LogTies.isSame(notice.found(), leftStamps.getOrDefault(notice.oid(), stampOf(view))))
                .ifPresent(view -> catalog.copyAgain(view, MirrorCatalog.MAY_BE_REFRESHED));
        leftStamps.put(notice.oid(), notice.left());
    }

    private static long stampOf(MirroredTable view) {
        return view.source().ties().published().getOrDefault(view.source().oid(), 0L);
    }

    public void renamed(Notice.Renamed notice) {
        notice.changes().forEach(catalog.authorship()::note);
        respellings.respelled(notice.spellings());
    }

    private void settleDescriptions() {
        settleDrops();
        if (!keyless.isEmpty()) {
            keyless.values()
                    .forEach(notice -> known(notice)
                            .ifPresent(table -> apply(notice.of(table.source().withKey(List.of())))));
            keyless.clear();
        }
    }

    /** Comes before each commit. Returns the oids of the tables that should be described afresh. */
    public Set<Long> endTransaction() {
        settle();
        Set<Long> overlapped = overlaps.endTransaction(this::describe);
        respellings
                .staleTables(catalog)
                .forEach(table -> catalog.copyAgain(table, "its description missed a change of a type"));
        catalog.folded().endTransaction();
        asFound.clear();
        leftStamps.clear();
        setAside.clear();
        writtenLeaves.clear();
        emptiedLeaves.clear();
        lastWritten = 0;
        return overlapped;
    }

    public void dropped(Notice.Dropped notice) {
        long oid = notice.oid();
        keyless.remove(oid);
        if (!catalog.dropTable(oid)) {
            catalog.find(oid)
                    .ifPresent(table ->
                            catalog.authorship().noteWriter(table.source().oid(), notice.writer()));
            droppedPartitions.add(oid);
        }
    }

    private void settleDrops() {
        if (!droppedPartitions.isEmpty()) {
            for (MirroredTable table : catalog.withPartitionsAmong(droppedPartitions)) {
                takeAway(table, droppedPartitions, "a partition was dropped");
            }
            droppedPartitions.clear();
        }
    }

    public void describe(Notice.Described logged) {
        Notice.Described notice = overlaps.amend(logged);
        settleDrops();
        respellings.described(notice.oid());
        keyless.remove(notice.oid());
        SourceTable before = known(notice).map(MirroredTable::source).orElse(null);
        SourceTable now = notice.table().orElse(null);
        if (before != null && now != null && mayRegainKey(before, now)) {
            keyless.put(notice.oid(), notice);
            apply(notice.of(now.withKey(before.key())));
        } else {
            apply(notice);
        }
        known(notice).ifPresent(table -> lateExclusions.check(Optional.ofNullable(before), table));
    }

    /** Takes what a new choice leaves out from the tables whose descriptions wait for a lock. It comes first in a transaction. */
    public void excludeAhead() {
        lateExclusions.foresee(this::apply);
    }

    private static boolean mayRegainKey(SourceTable before, SourceTable now) {
        return !before.key().isEmpty()
                && now.key().isEmpty()
                && now.couldBeKeyedBy(before.key())
                && now.leaves().equals(before.leaves());
    }

    private void apply(Notice.Described notice) {
        SourceTable now = notice.table().orElse(null);
        MirroredTable found = known(notice).orElse(null);
        if (now != null && found != null && takeDetached(found, now, notice)) {
            checkLengths(known(notice).orElseThrow(), now);
            alter(known(notice).orElseThrow(), now, notice);
            return;
        }
        catalog.describe(notice, Set.of(), Set.of());
        catalog.noteFiles(notice.files());
        if (found != null && now == null) {
            recomputed.remove(notice.oid());
        } else if (found != null) {
            // Not even its word that the rest is empty says anything of the table. The copy asks for a fresh one.
            catalog.rowsChanged(notice.oid(), "a description lacks a partition");
        }
    }

    private void alter(MirroredTable before, SourceTable now, Notice.Described notice) {
        List<MirroredTable> attached = attached(notice).stream()
                // A copy under way reads only the leaves that it began with.
                .filter(from -> !catalog.isClosed(before) && stored.isWorthMoving(from, before))
                .filter(from -> !catalog.isUnproven(from) && StoredGenerations.vouchesFor(from, before))
                .toList();
        Set<Long> moved = new HashSet<>();
        attached.forEach(table -> moved.addAll(table.source().leaves()));
        boolean usurps = !now.hasNameOf(before.source()) && catalog.isUsedName(now);
        Set<Long> replaced = catalog.files().replaced(before.source().leaves(), notice.files());
        Optional<SchemaPlan.Keep> kept =
                catalog.describe(notice, moved, Objects.requireNonNullElse(recomputed.remove(notice.oid()), Set.of()));
        writtenLeaves.addAll(moved);
        kept.ifPresent(plan -> mendValues(before, plan, notice));
        known(notice)
                .filter(table -> table.id() == before.id()
                        && !now.ties().continues(before.source().ties()))
                .ifPresent(view -> excludeUnseenRefresh(view, replaced));
        boolean emptied = catalog.unexplainedFiles().wereTruncated(replaced)
                && notice.emptyLeaves().containsAll(replaced);
        known(notice)
                .filter(table -> table.id() == before.id() && !emptied)
                .ifPresent(table -> catalog.unexplainedFiles()
                        .found(
                                table,
                                replaced,
                                before.source(),
                                now.ties(),
                                notice.files(),
                                now.columns().stream().anyMatch(before.source()::isOlderThan),
                                _ -> Set.of())); // A notice's files are older than any later commit.
        if (!emptied) {
            catalog.unexplainedFiles().described(replaced, notice.files());
        }
        catalog.noteFiles(notice.files());
        for (MirroredTable from : attached) {
            known(notice)
                    .filter(table ->
                            !catalog.isCopying(table) && (catalog.isHeld(table) || !stored.insert(from, table)))
                    .ifPresent(table -> catalog.copyAgain(table, "a partition with rows was attached"));
        }
        if (usurps) {
            catalog.folded().takeUsedName(notice.oid());
            known(notice).filter(table -> table.id() == before.id()).ifPresent(table -> restartFeed(table, notice));
        }
    }

    /** A stamp or file of a materialized view that no notice has told of may be that of a refresh. */
    private void excludeUnseenRefresh(MirroredTable view, Set<Long> replaced) {
        if (!replaced.isEmpty() || !Objects.equals(leftStamps.get(view.source().oid()), stampOf(view))) {
            catalog.copyAgain(view, MirrorCatalog.MAY_BE_REFRESHED);
        }
    }

    /**
     * Whoever reads the feed by the table's new name holds the rows of the table that had it before. Where the mirror
     * cannot give them this table's at once, they are told to read it themselves, and it stays open.
     */
    private void restartFeed(MirroredTable table, Notice.Described notice) {
        List<Long> leaves = table.source().leaves();
        boolean isOpen = !catalog.isClosed(table) && !table.isPartial();
        if (isOpen && notice.emptyLeaves().containsAll(leaves)) {
            stored.truncate(table);
        } else if (isOpen && !(isAsFound(table) && stored.mayRepeat(table))) {
            catalog.folded().breakFeed(table);
            return;
        } else if (!isOpen || !stored.repeat(table)) {
            catalog.copyAgain(table, "it has taken the name of another table");
        }
        writtenLeaves.addAll(leaves);
    }

    private void mendValues(MirroredTable before, SchemaPlan.Keep plan, Notice.Described notice) {
        boolean relabelled = plan.respelled().isEmpty()
                || (plan.rewritten().isEmpty() && relabel(before, plan.table(), plan.respelled()));
        Set<SourceColumn> wrong = relabelled ? plan.rewritten() : Sets.union(plan.rewritten(), plan.respelled());
        if (!wrong.isEmpty()) {
            catalog.refill(
                    plan.table(),
                    wrong.stream().map(SourceColumn::number).collect(Collectors.toSet()),
                    "DDL changed its values");
        }
        known(notice)
                .filter(table -> table.id() == before.id() && !plan.unchecked().isEmpty())
                .ifPresent(table -> catalog.check(table, plan.unchecked()));
    }

    private boolean relabel(MirroredTable before, MirroredTable table, Set<SourceColumn> columns) {
        List<Long> leaves = table.source().leaves();
        MirroredTable found = asFound.getOrDefault(table.id(), before);
        if (catalog.isClosed(table)
                || table.isPartial()
                || !found.source().leaves().equals(leaves)
                || leaves.stream().anyMatch(leaf -> writtenLeaves.contains(leaf) || emptiedLeaves.contains(leaf))
                || columns.stream()
                        .anyMatch(it -> !it.isEnum() || table.labels().isAmbiguous(it, table.source()))) {
            return false;
        }
        // The labels as the mirror has them, which an earlier statement may have renamed already.
        Filter rows = new Filter.Or(columns.stream()
                .<Filter>map(column -> new Filter.In(
                        table.columnOf(column).id(),
                        EnumLabels.respelled(column, before.source(), table.source()).keySet().stream()
                                .flatMap(oid -> Stream.ofNullable(
                                        found.source().spellings().get(oid)))
                                .<Value>map(label -> new Value.OfBytes(label.getBytes(UTF_8)))
                                .toList()))
                .toList());
        boolean moves = table.schema().hasRowId()
                || columns.stream().anyMatch(it -> table.source().key().contains(it.number()));
        if (moves) {
            writtenLeaves.addAll(leaves);
        }
        return stored.relabel(table, rows, moves);
    }

    /** The mirrored tables that have become partitions, and whose rows are as they were before this transaction. */
    private List<MirroredTable> attached(Notice.Described notice) {
        Set<Long> leaves = Set.copyOf(notice.table().map(SourceTable::leaves).orElse(List.of()));
        return notice.locked().stream()
                .filter(oid -> leaves.contains(oid) && !notice.emptyLeaves().contains(oid))
                .map(catalog::ownerOf)
                .filter(Objects::nonNull)
                .distinct()
                .filter(table -> table.source().oid() != notice.oid()
                        && leaves.containsAll(table.source().leaves())
                        && !catalog.files().wereReplaced(table.source().leaves(), notice.files())
                        && notice.table()
                                .orElseThrow()
                                .ties()
                                .continues(table.source().ties())
                        && isAsFound(table))
                .toList();
    }

    /** Whether the mirror had all its rows before this transaction, which has left them alone. */
    private boolean isAsFound(MirroredTable table) {
        SourceTable found = asFound.getOrDefault(table.id(), table).source();
        return !catalog.isClosed(table)
                && !table.isPartial()
                && found.leaves().equals(table.source().leaves())
                && found.spellings().equals(table.source().spellings())
                && found.leaves().stream()
                        .noneMatch(leaf -> writtenLeaves.contains(leaf) || emptiedLeaves.contains(leaf));
    }

    private Optional<MirroredTable> known(Notice.Described notice) {
        return catalog.find(notice.oid()).filter(table -> table.source().oid() == notice.oid());
    }

    /** Returns false if the description may lack a partition only because that was attached after it was written. */
    private boolean takeDetached(MirroredTable table, SourceTable now, Notice.Described notice) {
        asFound.putIfAbsent(table.id(), table);
        Set<Long> missing = Sets.difference(Set.copyOf(table.source().leaves()), Set.copyOf(now.leaves()));
        boolean detached = notice.locked().containsAll(missing);
        if (detached && !missing.isEmpty()) {
            takeAway(table, missing, "a partition was detached");
        }
        return detached;
    }

    /** Casting text to a shorter varchar cuts off spaces. An explicit cast cuts off anything. */
    private void checkLengths(MirroredTable table, SourceTable now) {
        Map<Integer, Integer> limits = SchemaPlanner.newLengthLimits(table, now);
        if (!limits.isEmpty()
                && (catalog.isClosed(table)
                        || table.source().leaves().stream().anyMatch(writtenLeaves::contains)
                        || !stored.fitWithin(table, limits))) {
            catalog.refill(
                    table,
                    limits.keySet().stream().map(Column::place).collect(Collectors.toSet()),
                    "its text may have been cut");
        }
    }

    private void takeAway(MirroredTable table, Set<Long> partitions, String reason) {
        asFound.putIfAbsent(table.id(), table);
        boolean deleted =
                delete(table, Sets.intersection(Set.copyOf(table.source().leaves()), partitions));
        MirroredTable rest = catalog.removePartitions(table, partitions);
        if (!deleted) {
            catalog.copyAgain(rest, reason);
        }
    }

    /** Some of the table's partitions were truncated. */
    public void truncated(MirroredTable table, Set<Long> leaves) {
        if (!delete(table, Sets.intersection(Set.copyOf(table.source().leaves()), leaves))) {
            catalog.copyAgain(table, "a partition was truncated");
        }
    }

    /** That explains their new files. */
    public void noteTruncation(Set<Long> leaves) {
        catalog.unexplainedFiles().truncated(leaves);
    }

    public void emptied(Collection<Long> leaves) {
        emptiedLeaves.addAll(leaves);
        leaves.forEach(writtenLeaves::remove);
        lastWritten = 0;
    }

    private boolean delete(MirroredTable table, Set<Long> leaves) {
        if (leaves.isEmpty()) {
            return true;
        }
        if (catalog.isHeld(table)) {
            Optional<List<PartitionFilter.Share>> shares = PartitionFilter.of(table, leaves);
            shares.ifPresent(it -> stored.deleteLater(table, it));
            emptied(leaves);
            return shares.isPresent();
        }
        if (catalog.isCopying(table) || leaves.stream().anyMatch(table::lacks)) {
            catalog.folded().loseRows(table);
            return catalog.isCopying(table)
                    && PartitionFilter.of(table, leaves)
                            .filter(shares -> stored.deleteFromCopy(table, leaves, shares))
                            .isPresent();
        }
        if (leaves.stream().anyMatch(writtenLeaves::contains)) {
            return false;
        }
        // A partition that came since was empty, or the table would be pending.
        MirroredTable found = asFound.getOrDefault(table.id(), table);
        Set<Long> filled = Set.copyOf(
                Sets.difference(Sets.intersection(Set.copyOf(found.source().leaves()), leaves), emptiedLeaves));
        emptied(leaves);
        if (filled.isEmpty()) {
            return true;
        }
        return PartitionFilter.of(found, filled)
                .filter(shares -> stored.delete(table, shares))
                .isPresent();
    }
}
