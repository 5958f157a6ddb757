package io.tidewater.apply.indexes;

import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.FileDirectory;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.keys.PrefixFinder;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Finds a few parents by their keys, through the key runs and the node's disk, wherever in their table they lie. */
record KeyedParents(Workbench bench, DeleteVectors vectors, KeyDisk disk, Ancestry.Step step) {
    interface Sink {
        /** @param parents their keys, and the column that leads on */
        void accept(RowGroup group, RowBlock parents);
    }

    static boolean serves(Ancestry.Step step) {
        return step.table().schema().keyColumnIds().equals(List.of(step.join().id()));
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
            columns.read(
                    table.file(file.getKey()).file(),
                    step.next(),
                    group -> !among.apply(group).isEmpty(),
                    (group, nexts) -> sink.accept(group, parents(among.apply(group), group, nexts)));
            return file;
        });
    }

    private RowBlock parents(SortedMap<Integer, Value> keysByRow, RowGroup group, ColumnVector nexts) {
        VectorBuilder keys = VectorBuilder.of(step.join().type(), keysByRow.size());
        keysByRow.values().forEach(keys::addValue);
        return RowBlock.of(
                keys.build(),
                nexts.take(keysByRow.keySet().stream()
                        .mapToInt(row -> row - group.firstRow())
                        .toArray()));
    }
}
