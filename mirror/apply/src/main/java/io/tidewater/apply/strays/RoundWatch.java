package io.tidewater.apply.strays;

import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.RowFinder;
import io.tidewater.apply.strays.Departures.Departure;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Learns which ancestors one round of apply takes from their descendants. One thread at a time reports on each table. */
public final class RoundWatch {
    public interface Tables {
        /** Those of these values of the table's first key column that have live rows after the round. */
        Set<Value> liveKeys(TableSchema table, List<Value> values);
    }

    private final MirrorState state;
    private final List<Edge> edges;
    private final Map<Ancestor, Departures> departures = new LinkedHashMap<>();
    private final Set<Integer> losers = ConcurrentHashMap.newKeySet();
    private final Map<Edge, LinkPairs> left = new HashMap<>();

    /** @param state the one that the round follows */
    public RoundWatch(Workbench bench, ColumnCache columns, DeleteVectors vectors, MirrorState state) {
        this.state = state;
        edges = ChildIndex.all(state)
                .flatMap(child -> child.edges().stream())
                .distinct()
                .toList();
        edges.forEach(edge ->
                departures.computeIfAbsent(edge.upper(), upper -> new Departures(bench, columns, vectors, upper)));
    }

    /** The columns whose old values apply will look up, by the ids of their tables. */
    public static List<Ancestor> ancestorsIn(MirrorState state) {
        return ChildIndex.all(state)
                .flatMap(child -> child.edges().stream())
                .map(Edge::upper)
                .distinct()
                .toList();
    }

    public void truncates(int tableId) {
        losers.add(tableId);
        of(tableId).forEach(Departures::giveUp);
    }

    /**
     * The round replaces rows of the table. The result, if there is one, must be given all of them.
     *
     * @param files in which those rows are still live
     * @param deletes of a segment, the rows that leave no row
     */
    public Optional<Consumer<List<RowFinder.Match>>> replaces(
            TableSchema table, Map<Long, TargetFile> files, Function<DataFile, Mask> deletes) {
        losers.add(table.id());
        List<Departures> watchers = of(table.id());
        return watchers.isEmpty()
                ? Optional.empty()
                : Optional.of(matches -> watchers.forEach(it -> it.compare(table, files, matches, deletes)));
    }

    /** Once all tables have been reported on. */
    public void finish(Tables after) {
        for (Edge edge : edges) {
            Optional.ofNullable(departures.get(edge.upper()))
                    .flatMap(Departures::found)
                    .ifPresent(all -> {
                        Predicate<Value> mayHaveChildren = mayHaveChildren(edge, all, after);
                        var pairs = new LinkPairs.Builder();
                        all.stream()
                                .filter(it -> mayHaveChildren.test(it.key()))
                                .forEach(it -> pairs.add(Labels.code(it.key()), it.label()));
                        left.put(edge, pairs.build());
                    });
        }
    }

    /** The upper rows that may have left lower ones behind, each with the label of its new value. Empty if that is unknown. */
    Optional<LinkPairs> departed(Edge edge) {
        return losers.contains(edge.upper().tableId())
                ? Optional.ofNullable(left.get(edge))
                : Optional.of(LinkPairs.NONE);
    }

    /** Most parents are deleted with their children. If the children's key starts with the parent's, their keys prove it. */
    private Predicate<Value> mayHaveChildren(Edge edge, List<Departure> all, Tables after) {
        TableSchema lower = state.table(edge.lowerTableId()).schema();
        Column first = lower.keyColumns().getFirst();
        Column key = state.table(edge.upper().tableId()).schema().keyColumns().getFirst();
        if (all.isEmpty()
                || first.id() != edge.lowerColumnId()
                || !KeyEncoding.fixedBytes(first.type()).equals(KeyEncoding.fixedBytes(key.type()))) {
            return _ -> true;
        }
        try {
            return after.liveKeys(lower, all.stream().map(Departure::key).toList())::contains;
        } catch (MissingFileException | CorruptDataException _) {
            return _ -> true;
        }
    }

    private List<Departures> of(int tableId) {
        return departures.entrySet().stream()
                .filter(entry -> entry.getKey().tableId() == tableId)
                .map(Map.Entry::getValue)
                .toList();
    }
}
