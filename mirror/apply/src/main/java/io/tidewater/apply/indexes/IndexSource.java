package io.tidewater.apply.indexes;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The target files of one index's table and of its ancestors, as the threads that write one run read them. */
final class IndexSource {
    /** Follows a table while a run is written, which may take longer than its files last. */
    interface Watch {
        Watch NONE = Optional::of;

        /** The file with its present deletes, or empty if it has gone. Throws if the run is no longer wanted. */
        Optional<TargetFile> current(TargetFile file);

        default void checkWanted() {}
    }

    interface Sink {
        /** Returns whether to go on. */
        boolean accept(int place, RowGroup group, RowBlock rows, int[] live);
    }

    /** An open file takes memory too. */
    private static final int MOST_KEPT_OPEN = 256;

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final KeyDisk disk;
    private final Watch watch;
    private final IndexDefinition index;
    private final Column indexed;
    private final List<Column> held;
    private final Ancestry ancestry;
    private final boolean byShard;
    private final EntryLayout layout;
    private final Loads loads;
    private final IndexRun.Labelled labelled;
    private final Map<Long, GroupReader> open = new ConcurrentHashMap<>();

    /** The index must fit its table and its ancestors in this state. */
    IndexSource(
            Workbench bench,
            DeleteVectors vectors,
            KeyDisk disk,
            MirrorState state,
            int tableId,
            IndexDefinition index,
            Watch watch) {
        this.bench = bench;
        this.vectors = vectors;
        this.disk = disk;
        this.watch = watch;
        this.index = index;
        TableSchema table = state.table(tableId).schema();
        indexed = table.column(index.columnId()).orElseThrow();
        held = index.heldColumns(table);
        ancestry = Ancestry.of(state, indexed, index.ancestors()).orElseThrow();
        byShard = ancestry.isByShard(table);
        layout = EntryLayout.of(table, index);
        loads = new Loads(bench.limits(), table, index);
        labelled = IndexRun.Labelled.in(state);
    }

    IndexDefinition index() {
        return index;
    }

    EntryLayout layout() {
        return layout;
    }

    Ancestry ancestry() {
        return ancestry;
    }

    /** See {@link Codes#shards}. */
    boolean isByShard() {
        return byShard;
    }

    IndexRun.Labelled labelled() {
        return labelled;
    }

    Limits limits() {
        return bench.limits();
    }

    void checkWanted() {
        watch.checkWanted();
    }

    /** What one thread reads at a time, in the order of the files. */
    List<List<Loads.Share>> shares(List<TargetFile> files, int threads) {
        return loads.cut(
                files,
                threads,
                file -> reader(file).map(it -> it.groups().size()).orElse(1));
    }

    /** Returns the ids of the files whose values are too long. */
    List<Long> readReferring(List<Loads.Share> shares, Referred into) {
        return read(
                shares, byShard ? List.of(indexed, TableSchema.SHARD) : List.of(indexed), (_, group, rows, live) -> {
                    into.add(Codes.of(rows, byShard), live, group.stats(indexed));
                    return true;
                });
    }

    /** Returns the ids of the files whose values are too long, or at which the sink has stopped. */
    List<Long> readHeld(List<Loads.Share> shares, Sink sink) {
        return read(shares, held, sink);
    }

    /** Empty if there are no files. */
    Optional<CodeMap> label(Referred referred, List<TargetFile> files, int threads) {
        return files.stream()
                .map(TargetFile::lineage)
                .reduce(Lineage::join)
                .map(written -> ancestry.label(bench, vectors, disk, referred, written, threads));
    }

    private List<Long> read(List<Loads.Share> shares, List<Column> columns, Sink sink) {
        watch.checkWanted();
        List<Optional<GroupReader>> readers = bench.request(shares, share -> reader(share.file()));
        List<Long> refused = new ArrayList<>();
        for (int i = 0; i < shares.size(); i++) {
            Loads.Share share = shares.get(i);
            GroupReader reader = readers.get(i).orElse(null);
            if (reader != null
                    && !bench.index(
                            loads.isHeavy(share.file()),
                            () -> reader.read(
                                    share.of(reader.groups()),
                                    columns,
                                    (group, rows, live) -> sink.accept(share.place(), group, rows, live)))) {
                refused.add(share.file().id());
            }
        }
        return refused;
    }

    /** Whenever it is opened, a file has no live row that it lacked before. */
    private Optional<GroupReader> reader(TargetFile file) {
        return watch.current(file).map(current -> {
            GroupReader known = open.get(file.id());
            return known != null ? known : keep(file.id(), new GroupReader(bench, vectors, current));
        });
    }

    /** Threads that open a file at once may see different deletes, so all must go by the reader that later passes get. */
    private synchronized GroupReader keep(long fileId, GroupReader opened) {
        if (open.size() < MOST_KEPT_OPEN) {
            open.putIfAbsent(fileId, opened);
        }
        return open.getOrDefault(fileId, opened);
    }
}
