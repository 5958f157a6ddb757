package io.tidewater.scan.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Packs rows into chunks, and charges them to the {@link Work}. Rows that come together stay in one chunk. */
public final class ChunkWriter {
    /** A chunk of long strings ends early. */
    private static final long MAX_CHUNK_BYTES = 4 << 20;
    /** Rows are joined, sorted and packed. */
    private static final int COPIES = 3;

    private final ChunkLayout layout;
    private final List<RowBlock> blocks = new ArrayList<>();
    private final boolean dated;
    private final List<ColumnVector> positions = new ArrayList<>();
    private List<Chunk> chunks = new ArrayList<>();
    private int openRows;
    private long openBytes;
    private long rows;
    private long bytes;

    /** @param dated whether the chunks are to know when each row was written */
    public ChunkWriter(ChunkLayout layout, boolean dated) {
        this.dated = dated;
        this.layout = layout;
    }

    /** The same live rows in fewer chunks. Each row is copied a logarithmic number of times as chunks are appended one by one. */
    public static List<Chunk> merged(ChunkLayout layout, List<Chunk> chunks) {
        Deque<Chunk> merged = new ArrayDeque<>();
        for (int end = chunks.size(), start; end > 0; end = start) {
            start = end - 1;
            Chunk last = chunks.get(start);
            long live = last.liveRows();
            long size = last.retainedBytes();
            for (; start > 0 && !isSettled(last) && joins(chunks.get(start - 1), live, size); start--) {
                live += chunks.get(start - 1).liveRows();
                size += chunks.get(start - 1).retainedBytes();
            }
            if (start == end - 1 && 2 * last.liveRows() > last.rows()) {
                merged.addFirst(last);
            } else {
                var writer = new ChunkWriter(layout, last.columns().ages() != null);
                chunks.subList(start, end).forEach(writer::addLive);
                writer.take().reversed().forEach(merged::addFirst);
            }
        }
        return List.copyOf(merged);
    }

    private static boolean isSettled(Chunk chunk) {
        return chunk.liveRows() >= Chunk.SETTLED_ROWS && chunk.storedBytes() > 0;
    }

    private static boolean joins(Chunk earlier, long laterRows, long laterBytes) {
        return !isSettled(earlier)
                && earlier.liveRows() <= Math.max(Chunk.FEW_ROWS, 2 * laterRows)
                && earlier.liveRows() + laterRows <= Chunk.MAX_ROWS
                && earlier.retainedBytes() + laterBytes <= MAX_CHUNK_BYTES / 2;
    }

    public ChunkLayout layout() {
        return layout;
    }

    /** All that it has been given. */
    public long rows() {
        return rows;
    }

    /** About the heap that those rows take. */
    public long bytes() {
        return bytes + openBytes;
    }

    /** @param written for each of the selected rows by its place among them, a position by which it had been written */
    public void add(Predicate.Rows source, int[] selected, IntToLongFunction written) {
        if (selected.length > 0) {
            List<ColumnVector> vectors = new ArrayList<>(layout.columns().size());
            for (Column column : layout.columns()) {
                vectors.add(source.column(column).take(selected));
            }
            add(new RowBlock(vectors), written);
        }
    }

    /** @param block has the layout's columns */
    public void add(RowBlock block, IntToLongFunction written) {
        for (int from = 0; from < block.size(); from += Chunk.MAX_ROWS) {
            int count = Math.min(Chunk.MAX_ROWS, block.size() - from);
            add(count == block.size() ? block : block.slice(from, from + count));
            if (dated) {
                positions.add(LongVector.of(
                        IntStream.range(from, from + count).mapToLong(written).toArray()));
            }
        }
    }

    /** The same for most rows of a page of one row group, whose bytes go to the store as they are. So its other columns need not be decoded. */
    public void adopt(
            Predicate.Rows source, EncodedFile page, int[] selected, IntToLongFunction written, ChunkStore store) {
        List<RowGroup> groups =
                FileIndex.read(page.unplaced(), ByteSource.of(page.bytes(), 0)).rowGroups();
        StoredPage stored = store.put(layout, page).orElse(null);
        if (stored == null) {
            add(source, selected, written);
            return;
        }
        long[] hidden = Bits.allSet(source.rows());
        long[] ofRows = new long[dated ? source.rows() : 0];
        for (int i = 0; i < selected.length; i++) {
            hidden[selected[i] >>> 6] ^= 1L << selected[i];
            if (dated) {
                ofRows[selected[i]] = written.applyAsLong(i);
            }
        }
        int[] hashes = source.column(layout.keyColumns().getFirst()).hashesOfRuns();
        rows += selected.length;
        finish(new Chunk(
                new ChunkColumns(layout, stored, groups.getFirst(), hashes, dated ? new RowAges(ofRows) : null),
                selected.length == source.rows() ? null : hidden));
    }

    /** The chunks of the rows that were added since the last call. */
    public List<Chunk> take() {
        closeChunk();
        List<Chunk> taken = chunks;
        chunks = new ArrayList<>();
        return taken;
    }

    private void addLive(Chunk chunk) {
        if (chunk.liveRows() > 0) {
            int[] live = chunk.live().rows();
            RowAges ages = chunk.columns().ages();
            add(
                    new RowBlock(Arrays.stream(chunk.read(layout.columns()))
                            .map(column -> column.take(live))
                            .toList()),
                    at -> requireNonNull(ages).position(live[at]));
        }
    }

    private void add(RowBlock block) {
        if (openRows + block.size() > Chunk.MAX_ROWS || openBytes > MAX_CHUNK_BYTES) {
            closeChunk();
        }
        long size = 0;
        for (ColumnVector vector : block.columns()) {
            size += (long) Long.BYTES * vector.size();
            if (vector instanceof BytesVector strings) {
                size += Math.min(strings.data().length, strings.valueBytes(0, strings.size()));
            }
        }
        Work.charge(COPIES * size);
        blocks.add(block);

        openRows += block.size();
        openBytes += size;
        rows += block.size();
    }

    private void closeChunk() {
        if (openRows == 0) {
            return;
        }
        List<ColumnVector> vectors = new ArrayList<>(layout.columns().size());
        for (int i = 0; i < layout.columns().size(); i++) {
            int place = i;
            List<ColumnVector> parts = Lists.transform(blocks, block -> block.column(place));
            vectors.add(
                    parts.getFirst() instanceof BytesVector
                            ? StringPacker.join(parts, openRows)
                            : ColumnVector.concat(parts));
        }
        int[] order = ReplacedRows.orderOf(layout.keys().keysOfColumns(vectors::get));
        if (order != null) {
            vectors.replaceAll(vector -> vector.take(order));
        }
        RowAges ages = null;
        if (dated) {
            var written = (LongVector) ColumnVector.concat(positions);
            ages = new RowAges((order == null ? written : written.take(order)).values());
        }
        var chunk = new Chunk(new ChunkColumns(layout, vectors, ages), null);
        Work.release(COPIES * openBytes);
        finish(chunk);
        blocks.clear();
        positions.clear();
        openRows = 0;
        openBytes = 0;
    }

    private void finish(Chunk chunk) {
        Work.charge(chunk.retainedBytes());
        chunks.add(chunk);
        bytes += chunk.retainedBytes();
    }
}
