package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Turn;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every index covering its table's files with few runs. It takes no turn with apply or compaction: a run is right
 * for the files that it names whatever has happened to them since, and those that replace them have new ids.
 */
public final class IndexBuilder {
    private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

    /** Queries scan the newest files until these hold so many rows, or this share of their table. */
    private static final long UNCOVERED_ROWS = 400_000;

    private static final int UNCOVERED_SHARE = 16;

    /** What an entry takes in memory for each of its columns, as a guess. */
    private static final int BYTES_PER_VALUE = 10;

    private static final int FAN_IN = 4;

    /** A merge of large runs sends gigabytes through the store, to save a lookup a few requests that run side by side. */
    private static final int LARGE_FAN_IN = 16;

    private static final int TASKS_PER_THREAD = 4;

    private final Workbench bench;
    private final Committer committer;
    private final DeleteVectors vectors;
    private final Purge purge;
    private final Turn heavyFiles;
    /** The files that an index leaves out, and that queries scan. A new committer finds them again. */
    private final Set<Refusal> refusals = ConcurrentHashMap.newKeySet();

    private record Refusal(int tableId, long indexId, long fileId) {}

    public IndexBuilder(Workbench bench, Committer committer, DeleteVectors vectors, Purge purge) {
        this.purge = purge;
        heavyFiles = new Turn(bench);
        this.bench = bench;
        this.committer = committer;
        this.vectors = vectors;
    }

    /** Writes a few runs for files that have none, and returns whether there were any. One thread at a time calls it. */
    public boolean coverFiles() {
        MirrorState state = committer.state();
        refusals.removeIf(it -> !state.tables().containsKey(it.tableId())
                || !state.table(it.tableId()).files().containsKey(it.fileId()));
        return runSome(
                1.25,
                TASKS_PER_THREAD,
                (table, index) -> batches(table, index).stream().map(files -> () -> cover(table, index, files)));
    }

    /**
     * Indexes the files of a compaction before they are published, so that queries never have to scan them. The result gives
     * the changes that add the runs, from the state and the changes that add the files.
     */
    public BiFunction<MirrorState, List<Change>, Stream<Change>> coverAhead(
            TableState table, List<DataFile> files, Lineage lineage, Staging staging) {
        record Batch(TableIndex index, List<TargetFile> files) {}
        List<TargetFile> numbered = IntStream.range(0, files.size())
                .mapToObj(place -> new TargetFile(place, files.get(place), Deletes.NONE, lineage))
                .toList();
        List<Batch> batches = table.indexes().values().stream()
                .filter(index -> index.definition().fits(table.schema()))
                .flatMap(index -> batchesOf(index, numbered).stream().map(batch -> new Batch(index, batch)))
                .filter(batch -> !isHeavy(table, batch.index, batch.files))
                .toList();
        List<Change.IndexRunAdded> runs = bench
                .computeAside(
                        batches,
                        Math.ceilDiv(bench.limits().parallelism(), 2),
                        batch -> new IndexRunWriter(bench, staging::nextKey, table.schema(), batch.index.definition())
                                .index(batch.files, vectors)
                                .run()
                                .map(run -> new Change.IndexRunAdded(table.id(), batch.index.id(), run)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        return (now, changes) -> {
            Map<Long, Long> ids = new HashMap<>();
            for (Change change : changes) {
                if (change instanceof Change.FileAdded added) {
                    ids.put(
                            (long) files.indexOf(added.file().file()),
                            added.file().id());
                }
            }
            // A file whose rows have all been deleted meanwhile gets no id.
            return runs.stream()
                    .filter(added -> ids.keySet().containsAll(added.run().fileIds())
                            && now.table(table.id()).indexes().containsKey(added.indexId()))
                    .map(added -> new Change.IndexRunAdded(
                            table.id(),
                            added.indexId(),
                            new IndexRun(
                                    Lists.transform(added.run().fileIds(), place -> requireNonNull(ids.get(place))),
                                    added.run().parts(),
                                    added.run().labels())));
        };
    }

    /** Does a few merges, and returns whether any was due. One thread at a time calls it. */
    public boolean mergeRuns() {
        committer.commit(IndexBuilder::removeEmptied);
        return runSome(1, 1, (table, index) -> merges(table, index, false));
    }

    /** The same for the runs that {@link #mergeRuns} leaves alone. */
    public boolean mergeLargeRuns() {
        return runSome(0.1, 1, (table, index) -> merges(table, index, true));
    }

    /** Indexes take turns. A task has half the memory of one of apply's, and waits for the store half of its time. */
    private boolean runSome(
            double share, int tasksPerThread, BiFunction<TableState, TableIndex, Stream<Runnable>> tasksOf) {
        int width = (int) Math.ceil(share * bench.limits().parallelism());
        List<List<Runnable>> due = committer.state().tables().values().stream()
                .flatMap(table -> table.indexes().values().stream()
                        .filter(index -> index.definition().fits(table.schema()))
                        .map(index -> tasksOf.apply(table, index)
                                .limit((long) width * tasksPerThread)
                                .toList()))
                .filter(tasks -> !tasks.isEmpty())
                .toList();
        List<Runnable> chosen = IntStream.range(0, width * tasksPerThread)
                .boxed()
                .flatMap(turn ->
                        due.stream().filter(tasks -> turn < tasks.size()).map(tasks -> tasks.get(turn)))
                .limit(Math.max(due.size(), width * tasksPerThread))
                .toList();
        bench.computeAside(chosen, width, task -> {
            task.run();
            return task;
        });
        return !chosen.isEmpty();
    }

    private List<List<TargetFile>> batches(TableState table, TableIndex index) {
        List<TargetFile> files = index.uncovered(table).stream()
                .filter(file -> !refusals.contains(new Refusal(table.id(), index.id(), file.id())))
                .toList();
        long rows = files.stream().mapToLong(TargetFile::liveRows).sum();
        if (rows < Math.min(UNCOVERED_ROWS, table.liveRows() / UNCOVERED_SHARE)) {
            return List.of();
        }
        return batchesOf(index, files);
    }

    private List<List<TargetFile>> batchesOf(TableIndex index, List<TargetFile> files) {
        long entryBytes = BYTES_PER_VALUE * (index.definition().heldColumnIds().size() + 2L);
        return Tiers.within(
                bench.limits().taskBytes() / 2,
                files,
                file -> file.liveRows() * entryBytes + Inputs.fetchedBytes(file.file()));
    }

    private Stream<Runnable> merges(TableState table, TableIndex index, boolean large) {
        List<IndexRun> bySize = index.runs().values().stream()
                .filter(run -> run.liveRows(table) > 0 && isLarge(run) == large)
                .sorted(Comparator.comparingLong((IndexRun run) -> run.liveRows(table))
                        .reversed())
                .toList();
        // While a table is first indexed, waiting for more runs saves merging their entries several times.
        int fanIn = batches(table, index).size() > 1 ? PageStream.MOST_AT_ONCE : large ? LARGE_FAN_IN : FAN_IN;
        List<List<IndexRun>> ripe = Tiers.ripe(bySize, run -> run.liveRows(table), 1, fanIn);
        Stream<List<IndexRun>> chosen = ripe.isEmpty()
                ? bySize.stream()
                        .filter(run -> (hasLostFiles(table, run) && run.liveRows(table) < run.entries() / 2)
                                || purge.isDue(table, run.fileIds(), run.objects()))
                        .map(List::of)
                : ripe.stream()
                        .flatMap(runs -> Lists.partition(runs, PageStream.MOST_AT_ONCE).stream())
                        .filter(runs -> runs.size() >= fanIn);
        return chosen.map(runs -> () -> merge(table, index, runs));
    }

    /** A run's bytes never change, so no two threads merge the same one. */
    private boolean isLarge(IndexRun run) {
        return run.bytes() > bench.limits().taskBytes();
    }

    private boolean isHeavy(TableState table, TableIndex index, List<TargetFile> files) {
        return holdsStrings(table, index)
                && files.stream()
                        .anyMatch(file ->
                                file.file().groupBytes() > bench.limits().lightGroupBytes());
    }

    private static boolean holdsStrings(TableState table, TableIndex index) {
        return index.definition().heldColumns(table.schema()).stream()
                .anyMatch(column -> !column.type().isLong());
    }

    private static boolean hasLostFiles(TableState table, IndexRun run) {
        return !table.files().keySet().containsAll(run.fileIds());
    }

    private static List<Change> removeEmptied(MirrorState state) {
        List<Change> changes = new ArrayList<>();
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                index.runs().values().stream()
                        .filter(run -> run.fileIds().stream().noneMatch(table.files()::containsKey))
                        .forEach(run -> changes.add(new Change.IndexRunRemoved(table.id(), index.id(), run.id())));
            }
        }
        return changes;
    }

    private void cover(TableState table, TableIndex index, List<TargetFile> files) {
        try {
            write(table, index, List.of(), writer -> {
                IndexRunWriter.Outcome outcome = isHeavy(table, index, files)
                        ? heavyFiles.take(() -> writer.index(files, vectors))
                        : writer.index(files, vectors);
                for (long file : outcome.refused()) {
                    LOG.info(
                            "An index on {} leaves out file {}, whose values are too long",
                            table.schema().name(),
                            file);
                    refusals.add(new Refusal(table.id(), index.id(), file));
                }
                return outcome.run();
            });
        } catch (MissingFileException e) {
            // Compaction and cleanup may overtake a slow build, which then starts again from the files that there are.
            TableState now = committer.state().tables().get(table.id());
            if (now != null
                    && files.stream().allMatch(file -> file.equals(now.files().get(file.id())))) {
                throw e;
            }
        }
    }

    private void merge(TableState table, TableIndex index, List<IndexRun> runs) {
        List<IndexRun> unbounded = runs.stream()
                .filter(run ->
                        holdsStrings(table, index) && !run.parts().stream().allMatch(IndexPages::hasBoundedPages))
                .toList();
        if (!unbounded.isEmpty()) {
            replace(table, index, unbounded, Optional.empty()); // Their files are indexed again.
            return;
        }
        List<Long> fileIds = runs.stream()
                .flatMap(run -> run.fileIds().stream())
                .filter(table.files()::containsKey)
                .sorted()
                .toList();
        List<IndexRun> oldestFirst =
                runs.stream().sorted(Comparator.comparingLong(IndexRun::id)).toList();
        try {
            write(table, index, runs, writer -> Optional.of(writer.merge(oldestFirst, fileIds)));
        } catch (MissingFileException | CorruptDataException e) {
            LOG.warn(
                    "Part of an index on {} will be built again: {}",
                    table.schema().name(),
                    e.getMessage());
            replace(table, index, runs, Optional.empty());
        }
    }

    private void write(
            TableState table, TableIndex index, List<IndexRun> old, Function<IndexRunWriter, Optional<IndexRun>> work) {
        try (Staging staging = committer.staging()) {
            replace(
                    table,
                    index,
                    old,
                    work.apply(new IndexRunWriter(bench, staging::nextKey, table.schema(), index.definition())));
        }
    }

    /** Does nothing if the index or one of the old runs has gone meanwhile. */
    private void replace(TableState table, TableIndex index, List<IndexRun> old, Optional<IndexRun> replacement) {
        committer.commit(now -> Optional.ofNullable(now.tables().get(table.id()))
                .map(current -> current.indexes().get(index.id()))
                .filter(current -> current.runs().values().containsAll(old))
                .map(_ -> Stream.<Change>concat(
                                old.stream().map(run -> new Change.IndexRunRemoved(table.id(), index.id(), run.id())),
                                replacement.stream().map(run -> new Change.IndexRunAdded(table.id(), index.id(), run)))
                        .toList())
                .orElse(List.of()));
    }
}
