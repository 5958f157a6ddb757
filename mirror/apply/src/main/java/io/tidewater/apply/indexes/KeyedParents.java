package io.tidewater.apply.indexes;

import com.google.common.collect.Lists;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.FileDirectory;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.keys.PrefixFinder;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds a few parents by their keys, through the key runs and the node's disk, wherever in their table they lie. */
record KeyedParents(Workbench bench, DeleteVectors vectors, KeyDisk disk, Ancestry.Step step, boolean byShard) {
    interface Sink {
        /** @param parents their keys, the column that leads on, and their shards if those count */
        void accept(RowGroup group, RowBlock parents);
    }

    /** Several threads may call the sink at once. */
    void find(List<Value> keys, Sink sink) {
        TableState table = step.table();
        var directory = new FileDirectory(bench.limits());
        directory.follow(table);
        // A standby has given the memory of the committer's cache to builds.
        var cache = new KeyCache(bench, disk, bench.limits().sortedBytes());
        Map<Long, NavigableMap<Integer, Value>> byFile = new TreeMap<>();
        new PrefixFinder(bench, cache, table.schema(), table.files(), keys)
                .liveRows(directory, vectors)
                .forEach(row -> byFile.computeIfAbsent(row.fileId(), _ -> new TreeMap<>())
                        .put(row.row(), row.prefix()));
        var columns = new ColumnCache(bench, disk);
        List<DataFile> files =
                byFile.keySet().stream().map(id -> table.file(id).file()).toList();
        bench.lookUp(List.copyOf(byFile.entrySet()), ColumnCache.readBytes(files, step.next()), file -> {
            Function<RowGroup, SortedMap<Integer, Value>> among =
                    group -> file.getValue().subMap(group.firstRow(), group.endRow());
            DataFile stored = table.file(file.getKey()).file();
            Predicate<RowGroup> hasAny = group -> !among.apply(group).isEmpty();
            Map<Integer, ColumnVector> shards = new HashMap<>();
            if (byShard) {
                columns.read(
                        stored,
                        TableSchema.SHARD,
                        hasAny,
                        (group, all) -> shards.put(group.firstRow(), take(among.apply(group), group, all)));
            }
            columns.read(stored, step.next(), hasAny, (group, nexts) -> {
                List<ColumnVector> parents =
                        Lists.newArrayList(keys(among.apply(group)), take(among.apply(group), group, nexts));
                Optional.ofNullable(shards.get(group.firstRow())).ifPresent(parents::add);
                sink.accept(group, new RowBlock(parents));
            });
            return file;
        });
    }

    private ColumnVector keys(SortedMap<Integer, Value> keysByRow) {
        VectorBuilder keys = VectorBuilder.of(step.join().type(), keysByRow.size());
        keysByRow.values().forEach(keys::addValue);
        return keys.build();
    }

    private static ColumnVector take(SortedMap<Integer, Value> keysByRow, RowGroup group, ColumnVector all) {
        return all.take(keysByRow.keySet().stream()
                .mapToInt(row -> row - group.firstRow())
                .toArray());
    }
}
