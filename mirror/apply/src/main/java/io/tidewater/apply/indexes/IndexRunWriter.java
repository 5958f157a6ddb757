package io.tidewater.apply.indexes;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes runs of one index: from target files, or from other runs. */
public final class IndexRunWriter {
    /** What reading some files gave: their run, or else the ids of those that hold values too long for an index. */
    public record Outcome(Optional<IndexRun> run, List<Long> refused) {
        static Outcome of(IndexRun run) {
            return new Outcome(Optional.of(run), List.of());
        }
    }

    /** The dictionaries of a merge's inputs may together be so many times as large as one. */
    private static final int MERGED_DICTIONARIES = 2;

    private final Workbench bench;
    private final Supplier<String> names;
    private final DeleteVectors vectors;
    private final MirrorState state;
    private final int tableId;
    private final IndexDefinition index;

    /** The index must fit its table and its ancestors in this state. */
    public IndexRunWriter(
            Workbench bench,
            Supplier<String> names,
            DeleteVectors vectors,
            MirrorState state,
            int tableId,
            IndexDefinition index) {
        this.bench = bench;
        this.names = names;
        this.vectors = vectors;
        this.state = state;
        this.tableId = tableId;
        this.index = index;
    }

    /**
     * Works on one thread.
     *
     * @param files in the order of their ids
     * @param former packed runs that cover some of them, and are read in their place
     */
    public Outcome write(List<TargetFile> files, List<IndexRun> former) {
        Set<Long> covered =
                former.stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        List<TargetFile> others =
                files.stream().filter(file -> !covered.contains(file.id())).toList();
        long expected = others.stream()
                .mapToLong(new Loads(bench.limits(), state.table(tableId).schema(), index)::bytes)
                .sum();
        Outcome rest = sort(others, new RunSorter.Means(1, expected, false, KeyDisk.NONE), IndexSource.Watch.NONE);
        return former.isEmpty() || rest.run.isEmpty()
                ? rest
                : Outcome.of(merge(
                        Stream.concat(former.stream(), rest.run.stream()).toList(),
                        files.stream().map(TargetFile::id).toList(),
                        files,
                        ValueRange.ALL,
                        1));
    }

    /** @param files in the order of their ids */
    Outcome sort(List<TargetFile> files, RunSorter.Means means, IndexSource.Watch watch) {
        return new RunSorter(
                        bench,
                        new IndexSource(bench, vectors, means.disk(), state, tableId, index, watch),
                        means,
                        names)
                .write(files);
    }

    /**
     * The entries of these runs whose values lie in the range, with all their links.
     *
     * @param files those with these ids that the table still has
     */
    IndexRun merge(List<IndexRun> runs, List<Long> fileIds, List<TargetFile> files, ValueRange range, int threads) {
        EntryLayout layout = EntryLayout.of(state.table(tableId).schema(), index);
        ValueRange widened = range.widenedTo(layout.sortColumn().type());
        Map<Long, Mask> masks = Masks.of(bench, vectors, files);
        Map<Integer, StringTable> tables = new ConcurrentHashMap<>();
        IntFunction<StringTable> strings = column -> tables.computeIfAbsent(
                column,
                _ -> new StringTable(
                        MERGED_DICTIONARIES * Dictionaries.MOST_ENTRIES,
                        MERGED_DICTIONARIES * Dictionaries.MOST_BYTES));
        List<PageMerger.Input> entries = bench.request(
                runs,
                run -> new PageMerger.Input(
                        pagesOf(run, run.parts(), layout, strings), new Renumbering(layout, run, fileIds, masks)));
        List<PageMerger.Input> links = bench.request(
                runs,
                run -> new PageMerger.Input(
                        pagesOf(run, run.links(), EntryLayout.LINKS, strings), PageMerger.Adoption.ALL));
        var output = new RunOutput(bench, names);
        return output.finish(
                fileIds,
                new PartMerger(bench, layout, entries, strings).merge(widened, output, List.of(), threads),
                new PartMerger(bench, EntryLayout.LINKS, links, strings)
                        .merge(ValueRange.ALL, output, List.of(), threads),
                IndexRun.Labelled.earliest(runs));
    }

    private List<RunPage> pagesOf(
            IndexRun run, List<DataFile> parts, EntryLayout layout, IntFunction<StringTable> strings) {
        Map<Extent, Dictionaries> dictionaries = new HashMap<>();
        parts.forEach(part -> run.dictionariesOf(part)
                .ifPresent(stored -> dictionaries.computeIfAbsent(
                        stored,
                        _ -> Dictionaries.decode(
                                stored.object(), stored.read(bench.environment(), bench.store()), strings))));
        return bench
                .request(
                        parts,
                        part -> RunPage.Stored.open(
                                        bench,
                                        part,
                                        run.dictionariesOf(part)
                                                .map(dictionaries::get)
                                                .orElseGet(Dictionaries::new))
                                .pages(layout.sortColumn()))
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
