package io.tidewater.apply.indexes;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPages;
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
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes runs of one index. Each of its threads sorts one {@link Loads load} at a time, and holds about half of a task's
 * memory. Several loads go through the store to be merged, and are then swept up as orphans.
 */
public final class IndexRunWriter {
    /** What reading some files gave: their run, or else the ids of those that hold values too long for an index. */
    public record Outcome(Optional<IndexRun> run, List<Long> refused) {}

    /** @param adopt makes a page's entries fit for the run that is being written */
    private record Sorted(List<DataFile> parts, List<DataFile> links, UnaryOperator<RowBlock> adopt) {}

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

    public Outcome write(List<TargetFile> files, List<IndexRun> former) {
        return write(files, former, 1);
    }

    /**
     * @param files in the order of their ids
     * @param former runs that cover some of them, and are read in their place where that saves work
     */
    Outcome write(List<TargetFile> files, List<IndexRun> former, int threads) {
        List<Long> fileIds = files.stream().map(TargetFile::id).toList();
        boolean fitsMemory =
                files.stream().mapToLong(loads::bytes).sum() <= bench.limits().sortedBytes();
        List<IndexRun> reused =
                former.stream().filter(run -> !fitsMemory && isReusable(run)).toList();
        Set<Long> covered =
                reused.stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        List<List<Loads.Share>> unsorted = loads.cut(
                files.stream().filter(file -> !covered.contains(file.id())).toList(),
                file -> Collections.binarySearch(fileIds, file.id()),
                file -> new GroupReader(bench, vectors, file).groups().size());
        boolean single = reused.isEmpty() && unsorted.size() == 1;

        Set<Long> refused = new ConcurrentSkipListSet<>();
        List<Sorted> sorted = new ArrayList<>(Lists.transform(reused, run -> reuse(run, files, fileIds)));
        bench.computeAside(
                        unsorted,
                        threads,
                        load -> bench.index(
                                load.stream().anyMatch(share -> loads.isHeavy(share.file())),
                                () -> sort(load, single, Math.max(1, threads / unsorted.size()), refused)))
                .forEach(load -> load.ifPresent(sorted::add));
        if (!refused.isEmpty()) {
            return new Outcome(Optional.empty(), List.copyOf(refused));
        }
        Sorted all = single ? sorted.getFirst() : mergeAll(sorted, threads);
        return new Outcome(Optional.of(new IndexRun(fileIds, all.parts, all.links, labelled)), List.of());
    }

    /** A child's entries are always read from the files, so that they get the labels of today. */
    private boolean isReusable(IndexRun run) {
        return ancestry.steps().isEmpty() && run.parts().stream().allMatch(IndexPages::hasBoundedPages);
    }

    /** Gives each entry its file's new place, and leaves out those whose rows have gone. */
    private Sorted reuse(IndexRun run, List<TargetFile> files, List<Long> fileIds) {
        int[] places = run.fileIds().stream()
                .mapToInt(id -> Collections.binarySearch(fileIds, id))
                .toArray();
        List<Mask> deleted = bench.request(
                Arrays.stream(places).boxed().toList(),
                place -> place < 0 ? Mask.NONE : vectors.mask(files.get(place).deletes()));
        return new Sorted(run.parts(), List.of(), entries -> {
            long[] old = ((LongVector) entries.column(held.size())).values();
            long[] rows = ((LongVector) entries.column(held.size() + 1)).values();
            List<ColumnVector> columns = new ArrayList<>(entries.columns());
            columns.set(
                    held.size(),
                    LongVector.of(
                            Arrays.stream(old).map(place -> places[(int) place]).toArray()));
            int[] kept = IntStream.range(0, old.length)
                    .filter(at -> places[(int) old[at]] >= 0
                            && !deleted.get((int) old[at]).hides((int) rows[at]))
                    .toArray();
            return kept.length == old.length ? new RowBlock(columns) : new RowBlock(columns).take(kept);
        });
    }

    /** Once any file is refused, it only looks for others that are. */
    private Optional<Sorted> sort(List<Loads.Share> load, boolean last, int threads, Set<Long> refused) {
        List<GroupReader> readers = bench.request(load, share -> new GroupReader(bench, vectors, share.file()));
        List<RowBlock> blocks = new ArrayList<>();
        List<ColumnStats> ranges = new ArrayList<>();
        for (int i = 0; i < load.size(); i++) {
            Loads.Share share = load.get(i);
            boolean whole = readers.get(i).read(share.of(readers.get(i).groups()), held, (group, rows, live) -> {
                RowBlock entries = entries(share.place(), group, rows, live);
                if (entries.size() > 0) {
                    blocks.add(entries);
                    ranges.add(group.stats(indexed));
                }
                return !Entries.anyIsTooLong(entries);
            });
            if (!whole) {
                refused.add(share.file().id());
            }
        }
        if (!refused.isEmpty()) {
            return Optional.empty();
        }
        List<RowPicks> links = new ArrayList<>();
        if (!ancestry.steps().isEmpty()) {
            Lineage written = load.stream()
                    .map(share -> share.file().lineage())
                    .reduce(Lineage::join)
                    .orElseThrow();
            links.add(RowPicks.of(label(blocks, ranges, written)));
        }
        return Optional.of(store(layout.sort(blocks), links::iterator, last, threads));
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
    private RowBlock label(List<RowBlock> blocks, List<ColumnStats> ranges, Lineage written) {
        List<long[]> codes = blocks.stream()
                .map(block -> Labels.codes(block.column(held.indexOf(indexed))))
                .toList();
        CodeMap labels = new CodeMap();
        codes.forEach(labels::askAll);
        ancestry.label(bench, vectors, labels, ranges, written);
        for (int i = 0; i < blocks.size(); i++) {
            List<ColumnVector> columns = new ArrayList<>(blocks.get(i).columns());
            columns.add(LongVector.of(labels.answersTo(codes.get(i))));
            blocks.set(i, new RowBlock(columns));
        }
        long[] links = labels.asked().sorted().toArray();
        return RowBlock.of(LongVector.of(links), LongVector.of(labels.answersTo(links)));
    }

    private Sorted mergeAll(List<Sorted> inputs, int threads) {
        int most = bench.limits().mergedAtOnce();
        return inputs.size() <= most
                ? merge(inputs, true, threads)
                : mergeAll(
                        bench.computeAside(Lists.partition(inputs, most), threads, some -> merge(some, false, 1)),
                        threads);
    }

    private Sorted merge(List<Sorted> inputs, boolean last, int threads) {
        return store(
                layout.merge(inputs.stream()
                        .map(input -> Iterators.transform(
                                new PageStream(bench, input.parts, layout.columns()), input.adopt::apply))
                        .toList()),
                () -> EntryLayout.LINKS.merge(inputs.stream()
                        .<Iterator<RowBlock>>map(input -> new PageStream(bench, input.links, Labels.LINK_COLUMNS))
                        .toList()),
                last,
                threads);
    }

    private Sorted store(Iterator<RowPicks> entries, Supplier<Iterator<RowPicks>> links, boolean last, int threads) {
        Outputs outputs = new Outputs(bench, names);
        var sorted = new Sorted(
                new PartWriter(bench, layout, outputs, last, threads).write(entries),
                new PartWriter(bench, EntryLayout.LINKS, outputs, last, threads).write(links.get()),
                UnaryOperator.identity());
        outputs.finish();
        return sorted;
    }
}
