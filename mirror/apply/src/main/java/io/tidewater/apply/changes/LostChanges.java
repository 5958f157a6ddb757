package io.tidewater.apply.changes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Damage;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.LostTables;
import io.tidewater.table.state.LostTables.Loss;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Changes that the store lost before they were merged, which no state names yet. Capture copies their tables again, and a
 * round that reaches the batch that drops the old ones need not read them.
 */
final class LostChanges {
    private static final int ENTRIES_AT_ONCE = 64;

    /** By this batch, all the tables that have lost changes are dropped. */
    record End(LogSlot batch, Set<Integer> tableIds) {}

    private record Use(int tableId, Extent extent) {}

    private final Workbench bench;
    private final Committer committer;
    private final Chain metalog;
    private final LostTables lostTables;
    private final Pace pace;
    /** By table, the batch that drops it. */
    private final Map<Integer, LogSlot> drops = new HashMap<>();

    /** The markers that it has stored. */
    private final Map<Integer, Loss> marked = new HashMap<>();

    private LogSlot searched = LogSlot.ZERO;

    LostChanges(Workbench bench, Committer committer, Chain metalog) {
        this.bench = bench;
        this.committer = committer;
        this.metalog = metalog;
        lostTables = new LostTables(bench.environment(), bench.store());
        pace = new Pace(bench.environment(), Duration.ofSeconds(5));
    }

    /** For the oldest round, which could not read a file. Empty while a table that lost one has yet to be dropped. */
    Optional<End> endOfLoss(List<SegmentMerger.Stretch> round) {
        if (!pace.tick()) {
            return Optional.empty();
        }
        Map<Integer, Loss> missing = lostObjects(round);
        Map<Integer, Loss> lost = missing.isEmpty() ? damagedObjects(round) : missing;
        unmarkAllBut(lost);
        if (lost.isEmpty()) {
            return Optional.empty();
        }
        // A committer that has been fenced would take its successor's cleanup for a loss.
        committer.commit(_ -> List.of(new Change.Condemn(List.of())));
        searchDrops();
        if (!drops.keySet().containsAll(lost.keySet())) {
            marked.putAll(lost);
            lost.forEach(lostTables::add);
            return Optional.empty();
        }
        lost.keySet().forEach(lostTables::remove);
        return lost.keySet().stream()
                .map(drops::get)
                .max(Comparator.comparingLong(LogSlot::value))
                .map(batch -> new End(batch, Set.copyOf(lost.keySet())));
    }

    /** The oldest round has been merged, so whatever it lacked is back or not needed. */
    void noteMerged() {
        unmarkAllBut(Map.of());
    }

    private void unmarkAllBut(Map<Integer, Loss> lost) {
        for (int tableId : List.copyOf(marked.keySet())) {
            if (!Objects.equals(marked.get(tableId), lost.get(tableId))) {
                lostTables.remove(tableId);
                marked.remove(tableId);
            }
        }
    }

    /** By table, one object that is missing or cut short. */
    private Map<Integer, Loss> lostObjects(List<SegmentMerger.Stretch> round) {
        List<Use> uses = round.stream()
                .flatMap(stretch -> stretch.steps().stream()
                        .filter(Segment.class::isInstance)
                        .map(step -> new Use(stretch.table().id(), Inputs.extent(((Segment) step).file()))))
                .toList();
        Map<String, Long> sizes = uses.stream()
                .map(Use::extent)
                .collect(Collectors.toMap(Extent::object, it -> (long) it.offset() + it.length(), Math::max));
        Set<String> lost = bench
                .request(
                        List.copyOf(sizes.entrySet()),
                        it -> Optional.of(it.getKey()).filter(object -> !bench.holds(object, it.getValue())))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        return uses.stream()
                .filter(use -> lost.contains(use.extent().object()))
                .collect(Collectors.toMap(
                        Use::tableId,
                        use -> new Loss(
                                use.extent().object(),
                                use.extent().offset() + use.extent().length(),
                                Optional.empty()),
                        (one, _) -> one,
                        TreeMap::new));
    }

    private Map<Integer, Loss> damagedObjects(List<SegmentMerger.Stretch> round) {
        Map<Integer, Loss> damaged = new TreeMap<>();
        for (SegmentMerger.Stretch stretch : round) {
            stretch.steps().stream()
                    .filter(Segment.class::isInstance)
                    .flatMap(step -> Damage.find(bench.environment(), bench.store(), ((Segment) step).file()).stream())
                    .findFirst()
                    .ifPresent(damage -> damaged.put(
                            stretch.table().id(), new Loss(damage.extent().object(), 0, Optional.of(damage))));
        }
        return damaged;
    }

    private void searchDrops() {
        LogSlot compacted = committer.state().compacted().batch();
        if (searched.isBefore(compacted)) {
            searched = compacted;
            drops.clear();
        }
        List<Entry> entries;
        do {
            entries = metalog.read(searched.next(), ENTRIES_AT_ONCE);
            for (Entry entry : entries) {
                MetalogEntry.decode(entry.payload()).schemaChanges().stream()
                        .filter(SchemaChange.Drop.class::isInstance)
                        .forEach(drop -> drops.put(((SchemaChange.Drop) drop).tableId(), entry.slot()));
                searched = entry.slot();
            }
        } while (entries.size() == ENTRIES_AT_ONCE);
    }
}
