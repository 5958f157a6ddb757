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
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.LostTables;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private record Use(int tableId, Extent extent) {}

    private final Workbench bench;
    private final Committer committer;
    private final Chain metalog;
    private final LostTables lostTables;
    private final Pace pace;
    /** By table, the batch that drops it. */
    private final Map<Integer, LogSlot> drops = new HashMap<>();

    private LogSlot searched = LogSlot.ZERO;

    LostChanges(Workbench bench, Committer committer, Chain metalog) {
        this.bench = bench;
        this.committer = committer;
        this.metalog = metalog;
        lostTables = new LostTables(bench.environment(), bench.store());
        pace = new Pace(bench.environment(), Duration.ofSeconds(5));
    }

    /** For the oldest round, which could not read a file: the batch by which every table that lost one is dropped, if there is one yet. */
    Optional<LogSlot> endOfLoss(List<SegmentMerger.Stretch> round) {
        Map<Integer, String> lost = pace.tick() ? lostObjects(round) : Map.of();
        if (lost.isEmpty()) {
            return Optional.empty();
        }
        // A committer that has been fenced would take its successor's cleanup for a loss.
        committer.commit(_ -> List.of(new Change.Condemn(List.of())));
        searchDrops();
        if (!drops.keySet().containsAll(lost.keySet())) {
            lost.forEach(lostTables::add);
            return Optional.empty();
        }
        lost.keySet().forEach(lostTables::remove);
        return lost.keySet().stream().map(drops::get).max(Comparator.comparingLong(LogSlot::value));
    }

    /** By table, one object that is missing or cut short. */
    private Map<Integer, String> lostObjects(List<SegmentMerger.Stretch> round) {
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
                .collect(Collectors.toMap(Use::tableId, use -> use.extent().object(), (one, _) -> one, TreeMap::new));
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
