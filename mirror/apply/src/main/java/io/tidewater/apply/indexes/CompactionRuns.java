package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs for the files of a compaction, which are published with those, so that queries never have to scan them. The files have
 * no ids until then, so the runs name them by their places among the compaction's.
 */
public record CompactionRuns(int tableId, List<DataFile> files, List<OfIndex> runs) {
    public record OfIndex(long indexId, IndexRun run) {}

    /** For a compaction so small that one thread sorts its rows. */
    public static CompactionRuns writeSmall(
            Workbench bench,
            DeleteVectors vectors,
            MirrorState state,
            int tableId,
            List<DataFile> files,
            Lineage lineage,
            Supplier<String> names) {
        return write(
                state,
                tableId,
                files,
                lineage,
                (index, some) -> new IndexRunWriter(bench, names, vectors, state, tableId, index)
                        .write(some, List.of())
                        .run());
    }

    /** @param sort gives a run for some first of the files, or none if the index leaves any out */
    static CompactionRuns write(
            MirrorState state,
            int tableId,
            List<DataFile> files,
            Lineage lineage,
            BiFunction<IndexDefinition, List<TargetFile>, Optional<IndexRun>> sort) {
        List<TargetFile> numbered = new ArrayList<>();
        files.forEach(file -> numbered.add(new TargetFile(numbered.size(), file, Deletes.NONE, lineage)));
        List<OfIndex> runs = new ArrayList<>();
        Stream.ofNullable(state.tables().get(tableId))
                .flatMap(PlacedIndex::all)
                .filter(index -> index.isBuildable(state))
                .forEach(index -> {
                    for (List<TargetFile> rest = numbered; !rest.isEmpty(); ) {
                        Optional<IndexRun> run = sort.apply(index.definition(), rest);
                        run.ifPresent(it -> runs.add(new OfIndex(index.index().id(), it)));
                        rest = rest.subList(run.map(it -> it.fileIds().size()).orElse(rest.size()), rest.size());
                    }
                });
        return new CompactionRuns(tableId, files, runs);
    }

    /** The changes that add the runs, from the state and the changes that add their files. */
    public Stream<Change> changes(MirrorState now, List<Change> ofFiles) {
        Map<Long, Long> ids = new HashMap<>();
        for (Change change : ofFiles) {
            if (change instanceof Change.FileAdded added) {
                ids.put((long) files.indexOf(added.file().file()), added.file().id());
            }
        }
        // A file whose rows have all been deleted meanwhile gets no id.
        return runs.stream()
                .filter(it -> PlacedIndex.find(now, tableId, it.indexId).isPresent()
                        && ids.keySet().containsAll(it.run.fileIds()))
                .map(it -> new Change.IndexRunAdded(
                        tableId,
                        it.indexId,
                        it.run.withFileIds(
                                Lists.transform(it.run.fileIds(), place -> requireNonNull(ids.get(place))))));
    }

    public byte[] encode() {
        var out = new ByteOutput();
        out.writeVarLong(tableId);
        out.writeList(files, file -> {
            out.writeString(file.object());
            file.writeWithoutObject(out);
        });
        out.writeList(runs, it -> {
            out.writeVarLong(it.indexId);
            it.run.writeTo(out);
        });
        return out.toByteArray();
    }

    public static CompactionRuns decode(byte[] bytes) {
        var in = new ByteInput("The result of a compaction", bytes);
        return new CompactionRuns(
                in.readVarInt(),
                in.readList(() -> DataFile.readFrom(in, in.readString())),
                in.readList(() -> new OfIndex(in.readVarLong(), IndexRun.readFrom(in))));
    }
}
