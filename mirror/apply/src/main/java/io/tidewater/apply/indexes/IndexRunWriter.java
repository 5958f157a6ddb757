package io.tidewater.apply.indexes;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes runs of one index: from target files, one {@link Loads load} at a time, or from other runs. The files of most runs are
 * one load. Several go through the store to be merged, and are then swept up as orphans.
 */
public final class IndexRunWriter {
    /** What reading some files gave: their run, or else the ids of those that hold values too long for an index. */
    public record Outcome(Optional<IndexRun> run, List<Long> refused) {
        static Outcome of(IndexRun run) {
            return new Outcome(Optional.of(run), List.of());
        }
    }

    private record ReadGroup(RowBlock entries, ColumnStats range) {}

    private final Workbench bench;
    private final Supplier<String> names;
    private final DeleteVectors vectors;
    private final Column indexed;
    private final List<Column> held;
    private final Ancestry ancestry;
    private final EntryLayout layout;
    private final Loads loads;
    private final IndexRun.Labelled labelled;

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
        TableSchema table = state.table(tableId).schema();
        indexed = table.column(index.columnId()).orElseThrow();
        held = index.heldColumns(table);
        ancestry = Ancestry.of(state, indexed, index.ancestors()).orElseThrow();
        layout = EntryLayout.of(table, index);
        loads = new Loads(bench.limits(), table, index);
        labelled = IndexRun.Labelled.in(state);
    }

    /**
     * Works on one thread.
     *
     * @param files in the order of their ids
     * @param former runs that cover some of them, and are read in their place
     */
    public Outcome write(List<TargetFile> files, List<IndexRun> former) {
        Set<Long> covered =
                former.stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        Outcome rest = sort(
                files.stream().filter(file -> !covered.contains(file.id())).toList(),
                bench.limits().sortedBytes(),
                1);
        return former.isEmpty() || rest.run.isEmpty()
                ? rest
                : Outcome.of(merge(
                        Stream.concat(former.stream(), rest.run.stream()).toList(),
                        idsOf(files),
                        files,
                        ValueRange.ALL,
                        1));
    }

    /** @param files in the order of their ids */
    Outcome sort(List<TargetFile> files, long loadBytes, int threads) {
        List<Long> fileIds = idsOf(files);
        Set<Long> refused = new ConcurrentSkipListSet<>();
        List<IndexRun> runs = new ArrayList<>();
        for (List<Loads.Share> load : loads.cut(
                files,
                loadBytes,
                file -> new GroupReader(bench, vectors, file).groups().size())) {
            boolean heavy = load.stream().anyMatch(share -> loads.isHeavy(share.file()));
            bench.index(heavy, () -> sortLoad(load, fileIds, heavy ? 1 : threads, refused))
                    .ifPresent(runs::add);
        }
        return refused.isEmpty()
                ? Outcome.of(joined(runs, files, threads))
                : new Outcome(Optional.empty(), List.copyOf(refused));
    }

    private IndexRun joined(List<IndexRun> runs, List<TargetFile> files, int threads) {
        if (runs.size() <= 1) {
            return runs.isEmpty() ? new IndexRun(idsOf(files), List.of(), List.of()) : runs.getFirst();
        }
        return joined(
                Lists.partition(runs, bench.limits().mergedAtOnce()).stream()
                        .map(some -> merge(some, idsOf(files), files, ValueRange.ALL, threads))
                        .toList(),
                files,
                threads);
    }

    /**
     * The entries of these runs whose values lie in the range, with all their links.
     *
     * @param files those with these ids that the table still has
     */
    IndexRun merge(List<IndexRun> runs, List<Long> fileIds, List<TargetFile> files, ValueRange range, int threads) {
        Map<Long, Mask> masks = Masks.of(bench, vectors, files);
        List<PartMerger.Input> entries = runs.stream()
                .map(run -> new PartMerger.Input(run.parts(), new Renumbering(layout, run, fileIds, masks)))
                .toList();
        List<PartMerger.Input> links = runs.stream()
                .map(run -> new PartMerger.Input(run.links(), pairs -> pairs))
                .toList();
        return new IndexRun(
                fileIds,
                new PartMerger(bench, names, layout, entries)
                        .merge(range.widenedTo(layout.sortColumn().type()), threads),
                new PartMerger(bench, names, EntryLayout.LINKS, links).merge(ValueRange.ALL, threads),
                IndexRun.Labelled.earliest(runs));
    }

    private static List<Long> idsOf(List<TargetFile> files) {
        return files.stream().map(TargetFile::id).toList();
    }

    /** Once any file is refused, it only looks for others that are. */
    private Optional<IndexRun> sortLoad(List<Loads.Share> load, List<Long> fileIds, int threads, Set<Long> refused) {
        List<RowBlock> blocks = new ArrayList<>();
        List<ColumnStats> ranges = new ArrayList<>();
        read(load, threads, refused).forEach(group -> {
            blocks.add(group.entries);
            ranges.add(group.range);
        });
        if (!refused.isEmpty()) {
            return Optional.empty();
        }
        Outputs outputs = new Outputs(bench, names);
        var linkWriter = new PartWriter(bench, EntryLayout.LINKS, outputs);
        if (!ancestry.steps().isEmpty()) {
            Lineage written = load.stream()
                    .map(share -> share.file().lineage())
                    .reduce(Lineage::join)
                    .orElseThrow();
            linkWriter.add(RowPicks.of(label(blocks, ranges, written, threads)));
        }
        List<DataFile> links = linkWriter.finish();
        List<DataFile> parts = new LoadSorter(bench, layout, blocks, threads).write(names, outputs);
        outputs.finish();
        return Optional.of(new IndexRun(fileIds, parts, links, labelled));
    }

    private Stream<ReadGroup> read(List<Loads.Share> load, int threads, Set<Long> refused) {
        // The shares are only estimates. One that proves far too low must cost files their place in the index, not the
        // node its life.
        long expected = load.stream().mapToLong(Loads.Share::bytes).sum();
        var room = new AtomicLong(
                2 * expected + bench.limits().sortedBytes() + 2 * bench.limits().indexedGroupBytes());
        List<GroupReader> readers = bench.request(load, share -> new GroupReader(bench, vectors, share.file()));
        return bench
                .computeAside(IntStream.range(0, load.size()).boxed().toList(), threads, i -> {
                    Loads.Share share = load.get(i);
                    List<ReadGroup> groups = new ArrayList<>();
                    boolean whole = readers.get(i)
                            .read(share.of(readers.get(i).groups()), held, (group, rows, live) -> {
                                RowBlock entries = entries(share.place(), group, rows, live);
                                if (entries.size() > 0) {
                                    groups.add(new ReadGroup(entries, group.stats(indexed)));
                                }
                                long keyBytes = Entries.stringBytes(entries.column(held.indexOf(indexed)));
                                return room.addAndGet(-entries.retainedBytes() - keyBytes) >= 0
                                        && keyBytes <= bench.limits().indexedGroupBytes()
                                        && !Entries.anyIsTooLong(entries);
                            });
                    if (!whole) {
                        refused.add(share.file().id());
                    }
                    return groups;
                })
                .stream()
                .flatMap(List::stream);
    }

    private RowBlock entries(int place, RowGroup group, RowBlock block, int[] live) {
        ColumnVector values = block.column(held.indexOf(indexed));
        int[] rows = values.nulls() == null
                ? live
                : Arrays.stream(live).filter(row -> !values.isNull(row)).toArray();
        List<ColumnVector> columns =
                new ArrayList<>((rows.length == block.size() ? block : block.take(rows)).columns());
        long[] numbers = new long[rows.length];
        Arrays.setAll(numbers, at -> (long) group.firstRow() + rows[at]);
        columns.add(LongVector.repeat(place, rows.length));
        columns.add(LongVector.of(numbers));
        return new RowBlock(columns);
    }

    /** Adds the column of labels to each block, and returns the links. */
    private RowBlock label(List<RowBlock> blocks, List<ColumnStats> ranges, Lineage written, int threads) {
        List<long[]> codes =
                bench.computeAside(blocks, threads, block -> Labels.codes(block.column(held.indexOf(indexed))));
        CodeMap labels = new CodeMap();
        codes.forEach(labels::askAll);
        ancestry.label(bench, vectors, labels, ranges, written);
        List<long[]> answers = bench.computeAside(codes, threads, labels::answersTo);
        for (int i = 0; i < blocks.size(); i++) {
            List<ColumnVector> columns = new ArrayList<>(blocks.get(i).columns());
            columns.add(LongVector.of(answers.get(i)));
            blocks.set(i, new RowBlock(columns));
        }
        long[] links = labels.asked().sorted().toArray();
        return RowBlock.of(LongVector.of(links), LongVector.of(labels.answersTo(links)));
    }
}
