package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes runs of one index, from target files or from other runs. It holds about half of a task's memory. */
public final class IndexRunWriter {
    /** What reading some files gave: their run, or else the ids of those that hold values too long for an index. */
    public record Outcome(Optional<IndexRun> run, List<Long> refused) {}

    /** A lookup fetches and decodes a whole page. */
    private static final int MOST_PAGE_ROWS = 8192;

    private static final int MOST_PAGE_BYTES = 256 << 10;
    /** A merge holds the directory of one part of each run. */
    private static final int MOST_PART_PAGES = 1024;

    private static final int LEAST_PAGE_ROWS = 8;
    private static final int MOST_RANGE_BYTES = 4 << 20;
    private static final int UPLOADS_AT_ONCE = 5;

    /** Entries are sorted in pieces that the processor's caches hold, and these are merged. */
    private static final int MOST_PIECE_BYTES = 16 << 20;

    private final Workbench bench;
    private final Supplier<String> names;
    private final Column indexed;
    private final List<Column> held;
    private final List<Column> columns;
    private final KeyEncoding order;
    private final int pageRows;

    public IndexRunWriter(Workbench bench, Supplier<String> names, TableSchema table, IndexDefinition index) {
        this.bench = bench;
        this.names = names;
        indexed = table.columns().get(table.indexOf(index.columnId()));
        held = index.heldColumns(table);
        columns = IndexPages.entryColumns(held);
        order = new KeyEncoding(columns, List.of(indexed.id()));
        pageRows = Math.clamp(bench.limits().fileBytes() / 512, LEAST_PAGE_ROWS, MOST_PAGE_ROWS);
    }

    /** The files are in the order of their ids. */
    public Outcome index(List<TargetFile> files, DeleteVectors vectors) {
        Inputs inputs = new Inputs(bench, files.stream().map(TargetFile::file));
        Sorter sorter = new Sorter();
        List<Long> refused = new ArrayList<>();
        for (int place = 0; place < files.size(); place++) {
            TargetFile file = files.get(place);
            if (!readEntries(
                    place,
                    inputs.open(file.file()),
                    vectors.mask(file.deletes()),
                    refused.isEmpty() ? sorter::add : _ -> {})) {
                refused.add(file.id());
            }
        }
        return new Outcome(
                refused.isEmpty()
                        ? Optional.of(
                                new IndexRun(Lists.transform(files, TargetFile::id), sorter.finish(), Labels.ABSENT))
                        : Optional.empty(),
                refused);
    }

    /** Returns false as soon as it meets values that are too long, before they take memory. */
    private boolean readEntries(int place, ParquetReader reader, Mask deleted, Consumer<RowBlock> sink) {
        long most = bench.limits().indexedGroupBytes();
        List<Column> strings =
                held.stream().filter(column -> !column.type().isLong()).toList();
        if (reader.index().rowGroups().stream().anyMatch(group -> storedBytes(group, strings) > most)) {
            return false;
        }
        for (List<RowGroup> groups : Tiers.within(
                bench.limits().taskBytes() / 8, reader.index().rowGroups(), group -> storedBytes(group, held))) {
            ByteSource source = fetchHeld(reader, groups);
            for (RowGroup group : groups) {
                if (strings.stream()
                                .mapToLong(column -> group.decodedBytes(source, column))
                                .sum()
                        > most) {
                    return false;
                }
                RowBlock entries = entries(place, source, group, deleted);
                if (!strings.isEmpty() && Entries.anyIsTooLong(entries)) {
                    return false;
                }
                sink.accept(entries);
                letOthersRun();
            }
        }
        return true;
    }

    private static long storedBytes(RowGroup group, List<Column> columns) {
        return group.chunks(columns).stream().mapToLong(ColumnChunk::length).sum();
    }

    /** Keeps the entries of these files, whose ids ascend. */
    public IndexRun merge(List<IndexRun> runs, List<Long> fileIds) {
        return new IndexRun(
                fileIds,
                write(runs.stream()
                        .map(run -> {
                            int[] places = run.fileIds().stream()
                                    .mapToInt(id -> Collections.binarySearch(fileIds, id))
                                    .toArray();
                            return Iterators.transform(read(run.parts()), block -> renumbered(block, places));
                        })
                        .toList()),
                Labels.ABSENT);
    }

    /** Gives each entry its file's new place, and leaves it out if that is negative. */
    private RowBlock renumbered(RowBlock entries, int[] places) {
        long[] files = Arrays.stream(((LongVector) entries.column(held.size())).values())
                .map(old -> places[(int) old])
                .toArray();
        List<ColumnVector> vectors = new ArrayList<>(entries.columns());
        vectors.set(held.size(), LongVector.of(files));
        int[] kept =
                IntStream.range(0, files.length).filter(row -> files[row] >= 0).toArray();
        return kept.length == files.length ? new RowBlock(vectors) : new RowBlock(vectors).take(kept);
    }

    /** Only the held columns, and all at once: a build spends its time waiting for the store otherwise. */
    private ByteSource fetchHeld(ParquetReader reader, List<RowGroup> groups) {
        List<ByteRange> ranges = ByteRange.covering(
                groups.stream().flatMap(group -> group.chunks(held).stream()).toList(),
                ByteRange.CHEAP_GAP_BYTES,
                MOST_RANGE_BYTES);
        return ByteSource.of(
                ranges, bench.request(ranges, range -> reader.source().fetched(range.from(), range.length())));
    }

    /** Builds run on the virtual threads that the committer's requests need too, and nothing preempts those. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static void letOthersRun() {
        Thread.yield();
    }

    private RowBlock entries(int place, ByteSource source, RowGroup group, Mask deleted) {
        RowBlock block = new RowBlock(
                held.stream().map(column -> group.read(source, column)).toList());
        ColumnVector values = block.column(held.indexOf(indexed));
        int[] live = deleted.visibleRows(group.firstRow(), group.endRow());
        int[] rows = values.nulls() == null
                ? live
                : Arrays.stream(live).filter(row -> !values.isNull(row)).toArray();
        List<ColumnVector> vectors =
                new ArrayList<>((rows.length == block.size() ? block : block.take(rows)).columns());
        vectors.add(LongVector.repeat(place, rows.length));
        vectors.add(LongVector.of(Arrays.stream(rows)
                .mapToLong(row -> (long) group.firstRow() + row)
                .toArray()));
        return new RowBlock(vectors);
    }

    private Iterator<RowBlock> read(List<DataFile> parts) {
        return new PageStream(bench, parts, columns);
    }

    private List<DataFile> write(List<Iterator<RowBlock>> sorted) {
        List<Outputs> uploads = Stream.generate(() -> new Outputs(bench, names))
                .limit(UPLOADS_AT_ONCE)
                .toList();
        List<DataFile> parts = new ArrayList<>();
        IndexPages part = new IndexPages(List.of(indexed));
        ParquetWriter page = newPage();
        long pageBytes = 0;
        for (KeyMerge merge = new KeyMerge(order, sorted); merge.hasNext(); ) {
            RowPicks rows = requireNonNull(merge.next()).rows();
            for (int from = 0, to = 0; from < rows.size(); from = to) {
                for (int end = Math.min(rows.size(), from + pageRows - page.rows());
                        to < end && pageBytes < MOST_PAGE_BYTES;
                        to++) {
                    int row = rows.rowOf()[to];
                    pageBytes += Entries.stringBytes(rows.blocks().get(rows.blockOf()[to]), row, row + 1);
                }
                page.append(new RowPicks(
                        rows.blocks(),
                        Arrays.copyOfRange(rows.blockOf(), from, to),
                        Arrays.copyOfRange(rows.rowOf(), from, to)));
                if (page.rows() == pageRows || pageBytes >= MOST_PAGE_BYTES) {
                    part.add(page.finish());
                    page = newPage();
                    pageBytes = 0;
                    letOthersRun();
                }
                if (part.size() >= bench.limits().fileBytes() / 4 || part.pageCount() == MOST_PART_PAGES) {
                    parts.add(uploads.get(parts.size() % UPLOADS_AT_ONCE).add(part.finish()));
                    part = new IndexPages(List.of(indexed));
                }
            }
        }
        if (page.rows() > 0) {
            part.add(page.finish());
        }
        if (part.size() > 0) {
            parts.add(uploads.get(parts.size() % UPLOADS_AT_ONCE).add(part.finish()));
        }
        uploads.forEach(Outputs::finish);
        return parts;
    }

    private ParquetWriter newPage() {
        return new ParquetWriter(columns, List.of(indexed.id()));
    }

    /** Sorts any number of entries. What does not fit in memory goes through the store, and is swept up as orphans. */
    private final class Sorter {
        private final long capacity = bench.limits().taskBytes() / 2;
        private final List<RowBlock> unsorted = new ArrayList<>();
        private final List<Iterator<RowBlock>> pieces = new ArrayList<>();
        private final long pieceBytes = Math.min(MOST_PIECE_BYTES, capacity / 8);
        private final Deque<List<DataFile>> spilled = new ArrayDeque<>();
        private long unsortedBytes;
        private long piecesBytes;

        void add(RowBlock entries) {
            Entries.sliced(entries, entries.size(), pieceBytes).forEachRemaining(this::addSlice);
        }

        private void addSlice(RowBlock entries) {
            unsorted.add(entries);
            unsortedBytes += Entries.bytes(entries);
            if (unsortedBytes >= pieceBytes) {
                sortPiece();
            }
            if (piecesBytes >= capacity) {
                spilled.add(write(pieces));
                pieces.clear();
                piecesBytes = 0;
            }
        }

        List<DataFile> finish() {
            if (!unsorted.isEmpty()) {
                sortPiece();
            }
            while (spilled.size() > PageStream.MOST_AT_ONCE) {
                spilled.add(write(readSpilled()));
            }
            pieces.addAll(readSpilled());
            return write(pieces);
        }

        private List<Iterator<RowBlock>> readSpilled() {
            List<Iterator<RowBlock>> streams = new ArrayList<>();
            while (!spilled.isEmpty() && streams.size() < PageStream.MOST_AT_ONCE) {
                streams.add(read(spilled.remove()));
            }
            return streams;
        }

        private void sortPiece() {
            RowBlock piece = RowBlock.concat(unsorted);
            unsorted.clear();
            unsortedBytes = 0;
            if (piece.size() > 0) {
                RowBlock sorted = piece.take(KeyOrder.sort(order.keys(piece)));
                piecesBytes += Entries.bytes(sorted);
                pieces.add(Entries.sliced(sorted, pageRows, MOST_PAGE_BYTES));
            }
        }
    }
}
